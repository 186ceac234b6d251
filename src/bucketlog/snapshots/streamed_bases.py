"""Makes a base of the newest snapshot and the log after it, a few parts at a time. It reads no local record."""

from collections.abc import AsyncGenerator, Iterator, Sequence
from contextlib import aclosing
from functools import partial

from bucketlog.bucket.client import DamagedObject
from bucketlog.checkout import Checkout
from bucketlog.local.fold import fold
from bucketlog.local.key_ranges import KeyRange
from bucketlog.local.table import Table
from bucketlog.local.view import Tables
from bucketlog.protocol.head import Head
from bucketlog.protocol.manifest import PartRef, total_digest
from bucketlog.protocol.records import END
from bucketlog.snapshots.folding import in_thread
from bucketlog.snapshots.layers import changes_between
from bucketlog.snapshots.scratch_tables import ScratchTables
from bucketlog.stored_log.snapshots import read_numbered_manifest


async def streamed_parts(checkout: Checkout, head: Head) -> AsyncGenerator[Sequence[Table], None]:
    """The records at `head`, in key order. After the last parts, it raises unless all add up to the log's digest."""
    newest, scratch, made = head.index.snapshots[-1], ScratchTables(checkout), list[PartRef]()
    old = await read_numbered_manifest(checkout.client, newest)
    async with aclosing(changes_between(checkout, head, newest.position, head.position)) as rounds:
        runs = await scratch.sort(rounds)
    runs = [*await scratch.open(old.layer_tables), *runs]
    for keys, refs in _steps(old.parts, checkout.env.tuning.streamed_bytes):
        step = ScratchTables(checkout)
        tables = Tables(await step.open(refs), runs)
        yield (parts := await in_thread(checkout, partial(fold, step.table_set, tables, within=keys)))
        made += (part.ref for part in parts)
    if total_digest(made) != head.position.digest:
        raise DamagedObject(
            "The newest snapshot and the rounds after it do not add up to the log's digest",
            advice="Run `bucketlog snapshot --full` in a full checkout.",
        )


def _steps(parts: Sequence[PartRef], most_bytes: int) -> Iterator[tuple[KeyRange, list[PartRef]]]:
    """Ranges that cover every key, each with its parts."""
    start, step = b"", list[PartRef]()
    for part in parts:
        if step and sum(ref.size for ref in step) + part.size > most_bytes:
            yield (start, part.first), step
            start, step = part.first, []
        step.append(part)
    yield (start, END), step
