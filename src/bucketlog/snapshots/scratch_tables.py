"""Tables beside the local copy, which are fetched from the bucket or sorted from its log."""

from collections.abc import AsyncIterable, Sequence
from functools import partial

from bucketlog.checkout import Checkout
from bucketlog.local.disk import disk_errors, require_room
from bucketlog.local.merge import concatenate, newest_by_key
from bucketlog.local.table import Table
from bucketlog.local.table_writer import write_run
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import Changes, Writes
from bucketlog.stored_log.snapshots import read_part
from bucketlog.tasks import in_lanes


class ScratchTables:
    """Their files stay while this, or any of them, is referenced."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._opened: dict[PartRef, Table] = {}
        self.table_set = checkout.local.scratch()

    async def open(self, refs: Sequence[PartRef]) -> list[Table]:
        """From the local copy where that has the same file, and otherwise from the bucket."""
        await in_lanes([ref for ref in refs if ref not in self._opened], self._fetch)
        return [self._opened[ref] for ref in refs]

    async def _fetch(self, ref: PartRef) -> None:
        if not await self._take_local(ref):
            data = await read_part(self._checkout.client, ref)
            require_room(self._env, self.table_set.path, len(data))
            with disk_errors(path := self.table_set.path_of(ref)):
                if not any(held.checksum == ref.checksum for held in self._opened):  # or someone may be reading it
                    path.write_bytes(data)
        self._opened[ref] = Table(self.table_set, ref)

    async def _take_local(self, ref: PartRef) -> bool:
        held = self._checkout.local.view().tables
        if twins := [table for table in (*held.parts, *held.runs) if table.ref.checksum == ref.checksum]:
            with self._checkout.noting_damage():
                await self._env.offload(partial(twins[0].check, thorough=True))
                self.table_set.take(twins)
                return True
        return False

    async def sort(self, rounds: AsyncIterable[Changes]) -> list[Table]:
        """The changes as runs, oldest first."""
        runs: list[Table | None] = []
        held, size = list[Changes](), 0

        def write() -> Table | None:
            changes = newest_by_key(concatenate(held))
            return write_run(self.table_set, iter([changes]), filter_for=len(changes.keys)) if changes.keys else None

        async for changes in rounds:
            held.append(changes)
            if (size := size + Writes(changes.keys, changes.values).size()) > self._env.tuning.tail_bytes:
                runs.append(await self._env.offload(write))
                held, size = [], 0
        return list(filter(None, [*runs, await self._env.offload(write)]))
