"""A program that encodes with too little memory."""

PROGRAM = """
import resource
from bucketlog.protocol.encoding import pack
from bucketlog.protocol.json_text import encode_decoded
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_DATA, (200 << 20, 200 << 20))
try:
    %s(["x" * (1 << 20)] * 400)
except MemoryError:
    print("out of memory")
"""
