"""How long a posted write takes. Time here is virtual."""

import asyncio
import itertools
from statistics import median

import pytest
from support.counted_reads import counted_as_large, times_of
from support.posters import beside_a_combiner, posters_on_a_quick_server, timed_put

from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_far_writer_spends_no_trip_on_the_spare():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        _, poster = await beside_a_combiner(world)
        assert median([await timed_put(poster) for _ in range(7)]) < 0.5  # with that trip it takes 0.6 s


@pytest.fixture
def world():
    with World() as world:
        yield world


@virtual
async def test_posted_writes_on_a_quick_server_do_not_wait_as_if_its_spares_were_slow(world):
    posters = await posters_on_a_quick_server(world)
    assert median(itertools.chain(*posters.values())) < 0.1


@virtual
async def test_a_busy_logs_writers_do_not_ring_and_are_heard_promptly_even_as_it_falls_quiet():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes, waits_s = [await counted_as_large(world), *[await world.start(f"w{n}") for n in range(14)]], []

        async def write(node, count):
            for number in range(count):
                began, ended = await times_of(node.db.put(node.name, number))
                waits_s.append(ended - began)

        await asyncio.gather(*(node.run(write(node, 5)) for node in nodes))
        waits_s.clear()
        rings = world.bucket.count("PUT", "inbox/bell")
        await asyncio.gather(*(node.run(write(node, 15 + n // 2)) for n, node in enumerate(nodes)))
        assert world.bucket.count("PUT", "inbox/bell") - rings < len(waits_s) / 4 and max(waits_s) < 1.2
