"""A far writer, beside near commands that each write once and end."""

import asyncio
from typing import NamedTuple

from support.crowds import s3_world

from bucketlog.protocol import names
from bucketlog_lab.simulation import true_time

DISTANCE_S = 0.2


class FarWrite(NamedTuple):
    wait_s: float
    posted_first: bool  # before any swap


async def ten_far_writes(seed, has_scatter=True):
    with s3_world(seed=seed) as world:
        world.bucket.has_scatter, world.bucket.distances_s["far"] = has_scatter, DISTANCE_S
        far = await world.start("far", follow=False)

        async def run_commands(machine):
            while True:
                node = await world.start(machine, follow=False)
                await node.run(node.db.put(machine, 1))
                await node.run(node.db.close())

        commands = [asyncio.create_task(run_commands(f"near{n}")) for n in range(2)]
        writes, requests = [], world.bucket.requests
        for n in range(10):
            await asyncio.sleep(3)
            began_at, before = true_time(), len(requests)
            await far.db.put("far", n)
            puts = [sent.key for sent in requests[before:] if (sent.client, sent.method) == (far.name, "PUT")]
            writes.append(FarWrite(true_time() - began_at, puts[0] != names.HEAD))
        for task in commands:
            task.cancel()
        return writes
