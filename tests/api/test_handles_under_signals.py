"""Handles under Ctrl-C, in blocking programs and on event loops that it stops."""

import asyncio
import signal
import threading
from contextlib import suppress

import pytest
from support.interrupted_writes import LOOPS, both_databases, ctrl_c_at_first_swap, gathered, grouped, in_turn, step

import bucketlog
from bucketlog import InvalidInput, OutcomeUnknown, Unavailable, aio
from bucketlog.replica.replica import Replica


def signal_at_first_swap(monkeypatch, number, lands):
    async def swap_and_signal(*arguments, swap=Replica.swap):
        monkeypatch.setattr(Replica, "swap", swap)
        if lands:
            await swap(*arguments)
        signal.pthread_kill(threading.main_thread().ident, number)
        await asyncio.Future()

    monkeypatch.setattr(Replica, "swap", swap_and_signal)


def is_saved_after_closing(handle_settles, folder):
    """As the manual says."""
    try:
        return handle_settles().saved
    except OutcomeUnknown as doubt:
        with bucketlog.open(folder) as db:
            return db.outcome(doubt.id).saved


@pytest.mark.parametrize("lands", [False, True])
def test_a_blocking_handle_is_settled_after_its_database_is_closed(url, tmp_path, monkeypatch, lands):
    bucketlog.init(url, tmp_path)
    with pytest.raises(KeyboardInterrupt), bucketlog.open(tmp_path) as db:
        (returned := db.write()).jobs.submit("job")
        signal_at_first_swap(monkeypatch, signal.SIGINT, lands)
        (handle := db.write()).add("k")
    assert returned.settle().commit == 1
    assert is_saved_after_closing(handle.settle, tmp_path) == lands


@pytest.mark.parametrize("ending", [KeyboardInterrupt, SystemExit])
@pytest.mark.parametrize("form", [in_turn, gathered, grouped])
def test_a_signal_that_ends_asyncio_run_leaves_the_write_to_be_settled(url, tmp_path, monkeypatch, form, ending):
    async def main():
        async with aio.open(tmp_path) as db:
            handles.append(db.write())
            await form(lambda: handles[0].add("k"))

    async def swap_and_signal(*arguments, swap=Replica.swap):
        await swap(*arguments)
        number = signal.SIGINT if ending is KeyboardInterrupt else signal.SIGUSR1
        asyncio.get_running_loop().call_soon(signal.raise_signal, number)
        await asyncio.Future()

    def end(*_):
        raise ending

    bucketlog.init(url, tmp_path)
    handles, before = [], signal.signal(signal.SIGUSR1, end)
    try:
        with monkeypatch.context() as patch, pytest.raises(ending):
            patch.setattr(Replica, "swap", swap_and_signal)
            asyncio.run(main())
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert is_saved_after_closing(lambda: asyncio.run(handles[0].settle()), tmp_path)


def test_a_handlers_write_is_not_the_handles(url, tmp_path):
    def stop(*_):
        db.put("state", "stopped")
        raise KeyboardInterrupt

    bucketlog.init(url, tmp_path)
    before = signal.signal(signal.SIGUSR1, stop)
    try:
        with bucketlog.open(tmp_path) as db, db.lease("deploy") as lease:
            with pytest.raises(KeyboardInterrupt):
                (handle := lease.write()).transact(lambda _: signal.raise_signal(signal.SIGUSR1))
            assert db.get("state").exists and not handle.settle()
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("new_loop", LOOPS.values(), ids=LOOPS)
def test_a_write_that_another_thread_finished_is_saved(url, tmp_path, monkeypatch, new_loop):
    with both_databases(url, tmp_path, new_loop) as (loop, db, blocking):
        task, _ = ctrl_c_at_first_swap(monkeypatch, loop, (handle := db.write()).add("k"))
        blocking.put("other", 1)
        task.cancel()
        assert loop.run_until_complete(handle.settle()).commit == blocking.get("k").version > 0


@pytest.mark.parametrize("new_loop", LOOPS.values(), ids=LOOPS)
def test_wherever_a_loop_stops_the_answer_is_true(url, tmp_path, new_loop):
    with both_databases(url, tmp_path, new_loop) as (loop, db, blocking):
        for steps in 0, 1, 2, 4, 8, 10, 13, 16, 20, 25, 32, 64, 128:
            task = loop.create_task((handle := db.write()).add(key := f"k{steps}"))
            step(loop, steps)
            outcome = loop.run_until_complete(handle.settle())
            blocking.put("other", 1)
            with suppress(*[InvalidInput, Unavailable] * (not outcome.saved)):
                assert loop.run_until_complete(task) == 1
            assert blocking.get(key).version == (outcome.commit or 0)
