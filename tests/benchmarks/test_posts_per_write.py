"""How many posts a machine's crowd of writers needs. Time here is virtual."""

import asyncio
from statistics import mean

import pytest
from support.crowds import front, note_objects, one_machines_crowd, s3_world, total, write

from bucketlog.writer.policy import timing
from bucketlog_lab.simulation import virtual


@pytest.fixture(autouse=True)
def small_crowds(monkeypatch):
    monkeypatch.setattr(timing, "_RINGING_CROWD", 4)
    monkeypatch.setattr(timing, "_CARRYING_CROWD", 4)


def test_a_machines_writers_share_their_posts_and_the_pace_allows_for_that():
    """Seeds need 157 posts on average, with a standard deviation of 6."""
    assert mean(map(posts_for_300_writes, range(6))) < 165


@virtual
async def posts_for_300_writes(seed):
    with s3_world(seed=seed) as world:
        nodes = await one_machines_crowd(world)
        objects = note_objects(world)
        writing = [node.spawn(write(node.db, 30)) for node in nodes]
        await asyncio.sleep(5)
        assert front(world).combining.carried_percent > 10
        await asyncio.gather(*writing)
        assert await total(world) == 300
        return len(objects)
