"""The records as they were at an earlier commit."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial
from itertools import islice
from typing import Final

from msgspec.structs import replace

from bucketlog.checkout import Checkout
from bucketlog.history import reading
from bucketlog.history.archive import Archive, Wanted
from bucketlog.local.merge import cut, select
from bucketlog.local.table import Table
from bucketlog.local.tail import with_changes
from bucketlog.local.view import LocalView, Tables, digest_after
from bucketlog.protocol.documents import MAX_COMMIT_BYTES
from bucketlog.protocol.frames import Frame, Note
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import Manifest, PartRef, reaching
from bucketlog.protocol.records import Changes, Entry
from bucketlog.snapshots.folding import parts_of
from bucketlog.snapshots.scratch_tables import ScratchTables

_MOST_UNDONE_KEYS: Final = 100_000
_KEYS_PER_LOOKUP: Final = 20_000


class TooLarge(Exception):
    """The records asked for are more than one commit may hold. Ask for fewer at a time."""


def snapshot_for(head: Head, commit: int) -> SnapshotRef:
    """The newest from which a replay reaches `commit`. Resets keep their snapshots, so it passes none on the way."""
    reading.require_made(head, commit)
    for snapshot in reversed(head.index.snapshots):
        if snapshot.commit <= commit:
            return snapshot
    raise reading.history_gone(head, commit)


class Past:
    """The users' records at one kept commit. Each question fetches only the rounds and parts that bear on it."""

    def __init__(self, archive: Archive, commit: int) -> None:
        """Raises unless the archive's `head` tells of that commit."""
        snapshot_for(archive.head, commit)
        self._archive = archive
        self._checkout = archive.checkout
        self.footing = archive.footing
        self.commit = commit
        self.lineage = next(it.id for it in reversed(archive.head.index.lineages) if it.commit <= commit)

    async def entries(self, sorted_keys: list[bytes]) -> list[Entry | None]:
        """Raises `TooLarge` rather than fill the memory."""
        return await self._archive.replanning(partial(self._entries, sorted_keys)) if sorted_keys else []

    async def _entries(self, keys: list[bytes]) -> list[Entry | None]:
        """It asks the local copy, then the log backwards, then the tables of the snapshot."""
        archive, snapshot = self._archive, snapshot_for(self._archive.head, self.commit)
        found: dict[bytes, Entry | None] = {}
        size = 0

        def note(entries: dict[bytes, Entry | None]) -> None:
            nonlocal size
            found.update(entries)
            size += sum(len(key) + len(entry[0] if entry else b"") for key, entry in entries.items())
            if size > MAX_COMMIT_BYTES:
                raise TooLarge

        def look_up(view: LocalView, keys: list[bytes], knows_absence: bool) -> None:
            step = at = 0
            while some := keys[(at := at + step) : at + (step := min(2 * step + 16, _KEYS_PER_LOOKUP))]:
                pairs = zip(some, view.get_many(some), strict=True)
                note({key: entry for key, entry in pairs if (entry[1] <= self.commit if entry else knows_absence)})

        async def look_locally() -> None:
            if (now := await self._checkout.read(lambda view: view, None)).position.lineage == self.lineage:
                await self._checkout.env.offload(partial(look_up, now, keys, now.position.commit == self.commit))

        await self._checkout.repairing(look_locally)
        if missing := [key for key in keys if key not in found]:
            left = set(missing)
            async with aclosing(self._changes(snapshot, Wanted.of(missing), backwards=True)) as rounds:
                async for changes in rounds:
                    rows = zip(changes.keys, changes.values, changes.versions, strict=True)
                    note(hits := {key: (value, at) if value else None for key, value, at in rows if key in left})
                    left.difference_update(hits)
                    if not left:
                        break
        if missing := [key for key in missing if key not in found]:
            manifest = await self._manifest(snapshot)
            opened = await archive.open(_around(missing, manifest.tables), missing)
            parts = len(_around(missing, manifest.parts))
            view = self._view_of(Tables(opened[:parts], opened[parts:]))
            await self._checkout.env.offload(partial(look_up, view, missing, True))
        return [found[key] for key in keys]

    async def view(self, start: bytes, end: bytes, reverse: bool = False, limit: int | None = None) -> LocalView:
        """It is right only for that scan: the first `limit` records of [start, end)."""
        return await self._archive.replanning(partial(self._view, start, end, reverse, limit))

    async def _view(self, start: bytes, end: bytes, reverse: bool, limit: int | None) -> LocalView:
        now = await self._checkout.read(lambda view: view, None)
        if now.position.commit == self.commit or start >= end:
            return self._view_of(now.tables, now)
        archive, wanted = self._archive, Wanted((start, end))
        if now.position.round > archive.head.position.round:
            await archive.refresh()
        snapshot = snapshot_for(archive.head, self.commit)
        manifest = await self._manifest(snapshot)
        refs, layers = reaching(manifest.parts, start, end), manifest.layer_tables
        count = len(refs) if limit is None else 1

        def first_parts() -> tuple[list[PartRef], tuple[bytes, bytes]]:
            """The first parts in the scan's order, with the range of keys for which they are enough."""
            if count >= len(refs):
                return refs, (start, end)
            if reverse:
                return refs[-count:], (refs[-count - 1].last + b"\0", end)
            return refs[:count], (start, refs[count].first)

        some, known = first_parts()
        if undone := await self._undone(now, wanted, sum(ref.size for ref in some + reaching(layers, *known)) // 4):
            return undone
        runs = await ScratchTables(self._checkout).sort(self._changes_within(snapshot, wanted))
        while True:
            parts, layered = await archive.open(some), await archive.open(reaching(layers, *known))
            view = self._view_of(Tables(parts, layered + runs))
            if count >= len(refs) or sum(1 for _ in islice(view.scan(*known), limit)) == limit:
                return view
            count *= 2
            some, known = first_parts()

    async def _manifest(self, snapshot: SnapshotRef) -> Manifest:
        return (await self._archive.manifest_of(snapshot)).at_version(snapshot.reset_commit)

    async def _undone(self, now: LocalView, wanted: Wanted, most_log_bytes: int) -> LocalView | None:
        """The local copy with the later changes taken back, if they are few. That spares the parts which they miss."""
        head, after = self._archive.head, reading.round_before(self._archive.head, self.commit + 1)
        first_inline = head.frames[0].round if head.frames else head.position.round + 1
        sealed_bytes = sum(ref.size for ref in head.index.segments if min(ref.last_round, first_inline - 1) > after)
        if now.position.round > head.position.round:  # an earlier history, from which no log leads to the copy
            return None
        if sealed_bytes > most_log_bytes or any(ref.reset_commit > self.commit for ref in head.index.snapshots):
            return None
        changed, room = set[bytes](), float(most_log_bytes - sealed_bytes)

        def is_read(commit: int, note: Note) -> bool:
            nonlocal room
            if commit <= self.commit or not wanted.may_be_attached(note):
                return False
            if note.outline and not note.outline.unlisted:
                changed.update(key for key in note.outline.first.keys if wanted.start <= key < wanted.end)
                return False
            room -= note.outline.size if note.outline else math.inf
            return room >= 0

        async with aclosing(self._archive.rounds(after, now.position.round, wanted, replans=False)) as frames:
            async for frame in frames:
                changes = await reading.changes_in(self._checkout, frame, is_read)
                later = changes.keys[bisect_right(changes.versions, self.commit) :]
                changed.update(key for key in later if wanted.start <= key < wanted.end)
                if room < 0 or len(changed) > _MOST_UNDONE_KEYS:
                    return None
        try:
            entries = await self._entries(keys := sorted(changed))
        except TooLarge:
            return None
        back = Changes(keys, [entry[0] if entry else None for entry in entries], [e[1] if e else 0 for e in entries])
        view = self._view_of(now.tables, now)
        view.layers = with_changes(now.layers, back)
        return view

    async def _changes_within(self, snapshot: SnapshotRef, wanted: Wanted) -> AsyncGenerator[Changes, None]:
        async for changes in self._changes(snapshot, wanted):
            yield select(changes, [wanted.start <= key < wanted.end for key in changes.keys])

    async def _changes(
        self, snapshot: SnapshotRef, wanted: Wanted, *, backwards: bool = False
    ) -> AsyncGenerator[Changes, None]:
        """Of each round between the snapshot and the commit that may hold what is wanted."""
        through = reading.round_after(self._archive.head, self.commit)
        async with aclosing(
            self._archive.rounds(snapshot.position.round, through, wanted, backwards=backwards, replans=False)
        ) as rounds:
            async for frame in rounds:
                if reading.first_commit(frame) <= self.commit:
                    yield await _changes_through(self._checkout, frame, self.commit, wanted)

    def _view_of(self, tables: Tables, under: LocalView | None = None) -> LocalView:
        status = (under or self._checkout.local.view()).status
        position = replace(status.position, commit=self.commit, lineage=self.lineage)
        return LocalView(replace(status, position=position), tables, under.layers if under else ())


def _around(sorted_keys: list[bytes], tables: list[PartRef]) -> list[PartRef]:
    return [ref for ref in tables if bisect_left(sorted_keys, ref.first) < bisect_right(sorted_keys, ref.last)]


async def parts_at(checkout: Checkout, head: Head, commit: int) -> list[Table]:
    """Every record at that commit, built beside the live copy and checked against the log's digest."""
    snapshot = snapshot_for(head, commit)
    build = partial(checkout.view_at, head, snapshot)
    if commit == snapshot.commit:
        return await parts_of(checkout, await build(snapshot.position.round + bool(snapshot.reset_commit)))
    frame = await Archive(checkout, head, keeps=False).round_of(commit)
    before, changes = await build(frame.round - 1), await _changes_through(checkout, frame, commit, Wanted())
    return await parts_of(checkout, await checkout.env.offload(partial(_laid_over, before, changes)))


def _laid_over(view: LocalView, changes: Changes) -> LocalView:
    """The log has a digest only for whole rounds, so that of a commit inside one is worked out."""
    position = replace(view.position, digest=digest_after(view, view.position.digest, changes))
    return LocalView(replace(view.status, position=position), view.tables, with_changes(view.layers, changes))


async def _changes_through(checkout: Checkout, frame: Frame, commit: int, wanted: Wanted) -> Changes:
    if frame.is_reset:
        return frame.changes({})
    changes = await reading.changes_in(checkout, frame, lambda at, note: at <= commit and wanted.may_be_attached(note))
    return changes if frame.commit <= commit else cut(changes, 0, bisect_right(changes.versions, commit))
