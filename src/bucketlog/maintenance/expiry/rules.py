"""The rules in a bucketlog.toml, and what it takes to give them to the store."""

import math
from pathlib import Path
from typing import Final

from msgspec import json

from bucketlog.config_file import read_prefix_setting
from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import encode_text
from bucketlog.protocol.expiry import DUE, RULES_KEY, Rules, keep_of, rules_in, timed_rules
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import State, Writes, version_of
from bucketlog.snapshots.reports import read_span, spell_span

_FOREVER: Final = "forever"
_SHORTEST_S: Final = 10


def read_rules(path: Path) -> Rules:
    rules: Rules = {}
    for prefix, (place, keep) in read_prefix_setting(path, "keep").items():
        encode_text(prefix, "prefix")
        rules[prefix] = keep_s = read_span(keep)
        if keep != _FOREVER and (keep_s or 0) < _SHORTEST_S:
            raise InvalidInput(
                f'{place}: `keep` must be "{_FOREVER}", or a time from "{_SHORTEST_S}s" up, such as "90m", "12h" or '
                f'"30d", not {keep!r}.'
            )
    return rules


def spell_keep(rules: Rules, prefix: str) -> str | None:
    if prefix not in rules:
        return None
    return _FOREVER if (keep_s := rules[prefix]) is None else spell_span(keep_s)


def needs_agreement(before: Rules, after: Rules, prefix: str) -> bool:
    """Removing a rule does too, if a shorter prefix has a shorter `keep`."""
    old, new = keep_of(before, prefix) or math.inf, keep_of(after, prefix) or math.inf
    return new < (old if prefix in before else math.inf)


def setting_rules(state: State, rules: Rules, now: float) -> Request | None:
    if rules == (before := rules_in(state)):
        return None
    changes: dict[bytes, bytes | None] = {DUE + prefix.encode(): None for prefix, _ in timed_rules(before)}
    changes |= {DUE + prefix.encode(): b"%.1f" % now for prefix, _ in timed_rules(rules)}
    changes[RULES_KEY] = json.encode(rules, order="sorted")  # even if empty, so that its version never repeats
    return Request(Writes(list(changes), list(changes.values())), [(RULES_KEY, version_of(state, RULES_KEY))])
