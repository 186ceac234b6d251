"""Checksums that tell a damaged object from a garbled read of a sound one: the server's, and ours inside JSON."""

import hashlib
import re
import zlib
from base64 import b64encode
from collections.abc import Callable, Mapping
from functools import cache, partial

from xxhash import xxh3_64_digest, xxh3_64_hexdigest, xxh3_128_digest, xxh64_digest

_NVME_POLYNOMIAL, _CASTAGNOLI_POLYNOMIAL = 0x9A6C9329AC4BC9B5, 0x82F63B78  # reflected
_LAST_FIELD = re.compile(rb',"checksum":"[0-9a-f]{16}"}\Z')


def with_checksum(json_object: bytes) -> bytes:
    """With a last field that covers the bytes before it."""
    covered = json_object.removesuffix(b"}")
    return covered + b',"checksum":"%s"}' % xxh3_64_hexdigest(covered).encode()


def checked_json(data: bytes) -> bytes | None:
    """What `with_checksum` was given. None if there is no such field, or it does not hold."""
    bare = _LAST_FIELD.sub(b"}", data)
    return bare if with_checksum(bare) == data else None


def is_etag_of(body: bytes, etag: str) -> bool:
    """False proves nothing: under KMS, or after an upload in parts, an ETag is not the MD5."""
    return etag == f'"{hashlib.md5(body, usedforsecurity=False).hexdigest()}"'


def has_checksum_of(body: bytes, headers: Mapping[bytes, bytes]) -> bool:
    """Slow for CRC-64, which S3 gives every object that came with no other."""
    return any(headers[name] == b64encode(digest(body)) for name, digest in _DIGESTS.items() if name in headers)


@cache
def _crc_table(polynomial: int) -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [crc >> 1 ^ polynomial * (crc & 1) for crc in table]
    return table


def _crc(polynomial: int, size: int, body: bytes) -> bytes:
    crc = all_ones = (1 << 8 * size) - 1
    table = _crc_table(polynomial)
    for byte in body:
        crc = table[crc & 0xFF ^ byte] ^ crc >> 8
    return (crc ^ all_ones).to_bytes(size)


_DIGESTS: dict[bytes, Callable[[bytes], bytes]] = {
    b"x-amz-checksum-crc64nvme": partial(_crc, _NVME_POLYNOMIAL, 8),
    b"x-amz-checksum-crc32c": partial(_crc, _CASTAGNOLI_POLYNOMIAL, 4),
    b"x-amz-checksum-sha1": lambda body: hashlib.sha1(body, usedforsecurity=False).digest(),
    b"x-amz-checksum-crc32": lambda body: zlib.crc32(body).to_bytes(4),
    b"x-amz-checksum-sha256": lambda body: hashlib.sha256(body).digest(),
    b"x-amz-checksum-sha512": lambda body: hashlib.sha512(body).digest(),
    b"x-amz-checksum-md5": lambda body: hashlib.md5(body, usedforsecurity=False).digest(),
    b"x-amz-checksum-xxhash64": xxh64_digest,
    b"x-amz-checksum-xxhash3": xxh3_64_digest,
    b"x-amz-checksum-xxhash128": xxh3_128_digest,
}
