"""Which keys have been written since a commit. The records cannot tell: a deletion leaves no trace in them."""

from bisect import bisect_right
from contextlib import aclosing
from operator import itemgetter
from typing import Final

from bucketlog.history import reading
from bucketlog.history.archive import Archive, Wanted
from bucketlog.protocol.frames import Frame, Note
from bucketlog.protocol.records import SYSTEM, Changes

# A revert deletes this key + the number of the commit that it undoes. So the log tells, and no record is left.
REVERTS: Final = SYSTEM + b"reverts/"


class LaterWrites:
    """Follows some keys through the log after a commit. A write that was reverted or rewound does not count."""

    def __init__(self, archive: Archive, commit: int, sorted_keys: list[bytes]) -> None:
        self._archive = archive
        self._commit = commit
        self._keys = set(sorted_keys)
        self._wanted = Wanted.of(sorted_keys) if sorted_keys else None
        self._round = reading.round_before(archive.head, commit + 1)
        self._sources: dict[bytes, list[tuple[int, int]]] = {}  # from each commit on, the commit whose write stands
        self._set_by: dict[int, list[bytes]] = {}  # by commit

    def spares(self, key: bytes, at: int) -> bool:
        """Whether it is one of its keys, and no later write to it stands at that commit."""
        return key in self._keys and self._source(key, at) == self._commit

    async def read_through(self, round: int) -> None:
        if self._wanted is None or round <= self._round:
            return
        if self._archive.head.position.round < round:
            await self._archive.refresh()
        if not self._sources:
            await self._read_rounds(round, self._wanted, until_written=True)
        await self._read_rounds(round, self._wanted, until_written=False)

    async def _read_rounds(self, through: int, wanted: Wanted, *, until_written: bool) -> None:
        """Once a key is written, any revert may undo that, and outlines do not show reverts."""
        async with aclosing(
            self._archive.rounds(self._round, through, wanted if until_written else Wanted())
        ) as frames:
            async for frame in frames:
                may_revert = not until_written and frame.may_change_under(REVERTS)
                if frame.commit > self._commit and (may_revert or wanted.may_be_in_frame(frame)):
                    await self._read(frame, wanted, may_revert)
                self._round = frame.round
                if until_written and self._sources:
                    return
        self._round = through

    async def _read(self, frame: Frame, wanted: Wanted, may_revert: bool) -> None:
        archive = self._archive

        def is_read(at: int, note: Note) -> bool:
            return at > self._commit and (may_revert or wanted.may_be_attached(note))

        if not frame.is_reset:
            self._note(await reading.changes_in(archive.checkout, frame, is_read))
        elif started := reading.lineage_started_by(archive.head, frame.commit):
            for key in self._keys if started.went_back_to < self._commit else self._sources:
                self._set(key, frame.commit, started.went_back_to)
        else:
            async with aclosing(archive.imported_by(frame.commit, wanted.start, wanted.end)) as imported:
                async for changes in imported:
                    self._note(changes)

    def _note(self, changes: Changes) -> None:
        written = [(key, at) for key, at in zip(changes.keys, changes.versions, strict=True) if at > self._commit]
        reverted = {at: int(key.removeprefix(REVERTS)) for key, at in written if key.startswith(REVERTS)}
        for key, at in written:
            if key in self._keys:
                self._set(key, at, reverted.get(at, 0) - 1)
            elif key.startswith(REVERTS):
                self._undo(reverted[at], at)

    def _undo(self, reverted: int, at: int) -> None:
        """A revert also undoes the writes that left a value as it was, though it has no need to write those keys."""
        for key in self._set_by.get(reverted, ()):
            if self._source(key, at) == self._source(key, reverted):
                self._set(key, at, reverted - 1)

    def _source(self, key: bytes, at: int) -> int:
        sources = self._sources.get(key, [])
        return sources[count - 1][1] if (count := bisect_right(sources, at, key=itemgetter(0))) else self._commit

    def _set(self, key: bytes, at: int, back_to: int) -> None:
        """Commit `at` made the key what it was at commit `back_to`, or something new if that is -1."""
        source = at if back_to < self._commit else self._source(key, back_to)
        self._sources.setdefault(key, []).append((at, source))
        self._set_by.setdefault(at, []).append(key)
