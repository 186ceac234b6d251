"""A history's events by type, and the one order of commits that they imply."""

import json
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate
from typing import Any, NamedTuple, TypeVar

from bucketlog_lab.checker.events import Event, Frozen, Kept, Logged, Read, Reply, Sent, Started, Watched

E = TypeVar("E")

EXPIRY = "expire records"  # begins the messages of its commits


class Violation(NamedTuple):
    rule: str
    detail: str


class Progress:
    """The highest commit that had been reported by each moment."""

    def __init__(self, reports: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(reports)
        self._times = [time for time, _ in ordered]
        self._highest = [0, *accumulate((commit for _, commit in ordered), max)]

    def before(self, time: float) -> int:
        return self._highest[bisect_left(self._times, time)]


class History:
    def __init__(self, events: Iterable[Event], clock_error_s: float) -> None:
        self.clock_error_s = clock_error_s
        self.violations: list[Violation] = []
        self._by_type: dict[type, list[Any]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event.at):
            self._by_type[type(event)].append(event)
        self.sent = {sent.id: sent for sent in self.all(Sent)}  # the last try of each
        self.replies: dict[str, list[Reply]] = defaultdict(list)
        for reply in self.all(Reply):
            self.replies[reply.id].append(reply)
        self.log = self._merge_logs()
        self.write_at: dict[int, Sent] = {}
        self.commits_of: dict[str, list[int]] = defaultdict(list)
        self._lost = [(entry.recovered_from, n) for n, entry in self.log.items() if entry.recovered_from is not None]
        self.expiries: list[Logged] = []
        self._place_writes()
        self.recoveries = [commit for _, commit in self._lost]
        self.freezes: dict[str, list[Frozen]] = defaultdict(list)  # by checkout
        for frozen in self.all(Frozen):
            self.freezes[frozen.checkout].append(frozen)
        self._index_times()

    def all(self, kind: type[E]) -> list[E]:
        """In order of time."""
        return self._by_type[kind]

    def fail(self, rule: str, detail: str) -> None:
        self.violations.append(Violation(rule, detail))

    def is_lost(self, commit: int) -> bool:
        """The bucket lost it, and a recovery went on without it."""
        return any(kept < commit < recovery for kept, recovery in self._lost)

    def reported_before(self, time: float) -> int:
        """A commit that certainly existed before `time`, on any host's clock."""
        return self._everywhere.before(time - self.clock_error_s)

    def shown_before(self, checkout: str, time: float) -> int:
        return self._by_checkout[checkout].before(time) if checkout in self._by_checkout else 0

    def first_commit_after(self, time: float) -> float:
        """A commit that certainly did not exist at `time`."""
        return self._lowest_later[bisect_right(self._send_times, time + self.clock_error_s)]

    def _merge_logs(self) -> dict[int, Logged]:
        log: dict[int, Logged] = {}
        for entry in self.all(Logged):
            first = log.setdefault(entry.commit, entry)
            changes_differ = None not in (first.put, entry.put) and (first.put, first.delete) != (
                entry.put,
                entry.delete,
            )
            if changes_differ or (first.lineage, first.message) != (entry.lineage, entry.message):
                self.fail("one order", f"commit {entry.commit} was logged both as {first} and as {entry}")
        return dict(sorted(log.items()))

    def _place_writes(self) -> None:
        # A job's result is committed by its runner, under the runner's message: its values identify it.
        results = {_fingerprint(sent.put): sent for sent in self.sent.values() if sent.job}
        for commit, entry in self.log.items():
            sent = self.sent.get(entry.message)
            if sent is not None and self.is_lost(commit):  # a transaction may have run again since
                tries = (each for each in reversed(self.all(Sent)) if each.id == entry.message and each.at <= entry.at)
                sent = next(tries, sent)
            if sent is None and entry.put and results:
                sent = results.get(_fingerprint(entry.put))
            if sent is not None:
                self._place(sent, commit)
            elif entry.message.startswith(EXPIRY) and self.all(Kept):
                self.expiries.append(entry)
                self.write_at[commit] = Sent(at=self.all(Kept)[0].at, id=entry.message, delete=entry.delete)
                if entry.put:
                    self.fail("invented write", f"expiry only deletes, yet {entry}")
            elif (entry.put or entry.delete) and entry.rewound_to is None and entry.recovered_from is None:
                self.fail("invented write", f"nobody sent {entry}")
        for reply in self.all(Reply):
            sent = self.sent.get(reply.id)
            if sent is None:
                self.fail("invented write", f"nobody sent the write of {reply}")
            elif reply.status == "saved" and self.write_at.get(reply.commit) is not sent:
                if other := self.write_at.get(reply.commit) or self.log.get(reply.commit):
                    self.fail("saved write lost", f"{reply}, but that commit is {other}")
                else:
                    self._place(sent, reply.commit)

    def _place(self, sent: Sent, commit: int) -> None:
        self.write_at[commit] = sent
        self.commits_of[sent.id].append(commit)

    def _index_times(self) -> None:
        shown: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for event in self.all(Read):
            shown[event.checkout].append((event.at, event.commit))
        for reply in self.all(Reply):
            shown[reply.checkout].append((reply.at, reply.commit))
        self._by_checkout = {checkout: Progress(reports) for checkout, reports in shown.items()}
        self._everywhere = Progress(
            [report for reports in shown.values() for report in reports]
            + [(entry.at, entry.commit) for entry in self.all(Logged)]
            + [(watched.at, watched.through) for watched in self.all(Watched)]
            + [(started.at, started.generation) for started in self.all(Started)]
        )
        placed = sorted((sent.at, commit) for commit, sent in self.write_at.items())
        self._send_times = [time for time, _ in placed]
        self._lowest_later = [*accumulate((commit for _, commit in reversed(placed)), min, initial=math.inf)][::-1]


def _fingerprint(put: dict[str, Any]) -> str:
    return json.dumps(put, sort_keys=True)
