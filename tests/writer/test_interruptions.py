"""However a write is interrupted, it stays behind its caller's next, and is named if it is saved."""

import asyncio
import errno
import os
import signal
import threading
from contextlib import suppress
from random import Random

import pytest
from support.held_swap import PLACES, value_after_ctrl_c
from support.interrupted_writes import (
    TOGETHER,
    beside_a_combiner,
    gathered,
    gathered_with_errors,
    grouped,
    in_turn,
)
from support.noted import noted_on

import bucketlog
from bucketlog import Conflict, DiskError, HistoryGone, OutcomeUnknown, Unavailable, aio
from bucketlog.api.database import checkout_of
from bucketlog.api.transactions import Transaction
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.protocol import names
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.proposals import window_of
from bucketlog.replica.log import Log
from bucketlog.replica.replica import Replica
from bucketlog.writer.call import naming, unsettled
from bucketlog.writer.call.packing import Packer
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


async def saved_commits(db, ids):
    return {outcome.commit for id in ids if (outcome := await db.outcome(id)).saved}


async def versions(db, prefix):
    return {record.version async for record in db.scan(prefix)}


@pytest.mark.parametrize("form", [in_turn, *TOGETHER])
@virtual
async def test_a_write_that_begins_straight_after_a_cancel_stays_behind_the_cancelled_one(form):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        a = await beside_a_combiner(world)
        held = world.bucket.inject("hold", "PUT", names.INBOX, client="a", count=2)  # its post and its ring

        checkout, named = checkout_of(a.db), []

        async def first():
            try:
                await a.db.put("k", "old")
            except asyncio.CancelledError as error:
                named.extend(noted_on(error))
                raise

        async def change_of_mind():
            old = asyncio.create_task(form(first))
            await held.reached(2)
            await asyncio.sleep(0.06)  # past the pause between two posts
            old.cancel()
            return await checkout.commit(build_request(put={"k": "new"}))

        new = await a.spawn(change_of_mind())
        assert (await checkout.outcome(bytes.fromhex(*named))).round < new.round  # in one round, either might be first
        held.release()
        await asyncio.sleep(3)
        assert (await a.db.get("k")).value == "new"


@pytest.mark.parametrize("seed", range(12))
@virtual
async def test_whenever_writes_are_abandoned_the_next_stands(seed):
    rng = Random(seed)
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        a = await beside_a_combiner(world)
        for turn in range(3):
            fault = rng.choice(["hold", "hold_reply"]), "PUT", rng.choice(["", names.INBOX, "head"])
            held, keys = world.bucket.inject(*fault, client="a", count=rng.randint(1, 4)), [f"{turn}/0", f"{turn}/1"]
            writes = [lambda key=key, db=a.db: db.put(key, "old") for key in keys]
            writing = a.spawn(rng.choice([gathered, gathered_with_errors, grouped])(*writes))
            await asyncio.sleep(rng.choice([0.001, 0.03, 0.3]) * rng.uniform(0.1, 2))
            if rng.random() < 0.3:
                a.crash()
                a = await world.start("a", timeout=5, max_staleness=0)
            else:
                writing.cancel()
            while True:
                with suppress(Unavailable, OutcomeUnknown):
                    await a.run(a.db.commit(put=dict.fromkeys(keys, "new")))  # or its lock would outlive a crash
                    break
            held.release()
            world.bucket.heal()
            await asyncio.sleep(1)
            assert [(await a.db.get(key)).value for key in keys] == ["new", "new"]


@virtual
async def test_a_write_that_waits_out_an_outage_of_its_job_is_named():
    class Suspended:
        key, generation = b"never written", 0

        def check(self):
            pass

        async def goes_on_after(self, generation):
            await asyncio.Future()

    with World() as world:
        a = await world.start("a", timeout=2)
        a.db._fences = lambda: [Suspended()]
        reply = world.bucket.inject("hold_reply", "PUT", "head")

        async def outage():
            await reply.reached()
            world.bucket.inject("outage")

        a.spawn(outage())
        with pytest.raises(TimeoutError) as timed_out:
            async with asyncio.timeout(40):
                await a.db.add("k")
        world.bucket.heal()
        assert await saved_commits(a.db, noted_on(timed_out.value)) == {1}


@pytest.mark.parametrize("is_killed", [False, True])
@virtual
async def test_a_write_that_is_abandoned_on_a_full_disk_stays_behind_the_next(monkeypatch, is_killed):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        a = await beside_a_combiner(world)
        held = world.bucket.inject("hold", "PUT", names.INBOX, client="a", count=2)
        old = a.spawn(a.db.put("k", "old"))
        await held.reached(2)
        monkeypatch.setattr(unsettled, "add_flag", lambda *_: None)
        failing = world.bucket.inject("outage", "PUT", client="a.2" if is_killed else "a")
        if is_killed:
            a.crash()
            with pytest.raises(Unavailable):
                await (await world.start("a", timeout=2)).db.put("k", "finds the note, and cannot copy it")
        else:
            with pytest.raises(OutcomeUnknown):
                await old
        world.bucket.heal(failing)
        monkeypatch.undo()
        await (await world.start("a")).db.put("k", "new")
        held.release()
        await asyncio.sleep(3)
        assert (await (await world.start("b")).db.get("k")).value == "new"


@virtual
async def test_a_write_whose_id_the_disk_cannot_take_is_not_sent(monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    with World() as world:
        a = await world.start("a")
        monkeypatch.setattr(unsettled._UnderWay, "_create", full)
        with pytest.raises(DiskError, match=r"Nothing was written.*No space"):
            await a.db.put("k", 1)
        monkeypatch.undo()
        assert (await a.db.put("k", 2)).commit == 1


@pytest.mark.parametrize("asks", [False, True])
@virtual
async def test_a_write_in_doubt_is_cancelled_though_the_log_can_no_longer_tell_of_it(monkeypatch, asks):
    async def gone(*_):
        raise HistoryGone

    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        a = await beside_a_combiner(world)
        held = world.bucket.inject("hold", "PUT", names.INBOX, client="a", count=2)
        old = a.spawn(a.db.put("k", "old"))
        await held.reached(2)
        failing = world.bucket.inject("outage", client="a")
        with pytest.raises(OutcomeUnknown) as unknown:
            await old
        world.bucket.heal(failing)
        find_decisions = Log.find_decisions
        monkeypatch.setattr(Log, "find_decisions", gone)
        if asks:
            with pytest.raises(HistoryGone):
                await a.db.outcome(unknown.value.id)
        else:
            await a.db.put("other", 1)
        checkout, id = checkout_of(a.db), bytes.fromhex(unknown.value.id)
        assert await find_decisions(checkout._log, [id], window_of(id).start - 1, (await checkout.sync()).round)
        held.release()
        await asyncio.sleep(3)
        assert not (await a.db.get("k")).exists


@virtual
async def test_a_write_that_a_copy_of_its_checkout_cancels_is_sent_again():
    with World() as world:
        a, copy = await world.start("a"), await world.start("copy")
        swap = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        writing = a.spawn(a.db.add("k"))
        await swap.reached()
        [note] = (a.machine.path / ".bucketlog" / "sending").iterdir()
        (sending := copy.machine.path / ".bucketlog" / "sending").mkdir(exist_ok=True)
        (sending / note.name).write_bytes(note.read_bytes())
        await copy.db.put("other", 1)
        swap.release()
        assert await writing == 1


@pytest.mark.parametrize("count", [1500, 3000])
@virtual
async def test_a_large_commit_that_a_rewind_overtakes_is_refused(count):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        await b.db.put("price", 0)
        upload = world.bucket.inject("hold", "PUT", "lineages/", client="a", count=1)
        writing = a.spawn(a.db.commit(put={f"bills/{n}": "x" * 60 for n in range(count)}))
        await upload.reached()
        await b.db.rewind(0)
        upload.release()
        with pytest.raises(Conflict, match="rewound"):
            await writing


@virtual
async def test_outcome_is_unknown_while_it_cannot_be_told_whether_this_is_the_live_store(monkeypatch):
    async def unreachable(*_):
        raise Unavailable("Nothing was written. Could not catch up.")

    with World() as world:
        a = await world.start("a")
        world.bucket.inject("hold_reply", "PUT", "head")
        with pytest.raises(TimeoutError) as timed_out:
            await asyncio.wait_for(a.db.put("k", 1), 0.5)
        monkeypatch.setattr(checkout_of(a.db)._replica.residence, "require", unreachable)
        with pytest.raises(OutcomeUnknown) as unknown:
            await a.db.outcome(*noted_on(timed_out.value))
        assert "Nothing was written" not in str(unknown.value)


@virtual
async def test_a_call_that_finds_nothing_to_do_straight_after_a_cancel_settles_the_cancelled_write():
    with World() as world:
        a = await world.start("a", max_staleness=0)
        swap = world.bucket.inject("hold", "PUT", "head", count=1)
        pausing = asyncio.create_task(a.db.queues.pause("q"))
        await swap.reached()
        pausing.cancel()
        await a.db.queues.resume("q")
        swap.release()
        await asyncio.sleep(5)
        assert not any(queue.is_paused for queue in await a.db.queues.list())


@pytest.mark.parametrize("is_rewound_after", [False, True])
@virtual
async def test_a_write_that_is_taken_back_from_its_host_does_not_pass_a_rewind(is_rewound_after):
    with World() as world:
        host, b = await world.start("a"), await world.start("b")
        await b.db.put("price", 0)
        if not is_rewound_after:
            await b.db.rewind(0)
        await host.db.sync()
        swap, ids = world.bucket.inject("hold", "PUT", "head", client="a", count=1), []

        async def serve():
            with naming.witnessed_by(lambda id: not ids.append(id)):
                await host.db.put("price", 1)

        host.spawn(serve())
        await swap.reached()
        lineage = await checkout_of(host.db).current_lineage()
        host.crash()
        if is_rewound_after:
            await b.db.rewind(0)
        caller = await world.start("a")
        with naming.left_in_doubt(ids[-1]) as write:
            await checkout_of(caller.db).take_over(write, lineage)
            with suppress(Conflict):
                await caller.db.put("price", 1)
        assert bool(await caller.db.get("price")) != is_rewound_after


# Real signals


@pytest.mark.parametrize("raises", [False, True])
def test_a_handlers_write_is_not_overtaken_by_the_one_that_it_interrupted(url, tmp_path, monkeypatch, raises):
    """The first is slow to be uploaded, so that the handler's would pass it."""
    attach, has_handler_written = Packer.attach, threading.Event()

    async def signal_and_dawdle(*arguments):
        os.kill(os.getpid(), signal.SIGUSR1)
        await asyncio.to_thread(has_handler_written.wait, 1.5)
        return await attach(*arguments)

    def stop(*_):
        db.put("k", "stopped")
        has_handler_written.set()
        while len(list(db.log(key="k"))) < 2:
            db.sync()
        if raises:
            raise KeyboardInterrupt

    bucketlog.init(url, tmp_path)
    monkeypatch.setattr(Packer, "attach", signal_and_dawdle)
    before = signal.signal(signal.SIGUSR1, stop)
    try:
        with bucketlog.open(tmp_path, max_staleness=0) as db:
            with suppress(KeyboardInterrupt):
                db.put("k", "running" * 10_000)
            assert db.get("k").value == "stopped"
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_an_interrupted_call_begins_no_write_until_its_handler_has_returned(url, tmp_path, monkeypatch):
    plan, has_handler_written = Transaction._request, threading.Event()

    async def signal_and_wait(*arguments):
        os.kill(os.getpid(), signal.SIGUSR1)
        await asyncio.to_thread(has_handler_written.wait)
        return await plan(*arguments)

    def stop(*_):
        db.put("k", "stopped")
        has_handler_written.set()
        for n in range(5):
            db.put("other", n)
        raise KeyboardInterrupt

    bucketlog.init(url, tmp_path)
    monkeypatch.setattr(Transaction, "_request", signal_and_wait)
    before = signal.signal(signal.SIGUSR1, stop)
    try:
        with bucketlog.open(tmp_path, max_staleness=0) as db:
            with pytest.raises(KeyboardInterrupt):
                db.transact(lambda tx: tx.put("k", "running"))
            assert db.get("k").value == "stopped"
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("ends", [True, False])
def test_a_handlers_blocking_write_settles_the_async_one_that_it_interrupted(url, tmp_path, monkeypatch, ends):
    """Once its id has a verdict in the log, no copy of it that is on its way can land."""
    swap, has_signalled, under_way, decided = Replica.swap, [], [], []

    async def signal_as_it_is_sent(*arguments):
        if not has_signalled:
            has_signalled.append(True)
            signal.raise_signal(signal.SIGUSR1)
        return await swap(*arguments)

    def stop(*_):
        under_way.extend(write.id.hex() for each in unsettled._locking for write in each.writes)
        blocking.put("k", "stopped")
        head = checkout_of(blocking._inner).health.head
        decided.extend(id.hex() for frame in head.frames for id in frame.ids())
        if ends:
            writing[0].cancel()

    async def main():
        async with aio.open(tmp_path) as db:
            writing.append(asyncio.create_task(db.put("k", "running")))
            await asyncio.wait(writing)
            assert ends or writing[0].result()

    bucketlog.init(url, tmp_path)
    before, writing = signal.signal(signal.SIGUSR1, stop), []
    try:
        with bucketlog.open(tmp_path, max_staleness=0) as blocking:
            monkeypatch.setattr(Replica, "swap", signal_as_it_is_sent)
            asyncio.run(main())
            assert under_way and set(under_way) <= set(decided)
            assert [commit.changes[0].value for commit in blocking.log(key="k", after=0)] == ["running", "stopped"]
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("cancels", [False, True])
def test_a_coroutines_blocking_writes_settle_an_async_one_and_do_not_starve_it(url, tmp_path, monkeypatch, cancels):
    swap, is_sent, has_written = Replica.swap, asyncio.Event(), asyncio.Event()

    async def hold_until_it_has_written(*arguments):
        if threading.current_thread() is threading.main_thread():
            is_sent.set()
            await has_written.wait()
            has_written.clear()
        return await swap(*arguments)

    def write_each_local(one=1, two=2):
        for name, value in locals().items():
            blocking.put(name, repr(value))

    async def main():
        async with aio.open(tmp_path) as db:
            writing, ids = asyncio.create_task(db.put("async", 1)), []
            writing.add_done_callback(lambda _: is_sent.set())
            while await is_sent.wait() and not writing.done():
                is_sent.clear()
                ids += {write.id for each in unsettled._locking for write in each.writes} - {*ids}
                if cancels:
                    writing.cancel()
                write_each_local()
                frames = checkout_of(blocking._inner).health.head.frames
                assert any(frame.decision_on(ids[0]) for frame in frames) and len(ids) <= 2
                if cancels or len(frames) > 10:
                    monkeypatch.undo()
                has_written.set()
            assert cancels or writing.result()

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as blocking:
        monkeypatch.setattr(Replica, "swap", hold_until_it_has_written)
        asyncio.run(main())


@virtual
async def test_a_write_is_refused_if_the_notes_of_killed_ones_cannot_be_listed(monkeypatch):
    def failing(path, listdir=os.listdir):
        if str(path).endswith("sending"):
            raise OSError(errno.EIO, "Input/output error")
        return listdir(path)

    with World() as world:
        db = (await world.start("a")).db
        with monkeypatch.context() as patch, pytest.raises(DiskError):
            patch.setattr(os, "listdir", failing)
            await db.put("k", 1)
        assert (await db.put("k", 1)).commit == 1


def test_a_write_that_a_stopped_loop_has_left_is_settled_before_the_next(url, tmp_path, monkeypatch):
    async def stop_as_it_is_sent(*_):
        runner.get_loop().call_soon(signal.raise_signal, signal.SIGINT)
        await asyncio.Future()

    async def main():
        async with aio.open(tmp_path) as db:
            await db.put("k", "running")

    bucketlog.init(url, tmp_path)
    with asyncio.Runner() as runner, bucketlog.open(tmp_path) as blocking:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Replica, "swap", stop_as_it_is_sent)
            runner.get_loop().run_until_complete(main())
        [id] = [it.id.hex() for each in unsettled._locking for it in each.writes]
        blocking.put("k", "stopped")
        assert any(frame.decision_on(bytes.fromhex(id)) for frame in checkout_of(blocking._inner).health.head.frames)


def test_a_write_that_was_cancelled_on_a_stopped_loop_goes_on(url, tmp_path, monkeypatch):
    async def stop_as_it_is_sent(*arguments, swap=Replica.swap):
        if asyncio.get_running_loop() is loop:
            sends.append(True)
            if len(sends) < 6:
                loop.stop()
            await asyncio.sleep(0)
            await asyncio.sleep(0)
        return await swap(*arguments)

    async def main():
        async with aio.open(tmp_path) as db:
            return await db.put("k", "running")

    bucketlog.init(url, tmp_path)
    with asyncio.Runner() as runner, bucketlog.open(tmp_path, max_staleness=0) as blocking:
        loop, sends, ids = runner.get_loop(), [], set()
        monkeypatch.setattr(Replica, "swap", stop_as_it_is_sent)
        writing = loop.create_task(main())
        while not writing.done():
            try:
                loop.run_until_complete(writing)
            except RuntimeError:  # the loop was stopped
                ids |= {write.id for each in unsettled._locking for write in each.writes}
                blocking.put("other", 1)
        assert len(ids) <= 2  # a third would mean that it was cancelled again
        assert blocking.get("k").value == "running"


def test_an_id_that_is_cancelled_after_its_swap_has_failed_is_not_used_again(url, tmp_path, monkeypatch):
    async def fail_and_stop(*_):
        monkeypatch.undo()
        teammate.put("rival", 1)
        loop.call_soon(signal.raise_signal, signal.SIGINT)
        await asyncio.sleep(0)
        return Unknown(Hint.FAILED, "500")

    async def main():
        async with aio.open(tmp_path / "mine") as db:
            return await db.put("k", "running")

    bucketlog.init(url, tmp_path / "mine")
    bucketlog.join(url, tmp_path / "theirs")
    with (
        asyncio.Runner() as runner,
        bucketlog.open(tmp_path / "mine", max_staleness=0) as blocking,
        bucketlog.open(tmp_path / "theirs") as teammate,
    ):
        loop = runner.get_loop()
        monkeypatch.setattr(Replica, "swap", fail_and_stop)
        writing = loop.create_task(main())
        with pytest.raises(KeyboardInterrupt):
            loop.run_until_complete(writing)
        [id] = [it.id.hex() for each in unsettled._locking for it in each.writes]
        blocking.put("other", 1)
        assert not blocking.outcome(id).saved
        loop.run_until_complete(writing)
        assert blocking.get("k").value == "running"
        blocking.put("other", 2)
        frames = checkout_of(blocking._inner).health.head.frames
        assert sum(bool(frame.decision_on(bytes.fromhex(id))) for frame in frames) == 1


@pytest.mark.parametrize("swaps_before", [0, 1], ids=["grant", "release"])
@pytest.mark.parametrize("fault", ["hold", "hold_reply"])
@virtual
async def test_a_leases_own_commits_are_not_named_as_the_callers(fault, swaps_before):
    with World() as world:
        db = (await world.start("a")).db
        world.bucket.inject(fault, "PUT", "head", skip=swaps_before, count=1)
        with pytest.raises(TimeoutError) as timed_out:
            async with asyncio.timeout(1), db.lease("billing"):
                pass
        assert noted_on(timed_out.value) == []


@virtual
async def test_a_timeout_that_closes_a_database_does_not_name_another_tasks_grant():
    async def hold(db):
        async with db.lease("billing"):
            pass

    with World() as world:
        a = await world.start("a")
        world.bucket.inject("hold_reply", "PUT", "head", count=1)
        holding = a.spawn(hold(a.db))
        with pytest.raises(TimeoutError) as timed_out:
            async with asyncio.timeout(1), a.db:
                await asyncio.Future()
        assert noted_on(timed_out.value) == []
        await asyncio.gather(holding, return_exceptions=True)


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("kind", ["import", "rewind"])
def test_a_reset_that_ctrl_c_left_on_a_loop_does_not_undo_a_later_write(url, tmp_path, monkeypatch, kind, place):
    assert value_after_ctrl_c(url, tmp_path, monkeypatch, kind, place) == "later"
