"""A forked child keeps no erased value in the checkout."""

import asyncio
import os
import signal
from contextlib import contextmanager

import pytest
from support.erasures import SECRET, erase, files_with_secret
from support.lease_stage import checkout_of
from support.lost_heads import idle
from support.upkeep import ON_REQUEST

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@contextmanager
def idle_child():
    if not (child := os.fork()):
        try:
            os.kill(os.getpid(), signal.SIGSTOP)
        finally:
            os._exit(0)
    try:
        os.waitpid(child, os.WUNTRACED)
        yield
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


@virtual
async def test_a_child_that_is_forked_while_tables_are_in_use_keeps_no_erased_value(world):
    world.tuning = ON_REQUEST
    [a] = await idle(world, "a")
    await a.db.commit(put={"token": SECRET, "other": 1})
    await a.db.snapshot()
    [b] = await idle(world, "b")
    assert files_with_secret(b.machine.path)
    in_use = checkout_of(b).local.view()  # stands for the frames of a thread that is writing
    with idle_child():
        del in_use
        await erase(a.db)
        await b.run(b.db.sync())
        await asyncio.sleep(60)
        await b.run(b.db.sync())
        await b.run(b.db.close())
        assert not files_with_secret(b.machine.path)
