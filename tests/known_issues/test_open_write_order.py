"""Open bugs in when a write may land, and in what its caller is told of it."""

import asyncio
import os
from contextlib import suppress

import pytest
from copies.test_left_out import idle
from open_bugs import expect, open_bug, within
from writer.test_call_lineage import used_checkouts

from bucketlog import Conflict, Error, write_ids
from bucketlog.replica.reader import HeadRequests
from bucketlog_lab.simulation import virtual


@open_bug("rows-03")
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
    if note.stat().st_ino not in synced:
        note.unlink()
    db = (await world.start("a", max_staleness=0)).db
    with suppress(Conflict):
        await db.delete("t/k", if_version=1)
    swap.release()
    expect(not (await db.get("t/k")).exists, "the put landed after the deletion")


@open_bug("rows-04")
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
    expect(not (await reader.db.get("abandoned")).exists, "it landed after 17 minutes")


@open_bug("wrong-41")
@virtual
async def test_a_write_that_has_not_read_head_does_not_pass_a_rewind_just_after_its_start(world):
    a, b = await used_checkouts(world)
    world.bucket.inject("hold", client="a")
    writing = a.spawn(a.db.put("r/1", "late"))
    await asyncio.sleep(0.2)
    await b.db.rewind(1)
    world.bucket.heal()
    with suppress(Conflict):
        expect(not await writing, "it was saved over the rewound record")


@open_bug("wrong-60")
@virtual
async def test_every_write_of_an_interrupted_task_group_is_named(world, monkeypatch):
    monkeypatch.setattr("bucketlog.writer.awaiters._MOST_IDS", 10, raising=False)
    [a] = await idle(world, "a")
    with pytest.raises(TimeoutError) as interruption:
        async with asyncio.timeout(10), asyncio.TaskGroup() as group:
            puts = [group.create_task(a.db.put(f"k{number}", 1)) for number in range(12)]
            group.create_task(asyncio.sleep(60))
    ids = write_ids(interruption.value)
    assert ids and all(put.result() for put in puts)
    expect(len(ids) == 12, f"it named {len(ids)} of 12 saved writes")


@open_bug("quay-01")
@virtual
async def test_a_commit_counts_the_records_under_its_prefix_that_it_writes_again(world):
    [a] = await idle(world, "a")
    await a.db.commit(put={f"t/{number}": "old" for number in range(10)})
    saved = await a.db.commit(delete_prefix=["t/"], put={f"t/{number}": "new" for number in range(8)})
    expect(saved.deleted == 10, f"it counted {saved.deleted} of 10")
