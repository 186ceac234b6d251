"""A checkout reads its own saved writes or refuses, and shows no record that it knows to be outside the log."""

import errno
import io
import os
import shutil
from pathlib import Path

import pytest
from support.full_disk import put_as_the_disk_fills, with_old_value
from support.spares import roll_back_unnoticed
from support.upkeep import ON_REQUEST, fill, lose_spares, recover

from bucketlog import DiskError, Diverged, HistoryGone, OutcomeUnknown
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

OFFLINE = {"max_staleness": None, "follow": False}


def no_room(*_, **__):
    raise OSError(errno.ENOSPC, "No space left on device")


async def exported(db):
    await db.export(file := io.BytesIO())
    return file.getvalue()


@virtual
async def test_a_write_saved_as_the_disk_loses_all_room_for_new_files_is_read(monkeypatch):
    with World() as world:
        a = await with_old_value(world)
        with monkeypatch.context() as full:
            await put_as_the_disk_fills(
                world, a, lambda: [full.setattr(Path, name, no_room) for name in ("mkdir", "touch")]
            )
        assert (await (await world.start("a", **OFFLINE)).db.get("k")).value == "new"


@virtual
async def test_a_write_that_the_disk_can_neither_apply_nor_note_is_not_called_saved(monkeypatch):
    with World() as world:
        a = await with_old_value(world)
        with monkeypatch.context() as stuck, pytest.raises(OutcomeUnknown) as raised:
            await put_as_the_disk_fills(world, a, lambda: stuck.setattr(os, "rename", no_room))
        assert await (await world.start("a", follow=False)).db.outcome(raised.value.id)


@virtual
async def test_a_write_is_not_sent_from_a_checkout_that_could_not_note_it(monkeypatch):
    with World() as world:
        a = await with_old_value(world)
        shutil.rmtree(a.machine.path / ".bucketlog/owed", ignore_errors=True)  # as an earlier release left it
        with monkeypatch.context() as full, pytest.raises(DiskError):
            full.setattr(Path, "touch", no_room)
            await a.db.put("k", "new")
        assert (await a.db.put("k", "new")).commit == 2


@virtual
async def test_no_damage_to_the_state_file_hides_the_last_saved_write():
    with World() as world:
        a = await with_old_value(world)
        start = (log := a.machine.path / ".bucketlog/state/log").stat().st_size
        await a.db.put("k", "new")
        await a.db.close()
        sound = log.read_bytes()
        for at in range(start, len(sound), 23):
            for name, data in ("cut", sound[:at]), ("flipped", sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :]):
                (a.machine.clone(f"{name} {at}").path / ".bucketlog/state/log").write_bytes(data)
                async with (await world.start(f"{name} {at}", **OFFLINE)).db as db:
                    assert (await db.get("k")).value == "new"


@pytest.mark.parametrize("later_writes", [0, 1, 60])
@virtual
async def test_a_saved_write_that_both_the_disk_and_the_bucket_lost_is_not_read_past(later_writes):
    with World(tuning=ON_REQUEST) as world:
        a, b = await with_old_value(world), await world.start("b", follow=False)
        earlier = world.bucket.read("head")
        await put_as_the_disk_fills(world, a)
        roll_back_unnoticed(world.bucket, earlier)
        await fill(b.db, later_writes, prefix="later")
        a.env.free_bytes = 1 << 40
        offline = (await world.start("a", **OFFLINE)).db
        with pytest.raises(Diverged):
            await a.db.get("k")
        for read in lambda: offline.get("k"), offline.sync, lambda: exported(offline):
            with pytest.raises(Diverged, match="lost a write"):
                await read()
        assert (await offline.status()).state == "diverged"
        shutil.rmtree(a.machine.path / ".bucketlog/owed")
        assert (await (await world.start("a", **OFFLINE)).db.get("k")).value == "old"


async def with_a_ghost(world):
    """The first has a write that the bucket has lost, and has been told so."""
    a, b = await with_old_value(world), await world.start("b", follow=False)
    earlier = world.bucket.read("head")
    await a.db.put("ghost", 1)
    latest = world.bucket.read("head")
    world.bucket.write("head", earlier)
    with pytest.raises(Diverged):
        await a.db.sync()
    return a, b, latest


@virtual
async def test_a_checkout_that_has_diverged_gives_its_records_only_to_an_offline_export(caplog):
    with World() as world:
        await with_a_ghost(world)
        db = (await world.start("a", **OFFLINE)).db
        assert (await db.status()).state == "diverged"
        for _ in range(2):
            for read in lambda: db.get("ghost"), db.scan, db.view:
                with pytest.raises(Diverged, match="export --offline"):
                    await read()
            world.bucket.inject("outage")
        requests = world.bucket.count()
        assert b"ghost" in await exported(db) and "has diverged" in caplog.text
        assert (await db.status(offline=True)).commit == 2
        assert world.bucket.count() == requests


@pytest.mark.parametrize("mending", ["head comes back", "recover"])
@virtual
async def test_offline_reads_work_again_once_the_log_has_the_checkouts_writes(mending):
    with World() as world:
        a, _, latest = await with_a_ghost(world)
        await recover(a) if mending == "recover" else world.bucket.write("head", latest)
        db = (await world.start("a", **OFFLINE)).db
        assert (await db.get("ghost")).value == 1
        world.bucket.inject("outage")
        assert (await db.get("ghost")).value == 1


@virtual
async def test_a_write_saved_during_a_repair_is_read_afterwards():
    with World(tuning=ON_REQUEST) as world:
        a = await with_old_value(world)
        await fill(a.db, 30, prefix="pad")
        await a.db.snapshot()
        with open(a.machine.path / ".bucketlog/state/log", "r+b") as log:  # the open process has read past this
            log.seek(log.seek(0, os.SEEK_END) // 2)
            log.write(b"damage")
        repairer = await world.start("a", follow=False)
        held = world.bucket.inject("hold_reply", "GET", "lineages/", client=repairer.name)
        repairing = repairer.spawn(repairer.db.sync())
        await held.reached()
        await a.db.put("k", "new")
        world.bucket.heal()
        await repairing
        assert (await (await world.start("a", **OFFLINE)).db.get("k")).value == "new"


@pytest.mark.parametrize("is_waiting", [False, True])
@virtual
async def test_a_wait_for_a_commit_that_a_recovery_left_out_fails(is_waiting):
    with World() as world:
        a, b, c = (
            await with_old_value(world),
            await world.start("b", follow=False),
            await world.start("c", follow=False),
        )
        lost, lineage = (saved := await a.db.put("k", "new")).commit, saved.lineage
        await lose_spares(world)
        world.bucket.delete("head")
        waiting = c.spawn(c.db.sync(to=lost)) if is_waiting else c.db.sync(to=lost)
        recovered = await recover(b)
        with pytest.raises(HistoryGone, match="never arrive"):
            await waiting
        later = await c.db.put("k", "again")
        for commit, its in (lost - 1, lineage), (recovered.commit, recovered.lineage), (later.commit, later.lineage):
            assert (await c.db.sync(commit, lineage=its)).commit == later.commit


@virtual
async def test_a_feed_through_a_commit_that_a_recovery_left_out_fails():
    with World() as world:
        a, b = await with_old_value(world), await world.start("b", follow=False)
        lost = (await a.db.put("k", "new")).commit
        await lose_spares(world)
        world.bucket.delete("head")
        recovered = (await recover(b)).commit
        with pytest.raises(HistoryGone, match="never arrive"):
            [event async for event in b.db.watch(after=lost - 1, through=lost)]
        assert [event.commit async for event in b.db.watch(after=lost - 1, through=recovered)] == [recovered]
