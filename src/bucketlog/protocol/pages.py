"""A large commit's writes, in sorted pages, so that a reader of a few keys need not fetch or decode them all."""

from collections.abc import Iterator
from typing import Final

from msgspec import Struct
from xxhash import xxh3_64_intdigest
from zstandard import FRAME_HEADER

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import MAX_EXPANDED_BYTES, PAYLOAD_AT, compress, expand, expanded_size, pack, unpack
from bucketlog.protocol.records import Writes
from bucketlog.protocol.tables import POINTER, FilterBuilder, IndexPage

_PAGE_BYTES: Final = 16 << 10  # before compression, on average
_LEAST_PAGES: Final = 4
_MOST_DOOMED_BYTES: Final = 4 << 30  # release 0.2.0 let a prefix delete a million keys of any length


class Pages(Struct, array_like=True):
    last_keys: list[bytes]
    pages: list[bytes]  # each a compressed `Writes`
    is_read_by_page: bool = True  # even by a copy that holds it, since it is too large to index in memory
    filter: bytes = b""  # older formats have neither this nor an index
    index: bytes = b""  # an `IndexPage`, which points to the pages and the filter in the object

    def __post_init__(self) -> None:
        if len(self.last_keys) != len(self.pages):
            raise ValueError("columns differ in length")

    @classmethod
    def of(cls, writes: Writes, is_read_by_page: bool) -> "Pages":
        order = sorted(range(len(writes.keys)), key=writes.keys.__getitem__)
        step, paged = (
            max(1, len(order) // max(_LEAST_PAGES, writes.size() // _PAGE_BYTES)),
            cls([], [], is_read_by_page),
        )
        for start in range(0, len(order), step):
            places = order[start : start + step]
            page = Writes([writes.keys[at] for at in places], [writes.values[at] for at in places])
            paged.last_keys.append(page.keys[-1])
            paged.pages.append(bytes(memoryview(compress(pack(page)))))  # or it keeps a buffer of the expanded size
        (filter := FilterBuilder(len(order))).add(writes.keys)
        paged.filter = filter.words.tobytes()
        *to_pages, to_filter = _pointers(pack(paged), [*paged.pages, paged.filter])  # the index comes after them
        paged.index = pack(IndexPage(paged.last_keys, b"".join(to_pages), to_filter))
        return paged

    @classmethod
    def decode(cls, payload: bytes) -> "Pages | None":
        """None for an attachment that is in one piece."""
        return None if payload.startswith(FRAME_HEADER) else unpack(payload, cls)

    @classmethod
    def read_by_page(cls, payload: bytes) -> "Pages | None":
        """None unless a copy that holds the attachment should read it by its pages."""
        if not ((pages := cls.decode(payload)) and pages.is_read_by_page):
            return None
        if pages.index or not pages._repeats_a_key():  # only release 0.2.0 let that happen
            return pages
        last = dict(zip((writes := pages.whole()).keys, writes.values, strict=True))
        return cls.of(Writes(list(last), list(last.values())), True)

    def _repeats_a_key(self) -> bool:
        for number in range(len(self.pages)):
            keys = self.last_keys[number - 1 : number] + self.page(number).keys
            if len(set(keys)) < len(keys):
                return True
        return False

    @property
    def expanded_bytes(self) -> int:
        return sum(map(expanded_size, self.pages))

    def page(self, number: int) -> Writes:
        return unpack(expand(self.pages[number]), Writes)

    def whole(self) -> Writes:
        if self.expanded_bytes > MAX_EXPANDED_BYTES + _MOST_DOOMED_BYTES:
            raise Corrupt("an attachment claims an impossible size")
        writes = Writes()
        for page in map(self.page, range(len(self.pages))):
            writes.keys += page.keys
            writes.values += page.values
        return writes


def index_pointer(payload: bytes) -> bytes:
    """Empty for an attachment that is in one piece."""
    pages = Pages.decode(payload)
    return next(_pointers(payload, [pages.index], len(payload) - len(pages.index))) if pages else b""


def _pointers(payload: bytes, pieces: list[bytes], end: int = 0) -> Iterator[bytes]:
    """To pieces that lie in this order, after `end`."""
    for piece in pieces:
        end = (at := payload.index(piece, end)) + len(piece)
        yield POINTER.pack(PAYLOAD_AT + at, len(piece), xxh3_64_intdigest(piece))
