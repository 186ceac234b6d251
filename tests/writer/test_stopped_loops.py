"""A write whose event loop is stopped or blocked stays ahead of its program's later writes, or is refused."""

import asyncio
import itertools
import math
import signal
import threading
from contextlib import contextmanager, suppress

import pytest
from support.held_swap import PLACES, about_to_write, at_first_swap, value_after_ctrl_c
from support.interrupted_writes import LOOPS, both_databases, ctrl_c_at_first_swap, step
from support.noted import noted_on

import bucketlog
from bucketlog import Conflict, LeaseLost, OutcomeUnknown, Unavailable, aio, threads
from bucketlog.leases.fencing import releases
from bucketlog.replica.replica import Replica
from bucketlog.writer.call import calls
from bucketlog_lab.store import Fault


@contextmanager
def second_loop(folder):
    async def opened():
        db = await aio.open(folder, follow=False)
        await db.put("ready", True)
        return db

    with asyncio.Runner() as runner:
        yield runner.get_loop(), (db := runner.run(opened()))
        runner.run(db.close())


@pytest.mark.parametrize("place", PLACES)
def test_a_put_that_ctrl_c_left_on_a_loop_does_not_land_after_a_later_write(url, tmp_path, monkeypatch, place):
    assert value_after_ctrl_c(url, tmp_path, monkeypatch, "put", place) == "later"


@pytest.mark.parametrize("kind", ["import", "rewind"])
def test_a_blocking_write_on_its_loop_does_not_fail_a_reset(url, tmp_path, monkeypatch, kind):
    with about_to_write(url, tmp_path, kind) as (loop, resetting, blocking):
        at_first_swap(monkeypatch, loop, lambda: blocking.put("other", 1))
        saved = loop.run_until_complete(resetting)
        assert [commit.commit for commit in blocking.log() if commit.kind == kind] == [saved.commit]
        assert blocking.get("k").value == "old"


@pytest.mark.parametrize("new_loop", LOOPS.values(), ids=LOOPS)
@pytest.mark.parametrize("later", ["blocking", "same loop", "another loop"])
@pytest.mark.parametrize("kind", ["add", "transact", "import"])
def test_wherever_a_loop_stops_its_write_lands_once_and_first_or_is_refused(url, tmp_path, kind, later, new_loop):
    async def put_elsewhere(key):
        async with aio.open(tmp_path, follow=False) as other:
            return await other.put(key, "later")

    with both_databases(url, tmp_path, new_loop) as (loop, db, blocking):
        (rows := tmp_path / "rows.jsonl").write_text('{"key": "k", "value": 1}\n')
        for steps in 1, 2, 4, 8, 10, 13, 16, 20, 25, 32, 64, 128:
            before = blocking.delete("k").commit
            if kind == "transact":
                task = loop.create_task(db.transact(lambda tx: tx.put("k", 1)))
            else:
                task = loop.create_task(db.commit(add={"k": 1}) if kind == "add" else db.import_file(rows))
            step(loop, steps)
            if later == "blocking":
                last = blocking.put("k", "later")
            elif later == "same loop":
                last = loop.run_until_complete(db.put("k", "later"))
            else:
                last = asyncio.run(put_elsewhere("k"))
            expected = [last.commit]
            with suppress(*[Unavailable] * (kind != "add" and later != "same loop")):
                expected.insert(0, loop.run_until_complete(task).commit)
            assert [commit.commit for commit in blocking.log(key="k", after=before)] == expected


@pytest.mark.parametrize("new_loop", LOOPS.values(), ids=LOOPS)
def test_the_clean_up_after_ctrl_c_writes_after_what_it_interrupted(url, tmp_path, new_loop):
    """The first is slow to be uploaded, so that the second would pass it."""
    with both_databases(url, tmp_path, new_loop) as (loop, db, blocking):
        first = loop.create_task(db.put("k", "running" * 10_000))
        step(loop)
        loop.run_until_complete(db.put("k", "stopped"))
        loop.run_until_complete(first)
        assert blocking.get("k").value == "stopped"


def test_a_write_that_was_taken_over_gives_its_own_result(url, tmp_path, monkeypatch):
    with both_databases(url, tmp_path) as (loop, db, blocking):
        blocking.commit(put={"n": 10, "old/1": 1, "old/2": 2})
        task, _ = ctrl_c_at_first_swap(monkeypatch, loop, db.commit(add={"n": 5}, delete_prefix=["old/"]))
        assert blocking.add("n", 100) == 115
        saved = loop.run_until_complete(task)
        assert (saved.totals, saved.deleted, blocking.get("n").value) == ({"n": 15}, 2, 115)


@pytest.mark.parametrize("rival", ["put", "rewind"])
def test_a_write_that_is_taken_over_is_refused_as_it_would_have_been(url, tmp_path, monkeypatch, rival):
    with both_databases(url, tmp_path / "mine") as (loop, db, blocking):
        bucketlog.join(url, tmp_path / "theirs")
        blocking.put("first", 1)
        task, _ = ctrl_c_at_first_swap(monkeypatch, loop, db.put("k", "mine", if_absent=True))
        with bucketlog.open(tmp_path / "theirs") as teammate:
            teammate.put("k", "theirs") if rival == "put" else teammate.rewind(0)
        blocking.delete("k")
        with pytest.raises(Conflict):
            loop.run_until_complete(task)
        assert not blocking.get("k").exists


@pytest.mark.parametrize("new_loop", LOOPS.values(), ids=LOOPS)
def test_the_id_under_which_another_sent_it_is_named(url, tmp_path, monkeypatch, new_loop):
    async def named_if_cancelled():
        try:
            await db.add("k")
        except asyncio.CancelledError as error:
            return noted_on(error)

    with both_databases(url, tmp_path, new_loop) as (loop, db, blocking):
        task, _ = ctrl_c_at_first_swap(monkeypatch, loop, named_if_cancelled())
        blocking.put("other", 1)
        task.cancel()
        ids = loop.run_until_complete(task)
        assert [it.commit for it in map(blocking.outcome, ids) if it.saved] == [blocking.get("k").version]
        loop.run_until_complete(task)
        assert blocking.get("k").value == 1


def test_a_refused_write_is_not_sent_again_behind_a_later_one_by_whoever_takes_it_over(url, tmp_path, monkeypatch):
    async def blocked_once_stored(*arguments, swap=Replica.swap):
        reply = await swap(*arguments)
        if asyncio.get_running_loop() is loop and not blocked:
            blocked.append(blocking.put("other", 1))
        return reply

    async def write():
        calls = db.put("k", 1), db.put("k", 2, if_absent=True), db.delete("k")
        return await asyncio.gather(*calls, return_exceptions=True)

    with both_databases(url, tmp_path) as (loop, db, blocking):
        blocked = []
        monkeypatch.setattr(Replica, "swap", blocked_once_stored)
        assert [isinstance(end, Conflict) for end in loop.run_until_complete(write())] == [False, True, False]
        assert blocked and not blocking.get("k").exists


def test_gathered_writes_that_are_taken_over_keep_their_order(url, tmp_path):
    with both_databases(url, tmp_path) as (loop, db, blocking):
        tasks = [loop.create_task(db.put("k", value)) for value in ("x" * 70_000, 1, "y" * 70_000, 2)]
        step(loop)
        last = blocking.put("other", 1)
        commits = [saved.commit for saved in loop.run_until_complete(asyncio.gather(*tasks))]
        assert commits == list(range(last.commit - 4, last.commit))


def test_a_write_is_saved_once_if_whoever_took_it_over_is_interrupted(url, tmp_path, monkeypatch):
    async def interrupt_once_it_is_sent_again(*arguments, swap=Replica.swap):
        reply = await swap(*arguments)
        if next(swaps) == 2:  # the first cancelled its old id
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            await asyncio.Future()
        return reply

    with both_databases(url, tmp_path, follow=False) as (loop, db, blocking):
        task, _ = ctrl_c_at_first_swap(monkeypatch, loop, db.add("k"))
        swaps = itertools.count(1)
        monkeypatch.setattr(Replica, "swap", interrupt_once_it_is_sent_again)
        with pytest.raises(KeyboardInterrupt) as ended:
            blocking.put("other", 1)
        assert noted_on(ended.value) == []
        assert loop.run_until_complete(task) == blocking.get("k").value == 1


def test_a_write_that_cannot_settle_an_earlier_one_is_refused(url, store, tmp_path, monkeypatch):
    with both_databases(url, tmp_path, timeout=1) as (loop, db, blocking):
        blocking.sync()
        task, _ = ctrl_c_at_first_swap(monkeypatch, loop, db.add("k"))
        store.set_faults([Fault("outage")])
        with pytest.raises(Unavailable):
            blocking.put("k", "later")
        store.clear_faults()
        try:
            is_saved = bool(loop.run_until_complete(task))
        except OutcomeUnknown as doubt:
            is_saved = loop.run_until_complete(db.outcome(doubt.id)).saved
        except Unavailable:
            is_saved = False
        assert loop.run_until_complete(db.get("k")).value == (1 if is_saved else None)


@pytest.mark.parametrize("between_runs", [False, True])
def test_gathered_writes_are_each_saved_once_beside_blocking_ones(url, tmp_path, between_runs):
    async def add_in_turn():
        return [await db.add("n") for _ in range(5)]

    async def add_and_block():
        adding = asyncio.gather(*(add_in_turn() for _ in range(20)))
        while not (between_runs or adding.done()):
            blocking.add("other")
            await asyncio.wait([adding], timeout=0.002)
        return await adding

    with both_databases(url, tmp_path) as (loop, db, blocking):
        task = loop.create_task(add_and_block())
        while between_runs and not task.done():
            step(loop, 12)
            blocking.add("other")
        assert sorted(itertools.chain(*loop.run_until_complete(task))) == list(range(1, 101))
        assert blocking.get("n").value == 100


def test_a_transaction_that_was_overtaken_is_not_finished_by_a_second_write(url, tmp_path):
    async def put_once_resumed(tx):
        await resumed.wait()
        tx.put("k", "earlier")

    with both_databases(url, tmp_path) as (loop, db, blocking):
        resumed = asyncio.Event()
        task = loop.create_task(db.transact(put_once_resumed))
        step(loop)
        blocking.put("k", "later")
        resumed.set()
        while not (task.done() or any(call.commits for run in calls._runs.values() for call in run.calls)):
            step(loop)
        blocking.put("other", 1)
        with pytest.raises(Unavailable):
            loop.run_until_complete(task)
        assert blocking.get("k").value == "later"


def test_a_write_does_not_finish_a_later_one_ahead_of_itself(url, tmp_path):
    with both_databases(url, tmp_path) as (loop, db, _), second_loop(tmp_path) as (later_loop, later_db):
        first, second = loop.create_task(db.put("k", "first")), later_loop.create_task(later_db.put("k", "second"))
        step(loop)
        step(later_loop)
        assert loop.run_until_complete(first).commit < later_loop.run_until_complete(second).commit


def test_a_call_that_does_not_end_cannot_fail_the_later_writes_of_its_loop(url, tmp_path):
    async def interrupted(tx):
        asyncio.get_running_loop().call_soon(signal.raise_signal, signal.SIGINT)
        await resumed.wait()
        tx.put("k", "earlier")

    async def opened():
        return await aio.open(tmp_path, timeout=3)

    with both_databases(url, tmp_path) as (loop, db, blocking):
        resumed, later = asyncio.Event(), loop.run_until_complete(opened())
        with pytest.raises(KeyboardInterrupt):
            loop.run_until_complete(task := loop.create_task(db.transact(interrupted)))
        loop.run_until_complete(asyncio.wait_for(later.put("k", "later"), 60))
        resumed.set()
        with pytest.raises(Unavailable):
            loop.run_until_complete(task)
        loop.run_until_complete(later.close())
        assert blocking.get("k").value == "later"


def test_an_interruption_does_not_name_the_write_of_its_handler(url, tmp_path):
    def stop(*_):
        db.put("state", "stopped")
        raise KeyboardInterrupt

    bucketlog.init(url, tmp_path)
    before = signal.signal(signal.SIGUSR1, stop)
    try:
        with bucketlog.open(tmp_path) as db, pytest.raises(KeyboardInterrupt) as ended:
            db.transact(lambda _: signal.raise_signal(signal.SIGUSR1))
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert noted_on(ended.value) == []


def test_a_write_that_is_taken_over_stays_behind_its_own_threads_earlier_call(url, tmp_path):
    """That call's loop is running again, so the other thread would not otherwise look at it."""

    async def put_once_resumed(tx):
        await resumed.wait()
        tx.put("k", "earlier")

    with both_databases(url, tmp_path) as (loop, db, blocking), second_loop(tmp_path) as (later_loop, later_db):
        resumed = asyncio.Event()
        first = loop.create_task(db.transact(put_once_resumed))
        step(loop)
        second = later_loop.create_task(later_db.put("k", "later"))
        step(later_loop)
        loop.run_until_complete(asyncio.to_thread(blocking.put, "other", 1))
        resumed.set()
        with pytest.raises(Unavailable):
            loop.run_until_complete(first)
        assert later_loop.run_until_complete(second).commit == blocking.get("k").version


def test_a_write_does_not_wait_for_a_stopped_loop_to_release_a_broken_lease(url, tmp_path, monkeypatch):
    async def hold():
        async with db.lease("deploy"):
            with db.unfenced():
                blocking.break_lease("deploy")
            loop.stop()

    monkeypatch.setattr(releases, "_LONGEST_WAIT_S", math.inf)
    with both_databases(url, tmp_path) as (loop, db, blocking):
        task = loop.create_task(hold())
        loop.run_forever()
        with pytest.raises(LeaseLost):
            blocking.put("k", 1)
        with pytest.raises(LeaseLost):
            loop.run_until_complete(task)


@pytest.mark.parametrize("oldest", ["withdrawn", "on another loop"])
def test_a_call_that_does_not_end_is_withdrawn_though_an_older_one_is_still_listed(url, tmp_path, oldest):
    async def opened():
        return await aio.open(tmp_path, timeout=3)

    def begin_endless(loop, db):
        endless.append(loop.create_task(db.transact(lambda _: loop.create_future())))
        step(loop)

    with both_databases(url, tmp_path) as (loop, db, blocking), second_loop(tmp_path) as (other_loop, other_db):
        endless, later = [], loop.run_until_complete(opened())
        try:
            if oldest == "withdrawn":
                begin_endless(loop, db)
                loop.run_until_complete(later.put("k", "between"))
            else:
                begin_endless(other_loop, other_db)
            begin_endless(loop, db)
            loop.run_until_complete(later.put("k", "later"))
        finally:
            for task in endless:
                task.cancel()
                task.get_loop().run_until_complete(asyncio.wait([task]))
            loop.run_until_complete(later.close())
        assert blocking.get("k").value == "later"


def test_ctrl_c_inside_a_poll_does_not_tell_its_reader_that_the_database_is_closed(url, tmp_path, monkeypatch):
    async def interrupted(replica, whole, read_head=Replica.read_head):
        if asyncio.get_running_loop() is loop and interruptions:
            raise interruptions.pop()
        return await read_head(replica, whole)

    async def opened():
        return await aio.open(tmp_path, follow=False)

    bucketlog.init(url, tmp_path)
    with asyncio.Runner() as runner:
        loop, db, interruptions = runner.get_loop(), runner.run(opened()), [KeyboardInterrupt]
        saved = runner.run(db.put("k", 1))
        monkeypatch.setattr(Replica, "read_head", interrupted)
        with pytest.raises(KeyboardInterrupt):
            loop.run_until_complete(task := loop.create_task(db.sync()))
        try:
            assert loop.run_until_complete(task).commit == saved.commit
        finally:
            runner.run(db.close())


def test_a_handler_can_write_while_its_loop_is_starting_a_thread(url, tmp_path, monkeypatch):
    """Both values are large enough to be encoded on one."""

    def interrupted(name, work, start_daemon=threads.start_daemon):
        if threading.current_thread() is threading.main_thread() and handlers:
            handlers.pop()()
        start_daemon(name, work)

    with both_databases(url, tmp_path) as (loop, db, blocking):
        handlers = [lambda: blocking.put("k", "stopped" * 10_000)]
        monkeypatch.setattr(threads, "start_daemon", interrupted)
        saved = loop.run_until_complete(db.put("k", "running" * 10_000))
        assert not handlers and saved.commit < blocking.get("k").version
