"""MinIO answers 503 for ever for an object that has rotted. One that holds no record must not block the records."""

import pytest
from support.job_outputs import OUTPUT
from support.lost_heads import idle
from support.places import BACKUP, HOME, NEW, recover_to, start_at
from support.upkeep import joined_records, records

from bucketlog import Unavailable
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def store_with_rotted(world, key):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    await a.db.snapshot()
    await a.db.gc(keep_history=0)
    world.bucket.write(OUTPUT, b"{}")
    for place in BACKUP, NEW:
        world.bucket.place(place).faults = []
    world.bucket.inject("slow_down", "GET", key)
    return a, await records(a.db)


@virtual
async def test_a_trail_that_can_never_be_read_does_not_stop_a_backup(caplog):
    with World() as world:
        a, expected = await store_with_rotted(world, names.TRAIL)
        await a.run(a.db.backup(BACKUP))
        assert await records((await start_at(world, "c", BACKUP)).db) == expected
        assert names.TRAIL in caplog.text


@virtual
async def test_a_backup_that_lacks_an_output_has_the_records_and_says_so():
    with World() as world:
        a, expected = await store_with_rotted(world, OUTPUT)
        with pytest.raises(Unavailable, match=OUTPUT):
            await a.run(a.db.backup(BACKUP))
        assert await records((await start_at(world, "c", BACKUP)).db) == expected


@pytest.mark.parametrize("key", [names.TRAIL, OUTPUT])
@virtual
async def test_a_move_leaves_nothing_behind_over_a_failed_read(key):
    with World() as world:
        a, _ = await store_with_rotted(world, key)
        with pytest.raises(Unavailable, match=key):
            await a.run(a.db.move(NEW))


@pytest.mark.parametrize("key, target", [(names.TRAIL, None), (OUTPUT, NEW)])
@virtual
async def test_a_recovery_does_without_one_only_if_it_is_named(key, target):
    with World() as world:
        a, expected = await store_with_rotted(world, key)
        world.bucket.delete("head")
        with pytest.raises(Unavailable, match=f"--without {HOME}/{key}"):
            await recover_to(a, target, timeout=3, discard=True)
        await recover_to(a, target, timeout=3, without=[f"{HOME}/{key}"])
        assert await joined_records(world) == expected


@virtual
async def test_a_recovery_needs_only_the_anchors_date():
    with World() as world:
        a, expected = await store_with_rotted(world, names.ANCHOR)
        world.bucket.delete("head")
        await recover_to(a, None, timeout=3)
        assert await joined_records(world) == expected
