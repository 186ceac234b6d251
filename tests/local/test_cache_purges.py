"""A checkout that joins after an erasure takes it out of its machine's cache."""

import shutil

from support.places import BACKUP, NEW, recover_to, start_at
from support.upkeep import ON_REQUEST, fill

from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def erase(db):
    await fill(db, 3)
    await db.snapshot(full=True)
    await db.gc(keep_history=0)
    await fill(db, 30)


async def does_a_newcomer_delete_an_unused_part(world, name):
    (machine := world.machine(name)).beside(world.machine("host"))
    (unused := machine.cache / "bucketlog-parts" / "unused").parent.mkdir(parents=True, exist_ok=True)
    unused.write_bytes(b"an erased value")
    async with (await world.start(name, follow=False)).db as db:
        await db.sync()
        checkout_of(db).local.compact_and_purge()
    shutil.rmtree(machine.path)
    return not unused.exists()


@virtual
async def test_the_first_newcomer_after_an_erasure_purges_the_cache_and_the_next_does_not():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("writer")).db
        assert not await does_a_newcomer_delete_an_unused_part(world, "early")
        for _ in range(2):
            await erase(db)
            assert await does_a_newcomer_delete_an_unused_part(world, f"first{len(world.machines)}")
            assert not await does_a_newcomer_delete_an_unused_part(world, f"next{len(world.machines)}")


@virtual
async def test_a_rehearsals_purge_does_not_stand_for_the_stores():
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("writer")).db
        await db.backup(BACKUP)
        world.machine("drill").beside(world.machine("host"))
        await (drill := await start_at(world, "drill", BACKUP, follow=False)).db.close()
        await recover_to(drill, NEW, force=True)
        async with (await start_at(world, "drill", NEW, follow=False)).db as rehearsed:
            await erase(rehearsed)
        await erase(db)
        assert await does_a_newcomer_delete_an_unused_part(world, "newcomer")
