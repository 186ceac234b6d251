"""The records at every commit, worked out from what the writers sent."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from typing import Any

from bucketlog_lab.checker.events import Record, Seen, Sent
from bucketlog_lab.checker.history import History


class Model:
    def __init__(self, history: History) -> None:
        self._commits: dict[str, list[int]] = {}
        self._records: dict[str, list[Record | None]] = {}
        self.changes: dict[int, dict[str, Record | None]] = {}
        self.resets: dict[int, int] = {}  # each rewind or recovery, and the commit that it went back to
        for commit in sorted(history.write_at.keys() | history.log.keys()):
            sent, entry = history.write_at.get(commit), history.log.get(commit)
            back_to = sent.rewinds_to if sent else None
            if entry is not None:
                back_to = entry.rewound_to if entry.recovered_from is None else entry.recovered_from
            if back_to is not None:
                self.resets[commit] = back_to
                self._apply(commit, self._difference(commit - 1, back_to))
            elif sent:
                self._apply(commit, self._effect(history, sent, commit))
        self._keys = sorted(self._commits)
        self._changed_commits = list(self.changes)

    def get(self, key: str, commit: int) -> Record | None:
        place = bisect_right(self._commits.get(key, ()), commit)
        return self._records[key][place - 1] if place else None

    def version(self, key: str, commit: int) -> int:
        return record[1] if (record := self.get(key, commit)) else 0

    def commits_changing(self, key: str, after: int, before: float) -> list[int]:
        commits = self._commits.get(key, [])
        return commits[bisect_right(commits, after) : bisect_left(commits, before)]

    def commits_between(self, after: int, through: int) -> list[int]:
        commits = self._changed_commits
        return commits[bisect_right(commits, after) : bisect_right(commits, through)]

    def mismatch(self, seen: Seen, commit: int) -> str:
        """How what was seen differs from the records at that commit; empty if it does not."""
        keys = self._keys_under(seen.key) if seen.is_prefix else (seen.key,)
        true = {key: record for key in keys if (record := self.get(key, commit))}
        if true == seen.records:
            return ""
        key = min(key for key in true.keys() | seen.records.keys() if true.get(key) != seen.records.get(key))
        return f"{key!r} was seen as {seen.records.get(key)!s:.200}, but at commit {commit} is {true.get(key)!s:.200}"

    def doomed(self, sent: Sent, commit: int) -> list[str]:
        """The records that lay under its prefixes at that commit."""
        prefixes = tuple(sent.delete_prefix)
        return [key for key in self._commits if key.startswith(prefixes) and self.get(key, commit)] if prefixes else []

    def breaks_bound(self, sent: Sent, key: str, commit: int) -> bool:
        """Whether the key would be out of bounds, if the write came next after that commit."""
        value = 0 if key in sent.delete else sent.put.get(key, self._operand(sent, key, commit, 0))
        if type(value) not in (int, float):
            return True
        return not sent.at_least.get(key, -math.inf) <= value + sent.add.get(key, 0) <= sent.at_most.get(key, math.inf)

    def fails_condition(self, sent: Sent, key: str, commit: int) -> bool:
        record = self.get(key, commit)
        fields = record[0] if record and isinstance(record[0], dict) else {}
        is_met = all(_holds(fields.get(name), *test) for name, *test in sent.where.get(key, ()))
        return not is_met or (key in sent.exists and not record)

    def edited(self, sent: Sent, key: str, commit: int) -> Any:
        """By its patch and its edits of top-level lists, if it came next after that commit. None if it cannot be."""
        value = self._operand(sent, key, commit, None)
        value = _patched(value, sent.patch[key]) if key in sent.patch else {} if value is None else value
        removed, appended = sent.remove.get(key, {}), sent.append.get(key, {})
        for name in removed | appended:
            if not (isinstance(value, dict) and isinstance(old := value.get(name), list | None)):
                return None
            members = [each for each in old or () if each not in removed.get(name, ())]
            if old is not None or name in appended:
                value = value | {name: members + [each for each in appended.get(name, ()) if each not in members]}
        return value

    def _operand(self, sent: Sent, key: str, commit: int, absent: Any) -> Any:
        record = None if key.startswith(tuple(sent.delete_prefix)) else self.get(key, commit)
        return record[0] if record else absent

    def _keys_under(self, prefix: str) -> Iterator[str]:
        for place in range(bisect_left(self._keys, prefix), len(self._keys)):
            if not self._keys[place].startswith(prefix):
                return
            yield self._keys[place]

    def _undoing(self, history: History, sent: Sent, reverted: int, commit: int) -> dict[str, Record | None]:
        """A key whose later write was undone may have been skipped in between, which only the log can tell."""
        changes: dict[str, Record | None] = {}
        entry = history.log.get(commit)
        logged = {*entry.put, *entry.delete} if entry and entry.put is not None else None
        for key in self.changes.get(reverted, ()):
            old, given, now = (
                record and record[:1] for record in (self.get(key, at) for at in (reverted - 1, reverted, commit - 1))
            )
            if old == given:
                continue
            if now != given and not sent.skips_changed:
                history.fail("wrong changes", f"{sent} is commit {commit}, but {key!r} had been changed since")
            is_restored = now == given and (key in logged if logged is not None else not sent.skips_changed)
            if is_restored and self._was_rewritten(history, key, reverted, commit - 1):
                history.fail("wrong changes", f"{sent} is commit {commit}, but {key!r} had been written since")
            may_skip = sent.skips_changed and logged is not None and self.commits_changing(key, reverted, commit)
            if now == given and not (may_skip and key not in (logged or ())):
                changes[key] = (old[0], commit) if old else None
        return changes

    def _was_rewritten(self, history: History, key: str, after: int, through: int) -> bool:
        """Whether it was written in between, and nothing after that could have undone the write."""
        later = self.commits_changing(key, after, math.inf)
        is_undone = max(self.resets, default=0) > after
        is_undone = is_undone or any(
            history.write_at[commit].reverts is not None for commit in later if commit in history.write_at
        )
        # A revert undoes a write that changed no value without writing its key.
        reverted = {sent.reverts for commit, sent in history.write_at.items() if commit <= through}
        return not is_undone and any(commit <= through and commit not in reverted for commit in later)

    def _effect(self, history: History, sent: Sent, commit: int) -> dict[str, Record | None]:
        if sent.reverts is not None:
            return self._undoing(history, sent, sent.reverts, commit)
        # A large commit may also log the deletion of a key that went while it was being prepared.
        logged = history.log[commit].delete if commit in history.log else []
        gone = [key for key in logged if key.startswith(tuple(sent.delete_prefix))]
        changes: dict[str, Record | None] = dict.fromkeys([*sent.delete, *gone, *self.doomed(sent, commit - 1)])
        changes.update((key, (value, commit)) for key, value in sent.put.items())
        for key in sent.patch | sent.append | sent.remove:
            if (edited := self.edited(sent, key, commit - 1)) is None:
                history.fail("wrong changes", f"commit {commit} edited a list of {key!r}, which had none there")
            changes[key] = edited, commit
        for key, amount in sent.add.items():
            value = self._operand(sent, key, commit - 1, 0)
            if type(value) in (int, float):
                changes[key] = value + amount, commit
            else:
                history.fail("wrong sum", f"commit {commit} added to {key!r}, which was {value!r}")
        return changes

    def _difference(self, now: int, then: int) -> dict[str, Record | None]:
        return {key: self.get(key, then) for key in self._commits if self.get(key, then) != self.get(key, now)}

    def _apply(self, commit: int, changes: dict[str, Record | None]) -> None:
        self.changes[commit] = changes
        for key, record in changes.items():
            self._commits.setdefault(key, []).append(commit)
            self._records.setdefault(key, []).append(record)


def _holds(found: Any, sign: str, text: str = "") -> bool:
    """The workloads' conditions are all about text."""
    if sign == "has":
        return isinstance(found, list) and text in found
    if sign == "~":
        return isinstance(found, str) and text.lower() in found.lower()
    return bool(found == (None if sign == "missing" else text))


def _patched(target: Any, patch: Any) -> Any:
    """By RFC 7386."""
    if not isinstance(patch, dict):
        return patch
    fields = target if isinstance(target, dict) else {}
    kept = {name: value for name, value in fields.items() if name not in patch}
    return kept | {name: _patched(fields.get(name), value) for name, value in patch.items() if value is not None}
