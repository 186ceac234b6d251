"""Tables beside the local copy, which are fetched from the bucket or sorted from its log."""

from bisect import bisect_left, bisect_right
from collections.abc import AsyncIterable, Sequence
from functools import partial

from bucketlog.checkout import Checkout
from bucketlog.local.disk import disk_errors, require_room
from bucketlog.local.holding import Need
from bucketlog.local.merge import concatenate, newest_by_key
from bucketlog.local.remote_table import RemoteTable
from bucketlog.local.table import Table
from bucketlog.local.table_writer import write_run
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import END, Changes, Writes
from bucketlog.snapshots.read_back import require_sorting_of
from bucketlog.stored_log.ranges import RangeReader
from bucketlog.stored_log.snapshots import read_part
from bucketlog.tasks import run_each

_LEAST_BY_RANGES = 1 << 20  # they take two more round trips,
_BYTES_PER_RANGE = 64 << 10  # and a request for each key


class ScratchTables:
    """Their files stay while this, or any of them, is referenced."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._opened: dict[PartRef, Table] = {}
        self._remote: dict[PartRef, RemoteTable] = {}
        self.table_set = checkout.local.scratch()

    async def open(self, refs: Sequence[PartRef]) -> list[Table]:
        """Opens the tables from the local copy where that has the same file, and otherwise from the bucket."""
        await run_each([ref for ref in refs if ref not in self._opened], self._fetch)
        return [self._opened[ref] for ref in refs]

    async def open_for(self, refs: Sequence[PartRef], sorted_keys: Sequence[bytes]) -> list[Table]:
        """Tables that can get those keys. Where they are few for its size, only their blocks are fetched."""

        async def fetch(ref: PartRef) -> None:
            keys = bisect_right(sorted_keys, ref.last) - bisect_left(sorted_keys, ref.first)
            if ref.size < _LEAST_BY_RANGES + keys * _BYTES_PER_RANGE or self._local_twins(ref):
                return await self._fetch(ref)
            table = self._remote.setdefault(ref, RemoteTable(self.table_set, ref))
            await RangeReader(self._checkout.client).fetch([table], Need(sorted_keys))

        await run_each([ref for ref in refs if ref not in self._opened], fetch)
        return [self._opened.get(ref) or self._remote[ref] for ref in refs]

    async def _fetch(self, ref: PartRef) -> None:
        if not await self._take_local(ref):
            data = await read_part(self._checkout.client, ref)
            require_room(self._env, self.table_set.path, len(data))
            with disk_errors(path := self.table_set.path_of(ref)):
                if not any(held.checksum == ref.checksum for held in self._opened):  # or someone may be reading it
                    path.write_bytes(data)
        self._opened[ref] = Table(self.table_set, ref)

    def _local_twins(self, ref: PartRef) -> list[Table]:
        held = self._checkout.local.view().tables
        return [table for table in (*held.parts, *held.runs) if table.ref.checksum == ref.checksum and not held.holding]

    async def _take_local(self, ref: PartRef) -> bool:
        if twins := self._local_twins(ref):
            with self._checkout.noting_damage():
                await self._env.offload(partial(twins[0].check, thorough=True))
                self.table_set.take(twins)
                return True
        return False

    async def sort(self, rounds: AsyncIterable[Changes], *, reads_back: bool = False) -> list[Table]:
        """The changes as runs, oldest first."""
        runs: list[Table | None] = []
        held, size = list[Changes](), 0

        def write() -> Table | None:
            changes = newest_by_key(concatenate(held))
            run = write_run(self.table_set, iter([changes]), filter_for=len(changes.keys)) if changes.keys else None
            if reads_back:
                require_sorting_of(held, run.stream(b"", END) if run else ())
            return run

        async for changes in rounds:
            held.append(changes)
            if (size := size + Writes(changes.keys, changes.values).size()) > self._env.tuning.tail_bytes:
                runs.append(await self._env.offload(write))
                held, size = [], 0
        return list(filter(None, [*runs, await self._env.offload(write)]))
