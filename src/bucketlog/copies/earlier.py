"""What a store drops before its lasting setting asks for that, by mistake perhaps, stays in its backup until then.

The backup's index lists each `head` that it had before such a drop, and pruning spares what those refer to.
"""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.checkout import Checkout
from bucketlog.errors import Unfinished
from bucketlog.history.earlier import read_earlier_head
from bucketlog.history.erasures import erased_through
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.maintenance.collection import garbage_test
from bucketlog.protocol import files, names
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import EarlierHistory


async def keep_earlier(checkout: Checkout, to: BucketClient, theirs: Head, ours: Head) -> list[EarlierHistory]:
    """For a backup whose `head` is about to go from `theirs` to `ours`."""
    at, index = theirs.position, theirs.index
    earlier = list(index.earlier)
    if at.commit and index.history_round < ours.index.history_round:
        first = index.snapshots[0].commit
        earlier.append(EarlierHistory(index.history_round, at.round, first, at.commit, ours.index.snapshots[0]))
    ages, history_s = Ages(checkout, ours), ours.index.history_s
    kept = [
        each
        for each in earlier
        if history_s and not ages.is_over(history_s, each.successor.time, each.successor.commit)
    ]
    if kept and kept[-1] not in index.earlier:
        await to.overwrite(names.earlier_head(at.round), replace(theirs, index=replace(index, earlier=[])).encode())
    return kept


async def earlier_need_test(to: BucketClient, head: Head, kept: Sequence[EarlierHistory]) -> Callable[[str], bool]:
    """For the keys that `head` itself has no use for."""
    keys, tests = {names.earlier_head(each.last_round) for each in kept}, []
    for each in kept:
        old = await read_earlier_head(to, each)
        tests.append((each, await garbage_test(to, replace(old, index=replace(old.index, floor=head.index.floor)), 0)))

    def is_needed(key: str) -> bool:
        round = files.round_in(key) if key.startswith(names.FILES) else names.round_of(key)
        return key in keys or any(
            round is not None and round <= it.last_round and not is_garbage(key) for it, is_garbage in tests
        )

    return is_needed


def is_earlier_head(key: str, head: Head) -> bool:
    """Not one of its own round or later, which a racing backup may be about to list."""
    return bool(names.EARLIER_HEAD.fullmatch(key)) and key < names.earlier_head(head.position.round)


async def erased_among(checkout: Checkout, kept: Sequence[EarlierHistory]) -> list[EarlierHistory]:
    erased = await checkout.read(erased_through, None) if kept else 0
    return [each for each in kept if each.history_round < erased]


def holds_erased(url: str, commit: int, erased: Sequence[EarlierHistory]) -> Unfinished:
    return Unfinished(
        f"{url} now holds commit {commit}. It also keeps commits {erased[0].first_commit} to {erased[-1].last_commit}, "
        "whose history the store has erased",
        advice="If that was meant, back up with --follow-erasures, or follow_erasures=True. "
        f"If not, join the backup and run `bucketlog export --at {erased[-1].last_commit}`.",
    )
