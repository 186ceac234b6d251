"""The newest rounds: stored as they came, and indexed in memory only by a process that reads a lot."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Final, Protocol, TypeVar

from msgspec import Struct

from bucketlog.local.holding import Keep, spared_attachments
from bucketlog.local.lazy import lazy
from bucketlog.local.merge import Stream, concatenate, cut, merge, select
from bucketlog.protocol.frames import Frame, attachment_expanded_bytes, key_mark
from bucketlog.protocol.pages import Pages
from bucketlog.protocol.records import SYSTEM, Changes, shared_prefix
from bucketlog.protocol.tables import reaching_into

_FIRST_BATCH_RECORDS: Final = 32
_BATCH_RECORDS: Final = 1024
_OPENING_COST: Final = 16  # of decoding an empty frame. Costs are in units of indexing one change
_SPARED_CHANGES: Final = 160  # what an attachment that is not held counts for in a tail: a read may have to fetch each

SPARED: Final = b""  # in place of the payload of an attachment that a copy on demand has not fetched

Versioned = tuple[bytes | None, int]  # a value, or None for a deletion, and its version


class Rounds(Struct):
    """Consecutive frames, with the payloads that they refer to."""

    frames: list[Frame] = []
    attachments: dict[str, bytes] = {}

    @classmethod
    def of(cls, frames: Sequence[Frame], attachments: Mapping[str, bytes]) -> "Rounds":
        return cls(list(frames), {key: attachments[key] for frame in frames for key in frame.attachment_keys()})

    @classmethod
    def joined(cls, batches: Iterable["Rounds"]) -> "Rounds":
        joined = cls()
        for batch in batches:
            joined.extend(batch)
        return joined

    def extend(self, later: "Rounds") -> None:
        self.frames += later.frames
        self.attachments |= later.attachments

    @property
    def change_count(self) -> int:
        count = sum(frame.change_count for frame in self.frames)
        if spared := self.spared:
            notes = (note for frame in self.frames if frame.has_attachments for _, note in frame.commit_notes())
            count += sum(_SPARED_CHANGES - it.outline.count for it in notes if it.outline and it.attachment in spared)
        return count

    @property
    def spared(self) -> set[str]:
        return {key for key, payload in self.attachments.items() if payload == SPARED}

    def suffice_for(self, keep: Keep | None) -> bool:
        """Whether they have every attachment that a copy which keeps those prefixes, or everything, must hold."""
        return not self.attachments or self.spared <= spared_attachments(keep, self.frames)

    @property
    def expanded_bytes(self) -> int:
        """About what they take in memory, found without expanding them."""
        attached = sum(map(attachment_expanded_bytes, filter(None, self.attachments.values())))
        return attached + sum(frame.expanded_bytes for frame in self.frames)

    def changes(self) -> Changes:
        return concatenate(frame.changes(self.attachments) for frame in self.frames)


class Layer:
    """Changes by key. Its contents never change, so views can share it."""

    def __init__(self, entries: dict[bytes, Versioned]) -> None:
        self.entries = entries
        self.indexed_count = self.weight = len(entries)

    def find(self, key: bytes) -> Versioned | None:
        return self.entries.get(key)

    @lazy
    def _keys(self) -> list[bytes]:
        return sorted(self.entries)

    @lazy
    def _system_keys(self) -> list[bytes]:
        """Each round scans some of these, which must not cost a sort of a large commit."""
        return sorted(key for key in self.entries if key >= SYSTEM)

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        in_order = self._system_keys if start >= SYSTEM else self._keys
        low, high = bisect_left(in_order, start), bisect_left(in_order, end)
        size = _FIRST_BATCH_RECORDS
        while low < high:
            size = min(2 * size, _BATCH_RECORDS, high - low)
            if reverse:
                keys, high = in_order[high - size : high], high - size
            else:
                keys, low = in_order[low : low + size], low + size
            entries = list(map(self.entries.__getitem__, keys))
            yield Changes(keys, [entry[0] for entry in entries], [entry[1] for entry in entries])


class LazyLayer:
    """Rounds that are searched one by one, until searching has cost as much as indexing them would."""

    def __init__(self, rounds: Rounds, earlier: "LazyLayer | None" = None, earlier_count: int = 0) -> None:
        """`earlier` is a layer of so many of these rounds, whose searches count here too."""
        self.contents: Rounds | Layer = rounds  # one attribute, so that threads need no lock
        self.spent: int = earlier.spent if earlier else 0
        # By key: how many of the frames have been searched for it, and its last change in those.
        self._searches: dict[bytes, tuple[int, Versioned | None]] = earlier._searches if earlier else {}
        self._opened: tuple[Frame | None, Changes | None] = earlier._opened if earlier else (None, None)  # the last
        self.weight: int = (earlier.weight if earlier else 0) + _price_of(rounds.frames[earlier_count:])

    @property
    def indexed_count(self) -> int:
        contents = self.contents
        return contents.indexed_count if isinstance(contents, Layer) else 0

    def indexed(self) -> Layer:
        contents = self.contents
        if isinstance(contents, Rounds):
            contents = self.contents = _index(contents.changes())
        return contents

    def _affords(self, cost: int) -> bool:
        self.spent += cost
        return self.spent < self.weight

    def find(self, key: bytes) -> Versioned | None:
        rounds = self.contents
        if isinstance(rounds, Layer):
            return rounds.entries.get(key)
        searched, found = self._searches.get(key, (0, None))
        if searched > len(rounds.frames):  # by a later layer
            searched, found = 0, None
        mark, unsearched = key_mark(key), rounds.frames[searched:]
        if not self._affords(1 + len(unsearched)):
            return self.indexed().find(key)
        for frame in reversed(unsearched):
            if not (frame.may_change(mark) and (key < SYSTEM or frame.may_change_system)):
                continue
            opened, changes = self._opened
            if frame is not opened:
                is_likely = frame.may_change_under(key)  # in a large round, many marks match by chance
                if not self._affords(
                    _OPENING_COST + (frame.change_count // 2 if is_likely else frame.inline_weight // 8)
                ):
                    return self.indexed().find(key)
                if not is_likely:
                    continue
                changes = None if frame.filter_units else frame.changes(rounds.attachments)  # often one key is wanted
            elif not self._affords(frame.change_count // 32):
                return self.indexed().find(key)
            elif changes is None:
                changes = frame.changes(rounds.attachments)
            self._opened = frame, changes
            if change := changes.last_of(key) if changes else frame.last_inline_change(key):
                found = change
                break
        self._searches[key] = len(rounds.frames), found
        return found

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        rounds, prefix = self.contents, shared_prefix(start, end)
        if isinstance(rounds, Rounds) and prefix:
            frames = [frame for frame in rounds.frames if start < SYSTEM or frame.may_change_system]
            if self._affords(len(rounds.frames) + sum(frame.inline_weight + _OPENING_COST for frame in frames) // 4):
                frames = [frame for frame in frames if frame.may_change_under(prefix)]
                if self._affords(_price_of(frames)):
                    changes = Rounds(frames, rounds.attachments).changes()
                    inside = select(changes, [start <= key < end for key in changes.keys])
                    return _index(inside).stream(start, end, reverse)
        return self.indexed().stream(start, end, reverse)


class PagedLayer:
    """A round of one very large commit, read a page at a time. Indexing it would stall every reader for seconds."""

    indexed_count = 0

    def __init__(self, frame: Frame, pages: Pages) -> None:
        self._frame = frame
        self._pages = pages
        self._opened = -1, Changes()  # the last page, with its number
        self.weight = frame.change_count

    @classmethod
    def of(cls, frame: Frame, attachments: Mapping[str, bytes]) -> "PagedLayer | None":
        keys = frame.attachment_keys() if frame.decision_count == 1 else []
        return cls(frame, pages) if keys and (pages := Pages.read_by_page(attachments[keys[0]])) else None

    @lazy
    def _inline(self) -> Layer:
        return _index(self._frame.inline_changes())

    def _page(self, number: int) -> Changes:
        page = self._pages.page(number)
        return Changes(page.keys, page.values, [self._frame.commit] * len(page.keys))

    def find(self, key: bytes) -> Versioned | None:
        number, (opened, page) = bisect_left(self._pages.last_keys, key), self._opened
        if (found := self._inline.find(key)) or number == len(self._pages.last_keys):
            return found
        is_one_a_page = len(self._pages.pages) + len(self._inline.entries) >= self._frame.change_count
        if is_one_a_page and self._pages.last_keys[number] != key:  # the page may hold megabytes
            return None
        if number != opened:
            self._opened = number, (page := self._page(number))
        at = bisect_left(page.keys, key)
        return (page.values[at], page.versions[at]) if page.keys[at : at + 1] == [key] else None

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        attached = paged_stream(self._pages.last_keys, self._page, start, end, reverse)
        return merge([attached, self._inline.stream(start, end, reverse)], reverse)


def paged_stream(
    last_keys: list[bytes], read_page: Callable[[int], Changes], start: bytes, end: bytes, reverse: bool
) -> Stream:
    pages = map(read_page, reaching_into(last_keys, start, end, reverse))
    inside = (cut(page, bisect_left(page.keys, start), bisect_left(page.keys, end)) for page in pages)
    return (page for page in inside if page.keys)


class AnyLayer(Protocol):
    @property
    def indexed_count(self) -> int: ...
    @property
    def weight(self) -> int: ...
    def find(self, key: bytes) -> Versioned | None: ...
    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream: ...


L = TypeVar("L", bound=AnyLayer)


def _price_of(frames: list[Frame]) -> int:
    return sum(frame.change_count + _OPENING_COST for frame in frames)


def _index(changes: Changes) -> Layer:
    return Layer(dict(zip(changes.keys, zip(changes.values, changes.versions, strict=True), strict=True)))


def with_changes(layers: Iterable[AnyLayer], changes: Changes) -> list[AnyLayer]:
    """Layers are oldest first."""
    return [*layers, _index(changes)]


def with_indexed(layers: Sequence[Layer], changes: Changes) -> list[Layer]:
    return _with_merged(list(layers), _index(changes)) if changes.keys else list(layers)


def _with_merged(stack: list[L], top: Layer) -> list[L | Layer]:
    """Each indexed layer is over twice the size of the next, so few are ever copied."""
    entries = top.entries
    while stack and isinstance(below := stack[-1], Layer) and len(below.entries) <= 2 * len(entries):
        entries = below.entries | entries
        stack.pop()
    return [*stack, top if entries is top.entries else Layer(entries)]


def with_rounds(layers: Iterable[AnyLayer], rounds: Rounds) -> list[AnyLayer]:
    stack, start = list(layers), 0
    for at, frame in enumerate(rounds.frames if rounds.attachments else ()):
        if paged := PagedLayer.of(frame, rounds.attachments):
            stack = [*_with_lazy(stack, Rounds.of(rounds.frames[start:at], rounds.attachments)), paged]
            start = at + 1
    return _with_lazy(stack, Rounds.of(rounds.frames[start:], rounds.attachments) if start else rounds)


def _with_lazy(stack: list[AnyLayer], rounds: Rounds) -> list[AnyLayer]:
    if not rounds.frames:
        return stack
    if stack and isinstance(top := stack[-1], LazyLayer):
        stack.pop()
        if isinstance(contents := top.contents, Rounds):
            joined = Rounds(contents.frames + rounds.frames, contents.attachments | rounds.attachments)
            return [*stack, LazyLayer(joined, top, len(contents.frames))]
        stack = _with_merged(stack, contents)
    return [*stack, LazyLayer(rounds)]
