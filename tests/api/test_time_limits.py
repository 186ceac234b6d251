"""A call keeps to its time limit under faults, however many steps it has."""

import asyncio

import pytest
from support.busy_transactions import summing_up

from bucketlog import Error, Unavailable
from bucketlog.leases import grants
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@virtual
async def test_a_transaction_waits_for_the_bucket_for_one_timeout_in_all(world):
    a = await world.start("a", follow=False, timeout=20)
    world.bucket.inject("unsent", "PUT")
    asyncio.get_running_loop().call_later(14, world.bucket.heal, world.bucket.inject("unsent", "GET"))
    began_at = true_time()
    with pytest.raises(Error):
        await a.run(a.db.transact(summing_up(["n"], 0)))
    assert true_time() - began_at < 23


@pytest.mark.parametrize("wait", [lambda db: db.jobs.wait("one", 1), lambda db: db.lease("x", wait=1).__aenter__()])
@virtual
async def test_a_wait_keeps_to_its_limit_in_an_outage(world, wait):
    a = await world.start("a", follow=False)
    world.bucket.inject("outage")
    began_at = true_time()
    with pytest.raises(Unavailable):
        await a.run(wait(a.db))
    assert true_time() - began_at < 6


@pytest.mark.parametrize("trip_s", [2, 3.5])
@virtual
async def test_a_short_wait_gets_a_free_lease_from_a_slow_bucket(world, trip_s):
    a = await world.start("a", follow=False)
    world.bucket.distances_s["a"] = trip_s
    async with a.db.lease("x", ttl=120, wait=1):
        pass


@virtual
async def test_a_short_wait_does_not_abandon_a_grant_that_it_has_sent(world):
    def refuse_once_granted(key, _):
        if key == "head":
            world.bucket.on_write = None
            asyncio.get_running_loop().call_later(12, world.bucket.heal, world.bucket.inject("slow_down"))

    a = await world.start("a", follow=False)
    await a.db.put("k", 1)
    world.bucket.on_write = refuse_once_granted
    world.bucket.inject("lost_reply", "PUT", "head", count=1)
    async with a.db.lease("x", ttl=120, wait=1):
        pass


@virtual
async def test_a_short_wait_is_kept_if_an_outage_begins_just_before_its_grant_is_sent(world, monkeypatch):
    def begin_outage(*args):
        world.bucket.inject("outage")
        return granting(*args)

    a, granting = await world.start("a", follow=False), grants.granting
    monkeypatch.setattr(grants, "granting", begin_outage)
    began_at = true_time()
    with pytest.raises(Unavailable):
        async with a.db.lease("x", ttl=120, wait=1):
            pass
    assert true_time() - began_at < 10
