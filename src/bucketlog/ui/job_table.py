"""The ledger as columns in memory, so that any count of a million jobs takes milliseconds.

It is read whole once, and from then on only where the log says that it has changed.
"""

import asyncio
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterable
from contextlib import aclosing, suppress
from functools import partial
from itertools import count
from typing import Final, NamedTuple, get_args

import numpy as np
from msgspec.structs import replace

from bucketlog.checkout import Checkout
from bucketlog.errors import HistoryGone
from bucketlog.history.reading import changes_in
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobEntry
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.model import DEFAULT_KEEP_DAYS, DEFAULT_QUEUE, JobState
from bucketlog.local.view import LocalView
from bucketlog.protocol.records import prefix_end
from bucketlog.queries.filters import Filter
from bucketlog.queries.passes import pass_over
from bucketlog.tuning import Tuning
from bucketlog.ui.job_rows import LABELS, Column, Rows, rows_of

STATES: Final = get_args(JobState)
FAILURES: Final = "failed", "timeout", "lost"
_PREFIXES: Final = keys.JOB, keys.RUNNING, keys.GRANTS
_MOST_OUTDATED_ROWS: Final = 1_000_000
_FILTERS_IN_A_ROW: Final = 4  # a row is about as much work as filtering so many records, so workers pay sooner
_LEDGER: Final = keys.JOB, prefix_end(keys.JOB)
_ROWS_OF: Final = partial(rows_of, len(keys.JOB), DEFAULT_KEEP_DAYS)


class Jobs(NamedTuple):
    """The table at one commit. It never changes, though later ones add to `ids` and `codes`."""

    view: LocalView
    columns: dict[str, Column]
    ids: list[str]  # by row
    codes: dict[str, int]  # that stand for text in the columns; 0 is for none

    def having(self, column: str, *texts: str) -> Column:
        found: Column = np.isin(self.columns[column], [self.codes.get(text, -1) for text in texts], kind="sort")
        return found


class JobTable:
    """Follows the checkout's local copy."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout, self._lock = checkout, asyncio.Lock()
        self._rows = _Table()
        self._jobs: Jobs | None = None

    @property
    def loaded_so_far(self) -> int | None:
        """None unless it is reading the whole ledger."""
        return self._rows.loaded if self._lock.locked() and self._jobs is None else None

    async def current(self) -> Jobs:
        async with self._lock:
            return await self._checkout.repairing(self._catch_up)

    async def _catch_up(self) -> Jobs:
        view, now = await self._checkout.read(lambda view: view, None), self._checkout.clock.time()
        changed = await self._changed_since(self._jobs.view, view) if self._jobs else None
        if changed is None:
            self._rows, self._jobs = _Table(), None
            reading = partial(self._rows.load, view, self._checkout.env.tuning, now)
        else:
            entries = await self._checkout.env.offload(lambda: [*ledger.load_all(view, changed)])
            reading = partial(self._rows.update, view, changed, entries, now)
        try:
            self._jobs = await self._checkout.env.offload(reading)
        except BaseException:
            self._rows.is_abandoned, self._jobs = True, None
            raise
        return self._jobs

    async def _changed_since(self, old: LocalView, new: LocalView) -> set[str] | None:
        """The ids of the jobs. None if the whole ledger must be read again."""
        if old.position.lineage != new.position.lineage or self._rows.outdated > _MOST_OUTDATED_ROWS:
            return None
        ids, at = set[str](), old.position
        with suppress(HistoryGone):
            async with aclosing(self._checkout.rounds(at.round, new.position.round)) as batches:
                async for frames in batches:
                    for frame in frames:
                        if frame.is_reset or not frame.follows(at):
                            return None
                        at = frame.position(at.store_id)
                        if any(map(frame.may_change_under, _PREFIXES)):
                            written = (await changes_in(self._checkout, frame)).keys
                            ids |= {
                                key[len(it) :].decode() for key in written for it in _PREFIXES if key.startswith(it)
                            }
        return ids if at.chain == new.position.chain else None


def _rows_as_shown(entries: Iterable[JobEntry], now: float) -> Rows:
    """With what their claims add to their records."""
    names, records = [], []
    for entry in entries:
        job = entry.settled(now)
        if entry.claim and entry.is_held:
            state: JobState = "running" if job.state == "pending" else job.state
            job = replace(job, state=state, attempts=[*job.attempts, entry.claim.attempt("running", None)])
        names.append(keys.job_key(entry.id))
        records.append(ledger.encode(job))
    return _ROWS_OF((names, records, []))


class _Table:
    """First the stored records, in the order of ids. A job that changes gets new rows, which outdate its old ones."""

    def __init__(self) -> None:
        self.loaded = self.outdated = 0
        self.is_abandoned = False  # tells a thread that is loading to stop
        self._ids: list[str] = []
        self._sorted_rows = 0
        self._later_rows: dict[str, int] = {}  # the first of each job
        self._codes: dict[str, int] = defaultdict(count(1).__next__, {"": 0})
        self._columns = _ROWS_OF(([], [], [])).columns

    def load(self, view: LocalView, tuning: Tuning, now: float) -> Jobs:
        tuning = replace(tuning, shared_pass_records=tuning.shared_pass_records // _FILTERS_IN_A_ROW)
        self._add(pass_over(view, _LEDGER, False, Filter([]), _ROWS_OF, tuning, False))
        self._sorted_rows = len(self._ids)
        claimed = Survey(view, 0).claims
        return self.update(view, claimed, list(ledger.load_all(view, claimed)), now)

    def update(self, view: LocalView, changed: Collection[str], entries: list[JobEntry], now: float) -> Jobs:
        if changed:
            replaced, end = list(map(self._first_row, changed)), len(self._ids)
            self._add([_rows_as_shown(entries, now)])  # which copies the columns that earlier `Jobs` hold
            self._later_rows |= {self._ids[row]: row for row in reversed(range(end, len(self._ids)))}
            for first in replaced:
                if first is not None and self._columns["is_current"][first]:
                    end = int(self._columns["last_row"][first]) + 1
                    self._columns["is_current"][first:end] = False
                    self.outdated += end - first
        return Jobs(view, self._columns | {"queue": self._queues(view)}, self._ids, self._codes)

    def _first_row(self, id: str) -> int | None:
        row = bisect_left(self._ids, id, hi=self._sorted_rows)
        return self._later_rows.get(id, row if row < self._sorted_rows and self._ids[row] == id else None)

    def _add(self, batches: Iterable[Rows]) -> None:
        added = [self._columns]
        for rows in batches:
            if self.is_abandoned:
                raise InterruptedError
            if rows.job_count:
                codes = np.fromiter(map(self._codes.__getitem__, rows.texts), "i4")
                moved = {"last_row": rows.columns["last_row"] + len(self._ids)}
                added.append(rows.columns | moved | {label: codes[rows.columns[label]] for label in LABELS})
                self._ids += rows.ids.split("\n")
                self.loaded += rows.job_count
        self._columns = {name: np.concatenate([each[name] for each in added]) for name in self._columns}

    def _queues(self, view: LocalView) -> Column:
        """A job that was given none has its name's, which can change while it waits."""
        names, queues = self._columns["name"], self._columns["queue"]
        texts, survey, routes = list(self._codes), Survey(view, 0), np.zeros(len(self._codes), "i4")
        for name in np.flatnonzero(np.bincount(names)):
            routes[name] = self._codes[survey.route_of(texts[name]) or DEFAULT_QUEUE]
        return np.where(queues, queues, routes[names])
