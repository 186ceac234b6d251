"""A write that nobody waits for lands neither after its checkout's next, nor after its time."""

import asyncio
import errno
import os
from contextlib import suppress

import pytest
from support.busy_transactions import repeat
from support.lost_heads import idle

from bucketlog import Conflict, DiskError, Error, OutcomeUnknown
from bucketlog.api.database import checkout_of
from bucketlog.replica.reader import HeadRequests
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


async def within(seconds, condition):
    async with asyncio.timeout(seconds):
        while not condition():
            await asyncio.sleep(0.01)
    return True


@virtual
async def test_a_write_from_before_a_power_cut_does_not_land_after_its_undoing(world, monkeypatch):
    synced = set()
    [a] = await idle(world, "a")
    swap = world.bucket.inject("hold", "PUT", "head", count=1)
    with monkeypatch.context() as patch:
        for name in "fsync", "fdatasync":
            patch.setattr(os, name, lambda file: synced.add(os.fstat(file).st_ino), raising=False)
        a.spawn(a.db.put("t/k", 1))
        await swap.reached()
    a.machine.reboot()
    [note] = (a.machine.path / ".bucketlog" / "sending").iterdir()
    if not synced >= {path.stat().st_ino for path in (note, note.parent, note.parent.parent)}:
        note.unlink()
    db = (await world.start("a", max_staleness=0)).db
    with suppress(Conflict):
        await db.delete("t/k", if_version=1)
    swap.release()
    assert not (await db.get("t/k")).exists, "the put landed after the deletion"


@virtual
async def test_a_combiner_that_was_paused_lands_no_write_that_has_expired(world, monkeypatch):
    combiner, poster = await idle(world, "combiner", "poster")
    reader = await world.start("reader", follow=False, max_staleness=0)
    swap, paused = HeadRequests.swap, []

    async def pause_and_swap(*arguments):
        if "abandoned" in repr(arguments) and not paused:
            paused.append(combiner.pause())
            await asyncio.sleep(0)
        return await swap(*arguments)

    world.bucket.inject("conflict", "PUT", "head", client="poster")
    poster.spawn(poster.db.put("abandoned", 1))
    assert await within(10, lambda: world.bucket.keys("inbox/"))
    poster.crash()
    monkeypatch.setattr(HeadRequests, "swap", pause_and_swap)
    world.bucket.inject("conflict", "PUT", "head", when=lambda _: not paused)
    writing = combiner.spawn(combiner.db.put("own", 1))
    assert await within(30, lambda: paused)
    await asyncio.sleep(17 * 60)
    assert not (await reader.db.get("abandoned")).exists
    combiner.resume()
    with suppress(Error):
        await writing
    await asyncio.sleep(5)
    assert not (await reader.db.get("abandoned")).exists, "it landed after 17 minutes"


@virtual
async def test_an_abandoned_write_stays_in_its_note_until_it_is_settled(world):
    [a] = await idle(world, "a")
    world.bucket.inject("hold", "PUT")
    with pytest.raises(OutcomeUnknown) as doubt:
        await a.db.put("k", 1)
    await asyncio.sleep(0.1)
    [note] = (a.machine.path / ".bucketlog" / "sending").iterdir()
    assert doubt.value.id in note.read_bytes().hex()
    world.bucket.heal()
    await a.db.put("k", 2)
    assert not any(note.read_bytes())


@virtual
async def test_a_combiners_slow_disk_holds_up_no_other_writer(world):
    async def slowly(sync):
        await asyncio.sleep(0.4)

    world.bucket.profile = "s3"
    nodes = [await world.start(name) for name in "abcdef"]
    for node in nodes:
        repeat(node, lambda db, _: db.add("n"))
    await asyncio.sleep(5)
    before = (await nodes[0].db.sync()).commit
    await asyncio.sleep(5)
    healthy = (await nodes[0].db.sync()).commit
    next(node for node in nodes if checkout_of(node.db).health.has_role).env.wait_for_disk = slowly
    await asyncio.sleep(5)
    assert (await nodes[0].db.sync()).commit - healthy > 0.6 * (healthy - before)


@virtual
async def test_a_write_whose_note_cannot_be_synced_is_not_sent(world, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    with monkeypatch.context() as patch, pytest.raises(DiskError, match="Nothing was written"):
        patch.setattr(os, "fsync", fail)
        await a.db.put("k", 2)
    assert (await a.db.put("k", 3)).commit == 2
