"""A Bloom filter of the keys that a large round changes, with which a read expands a tenth of such rounds, not all.

Every follower downloads it, so it has only five bits a key.
"""

from collections.abc import Collection
from typing import Final

UNIT_BYTES: Final = 16
_UNIT_BITS: Final = 8 * UNIT_BYTES
_MOST_UNITS: Final = 255
_BITS_PER_KEY: Final = 5
_MULTIPLIERS: Final = 0x9E3779B1, 0x85EBCA77, 0xC2B2AE3D


def round_filter(marks: Collection[bytes]) -> bytes:
    """A Bloom filter of distinct `key_mark`s. It is empty if they are too many."""
    if (units := -(-len(marks) * _BITS_PER_KEY // _UNIT_BITS)) > _MOST_UNITS:
        return b""
    filter, bits = bytearray(units * UNIT_BYTES), units * _UNIT_BITS
    for number in map(int.from_bytes, marks):
        for multiplier in _MULTIPLIERS:
            bit = (number * multiplier >> 16) % bits
            filter[~(bit >> 3)] |= 1 << (bit & 7)
    return bytes(filter)


def filter_passes(data: bytes, units: int, mark: bytes) -> bool:
    """Whether the filter that `data` ends with may have been given this mark."""
    number, bits = int.from_bytes(mark), units * _UNIT_BITS
    for multiplier in _MULTIPLIERS:
        bit = (number * multiplier >> 16) % bits
        if not data[~(bit >> 3)] >> (bit & 7) & 1:
            return False
    return True
