"""A checkout that joins after an erasure takes it out of its machine's cache."""

import shutil

from upkeep_helpers import ON_REQUEST, fill

from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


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
            await fill(db, 3)
            await db.snapshot(full=True)
            await db.gc(keep_history=0)
            await fill(db, 30)
            assert await does_a_newcomer_delete_an_unused_part(world, f"first{len(world.machines)}")
            assert not await does_a_newcomer_delete_an_unused_part(world, f"next{len(world.machines)}")
