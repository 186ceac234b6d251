"""The objects that hold jobs' shared output, and how to read one for certain."""

from functools import partial
from typing import Final

import msgspec
import zstandard

from bucketlog.bucket.checksums import checked_json
from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Corrupt

CHUNK_BYTES: Final = 1 << 20
END: Final = "end"  # the last part of the key of an attempt's last object
_MOST_UNCHECKED_READS: Final = 8


class _Extent(msgspec.Struct):
    chunks: int = 0


def chunks_counted(key: str, data: bytes) -> int:
    """By that object, if it is an end that can be decoded."""
    try:
        return msgspec.json.decode(data, type=_Extent).chunks if key.endswith(END) else 0
    except ValueError:
        return 0


def chunk_keys(end: str, count: int) -> list[str]:
    return [end.removesuffix(END) + chunk_name(number) for number in range(count)]


def chunk_name(number: int) -> str:
    return f"{number:06d}"


def wrap_chunk(data: bytes) -> bytes:
    return zstandard.ZstdCompressor(level=1, write_checksum=True).compress(data)


def unwrap_chunk(chunk: bytes) -> bytes:
    try:
        if not 0 < zstandard.frame_content_size(chunk) <= CHUNK_BYTES:  # the library does not check an "empty" one
            raise Corrupt("it has the wrong size for a chunk of a job's output")
        return zstandard.ZstdDecompressor().decompress(chunk, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise Corrupt(f"it is not a chunk of a job's output: {error}") from None


def check_end(data: bytes) -> bool:
    """False if it has no checksum, as in release 0.1.0, whose last field is a number."""
    if checked_json(data):
        return True
    if b'"checksum":' in data:
        raise Corrupt("it fails its checksum")
    if not (data.startswith(b"{") and data.endswith(b"}")) or data.endswith(b'"}'):
        raise Corrupt("it is not the end of a job's output")
    return False


async def read_output(client: BucketClient, key: str) -> bytes:
    """The object's bytes. One that has no checksum is read until two reads agree."""
    unchecked = set[bytes]()
    for _ in range(_MOST_UNCHECKED_READS):
        data, is_checked = await client.read(key, partial(checked_output, key))
        if is_checked or data in unchecked:
            return data
        unchecked.add(data)
    raise client.unavailable(f"read {key} the same way twice")


def checked_output(key: str, data: bytes) -> tuple[bytes, bool]:
    if key.endswith(END):
        return data, check_end(data)
    unwrap_chunk(data)
    return data, True
