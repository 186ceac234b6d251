"""The page's table of jobs follows the ledger, and its totals and plots add up."""

import asyncio
import math
import random
from collections import Counter

import pytest

from bucketlog import JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog.errors import Conflict
from bucketlog.jobs.ledger import keys
from bucketlog.local.view import LocalView
from bucketlog.queries import parallel
from bucketlog.tuning import Tuning
from bucketlog.ui import job_table
from bucketlog.ui.job_counts import Selection
from bucketlog.ui.job_table import FAILURES, STATES, JobTable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def work(job):
    await asyncio.sleep(job.args["seconds"])
    if job.args["fails"]:
        raise ValueError


async def read_both(db, table):
    """At one commit, since this checkout does not follow the log."""
    await db.sync()
    jobs = await table.current()
    return Selection(jobs, jobs.columns["is_current"], checkout_of(db).clock.time(), 3600), await db.jobs.list()


@pytest.mark.parametrize("on_demand", [False, True])
@virtual
async def test_it_agrees_with_the_ledger_through_every_change(on_demand, monkeypatch):
    monkeypatch.setattr(job_table, "_MOST_OUTDATED_ROWS", 60)
    with World() as world:
        rng, admin, runner = random.Random(1), await world.start("admin"), await world.start("runner")
        functions = {"a": JobDefinition(function=work, retries=1, limit=1), "b": JobDefinition(function=work)}
        runner.spawn(runner.db.work(functions, concurrency=2))
        viewer = world.machine("viewer").new_node()
        await viewer.run(viewer.join(on_demand=on_demand))
        await viewer.run(viewer.open(follow=False, max_staleness=None))
        table, seen = JobTable(checkout_of(viewer.db)), set()
        for step in range(80):
            args, jobs = {"seconds": rng.randrange(12), "fails": rng.random() < 0.3}, admin.db.jobs
            await admin.run(jobs.submit(rng.choice("aabbc"), f"j{step}", args, queue=rng.choice([None, None, "q"])))
            try:
                await admin.run(rng.choice([jobs.cancel, jobs.retry, jobs.delete])(f"j{rng.randrange(step + 20)}"))
            except Conflict:
                seen.add("refused")
            if step % 30 == 29:
                await admin.run(admin.db.snapshot() if step < 30 else admin.db.rewind(admin.db.position.commit - 3))
            await asyncio.sleep(rng.random() * 4)
            chosen, listed = await viewer.run(read_both(viewer.db, table))
            assert chosen.states() == {state: sum(job.state == state for job in listed) for state in STATES}
            for state in STATES:
                assert set(chosen.ids(state, 0, 100)) == {job.id for job in listed if job.state == state}
            assert chosen.ids("", 0, 5) + chosen.ids("", 5, 100) == chosen.ids("", 0, 100)
            pending = Counter(job.queue or "default" for job in listed if job.state == "pending")
            assert {it.label: it.pending for it in chosen.shares("queue") if it.pending} == pending
            failed = sum(attempt.outcome in FAILURES for job in listed for attempt in job.attempts)
            assert sum(it.failed for it in chosen.shares("runner")) == failed
            assert sum(map(sum, chosen.failures().values())) == failed
            assert sum(series[-1] for series in chosen.depth().values()) == pending.total()
            seen |= {job.state for job in listed}
        assert seen >= {"pending", "running", "done", "failed", "cancelled"}


@virtual
async def test_workers_read_it_and_a_wait_counts_from_the_last_attempt_or_retry(monkeypatch):
    with World(tuning=Tuning(shared_pass_records=0, block_records=4)) as world:
        db, functions = (await world.start("admin")).db, {"a": JobDefinition(function=work, retries=1, backoff=7)}
        await db.jobs.submit("a", "é", {"seconds": 20, "fails": True})
        await db.work(functions, until_idle=True)
        await asyncio.sleep(100)
        await db.jobs.retry("é")
        await db.commit(submit=[{"name": "b", "id": f"j{number:03}"} for number in range(600)])
        await db.snapshot(full=True)
        await asyncio.sleep(50)
        await db.jobs.cancel("j007")
        monkeypatch.setattr(parallel, "worker_count", lambda: 2)
        monkeypatch.setattr(LocalView, "batches", without_jobs(LocalView.batches))
        table = await JobTable(checkout_of((await world.start("viewer")).db)).current()
        assert table.ids == [f"j{number:03}" for number in range(600)] + ["é"] * 3
        began, ended = (table.columns[name][[7, -3, -2, -1]] for name in ("waited_from", "waited_to"))
        assert (ended - began)[:3] == pytest.approx([50, 0, 9], abs=3) and ended[3] == math.inf
        assert began[3] - ended[2] == pytest.approx(120, abs=3)


def without_jobs(batches):
    def refusing(view, start, *rest):
        assert not start.startswith(keys.JOB), "A worker failed, and left its share to this process."
        return batches(view, start, *rest)

    return refusing
