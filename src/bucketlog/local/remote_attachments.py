"""The tail of a copy on demand, which has only the outlines of others' large commits until it reads them."""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise
from typing import Final

from bucketlog.local.holding import Holding, KeyRange, Miss, Need
from bucketlog.local.lazy import lazy
from bucketlog.local.merge import Stream, concatenate, in_step, merge, newest_by_key
from bucketlog.local.pieces import WHOLE, Piece, PieceCache, Span
from bucketlog.local.tail import AnyLayer, Rounds, Versioned, paged_stream, with_rounds
from bucketlog.protocol.encoding import expand, unpack
from bucketlog.protocol.frames import NO_WRITES, attachment_payload, attachment_writes
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.records import SYSTEM, Changes, Writes
from bucketlog.protocol.tables import IndexPage, Words, filter_bytes, passing

_FRAMING_BYTES: Final = 8  # at most, between the filter and the index
_MOST_SEARCHES: Final = 10_000
_MOST_REMEMBERED_BYTES: Final = 1024  # of a value


class RemoteAttachment:
    """One commit's users' records. One that has an index is fetched by pages, and a smaller one whole."""

    def __init__(self, key: str, outline: AttachmentOutline, commit: int, store_id: bytes, cache: PieceCache) -> None:
        self.key = key
        self.commit = commit
        self._outline = outline
        self._store_id = store_id
        self._cache = cache
        self._name = cache.name_of(key)
        self._opened = -1, Changes()  # the last page that was searched, with its number

    def _follow(self, pointers: bytes, number: int = 0) -> bytes:
        piece = Piece.at(pointers, number)
        if (data := self._cache.read(self._name, piece)) is None:
            raise Miss(self, piece)
        return data

    def _whole(self) -> bytes:
        if (payload := self._cache.read_whole(self._name)) is None:
            raise Miss(self, None)
        return payload

    @lazy
    def _index(self) -> IndexPage:
        return unpack(self._follow(self._outline.index), IndexPage)

    @lazy
    def _filter(self) -> Words:
        return memoryview(self._follow(self._index.filter)).cast("I")

    @property
    def _last_keys(self) -> list[bytes]:
        return self._index.last_keys if self._outline.index else [SYSTEM]

    def _page(self, number: int) -> Changes:
        if self._outline.index:
            writes = unpack(expand(self._follow(self._index.pointers, number)), Writes)
        else:
            writes = attachment_writes(self._whole())
        return newest_by_key(Changes(writes.keys, writes.values, [self.commit] * len(writes.keys)))

    def filter_for(self, keys: KeyRange) -> "Words | None":
        """A `find` of any of them asks it first, but a scan does not."""
        return self._filter if self._outline.index and self._outline.keys.may_reach(*keys) else None

    def _page_for(self, key: bytes) -> int | None:
        """None if it certainly lacks the key."""
        if key >= SYSTEM or not self._outline.keys.may_hold(key):
            return None
        if self._outline.index and not passing([self._filter], key):
            return None
        return number if (number := bisect_left(self._last_keys, key)) < len(self._last_keys) else None

    def find(self, key: bytes) -> Versioned | None:
        if (number := self._page_for(key)) is None:
            return None
        opened, page = self._opened
        if number != opened and len((page := self._page(number)).keys) > 1:  # a lone value may be megabytes
            self._opened = number, page
        at = bisect_left(page.keys, key)
        return (page.values[at], self.commit) if page.keys[at : at + 1] == [key] else None

    def stream(self, start: bytes, end: bytes, reverse: bool) -> Stream:
        if self._outline.keys.may_reach(start, end):
            yield from paged_stream(self._last_keys, self._page, start, end, reverse)

    def lacking(self, need: Need) -> list[Span]:
        ranges = [each for each in need.ranges if self._outline.keys.may_reach(*each)]
        try:
            if need.filtered:
                self.filter_for(need.filtered)
            numbers = {number for key in need.sorted_keys if (number := self._page_for(key)) is not None}
            if not self._outline.index:
                return [WHOLE] if (numbers or ranges) and not self._whole() else []
            for start, end in ranges:
                left = need.size
                for number in self._index.children(start, end, need.reverse):
                    numbers.add(number)
                    if (left := left - Piece.at(self._index.pointers, number).size) <= 0:
                        break
        except Miss as miss:
            is_index = miss.piece and miss.piece == Piece.at(self._outline.index)
            lead = filter_bytes(self._outline.count) + _FRAMING_BYTES if is_index and need.sorted_keys else 0
            return [miss.piece.span(lead) if miss.piece else WHOLE]
        pieces = [Piece.at(self._index.pointers, number) for number in sorted(numbers)]
        return [piece.span() for piece in pieces if not self.holds(piece)]

    def holds(self, piece: Piece) -> bool:
        return self._cache.read(self._name, piece) is not None

    def verified(self, whole: bytes) -> bytes:
        payload = attachment_payload(self._store_id, whole)
        return whole if self._outline.index else self._cache.wrap_whole(self._name, payload)

    def store(self, start: int, data: bytes) -> None:
        self._cache.write(self._name, start, data)


class OutlinedLayer:
    """Rounds whose changes are held, but for some attachments. Only the first may be a reset, so later versions win."""

    indexed_count = weight = 0

    def __init__(self, holding: Holding) -> None:
        self._holding = holding
        self._kept = (*holding.keep, SYSTEM)
        self._held: list[AnyLayer] = []
        self.attachments: list[RemoteAttachment] = []
        # By key: how many of the attachments have been searched for it, and its last change in those.
        self._searches: dict[bytes, tuple[int, Versioned | None]] = {}

    def extended(self, rounds: Rounds, attachments: list[RemoteAttachment]) -> "OutlinedLayer":
        layer = OutlinedLayer(self._holding)
        layer._held, layer.attachments = with_rounds(self._held, rounds), self.attachments + attachments
        layer._searches = self._searches
        return layer

    def without_attachments(self) -> list[AnyLayer]:
        return self._held

    def find(self, key: bytes) -> Versioned | None:
        held = None
        for layer in reversed(self._held):
            if held := layer.find(key):
                break
        if key.startswith(self._kept):
            return held
        attached = self._attached(key, held[1] if held else 0)
        return attached if attached and (held is None or attached[1] > held[1]) else held

    def _attached(self, key: bytes, after_commit: int) -> Versioned | None:
        """The last change to the key, unless that is no later than the commit."""
        searched, found = self._searches.get(key, (0, None))
        if searched > len(self.attachments):  # by a later layer
            searched, found = 0, None
        for attachment in reversed(self.attachments[searched:]):
            if attachment.commit <= after_commit:
                return None
            if change := attachment.find(key):
                found = change
                break
        if len(self._searches) >= _MOST_SEARCHES:
            self._searches.clear()
        if not found or len(found[0] or b"") <= _MOST_REMEMBERED_BYTES:
            self._searches[key] = len(self.attachments), found
        return found

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        attached = merge((each.stream(start, end, reverse) for each in self.attachments if start < SYSTEM), reverse)
        held = merge((layer.stream(start, end, reverse) for layer in self._held), reverse)
        for pieces in in_step([attached, held], reverse):
            yield pieces[0] if len(pieces) == 1 else newest_by_key(_by_version(concatenate(pieces)))


def _by_version(changes: Changes) -> Changes:
    keys, values, versions = changes.keys, changes.values, changes.versions
    order = sorted(range(len(keys)), key=versions.__getitem__)
    return Changes([keys[at] for at in order], [values[at] for at in order], sorted(versions))


def with_outlined_rounds(
    layers: Sequence[AnyLayer], rounds: Rounds, store_id: bytes, holding: Holding
) -> list[AnyLayer]:
    """Like `with_rounds`, for rounds that may lack attachments."""
    stack, frames = list(layers), rounds.frames
    payloads = {key: payload or NO_WRITES for key, payload in rounds.attachments.items()}
    starts = [at for at, frame in enumerate(frames) if not at or frame.is_reset]
    for start, end in pairwise([*starts, len(frames)]):
        some = Rounds.of(frames[start:end], payloads)
        attachments = [
            RemoteAttachment(note.attachment, note.outline, commit, store_id, holding.cache)
            for frame in some.frames
            if frame.has_attachments
            for commit, note in frame.commit_notes()
            if note.outline and not rounds.attachments[note.attachment]
        ]
        if stack and isinstance(top := stack[-1], OutlinedLayer) and not frames[start].is_reset:
            stack[-1] = top.extended(some, attachments)
        elif attachments:
            stack.append(OutlinedLayer(holding).extended(some, attachments))
        else:
            stack = with_rounds(stack, some)
    return stack
