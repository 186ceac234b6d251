"""When upkeep sweeps a prefix. A mistake here only makes expiry late, or repeats work."""

from typing import Final

from bucketlog.protocol.expiry import due_at, rules_in, timed_rules
from bucketlog.protocol.records import State

CLAIM_S: Final = 30.0  # for which a sweep that is under way keeps others off


def interval_s(keep_s: float) -> float:
    """With `longest_wait_s` and the error in old commits' dates, it comes to under a tenth of the `keep`."""
    return keep_s / 25


def longest_wait_s(keep_s: float) -> float:
    """The time for which a process may leave a sweep to others."""
    return keep_s / 50


def seconds_until_due(state: State, prefix: str, keep_s: float, now: float) -> float:
    left_s = due_at(state, prefix) - now
    return -left_s if left_s > interval_s(keep_s) + 2 * CLAIM_S else left_s  # only a wrong clock sets it so far off


def due_prefixes(state: State, now: float, only_overdue: bool = False) -> list[str]:
    """The longest overdue come first, since a brief program may have no time for all."""
    rules = dict(timed_rules(rules_in(state)))
    left_s = {prefix: seconds_until_due(state, prefix, keep_s, now) for prefix, keep_s in rules.items()}
    due = [prefix for prefix, keep_s in rules.items() if left_s[prefix] <= -longest_wait_s(keep_s) * only_overdue]
    return sorted(due, key=left_s.__getitem__)
