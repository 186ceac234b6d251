"""A crowd's combiner has a deputy, whose first round decides all that is waiting. Time here is virtual."""

import asyncio

import pytest
from support.crowds import front, note_heads, s3_world, the_combiner, total, write

from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.writer.policy import timing
from bucketlog_lab.simulation import virtual

WRITERS = 16


@pytest.fixture(autouse=True)
def small_crowds(monkeypatch):
    monkeypatch.setattr(timing, "_RINGING_CROWD", 4)


def id_of(node):
    return checkout_of(node.db)._committer.writer.machine.id


async def a_crowd(world):
    """Its writers' tasks, which give the longest wait after the start; its combiner; and its deputy."""
    nodes = [await world.start(f"m{n}") for n in range(WRITERS)]

    async def settle_and_write(db):
        await write(db, 4)
        return await write(db, 26)

    writing = {node: node.spawn(settle_and_write(node.db)) for node in nodes}
    await asyncio.sleep(2.5)
    [deputy] = [node for node in nodes if id_of(node) == front(world).combining.deputy]
    return writing, await the_combiner(nodes), deputy


@pytest.mark.parametrize("fault", ["crash", "pause", "listings hang"])
@virtual
async def test_the_deputy_takes_over_with_a_round_that_decides_the_crowd(fault):
    with s3_world() as world:
        writing, combiner, deputy = await a_crowd(world)
        (heads := note_heads(world)).append(front(world))
        if fault == "listings hang":
            world.bucket.inject("hang", "LIST", names.INBOX, client=combiner.name)
        else:
            getattr(combiner, fault)()
        del writing[combiner]
        assert max(await asyncio.gather(*writing.values())) < 1.2
        at = next(at for at, header in enumerate(heads) if header.combining.combiner not in (b"", id_of(combiner)))
        assert heads[at].combining.combiner == id_of(deputy)
        assert heads[at].position.commit - heads[at - 1].position.commit == WRITERS - 1


@virtual
async def test_the_next_in_line_takes_over_if_the_deputy_has_died_too():
    with s3_world() as world:
        writing, *dead = await a_crowd(world)
        for node in dead:
            node.crash()
            del writing[node]
        assert max(await asyncio.gather(*writing.values())) < 1.5


@virtual
async def test_a_deputy_leaves_a_living_combiner_alone_and_stops_with_the_crowd():
    with s3_world() as world:
        writing, combiner, deputy = await a_crowd(world)
        heads, swaps = note_heads(world), world.bucket.count("PUT", names.HEAD, deputy.name)
        await asyncio.gather(*writing.values())
        await asyncio.sleep(2)
        assert {header.combining.combiner for header in heads} == {id_of(combiner)} and not heads[-1].combining.deputy
        assert world.bucket.count("PUT", names.HEAD, deputy.name) == swaps
        assert not world.bucket.count("DELETE", names.INBOX, deputy.name)
        listings = world.bucket.count("LIST", names.INBOX, deputy.name)
        await asyncio.sleep(5)
        assert 0 < listings == world.bucket.count("LIST", names.INBOX, deputy.name)
        assert await total(world) == 30 * WRITERS


@virtual
async def test_a_deputy_that_outlives_the_whole_crowd_comes_to_rest():
    with s3_world() as world:
        writing, _, deputy = await a_crowd(world)
        writing.pop(deputy).cancel()
        await asyncio.sleep(1)
        for node in writing:
            node.crash()
        await asyncio.sleep(15)
        requests = world.bucket.count(None, names.INBOX)
        await asyncio.sleep(5)
        assert world.bucket.count(None, names.INBOX) == requests
