"""Open bugs in when jobs start, and in what order."""

import asyncio

import pytest
from jobs.job_world import Starts
from lease_stage import TTL, heartbeats, take
from open_bugs import expect, open_bug

from bucketlog_lab.simulation import virtual

HOUR_S, DAY_S = 3600, 86_400


@pytest.fixture
def starts():
    return Starts()


@open_bug("job-13", always_shows=False)
@virtual
async def test_a_first_heartbeat_that_is_deleted_at_once_gives_no_second_holder(world):
    a, b = await world.start("a"), await world.start("b")
    lease = await take(a)
    await asyncio.sleep(0.5)
    taking = asyncio.ensure_future(take(b, wait=3 * TTL))
    while not heartbeats(world):
        await asyncio.sleep(0.001)
    world.bucket.delete(*heartbeats(world))
    await taking
    expect(lease.is_lost, "the lease has two holders")
