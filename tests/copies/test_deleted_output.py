"""A job is deleted while a backup copies its output, which another backup may have copied in whole or in part."""

import pytest
from support.job_outputs import run_job
from support.places import BACKUP, start_at
from support.upkeep import ON_REQUEST, until

from bucketlog.history.outputs import END, chunk_keys, wrap_chunk
from bucketlog.jobs.output.output import Tail, encode_end, folder_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

CHUNKS = ["first\n", "second\n"]
NOTICE = "[the job was deleted before the backup could copy this output]\n"
LAST = "3"  # the job of a backup's last pass


async def run_long_job(world, id):
    """Gives the keys of its output, with the end last."""
    await run_job(world, id)
    [end] = world.bucket.keys(folder_of(id))
    world.bucket.write(end, encode_end(Tail(id, CHUNKS[-1], "", len(CHUNKS))))
    for key, text in zip(chunks := chunk_keys(end, len(CHUNKS)), CHUNKS, strict=True):
        world.bucket.write(key, wrap_chunk(text.encode()))
    return [*chunks, end]


async def back_up_until_the_last_pass(world, deleter, held):
    """Gives the backup and a hold. Of the last job's output, it has copied all but the objects with those names."""
    x = await world.start("x", follow=False, timeout=300)
    await run_long_job(world, "0")
    copying = x.spawn(x.db.backup(BACKUP))
    for number in range(int(LAST)):
        look = world.bucket.inject("hold", "GET", folder_of(str(number)), client="x")
        await look.reached()
        await run_long_job(world, str(number + 1))
        await deleter.db.jobs.delete(str(number))
        world.bucket.heal(look)
    look = world.bucket.inject("hold", "GET", folder_of(LAST), client="x", when=lambda key: key.endswith(held))
    await look.reached(len(held))
    await until(lambda: len(world.bucket.place(BACKUP).keys(folder_of(LAST))) + len(held) > len(CHUNKS))
    return copying, look


async def verified_logs(world):
    db = (await start_at(world, "c", BACKUP)).db
    await db.verify(bucket=True)
    return "".join([part.text async for part in db.jobs.logs(LAST)])


@pytest.mark.parametrize("held", [("000000", "000001"), ("000000", "000001", END)])
@virtual
async def test_a_notice_replaces_nothing_that_another_backup_has_copied(held):
    with World(tuning=ON_REQUEST) as world:
        y = await world.start("y", follow=False)
        copying, look = await back_up_until_the_last_pass(world, y, held)
        await y.db.backup(BACKUP)
        await y.db.jobs.delete(LAST)
        world.bucket.heal(look)
        await copying
        assert await verified_logs(world) == "".join(CHUNKS)


@pytest.mark.parametrize(("lost", "expected"), [("000000", NOTICE + CHUNKS[1]), (END, NOTICE)], ids=["chunk", "end"])
@virtual
async def test_a_notice_stands_for_what_came_too_late(lost, expected):
    with World(tuning=ON_REQUEST) as world:
        y = await world.start("y", follow=False)
        copying, look = await back_up_until_the_last_pass(world, y, (lost,))
        await y.db.jobs.delete(LAST)
        world.bucket.heal(look)
        await copying
        assert await verified_logs(world) == expected


@pytest.mark.parametrize("left_by", ["an interrupted backup", "a deletion that is under way"])
@virtual
async def test_an_end_without_its_chunks_is_not_taken_for_the_output(left_by):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await a.db.backup(BACKUP)
        *_, end = await run_long_job(world, "one")
        body, place = world.bucket.read(end), world.bucket.place(BACKUP)
        if "backup" in left_by:
            place.write(end, body)
        await a.db.snapshot()
        copying = world.bucket.inject("hold", "PUT", client="a", count=1, when=lambda key: "/parts/" in key)
        backup = a.spawn(a.db.backup(BACKUP))
        await copying.reached()
        await b.db.jobs.delete("one")
        if "deletion" in left_by:
            world.bucket.write(end, body)
        copying.release()
        await backup
        await (await start_at(world, "c", BACKUP)).db.verify(bucket=True)
