"""No commit breaks the rules that stood before it, and no write is refused by a kind of rule that the store lacked."""

import re
from typing import Any

from bucketlog_lab.checker.events import Reply, Started
from bucketlog_lab.checker.history import History
from bucketlog_lab.checker.model import Model

_NO_RULES: dict[str, Any] = {}


def check_rules(history: History, model: Model) -> None:
    """It needs each commit to have been logged as it landed, and none to be forced."""
    if not any(entry.rules for entry in history.log.values()):
        return
    names = {started.lease: started.name for started in history.all(Started)}
    after, rules = {0: _NO_RULES}, _NO_RULES
    for commit, entry in sorted(history.log.items()):
        if entry.recovered_from is not None:
            rules = after[entry.recovered_from]
        else:
            sent = history.write_at.get(commit)
            changes = {key: record and record[:1] for key, record in model.changes.get(commit, {}).items()}
            for key, value in (dict.fromkeys(entry.delete) | changes).items():
                if broken := _broken(rules, entry.author, names.get(sent.lease, "") if sent else "", key, value):
                    history.fail("rule broken", f"{entry} gave {key!r} {value}, in spite of {broken}")
        after[commit] = rules = rules if entry.rules is None else entry.rules
    for reply in history.all(Reply):
        if kinds := {"Frozen": ("freezes",), "Forbidden": ("schemas", "leaves")}.get(reply.error):
            first = history.reported_before(history.sent[reply.id].at)
            stood = (
                it for commit, it in after.items() if commit >= first and history.log.get(commit, reply).at <= reply.at
            )
            if not history.recoveries and not any(it.get(kind) for it in stood for kind in kinds):
                history.fail("groundless refusal", f"{reply}, but the store had no such rule meanwhile")


def _broken(rules: dict[str, Any], author: str, job: str, key: str, value: tuple[Any] | None) -> object:
    for freeze in rules.get("freezes", ()):
        if key.startswith(freeze["prefix"]) and freeze["author"] in ("", author):
            return freeze
    if (leave := rules.get("leaves", {}).get(job)) and not key.startswith(tuple(leave["writes"])):
        return leave
    for prefix, schema in rules.get("schemas", {}).items():  # none of which starts with another
        if value and key.startswith(prefix) and not _fits(value[0], schema):
            return schema
    return None


def _fits(value: Any, schema: dict[str, Any]) -> bool:
    """It knows only the keywords that the simulation uses."""
    match value:
        case str():
            return bool(re.search(schema.get("pattern", ""), value))
        case int():
            return bool(value <= schema.get("maximum", value))
        case dict():
            return bool(len(value) <= schema.get("maxProperties", len(value)))
        case list():
            return all(_fits(item, schema.get("items", {})) for item in value)
    return True
