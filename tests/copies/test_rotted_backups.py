"""If an object's metadata has rotted, MinIO answers 500 to every read of it, and to every write with a condition."""

import pytest
from support.job_outputs import run_job
from support.places import BACKUP, start_at
from support.upkeep import ON_REQUEST

from bucketlog import Unavailable
from bucketlog.bucket.interface import WHATEVER
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import BucketClient
from bucketlog_lab.simulation.request_faults import REFUSALS
from bucketlog_lab.simulation.world import World


async def backed_up(world):
    a = await world.start("a", follow=False)
    await a.db.put("k", 1)
    await a.db.snapshot()
    await a.db.gc(keep_history=0)
    await run_job(world, "one")
    await a.db.backup(BACKUP)
    return a


def rot(world, monkeypatch, kind):
    """Gives the set of the backup's keys that have rotted, which each leaves once it is replaced."""
    rotted = {min(key for key in world.bucket.place(BACKUP).objects if kind in key)}
    get, put = BucketClient.get, BucketClient.put

    async def failing_get(client, key, **options):
        is_rotted = client.url == BACKUP and key in rotted
        return REFUSALS["internal"] if is_rotted else await get(client, key, **options)

    async def failing_put(client, key, body, **options):
        if client.url == BACKUP and key in rotted:
            if options["replaces"] != WHATEVER:
                return REFUSALS["internal"]
            rotted.remove(key)
        return await put(client, key, body, **options)

    monkeypatch.setattr(BucketClient, "get", failing_get)
    monkeypatch.setattr(BucketClient, "put", failing_put)
    return rotted


@pytest.mark.parametrize("kind", ["/parts/", "/segments/", names.OUTPUTS])
@virtual
async def test_a_backup_replaces_an_object_whose_metadata_has_rotted(monkeypatch, kind):
    with World(tuning=ON_REQUEST) as world:
        a = await backed_up(world)
        rotted = rot(world, monkeypatch, kind)
        saved = await a.db.put("k", 2)
        assert (await a.run(a.db.backup(BACKUP))).commit == saved.commit
        assert not rotted
        await (await start_at(world, "c", BACKUP)).db.verify(bucket=True)


@virtual
async def test_no_upload_without_a_condition_goes_to_a_place_that_has_opened(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a = await backed_up(world)
        rotted = rot(world, monkeypatch, names.OUTPUTS)
        reading = world.bucket.inject("hold", "GET", min(rotted), count=1)
        backup = a.spawn(a.db.backup(BACKUP))
        await reading.reached()
        world.bucket.place(BACKUP).write(names.HEAD, world.bucket.read(names.HEAD))
        reading.release()
        with pytest.raises(Unavailable, match="500"):
            await backup
        assert rotted


@virtual
async def test_none_goes_to_a_server_that_fails_every_read(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a = await backed_up(world)
        rotted = rot(world, monkeypatch, names.OUTPUTS)
        reading = world.bucket.inject("hold", "GET", min(rotted), count=1)
        backup = a.spawn(a.db.backup(BACKUP))
        await reading.reached()
        world.bucket.inject("internal", "GET")
        reading.release()
        with pytest.raises(Unavailable, match="Could not upload"):
            await backup
        assert rotted


@virtual
async def test_none_replaces_the_trail_which_a_store_that_moves_there_would_extend(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a = await backed_up(world)
        rotted = rot(world, monkeypatch, names.TRAIL)
        with pytest.raises(Unavailable, match="500"):
            await a.run(a.db.backup(BACKUP))
        assert rotted
