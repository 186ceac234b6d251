"""Which keys have been written since a commit. The records cannot tell: a deletion leaves no trace in them."""

from bisect import bisect_right
from contextlib import aclosing
from typing import Final

from bucketlog.history import reading
from bucketlog.history.archive import Archive, Wanted
from bucketlog.protocol.frames import Frame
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
        self._turns: dict[bytes, list[int]] = {}  # the commits at which each became written and unwritten, in turn

    def spares(self, key: bytes, at: int) -> bool:
        """Whether it is one of its keys, and no write to it stands at that commit."""
        return key in self._keys and bisect_right(self._turns.get(key, ()), at) % 2 == 0

    async def read_through(self, round: int) -> None:
        if self._wanted is None or round <= self._round:
            return
        if self._archive.head.position.round < round:
            await self._archive.refresh()
        async with aclosing(self._archive.rounds(self._round, round, self._wanted)) as frames:
            async for frame in frames:
                if frame.commit > self._commit:
                    await self._read(frame, self._wanted)
                self._round = frame.round
        self._round = round

    async def _read(self, frame: Frame, wanted: Wanted) -> None:
        archive = self._archive
        if not frame.is_reset:
            self._note(
                await reading.changes_in(
                    archive.checkout, frame, lambda at, note: at > self._commit and wanted.may_be_attached(note)
                )
            )
        elif started := reading.lineage_started_by(archive.head, frame.commit):
            for key in self._keys if started.went_back_to < self._commit else self._turns:
                self._set(key, frame.commit, started.went_back_to)
        else:
            async with aclosing(archive.imported_by(frame.commit, wanted.start, wanted.end)) as imported:
                async for changes in imported:
                    self._note(changes)

    def _note(self, changes: Changes) -> None:
        written = list(zip(changes.keys, changes.versions, strict=True))
        back_to = {at: int(key.removeprefix(REVERTS)) - 1 for key, at in written if key.startswith(REVERTS)}
        for key, at in written:
            if at > self._commit and key in self._keys:
                self._set(key, at, back_to.get(at, -1))

    def _set(self, key: bytes, at: int, back_to: int) -> None:
        """Commit `at` made the key what it was at commit `back_to`, or something new if that is -1."""
        turns = self._turns.setdefault(key, [])
        is_written = back_to < self._commit or not self.spares(key, back_to)
        if is_written != len(turns) % 2:
            turns.append(at)
