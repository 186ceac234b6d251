"""msgspec's own `encode` crashes the process if it cannot grow its buffer."""

import subprocess
import sys

import pytest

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


@pytest.mark.skipif(sys.platform != "linux", reason="only there does the limit cover every allocation")
@pytest.mark.parametrize("encode", ["pack", "encode_decoded"])
def test_an_encoder_that_runs_out_of_memory_says_so(encode):
    assert subprocess.check_output([sys.executable, "-c", PROGRAM % encode]) == b"out of memory\n"
