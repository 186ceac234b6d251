"""Builds the layer that takes the users' records back to an earlier commit.

It reads the log since then, and only those blocks of an older snapshot that hold the keys which have changed.
"""

import threading
from bisect import bisect_right
from collections.abc import Sequence
from contextlib import aclosing
from functools import partial
from itertools import chain, islice
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.history.archive import Archive
from bucketlog.history.past import snapshot_for
from bucketlog.history.reading import changes_in, first_commit
from bucketlog.local.holding import Need
from bucketlog.local.merge import Stream, cut, merge
from bucketlog.local.remote_table import RemoteTable
from bucketlog.local.table import Table
from bucketlog.local.table_writer import moving_digest, write_layer
from bucketlog.local.view import Tables
from bucketlog.local.workers import until
from bucketlog.protocol.head import Head
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import END, SYSTEM, Changes, Entry, digest_bytes, record_hash
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.layers import changes_between
from bucketlog.snapshots.scratch_tables import ScratchTables
from bucketlog.stored_log.ranges import RangeReader
from bucketlog.stored_log.snapshots import read_manifest, read_numbered_manifest

_KEYS_PER_FETCH: Final = 50_000


class Undoing:
    """`now` holds the records at `at`, which `head` has reached."""

    def __init__(self, checkout: Checkout, head: Head, now: Tables, at: Position) -> None:
        self._checkout = checkout
        self._head = head
        self._now = now
        self._at = at
        self._scratch = ScratchTables(checkout)

    async def layer_back_to(self, commit: int) -> list[Table] | None:
        """None unless the log's digest proves it, as when a whole new base has replaced the records since."""
        mark, further = await self._round_end_before(commit)
        if (changed := await self._changed_since(mark)) is None:
            return None
        marked = await self._tables_at(mark)
        remote = [table for table in (*marked.parts, *marked.runs) if isinstance(table, RemoteTable)]
        keys = chain.from_iterable(batch.keys for batch in merge(changed.streams(b"", END)))
        while remote and (some := await self._checkout.env.offload(lambda: list(islice(keys, _KEYS_PER_FETCH)))):
            await RangeReader(self._checkout.client).fetch(remote, Need(some))
        return await in_thread(self._checkout, partial(self._write, changed, marked, mark.digest, further))

    async def _round_end_before(self, commit: int) -> tuple[Position, Changes]:
        """The log has a digest only for whole rounds. The changes lead on from there to the commit."""
        if (snapshot := snapshot_for(self._head, commit)).position.commit == commit:
            return snapshot.position, Changes()
        frame, store_id = await Archive(self._checkout, self._head, keeps=False).round_of(commit), self._at.store_id
        if frame.commit == commit:
            return frame.position(store_id), Changes()
        changes = await changes_in(self._checkout, frame)
        mark, _ = await self._round_end_before(first_commit(frame) - 1)
        return mark, cut(changes, 0, bisect_right(changes.versions, commit))

    async def _changed_since(self, mark: Position) -> Tables | None:
        """Only their keys are of use."""
        checkout, runs = self._checkout, []
        for snapshot in self._head.index.snapshots:
            if snapshot.reset_commit and mark.round <= snapshot.position.round < self._at.round:
                if not (layers := (await read_manifest(checkout.client, snapshot)).layers):
                    return None
                runs += await self._scratch.open(layers[-1].tables)
        return Tables([], runs + await self._runs_between(mark, self._at))

    async def _tables_at(self, mark: Position) -> Tables:
        """A later snapshot's first layers may reach nearer to it than any earlier snapshot does."""
        checkout, snapshot = self._checkout, snapshot_for(self._head, mark.commit)
        manifest = await read_numbered_manifest(checkout.client, snapshot)
        parts, layers, start = manifest.parts, manifest.layers, snapshot.position
        following = [each for each in self._head.index.snapshots if each.position.round > start.round][:1]
        for later in [await read_manifest(checkout.client, each) for each in following if not each.is_base]:
            for count, layer in enumerate(later.layers, 1):
                if layer.end and start.round < layer.end.round <= mark.round:
                    parts, layers, start = later.parts, later.layers[:count], layer.end
        runs = self._opened([ref for layer in layers for ref in layer.tables])
        return Tables(self._opened(parts), runs + await self._runs_between(start, mark))

    async def _runs_between(self, start: Position, end: Position) -> list[Table]:
        if start.round >= end.round:
            return []
        async with aclosing(changes_between(self._checkout, self._head, start, end)) as rounds:
            return await self._scratch.sort(rounds)

    def _opened(self, refs: Sequence[PartRef]) -> list[Table]:
        held = {table.ref.checksum: table for table in (*self._now.parts, *self._now.runs)}
        remote = partial(RemoteTable, self._scratch.table_set)
        return [held[ref.checksum].listed_as(ref) if ref.checksum in held else remote(ref) for ref in refs]

    def _write(
        self, changed: Tables, marked: Tables, digest: bytes, further: Changes, stop: threading.Event
    ) -> list[Table] | None:
        rows = zip(further.keys, further.values, further.versions, strict=True)
        since_mark = {key: (value, version) if value else None for key, value, version in rows}
        to_mark = to_commit = 0

        def undone() -> Stream:
            nonlocal to_mark, to_commit
            for batch in until(stop, merge(changed.streams(b"", END))):
                blocks: dict[Table, Changes] = {}
                for key in batch.keys:
                    new, at_mark = self._now.get(key, blocks), marked.get(key, blocks)
                    to_mark += _hash(key, at_mark) - _hash(key, new)
                    if key < SYSTEM and (old := since_mark.get(key, at_mark)) != new:
                        to_commit += _hash(key, old) - _hash(key, new)
                        value, version = old or (None, self._at.commit)
                        yield Changes([key], [value], [version])  # singly, since each value may be megabytes

        layer = write_layer(self._scratch.table_set, undone())
        is_proven = digest_bytes(int.from_bytes(self._at.digest) + to_mark) == digest
        return moving_digest(layer, to_commit) if is_proven else None


def _hash(key: bytes, entry: Entry | None) -> int:
    return record_hash(key, *entry) if entry else 0
