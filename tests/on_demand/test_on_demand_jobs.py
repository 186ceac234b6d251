"""A runner on demand holds no job's record until it needs it."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from support.on_demand_stores import TUNING, fetches, is_fetch, on_demand, rows
from support.upkeep import bulk_import

import bucketlog
from bucketlog import JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog.jobs.runner.board import Board
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World
from bucketlog_lab.store import Fault

LARGE_LEDGER = replace(TUNING, layer_log_bytes=10_000, job_prune_interval_s=600)


async def note(job):
    return {"put": {f"done/{job.id}": 1}}


async def store_with_jobs(world, *jobs):
    """They lie in a base, among many that no runner can do."""
    full = await world.start("full")
    others = [{"name": "other", "id": f"{id}-other", "args": args} for id, args in rows("", range(1000)).items()]
    await full.db.commit(submit=[*others, *({"name": "note"} | job for job in jobs)])
    await full.db.jobs.cancel_many(name="other")
    await full.db.snapshot(full=True)
    return full


def work(node, job=note, **options):
    return asyncio.wait_for(node.spawn(node.db.work({"note": job}, ttl=5, **options)), 300)


async def messages(db, after):
    return [commit.message async for commit in db.log(after=after, system=True)]


@virtual
async def test_one_job_takes_a_few_fetches_and_leaves_the_line_as_it_ends():
    with World(tuning=LARGE_LEDGER) as world:
        full = await store_with_jobs(world, {"id": "0500"})
        runner, commit = await on_demand(world), full.db.position.commit
        joined = fetches(world, runner)
        assert (await work(runner, max_jobs=1)).done == 1
        assert fetches(world, runner) - joined <= 3
        assert (await messages(full.db, commit))[-3:] == ["runner is free", "start job 0500", "job 0500: done"]


@virtual
async def test_a_runner_that_stays_prunes_a_large_ledger_if_nobody_else_does():
    with World(tuning=LARGE_LEDGER) as world:
        full = await store_with_jobs(world, {"id": "0500", "delay": 30})
        commit = full.db.position.commit
        await work(await on_demand(world), until_idle=True)
        assert "prune the job ledger" in await messages(full.db, commit)


@pytest.mark.parametrize("failing", [0, 0.4])
@pytest.mark.parametrize("limit", [None, 1])
@virtual
async def test_dependencies_delays_and_limits_hold(limit, failing):
    async def logged(job):
        ran.append(job.id)
        return {"submit": [{"name": "note", "id": "0950"}]} if job.id == "0900" else None

    middle, ran = [f"0{n}00" for n in range(2, 8)], []
    jobs = [{"id": "0100", "delay": 3}, *({"id": id, "after": ["0100"]} for id in middle)]
    with World(tuning=LARGE_LEDGER) as world:
        await store_with_jobs(world, *jobs, {"id": "0900", "after": middle})
        runner = await on_demand(world)
        world.bucket.inject("internal", "GET", when=is_fetch, probability=failing)
        await work(runner, JobDefinition(function=logged, limit=limit), until_idle=True, concurrency=2)
        assert [ran[0], *sorted(ran[1:-2]), *ran[-2:]] == ["0100", *middle, "0900", "0950"]


@virtual
async def test_a_runner_that_cannot_fetch_a_job_is_not_idle():
    with World(tuning=LARGE_LEDGER) as world:
        await store_with_jobs(world, {"id": "0100"}, {"id": "0900", "after": ["0100"]})
        runner = await on_demand(world)
        world.bucket.inject("internal", "GET", when=is_fetch)
        asyncio.get_running_loop().call_later(100, world.bucket.heal)
        assert (await work(runner, until_idle=True)).done == 2


@virtual
async def test_a_cancellation_that_arrives_in_a_snapshot_stops_the_job():
    async def endless(job):
        started.set()
        await asyncio.sleep(1e6)

    with World(tuning=LARGE_LEDGER) as world:
        full, started = await store_with_jobs(world, {"id": "0500"}), asyncio.Event()
        runner = await on_demand(world)
        working = asyncio.ensure_future(work(runner, endless, max_jobs=1))
        await started.wait()
        deaf = world.bucket.inject("internal", "GET", "head", client=runner.name)
        await full.db.jobs.cancel("0500")
        await full.db.gc(keep_history=0)
        world.bucket.heal(deaf)
        assert (await working).cancelled == 1


@virtual
async def test_it_takes_over_from_a_dead_runner():
    async def die(job):
        asyncio.get_running_loop().call_soon(died.set)
        await asyncio.sleep(1e6)

    with World(tuning=LARGE_LEDGER) as world:
        full, died = await store_with_jobs(world, {"id": "0500"}), asyncio.Event()
        (dead := await on_demand(world, "dead")).spawn(dead.db.work({"note": die}, ttl=5))
        await died.wait()
        dead.crash()
        await full.db.snapshot(full=True)
        assert (await work(await on_demand(world), until_idle=True)).done == 1
        await full.db.sync()
        assert [each.outcome for each in (await full.db.jobs.show("0500")).attempts] == ["lost", "done"]


@virtual
async def test_many_submissions_are_checked_against_the_ledger_together():
    with World(tuning=LARGE_LEDGER) as world:
        full = await store_with_jobs(world, {"id": "0500"})
        runner, began_at = await on_demand(world), true_time()
        await runner.run(runner.db.commit(submit=[{"name": "note", "id": f"{n:04d}"} for n in range(0, 1000, 10)]))
        assert true_time() - began_at < 1
        await full.db.sync()
        assert len(await full.db.jobs.list(name="note")) == 100


@virtual
async def test_it_submits_and_runs_scheduled_jobs():
    with World(tuning=LARGE_LEDGER) as world:
        await store_with_jobs(world)
        runner, job = await on_demand(world), JobDefinition(function=note, schedule="* * * * *", overlap="skip")
        await runner.run(runner.db.apply({"note": job}))
        assert (await work(runner, job, max_jobs=2)).done == 2


@virtual
async def test_batches_that_it_does_not_fetch_do_not_make_it_read_the_board_again(monkeypatch):
    with World(tuning=LARGE_LEDGER) as world:
        full = await store_with_jobs(world)
        runner = await on_demand(world)
        working = asyncio.ensure_future(work(runner, max_jobs=1))
        await asyncio.sleep(2)
        monkeypatch.delattr(Board, "_load")
        await full.db.commit(put=rows("batch/", range(600)))
        await runner.run(checkout_of(runner.db).sync())
        await full.db.jobs.submit("note")
        assert (await working).done == 1


@virtual
async def test_a_transaction_that_filters_can_submit_a_job():
    def submit(transaction):
        assert not transaction.scan("done/", where=[("ok", "==", True)])
        transaction.submit("note", id="0500")

    with World(tuning=LARGE_LEDGER) as world:
        await store_with_jobs(world)
        runner = await on_demand(world)
        await runner.db.transact(submit)
        assert (await runner.db.jobs.show("0500")).state == "pending"


@virtual
async def test_a_brief_runner_prunes_a_large_ledger_once_nobody_else_has_come():
    with World(tuning=LARGE_LEDGER) as world:
        full = await store_with_jobs(world, {"id": "0500"}, {"id": "0501"})
        commit = full.db.position.commit
        await work(await on_demand(world, name="first"), max_jobs=1)
        await asyncio.sleep(LARGE_LEDGER.job_prune_interval_s + 5)
        await work(await on_demand(world, name="second"), max_jobs=1)
        assert "prune the job ledger" in await messages(full.db, commit)


def test_an_outage_fails_no_job_whose_pool_reads_on_demand(store, url, tmp_path):
    bucketlog.init(url, tmp_path / "full")
    with bucketlog.open(tmp_path / "full", follow=False) as db:
        db.commit(put=rows("k/", range(9000)), submit=[{"name": "job", "id": "one"}])
        db.snapshot(full=True)
    bucketlog.join(url, tmp_path / "runner", on_demand=True)

    def job(_):
        store.set_faults([Fault("outage")])
        (healing := threading.Timer(20, store.clear_faults)).start()
        try:
            with ThreadPoolExecutor() as pool:
                pool.submit(db.get, "k/5000").result()
        finally:
            healing.cancel()
            store.clear_faults()

    with bucketlog.open(tmp_path / "runner", timeout=8) as db:
        db.work({"job": job}, max_jobs=1)
        assert db.jobs.show("one").state == "done"


@pytest.mark.parametrize("way_out", ["mended", "cancelled"])
@virtual
async def test_a_result_that_needs_a_lost_file_waits_and_says_so(caplog, way_out):
    async def adds(_):
        for key in world.bucket.keys("lineages/"):
            if "/parts/" in key:
                world.bucket.delete(key)
        return {"put": {"k/0500": "new"}}

    with World(tuning=TUNING) as world:
        await bulk_import((full := await world.start("full")).db, rows("k/", range(4000)))
        await full.db.jobs.submit("adds", "one")
        (runner := await on_demand(world)).spawn(runner.db.work({"adds": adds}, ttl=6))
        await asyncio.sleep(600)
        assert (await full.db.jobs.show("one")).state == "running" and "is not saved yet" in caplog.text
        await (full.db.snapshot(full=True) if way_out == "mended" else full.db.jobs.cancel("one"))
        await asyncio.sleep(120)
        attempts = (await full.db.jobs.show("one")).attempts
        assert [attempt.outcome for attempt in attempts] == ["done" if way_out == "mended" else way_out]
