"""A write is cancelled or killed at each of its steps, and what it had sent arrives only after the next write.

The next write stands, and the first is saved only if its caller was told that it might be. WIDE=1 skips no step.
"""

import asyncio
import io
import os
from random import Random

import pytest
from support.noted import noted_on

from bucketlog import OutcomeUnknown, Unavailable
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.world import World

SMALL = Tuning(attachment_bytes=2000, large_keys=20, import_commit_bytes=1000, upkeep_check_s=1e6)
LAST_STEP = 150


def many(key, count):
    return {key: "old"} | {f"{key}/{n}": "x" * 40 for n in range(count)}


async def transact(db, key):
    async def change(tx):
        tx.get(key)
        tx.put(key, "old")

    await db.transact(change)


def import_lines(db, key):
    lines = "".join(f'{{"key": "{key}", "value": "{value}"}}\n' for key, value in many(key, 40).items())
    return db.import_file(io.BytesIO(lines.encode()), "jsonl")


WRITES = {
    "put": lambda db, key: db.put(key, "old"),
    "attached": lambda db, key: db.commit(put={key: "old", "attached": Random(key).randbytes(3000).hex()}),
    "large": lambda db, key: db.commit(put=many(key, 30)),
    "transaction": transact,
    "import": import_lines,
}


async def keep_a_combiner_busy(world):
    async def write(db):
        while True:
            await db.add("n")

    others = [await world.start(f"m{n}") for n in range(4)]
    for other in others:
        other.spawn(write(other.db))
    await asyncio.sleep(2)
    assert any(other.db.is_combining for other in others)


async def ids_that_may_be_saved(writing):
    """None if it is saved."""
    try:
        await writing
    except asyncio.CancelledError as error:
        return noted_on(error)
    except OutcomeUnknown as error:
        return [error.id]
    except Unavailable:
        return []


async def strike_at(step, node, task, is_killed):
    """False if the task ends first."""
    loop, ended, steps = running_loop(), asyncio.Event(), iter(range(step))

    def before_step(process):
        if process is node and next(steps, None) is None:
            loop.before_step = None
            node.crash() if is_killed else task.cancel()
            ended.set()

    loop.before_step = before_step
    task.add_done_callback(lambda _: ended.set())
    await ended.wait()
    has_struck, loop.before_step = loop.before_step is None, None
    return has_struck


@pytest.mark.parametrize("ending", ["cancelled", "killed"])
@pytest.mark.parametrize("route", ["swapped", "posted"])
@pytest.mark.parametrize("write", WRITES)
@virtual
async def test_the_next_write_stands_and_none_that_is_saved_was_called_unwritten(write, route, ending):
    chance, step, struck = Random(f"{write} {route} {ending}"), 1, 0
    with World(tuning=SMALL, bucket=VirtualBucket(0, profile="s3")) as world:
        node = await world.start("a", timeout=15, max_staleness=0)
        if route == "posted":
            await keep_a_combiner_busy(world)
        while step < LAST_STEP:
            key, kind = f"k{step}", chance.choice(["hold", "hold", "hold_reply"])
            held = world.bucket.inject(kind, "PUT", client=node.name, skip=chance.choice([0, 0, 1, 2]))
            handle = node.db.write()
            first = node.spawn(ids_that_may_be_saved(WRITES[write](handle, key)))
            struck += await strike_at(step, node, first, ending == "killed")
            world.bucket.faults.remove(held)
            if node.crashed:
                node = await world.start("a", timeout=15, max_staleness=0)
            await node.run(node.db.put(key, "new"))
            held.release()
            await asyncio.sleep(0.5)
            log = [it.commit async for it in node.db.log(key=key, after=0)]
            assert (await node.db.get(key)).value == "new" and len(log) <= 2, (step, held)
            if ending == "cancelled" and (ids := await first) is not None:
                outcomes = [await node.run(node.db.outcome(id)) for id in ids]
                assert [it.commit for it in outcomes if it.saved] == log[:-1], (step, held)
            if ending == "cancelled":
                outcome = await node.run(handle.settle())
                assert [outcome.commit] * outcome.saved == log[:-1], (step, held)
            step += 1 if os.environ.get("WIDE") else chance.randint(1, 2 + step // 3)
        assert struck >= 5
