"""A catch-up ends when it gets nowhere, and goes on through trouble that passes."""

import asyncio
import errno
from contextlib import aclosing

import pytest
from support.upkeep import ON_REQUEST, bulk_import, fill, head_of, joined_records, records, until

from bucketlog import DiskError, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.bucket import client
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


async def with_parts_and_segments(world):
    a = await world.start("a", follow=False)
    await fill(a.db, 60)
    await a.db.snapshot()
    await fill(a.db, 60)
    return a


@pytest.mark.parametrize("options", [{}, {"limit_download": 100}], ids=["full speed", "limited"])
@pytest.mark.parametrize("fault", ["deleted", "missing", "internal", "denied"])
@virtual
async def test_a_restore_that_cannot_get_one_object_ends(fault, options, monkeypatch):
    monkeypatch.setattr(client, "_REMEMBERED_KEYS", 2)  # as with a very long log
    with World(tuning=ON_REQUEST) as world:
        await with_parts_and_segments(world)
        key = head_of(world).index.segments[-3].key
        world.bucket.delete(key) if fault == "deleted" else world.bucket.inject(fault, "GET", key)
        world.bucket.inject("latency", "GET", key, seconds=1)  # so that each try first finds the parts
        with pytest.raises(Unavailable):
            async with asyncio.timeout(200):
                await world.machine("b").new_node().join(**options)


@virtual
async def test_false_404s_do_not_send_a_restore_back_to_its_snapshot():
    with World(tuning=ON_REQUEST) as world:
        a = await with_parts_and_segments(world)
        manifest = head_of(world).index.snapshots[-1].key
        before = world.bucket.count("GET", manifest)
        fault = world.bucket.inject("missing", "GET", "lineages/", probability=0.5, when=lambda key: key != manifest)
        assert await joined_records(world) == await records(a.db)
        assert fault.fired > 10 and world.bucket.count("GET", manifest) == before + 1


def lack_descriptors(node, monkeypatch):
    """As when the first thread is started, or a module is loaded. Gives the list of failures."""
    failures = []

    async def offload(_):
        failures.append(OSError(errno.EMFILE, "Too many open files"))
        raise failures[-1]

    monkeypatch.setattr(node.env, "offload", offload)
    return failures


@virtual
async def test_a_follower_that_was_short_of_descriptors_compacts_again(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b")
        with monkeypatch.context() as shortage:
            failures = lack_descriptors(b, shortage)
            while not failures:
                await fill(a.db, 1)
                await asyncio.sleep(1)
        await asyncio.sleep(60)
        await fill(a.db, 1)
        await until(lambda: not checkout_of(b.db)._local.needs_compacting())


@virtual
async def test_a_wait_that_meets_a_shortage_of_descriptors_is_told_and_the_follower_goes_on(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b")
        with monkeypatch.context() as shortage:
            lack_descriptors(b, shortage)
            waiting = b.spawn(b.db.sync(to=1))
            await bulk_import(a.db, {"k": 1})
            with pytest.raises(DiskError, match="Too many open files"):
                await waiting
        await until(lambda: b.db.position.commit == 1)


@pytest.mark.parametrize("call", ["sync", "follow", "watch", "job"])
@virtual
async def test_a_database_that_does_not_follow_polls_only_while_a_call_waits(call):
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await a.db.jobs.submit("job", "one")

        async def second(stream):
            async with aclosing(stream):
                await anext(stream), await anext(stream)

        calls = {
            "sync": lambda: b.db.sync(to=3),
            "follow": lambda: second(b.db.follow()),
            "watch": lambda: second(b.db.watch(after=1)),
            "job": lambda: b.db.jobs.wait("one"),
        }
        waiting = b.spawn(calls[call]())
        for write in lambda: a.db.put("k", 1), lambda: a.db.put("k", 2), lambda: a.db.jobs.cancel("one"):
            await asyncio.sleep(3)
            await write()
        await asyncio.wait_for(waiting, 2)
        await asyncio.sleep(1)
        polls = world.bucket.count("GET", "head", b.name)
        await asyncio.sleep(120)
        assert world.bucket.count("GET", "head", b.name) == polls > 0


@pytest.mark.parametrize("seed", [0, 4])
@virtual
async def test_moves_fail_no_write_of_checkouts_that_share_a_machine(seed):
    """What the machine shares is gone for a moment whenever a process changes place."""
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        mover = await world.start("mover")
        for n in range(1, 4):
            world.machine(f"w{n}").beside(world.machine("w0"))
        nodes, is_done = [await world.start(f"w{n % 4}") for n in range(16)], False

        async def write(node):
            while not is_done:
                await node.db.put(node.name, 1)
                await asyncio.sleep(node.env.random.random() * 0.2)

        writers = [node.spawn(write(node)) for node in nodes]
        for n in range(4):
            await asyncio.sleep(2)
            await mover.run(mover.db.move(f"s3://virtual/place{n}"))
        is_done = True
        await asyncio.gather(*writers)
        assert len(await records(mover.db)) == len(nodes)
