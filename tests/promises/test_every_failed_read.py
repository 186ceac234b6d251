"""Each call, with each of its reads failing in turn, gives its usual result or says that the bucket is unavailable."""

import asyncio
import io
from random import Random

import pytest
from support.upkeep import ON_REQUEST, fill, joined_records, records

from bucketlog import Unavailable, Unfinished
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

FAULTS = {
    "GET": ["missing", "denied", "html_200", "corrupt_body", "stuck_bit", "short_body", "cut_body", "hang"],
    "LIST": ["denied", "html_200", "false_end", "empty_page", "garbled_key"],
}
REPEATS = 1, 3, None
MOST_READS = 12  # of each call, chosen by the seed
COPY = "s3://virtual/copy"


async def listed(stream):
    return [each async for each in stream]


async def exported(node):
    await node.db.export(file := io.BytesIO(), at=20)
    return file.getvalue()


async def joined(node):
    await node.join()
    return await records(node.db)


async def backed_up(node):
    await node.db.backup(COPY)
    world = node.machine.world
    original, world.bucket = world.bucket, world.bucket.place(COPY)
    original.heal()
    try:
        return await joined_records(world)
    finally:
        world.bucket = original


async def collected(node):
    await node.db.gc(keep_history=0)
    node.machine.world.bucket.heal()
    return (await node.db.verify(bucket=True)).commit


async def snapshotted(node):
    await node.db.snapshot()
    node.machine.world.bucket.heal()
    return (await node.db.verify(bucket=True)).commit


CALLS = {
    "join": joined,
    "scan": lambda node: records(node.db),
    "get_at": lambda node: node.db.get_at("k/0007", 12),
    "export": exported,
    "log": lambda node: listed(node.db.log()),
    "show": lambda node: listed(node.db.show(25)),
    "watch": lambda node: listed(node.db.watch(after=3, through=40)),
    "verify": lambda node: node.db.verify(bucket=True),
    "revert": lambda node: node.db.revert(30, skip_changed=True, dry_run=True),
    "backup": backed_up,
    "gc": collected,
    "snapshot": snapshotted,
}


@pytest.mark.parametrize("call", CALLS)
@virtual
async def test_no_failed_read_changes_a_result(call):
    with World(tuning=ON_REQUEST) as world:
        bucket, chance = world.bucket, Random(call)
        writer, behind = await world.start("writer", follow=False), await world.start("behind", follow=False)
        await fill(writer.db, 25)
        await writer.db.snapshot()
        await writer.db.put("attached", chance.randbytes(3000).hex())
        await fill(writer.db, 20)
        await writer.db.close(), await behind.db.close()
        stored = dict(bucket.objects)

        async def run():
            """From the same bucket and the same checkout each time."""
            bucket.objects.clear(), bucket.place(COPY).objects.clear()
            bucket.objects.update(stored)
            node = await world.start(behind.machine.clone(f"clone{len(world.machines)}").name, follow=False)
            try:
                async with asyncio.timeout(600):
                    return await node.run(CALLS[call](node))
            finally:
                bucket.heal()
                await node.db.close()

        sent_before, usual = len(bucket.requests), await run()
        sent = [each for each in bucket.requests[sent_before:] if each.method in FAULTS]
        reads = sorted({(each.method, each.key) for each in sent if each.key in stored or each.method == "LIST"})
        struck = 0
        for method, key in chance.sample(reads, min(MOST_READS, len(reads))):
            for kind in FAULTS[method]:
                fault = bucket.inject(kind, method, key, when=key.__eq__, count=chance.choice(REPEATS))
                try:
                    assert await run() == usual, fault
                except (Unavailable, Unfinished):
                    assert fault.fired, fault
                struck += bool(fault.fired)
        assert struck >= len(FAULTS["GET"])
