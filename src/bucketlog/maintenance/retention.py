"""Decides, from one version of `head`, how much of the past to let go. Time only spares readers and uploads."""

import math
from itertools import pairwise

from bucketlog.bucket.timekeeping import PROOF_S, Timekeeper
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index, RaiseFloor, SnapshotRef
from bucketlog.tuning import Tuning

_LONGEST_LEAP_S = 2 * PROOF_S


def time_to_age_by(head: Head, clock: Timekeeper) -> float:
    """Only by this may the past be called old, unless someone has said how much of it to keep."""
    return min(agreed_time(head, clock), latest_believable(head, clock))


def latest_believable(head: Head, clock: Timekeeper) -> float:
    """Two dates that have both leapt ahead look like a long silence in the log.

    So a silence counts only once the log, or this process, has gone on for a while after it.
    """
    return math.inf if clock.has_lasted else max(_lasting_times(head, clock), default=math.inf) + _LONGEST_LEAP_S


def agreed_time(head: Head, clock: Timekeeper) -> float:
    """A time that two sources say has come."""
    earliest, _ = clock.proven_bounds()
    if earliest < head.index.snapshots[0].position.time:
        # This machine's date is before all of the history, so the log must bear the bucket out in its place.
        return max([earliest, *_lasting_times(head, clock)])
    return earliest


def _lasting_times(head: Head, clock: Timekeeper) -> list[float]:
    """The log's newest times will not do as evidence, since the same wrong dates may have gone into them."""
    return [time for time, _ in dated_rounds(head) if time <= clock.time() - PROOF_S]


def plan_floor(head: Head, now: float, history_s: float, tuning: Tuning) -> RaiseFloor:
    """`now` comes from `time_to_age_by` or `agreed_time`."""
    grace_s = min(tuning.collect_grace_s, history_s)
    floor = _round_at(head, now - grace_s) if grace_s else head.position.round
    unwanted = unwanted_snapshots(head.index, now, history_s, tuning)
    return RaiseFloor(floor, unwanted, next(ref.key for ref in head.index.snapshots if ref.key not in unwanted))


def unwanted_snapshots(index: Index, now: float, history_s: float, tuning: Tuning) -> list[str]:
    """The oldest that stays is a base from before the history begins, so that every commit in it can be rebuilt.

    After it, only bases are thinned. Layered snapshots are a reset's, or replace one another.
    """
    snapshots = [snapshot for snapshot in index.snapshots if snapshot.is_base]
    grace_s, begins_at = min(tuning.snapshot_every_s, history_s), now - history_s if history_s else math.inf
    oldest = max((n for n, snapshot in enumerate(snapshots) if _made_at(snapshot) <= begins_at), default=0)
    unwanted = [snapshot.key for snapshot in index.snapshots[: index.snapshots.index(snapshots[oldest])]]
    kept_at = _made_at(snapshots[oldest])
    for snapshot, successor in pairwise(snapshots[oldest + 1 :]):
        is_spaced = abs(_made_at(snapshot) - kept_at) >= history_s / tuning.kept_snapshots
        if snapshot.reset_commit or is_spaced:  # no replay can pass a reset without its snapshot
            kept_at = _made_at(snapshot)
        elif _made_at(successor) <= now - grace_s:
            unwanted.append(snapshot.key)
    return unwanted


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
