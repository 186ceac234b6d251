"""`write_ids` names every write whose ending its caller has not heard, whatever exception it hears instead."""

import asyncio
import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import pytest

import bucketlog
from bucketlog import Conflict, OutcomeUnknown, write_ids
from bucketlog.replica.replica import Replica
from bucketlog.writer.naming import naming_writes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def count_saved(world, node, ids):
    world.bucket.heal()
    return sum([(await node.db.outcome(id)).saved for id in ids])


@virtual
async def test_a_second_interruption_as_a_lease_ends_names_the_first_ones_write():
    with World() as world:
        a = await world.start("a")
        with pytest.raises(TimeoutError) as ended:
            async with asyncio.timeout(3), asyncio.timeout(2), a.db.lease("deploy"):
                world.bucket.inject("hold_reply", "PUT", "head")
                await a.db.add("n")
        assert await count_saved(world, a, ids := write_ids(ended.value)) == len(ids) == 1


@pytest.mark.parametrize("wait_s", [1, 60])
@virtual
async def test_an_error_in_cleaning_up_names_the_write_whose_error_it_replaced(wait_s):
    with World() as world:
        a = await world.start("a", timeout=5)
        await a.db.put("n", 0)
        world.bucket.inject("hold_reply")
        try:
            try:
                await asyncio.wait_for(a.db.add("n"), wait_s)
            finally:
                with suppress(KeyError):
                    raise OSError
        except OSError as error:
            assert await count_saved(world, a, write_ids(error)) == 1


@virtual
async def test_an_error_with_its_own_try_does_not_name_the_write_that_is_being_handled():
    async def ids_of_a_sleep():
        try:
            await asyncio.wait_for(asyncio.sleep(2), 1)
        except TimeoutError as error:
            return write_ids(error)

    with World() as world:
        a = await world.start("a")
        world.bucket.inject("hold_reply", "PUT", "head")
        try:
            await asyncio.wait_for(a.db.add("n"), 1)
        except TimeoutError as first:
            assert await ids_of_a_sleep() == []
            try:
                async with asyncio.timeout(1):
                    await asyncio.sleep(2)
            except TimeoutError as second:
                assert write_ids(second) == []
            assert write_ids(first)


@pytest.mark.parametrize("adds_wait_s", [2, 2.001, None])
@virtual
async def test_a_gather_that_ends_with_one_childs_timeout_names_its_other_children(adds_wait_s):
    with World() as world:
        a = await world.start("a")
        await a.db.put("n", 0)
        world.bucket.inject("hold_reply")
        unrelated = asyncio.create_task(a.db.add("other"))
        with pytest.raises(TimeoutError) as ended:
            await asyncio.gather(asyncio.wait_for(asyncio.sleep(9), 2), asyncio.wait_for(a.db.add("n"), adds_wait_s))
        assert await count_saved(world, a, ids := write_ids(ended.value)) == len(ids) == 1
        assert await unrelated == 1


@virtual
async def test_a_gather_that_ends_with_a_refusal_names_the_children_that_were_saved():
    with World() as world:
        a = await world.start("a")
        with pytest.raises(Conflict) as ended:
            await asyncio.gather(a.db.add("m"), a.db.add("n", at_most=0), a.db.add("o"))
        assert await count_saved(world, a, write_ids(ended.value)) == 2


@virtual
async def test_a_gather_of_unknown_outcomes_names_them_all():
    with World() as world:
        a = await world.start("a", timeout=5)
        await a.db.put("n", 0)
        world.bucket.inject("hold_reply")
        with pytest.raises(OutcomeUnknown) as ended:
            await asyncio.gather(*(a.db.add("n") for _ in range(3)))
        assert await count_saved(world, a, write_ids(ended.value)) == 3


@virtual
async def test_a_failed_gathers_write_that_has_no_id_yet_is_never_sent():
    with World() as world:
        a = await world.start("a", follow=False)
        await asyncio.sleep(60)
        world.bucket.inject("hold", "GET", "head")
        with pytest.raises(TimeoutError) as ended:
            await asyncio.gather(asyncio.wait_for(asyncio.sleep(9), 1), a.db.add("n"))
        assert write_ids(ended.value) == []
        world.bucket.heal()
        await asyncio.sleep(30)
        assert (await a.db.get("n")).value is None


@virtual
async def test_every_step_of_a_long_call_is_named(monkeypatch):
    def stop_at_24(step):
        if step.commit == filled.commit + 24:
            raise OSError

    with World() as world:
        a = await world.start("a")
        filled = await a.db.put("r/0", 0)
        monkeypatch.setattr("bucketlog.api.prefixes._next_step", lambda start, *_: [start + b"0"])
        with pytest.raises(OSError) as ended:
            await a.db.delete_prefix("r/", on_step=stop_at_24)
        assert await count_saved(world, a, write_ids(ended.value)) == 24


@virtual
async def test_a_block_that_lasts_as_long_as_its_process_forgets_old_calls():
    with World() as world:
        a = await world.start("a")
        with pytest.raises(OSError) as ended, naming_writes():
            for _ in range(40):
                await a.db.add("n")
            raise OSError
        assert len(write_ids(ended.value)) == 16


async def in_a_group(*steps):
    async with asyncio.TaskGroup() as group:
        for step in steps:
            group.create_task(step)


@pytest.mark.parametrize("siblings_s", [5, 60])
@pytest.mark.parametrize("outer", [asyncio.gather, in_a_group])
@pytest.mark.parametrize("inner", [asyncio.gather, in_a_group])
@virtual
async def test_saved_writes_that_a_nested_gathering_has_not_returned_are_named(inner, outer, siblings_s):
    async def batches(db):
        await inner(db.add("heard"), db.add("heard too"))
        await inner(db.add("m"), db.add("n"), db.add("o"), asyncio.sleep(60))

    with World() as world:
        a = await world.start("a")
        with pytest.raises((TimeoutError, ExceptionGroup)) as ended:
            async with asyncio.timeout(10):
                await outer(asyncio.wait_for(asyncio.sleep(99), siblings_s), *(batches(a.db) for _ in range(10)))
        assert await count_saved(world, a, ids := write_ids(ended.value)) == len(ids) == 30


@virtual
async def test_every_write_of_a_long_task_group_is_named():
    with World() as world:
        a = await world.start("a", follow=False)
        with pytest.raises(TimeoutError) as interruption:
            async with asyncio.timeout(100), asyncio.TaskGroup() as group:
                for _ in range(11):
                    await asyncio.wait([group.create_task(a.db.add("n")) for _ in range(1000)])
                group.create_task(asyncio.sleep(600))
        assert len(write_ids(interruption.value)) == (await a.db.get("n")).value == 11_000


@virtual
async def test_a_saved_write_under_a_shield_in_an_interrupted_gather_is_named():
    with World() as world:
        a = await world.start("a")
        with pytest.raises(TimeoutError) as ended:
            async with asyncio.timeout(10):
                await asyncio.gather(asyncio.shield(a.db.add("n")), asyncio.sleep(60))
        assert await count_saved(world, a, write_ids(ended.value)) == 1


def test_ctrl_c_as_a_blocking_call_is_handed_over_names_no_other_threads_write(url, tmp_path, monkeypatch):
    async def held(*arguments, swap=Replica.swap):
        loops.put(asyncio.get_running_loop())
        await asyncio.to_thread(resumed.wait)
        return await swap(*arguments)

    bucketlog.init(url, tmp_path)
    loops, resumed = queue.Queue(), threading.Event()
    monkeypatch.setattr(Replica, "swap", held)
    with bucketlog.open(tmp_path, follow=False) as db, ThreadPoolExecutor() as pool:
        other, loop = pool.submit(db.put, "other", 1), loops.get()
        try:
            with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt) as interruption:
                patch.setattr(loop, "_check_closed", partial(interrupt_main_thread, loop._check_closed))
                loop.call_soon_threadsafe(int)
            ids = write_ids(interruption.value)
        finally:
            resumed.set()
        assert not ids and other.result()


def interrupt_main_thread(function, *arguments):
    if threading.current_thread() is threading.main_thread():
        raise KeyboardInterrupt
    return function(*arguments)
