"""A put's CPU is spread over hundreds of small calls, so their number shows a rise that no timing could."""

import asyncio
import gc
import os
import sys
from collections import Counter
from contextlib import contextmanager

import bucketlog
from bucketlog.api import ordering, writes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

MOST_CALLS = 340  # it makes 309
TASKS, PUTS = 64, 5
PRODUCT = os.path.dirname(bucketlog.__file__) + os.sep
INLINED = "<listcomp>", "<dictcomp>", "<setcomp>"  # since Python 3.12


@contextmanager
def counted_calls():
    """Of the product's own functions. Each resumption of a coroutine or a generator is one too."""
    calls = Counter()

    def note(frame, event, _):
        if event == "call" and (code := frame.f_code).co_filename.startswith(PRODUCT) and code.co_name not in INLINED:
            calls[code.co_qualname] += 1

    gc.collect()  # or earlier tests' objects would be finalised meanwhile
    before = sys.getprofile()
    sys.setprofile(note)
    try:
        yield calls
    finally:
        sys.setprofile(before)


@virtual
async def test_a_put_among_many_tasks_makes_few_calls(monkeypatch):
    async def put_all(task):
        for n in range(PUTS):
            await db.put(f"k/{task}/{n}", n)

    # What these two cost depends on the leases of earlier tests.
    monkeypatch.setattr(writes, "ambient_fences", lambda _: [])
    monkeypatch.setattr(ordering, "writers_clock", lambda _: None)
    with World() as world:
        db = (await world.start("laptop")).db
        await asyncio.gather(*map(put_all, range(TASKS)))  # which loads modules and fills caches
        with counted_calls() as calls:
            await asyncio.gather(*map(put_all, range(TASKS)))
    assert calls["AsyncWrites.put"] >= TASKS * PUTS
    assert calls.total() / (TASKS * PUTS) <= MOST_CALLS, calls.most_common(30)
