"""Ways to start several writes at once, and to interrupt them or their event loop."""

import asyncio
import signal
from contextlib import contextmanager

import pytest
import uvloop
from support.held_swap import at_first_swap
from support.waiting import until_async

import bucketlog
from bucketlog import aio
from bucketlog.writer.call import calls


async def beside_a_combiner(world):
    async def write(db):
        while True:
            await db.add("n")

    others = [await world.start(f"m{n}") for n in range(4)]
    node = await world.start("a", timeout=5, max_staleness=0)
    for other in others:
        other.spawn(write(other.db))
    await asyncio.sleep(2)
    await until_async(lambda: any(other.db.is_combining for other in others), limit_s=1, every_s=0.01)
    return node


async def in_turn(*works):
    for work in works:
        await work()


async def gathered(*works):
    await asyncio.gather(asyncio.sleep(1e6), *(work() for work in works))


async def gathered_with_errors(*works):
    await asyncio.gather(*(work() for work in works), return_exceptions=True)


async def grouped(*works):
    async with asyncio.TaskGroup() as group:
        for work in works:
            group.create_task(work())


async def waited_for(*works):
    await asyncio.wait_for(gathered(*works), 1000)


async def gathered_waits(*works):
    await asyncio.gather(*(asyncio.wait_for(work(), 1000) for work in works))


async def gathered_groups(*works):
    await asyncio.gather(*(grouped(work) for work in works))


async def nested_groups(*works):
    await grouped(lambda: grouped(*works[:1]), lambda: gathered_with_errors(*works[1:]))


TOGETHER = [gathered, gathered_with_errors, grouped, waited_for, gathered_waits, gathered_groups, nested_groups]


async def in_own_line(db, call):
    with db.line():
        return await call


LOOPS = {"asyncio": asyncio.new_event_loop, "uvloop": uvloop.new_event_loop}


@contextmanager
def both_databases(url, folder, new_loop=asyncio.new_event_loop, **blocking_options):
    """Gives a loop that is not running, a database of that loop, and a blocking one of the same checkout."""

    async def opened():
        return await aio.open(folder, max_staleness=0)

    bucketlog.init(url, folder)
    with asyncio.Runner(loop_factory=new_loop) as runner, bucketlog.open(folder, 0, **blocking_options) as blocking:
        db = runner.run(opened())
        yield runner.get_loop(), db, blocking
        runner.run(db.close())
    assert not [run for run in calls._runs.values() if run.folder.parent == folder]


def step(loop, count=1):
    for _ in range(count):
        loop.call_soon(loop.stop)
        loop.run_forever()


def ctrl_c_at_first_swap(monkeypatch, loop, work):
    """Gives the task that it has left, and the interruption."""
    task = loop.create_task(work)
    at_first_swap(monkeypatch, loop, lambda: signal.raise_signal(signal.SIGINT))
    with pytest.raises(KeyboardInterrupt) as ended:
        loop.run_until_complete(task)
    return task, ended.value
