"""Says how much a rewind would undo."""

from functools import partial

from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.history.archive import Archive
from bucketlog.history.commits import CommitLog, Query
from bucketlog.history.past import parts_at, snapshot_for
from bucketlog.history.reading import replanning
from bucketlog.local.fold import with_tail_as_run
from bucketlog.local.view import Level
from bucketlog.local.workers import until
from bucketlog.protocol.head import Head
from bucketlog.protocol.records import SYSTEM
from bucketlog.resets.differences import differences
from bucketlog.resets.rewind import undone_again
from bucketlog.resets.undoing import Undoing
from bucketlog.snapshots.folding import current_in_full, in_thread


class Undone(Struct):
    """What a rewind would undo, leaving out leases and jobs."""

    to: int
    commits: int
    authors: int
    changes: int


async def undone_by_rewind(checkout: Checkout, to: int) -> Undone:
    archive, log = Archive(checkout, keeps=False), CommitLog(checkout, Query(after=to, is_forwards=True, brief=True))
    snapshot_for(head := await archive.refresh(), to)
    undone_again(head, to)
    undone, authors, passes_a_lineage = Undone(to, 0, 0, 0), set(), False
    while commits := await log.next_batch():
        for commit in commits:
            authors.add(commit.author)
            undone.commits, undone.authors = undone.commits + 1, len(authors)
            undone.changes += commit.count or 0
            passes_a_lineage |= commit.went_back_to is not None
            if commit.count is None and commit.kind == "import":
                await archive.refresh()
                undone.changes += sum([len(it.keys) async for it in archive.imported_by(commit.commit, b"", SYSTEM)])
    if passes_a_lineage:  # the log does not say what a rewind or a recovery changed
        undone.changes = await _count_differing(checkout, to)
    return undone


async def _count_differing(checkout: Checkout, to: int) -> int:
    _, view = await current_in_full(checkout)
    now = await checkout.env.offload(partial(with_tail_as_run, checkout.local.scratch(), view))

    async def count(head: Head) -> int:
        if (layer := await Undoing(checkout, head, now, view.position).layer_back_to(to)) is not None:
            changes = Level(layer).stream(b"", SYSTEM)
        else:
            changes = differences(now, Level(await parts_at(checkout, head, to)), b"", SYSTEM)
        return await in_thread(checkout, lambda stop: sum(len(batch.keys) for batch in until(stop, changes)))

    return await replanning(checkout, count)
