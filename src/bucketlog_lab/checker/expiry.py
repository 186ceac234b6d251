"""Expiry deletes only records that have a rule, and none before its time."""

from bucketlog_lab.checker.events import Kept, Leapt
from bucketlog_lab.checker.history import History
from bucketlog_lab.checker.model import Model


def check_expiry(history: History, model: Model) -> None:
    """It needs each commit to have been logged as it landed."""
    for entry in history.expiries:
        for key in entry.delete:
            rules = [rule for rule in history.all(Kept) if key.startswith(rule.prefix)]
            if not rules:
                history.fail("expired too soon", f"{entry} deleted {key!r}, which has no rule")
            elif version := model.version(key, entry.commit - 1):
                put_back = (history.log[commit] for commit in model.commits_changing(key, version, entry.commit))
                since = max([history.log[version].at, *(each.at for each in put_back if each.rewound_to is not None)])
                is_aged = any(leap.may_age_records and since <= leap.at <= entry.at for leap in history.all(Leapt))
                if not is_aged and entry.at - since < max(rules, key=lambda rule: len(rule.prefix)).seconds:
                    history.fail("expired too soon", f"{entry} deleted {key!r}, which dates from {since:.3f}")
