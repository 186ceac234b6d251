"""Outlines say which users' keys an attachment or a segment may change, so that readers of history can pass it by."""

from bisect import bisect_left
from collections.abc import Collection, Iterable
from itertools import accumulate, takewhile
from typing import Final

from msgspec import Struct
from xxhash import xxh3_128_intdigest

from bucketlog.protocol.records import SYSTEM, Writes, is_setting, prefix_end

FIRST_KEYS: Final = 10
MOST_OUTLINED_KEYS: Final = 500  # by a filter in a note; a larger attachment holds its own
_FIRST_KEYS_BYTES: Final = 500
_LONGEST_PREFIX: Final = 64


class Outline(Struct, frozen=True, array_like=True):
    prefixes: list[bytes]  # every key starts with one of them
    filter: bytes = b""  # a Bloom filter of the keys, unless it is empty

    @classmethod
    def of(cls, sorted_keys: list[bytes], most_prefixes: int, most_filtered: int) -> "Outline":
        filter = bytearray(len(sorted_keys) * 3 // 2 + 8 if len(sorted_keys) <= most_filtered else 0)
        for key in sorted_keys if filter else ():
            for bit in _bits(key, filter):
                filter[bit >> 3] |= 1 << (bit & 7)
        return cls(_prefixes(sorted_keys, most_prefixes), bytes(filter))

    def may_reach(self, start: bytes, end: bytes) -> bool:
        return any(prefix < end and start < prefix_end(prefix) for prefix in self.prefixes)

    def may_hold(self, key: bytes) -> bool:
        bits = _bits(key, self.filter) if self.filter else ()
        return key.startswith(tuple(self.prefixes)) and all(self.filter[bit >> 3] >> (bit & 7) & 1 for bit in bits)


class AttachmentOutline(Struct, frozen=True, array_like=True):
    """Which keys an attachment may change. It is in its commit's note, which every follower downloads, so is small."""

    keys: Outline
    count: int  # of users' keys
    size: int  # of all its keys and values
    first: Writes  # the lowest users' keys, then the lowest system keys, with null for each value that is put
    index: bytes = b""  # a pointer to the index of its pages, if it has one
    changes_settings: bool = True  # older formats do not say

    @property
    def unlisted(self) -> int:
        """How many users' keys are not in `first`."""
        return self.count - sum(key < SYSTEM for key in self.first.keys)

    @classmethod
    def of(cls, writes: Writes, index: bytes) -> "AttachmentOutline":
        keys = sorted(writes.keys)
        users, system = keys[: (count := bisect_left(keys, SYSTEM))], keys[count:]
        first = [*_first(users), *_first(system)]
        values = [None if writes.values[writes.keys.index(key)] is None else b"null" for key in first]
        outline = Outline.of(users, most_prefixes=8, most_filtered=MOST_OUTLINED_KEYS)
        return cls(outline, count, writes.size(), Writes(first, values), index, any(map(is_setting, system)))


class SegmentOutline(Struct, frozen=True, array_like=True):
    """An object beside a merged segment. It only saves reading: where it is missing, the segment is read."""

    segment: str  # its key
    authors: list[str]
    keys: list[Outline]  # of the changes in its frames, and of each attachment


def _bits(key: bytes, filter: Collection[int]) -> list[int]:
    hash, size = xxh3_128_intdigest(key), 8 * len(filter)
    return [(hash >> shift & 0xFFFFFFFF) % size for shift in (0, 32, 64, 96)]


def _prefixes(sorted_keys: list[bytes], most: int) -> list[bytes]:
    """The longest that cover the keys, of which there are at most so many."""
    best = [b""]
    for length in range(1, _LONGEST_PREFIX + 1):
        found, at = list[bytes](), 0
        while at < len(sorted_keys):
            if len(found) == most:
                return best
            found.append(sorted_keys[at][:length])
            at = bisect_left(sorted_keys, prefix_end(found[-1]), at)
        best = found
    return best


def _first(keys: list[bytes]) -> Iterable[bytes]:
    sizes = takewhile(_FIRST_KEYS_BYTES.__ge__, accumulate(map(len, keys[:FIRST_KEYS])))
    return keys[: len(list(sizes))]
