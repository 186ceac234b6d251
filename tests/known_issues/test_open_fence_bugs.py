"""Open bugs in which work is fenced by too few leases, or by too many."""

import asyncio
import threading
from contextlib import suppress

import pytest
from open_bugs import expect, open_bug

import bucketlog
from bucketlog_lab.simulation import virtual


@open_bug("loss-06")
@virtual
async def test_a_worker_that_is_fed_through_a_queue_saves_nothing_once_the_lease_is_lost(world):
    a, b, queue = await world.start("a"), await world.start("b", max_staleness=0), asyncio.Queue()

    async def work():
        value = await queue.get()
        await asyncio.sleep(120)
        with suppress(bucketlog.LeaseLost):
            await a.db.put("site", value)

    async def hold():
        async with a.db.lease("deploy") as lease:
            queue.put_nowait("old")
            world.bucket.inject("outage", client="a")
            await lease.lost()

    worker = a.spawn(work())
    with pytest.raises(bucketlog.LeaseLost):
        await a.run(hold())
    world.bucket.heal()

    async def take_over():
        async with b.db.lease("deploy", wait=60):
            await b.db.put("site", "new")
            await worker
            return (await b.db.get("site")).value

    expect(await b.run(take_over()) == "new", "the first holder's work overwrote the second's")


@open_bug("job-30", always_shows=False)
def test_cancelling_one_job_does_not_refuse_the_writes_of_anothers_thread(cli):
    started, ended, refusals = threading.Barrier(2, timeout=120), threading.Event(), []

    def idle(_):
        started.wait()
        ended.wait(120)

    def write():
        try:
            db.put("k", 1)
        except bucketlog.LeaseLost as refusal:
            refusals.append(refusal)

    def load(_):
        started.wait()
        db.jobs.cancel("idle")
        (thread := threading.Thread(target=write)).start()
        thread.join()
        ended.set()

    with bucketlog.open(cli.folder) as db:
        db.commit(submit=[{"name": name, "id": name} for name in ("idle", "load")])
        db.work({"idle": idle, "load": load}, concurrency=2, until_idle=True)
    assert ended.is_set()
    expect(not refusals, repr(refusals))
