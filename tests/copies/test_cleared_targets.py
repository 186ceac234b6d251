"""A move or a backup that succeeds has left a whole store, though its target was cleared as it ran."""

import asyncio

import pytest
from support.erasures import SECRET, erase, holding
from support.job_outputs import outputs, run_job
from support.places import BACKUP, FAR, HOME, NEW, open_places, start_at
from support.upkeep import ON_REQUEST, fill, records, until

from bucketlog import Unfinished
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def stocked(world):
    a = await world.start("a", follow=False)
    await run_job(world, "one")
    await a.db.put("token", SECRET)
    await a.db.snapshot()
    await a.db.gc(keep_history=0)
    await fill(a.db, 20)
    await a.db.commit(put={f"large/{number}": number for number in range(500)})
    return a


def clear(place):
    for key in set(place.keys()) - {"head"}:
        place.delete(key)


@pytest.mark.parametrize("target", [HOME, BACKUP])
@pytest.mark.parametrize("before", ["the closing", "the opening"])
@virtual
async def test_a_move_sends_again_what_was_cleared_meanwhile(before, target):
    with World(tuning=ON_REQUEST) as world:
        a, place = await stocked(world), world.bucket.place(target)
        await a.db.move(NEW)
        await fill(a.db, 3, prefix="later")
        expected, still_open = await records(a.db), [NEW] if before == "the closing" else []
        swapped = world.bucket.place(NEW) if still_open else place
        swapped.faults = []
        swap = swapped.inject("hold", "PUT", "head", count=1, when=lambda _: open_places(world) == still_open)
        moving = a.spawn(a.db.move(target))
        await swap.reached()
        clear(place)
        swapped.heal(swap)
        if still_open:  # then the place is whole as it opens
            place.on_write = lambda key, _: open_places(world) == [target] and a.crash()
            await until(lambda: a.crashed)
            place.on_write = None
        else:
            await moving
        joined = (await start_at(world, "c", target)).db
        assert await records(joined) == expected
        assert outputs(place) == outputs(world.bucket.place(NEW)) != {}
        assert place.read(names.ANCHOR) and place.read(names.TRAIL)
        await joined.verify(bucket=True)


@virtual
async def test_a_move_does_not_send_again_what_the_opened_store_has_erased():
    with World(tuning=ON_REQUEST) as world:
        a, place = await stocked(world), world.bucket.place(NEW, FAR)
        look = place.inject("hold", "LIST", names.LINEAGES, count=1, when=lambda _: open_places(world) == [NEW])
        moving = a.spawn(a.db.move(NEW, endpoint=FAR))
        await asyncio.wait_for(look.reached(), 60)
        a.machine.freeze()
        b = await start_at(world, "b", NEW, FAR, follow=False)
        await b.run(b.db.jobs.delete("one"))
        await b.run(erase(b.db))
        came_back = []
        place.on_write = lambda *_: came_back.extend([*holding(place), *outputs(place)])
        look.release()
        a.machine.thaw()
        await moving
        assert not came_back


@virtual
async def test_a_move_that_cannot_list_the_opened_place_says_to_keep_the_old_one():
    with World(tuning=ON_REQUEST) as world:
        a = await stocked(world)
        world.bucket.inject("internal", "LIST", names.LINEAGES, when=lambda _: open_places(world) == [NEW])
        with pytest.raises(Unfinished, match=f"has moved.*Keep those at {HOME}"):
            await a.run(a.db.move(NEW))


@pytest.mark.parametrize("is_like_minio", [False, True])
@virtual
async def test_a_backup_with_nothing_new_is_made_again_if_its_prefix_is_emptied(is_like_minio):
    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_like_minio = is_like_minio
        a, place = await stocked(world), world.bucket.place(BACKUP)
        await a.db.backup(BACKUP)
        place.faults = []
        survey = place.inject("hold", "LIST", count=1, when=lambda prefix: prefix == names.LINEAGES)
        backup = a.spawn(a.db.backup(BACKUP))
        await survey.reached()
        place.objects.clear()
        place.heal(survey)
        await backup
        assert await records((await start_at(world, "c", BACKUP)).db) == await records(a.db)
