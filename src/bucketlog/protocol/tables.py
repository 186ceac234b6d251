"""The index and the filter of a file of sorted records, which let a reader take only the piece that it needs."""

import struct
from array import array
from collections.abc import Iterable
from typing import Final, TypeAlias

from msgspec import Struct
from xxhash import xxh32_intdigest

POINTER: Final = struct.Struct("<QIQ")  # offset, size, checksum

_KEYS_PER_WORD: Final = 2
_MASK_SHIFT: Final = 22
_MASKS: Final = [1 << low | 1 << high | 1 << (13 * low + 7 * high + 5) % 32 for low in range(32) for high in range(32)]

Words: TypeAlias = "memoryview[int]"


class IndexPage(Struct, array_like=True, gc=False):
    last_keys: list[bytes]  # of each child
    pointers: bytes
    filter: bytes = b""  # in the root of a run: a pointer to its Bloom filter

    def __post_init__(self) -> None:
        if len(self.pointers) != len(self.last_keys) * POINTER.size:
            raise ValueError("columns differ in length")


class FilterBuilder:
    """A Bloom filter, which spares a `get` the runs that lack its key. Each key sets three bits of one 32-bit word."""

    def __init__(self, most_keys: int) -> None:
        self.words = array("I", bytes(4 * (most_keys // _KEYS_PER_WORD + 1)))

    def add(self, keys: Iterable[bytes]) -> None:
        words, size = self.words, len(self.words)
        for hash in map(xxh32_intdigest, keys):
            words[hash % size] |= _MASKS[hash >> _MASK_SHIFT]


def passing(filters: Iterable[Words], key: bytes) -> list[int]:
    """The numbers of the filters that may have been given this key."""
    hash = xxh32_intdigest(key)
    mask = _MASKS[hash >> _MASK_SHIFT]
    return [number for number, words in enumerate(filters) if words[hash % len(words)] & mask == mask]
