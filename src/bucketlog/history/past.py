"""The records as they were at an earlier commit."""

from bisect import bisect_right
from contextlib import aclosing
from functools import partial

from msgspec.structs import replace

from bucketlog.checkout import Checkout, LocalView, read_manifest
from bucketlog.history import reading
from bucketlog.local.merge import cut
from bucketlog.local.table import Table
from bucketlog.local.tail import with_changes
from bucketlog.local.view import Tables, digest_after
from bucketlog.protocol.frames import Frame, key_mark
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.records import Changes, Entry
from bucketlog.snapshots.folding import parts_of


def snapshot_for(head: Head, commit: int) -> SnapshotRef:
    """The newest from which a replay reaches `commit`. Resets keep their snapshots, so it passes none on the way."""
    reading.require_made(head, commit)
    for snapshot in reversed(head.index.snapshots):
        if snapshot.commit <= commit:
            return snapshot
    raise reading.history_gone(head, commit)


def lineage_at(head: Head, commit: int) -> bytes:
    return next(lineage.id for lineage in reversed(head.index.lineages) if lineage.commit <= commit)


async def entry_at(checkout: Checkout, head: Head, key: bytes, commit: int) -> Entry | None:
    """Searches the log backwards from `commit`, then the one part of the snapshot that could hold the key."""
    snapshot = snapshot_for(head, commit)
    now, entry = await checkout.read(lambda view: (view.position, view.get(key)), None)
    if (now.commit == commit or (entry and entry[1] <= commit)) and now.lineage == lineage_at(head, commit):
        return entry
    reached, mark = reading.round_after(head, commit), key_mark(key)
    async with aclosing(reading.rounds_backwards(checkout, head, snapshot.position.round, reached)) as frames:
        async for frame in frames:
            reached = frame.round - 1
            if frame.may_change(mark) and reading.first_commit(frame) <= commit:
                changes = await _changes_through(checkout, frame, commit)
                if change := changes.last_of(key):
                    value, version = change
                    return None if value is None else (value, version)
    if reached > snapshot.position.round:
        raise reading.history_gone(await checkout.head(), commit)
    for ref in (await read_manifest(checkout.client, snapshot)).parts:
        if ref.first <= key <= ref.last:
            part = await reading.open_part(checkout, ref.at_version(snapshot.reset_commit))
            return Tables([part]).get(key)
    return None


async def parts_at(checkout: Checkout, head: Head, commit: int) -> list[Table]:
    """Every record at that commit, built beside the live copy and checked against the log's digest."""
    snapshot = snapshot_for(head, commit)
    build = partial(checkout.view_at, head, snapshot)
    if commit == snapshot.commit:
        return await parts_of(checkout, await build(snapshot.position.round + bool(snapshot.reset_commit)))
    last_round = reading.round_after(head, commit)
    async with aclosing(reading.rounds_backwards(checkout, head, snapshot.position.round, last_round)) as frames:
        async for frame in frames:
            if reading.first_commit(frame) <= commit:
                before, changes = await build(frame.round - 1), await _changes_through(checkout, frame, commit)
                return await parts_of(checkout, await checkout.env.offload(partial(_laid_over, before, changes)))
    raise reading.history_gone(await checkout.head(), commit)


def _laid_over(view: LocalView, changes: Changes) -> LocalView:
    """The log has a digest only for whole rounds, so that of a commit inside one is worked out."""
    position = replace(view.position, digest=digest_after(view, view.position.digest, changes))
    return LocalView(replace(view.status, position=position), view.tables, with_changes(view.layers, changes))


async def _changes_through(checkout: Checkout, frame: Frame, commit: int) -> Changes:
    changes = frame.changes({}) if frame.is_reset else await reading.changes_in(checkout, frame)
    return changes if frame.commit <= commit else cut(changes, 0, bisect_right(changes.versions, commit))
