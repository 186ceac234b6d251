"""Each guard of the write path, met in a state where it alone stands between a caller and a wrong answer."""

import asyncio
import gc
import math
from random import Random

import pytest
from msgspec.structs import replace
from support.listening import start_listening, waiting_at
from support.noted import noted_on

from bucketlog import Conflict, InvalidInput, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.frames import encode_attachment
from bucketlog.protocol.proposals import Post, Proposal, Request, new_id
from bucketlog.stored_log.trail import TRAIL
from bucketlog.tasks import Flag
from bucketlog.tuning import Tuning
from bucketlog.writer.call import large
from bucketlog.writer.call.pending import SendGuard, Write
from bucketlog.writer.call.unsettled import UnsettledWrites
from bucketlog.writer.round.preparations import Preparations
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World

NOTHING_INLINE = Tuning(seal_bytes=1, inline_min_bytes=0, inline_max_bytes=0, kept_rounds=0, tail_rounds=1)


class TrustingFence:
    """A holder that never doubts its grant, which is the record `grant`."""

    key = b"grant"

    def __init__(self, generation, next_generation=None, before_going_on=lambda: None):
        self.generation, self._next, self._before_going_on = generation, next_generation, before_going_on

    def check(self):
        pass

    async def goes_on_after(self, generation):
        self._before_going_on()
        self.generation = self._next or self.generation
        return self.generation != generation


async def two_checkouts(world, **options):
    return await world.start("a", follow=False, **options), await world.start("b", follow=False, max_staleness=0)


async def forget_history(node):
    for value in range(4):
        await node.db.put("other", value)
    await node.db.snapshot()
    await node.db.gc(keep_history=0)


# Fences


@virtual
async def test_the_log_refuses_a_write_whose_holder_has_not_noticed_that_its_grant_closed():
    with World() as world:
        a, b = await two_checkouts(world)
        fence = TrustingFence((await a.db.put("grant", "a")).commit)
        await b.db.put("grant", "b")
        with pytest.raises(LeaseLost):
            await checkout_of(a.db).commit(build_request(put={"k": 1}), [fence])
        assert not (await b.db.get("k")).exists


@virtual
async def test_a_write_that_was_refused_while_its_work_was_suspended_is_saved_under_the_next_lease():
    with World() as world:
        a, b = await two_checkouts(world)
        fence = TrustingFence((await a.db.put("grant", "first")).commit, (await b.db.put("grant", "second")).commit)
        assert (await checkout_of(a.db).commit(build_request(put={"k": 1}), [fence])).commit == 3


@virtual
async def test_a_write_that_was_cancelled_while_its_work_was_suspended_is_sent_again():
    with World() as world:
        a, b = await two_checkouts(world, timeout=5)
        fence = TrustingFence((await a.db.put("grant", "first")).commit, 2)
        world.bucket.inject("hang", "PUT", "head", client="a")

        async def cancel_and_go_on(generation):
            [doubt] = (a.machine.path / ".bucketlog" / "doubts").iterdir()
            assert not (await b.db.outcome(doubt.name)).saved
            world.bucket.heal()
            fence.generation = (await b.db.put("grant", "second")).commit
            return True

        fence.goes_on_after = cancel_and_go_on
        decision = await checkout_of(a.db).commit(build_request(put={"k": 1}), [fence])
        assert (await b.db.get("k")).version == decision.commit


@pytest.mark.parametrize("fault", ["hang", "hang_reply"])
@virtual
async def test_a_write_that_was_in_doubt_when_its_work_was_suspended_is_saved_once(fault):
    with World() as world:
        a, b = await two_checkouts(world, timeout=5)
        first = (await a.db.put("grant", "first")).commit
        fence = TrustingFence(first, first + 1 + (fault == "hang_reply"), world.bucket.heal)
        swap = world.bucket.inject(fault, "PUT", "head", client="a", count=1)
        adding = a.spawn(checkout_of(a.db).commit(build_request(add={"n": 1}), [fence]))
        await swap.reached()
        world.bucket.inject("outage", client="a")
        await asyncio.sleep(1)
        await b.db.put("grant", "second")
        decision = await adding
        record = await b.db.get("n")
        assert (record.value, record.version, decision.totals) == (1, decision.commit, {b"n": b"1"})


@virtual
async def test_a_large_deletion_that_was_in_doubt_counts_only_the_records_that_it_removed():
    with World(tuning=Tuning(large_keys=5)) as world:
        a, b = await two_checkouts(world, timeout=5)
        first = (await a.db.commit(put={"grant": "first"} | {f"p/{n}": n for n in range(20)})).commit
        fence = TrustingFence(first, first + 100, world.bucket.heal)
        upload = world.bucket.inject("hold", "PUT", "lineages/", client="a", count=1, when=lambda key: "/attach" in key)
        deleting = a.spawn(checkout_of(a.db).commit(build_request(delete_prefix=["p/"]), [fence]))
        await upload.reached()
        await b.db.delete("p/7")
        await a.db.sync()  # so that its first swap wins
        swap = world.bucket.inject("hang_reply", "PUT", "head", client="a", count=1)
        upload.release()
        await swap.reached()
        world.bucket.inject("outage", client="a")
        assert (await deleting).deleted == 19


# Endings


@virtual
async def test_a_write_in_doubt_is_not_refused_for_the_precondition_that_its_own_success_broke():
    with World() as world:
        a, b = await two_checkouts(world)
        world.bucket.inject("lost_reply", "PUT", "head", count=1)
        saved = await a.db.put("k", 1, if_absent=True)
        assert (await b.db.get("k")).version == saved.commit


@virtual
async def test_a_posted_write_is_left_to_the_log_though_its_precondition_fails_for_now():
    with World() as world:
        a, _ = await two_checkouts(world)
        await a.db.put("k", "deleted before the post is read")
        checkout = checkout_of(a.db)
        at, writer = await checkout.sync(), checkout._committer.writer
        writer._pending.add(write := Write(build_request(put={"k": 1}, expect={"k": 0}), [], math.inf))
        SendGuard(writer._pending.ready(at), None)
        write.head_requests_before = -1  # as if that head had been confirmed since it began
        assert writer._pending.ready(at) == [write]


@virtual
async def test_no_write_is_judged_by_a_copy_that_is_behind_head():
    with World() as world:
        a, b = await two_checkouts(world, timeout=5)
        reply = world.bucket.inject("hold_reply", "PUT", "head", count=1)
        first = a.spawn(a.db.commit(add={"n": 1}))
        await reply.reached()
        a.machine.set_free_bytes(0)
        reply.release()
        await first
        a.machine.set_free_bytes(None)
        await a.db.commit(add={"n": 1})
        assert (await b.db.get("n")).value == 2


@virtual
async def test_a_write_is_not_refused_on_the_word_of_an_old_head():
    with World() as world:
        a, b = await two_checkouts(world)
        await a.db.put("k", "a")
        newer = await b.db.put("k", "b")
        assert (await a.db.put("k", "a again", if_version=newer.commit)).commit == newer.commit + 1


@virtual
async def test_a_write_that_a_rewind_overtakes_is_refused():
    with World() as world:
        a, b = await two_checkouts(world)
        await b.db.put("k", "undone")
        await asyncio.sleep(5)
        swap = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        writing = a.spawn(a.db.put("copy", "undone"))
        await swap.reached()
        await b.db.rewind(0)
        swap.release()
        with pytest.raises(Conflict, match="rewound"):
            await writing


@virtual
async def test_a_write_that_begins_after_a_rewind_is_not_refused_for_it():
    with World(bucket=VirtualBucket(latency_s=0.0001)) as world:  # so quick that its last head still seems fresh
        a, b = await two_checkouts(world)
        await a.db.put("k", 1)
        rewound = await b.db.rewind(0)
        assert (await a.db.put("k", 2)).lineage == rewound.lineage


@virtual
async def test_a_write_that_never_reached_the_bucket_is_not_in_doubt():
    with World() as world:
        a, _ = await two_checkouts(world, timeout=5)
        world.bucket.inject("unsent", "PUT")
        with pytest.raises(Unavailable) as refusal:
            await a.db.put("k", 1)
        assert noted_on(refusal.value) == []


@virtual
async def test_a_write_whose_round_has_been_collected_ends_unknown_without_waiting_out_its_timeout():
    with World(tuning=NOTHING_INLINE) as world:
        a, b = await two_checkouts(world, timeout=600)
        reply = world.bucket.inject("hang_reply", "PUT", "head", client="a", count=1)
        writing = a.spawn(a.db.commit(add={"n": 1}))
        await reply.reached()
        a.pause()
        await asyncio.sleep(1)
        await forget_history(b)
        a.resume()
        with pytest.raises(OutcomeUnknown) as unknown:
            await asyncio.wait_for(writing, 60)
        assert (await a.db.outcome(unknown.value.id)).commit == (await b.db.get("n")).version
        assert (await b.db.get("n")).value == 1


@pytest.mark.parametrize("fault", ["hang", "outage", "denied"])
@virtual
async def test_outcome_stays_unknown_while_the_log_cannot_be_read(fault):
    with World() as world:
        a, b = await two_checkouts(world, timeout=5)
        swap = world.bucket.inject("lost_reply", "PUT", "head", count=1)
        writing = a.spawn(a.db.put("k", 1))
        await swap.reached()
        world.bucket.inject(fault)
        with pytest.raises(OutcomeUnknown) as unknown:
            await writing
        id = unknown.value.id
        with pytest.raises(OutcomeUnknown):
            await b.db.outcome(id)
        world.bucket.heal()
        assert (await b.db.outcome(id)).saved


@pytest.mark.parametrize(("round", "window"), [(1000, 512), (0, 0)])
@virtual
async def test_outcome_refuses_an_id_that_this_store_cannot_have_given(round, window):
    with World() as world:
        a = await world.start("a")
        with pytest.raises(InvalidInput):
            await a.db.outcome(new_id(round, window, Random(0)).hex())


@virtual
async def test_a_stray_file_among_the_doubts_holds_up_no_write():
    with World() as world:
        a = await world.start("a", timeout=5)
        (doubts := a.machine.path / ".bucketlog" / "doubts").mkdir()
        for name in ".DS_Store", "ab":
            (doubts / name).touch()
        assert (await a.db.put("k", 1)).commit == 1


def test_settling_a_doubt_twice_leaves_the_folder_in_which_another_process_is_about_to_note_one(tmp_path):
    (tmp_path / "doubts").mkdir()
    UnsettledWrites(tmp_path).remove(bytes(16))
    assert (tmp_path / "doubts").exists()


# Large commits


@virtual
async def test_a_large_commit_whose_upload_was_collected_is_uploaded_again():
    with World(tuning=Tuning(attachment_bytes=10)) as world:
        a, b = await two_checkouts(world)
        upload = world.bucket.inject("hold_reply", "PUT", names.LINEAGES, client="a", count=1)
        writing = a.spawn(a.db.put("k", "x" * 100))
        await upload.reached()
        a.pause()
        assert [key for key in world.bucket.objects if "/attachments/000000000000000-" in key]
        await forget_history(b)
        assert not [key for key in world.bucket.objects if "/attachments/000000000000000-" in key]
        upload.release()
        a.resume()
        assert (await writing).commit == (await b.db.get("k")).version


@pytest.mark.parametrize("change", ["put", "large put", "rewind", "restore"])
@virtual
async def test_a_large_commit_is_judged_on_records_that_changed_while_it_was_prepared(change):
    with World(
        tuning=replace(NOTHING_INLINE if change == "restore" else Tuning(attachment_bytes=50), large_keys=2)
    ) as world:
        a, b = await two_checkouts(world)
        await a.db.put("k", "old")
        upload = world.bucket.inject(
            "hold", "PUT", "lineages/", client="a", count=1, when=lambda key: "/attachments/" in key
        )
        writing = a.spawn(a.db.commit(put=dict.fromkeys("ijk", "mine")))
        await upload.reached()
        await asyncio.sleep(1)
        await (b.db.rewind(0) if change == "rewind" else b.db.put("k", "new" * (100 if change == "large put" else 1)))
        if change == "restore":
            await forget_history(b)
        upload.release()
        if change == "rewind":
            with pytest.raises(Conflict, match="rewound"):
                await writing
            assert not await b.db.get("k")
        else:
            saved = await writing
            assert (await b.db.get("k")).version == saved.commit
        await b.db.verify()  # which recomputes the digest


@virtual
async def test_a_combiner_downloads_anothers_large_commit_and_tries_again_if_it_cannot():
    with World() as world:
        checkout = checkout_of((await world.start("a", timeout=5)).db)
        at, writes = await checkout.sync(), build_request(put={"k": 1}).writes
        world.bucket.write(key := names.new_object("attachments", at, Random(0)), encode_attachment(writes, at))
        attachments, request = Preparations(checkout.client, checkout._log, Flag()), Request(attachment=key)
        world.bucket.inject("outage", "GET", key)
        assert attachments.prepared(b"id", request) is None
        await asyncio.sleep(120)
        world.bucket.heal()
        for _ in range(2):
            assert attachments.prepared(b"id", request) is None
            await asyncio.sleep(1)
        assert attachments.prepared(b"id", request).writes == writes


# The inbox


@pytest.mark.parametrize("trouble", [("outage", "LIST"), ("outage", "GET"), ("short_page", "LIST"), "junk"])
@virtual
async def test_a_combiner_hears_every_post_in_spite_of(trouble):
    with World() as world:
        checkout = checkout_of((await world.start("a", follow=False)).db)
        at, random = await checkout.sync(), Random(0)
        proposals = [Proposal(new_id(at.round, 512, random), at.round, at.chain, "", Request()) for _ in range(9)]
        for proposal in proposals:
            post = Post(b"writer", world.bucket.time() + 60, [proposal])
            world.bucket.write(names.new_post(at.round, proposal.id, 1, random), post.encode(at))
        world.bucket.page_keys = 2
        if trouble == "junk":
            world.bucket.write(names.inbox_shard(0) + "notes.txt", b"junk")
            world.bucket.write(names.new_post(at.round, bytes(16), 1, random), b"junk")
        else:
            world.bucket.inject(*trouble, names.INBOX, count=4)
        listener = start_listening(checkout, at)
        await asyncio.sleep(5)
        assert {proposal.id for proposal in waiting_at(listener, 0)} == {proposal.id for proposal in proposals}


@virtual
async def test_saved_writes_leave_nothing_for_the_garbage_collector():
    with World() as world:
        node = await world.start("a", follow=False)
        gc.collect()
        gc.disable()
        try:
            before = sum(type(each) is Write for each in gc.get_objects())
            for value in range(20):
                await node.db.put("key", value)
            await asyncio.sleep(10)
            assert sum(type(each) is Write for each in gc.get_objects()) <= before
        finally:
            gc.enable()


@virtual
async def test_a_killed_writers_doubts_share_one_download_of_the_trail():
    with World(tuning=NOTHING_INLINE) as world:
        a, b = await two_checkouts(world)
        reply = world.bucket.inject("hang_reply", "PUT", "head", client="a", count=1)
        for n in range(40):
            a.spawn(a.db.put(f"k/{n}", n))
        await reply.reached()
        await asyncio.sleep(0.1)
        a.crash()
        await forget_history(b)
        downloads = world.bucket.inject("latency", "GET", TRAIL, client="a.2", seconds=0.1)
        await (await world.start("a", follow=False)).db.put("next", 1)
        assert 0 < downloads.fired <= 2


@virtual
async def test_a_prefix_whose_keys_no_reader_would_expand_is_not_deleted_in_one_commit(monkeypatch):
    with World(tuning=Tuning(large_keys=2)) as world:
        a = await world.start("a")
        await a.db.commit(put={f"old/{n:04000}": n for n in range(100)})
        monkeypatch.setattr(large, "MAX_EXPANDED_BYTES", 300_000, raising=False)
        with pytest.raises(InvalidInput, match="in steps"):
            await a.db.commit(delete_prefix=["old/"], put=dict.fromkeys("abc"))
        assert (await a.db.sync()).commit == 1
