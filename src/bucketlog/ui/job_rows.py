"""Turns a batch of jobs into rows, a column at a time. Workers run it, so it imports little."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain, compress, count
from operator import attrgetter
from typing import Any, Final, NamedTuple

import numpy as np
from msgspec import DecodeError, Struct, json
from numpy.typing import NDArray

from bucketlog.errors import Corrupt
from bucketlog.local.view import Columns

Column = NDArray[Any]

LABELS: Final = "name", "queue", "submitter", "state", "runner", "outcome"
_DAY_S: Final = 86_400.0


class _Attempt(Struct, gc=False):
    runner: str
    started_at: float
    ended_at: float | None = None
    outcome: str = "running"
    queue: str | None = None


class _Job(Struct, gc=False):
    """The fields of a `JobRecord` that rows are made of."""

    name: str
    submitted_at: float
    state: str = "pending"
    queue: str | None = None
    attempts: tuple[_Attempt, ...] = ()
    excused: int = 0
    keep_until: float | None = None
    keep_days: float | None = None
    ready_at: float | None = None
    submitted_by: str | None = None


_DECODER: Final = json.Decoder(list[_Job])


class Rows(NamedTuple):
    """A row is one wait of one job, with the attempt that followed, if any. A time that has not come is infinite."""

    columns: dict[str, Column]
    ids: str  # a line for each row, which is quicker to send than a list
    texts: list[str]  # that the labels' numbers stand for
    job_count: int


def rows_of(key_bytes: int, usual_keep_days: float, batch: Columns) -> Rows:
    """Of stored records, whose ids follow the first `key_bytes` of their keys."""
    keys, values, _ = batch
    try:
        jobs = _DECODER.decode(b"[%b]" % b",".join(values))
    except DecodeError as error:
        raise Corrupt(f"a record of the job ledger makes no sense: {error}") from None
    codes: dict[str | None, int] = defaultdict(count(1).__next__, {None: 0})

    def coded(texts: Iterable[str | None]) -> Column:
        return np.fromiter(map(codes.__getitem__, texts), "i4")

    def label(field: str, of: Sequence[object] = jobs) -> Column:
        return coded(map(attrgetter(field), of))

    attempts = list(chain.from_iterable(map(_ATTEMPTS, jobs)))
    tried, states = np.fromiter(map(len, map(_ATTEMPTS, jobs)), "i4"), label("state")
    is_waiting = (states == codes["pending"]) | (tried == 0)
    sizes = tried + is_waiting
    last = np.cumsum(sizes, dtype="i4") - 1
    first, is_attempt = last - sizes + 1, np.ones(sizes.sum(), bool)
    is_attempt[last[is_waiting]] = False

    def by_row(of_attempts: Column, of_waits: Column | int = 0) -> Column:
        column = np.empty(len(is_attempt), of_attempts.dtype)
        column[is_attempt], column[~is_attempt] = of_attempts, of_waits
        return column

    left_at = np.array([_left_at(job, usual_keep_days) for job in compress(jobs, is_waiting.tolist())])
    ended = by_row(np.array([it.ended_at or math.inf for it in attempts], "f8"), left_at)
    waited_from = np.roll(ended, 1)
    waited_from[first] = [job.submitted_at for job in jobs]
    for at in compress(count(), map(attrgetter("excused"), jobs)):
        if (job := jobs[at]).ready_at and job.excused < sizes[at]:
            waited_from[first[at] + job.excused] = job.ready_at
    queues = label("queue")
    queues = np.where(queues, queues, by_row(label("queue", attempts))[last])
    of_jobs = {"name": label("name"), "queue": queues, "submitter": label("submitted_by"), "state": states}
    columns = {name: np.repeat(column, sizes) for name, column in (of_jobs | {"last_row": last}).items()} | {
        "runner": by_row(coded([it.runner.rpartition("/")[0] or it.runner for it in attempts])),
        "outcome": by_row(label("outcome", attempts)),
        "waited_from": waited_from,
        "waited_to": by_row(np.array([it.started_at for it in attempts], "f8"), left_at),
        "ended": ended,
        "is_current": np.ones(len(ended), bool),
    }
    ids = b"\n".join([keys[at][key_bytes:] for at in np.repeat(np.arange(len(keys)), sizes).tolist()])
    return Rows(columns, ids.decode(), [text or "" for text in codes], len(jobs))


_ATTEMPTS: Final = attrgetter("attempts")


def _left_at(job: _Job, usual_keep_days: float) -> float:
    """When a job that never started was cancelled."""
    if not job.keep_until:
        return math.inf
    return job.keep_until - (usual_keep_days if job.keep_days is None else job.keep_days) * _DAY_S
