"""The ledger as columns in memory, so that any count of a million jobs takes milliseconds.

It is read whole once, and from then on only where the log says that it has changed.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import aclosing, suppress
from itertools import count
from typing import Any, Final, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from bucketlog.checkout import Checkout
from bucketlog.errors import HistoryGone
from bucketlog.history.reading import changes_in
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobEntry, JobRecord
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.model import DEFAULT_QUEUE, JobState
from bucketlog.local.view import LocalView
from bucketlog.protocol.records import prefix_end

Column = NDArray[Any]

STATES: Final = get_args(JobState)
FAILURES: Final = "failed", "timeout", "lost"
_PREFIXES: Final = keys.JOB, keys.RUNNING, keys.GRANTS
_MOST_OUTDATED_ROWS: Final = 1_000_000
# A row is one wait of one job, with the attempt that followed, if any. A time that has not come is infinite.
_ROW: Final = np.dtype(
    [(label, "i4") for label in ("name", "queue", "submitter", "state", "runner", "outcome")]
    + [("last_row", "i4"), ("waited_from", "f8"), ("waited_to", "f8"), ("ended", "f8"), ("is_current", "?")]
)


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
        self._rows = _Rows()
        self._jobs: Jobs | None = None

    @property
    def loaded_so_far(self) -> int | None:
        """None unless it is reading the whole ledger."""
        return len(self._rows.first_rows) if self._lock.locked() and self._jobs is None else None

    async def current(self) -> Jobs:
        async with self._lock:
            return await self._checkout.repairing(self._catch_up)

    async def _catch_up(self) -> Jobs:
        view, now = await self._checkout.read(lambda view: view, None), self._checkout.clock.time()
        changed = await self._changed_since(self._jobs.view, view) if self._jobs else None
        if changed is None:
            self._rows, self._jobs = _Rows(), None
            entries = _every_job(view)
        else:
            entries = iter(await self._checkout.env.offload(lambda: [*ledger.load_all(view, changed)]))
        try:
            self._jobs = await self._checkout.env.offload(lambda: self._rows.update(view, changed or (), entries, now))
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


def _every_job(view: LocalView) -> Iterator[JobEntry]:
    claimed = Survey(view, 0).claims
    for key, value, version in view.scan(keys.JOB, prefix_end(keys.JOB)):
        id, stored = key[len(keys.JOB) :].decode(), ledger.decode(value, JobRecord)
        yield ledger.entry_of(view, id, stored, version) if id in claimed else JobEntry(id, stored, version)


class _Rows:
    """A job that changes gets new rows at the end, and its old ones stop being current."""

    def __init__(self) -> None:
        self.first_rows: dict[str, int] = {}
        self.outdated = 0
        self.is_abandoned = False  # tells a thread that is loading to stop
        self._ids: list[str] = []
        self._codes: dict[str, int] = defaultdict(count(1).__next__, {"": 0})
        self._columns: dict[str, Column] = {name: np.zeros(0, _ROW[name]) for name in _ROW.names or ()}

    def update(self, view: LocalView, changed: Iterable[str], entries: Iterator[JobEntry], now: float) -> Jobs:
        replaced = [self.first_rows.pop(id) for id in changed if id in self.first_rows]
        added = np.fromiter((row for entry in entries for row in self._rows_of(entry, now)), _ROW)
        if replaced or added.size:
            self._columns = {name: np.concatenate([old, added[name]]) for name, old in self._columns.items()}
        for first in replaced:
            end = self._columns["last_row"][first] + 1
            self._columns["is_current"][first:end] = False
            self.outdated += int(end) - first
        return Jobs(view, self._columns | {"queue": self._queues(view)}, self._ids, self._codes)

    def _queues(self, view: LocalView) -> Column:
        """A job that was given none has its name's, which can change while it waits."""
        names, queues = self._columns["name"], self._columns["queue"]
        texts, survey, routes = list(self._codes), Survey(view, 0), np.zeros(len(self._codes), "i4")
        for name in np.flatnonzero(np.bincount(names)):
            routes[name] = self._codes[survey.route_of(texts[name]) or DEFAULT_QUEUE]
        return np.where(queues, queues, routes[names])

    def _rows_of(self, entry: JobEntry, now: float) -> list[tuple[object, ...]]:
        if self.is_abandoned:
            raise InterruptedError
        job, codes, first = entry.settled(now), self._codes, len(self._ids)
        state, attempts = job.state, job.attempts
        if entry.claim and entry.is_held:
            state, attempts = (
                "running" if state == "pending" else state,
                [*attempts, entry.claim.attempt("running", None)],
            )
        is_waiting = state == "pending" or not attempts
        size = len(attempts) + is_waiting
        queue = job.queue or (None if is_waiting else attempts[-1].queue)
        labels = codes[job.name], codes[queue or ""], codes[job.submitted_by or ""], codes[state]
        rows: list[tuple[object, ...]] = []
        since = job.submitted_at
        for attempt in attempts:
            ended, ran = (
                attempt.ended_at or math.inf,
                (codes[keys.machine_of(attempt.runner) or attempt.runner], codes[attempt.outcome]),
            )
            rows.append((*labels, *ran, first + size - 1, since, attempt.started_at, ended, True))
            since = (job.ready_at or ended) if len(rows) == job.excused else ended
        if is_waiting:
            ended = job.keep_until - job.keep_days * ledger.DAY_S if job.keep_until else math.inf
            rows.append((*labels, 0, 0, first + size - 1, since, ended, ended, True))
        self.first_rows[entry.id] = first
        self._ids += [entry.id] * size
        return rows
