"""What an erasure cannot do at once is stated in the store, and what it cannot reach is named."""

import asyncio
from functools import partial
from random import Random

import pytest
from support.erasures import (
    SECRET,
    UNTIL_DUE_S,
    backed_up,
    erase,
    erased_before_a_late_upload,
    holding,
    holds_secret,
    leave_a_rehearsal_in,
    rolled_back_over_an_erasure,
)
from support.job_outputs import outputs, run_job
from support.lost_heads import idle
from support.mirror_world import founder
from support.places import BACKUP, FAR, HOME, NEW, open_places, recover_to, start_at
from support.upkeep import head_of, until

from bucketlog import Conflict, Unfinished, aio
from bucketlog.api.database import checkout_of
from bucketlog.maintenance.spared import erased_among_spared
from bucketlog.protocol.mirroring import Mirroring
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@pytest.mark.parametrize("finisher", ["an open database", "a short writer"])
@pytest.mark.parametrize("folder", ["/segments/", "/parts/", "inbox/"])
@virtual
async def test_upkeep_deletes_what_a_killed_process_sent_before_an_erasure(world, folder, finisher):
    async def write():
        await b.db.put("token", SECRET)
        await b.db.snapshot()

    a, b = await idle(world, "a", "b")
    if folder == "inbox/":
        world.bucket.inject("conflict", "PUT", "head", client="b")
    upload = world.bucket.inject("hold", "PUT", client="b", when=lambda key: folder in key)
    b.spawn(write())
    await upload.reached()
    b.crash()
    await a.db.commit(delete=["token"])
    await erase(a.db)
    await a.db.gc()  # too early to be the second pass
    a.crash()
    await asyncio.sleep(14 * 60)
    world.bucket.heal()
    c = await world.start("c", follow=finisher == "an open database")
    assert holding(world.bucket) and (await c.db.status()).second_pass_at
    await asyncio.sleep(6 * 60)
    if finisher == "a short writer":
        await c.db.put("k", 1)
        await c.db.keep_up(only_if_overdue=True)
    assert not holding(world.bucket)
    assert (await (await world.start("d")).db.status()).second_pass_at is None


async def killed_as_it_recovers_from_a_rollback(world):
    a = await rolled_back_over_an_erasure(world)
    first = a.machine.new_node()
    world.bucket.on_write = lambda key, _: key == "head" and first.crash()
    first.spawn(aio.recover(a.machine.path, environment=first.env, bucket=first.bucket))
    await until(lambda: first.crashed)
    world.bucket.on_write = None
    assert holding(world.bucket)


@pytest.mark.parametrize("is_asked_for", [True, False])
@virtual
async def test_a_collection_finishes_the_purge_of_a_recovery_that_was_killed(world, is_asked_for):
    await killed_as_it_recovers_from_a_rollback(world)
    c = await start_at(world, "c", HOME)
    await (c.db.gc() if is_asked_for else asyncio.sleep(3600))
    assert not holding(world.bucket)
    assert bool((await c.db.status()).second_pass_at) == is_asked_for  # the erasure's own is not due yet
    await c.db.verify(bucket=True)


@virtual
async def test_a_stated_purge_deletes_nothing_at_another_home_with_the_same_url(world):
    await killed_as_it_recovers_from_a_rollback(world)
    await (await start_at(world, "c", HOME, follow=False)).db.move(HOME, endpoint=FAR)
    far, key = world.bucket.place(HOME, FAR), holding(world.bucket)[0]
    far.write(key, world.bucket.read(key))
    await (await start_at(world, "d", HOME, FAR)).db.gc()
    assert far.read(key)


@virtual
async def test_a_recovery_that_was_overtaken_takes_back_the_head_that_it_kept(world):
    a, _ = await backed_up(world)
    earlier = dict(world.bucket.objects)
    await a.db.put("lost", 1)
    [b] = await idle(world, "b")
    await asyncio.sleep(5)
    world.bucket.objects = earlier
    keeping = world.bucket.inject("hold", "PUT", client="b", when=lambda key: "/heads/" in key)
    slow = asyncio.ensure_future(recover_to(b, None, timeout=300))
    await keeping.reached()
    await recover_to(a, None)
    await erase((await start_at(world, "c", HOME)).db)
    world.bucket.heal()
    with pytest.raises(Conflict):
        await slow
    assert not holding(world.bucket)


@virtual
async def test_a_recovery_that_was_overtaken_takes_back_the_spare_that_it_stored(world):
    [a] = await idle(world, "a")
    await a.db.put("first", 1)
    earlier = dict(world.bucket.objects)
    await a.db.put("token", SECRET)
    [b] = await idle(world, "b")
    await asyncio.sleep(5)
    world.bucket.objects = earlier
    sparing = world.bucket.inject("hold", "PUT", client="b", when=lambda key: "/segments/" in key)
    slow = asyncio.ensure_future(recover_to(b, None, timeout=300))
    await sparing.reached()
    await recover_to(a, None)
    await erase((await start_at(world, "c", HOME)).db)
    world.bucket.heal()
    with pytest.raises(Conflict):
        await slow
    assert not holding(world.bucket)


@virtual
async def test_an_erasure_empties_a_forwarding_address_that_still_holds_the_last_head(world, caplog):
    [mover] = await idle(world, "mover")
    await mover.db.put("token", SECRET)
    world.bucket.place(NEW).on_write = lambda *_: open_places(world) == [NEW] and mover.crash()
    await asyncio.wait([mover.spawn(mover.db.move(NEW))], timeout=60)
    assert holds_secret(world.bucket.read("head"))
    await erase((await start_at(world, "b", NEW)).db)
    assert not holds_secret(world.bucket.read("head")) and HOME in caplog.text


@virtual
async def test_an_erasure_only_warns_of_a_former_place_that_it_may_not_read(world, caplog):
    [a] = await idle(world, "a")
    await a.db.put("token", SECRET)
    await a.db.move(NEW)
    world.bucket.place(NEW).faults = []
    world.bucket.inject("denied")
    await erase(a.db)
    assert f"The head of {HOME} may still hold" in caplog.text


@virtual
async def test_a_backup_names_a_finished_rehearsal_whose_head_was_put_back(world):
    a, backup = await backed_up(world)
    folder = await leave_a_rehearsal_in(world, backup, is_finished=True)
    await a.run(erase(a.db))
    with pytest.raises(Unfinished, match=f"delete {folder} there"):
        await a.run(a.db.backup(BACKUP, follow_erasures=True))
    assert all(key.startswith(folder) for key in holding(backup))


@virtual
async def test_an_erasure_names_the_copy_that_its_checkout_set_aside(world, caplog):
    a, b = await idle(world, "a", "b")
    await b.db.put("token", SECRET)
    await a.db.put("lost", 1)
    await asyncio.sleep(1)
    world.bucket.objects.clear()
    await recover_to(b, None)
    await a.db.close()
    await a.run(a.join(set_aside=True))
    await erase((await world.start("a")).db)
    assert ".bucketlog.aside-1 may hold erased values" in caplog.text


@pytest.mark.parametrize("is_erased", [True, False])
@virtual
async def test_a_post_that_came_late_to_a_removed_mirror_is_deleted(world, is_erased):
    async def write(db):
        async with db:
            while not is_removed:
                await db.put("token", SECRET)

    (a, mirror), is_removed = await founder(world), False
    writers = [await world.start(name) for name in "bcd"]
    posts = world.bucket.inject("late_write", "PUT", f"{EXPRESS}inbox/", seconds=6)
    writing = [node.spawn(write(node.db)) for node in writers]
    await asyncio.wait_for(posts.reached(), 30)
    await a.run(a.db.remove_mirror())
    is_removed = True
    await asyncio.gather(*writing)
    await asyncio.sleep(30)
    assert holding(mirror)
    if is_erased:
        await a.run(erase(a.db))
    else:
        await world.start("follower")
        await asyncio.sleep(20 * 60)
        await a.db.sync()
        assert not (await checkout_of(a.db).read(Mirroring.of, None)).urls
    assert not holding(mirror)


async def follow_until_passed(world):
    """After a recovery, upkeep must first wait for its lease."""
    db = (await world.start("follower")).db
    async with asyncio.timeout(3600):
        while (await db.status()).second_pass_at:
            await asyncio.sleep(60)
    return db


@pytest.mark.parametrize("folder", ["/parts/", "/attachments/"])
@virtual
async def test_a_second_pass_after_a_recovery_deletes_a_late_upload_and_nothing_else(world, folder):
    async def write():
        await b.db.put("token", [SECRET, Random(1).randbytes(200_000).hex()])
        await b.db.snapshot()

    a, b = await idle(world, "a", "b")
    await a.db.put("kept", 1)
    upload = world.bucket.inject("hold", "PUT", client="b", when=lambda key: folder in key)
    b.spawn(write())
    await upload.reached()
    b.crash()
    await a.db.commit(delete=["token"])
    await erase(a.db)
    kept = set(world.bucket.keys("lineages/"))
    world.bucket.heal()
    await until(lambda: holding(world.bucket))
    world.bucket.delete("head")
    await recover_to(a, None)
    await follow_until_passed(world)
    assert not holding(world.bucket) and kept <= set(world.bucket.keys())


@pytest.mark.parametrize("is_asked_for", [True, False])
@virtual
async def test_a_second_pass_deletes_the_late_output_of_a_deleted_job(world, is_asked_for):
    [a] = await idle(world, "a")
    await run_job(world, "kept")
    kept = outputs(world.bucket)
    await run_job(world, "deleted")
    late = outputs(world.bucket)
    await a.db.jobs.delete("deleted")
    await erase(a.db)
    for key, body in late.items():
        world.bucket.write(key, body)
    c = await world.start("c", follow=not is_asked_for)
    await asyncio.sleep(20 * 60)
    if is_asked_for:
        await c.db.gc()
    assert outputs(world.bucket) == kept != late


@virtual
async def test_a_second_pass_keeps_the_output_of_a_job_that_a_recovery_left_out(world):
    a, _ = await backed_up(world)
    await erase(a.db)
    earlier = dict(world.bucket.objects)
    await run_job(world, "left out")
    kept, world.bucket.objects = outputs(world.bucket), earlier
    world.bucket.delete("head")
    await recover_to(a, None, discard=True)
    for key, body in kept.items():
        world.bucket.write(key, body)
    assert not await (await follow_until_passed(world)).jobs.list()
    assert outputs(world.bucket) == kept != {}


async def second_pass(db):
    assert (await db.status()).second_pass_at
    await asyncio.sleep(UNTIL_DUE_S)
    await db.gc()
    assert not (await db.status()).second_pass_at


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
    earlier = dict(world.bucket.objects)
    await b.db.put("ours", 1)
    world.bucket.objects = earlier
    await a.db.put("left out", 1)
    [attachment] = [key for frame in head_of(world).frames for key in frame.attachment_keys()]
    await recover_to(b, None, discard=True)
    assert world.bucket.read(attachment) and any("/heads/" in key for key in world.bucket.objects)
    await second_pass((await start_at(world, "c", HOME, follow=False)).db)
    assert world.bucket.read(attachment), "the kept head's attachment was deleted"


@virtual
async def test_a_second_pass_deletes_a_late_upload_though_the_erasures_manifest_is_lost(world):
    a, manifest = await erased_before_a_late_upload(world)
    world.bucket.delete(manifest)
    world.bucket.delete("head")
    await recover_to(a, None)
    [c] = await idle(world, "c")
    await second_pass(c.db)
    assert not holding(world.bucket), "the pass is finished, and the bucket holds the value"


@virtual
async def test_a_second_pass_deletes_nothing_at_a_place_where_no_round_follows_the_erasures_base(world):
    a, manifest = await erased_before_a_late_upload(world)
    checkout, head = checkout_of(a.db), head_of(world)
    base = head.index.snapshots[0].position
    world.bucket.delete(manifest)
    find = partial(erased_among_spared, checkout.client, checkout.store_id, manifest)
    assert await find(base.chain, base.round, head.position.round + 1)
    assert not await find(bytes(16), base.round, head.position.round + 1)
