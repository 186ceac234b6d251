"""The system records that say how long the records under each prefix are kept."""

from collections.abc import Iterable
from typing import Final

from msgspec import json

from bucketlog.protocol.records import SYSTEM, State, prefix_end

RULES_KEY: Final = SYSTEM + b"expiry/rules"  # one record, so that one precondition shows them all to be unchanged
EXPIRING: Final = "expire records under "  # starts the message of commits that are upkeep, whoever makes them
DUE: Final = SYSTEM + b"expiry/due/"  # + prefix: when its next sweep may begin
RESTORED: Final = SYSTEM + b"expiry/restored/"  # + a commit: the versions that the rewind after it put back

Rules = dict[str, float | None]  # seconds by prefix; None is for ever
Restored = dict[str, tuple[int, int]]  # the lowest and highest version; each key counts for its longest prefix
NO_VERSIONS: Final = 0, 0


def rules_in(state: State) -> Rules:
    return json.decode(entry[0], type=Rules) if (entry := state.get(RULES_KEY)) else {}


def timed_rules(rules: Rules) -> list[tuple[str, float]]:
    return [(prefix, keep_s) for prefix, keep_s in rules.items() if keep_s is not None]


def keep_of(rules: Rules, prefix: str) -> float | None:
    """The rule with the longest prefix decides."""
    return None if (covering := _longest_over(rules, prefix)) is None else rules[covering]


def _longest_over(prefixes: Iterable[str], prefix: str) -> str | None:
    return max((other for other in prefixes if prefix.startswith(other)), key=len, default=None)


def ranges_of(rules: Iterable[str], prefix: str) -> list[tuple[bytes, bytes]]:
    """The keys under the prefix, less those that a longer one has a rule for."""
    ranges, start = [], prefix.encode()
    for inner in sorted(other.encode() for other in rules if other != prefix and other.startswith(prefix)):
        if inner >= start:
            ranges.append((start, inner))
            start = prefix_end(inner)
    return [*ranges, (start, prefix_end(prefix.encode()))]


def due_at(state: State, prefix: str) -> float:
    return float(entry[0]) if (entry := state.get(DUE + prefix.encode())) else 0.0


def restored_since(state: State, commit: int, prefix: str) -> list[tuple[int, int]]:
    """The ranges of versions that later rewinds may have put back under the prefix's rule, whatever rules they saw."""
    rules, ranges = [*rules_in(state), prefix], list[tuple[int, int]]()
    for _, value, rewind in state.scan(RESTORED, prefix_end(RESTORED)):
        noted = json.decode(value, type=Restored) if rewind > commit else {}
        covering = _longest_over(noted, prefix)
        for other, versions in noted.items():
            if other == covering or (other.startswith(prefix) and _longest_over(rules, other) == prefix):
                ranges.append(versions)
    return [versions for versions in ranges if versions != NO_VERSIONS]
