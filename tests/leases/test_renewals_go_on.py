"""Trouble with one lease or command holds up no other's renewals."""

import asyncio
import contextvars
import sys
import threading
from unittest import mock

import pytest
from support.lease_stage import take
from support.waiting import until

import bucketlog
from bucketlog.environment import Environment
from bucketlog.leases.fencing import blocks
from bucketlog.supervisor.deadline_relay import DeadlineTable
from bucketlog.supervisor.renewer import handle
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_an_unexpected_error_with_one_heartbeat_leaves_the_others_renewed():
    with World() as world:
        holder = await world.start("holder")
        (await take(holder, "failing", ttl=20)).heartbeat.keep_renewing = mock.Mock(side_effect=MemoryError)
        healthy = await take(holder)
        await asyncio.sleep(100)
        assert not healthy.is_lost


@virtual
async def test_renewals_start_again_after_an_unexpected_error():
    with World() as world:
        renewal = (lease := await take(await world.start("holder"))).heartbeat._renewal
        with mock.patch.object(renewal, "_renew", side_effect=MemoryError) as failing:
            while not failing.called:
                await asyncio.sleep(1)
        await asyncio.sleep(100)
        assert not lease.is_lost


def test_an_unexpected_error_with_one_command_leaves_the_others_their_deadlines(tmp_path):
    table = DeadlineTable(tmp_path)
    failing, healthy = (mock.Mock(due_in_s=lambda: 0.01) for _ in range(2))
    failing.step.side_effect, healthy.step.return_value = MemoryError, b"row"
    for relay in failing, healthy:
        table.add(relay, Environment())
    try:
        until(lambda: healthy.note_listed.called)
        assert table.path.read_bytes() == b"row" and not failing.note_listed.called
    finally:
        for relay in failing, healthy:
            table.remove(relay)


@pytest.mark.skipif(sys.platform != "linux", reason="there is a renewer only on Linux")
def test_the_renewer_starts_while_another_thread_has_the_blocks_lock(url, tmp_path):
    """It is a program too, and is started under a lock of its own, which that thread may want."""
    bucketlog.init(url, tmp_path)
    renewer = handle.Renewer()
    with bucketlog.open(tmp_path) as db, db.lease("x"), blocks._changing:
        renewer._checkouts[db._inner._checkout] = 0
        starter = threading.Thread(target=contextvars.copy_context().run, args=[renewer.look], daemon=True)
        starter.start()
        starter.join(60)
        if starter.is_alive():
            pytest.fail("it waits for that lock")
    assert renewer._socket
    renewer._dismiss()
    renewer.file.close()
