"""A large upload gives up in time if the bucket has stopped writing, but not if it is only slow."""

import asyncio

import pytest
from support.slow_uploads import BODY, ProxiedLink, seconds_to_give_up

from bucketlog.api.database import checkout_of
from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Fetched, Hint, Stored, Unknown
from bucketlog.protocol.names import SPOT_CHECK
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.environment import VirtualEnvironment
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("timeout_s", [10, 30, 60])
@virtual
async def test_a_large_put_keeps_to_its_timeout_if_only_reads_are_answered(timeout_s):
    with World() as world:
        assert timeout_s <= await seconds_to_give_up(world, timeout_s) < timeout_s + 2


@pytest.mark.parametrize(("fault", "options"), [("latency", {"seconds": 18}), ("hang", {"count": 3})])
@virtual
async def test_a_slow_upload_goes_on_if_any_small_write_is_answered_in_time(fault, options):
    with World() as world:
        client = checkout_of((await world.start("a", follow=False)).db).client
        world.bucket.inject("slow_reply", "PUT", "lineages/", seconds=50)
        probes = world.bucket.inject(fault, "PUT", SPOT_CHECK, **options)
        await client.create("lineages/large", BODY)
        assert probes.fired and world.bucket.objects["lineages/large"].body == BODY


class Tunnel(ProxiedLink):
    """Every request waits behind the bodies that were sent before it."""

    async def _in_turn(self, reply, timeout_s):
        await asyncio.sleep(min(timeout_s, takes_s := max(0, self._free_at - true_time()) + 0.2))
        return reply if takes_s < timeout_s else Unknown(Hint.FAILED, "timed out", is_timeout=True)

    async def put(self, key, body, replaces, timeout_s):
        if key == SPOT_CHECK:
            return await self._in_turn(Stored("etag"), timeout_s)
        return await super().put(key, body, replaces, timeout_s)

    async def get(self, key, length, timeout_s):
        return await self._in_turn(Fetched(b"x", "etag", 1), timeout_s)


@pytest.mark.parametrize("takes_s", [6, 12, 20, 30])
@virtual
async def test_an_upload_that_holds_up_all_other_requests_gets_through(takes_s):
    link = Tunnel(2 * len(BODY) / takes_s)
    await BucketClient(link, VirtualEnvironment(), 30).create("large", 2 * BODY)
    assert link.sent <= 3
