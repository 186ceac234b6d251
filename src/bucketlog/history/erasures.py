"""The last erasure, noted among the records, which outlive `head` and the trail and come through every recovery."""

from typing import Final

from bucketlog.errors import HistoryGone
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index, SnapshotRef
from bucketlog.protocol.proposals import Expectation
from bucketlog.protocol.records import SYSTEM, State, Writes, version_of

ERASED_KEY: Final = SYSTEM + b"erased"


def noting(round: int) -> Writes:
    return Writes([ERASED_KEY], [str(round).encode()])


def erased_through(state: State) -> int:
    """The last round of the history that was erased, or 0."""
    entry = state.get(ERASED_KEY)
    return int(entry[0]) if entry else 0


def last_round_before(oldest_kept: SnapshotRef) -> int:
    """A reset's manifest is named by the round at which its upload began, and must not pass for an erased one."""
    return min(at := oldest_kept.position.round, names.round_of(oldest_kept.key) or at)


def is_erased(state: State, index: Index, commit: int) -> bool:
    """Whether the records at that commit are. An erasure is noted first, so the index may still list them."""
    erased = erased_through(state)
    kept = (ref.commit for ref in index.snapshots if ref.is_base and last_round_before(ref) >= erased)
    return erased > 0 and commit < next(kept, 0)


def require_unerased(state: State, head: Head, commit: int) -> Expectation:
    """Gives the precondition for writing the records of that commit again. `head` must not be older than `state`."""
    if is_erased(state, head.index, commit):
        raise HistoryGone(f"The history at commit {commit} has been erased, so its records cannot be put back.")
    return ERASED_KEY, version_of(state, ERASED_KEY)
