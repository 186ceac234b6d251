"""Takes the users' records back to an earlier commit, as a new lineage. Leases and jobs are not taken back."""

import threading
from collections.abc import Sequence
from contextlib import aclosing
from functools import partial

from bucketlog.checkout import Checkout, Fence
from bucketlog.history.past import parts_at, snapshot_for
from bucketlog.history.reading import changes_in, replanning, round_before
from bucketlog.local.merge import select
from bucketlog.local.table import Table
from bucketlog.local.table_writer import write_parts
from bucketlog.local.view import LocalView
from bucketlog.local.workers import until
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.records import END, SYSTEM, Changes
from bucketlog.resets.reset import Dependents, Replacement, Reset, until_not_overtaken
from bucketlog.snapshots.folding import current, in_thread
from bucketlog.stored_log.rounds import read_rounds

_MOST_UNDONE_CHANGES = 20_000


async def rewind(
    checkout: Checkout, to: int, message: str, fences: Sequence[Fence], dependents: Dependents | None = None
) -> Decision:
    async def users_parts(head: Head) -> tuple[list[Table], SnapshotRef]:
        parts = await parts_at(checkout, head, to)
        return [part for part in parts if part.ref.first < SYSTEM], snapshot_for(head, to)

    users, lender = await replanning(checkout, users_parts)

    async def attempt() -> Decision:
        _, view = await current(checkout)
        system = await in_thread(checkout, partial(_system_parts, checkout, view))
        if dependents:
            await replanning(checkout, partial(_note_undone, checkout, dependents, to))
        records = Replacement([*users, *system], view.position, went_back_to=to, dependents=dependents)
        if (undone := await replanning(checkout, partial(_few_undone, checkout, to, view.position.round))) is not None:
            await checkout.env.offload(partial(records.list_undone, undone))
        return await Reset(checkout, records, message).commit(fences, [lender])

    return await until_not_overtaken(checkout, attempt)


async def _note_undone(checkout: Checkout, dependents: Dependents, to: int, head: Head) -> None:
    snapshot_for(head, to)  # raises if collection has since dropped some of the rounds to undo
    async with aclosing(read_rounds(checkout.client, head, round_before(head, to + 1))) as batches:
        async for frames in batches:
            for frame in frames:
                if frame.may_change_system:
                    changes = await changes_in(checkout, frame)
                    dependents.note(select(changes, [commit > to for commit in changes.versions]))


async def _few_undone(checkout: Checkout, to: int, through_round: int, head: Head) -> Changes | None:
    """The changes after that commit. None if there are many, or a reset is among them."""
    snapshot_for(head, to)
    undone, rounds = Changes(), read_rounds(checkout.client, head, round_before(head, to + 1), through_round)
    async with aclosing(rounds) as batches:
        async for frames in batches:
            for frame in frames:
                if frame.is_reset or len(undone.keys) + frame.change_count > _MOST_UNDONE_CHANGES:
                    return None
                changes = await changes_in(checkout, frame)
                changes = select(changes, [commit > to for commit in changes.versions])
                undone.extend(changes.keys, [None] * len(changes.keys), changes.versions)
    return undone


def _system_parts(checkout: Checkout, view: LocalView, stop: threading.Event) -> list[Table]:
    table_set = checkout.local.scratch()
    return [Table(table_set, ref) for ref in write_parts(table_set, until(stop, view.stream(SYSTEM, END)))]
