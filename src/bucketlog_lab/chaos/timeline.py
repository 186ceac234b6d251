"""Outcomes and waits by the moment that a write was called, to set beside the faults."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection

from bucketlog_lab.bench.records import Outcome, Trace, Write
from bucketlog_lab.bench.report import quantile
from bucketlog_lab.bench.visibility import Visibility
from bucketlog_lab.chaos.files import Entry, Run, Shown, host_of
from bucketlog_lab.checker.events import Reply, Sent

_COUNTS = "saved", "conflict", "refused", "unknown"
_WAITS = "saved p50", "saved p99", "visible p99"


def timeline(run: Run, row_s: float, without: Collection[int] = ()) -> list[str]:
    """The hosts in `without` count neither as writers nor as followers."""
    if (start := run.lives[0].start) is None:
        return []
    traces, rows = [], defaultdict(list)
    for number, (process, entries) in enumerate(run.entries.items()):
        if host_of(process) not in without:
            traces.append(_trace(number, entries))
            for write in _writes(number, entries):
                if 0 <= (called_s := write.called - start.at) < run.lives[-1].options["seconds"]:
                    rows[int(called_s // row_s)].append(write)
    lines = [f"{'from s':>7}" + "".join(f"{title:>{len(title) + 3}}" for title in _COUNTS + _WAITS)]
    for row in range(max(rows, default=-1) + 1):
        outcomes, saved = Counter(write.label for write in rows[row]), [write for write in rows[row] if write.commit]
        waits_s = [write.wait_s for write in saved]
        figures = quantile(waits_s, 0.5), quantile(waits_s, 0.99), _visible_p99_s(saved, traces, start.at)
        lines.append(
            f"{row * row_s:>7g}"
            + "".join(f"{outcomes[title]:>{len(title) + 3},}" for title in _COUNTS)
            + "".join(f"{figure:>{len(title) + 3}.2f}" for title, figure in zip(_WAITS, figures, strict=True))
        )
    return lines


def _trace(number: int, entries: list[Entry]) -> Trace:
    trace = Trace(number)
    for entry in entries:
        if isinstance(entry, Shown):
            trace.shown_commits += entry.commits
            trace.shown_ms += entry.moments_ms
    return trace


def _writes(number: int, entries: list[Entry]) -> list[Write]:
    """Each from its first try to its first reply. One with no reply is unknown."""
    writes: dict[str, Write] = {}
    for entry in entries:
        if isinstance(entry, Sent) and not entry.job:
            writes.setdefault(entry.id, Write(number, entry.at, {}, label="unknown"))
        elif isinstance(entry, Reply) and not (write := writes[entry.id]).returned:
            write.returned, write.commit = entry.at, entry.commit
            write.outcome = Outcome.SAVED if entry.commit else write.outcome
            write.label = "conflict" if entry.error == "Conflict" else entry.status
    return list(writes.values())


def _visible_p99_s(saved: list[Write], traces: list[Trace], start: float) -> float:
    """Over the processes that were following before the row's first call and lived to show its last commit."""
    if not saved:
        return math.nan
    first, last = min(write.commit for write in saved), max(write.commit for write in saved)
    first_call_ms = 1000 * (min(write.called for write in saved) - start)
    followers = []
    for trace in traces:
        commits, moments_ms = trace.shown_commits, trace.shown_ms
        if commits and moments_ms[0] <= first_call_ms and commits[-1] >= last:
            part = slice(bisect_left(commits, first), bisect_left(commits, last) + 1)
            followers.append(Trace(trace.member, shown_commits=commits[part], shown_ms=moments_ms[part], follows=True))
    return Visibility(saved, followers, start).quantile_s(0.99)
