"""Lists the open leases, waiting jobs and settings apart, for checkouts on demand, which always hold them.

A layer keeps a deletion for every lease and job that has come and gone, and each such checkout would fetch them all,
with a request to each layer.
"""

import threading
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import chain

from msgspec.structs import replace

from bucketlog.bucket.client import DamagedObject, Missing
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.local.holding import Need
from bucketlog.local.merge import Stream, merge, without_deletions
from bucketlog.local.remote_table import RemoteTable
from bucketlog.local.table import Table
from bucketlog.local.table_writer import write_layer
from bucketlog.local.view import Level, levels_of
from bucketlog.local.workers import until
from bucketlog.protocol.manifest import LIVE_RANGES, Manifest
from bucketlog.protocol.records import END, SYSTEM
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.read_back import require_merge_of
from bucketlog.snapshots.scratch_tables import ScratchTables
from bucketlog.stored_log.ranges import RangeReader


async def live_tables(
    checkout: Checkout, scratch: ScratchTables, old: Manifest, log: Sequence[Table], own: Sequence[Table]
) -> list[Table] | None:
    """Of `old` under the sorted `log`. None while its layers have no system records, or if a reset's `own` has any."""
    if all(ref.last < SYSTEM for ref in old.layer_tables) or any(table.ref.last >= SYSTEM for table in own):
        return None
    sources = partial(_streams, [*await _opened(checkout, scratch, old), *log])

    def write(stop: threading.Event) -> list[Table]:
        made = write_layer(scratch.table_set, until(stop, without_deletions(merge(sources()))))
        require_merge_of(sources(), until(stop, Level(made).stream(b"", END)), deletions=False)
        return made

    return await in_thread(checkout, write)


async def require_live_records(checkout: Checkout, manifest: Manifest) -> None:
    """No digest covers them, so they are compared with the parts and layers."""
    if manifest.live is not None:
        scratch = ScratchTables(checkout)
        sources = _streams(await _opened(checkout, scratch, replace(manifest, live=None)))
        listed = Level(await scratch.open(manifest.live)).stream(b"", END)
        try:
            await checkout.env.offload(partial(require_merge_of, sources, listed, deletions=False))
        except Corrupt:
            raise Corrupt("its live records are not those of its parts and layers") from None


def _streams(oldest_first: Sequence[Table]) -> list[Stream]:
    return [chain(*(level.stream(*keys) for keys in LIVE_RANGES)) for level in levels_of(oldest_first)]


async def _opened(checkout: Checkout, scratch: ScratchTables, old: Manifest) -> Sequence[Table]:
    if old.live is not None:
        with suppress(Missing, DamagedObject):
            return await scratch.open(old.live)
    tables = [RemoteTable(scratch.table_set, ref) for ref in old.tables if ref.last >= SYSTEM]
    await RangeReader(checkout.client).fetch(tables, Need(ranges=LIVE_RANGES))
    return tables
