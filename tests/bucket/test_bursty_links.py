"""A narrow link whose connections take long turns, behind a proxy that takes in each upload at once."""

import asyncio

import pytest
from support.places import BACKUP
from support.slow_uploads import (
    PART,
    BurstyLink,
    keeps_its_lease_through_a_large_write,
    put_behind_the_link,
    records_of,
    require_a_lease_kept_through_a_read_back,
)

from bucketlog import Unavailable
from bucketlog.bucket.client import BucketClient as PatientClient
from bucketlog.bucket.interface import CREATE, Hint, Unknown
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.environment import VirtualEnvironment
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@virtual
async def test_a_backup_is_not_refused_for_its_own_upload(world, monkeypatch):
    a = await world.start("a", follow=False)
    saved = await a.db.commit(put=records_of(1))
    put_behind_the_link(monkeypatch, lambda client: client.url == BACKUP)
    assert (await a.run(a.db.backup(BACKUP))).commit == saved.commit


@virtual
async def test_reading_back_a_large_write_does_not_cost_its_writer_a_lease(world, monkeypatch):
    await require_a_lease_kept_through_a_read_back(world, monkeypatch)


@virtual
async def test_a_swap_finds_its_own_upload_though_the_first_read_of_it_times_out():
    class StillFull(BurstyLink):
        is_full = True

        async def get(self, key, timeout_s, unless_etag=None):
            if not self.is_full:
                return await super().get(key, timeout_s)
            await asyncio.sleep(timeout_s)
            self.is_full = False
            return Unknown(Hint.FAILED, "timed out", is_timeout=True)

    assert await PatientClient(StillFull(90e3), VirtualEnvironment(), 30).swap("part", PART, CREATE) is None


@virtual
async def test_a_swap_gives_that_read_a_whole_timeout_though_the_upload_has_spent_its_own():
    link = BurstyLink(90e3)
    assert await PatientClient(link, VirtualEnvironment(), 30).swap("part", PART, CREATE) is None
    assert link.downloads == 1


@virtual
async def test_another_large_object_of_that_name_and_size_is_not_taken_for_the_upload(world):
    client = PatientClient(world.bucket.client(), VirtualEnvironment(), 5)
    assert client.bucket.capabilities.md5_etags
    world.bucket.write("part", b"x" * len(PART))
    with pytest.raises(Unavailable, match="412"):
        await client.create("part", PART)


@virtual
async def test_uploading_a_large_write_does_not_cost_its_writer_a_lease(world, monkeypatch):
    is_kept = await keeps_its_lease_through_a_large_write(world, monkeypatch, 0.5, up_bytes_per_s=15_000)
    assert is_kept, "only the holder's uploads of its own write were on its link"
