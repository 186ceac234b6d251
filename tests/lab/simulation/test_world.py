import asyncio
import fcntl
import os

import pytest

from bucketlog.local.disk import try_lock
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_write_sent_before_a_crash_reaches_the_others():
    with World() as world:
        a, b = await world.start("a"), await world.start("b", max_staleness=0)
        hold = world.bucket.inject("hold", "PUT", "head", client="a")
        a.spawn(a.db.put("k", 1))
        await hold.reached()
        a.crash()
        assert not (await b.db.get("k")).exists
        hold.release()
        assert (await b.db.get("k")).value == 1
        assert (await (await world.start("a", max_staleness=0)).db.get("k")).value == 1


@virtual
async def test_a_frozen_machine_sends_nothing_and_loses_the_time():
    with World() as world:
        a = await world.start("a")
        a.machine.freeze()
        now, requests = a.env.now(), world.bucket.count()
        await asyncio.sleep(100)
        a.machine.thaw()
        assert (a.env.now(), world.bucket.count()) == (pytest.approx(now), requests)


@virtual
async def test_a_crash_frees_file_locks():
    with World() as world:
        node, path = world.machine("a").new_node(), world.folder / "lock"

        async def hold():
            lock = try_lock(path, create=True)
            await asyncio.sleep(100)
            lock.close()

        node.spawn(hold())
        await asyncio.sleep(1)
        assert try_lock(path) is None
        node.crash()
        assert try_lock(path) is not None


def test_worlds_inside_each_other_leave_no_patch_behind():
    @virtual
    async def nested():
        with World(), World(1):
            pass

    real = fcntl.flock, os.fsync
    nested()
    assert (fcntl.flock, os.fsync) == real
