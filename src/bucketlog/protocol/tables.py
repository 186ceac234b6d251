"""The index and the filter of a file of sorted records, which let a reader take only the piece that it needs."""

import struct
from array import array
from bisect import bisect_left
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

    def children(self, start: bytes, end: bytes, reverse: bool = False) -> range:
        return reaching_into(self.last_keys, start, end, reverse)


def reaching_into(last_keys: list[bytes], start: bytes, end: bytes, reverse: bool) -> range:
    """The numbers of the pages or blocks that may hold a key in [start, end)."""
    numbers = range(len(last_keys))[bisect_left(last_keys, start) : bisect_left(last_keys, end) + 1]
    return numbers[::-1] if reverse else numbers


def filter_bytes(most_keys: int) -> int:
    return 4 * (most_keys // _KEYS_PER_WORD + 1)


class FilterBuilder:
    """A Bloom filter, which spares a `get` the runs that lack its key. Each key sets three bits of one 32-bit word."""

    def __init__(self, most_keys: int) -> None:
        self.words = array("I", bytes(filter_bytes(most_keys)))

    def add(self, keys: Iterable[bytes]) -> None:
        words, size = self.words, len(self.words)
        for hash in map(xxh32_intdigest, keys):
            words[hash % size] |= _MASKS[hash >> _MASK_SHIFT]


def passing(filters: Iterable[Words], key: bytes) -> list[int]:
    """The numbers of the filters that may have been given this key."""
    hash = xxh32_intdigest(key)
    mask = _MASKS[hash >> _MASK_SHIFT]
    return [number for number, words in enumerate(filters) if words[hash % len(words)] & mask == mask]
