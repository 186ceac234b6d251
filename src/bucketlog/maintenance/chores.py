"""Which upkeep one version of `head` calls for."""

import enum
from contextlib import suppress

from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.history.second_passes import due_passes
from bucketlog.maintenance.ages.noting import keeps_to_note_for
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.maintenance.expiry.due import due_prefixes
from bucketlog.maintenance.merging import plan_merges
from bucketlog.maintenance.retention import unwanted_snapshots
from bucketlog.maintenance.snapshots_due import (
    OVERDUE,
    is_base_due,
    is_layer_due,
)
from bucketlog.maintenance.waiting import must_download
from bucketlog.protocol.expiry import ranges_of, rules_in
from bucketlog.protocol.head import Head


class Chore(enum.StrEnum):
    MERGE = "merge"
    SNAPSHOT = "snapshot"
    COLLECT = "collect"


def due_chores(checkout: Checkout, head: Head, *, is_sealer: bool, only_overdue: bool = False) -> list[Chore]:
    """Merging falls to whoever sealed the newest segment, so others leave it for longer."""
    now, tuning = checkout.clock.time(), checkout.env.tuning
    is_crowded = head.header().is_crowded(now, tuning)
    spared_segments = sum(len(run) - 1 for run in plan_merges(head.index, tuning, is_crowded))
    merge_factor = 1 if is_sealer else OVERDUE if only_overdue else 2
    needs_layer = is_layer_due(head, now, tuning, only_overdue)
    only_overdue = only_overdue or is_crowded
    is_due = {
        Chore.MERGE: spared_segments >= tuning.merge_segments * merge_factor,
        Chore.SNAPSHOT: needs_layer or is_base_due(head, now, tuning, only_overdue),
        Chore.COLLECT: _is_collection_due(checkout, head, OVERDUE if only_overdue else 1) or owes_a_pass(checkout),
    }
    return [chore for chore in Chore if is_due[chore]]


def is_sealer(checkout: Checkout, head: Head) -> bool:
    return bool(head.index.segments) and head.index.segments[-1].key in checkout.health.sealed_keys


def is_overdue(checkout: Checkout, *, has_time: bool = False) -> bool:
    """Only for the process that made the newest round, so that a crowd that exits does not race. No request."""
    head = checkout.health.head
    if not (head and head.position.round == checkout.health.swapped_round):
        return False
    due = chores_for(checkout, head, True) or prefixes_to_sweep(checkout, True, has_time=has_time)
    return bool(due or keeps_to_note_for(checkout, head))


def prefixes_to_sweep(checkout: Checkout, only_overdue: bool, *, has_time: bool) -> list[str]:
    with suppress(Error):  # the next read or write meets it too
        due = due_prefixes(view := checkout.local.view(), checkout.clock.time(), only_overdue)
        if has_time or not due:
            return due
        rules = rules_in(view)
        due = [prefix for prefix in due if not must_download(checkout, ranges_of(rules, prefix), if_unknown=False)]
        unmeasured = [prefix for prefix in due if must_download(checkout, ranges_of(rules, prefix))]
        chosen = checkout.env.random.sample(unmeasured, min(1, len(unmeasured)))  # each costs several requests
        return [prefix for prefix in due if prefix not in unmeasured] + chosen
    return []


def chores_for(checkout: Checkout, head: Head, only_overdue: bool, eager: bool = False) -> list[Chore]:
    chores = due_chores(checkout, head, is_sealer=eager or is_sealer(checkout, head), only_overdue=only_overdue)
    # Every writer waits on a combiner, so it leaves slow work to others.
    return [chore for chore in chores if chore is Chore.MERGE or eager or not checkout.health.is_combining]


def owes_a_pass(checkout: Checkout) -> bool:
    with suppress(Error):  # the next read or write meets it too
        return bool(due_passes(checkout.local.view(), checkout.clock.time()))
    return False


def _is_collection_due(checkout: Checkout, head: Head, factor: int) -> bool:
    index, now, tuning = head.index, checkout.clock.time(), checkout.env.tuning
    last = index.collected or index.snapshots[0].position
    has_grown = head.position.log_bytes - last.log_bytes >= tuning.collect_least_bytes
    is_time = has_grown and abs(now - last.time) >= tuning.collect_every_s * factor
    return is_time or len(unwanted_snapshots(index, Ages(checkout, head), index.history_s, tuning)) >= factor
