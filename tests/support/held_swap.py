"""An async write that stands still with its swap on the way, beside a blocking database of the same checkout."""

import asyncio
import signal
from contextlib import contextmanager, suppress
from random import Random

import pytest

import bucketlog
from bucketlog import Unavailable, aio
from bucketlog.replica.replica import Replica

PLACES = ["except block", "signal handler", "clean-up coroutine"]


@contextmanager
def about_to_write(url, folder, kind):
    """Gives a loop, a task on it that will set "k" to "old", and the blocking database."""

    async def write():
        async with aio.open(folder) as db:
            if kind == "put":
                return await db.put("k", "old")
            return await (db.rewind(1) if kind == "rewind" else db.import_file(rows))

    records = [("k", "old"), *((n, Random(n).randbytes(10_000).hex()) for n in range(60))]  # too much for a commit
    bucketlog.init(url, folder)
    (rows := folder / "rows.jsonl").write_text(
        "".join(f'{{"key": "{key}", "value": "{value}"}}\n' for key, value in records)
    )
    with asyncio.Runner() as runner, bucketlog.open(folder, max_staleness=0) as blocking:
        blocking.put("k", "old")
        blocking.put("k", "before")
        yield runner.get_loop(), runner.get_loop().create_task(write()), blocking


def at_first_swap(monkeypatch, loop, callback):
    async def held(*arguments, swap=Replica.swap):
        if asyncio.get_running_loop() is loop and callbacks:
            loop.call_soon(callbacks.pop())
            await asyncio.sleep(0)
            await asyncio.sleep(0)
        return await swap(*arguments)

    callbacks = [callback]
    monkeypatch.setattr(Replica, "swap", held)


def value_after_ctrl_c(url, folder, monkeypatch, kind, place):
    """Ctrl-C stops the loop, a blocking put in that place sets "k" to "later", and the loop runs again."""

    def put_from(here):
        if here == place:
            blocking.put("k", "later")

    def handle(*_):
        put_from("signal handler")
        raise KeyboardInterrupt

    async def clean_up():
        put_from("clean-up coroutine")
        with suppress(Unavailable):
            await writing

    with about_to_write(url, folder, kind) as (loop, writing, blocking):
        at_first_swap(monkeypatch, loop, lambda: signal.raise_signal(signal.SIGINT))
        previous = signal.signal(signal.SIGINT, handle)
        try:
            loop.run_until_complete(writing)
            pytest.fail("it was not interrupted")
        except KeyboardInterrupt:
            put_from("except block")
        finally:
            signal.signal(signal.SIGINT, previous)
        loop.run_until_complete(clean_up())
        return blocking.get("k").value
