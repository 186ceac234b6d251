"""Merges sorted streams of records, a batch of columns at a time, so that few records cost a Python step."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress

from bucketlog.protocol.records import Changes

# A stream's batches are never empty, and each is sorted by key. In a reversed stream the highest batch comes first.
Stream = Iterator[Changes]

_SPLICE_RATIO = 4  # below one change in this many records, inserting beats sorting


def cut(batch: Changes, start: int, end: int | None) -> Changes:
    return Changes(batch.keys[start:end], batch.values[start:end], batch.versions[start:end])


def within(batch: Changes, start: bytes, end: bytes) -> Changes:
    return cut(batch, bisect_left(batch.keys, start), bisect_left(batch.keys, end))


def concatenate(batches: Iterable[Changes]) -> Changes:
    joined = Changes()
    for batch in batches:
        joined.extend(batch.keys, batch.values, batch.versions)
    return joined


def newest_by_key(changes: Changes) -> Changes:
    """The last change to each key, sorted."""
    places = dict(zip(changes.keys, range(len(changes.keys)), strict=True))
    keys = sorted(places)
    order = list(map(places.__getitem__, keys))
    values, versions = changes.values, changes.versions
    return Changes(keys, [values[place] for place in order], [versions[place] for place in order])


def select(batch: Changes, wanted: Sequence[bool]) -> Changes:
    keys, values, versions = batch.keys, batch.values, batch.versions
    return Changes(list(compress(keys, wanted)), list(compress(values, wanted)), list(compress(versions, wanted)))


def without_deletions(stream: Stream) -> Stream:
    for batch in stream:
        live = batch if all(batch.values) else select(batch, [value is not None for value in batch.values])
        if live.keys:
            yield live


class _Source:
    def __init__(self, stream: Stream, reverse: bool) -> None:
        self._stream = stream
        self._reverse = reverse
        self._low_water = 0
        self.held = Changes()

    def refill(self) -> bool:
        """Topping up early keeps steps large when many sources interleave. False once nothing is left."""
        if len(self.held.keys) <= self._low_water and (batch := next(self._stream, None)) is not None:
            self._low_water = len(batch.keys) // 2
            self.held = concatenate((batch, self.held) if self._reverse else (self.held, batch))
        return bool(self.held.keys)

    def take_through(self, bound: bytes) -> Changes:
        held = self.held
        at = bisect_left(held.keys, bound) if self._reverse else bisect_right(held.keys, bound)
        if at == 0:
            low, high = Changes(), held
        elif at == len(held.keys):
            low, high = held, Changes()
        else:
            low, high = cut(held, 0, at), cut(held, at, None)
        taken, self.held = (high, low) if self._reverse else (low, high)
        return taken


def merge(streams: Iterable[Stream], reverse: bool = False) -> Stream:
    """Where streams share a key, the later stream wins. Deletions are kept."""
    yield from map(overlay, in_step(streams, reverse))


def in_step(streams: Iterable[Stream], reverse: bool = False) -> Iterator[list[Changes]]:
    """What each stream has in one range of keys after another, in the order of the streams."""
    sources = [_Source(stream, reverse) for stream in streams]
    while sources := [source for source in sources if source.refill()]:
        bound = max(each.held.keys[0] for each in sources) if reverse else min(each.held.keys[-1] for each in sources)
        pieces = [source.take_through(bound) for source in sources]
        yield [piece for piece in pieces if piece.keys]


def overlay(pieces: list[Changes]) -> Changes:
    oldest, *newer = pieces
    if not newer:
        return oldest
    if len(oldest.keys) < _SPLICE_RATIO * sum(len(piece.keys) for piece in newer):
        return newest_by_key(concatenate(pieces))
    changes = overlay(newer)
    keys, values, versions = oldest.keys, oldest.values, oldest.versions
    for key, value, version in zip(changes.keys, changes.values, changes.versions, strict=True):
        at = bisect_left(keys, key)
        if at < len(keys) and keys[at] == key:
            values[at] = value
            versions[at] = version
        else:
            keys.insert(at, key)
            values.insert(at, value)
            versions.insert(at, version)
    return oldest
