"""Open bugs of an erasure's second pass that comes after a recovery."""

import asyncio
from random import Random

from copies.places import BACKUP, recover_to, start_at
from copies.test_erasure_after_recovery import erase, holding
from copies.test_left_out import idle
from maintenance.test_erasure import SECRET
from open_bugs import expect, expect_no, open_bug
from upkeep_helpers import head_of

from bucketlog import Unavailable
from bucketlog_lab.simulation import virtual

UNTIL_DUE_S = 17 * 60


async def second_pass(db):
    assert (await db.status()).second_pass_at
    await asyncio.sleep(UNTIL_DUE_S)
    await db.gc()
    assert not (await db.status()).second_pass_at


@open_bug("tarn-04")
@virtual
async def test_a_second_pass_keeps_an_attachment_that_only_a_kept_head_needs(world):
    a, b = await idle(world, "a", "b")
    await a.db.put("token", 1)
    await a.db.delete("token")
    await b.db.sync()
    upload = world.bucket.inject("hold", "PUT", client="b", when=lambda key: "/attachments/" in key)
    writing = b.spawn(b.db.put("large", Random(1).randbytes(300_000).hex()))
    await upload.reached()  # so its name has a round that will be erased, though its commit comes later
    await a.db.snapshot()
    world.bucket.heal()
    await writing
    await a.db.gc(keep_history=0)
    await b.db.sync()
    await a.db.put("left out", 1)
    await a.run(a.db.backup(BACKUP))
    [attachment] = [key for frame in head_of(world).frames for key in frame.attachment_keys()]
    world.bucket.objects.clear()
    await recover_to(b, BACKUP, discard=True)
    backup = world.bucket.place(BACKUP)
    assert backup.read(attachment) and any("/heads/" in key for key in backup.objects)
    await second_pass((await start_at(world, "c", BACKUP, follow=False)).db)
    expect(backup.read(attachment), "the kept head's attachment was deleted")


async def erased_before_a_late_upload(world):
    """The eraser, and the key of the manifest that it kept."""
    a, b = await idle(world, "a", "b")
    await a.db.commit(put={"token": SECRET, "kept": 1})
    upload = world.bucket.inject("hold", "PUT", client="b", when=lambda key: "/parts/" in key)
    b.spawn(b.db.snapshot())
    await upload.reached()
    b.crash()
    await erase(a.db)
    world.bucket.heal()
    assert holding(world.bucket)
    [manifest] = [key for key in world.bucket.objects if "/snapshots/" in key]
    return a, manifest


@open_bug("tarn-03")
@virtual
async def test_a_second_pass_deletes_a_late_upload_though_the_erasures_manifest_is_lost(world):
    a, manifest = await erased_before_a_late_upload(world)
    world.bucket.delete(manifest)
    world.bucket.delete("head")
    await recover_to(a, None)
    [c] = await idle(world, "c")
    await second_pass(c.db)
    expect(not holding(world.bucket), "the pass is finished, and the bucket holds the value")


@open_bug("tarn-03")
@virtual
async def test_a_recovered_store_is_collected_though_the_erasures_manifest_has_rotted(world):
    a, manifest = await erased_before_a_late_upload(world)
    world.bucket.inject("slow_down", "GET", manifest)  # as MinIO answers for a rotted object
    world.bucket.delete("head")
    await recover_to(a, None)
    [c] = await idle(world, "c")
    await asyncio.sleep(UNTIL_DUE_S)
    with expect_no(Unavailable, manifest):
        await c.db.gc()
