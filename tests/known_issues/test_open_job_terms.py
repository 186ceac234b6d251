"""Open bugs in how a job's limit, attempts and outages are counted."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

from jobs.job_world import apply_and_start
from on_demand.on_demand_stores import rows
from open_bugs import expect, open_bug, within

import bucketlog
from bucketlog_lab.simulation import virtual
from bucketlog_lab.store import Fault


@open_bug("tide-09")
@virtual
async def test_a_limit_takes_equal_numbers_for_one_group(world):
    started = []

    async def job(running):
        started.append(running.id)
        await asyncio.sleep(100)

    jobs = {"job": bucketlog.JobDefinition(function=job, limit=1, limit_by="shard")}
    db = (await apply_and_start(world, "a", jobs, concurrency=2)).db
    for shard in 1, 1.0:
        await db.jobs.submit("job", args={"shard": shard})
    assert await within(20, lambda: started)
    expect(not await within(20, lambda: len(started) > 1), "both run at once")


@open_bug("tide-05")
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
        expect(db.jobs.show("one").state == "done", "the outage failed it")


@open_bug("wake-01")
def test_runners_that_lack_a_library_leave_its_job_to_one_that_has_it(url, tmp_path):
    bucketlog.init(url, tmp_path)
    (tmp_path / "mailer.py").write_text("print('starting')\nimport a_library_that_is_missing\n")
    with bucketlog.open(tmp_path) as db:
        db.jobs.submit("job", "one")
        for _ in range(3):
            db.work({"job": bucketlog.JobDefinition(function="mailer:send")}, until_idle=True)
        expect(db.jobs.show("one").state == "pending", "they have used all of its attempts")
