"""Open bugs in which a sound request is refused, or is answered a little wrongly."""

from open_bugs import expect_no, open_bug
from support.bucket_fixtures import front, serve  # noqa: F401
from support.kept_runs import SHORT_TAILS, followed
from support.places import BACKUP, recover_to
from support.released_stores import released

import bucketlog
from bucketlog import DiskError, Diverged, JoinRefused, Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("other-49")
def test_a_source_of_replication_on_s3_can_be_joined_through_a_proxy(cli, url, front, tmp_path, monkeypatch):  # noqa: F811
    for name, endpoint in front({}, Server="envoy", x_amz_replication_status="COMPLETED").items():
        monkeypatch.setenv(name, endpoint)
    with expect_no(Unavailable, "is replicated"):
        bucketlog.join(url, tmp_path / "laptop", timeout=5)


@open_bug("stalls-11")
@virtual
async def test_a_checkout_that_has_sorted_its_kept_records_can_be_verified_on_a_full_disk():
    with World(tuning=SHORT_TAILS) as world:
        _, laptop = await followed(world)
        assert not (await laptop.run(laptop.db.verify())).repaired
        laptop.machine.set_free_bytes(0)
        with expect_no(DiskError):
            await laptop.run(laptop.db.verify())


@open_bug("juniper-07")
@virtual
async def test_a_backup_replaces_its_damaged_head(world):
    a, place = await world.start("a", follow=False), world.bucket.place(BACKUP)
    await a.db.put("k", 1)
    await a.db.backup(BACKUP)
    head = bytearray(place.read("head"))
    head[len(head) // 2] ^= 1
    place.write("head", bytes(head))
    with expect_no(JoinRefused, "a damaged head"):
        await a.db.backup(BACKUP)


@open_bug("older-01")
@virtual
async def test_a_store_that_the_first_release_recovered_is_recovered_again_before_its_upgrade():
    async with released(format="1-recovered") as (world, _):
        node = await world.start("checkout", follow=False)
        world.bucket.delete("head")
        with expect_no(Diverged, "may have them all"):
            await recover_to(node, None)
