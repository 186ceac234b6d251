"""Which way the bucket rounds its dates does not move a commit's time."""

import asyncio
from datetime import UTC, datetime, timedelta

import pytest

from bucketlog.cli.options import dated
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("rounded_by_s", [-0.9, 0.5, 0.99, 1.03])
@virtual
async def test_a_read_as_of_a_time_shows_the_write_just_before_it(rounded_by_s):
    with World() as world:
        world.bucket.clock_error_s = rounded_by_s
        a = await world.start("a", follow=False)
        await a.db.put("release", 1)
        await asyncio.sleep(0.1)
        between = datetime.fromtimestamp(a.env.wall_time(), UTC)
        await asyncio.sleep(0.1)
        await a.db.put("release", 2)
        async with a.db.view(at=between) as view:
            assert view.get("release").value == 1


@pytest.mark.parametrize("rounded_by_s", [-0.9, 0.9])
@virtual
async def test_a_span_of_times_ago_has_the_commit_within_it(rounded_by_s):
    with World() as world:
        world.bucket.clock_error_s = rounded_by_s
        a = await world.start("a", follow=False)
        saved = await a.db.put("release", 1)
        since, until = [await dated(a.db, timedelta(seconds=ago_s)) for ago_s in (0.8, 0)]
        assert [it.commit async for it in a.db.log(key="release", since=since, until=until)] == [saved.commit]
