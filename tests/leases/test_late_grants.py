"""A wait with no limit, whose grant is heard of too late to use."""

import math

import pytest
from support.lease_stage import TTL, checkout_of, open_names

from bucketlog import Unavailable
from bucketlog.leases.acquire import acquire
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


def delay_grants(world, count):
    world.bucket.inject("outage", prefix="leases/")
    world.bucket.inject("drip_body", "PUT", "head", seconds=TTL - 2.5, count=count)


@virtual
async def test_a_wait_with_no_limit_goes_on_after_a_late_grant():
    with World() as world:
        a = await world.start("a", timeout=100)
        delay_grants(world, 1)
        lease = await a.run(acquire(checkout_of(a), "lock/x", TTL, math.inf))
        lease.check()
        assert await open_names(a) == ["lock/x"]


@virtual
async def test_it_ends_with_the_timeout_if_every_grant_is_late():
    with World() as world:
        a = await world.start("a", timeout=100)
        delay_grants(world, None)
        began_at = true_time()
        with pytest.raises(Unavailable, match="too late"):
            await a.run(acquire(checkout_of(a), "lock/x", TTL, math.inf))
        assert 100 < true_time() - began_at < 100 + 5 * TTL
