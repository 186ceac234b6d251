"""How a copy on demand that has been away gets only what changed in its prefixes: by layers, and by a little log.

Each base has a layered snapshot shortly before it, whose layers lead up from the base before. The log covers the rest.
"""

from collections.abc import Sequence
from itertools import pairwise, zip_longest
from typing import NamedTuple

from bucketlog.local.holding import Keep
from bucketlog.local.kept_runs import can_add_runs
from bucketlog.local.remote_table import without_misses
from bucketlog.local.state import CopyState
from bucketlog.local.table import Table
from bucketlog.local.view import Tables
from bucketlog.protocol.index import Index, SnapshotRef
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import prefix_end
from bucketlog.tuning import Tuning


class Leg(NamedTuple):
    """To a base by the log, or to another snapshot by its layers."""

    start: Position
    goal: SnapshotRef


def legs_to_newest(state: CopyState, tables: Tables, index: Index, tuning: Tuning) -> list[Leg]:
    """Empty if the copy cannot build on its own tables, or if it would cost less to fetch all that it keeps again."""
    at = state.base
    has_reset = any(each.reset_commit and each.position.round >= at.round for each in index.snapshots)
    if state.keep is None or has_reset or at.round < index.history_round or not can_add_runs(tables):
        return []
    later = [each for each in index.snapshots if each.position.round > at.round]
    goals = [each for each, after in zip_longest(later, later[1:]) if each.is_base or not after or after.is_base]
    legs = list(map(Leg, [at, *(goal.position for goal in goals)], goals))
    if not (
        by_log := {leg.goal: leg.goal.position.log_bytes - leg.start.log_bytes for leg in legs if leg.goal.is_base}
    ):
        return legs
    log_bytes = sum(by_log.values())
    attached = sum(new.attached_bytes - old.attached_bytes for old, new in pairwise(index.snapshots) if new in by_log)
    fits_in_memory = log_bytes + attached <= tuning.streamed_bytes
    kept_bytes = _kept_bytes([*tables.parts, *tables.runs], state.keep)
    return legs if fits_in_memory and log_bytes < kept_bytes * tuning.passing_log_share else []


def _kept_bytes(tables: Sequence[Table], keep: Keep) -> int:
    return sum(
        table.remote_bytes_within(prefix, prefix_end(prefix)) if table.ref.key else table.ref.size // len(keep)
        for table in without_misses(tables)
        for prefix in keep
        if table.ref.first < prefix_end(prefix) and prefix <= table.ref.last
    )
