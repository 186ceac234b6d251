"""Totals and plots of some of the job table's rows."""

from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np

from bucketlog.ui.job_rows import Column
from bucketlog.ui.job_table import FAILURES, STATES, Jobs

BARS: Final = 60
_SERIES: Final = 4  # in a plot, beside the rest


class Share(NamedTuple):
    """What the rows with one label come to. `done` and `failed` are attempts that ended in the window."""

    label: str
    pending: int
    running: int
    done: int
    failed: int
    oldest_wait_s: float


Plot = dict[str, list[float]]  # each series, with a value for each bar


class Selection:
    """The current rows that a mask keeps, over a window of time that ends now."""

    def __init__(self, jobs: Jobs, mask: Column, now: float, window_s: float) -> None:
        self._jobs, self._columns, self._texts = jobs, jobs.columns, list(jobs.codes)
        self._now, self._bar_s = now, window_s / BARS
        self.start = now - window_s
        self._mask = mask & self._columns["is_current"]
        self._recent = self._mask & (self._columns["ended"] >= self.start)
        self._pending = np.flatnonzero(self._mask & np.isinf(self._columns["waited_to"]))
        self._running = np.flatnonzero(self._mask & jobs.having("outcome", "running"))
        self._done = np.flatnonzero(self._recent & jobs.having("outcome", "done"))
        self._failed = np.flatnonzero(self._recent & jobs.having("outcome", *FAILURES))

    def last_rows(self) -> Column:
        """One for each job."""
        is_last = np.zeros(len(self._mask), bool)
        is_last[self._columns["last_row"][self._mask]] = True
        return np.flatnonzero(is_last)

    def states(self) -> dict[str, int]:
        counts = self._count("state", self.last_rows())
        return {state: int(counts[self._texts.index(state)]) if state in self._texts else 0 for state in STATES}

    def ids(self, state: str, skip: int, limit: int) -> list[str]:
        """Pending jobs that have waited longest, or others that were active last."""
        rows = self.last_rows()
        rows = rows[self._jobs.having("state", state)[rows]] if state else rows
        order = self._columns["waited_from"][rows]
        if state != "pending":
            for times in self._columns["waited_to"][rows], self._columns["ended"][rows]:
                order = np.where(np.isinf(times), order, times)
            order = -order
        some = np.flatnonzero(order <= np.partition(order, end)[end]) if (end := skip + limit) < len(rows) else ...
        return [self._jobs.ids[row] for row in rows[some][np.argsort(order[some], kind="stable")[skip:end]]]

    def shares(self, column: str) -> list[Share]:
        """Those with the most pending jobs first, and then those with the most failures."""
        counts = np.array([self._count(column, it) for it in (self._pending, self._running, self._done, self._failed)])
        waits = np.zeros(len(self._texts))
        np.maximum.at(
            waits, self._columns[column][self._pending], self._now - self._columns["waited_from"][self._pending]
        )
        used = np.flatnonzero(counts.any(axis=0))
        found = [Share(self._texts[at], *counts[:, at].tolist(), waits[at]) for at in used]  # type: ignore[call-arg]
        return sorted(found, key=lambda it: (-it.pending, -it.failed, -it.running, -it.done, it.label))

    def depth(self) -> Plot:
        """How many were pending at the end of each bar, by name."""
        rows = np.flatnonzero(self._mask & (self._columns["waited_to"] >= self.start))
        began, ended = self._bars("waited_from", rows), self._bars("waited_to", rows)
        is_seen = began < ended
        began, ended = began[is_seen], ended[is_seen]
        return self._stack("name", rows[is_seen], lambda its: np.cumsum(_tally(began[its]) - _tally(ended[its])))

    def failures(self) -> Plot:
        bars = self._bars("ended", self._failed)
        return self._stack("runner", self._failed, lambda its: _tally(bars[its]))

    def waits(self) -> Plot:
        """Of the attempts that started in each bar: the mean, and how much longer the longest was."""
        started = self._columns["waited_to"]
        rows = np.flatnonzero(self._mask & (self._columns["runner"] > 0) & (started >= self.start))
        bars, longest = self._bars("waited_to", rows), np.zeros(BARS)
        waits = np.maximum(started[rows] - self._columns["waited_from"][rows], 0)
        np.maximum.at(longest, bars, waits)
        mean = np.bincount(bars, waits, BARS) / np.maximum(_tally(bars), 1)
        return {"mean": mean.tolist(), "longest": (longest - mean).tolist()} if rows.size else {}

    def _stack(self, column: str, rows: Column, heights: Callable[[Column], Column]) -> Plot:
        labels, counts = self._columns[column][rows], self._count(column, rows)
        most = [code for code in np.argsort(-counts)[:_SERIES] if counts[code]]
        series = {self._texts[code]: labels == code for code in sorted(most, key=self._texts.__getitem__)}
        series[""] = ~np.isin(labels, most)
        return {label: heights(its).tolist() for label, its in series.items() if its.any()}

    def _bars(self, column: str, rows: Column) -> Column:
        """A time that has not come is past the last bar."""
        times = self._columns[column][rows]
        return np.where(np.isinf(times), BARS, np.clip((times - self.start) / self._bar_s, 0, BARS - 1)).astype(int)

    def _count(self, column: str, rows: Column) -> Column:
        return np.bincount(self._columns[column][rows], minlength=len(self._texts))


def _tally(bars: Column) -> Column:
    return np.bincount(bars, minlength=BARS + 1)[:BARS]
