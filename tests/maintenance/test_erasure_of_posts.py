"""Neither a post that a neighbour carries nor a large commit's findings bring a value back after its erasure."""

import asyncio

import pytest
from msgspec.structs import replace
from support.crowds import one_machines_crowd, s3_world, the_combiner, write
from support.erasures import SECRET, objects_with_secret
from support.upkeep import ON_REQUEST, standing_still

from bucketlog import Conflict
from bucketlog.writer.inbox.outbox import Outbox
from bucketlog.writer.policy import timing
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_carrier_that_was_paused_past_an_erasure_does_not_upload_the_value(monkeypatch):
    carriers, paused, open_outbox, leave = [], [], Outbox.open, Outbox.leave

    def leave_and_pause(outbox, post):
        if (is_left := leave(outbox, post)) and SECRET.encode() in post and not paused:
            paused.append(carriers[-1])
            carriers[-1].pause()
        return is_left

    monkeypatch.setattr(timing, "_RINGING_CROWD", 4)
    monkeypatch.setattr(timing, "_CARRYING_CROWD", 4)
    monkeypatch.setattr(Outbox, "open", lambda it: carriers.append(running_loop().current) or open_outbox(it))
    monkeypatch.setattr(Outbox, "leave", leave_and_pause)
    with s3_world() as world:
        owner, *others = await one_machines_crowd(world)
        writing = {node: node.spawn(write(node.db, 30)) for node in others}
        await the_combiner(others)  # or the owner might take the role, and post nothing
        while not paused:
            assert not all(task.done() for task in writing.values()), "nobody carried its post"
            await owner.run(owner.db.put("token", SECRET))
        await asyncio.gather(*(writing[node] for node in others if node not in paused))
        await owner.run(erase(owner.db))
        assert objects_with_secret(world) == []

        leaks = []
        world.bucket.on_write = lambda key, body: SECRET.encode() in body and leaks.append(key)
        paused[0].resume()
        await writing[paused[0]]
        await asyncio.sleep(120)
        assert (leaks, objects_with_secret(world)) == ([], [])


async def erase(db):
    await db.delete("token")
    await db.snapshot()
    await db.gc(keep_history=0)


@pytest.mark.parametrize("is_held", [False, True])
@virtual
async def test_the_findings_of_a_commit_that_patches_a_record_do_not_outlast_its_erasure(is_held):
    with World(tuning=replace(ON_REQUEST, large_keys=20, attachment_bytes=200)) as world:
        a, b = await world.start("a"), await world.start("b")
        await a.db.put("token", {"text": SECRET})
        upload = world.bucket.inject("hold", "PUT", client="b", count=1, when=lambda key: "/attachments/" in key)
        patching = b.spawn(b.db.commit(patch={key: {"seen": key} for key in ["token", *map(str, range(100))]}))
        await upload.reached()
        if is_held:
            with standing_still(b):
                await erase(a.db)
        upload.release()
        await patching
        if not is_held:
            await erase(a.db)
        await asyncio.sleep(5)
        assert objects_with_secret(world) == []


@pytest.mark.parametrize(("keys", "shared_keys"), [(15, 1000), (100, 1000), (100, 10)])
@virtual
async def test_a_writer_that_stood_still_through_an_erasure_deletes_its_late_upload(keys, shared_keys):
    with World(tuning=replace(ON_REQUEST, large_keys=20, attachment_bytes=200, shared_keys=shared_keys)) as world:
        a, b = await world.start("a"), await world.start("b")
        saved = await a.db.put("token", SECRET)
        await b.run(b.db.put("other", 1))
        upload = world.bucket.inject("hold", "PUT", client="b", count=1, when=lambda key: "/attachments/" in key)
        copies = {f"copy/{number}": SECRET + 30 * str(number) for number in range(keys)}
        copying = b.spawn(b.db.commit(put=copies, expect={"token": saved.commit}))
        await upload.reached()
        [late] = [sent.key for sent in world.bucket.requests if sent.fault]
        with standing_still(b):
            await erase(a.db)
        upload.release()
        with pytest.raises(Conflict):
            await copying
        assert late not in world.bucket.objects
