"""Open bugs on a narrow link whose connections take long turns, behind a proxy that takes in each upload at once."""

from random import Random

from open_bugs import expect, expect_no, open_bug
from support.lease_stage import take
from support.places import BACKUP
from support.slow_uploads import put_behind_the_link, records_of, require_a_lease_kept_through_a_read_back

from bucketlog import Unavailable
from bucketlog.history.outputs import wrap_chunk
from bucketlog.jobs.output.output import chunk_key
from bucketlog_lab.simulation import true_time, virtual


@open_bug("wick-02")
@virtual
async def test_reading_back_a_large_write_costs_no_lease_where_etags_are_not_md5s(world, monkeypatch):
    world.bucket.has_md5_etags = False
    with expect_no(AssertionError, "downloads of its own write"):
        await require_a_lease_kept_through_a_read_back(world, monkeypatch)


@open_bug("kauri-01")
@virtual
async def test_a_holder_soon_sends_a_lost_upload_again_though_answers_have_become_slow(world):
    await take(holder := await world.start("holder"))
    world.bucket.inject("hang", "PUT", count=1, when=lambda key: "/attachments/" in key)
    world.bucket.inject("latency", seconds=1.2)
    began_at = true_time()
    await holder.run(holder.db.commit(put=records_of(1)))
    expect((took_s := true_time() - began_at) < 60, f"it took {took_s:.0f} s")


@open_bug("kauri-05")
@virtual
async def test_a_backup_of_one_large_object_gets_through(world, monkeypatch):
    a = await world.start("a", follow=False)
    await a.db.commit(put=records_of(3))
    put_behind_the_link(monkeypatch, lambda client: client.url == BACKUP)
    with expect_no(Unavailable, "Could not upload"):
        await a.run(a.db.backup(BACKUP))


@open_bug("kauri-05")
@virtual
async def test_so_does_one_of_many_small_outputs(world, monkeypatch):
    a = await world.start("a", follow=False)
    for number in range(80):
        world.bucket.write(chunk_key("job", 10**14, number), wrap_chunk(Random(number).randbytes(10_000)))
    put_behind_the_link(monkeypatch, lambda client: client.url == BACKUP)
    with expect_no(Unavailable, "Could not upload"):
        await a.run(a.db.backup(BACKUP))
