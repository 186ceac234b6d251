"""A very large commit's writes, in sorted pages, so that a reader of a few keys need not decode them all."""

from typing import Final

from msgspec import Struct

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import MAX_EXPANDED_BYTES, compress, expand, expanded_size, pack, unpack
from bucketlog.protocol.records import Writes

_ARRAY_OF_TWO: Final = b"\x92"  # no compressed data starts so
_PAGE_BYTES: Final = 16 << 10  # before compression, on average
_LEAST_PAGES: Final = 4


class Pages(Struct, array_like=True):
    last_keys: list[bytes]
    pages: list[bytes]  # each a compressed `Writes`

    def __post_init__(self) -> None:
        if len(self.last_keys) != len(self.pages):
            raise ValueError("columns differ in length")

    @classmethod
    def of(cls, writes: Writes) -> "Pages":
        order = sorted(range(len(writes.keys)), key=writes.keys.__getitem__)
        step, paged = max(1, len(order) // max(_LEAST_PAGES, writes.size() // _PAGE_BYTES)), cls([], [])
        for start in range(0, len(order), step):
            places = order[start : start + step]
            page = Writes([writes.keys[at] for at in places], [writes.values[at] for at in places])
            paged.last_keys.append(page.keys[-1])
            paged.pages.append(bytes(memoryview(compress(pack(page)))))  # or it keeps a buffer of the expanded size
        return paged

    @classmethod
    def in_payload(cls, payload: bytes) -> "Pages | None":
        """None for an attachment that is in one piece."""
        return unpack(payload, cls) if payload.startswith(_ARRAY_OF_TWO) else None

    @property
    def expanded_bytes(self) -> int:
        return sum(map(expanded_size, self.pages))

    def page(self, number: int) -> Writes:
        return unpack(expand(self.pages[number]), Writes)

    def whole(self) -> Writes:
        if self.expanded_bytes > MAX_EXPANDED_BYTES:
            raise Corrupt("an attachment claims an impossible size")
        writes = Writes()
        for page in map(self.page, range(len(self.pages))):
            writes.keys += page.keys
            writes.values += page.values
        return writes
