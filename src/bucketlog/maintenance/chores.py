"""Which upkeep one version of `head` calls for."""

import enum

from bucketlog.bucket.timekeeping import Timekeeper
from bucketlog.checkout import Checkout
from bucketlog.maintenance.merging import plan_merges
from bucketlog.maintenance.retention import time_to_age_by, unwanted_snapshots
from bucketlog.protocol.head import Head
from bucketlog.tuning import Tuning

_OVERDUE = 4  # times what makes a chore due
_HASTY_SNAPSHOT = 25  # times the log that makes one due: then it does not wait for the interval


class Chore(enum.StrEnum):
    MERGE = "merge"
    SNAPSHOT = "snapshot"
    COLLECT = "collect"


def due_chores(checkout: Checkout, head: Head, *, is_sealer: bool, only_overdue: bool = False) -> list[Chore]:
    """Merging falls to whoever sealed the newest segment, so others leave it for longer."""
    clock, tuning = checkout.clock, checkout.env.tuning
    now = clock.time()
    is_crowded = head.header().is_crowded(now, tuning)
    spared_segments = sum(len(run) - 1 for run in plan_merges(head.index, tuning, is_crowded))
    merge_factor = 1 if is_sealer else _OVERDUE if only_overdue else 2
    only_overdue = only_overdue or is_crowded
    is_due = {
        Chore.MERGE: spared_segments >= tuning.merge_segments * merge_factor,
        Chore.SNAPSHOT: _is_snapshot_due(head, now, tuning, only_overdue),
        Chore.COLLECT: _is_collection_due(head, clock, tuning, _OVERDUE if only_overdue else 1),
    }
    return [chore for chore in Chore if is_due[chore]]


def is_sealer(checkout: Checkout, head: Head) -> bool:
    return bool(head.index.segments) and head.index.segments[-1].key == checkout.health.sealed_key


def is_overdue(checkout: Checkout) -> bool:
    """Only for the process that made the newest round, so that a crowd that exits does not race. No request."""
    head = checkout.health.head
    return bool(head and head.position.round == checkout.health.swapped_round and chores_for(checkout, head, True))


def chores_for(checkout: Checkout, head: Head, only_overdue: bool, eager: bool = False) -> list[Chore]:
    chores = due_chores(checkout, head, is_sealer=eager or is_sealer(checkout, head), only_overdue=only_overdue)
    # Every writer waits on a combiner, so it leaves slow work to others.
    return [chore for chore in chores if chore is Chore.MERGE or eager or not checkout.health.is_combining]


def _is_snapshot_due(head: Head, now: float, tuning: Tuning, only_overdue: bool) -> bool:
    newest = head.index.snapshots[-1]
    if newest.commit == head.position.commit:
        return False
    due_bytes = max(tuning.snapshot_least_bytes, newest.size * tuning.snapshot_share)
    if abs(now - newest.time) < tuning.snapshot_every_s:
        due_bytes *= _HASTY_SNAPSHOT
    if only_overdue:  # the larger the store, the longer its snapshot holds up whoever takes it
        due_bytes = max(due_bytes, tuning.snapshot_least_bytes * _OVERDUE, newest.size / _OVERDUE)
    return head.replay_bytes() >= due_bytes


def _is_collection_due(head: Head, clock: Timekeeper, tuning: Tuning, factor: int) -> bool:
    index, now = head.index, clock.time()
    last = index.collected or index.snapshots[0].position
    has_grown = head.position.log_bytes - last.log_bytes >= tuning.collect_least_bytes
    is_time = has_grown and abs(now - last.time) >= tuning.collect_every_s * factor
    return is_time or len(unwanted_snapshots(index, time_to_age_by(head, clock), index.history_s, tuning)) >= factor
