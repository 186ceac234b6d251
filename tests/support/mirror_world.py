"""A virtual store with a mirror, and the means to see who reads which bucket."""

import asyncio
from unittest.mock import patch

from bucketlog.api.database import checkout_of
from bucketlog.protocol.mirroring import folder_in
from bucketlog.writer.policy import timing
from bucketlog_lab.simulation.bucket import EXPRESS, EXPRESS_URL, VirtualBucket
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

KEY = "head-0"


async def founder(world, copies=1, **options):
    """A process that has given the store a mirror, and that mirror's objects."""
    node = await world.start("founder", **options)
    await node.run(node.db.set_mirror(EXPRESS_URL, copies=copies))
    return node, world.bucket.place(folder_in(EXPRESS_URL, checkout_of(node.db).store_id))


async def watcher(world, name, checks=True, **options):
    """Unless it `checks`, it is like one machine of a vast fleet, whose turn to read `head` never comes."""
    node = await world.start(name, **options)
    if not checks:
        await node.run(node.db.sync())
        checkout_of(node.db)._log.mirror.current()._is_turn = lambda _: False
    node.spawn(_watch(node.db))
    return node


async def _watch(db):
    with checkout_of(db).poller.watching():
        await asyncio.Event().wait()


async def fleet(world, size):
    nodes = [await watcher(world, f"m{number}") for number in range(size)]
    await asyncio.sleep(3)
    return nodes


async def polls_per_s(world, seconds, client=None):
    """Of `head`, and of the mirror."""
    before = [world.bucket.count("GET", prefix, client) for prefix in ("head", f"{EXPRESS}head")]
    await asyncio.sleep(seconds)
    after = [world.bucket.count("GET", prefix, client) for prefix in ("head", f"{EXPRESS}head")]
    return [(new - old) / seconds for old, new in zip(before, after, strict=True)]


async def visible_s(writer, readers, key="key"):
    """From calling a put until every reader's copy has it."""
    began = true_time()
    saved = await writer.run(writer.db.put(key, began))
    while any(reader.db.position.commit < saved.commit for reader in readers):
        assert true_time() < began + 30, "it never showed"
        await asyncio.sleep(0.005)
    return true_time() - began


async def longest_wait_s(writers, each=5):
    async def write(db):
        waits = []
        for _ in range(each):
            began = true_time()
            await db.commit(add={"count": 1})
            waits.append(true_time() - began)
        return max(waits)

    return max(await asyncio.gather(*(writer.spawn(write(writer.db)) for writer in writers)))


async def combiner_and_writers(world, size=6):
    nodes = await fleet(world, size)
    await longest_wait_s(nodes)
    [combiner] = [node for node in nodes if checkout_of(node.db).health.has_role]
    return combiner, [node for node in nodes if node is not combiner]


def small_crowds():
    return patch.multiple(timing, _RINGING_CROWD=4, _SHARDED_CROWD=4)


def world_of_s3():
    return World(bucket=VirtualBucket(profile="s3"))
