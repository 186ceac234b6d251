"""A short-lived process that reads in order to write sends no request twice."""

import asyncio
import os

from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_in_a_quiet_log_one_read_of_head_serves_the_plan_and_the_write():
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await a.db.put("k", 1)
        await asyncio.sleep(10)
        before = world.bucket.count("GET", "head", "b")
        checkout_of(b.db).expect_a_write()
        assert (await b.db.jobs.submit("name")).created
        assert world.bucket.count("GET", "head", "b") - before == 1


@virtual
async def test_a_process_that_follows_sends_no_poll_just_before_that_read():
    with World() as world:
        await (await world.start("a", follow=False)).db.put("k", 1)
        await asyncio.sleep(10)
        for name in "bcdefg":  # each begins to poll at a random moment
            db = (await world.start(name)).db
            before = world.bucket.count("GET", "head", name)
            checkout_of(db).expect_a_write()
            await asyncio.sleep(0.25)  # as `lock` imports the supervisor
            assert (await db.jobs.submit("name")).created
            assert world.bucket.count("GET", "head", name) - before == 1


@virtual
async def test_a_large_head_does_not_keep_its_looks_from_overlapping():
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await a.db.put("k", os.urandom(20_000).hex())
        world.bucket.latency_s = 0.4
        checkout = checkout_of(b.db)
        assert len((await checkout.head()).encode()) > 20_000
        before = world.bucket.count("GET", "head", "b")
        for _ in range(3):
            checkout.poller.want_fresh(0)
            await asyncio.sleep(0.05)
        assert world.bucket.count("GET", "head", "b") - before == 3
