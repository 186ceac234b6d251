"""A pipeline, which is the jobs whose ids start alike and all that they wait for, on a timeline."""

from collections import Counter, defaultdict
from graphlib import CycleError, TopologicalSorter
from itertools import islice
from typing import NamedTuple

from bucketlog.jobs.ledger import ledger, listing
from bucketlog.jobs.model import Job, require_id_prefix
from bucketlog.local.view import LocalView
from bucketlog.ui.job_counts import Selection
from bucketlog.ui.look import Context, Look
from bucketlog.ui.views.jobs import explained

_RECENT_JOBS, _PIPELINES = 20_000, 50
_READ_JOBS, _DRAWN_JOBS = 5000, 300


class Bar(NamedTuple):
    kind: str  # "pending", or an attempt's outcome
    start: float
    end: float


async def pipelines(look: Look) -> Context:
    table = await look.jobs()

    def group() -> Context:
        recent = Selection(table, table.columns["is_current"], look.now, 1).ids("", 0, _RECENT_JOBS)
        sizes = Counter(id[: id.rfind("/") + 1] for id in recent)
        prefixes = islice((prefix for prefix, size in sizes.items() if prefix and size > 1), _PIPELINES)
        found: dict[str, list[Job]] = defaultdict(list)
        for prefix in prefixes:
            found[prefix] += (it.show(look.now) for it in islice(listing.entries(table.view, prefix), _DRAWN_JOBS))
        return {"pipelines": found, "most": _DRAWN_JOBS}

    return await look.offload(group)


async def pipeline(look: Look) -> Context:
    prefix, view = require_id_prefix(look.text("prefix")), await look.view()
    return await look.offload(lambda: _timeline(view, prefix, look.now))


def _timeline(view: LocalView, prefix: str, now: float) -> Context:
    jobs = {entry.id: entry.show(now) for entry in islice(listing.entries(view, prefix), _READ_JOBS)}
    newest = list(jobs.values())
    while newest and len(jobs) < _READ_JOBS:
        wanted = sorted({id for job in newest for id in job.after} - jobs.keys())[: _READ_JOBS - len(jobs)]
        newest = [entry.show(now) for entry in ledger.load_all(view, wanted)]
        jobs |= {job.id: job for job in newest}
    bars = {id: _bars(job, now) for id, job in jobs.items()}
    depths = _depths(jobs)
    path = _critical_path(jobs, {id: (bars[id][-1].end, depths[id]) for id in jobs})
    drawn = sorted(jobs, key=lambda id: (id not in path, jobs[id].state == "done"))[:_DRAWN_JOBS]
    return {
        "jobs": explained(view, sorted(drawn, key=lambda id: (depths[id], bars[id][0].end, id)), now),
        "states": Counter(job.state for job in jobs.values()),
        "is_whole": len(jobs) < _READ_JOBS,
        "bars": bars,
        "path": path,
        "start": min((job.submitted_at for job in jobs.values()), default=0),
        "end": max((each[-1].end for each in bars.values()), default=0),
    }


def _bars(job: Job, now: float) -> list[Bar]:
    bars, since = list[Bar](), job.submitted_at
    for attempt in job.attempts:
        ended = attempt.ended_at or max(now, attempt.started_at)
        bars += Bar("pending", since, attempt.started_at), Bar(attempt.outcome, attempt.started_at, ended)
        since = ended
    if job.state == "pending" or not bars:
        bars.append(Bar("pending", since, max(now, since) if job.state == "pending" else since))
    return bars


def _depths(jobs: dict[str, Job]) -> dict[str, int]:
    """How long a chain of jobs comes before each."""
    depths = dict.fromkeys(jobs, 0)
    after = {id: [other for other in job.after if other in jobs] for id, job in jobs.items()}
    try:
        for id in TopologicalSorter(after).static_order():
            depths[id] = max((depths[other] + 1 for other in after[id]), default=0)
    except CycleError:  # an id that was pruned and used again can make one
        pass
    return depths


def _critical_path(jobs: dict[str, Job], lateness: dict[str, tuple[float, int]]) -> list[str]:
    """From the job that ends last, back through the dependency that each waited for longest."""
    path, candidates = list[str](), list(jobs)
    while candidates:
        path.append(last := max(candidates, key=lateness.__getitem__))
        candidates = [id for id in jobs[last].after if id in jobs and lateness[id][1] < lateness[last][1]]
    return path[::-1]
