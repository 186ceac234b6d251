"""When one version of `head` calls for a layer, or for a new base."""

from bucketlog.checkout import Checkout
from bucketlog.leases.grants import MAINTENANCE, lease_key
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import DEFAULT_HISTORY_S, SnapshotRef
from bucketlog.protocol.records import version_of
from bucketlog.tuning import Tuning

OVERDUE = 4  # times what makes a chore due
_HASTY_SNAPSHOT = 25  # times the log that makes one due: then it does not wait for the interval


def calls_for_base(checkout: Checkout, head: Head, only_overdue: bool = False, eager: bool = False) -> bool:
    """Whether the next snapshot should be one. A process that may soon end makes a layer first, which is quick."""
    now, tuning = checkout.clock.time(), checkout.env.tuning
    if (only_overdue or not (eager or checkout.is_whole)) and is_layer_due(head, now, tuning, only_overdue):
        return False
    if only_overdue:
        return True
    return not head.index.takes_layers(tuning) or is_base_due(head, now, tuning, head.header().is_crowded(now, tuning))


def calls_for_layer(checkout: Checkout, head: Head, only_overdue: bool = False, eager: bool = False) -> bool:
    """A base that is due takes its place, unless somebody may already be making that."""
    if not is_layer_due(head, checkout.clock.time(), checkout.env.tuning, only_overdue):
        return False
    return not calls_for_base(checkout, head, only_overdue, eager) or is_upkeep_held(checkout)


def is_upkeep_held(checkout: Checkout) -> bool:
    return bool(version_of(checkout.local.view(), lease_key(MAINTENANCE)))


def is_base_old(head: Head, now: float, history_s: float, tuning: Tuning) -> bool:
    """A history of that length needs the next now, or it will keep deleted values for much longer."""
    return abs(now - head.index.base.time) >= history_s / tuning.kept_snapshots


def is_layer_due(head: Head, now: float, tuning: Tuning, only_overdue: bool) -> bool:
    """One large write makes it overdue only later: its writer's exit should not wait for what others will do."""
    newest, log_bytes = head.index.snapshots[-1], head.replay_bytes()
    is_set_back = head.index.layered_round > newest.position.round  # by a base that was long in the making
    if not head.index.takes_layers(tuning) or (abs(now - newest.time) < tuning.layer_every_s and not is_set_back):
        return False
    factor = OVERDUE if only_overdue or head.header().is_crowded(now, tuning) else 1
    if newest.commit == head.position.commit or log_bytes < tuning.layer_log_bytes * factor:
        return False
    if not only_overdue or log_bytes >= _overdue_bytes(newest, tuning):
        return True
    return _had_grown_by(head, now - tuning.snapshot_every_s, tuning)


def _had_grown_by(head: Head, time: float, tuning: Tuning) -> bool:
    """Whether the log after the newest snapshot already had a large write then, or a layer's worth of small ones."""
    after = head.index.snapshots[-1].position.round
    old = [ref for ref in head.index.segments if ref.last_round > after and ref.last_time <= time]
    return (
        sum(ref.size for ref in old if ref.first_round > after) >= tuning.layer_log_bytes
        or any(ref.oldest_attachment is not None and ref.oldest_attachment >= after for ref in old)
        or any(frame.has_attachments and frame.round > after and frame.time <= time for frame in head.frames)
    )


def _overdue_bytes(snapshot: SnapshotRef, tuning: Tuning) -> float:
    """The larger the store, the longer its snapshot may hold up whoever takes it."""
    return max(tuning.snapshot_least_bytes * OVERDUE, snapshot.size / OVERDUE)


def _has_files(head: Head) -> bool:
    """In the newest base, or since."""
    base = head.index.base
    sealed = (ref.oldest_file is not None for ref in head.index.segments if ref.last_round > base.position.round)
    return base.has_files or any(sealed) or any(frame.file_ids() for frame in head.unsealed())


def is_base_due(head: Head, now: float, tuning: Tuning, only_overdue: bool) -> bool:
    """Where layers serve, only so that the history can move on, or because they have grown large."""
    index, base, newest = head.index, head.index.base, head.index.snapshots[-1]
    if base.commit == head.position.commit:
        return False
    age_s, factor = abs(now - base.time), OVERDUE if only_overdue else 1
    if not newest.is_base and age_s >= max(index.history_s, DEFAULT_HISTORY_S) * factor:
        return True  # or a quiet store would keep what its layers have deleted for ever
    if is_base_old(head, now, max(index.history_s, DEFAULT_HISTORY_S) * factor, tuning) and _has_files(head):
        return True  # however short the log, it may have ended gigabytes of them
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
