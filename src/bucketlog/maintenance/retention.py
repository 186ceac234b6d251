"""Decides, from one version of `head`, how much of the past to let go."""

from itertools import pairwise

from bucketlog.maintenance.ages.rule import Ages
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index, RaiseFloor, SnapshotRef
from bucketlog.tuning import Tuning


def plan_floor(head: Head, ages: Ages, history_s: float, tuning: Tuning) -> RaiseFloor:
    grace_s = min(tuning.collect_grace_s, history_s)
    floor = _round_at(head, ages.date - grace_s) if grace_s else head.position.round
    unwanted = unwanted_snapshots(head.index, ages, history_s, tuning)
    return RaiseFloor(floor, unwanted, next(ref.key for ref in head.index.snapshots if ref.key not in unwanted))


def unwanted_snapshots(index: Index, ages: Ages, history_s: float, tuning: Tuning) -> list[str]:
    """The oldest that stays is a base from before the history begins, so that every commit in it can be rebuilt.

    After it, only bases are thinned. Layered snapshots are a reset's, or replace one another.
    """
    snapshots = [snapshot for snapshot in index.snapshots if snapshot.is_base]
    oldest = max((n for n, ref in enumerate(snapshots) if n and is_before_history(ref, ages, history_s)), default=0)
    unwanted = [snapshot.key for snapshot in index.snapshots[: index.snapshots.index(snapshots[oldest])]]
    kept_at, grace_s = _made_at(snapshots[oldest]), min(tuning.snapshot_every_s, history_s)
    for snapshot, successor in pairwise(snapshots[oldest + 1 :]):
        is_spaced = abs(_made_at(snapshot) - kept_at) >= history_s / tuning.kept_snapshots
        if snapshot.reset_commit or is_spaced:  # no replay can pass a reset without its snapshot
            kept_at = _made_at(snapshot)
        elif _made_at(successor) <= ages.date - grace_s:
            unwanted.append(snapshot.key)
    return unwanted


def is_before_history(snapshot: SnapshotRef, ages: Ages, history_s: float) -> bool:
    return not history_s or ages.is_over(history_s, _made_at(snapshot), snapshot.commit)


def _made_at(snapshot: SnapshotRef) -> float:
    """Two readings, so that one which was behind does not make it look old."""
    return max(snapshot.time, snapshot.position.time)


def _round_at(head: Head, time: float) -> int:
    """A round that had been made by then. An upload that began later is named at or above it."""
    return max((round for made_at, round in dated_rounds(head) if made_at <= time), default=0)


def dated_rounds(head: Head) -> list[tuple[float, int]]:
    marks = [(segment.last_time, segment.last_round) for segment in head.index.segments]
    marks += [(frame.time, frame.round) for frame in head.frames]
    marks += [(snapshot.position.time, snapshot.position.round) for snapshot in head.index.snapshots]
    if collected := head.index.collected:
        marks.append((collected.time, collected.round))
    return marks
