"""Takes the users' records back to an earlier commit, as a new lineage. Leases and jobs are not taken back."""

import threading
from collections.abc import Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial

from bucketlog.checkout import Checkout, Fence, lineage_ended
from bucketlog.errors import HistoryGone
from bucketlog.history.past import parts_at, snapshot_for
from bucketlog.history.reading import changes_in, replanning, require_made, round_before
from bucketlog.local.fold import with_tail_as_run
from bucketlog.local.merge import Stream, select
from bucketlog.local.table import Table
from bucketlog.local.table_writer import write_parts
from bucketlog.local.view import Level, LocalView
from bucketlog.local.workers import until
from bucketlog.protocol.expiry import rules_in
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.records import END, SYSTEM
from bucketlog.resets.differences import differences
from bucketlog.resets.replacement import Dependents, LayeredReplacement, Replacement
from bucketlog.resets.reset import Outrun, Reset, until_not_overtaken
from bucketlog.resets.restored import RestoredVersions
from bucketlog.resets.undoing import Undoing
from bucketlog.snapshots.folding import current_in_full, in_thread
from bucketlog.stored_log.rounds import read_rounds


async def rewind(
    checkout: Checkout,
    to: int,
    message: str,
    fences: Sequence[Fence],
    dependents: Dependents | None = None,
    force: bool = False,
) -> Decision:
    async def prepare(view: LocalView, may_layer: bool, head: Head) -> tuple[Reset, list[SnapshotRef]]:
        lenders = [snapshot_for(head, to)]
        now = await checkout.env.offload(partial(with_tail_as_run, checkout.local.scratch(), view))
        if dependents:
            await _note_undone(checkout, dependents, to, head)
        restored = RestoredVersions(rules_in(view), now, view.position.commit, dependents)
        layer = await Undoing(checkout, head, now, view.position).layer_back_to(to) if may_layer else None
        if layer is not None:
            within: Callable[[bytes, bytes], Stream] = Level(layer).stream
            records: Replacement = LayeredReplacement(now, layer, view.position, went_back_to=to, dependents=restored)
        else:
            users = [part for part in await parts_at(checkout, head, to) if part.ref.first < SYSTEM]
            system = await in_thread(checkout, partial(_system_parts, checkout, view))
            within = partial(differences, now, Level(users))
            records = Replacement([*users, *system], view.position, went_back_to=to, dependents=restored)
        await restored.note_changes(checkout, within)
        return Reset(checkout, records, partial(within, b"", SYSTEM), message), lenders

    async def attempt(may_layer: bool) -> Decision:
        head, view = await current_in_full(checkout)
        if view.position.lineage != await checkout.current_lineage():
            raise lineage_ended()
        require_made(head, to)
        reset, lenders = await replanning(checkout, partial(prepare, view, may_layer))
        return await reset.commit(fences, lenders, force)

    with suppress(Outrun):
        return await until_not_overtaken(checkout, partial(attempt, True))
    return await until_not_overtaken(checkout, partial(attempt, False))  # no write of others changes a base's parts


def undone_again(head: Head, to: int) -> set[range]:
    """The commits before `to` that a rewind to it undoes too. Raises unless the history shows which jobs they had."""
    spans = set(filter(None, _undone_as_of(head, to) - _undone_as_of(head, head.position.commit)))
    if gone := [span.start for span in spans if span.start <= head.index.snapshots[0].commit]:
        raise HistoryGone(
            f"An earlier rewind had undone commit {min(gone)} at commit {to}, and the bucket no longer keeps it. So "
            "its jobs could not be cancelled, and nothing was changed. Rewind to another commit, or take the records "
            f"with `export --at {to}`."
        )
    return spans


async def _note_undone(checkout: Checkout, dependents: Dependents, to: int, head: Head) -> None:
    earlier = undone_again(head, to)
    first = min([to + 1, *(span.start for span in earlier)])
    after = min(round_before(head, to + 1), max(round_before(head, first), head.index.history_round))

    def is_undone(commit: int) -> bool:
        return commit > to or any(commit in span for span in earlier)

    async with aclosing(read_rounds(checkout.client, head, after)) as batches:
        async for frames in batches:
            for frame in frames:
                if frame.may_change_system:
                    changes = await changes_in(checkout, frame)
                    dependents.note(select(changes, list(map(is_undone, changes.versions))))


def _undone_as_of(head: Head, commit: int) -> set[range]:
    """The earlier commits that rewinds had taken back at that one."""
    spans = set()
    for lineage in reversed(head.index.lineages):
        if lineage.cause == "rewind" and lineage.commit <= commit:
            commit = lineage.went_back_to
            spans.add(range(commit + 1, lineage.commit))
    return spans


def _system_parts(checkout: Checkout, view: LocalView, stop: threading.Event) -> list[Table]:
    table_set = checkout.local.scratch()
    return [Table(table_set, ref) for ref in write_parts(table_set, until(stop, view.stream(SYSTEM, END)))]
