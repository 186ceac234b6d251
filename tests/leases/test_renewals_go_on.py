"""Trouble with one lease or command holds up no other's renewals."""

import asyncio
import subprocess
from unittest import mock

from lease_stage import take
from waiting import until

import bucketlog
from bucketlog.environment import Environment
from bucketlog.leases import blocks, handing_on
from bucketlog.supervisor.deadline_relay import DeadlineTable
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


def test_a_block_that_starts_a_program_never_waits_for_the_renewers_lock_with_its_own(url, tmp_path, monkeypatch):
    """The renewer is a program too, and is started under its lock."""
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, db.lease("x"):
        held = []
        monkeypatch.setattr(handing_on, "before_thread", lambda: held.append(blocks._changing._is_owned()))
        subprocess.run(["true"], check=True)
    assert not any(held)
