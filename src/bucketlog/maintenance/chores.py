"""Which upkeep one version of `head` calls for."""

import enum
from contextlib import suppress

from bucketlog.bucket.timekeeping import Timekeeper
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.maintenance.expiry.due import due_prefixes
from bucketlog.maintenance.merging import plan_merges
from bucketlog.maintenance.retention import time_to_age_by, unwanted_snapshots
from bucketlog.maintenance.waiting import must_download
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import DEFAULT_HISTORY_S, SnapshotRef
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
    is_layer_due = _is_layer_due(head, now, tuning, only_overdue)
    has_time_for_base = not only_overdue or checkout.is_whole or head.index.snapshots[-1].size <= tuning.streamed_bytes
    only_overdue = only_overdue or is_crowded
    is_due = {
        Chore.MERGE: spared_segments >= tuning.merge_segments * merge_factor,
        Chore.SNAPSHOT: is_layer_due or (has_time_for_base and _is_base_due(head, now, tuning, only_overdue)),
        Chore.COLLECT: _is_collection_due(head, clock, tuning, _OVERDUE if only_overdue else 1),
    }
    return [chore for chore in Chore if is_due[chore]]


def is_sealer(checkout: Checkout, head: Head) -> bool:
    return bool(head.index.segments) and head.index.segments[-1].key in checkout.health.sealed_keys


def is_overdue(checkout: Checkout) -> bool:
    """Only for the process that made the newest round, so that a crowd that exits does not race. No request."""
    head = checkout.health.head
    if not (head and head.position.round == checkout.health.swapped_round):
        return False
    return bool(chores_for(checkout, head, True) or prefixes_to_sweep(checkout, only_overdue=True))


def prefixes_to_sweep(checkout: Checkout, only_overdue: bool) -> list[str]:
    with suppress(Error):  # the next read or write meets it too
        due = due_prefixes(checkout.local.view(), checkout.clock.time(), only_overdue)
        return [prefix for prefix in due if not (only_overdue and must_download(checkout, prefix.encode()))]
    return []


def chores_for(checkout: Checkout, head: Head, only_overdue: bool, eager: bool = False) -> list[Chore]:
    chores = due_chores(checkout, head, is_sealer=eager or is_sealer(checkout, head), only_overdue=only_overdue)
    # Every writer waits on a combiner, so it leaves slow work to others.
    return [chore for chore in chores if chore is Chore.MERGE or eager or not checkout.health.is_combining]


def calls_for_base(checkout: Checkout, head: Head, only_overdue: bool = False, eager: bool = False) -> bool:
    """Whether the next snapshot should be one. A process that may soon end makes a layer first, which is quick."""
    now, tuning = checkout.clock.time(), checkout.env.tuning
    if (only_overdue or not (eager or checkout.is_whole)) and _is_layer_due(head, now, tuning, only_overdue):
        return False
    if only_overdue:
        return True
    return not head.index.takes_layers(tuning) or _is_base_due(head, now, tuning, head.header().is_crowded(now, tuning))


def is_base_old(head: Head, now: float, history_s: float, tuning: Tuning) -> bool:
    """A history of that length needs the next now, or it will keep deleted values for much longer."""
    return abs(now - head.index.base.time) >= history_s / tuning.kept_snapshots


def _is_layer_due(head: Head, now: float, tuning: Tuning, only_overdue: bool) -> bool:
    """One large write makes it due, but not overdue: its writer's exit should not wait for what others will do."""
    newest, log_bytes = head.index.snapshots[-1], head.replay_bytes()
    if not head.index.takes_layers(tuning) or abs(now - newest.time) < tuning.layer_every_s:
        return False
    factor = _OVERDUE if only_overdue or head.header().is_crowded(now, tuning) else 1
    if newest.commit == head.position.commit or log_bytes < tuning.layer_log_bytes * factor:
        return False
    if not only_overdue or log_bytes >= _overdue_bytes(newest, tuning):
        return True
    later = [ref for ref in head.index.segments if ref.first_round > newest.position.round]
    return sum(ref.size for ref in later if now - ref.last_time >= tuning.snapshot_every_s) >= tuning.layer_log_bytes


def _overdue_bytes(snapshot: SnapshotRef, tuning: Tuning) -> float:
    """The larger the store, the longer its snapshot may hold up whoever takes it."""
    return max(tuning.snapshot_least_bytes * _OVERDUE, snapshot.size / _OVERDUE)


def _is_base_due(head: Head, now: float, tuning: Tuning, only_overdue: bool) -> bool:
    """Where layers serve, only so that the history can move on, or because they have grown large."""
    index, base, newest = head.index, head.index.base, head.index.snapshots[-1]
    if base.commit == head.position.commit:
        return False
    age_s, factor = abs(now - base.time), _OVERDUE if only_overdue else 1
    if not newest.is_base and age_s >= max(index.history_s, DEFAULT_HISTORY_S) * factor:
        return True  # or a quiet store would keep what its layers have deleted for ever
    is_spaced = is_base_old(head, now, index.history_s * factor, tuning)
    covering_bytes = newest.layer_bytes + head.replay_bytes()  # an import's layer is in no round of the log
    is_outgrown = covering_bytes >= base.size * tuning.layers_share
    if head.index.takes_layers(tuning) and not (is_spaced or is_outgrown):
        return False
    due_bytes = max(tuning.snapshot_least_bytes, base.size * tuning.snapshot_share)
    if age_s < tuning.snapshot_every_s:
        due_bytes *= _HASTY_SNAPSHOT
    if only_overdue:
        due_bytes = max(due_bytes, _overdue_bytes(base, tuning))
    return max(head.replay_bytes(base), covering_bytes) >= due_bytes


def _is_collection_due(head: Head, clock: Timekeeper, tuning: Tuning, factor: int) -> bool:
    index, now = head.index, clock.time()
    last = index.collected or index.snapshots[0].position
    has_grown = head.position.log_bytes - last.log_bytes >= tuning.collect_least_bytes
    is_time = has_grown and abs(now - last.time) >= tuning.collect_every_s * factor
    return is_time or len(unwanted_snapshots(index, time_to_age_by(head, clock), index.history_s, tuning)) >= factor
