"""A transaction's fetches that keep moving, but outlast its timeout."""

import asyncio
import itertools

import pytest
from support.on_demand_stores import TUNING, on_demand, scanned, varied_store

from bucketlog import Unavailable
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

READS = {
    "get": lambda tx: [tx.get("k/0010")],
    "get_many": lambda tx: tx.get_many(["k/0010", "k/0300", "k/0700"]),
    "scan": lambda tx: list(tx.scan("k/001")),
}


def slow_down_fetches(world, node):
    world.bucket.inject("drip_body", "GET", "lineages/", client=node.name, seconds=4.6, when=lambda it: "/parts/" in it)


@pytest.mark.parametrize("read", READS)
@virtual
async def test_one_slow_read_does_not_fail_a_jobs_transaction(read):
    async def job(_):
        slow_down_fetches(world, node)
        await node.db.transact(lambda tx: tx.put("seen", len(READS[read](tx))))

    with World(tuning=TUNING) as world:
        await varied_store(world)
        node = await on_demand(world, timeout=5)
        await node.db.jobs.submit("job", "one")
        await node.run(node.db.work({"job": job}, ttl=3, until_idle=True))
        assert (await node.db.jobs.show("one")).state == "done"


@virtual
async def test_a_transaction_that_keeps_missing_other_records_gives_up():
    with World(tuning=TUNING) as world:
        keys = itertools.cycle(key for key, *_ in (await scanned((await varied_store(world)).db, "k/"))[::17])
        slow_down_fetches(world, node := await on_demand(world, timeout=5))
        began_at = true_time()
        with pytest.raises(Unavailable, match="still missing"):
            await node.run(node.db.transact(lambda tx: tx.get(next(keys))))
        assert true_time() - began_at < 15  # one fetch, of three requests


@virtual
async def test_a_function_that_outlasts_the_timeout_before_its_read_gets_the_record():
    async def function(tx):
        await asyncio.sleep(6)
        return tx.get("k/0010").exists

    with World(tuning=TUNING) as world:
        await varied_store(world)
        node = await on_demand(world, timeout=5)
        assert (await node.run(node.db.transact(function))).value
