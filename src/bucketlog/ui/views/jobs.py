"""Jobs: which wait and why, and one job in full."""

import math
from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np

from bucketlog.errors import InvalidInput
from bucketlog.jobs.ledger import holds, keys, ledger
from bucketlog.jobs.ledger.listing import require_state
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.model import DEFAULT_QUEUE, Job, require_id
from bucketlog.local.view import LocalView
from bucketlog.ui.job_counts import Selection, Share
from bucketlog.ui.job_rows import Column
from bucketlog.ui.job_table import Jobs
from bucketlog.ui.look import Context, Look

WINDOWS: Final = {"15m": 900, "1h": 3600, "6h": 21_600, "1d": 86_400, "7d": 604_800}
LABELS: Final = "name", "queue", "submitter", "runner"
_PAGE: Final = 50
_OUTPUT_CHARACTERS: Final = 50_000
_OUTPUT_BYTES_PER_S: Final = 100_000


async def jobs(look: Look) -> Context:
    require_state((state := look.text("state")) or None)
    if (window := look.text("window") or "1h") not in WINDOWS:
        raise InvalidInput(f"`window` must be one of {', '.join(WINDOWS)}.")
    table, skip = await look.jobs(), look.number("skip")

    def count() -> Context:
        chosen = Selection(table, _matching(table, look), look.now, WINDOWS[window])
        ids = chosen.ids(state, skip, _PAGE + 1)
        return summary(chosen, "name", "submitter", "runner") | {
            "jobs": explained(table.view, ids[:_PAGE], look.now),
            "next": skip + _PAGE if ids[_PAGE:] else None,
            "window": window,
            "windows": WINDOWS,
        }

    return await look.offload(count)


def summary(chosen: Selection, *columns: str) -> Context:
    return {
        "states": chosen.states(),
        "shares": {column: chosen.shares(column) for column in columns},
        "plots": {"depth": chosen.depth(), "waits": chosen.waits(), "failures": chosen.failures()},
        "start": chosen.start,
    }


def _matching(table: Jobs, look: Look) -> Column:
    mask = table.columns["is_current"]
    for column in filter(look.text, LABELS):
        text = look.text(column)
        is_one_runner = column == "runner" and text not in table.codes  # it stands for its machine
        mask = mask & table.having(column, (is_one_runner and keys.machine_of(text)) or text)
    if part := look.text("id"):
        mask = mask & np.fromiter((part in id for id in table.ids), bool, len(mask))
    return mask


def explained(view: LocalView, ids: Iterable[str], now: float) -> list[Job]:
    survey = Survey(view, now)
    return [survey.explained(entry.show(now)) for entry in ledger.load_all(view, ids)]


async def job(look: Look) -> Context:
    id, view, table = require_id(look.text("id")), await look.view(), None
    found = await look.offload(lambda: explained(view, [id], look.now))
    if found and found[0].state == "pending":  # only then is the whole table needed
        view = (table := await look.jobs()).view
        found = await look.offload(lambda: explained(view, [id], look.now))
    if not found:
        return {"job": None}
    return {
        "job": found[0],
        "ahead": await look.offload(lambda: _ahead_of(found[0], table, look.now)) if table else {},
        "dependents": await look.offload(lambda: [*filter(None, map(keys.waiting_id, holds.ties_of(view, id)))]),
        "outputs": await look.from_bucket(lambda: _outputs(look, found[0])) if found[0].attempts else None,
    }


def _ahead_of(job: Job, table: Jobs, now: float) -> dict[str, list[Share]]:
    """The jobs of its queue that are running, or have been pending for longer."""
    is_older = (table.columns["waited_from"] < job.submitted_at) | table.having("outcome", "running")
    ahead = Selection(table, is_older & table.having("queue", job.queue or DEFAULT_QUEUE), now, 1)
    return {column: [it for it in ahead.shares(column) if it.pending or it.running] for column in ("name", "submitter")}


class _Outputs(NamedTuple):
    ends: dict[int, str]  # by attempt
    commit: int  # the job's
    kept_until: float


async def _outputs(look: Look, job: Job) -> _Outputs:
    """Each read downloads it all, so a long one is not repeated soon."""
    before, now = look.before.get("outputs"), look.checkout.env.now()
    if isinstance(before, _Outputs) and before.commit == job.commit and now < before.kept_until:
        return before
    ends, size = dict[int, str](), 0
    async for part in look.db.jobs.logs(job.id):
        ends[part.attempt] = (ends.get(part.attempt, "") + part.text)[-_OUTPUT_CHARACTERS:]
        size += len(part.text)
    may_grow = any(attempt.outcome == "running" or attempt.is_output_late for attempt in job.attempts)
    return _Outputs(ends, job.commit, now + size / _OUTPUT_BYTES_PER_S if may_grow else math.inf)
