"""The story of each bug that the simulation found, cut down to its few steps."""

import asyncio
import gc
import io
import shutil
from contextlib import aclosing
from unittest import mock

import pytest
from msgspec.structs import replace
from support.noted import noted_on

from bucketlog.checkout import Checkout
from bucketlog.checkout.contention import PlaceInQueue
from bucketlog.errors import DiskError, Diverged, Error, HistoryGone, OutcomeUnknown, Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.local.state_db import StateDb
from bucketlog.local.state_file import Change, StateFile
from bucketlog.protocol.head import CombinerInfo, HeadBytes
from bucketlog.resets import rewind
from bucketlog.snapshots.folding import current
from bucketlog.tuning import Tuning
from bucketlog_lab.checker.events import Troubled
from bucketlog_lab.simulation import VirtualBucket, holding, true_time, virtual
from bucketlog_lab.simulation.client import Client, Stage
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_timeout_names_the_last_failure():
    with World() as world:
        a = await world.start("a", timeout=2)
        world.bucket.inject("slow_down")
        with pytest.raises(Unavailable, match="503"):
            await a.db.sync()


@pytest.mark.parametrize("max_staleness", [60, None])
@virtual
async def test_a_write_saved_on_a_full_disk_is_not_hidden_from_the_checkouts_other_processes(max_staleness):
    with World() as world:
        writer, reader = await world.start("a"), await world.start("a", max_staleness=max_staleness)
        hold = world.bucket.inject("hold_reply", "PUT", "head")
        writing = writer.spawn(writer.db.put("k", 1))
        await hold.reached()
        writer.machine.set_free_bytes(0)
        world.bucket.heal()
        await writing
        with pytest.raises(DiskError):
            await reader.db.get("k")
        writer.machine.set_free_bytes(None)
        assert (await reader.db.get("k")).value == 1


@virtual
async def test_following_outlives_a_disk_error():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        with mock.patch.object(LocalCopy, "status", side_effect=DiskError("I/O error")):
            await asyncio.sleep(5)
        saved = await a.db.put("k", 1)
        await asyncio.sleep(5)
        assert b.db.position.commit == saved.commit


@virtual
async def test_damage_met_while_catching_up_does_not_fail_the_catch_up():
    tuning = Tuning(tail_changes=2, seal_bytes=1, inline_min_bytes=0, inline_max_bytes=0)
    with World(tuning=tuning) as world:
        a, b = await world.start("a"), await world.start("b", follow=False)
        await b.db.close()
        for number in range(10):
            saved = await a.db.put("k", number)
        for listing in b.machine.path.glob(".bucketlog/shelves/*/list"):
            listing.unlink()
        b = await world.start("b", follow=False)
        assert (await b.db.sync()).commit == saved.commit
        assert (await b.db.get("k")).value == 9


@virtual
async def test_a_transaction_is_never_in_doubt_over_its_queue_ticket():
    with World() as world:
        a, b = await world.start("a", timeout=5), await world.start("b")
        tries = 0

        async def collide(transaction):
            nonlocal tries
            tries += 1
            transaction.put("n", transaction.get("n").version)
            await b.db.put("n", "theirs")
            if tries == 2:  # the next write is the ticket
                world.bucket.on_write = lambda key, _: key == "head" and world.bucket.inject("outage", client="a")
                world.bucket.inject("lost_reply", "PUT", "head", client="a")
                await a.db.sync()
                await asyncio.sleep(1)

        with pytest.raises(Unavailable, match="nothing was written"):
            await a.db.transact(collide)


@virtual
async def test_a_rewind_that_landed_is_not_called_refused_when_the_disk_fills():
    with World() as world:
        a = await world.start("a")
        await a.db.put("k", 1)
        world.bucket.inject("lost_reply", "PUT", "head")
        world.bucket.on_write = lambda key, _: key == "head" and a.machine.set_free_bytes(0)
        with pytest.raises(OutcomeUnknown) as caught:
            await a.db.rewind(0)
        a.machine.set_free_bytes(None)
        assert (await a.db.outcome(caught.value.id)).saved


@virtual
async def test_a_timed_out_read_has_ended_when_its_caller_hears_of_it():
    async def never():
        yield await asyncio.Future()

    with World() as world:
        a = await world.start("a", timeout=1)
        with pytest.raises(Unavailable):
            async with aclosing(never()) as items:
                await a.db._checkout.while_progressing(anext(items))


def seal_with_no_draft(node):
    """Damage that only a write meets."""
    path = node.machine.path / ".bucketlog/state/log"
    contents = StateFile(path, node.env).contents()
    with path.open("ab") as file:
        file.write(contents.entry(Change(contents.state, next_mark=b"the next")))


@virtual
async def test_a_join_resumes_over_a_damaged_database_that_never_held_a_position():
    with World() as world:
        a, b = await world.start("a"), world.machine("b").new_node()
        await a.db.put("k", 1)
        await a.db.snapshot()
        world.bucket.inject("outage", prefix="lineages/")
        with pytest.raises(Unavailable):
            await b.join(timeout=1)
        world.bucket.heal()
        StateDb(b.machine.path / ".bucketlog", b.env).create()  # as an earlier release's unfinished join leaves it
        seal_with_no_draft(b)
        await b.join()
        assert (await (await b.open()).get("k")).value == 1


@virtual
async def test_a_write_takes_the_lineage_that_another_process_brought_the_checkout_to():
    with World(bucket=VirtualBucket(latency_s=0.001)) as world:
        one, other = await world.start("a"), await world.start("a")
        await one.db.put("k", 0)
        await other.db.put("k", 1)
        head = HeadBytes(world.bucket.read("head")).whole()
        world.bucket.write(
            "head", replace(head, combining=CombinerInfo(b"combiner")).encode()
        )  # so that the write is posted
        await one.db.sync()
        rewound = await other.db.rewind(0)
        assert (await one.db.get("k")).lineage == rewound.lineage
        assert (await one.db.put("k", 2)).lineage == rewound.lineage


@pytest.mark.parametrize("fault", ["denied", "missing"])
@virtual
async def test_verify_does_not_call_a_bucket_corrupt_because_reads_fail(fault):
    with World() as world:
        a = await world.start("a")
        await a.db.put("k", 1)
        await a.db.snapshot()
        world.bucket.inject(fault, "GET", "lineages/")
        with pytest.raises(Unavailable):
            await a.db.verify(bucket=True)


@virtual
async def test_a_checkout_that_awaits_a_write_which_the_bucket_lost_exports_only_once_told_to_go_without():
    with World() as world:
        a = await world.start("a", follow=False)
        backup = dict(world.bucket.objects)
        await a.db.put("kept", 1)
        hold = world.bucket.inject("hold_reply", "PUT", "head")
        writing = a.spawn(a.db.put("lost", 1))
        await hold.reached()
        a.machine.set_free_bytes(0)
        world.bucket.heal()
        await writing
        a.machine.set_free_bytes(None)
        world.bucket.objects.update(backup)
        offline, exported = await world.start("a", max_staleness=None, follow=False), io.BytesIO()
        with pytest.raises(Diverged):
            await offline.db.get("lost")
        with pytest.raises(Diverged, match="owed"):
            await offline.db.export(exported)
        shutil.rmtree(a.machine.path / ".bucketlog/owed")
        assert (await offline.db.export(exported)).records == 1
        assert b"kept" in exported.getvalue()


@virtual
async def test_a_writer_whose_posts_outlast_their_window_is_heard_in_the_end():
    with World(tuning=Tuning(window_rounds=3), bucket=VirtualBucket(0, profile="s3")) as world:
        slow, *others = [await world.start(f"m{n}") for n in range(6)]
        world.bucket.inject("latency", "PUT", client=slow.name, seconds=0.8)

        async def write_for_ever(node):
            while True:
                await node.db.put(node.name, 1)

        for node in others:
            node.spawn(write_for_ever(node))
        await asyncio.sleep(2)
        assert (await slow.db.put("slow", 1)).commit > 0


@virtual
async def test_verify_does_not_call_a_bucket_corrupt_because_collection_overtakes_it_twice():
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)

        async def replace_every_object(value):
            await b.db.put("k", value)
            await b.db.snapshot(full=True)
            await b.db.gc(keep_history=0)

        await replace_every_object(0)
        await a.db.sync()
        hold = world.bucket.inject("hold", "GET", "lineages/", client="a", when=lambda key: "/snapshots/" in key)
        verifying = a.spawn(a.db.verify(bucket=True))
        for value in 1, 2:
            await hold.reached()
            [wanted] = [key for key in world.bucket.keys("lineages/") if "/snapshots/" in key]
            await replace_every_object(value)
            assert wanted not in world.bucket.objects
            hold.when = lambda key: "/snapshots/" in key and key in world.bucket.objects
            hold.release()
        world.bucket.heal()
        assert (await verifying).objects > 0


@pytest.mark.parametrize("seed", range(4))
@virtual
async def test_two_processes_may_set_one_checkout_aside_at_once(seed):
    with World(seed) as world:
        a = await world.start("a", follow=False)
        backup = dict(world.bucket.objects)
        await a.db.put("lost", 1)
        await a.db.close()
        world.bucket.objects = backup
        nodes = [a.machine.new_node() for _ in range(2)]
        endings = await asyncio.gather(*(node.run(node.join(set_aside=True)) for node in nodes), return_exceptions=True)
        assert [ending for ending in endings if isinstance(ending, Exception) and not isinstance(ending, Error)] == []
        await a.machine.new_node().join(set_aside=True)
        assert not (await (await world.start("a")).db.get("lost")).exists


@virtual
async def test_a_read_that_fails_just_as_it_is_cancelled_leaves_no_stray_error():
    with World() as world:
        a = await world.start("a")

        async def fail():
            caller.cancel()
            raise Unavailable("The read failed.")

        caller = a.spawn(a.db._checkout.while_progressing(fail()))
        await asyncio.wait([caller])
        assert caller.cancelled()
        caller = None
        await asyncio.sleep(1)
        gc.collect()
        assert running_loop().errors == []


@virtual
async def test_an_import_that_is_cancelled_as_it_tidies_up_names_its_saved_write():
    with World() as world:
        a = await world.start("a", follow=False)
        a.env.offload_s = 1
        importing = a.spawn(a.db.import_file(io.BytesIO(b'{"key": "k", "value": 1}')))
        while a.db.position.commit == 0:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.2)
        importing.cancel()
        with pytest.raises(asyncio.CancelledError) as cancelled:
            await importing
        [id] = noted_on(cancelled.value)
        assert (await a.db.outcome(id)).saved


@virtual
async def test_a_rewind_that_collection_overtakes_does_not_miss_the_jobs_that_it_undoes():
    with World(tuning=Tuning(seal_bytes=1, inline_min_bytes=0, inline_max_bytes=0)) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await b.db.commit(put={"photo": 1}, submit=[{"name": "thumbnail", "id": "undone"}])

        async def collect_then_go_on(checkout):
            for value in range(4):
                await b.db.put("k", value)
            await b.db.snapshot()
            await b.db.gc(keep_history=0)
            return await current(checkout)

        with mock.patch.object(rewind, "current_in_full", collect_then_go_on), pytest.raises(HistoryGone):
            await a.db.rewind(0)
        assert (await a.db.get("photo")).exists


@virtual
async def test_a_read_repairs_damage_that_only_a_write_meets():
    with World() as world:
        a, b = await world.start("a"), await world.start("b", follow=False)
        await b.db.close()
        await a.db.put("k", 1)
        seal_with_no_draft(b)
        b = await world.start("b", follow=False, max_staleness=0)
        assert (await b.db.get("k")).value == 1


@virtual
async def test_damage_that_only_applying_a_round_meets_is_repaired():
    with World() as world:
        a, b = await world.start("a"), await world.start("b", follow=False)
        await b.db.close()
        await a.db.put("k", 1)
        seal_with_no_draft(b)
        b = await world.start("b")
        await b.db.sync()
        assert (await b.db.get("k")).value == 1


@pytest.mark.parametrize("call", ["cancel", "retry", "gc"])
@virtual
async def test_a_call_that_is_cancelled_after_its_commit_names_it(call):
    with World() as world:
        a = await world.start("a", follow=False)
        await a.db.jobs.submit("job", "one", delay=100)
        before, real_commit = a.db.position.commit, Checkout.commit

        async def commit(checkout, *args, **kwargs):
            decision = await real_commit(checkout, *args, **kwargs)
            if checkout.position.commit > before:
                calling.cancel()
                await asyncio.sleep(0)
            return decision

        work = a.db.gc(keep_history=5, remember=True) if call == "gc" else getattr(a.db.jobs, call)("one")
        with mock.patch.object(Checkout, "commit", commit), pytest.raises(asyncio.CancelledError) as cancelled:
            await (calling := a.spawn(work))
        outcomes = [await a.db.outcome(id) for id in noted_on(cancelled.value)]
        assert outcomes and outcomes[-1].saved and outcomes[-1].commit == before + 1


@virtual
async def test_a_disk_that_fills_as_a_transaction_queues_is_not_taken_for_an_outage():
    with World() as world:
        a, b, send = await world.start("a"), await world.start("b"), PlaceInQueue.send

        async def beaten(transaction):
            transaction.put("k", transaction.get("k").version)
            await b.run(b.db.put("k", "b"))

        async def as_the_disk_fills(turn, *args):
            world.bucket.inject("lost_reply", "PUT", "head", count=1)
            a.machine.set_free_bytes(0)
            await send(turn, *args)

        with mock.patch.object(PlaceInQueue, "send", as_the_disk_fills), pytest.raises(DiskError):
            await a.run(a.db.transact(beaten))
        assert (await b.run(b.db.get("k"))).value == "b"


@virtual
async def test_a_stopped_runner_is_on_record_as_stopped_until_it_crashes():
    with World() as world:
        node = await world.start("a")
        client = Client(stage := Stage(world), node, max_staleness=0, timeout_s=30)
        client.rng.choice, client.rng.uniform = (lambda choices: choices[-1]), min  # a stop, 3 s into its work
        working = node.spawn(holding.work(client))
        await asyncio.sleep(2)
        world.bucket.inject("outage")  # which keeps it from ending
        await asyncio.sleep(5)
        assert not working.done()
        node.crash()
        stop, stopping = (event for event in stage.events if isinstance(event, Troubled))
        assert stop.at < true_time() and (stopping.began, stopping.at) == (stop.began, true_time())
