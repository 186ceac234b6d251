"""Whether a local copy is a prefix of the bucket's log."""

from msgspec.structs import replace

from bucketlog.errors import Diverged, HistoryGone
from bucketlog.protocol.frames import Frame, Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Lineage
from bucketlog.protocol.position import RECOVERY_GAP, Position

WAY_OUT = (
    "Nothing was changed. Save its records with `bucketlog export --offline`, "
    "then set them aside and join again with `bucketlog join --set-aside URL`."
)


def diverged(finding: str) -> Diverged:
    return Diverged(f"This checkout is not a copy of the bucket's log: {finding}. {WAY_OUT}")


def require_same_store(store_id: bytes, bucket: Position) -> None:
    if store_id != bucket.store_id:
        raise diverged(f"it belongs to store {store_id.hex()}, and the bucket holds store {bucket.store_id.hex()}")


def require_not_ahead(held: Position, bucket: Position) -> None:
    """`held` must have been read before the request for `bucket` was sent."""
    require_same_store(held.store_id, bucket)
    if bucket.round < held.round:
        raise diverged(
            f"it is at commit {held.commit}, ahead of the bucket at commit {bucket.commit}. "
            "If the bucket was rolled back, `bucketlog recover` restarts it from this copy"
        )
    if bucket.round == held.round and bucket.chain != held.chain:
        raise other_history(held)


def require_follows(held: Position, frame: Frame) -> None:
    if not frame.follows(held):
        raise other_history(held)


def require_ancestor(held: Position, head: Head) -> bool:
    """Check `held` against the fork points; true if one of them proves it a prefix."""
    ids = [lineage.id for lineage in head.index.lineages]
    if held.lineage not in ids and not _may_be_forgotten(held, head.index.lineages):
        raise diverged(f"the bucket has never had its lineage, {held.lineage.hex()}")
    later = head.index.lineages[ids.index(held.lineage) + 1 if held.lineage in ids else 0 :]
    for child in later:
        # Rounds that hold no commit may be lost without harm.
        if child.fork and (held.commit, held.digest) == (child.fork.commit, child.fork.digest):
            return True
        is_past_fork = child is later[0] and child.fork and held.round >= child.fork.round
        is_disputed = child.disputed_rounds and child.disputed_rounds[0] <= held.round <= child.disputed_rounds[1]
        if child.fork and is_past_fork and held.commit <= child.fork.commit:
            raise other_history(held)
        if child.fork and (is_past_fork or is_disputed):
            raise diverged(
                f"it is at commit {held.commit}, and a {child.cause} went on from "
                f"commit {child.fork.commit} without {'its later' if is_past_fork else 'some of its'} commits"
            )
    return False


def after_last_commit(held: Position, recent: list[Frame]) -> Position:
    """`held`, less those of its last rounds that hold no commit."""
    for frame in reversed(recent):
        if frame.chain == held.chain and Verdict.COMMITTED not in frame.verdicts():
            held = replace(held, round=frame.round - 1, chain=frame.previous, log_bytes=held.log_bytes - frame.size)
    return held


def require_known_forks(held: Position, head: Head) -> None:
    """For a copy that nothing proves a prefix: a recovery that the index has forgotten may have left it out."""
    ids = [lineage.id for lineage in head.index.lineages]
    if held.lineage not in ids:
        raise diverged(f"the bucket does not know its lineage, {held.lineage.hex()}")
    forks = [lineage.fork for lineage in head.index.lineages[ids.index(held.lineage) + 1 :] if lineage.fork]
    if forks and forks[0].round >= held.round + RECOVERY_GAP:
        raise diverged(f"it is at commit {held.commit}, and nothing shows that an earlier recovery kept its commits")


def was_left_out(round: int, lineages: list[Lineage]) -> bool:
    """Whether a recovery jumped over that round, or disputes it."""
    forks = [lineage.fork.round for lineage in lineages if lineage.cause == "recover" and lineage.fork]
    spans = [(fork + 1, fork + RECOVERY_GAP - 1) for fork in forks] + [
        each.disputed_rounds for each in lineages if each.disputed_rounds
    ]
    return any(first <= round <= last for first, last in spans)


def require_kept(commit: int, lineages: list[Lineage]) -> None:
    """Refuses a commit number that the log has passed without giving it. A recovery jumps over those that it lost."""
    for lineage in lineages:
        if lineage.cause == "recover" and lineage.fork and commit < lineage.commit:
            if lineage.fork.commit < commit:
                raise HistoryGone(
                    f"Commit {commit} will never arrive: a recovery went on from commit {lineage.fork.commit}",
                    advice="Have its write made again.",
                )
            if lineage.fork.commit - commit >= RECOVERY_GAP // 2:  # the lost numbers took up some of its jump
                raise HistoryGone(
                    f"Commit {commit} is from before a recovery, and nothing shows any more whether that kept it",
                    advice="Read its records.",
                )
            return


def require_lineage(commit: int, lineage: bytes, lineages: list[Lineage]) -> None:
    """A recovery may give the numbers of one that was lost whole, but never its lineage."""
    ids = [each.id for each in lineages]
    if lineage not in ids:
        raise HistoryGone(
            f"Nothing shows that the log has commit {commit}: it does not know lineage {lineage.hex()}",
            advice="If a recovery has left that out, have its write made again.",
        )
    own, *later = lineages[ids.index(lineage) :]
    if commit < own.commit or any(each.fork and each.fork.commit < commit for each in later[:1]):
        raise HistoryGone(
            f"Lineage {lineage.hex()} has no commit {commit} in this log",
            advice="If a recovery has left it out, have its write made again.",
        )


def _may_be_forgotten(held: Position, lineages: list[Lineage]) -> bool:
    """A recovery that had no index may not have known the oldest lineages."""
    was_recovered = any(lineage.cause == "recover" for lineage in lineages)
    return was_recovered and all(held.round < lineage.fork.round for lineage in lineages if lineage.fork)


def has_same_records(held: Position, head: Head) -> bool:
    """Whether replacing the copy can lose nothing: it has no commit, or just the records of a snapshot."""
    places = [snapshot.position for snapshot in head.index.snapshots]
    return not held.commit or any((held.commit, held.digest) == (at.commit, at.digest) for at in places)


def other_history(held: Position) -> Diverged:
    return diverged(f"the bucket has a different history up to its commit, {held.commit}")


def lost_write() -> Diverged:
    return Diverged(
        "The bucket has lost a write that this checkout saved, and the local copy lacks it too. Nothing was changed",
        advice="Run `bucketlog recover` in a checkout that has it. To go on without it, remove `.bucketlog/owed`.",
    )
