"""Watchers of a job's lease during an outage."""

import asyncio

from support.lease_stage import TTL, checkout_of, open_names, sweep

from bucketlog.leases.acquire import claim
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


async def take_job(node, id="j", replaces=None):
    return await node.run(claim(checkout_of(node), f"job/{id}", TTL, revoked=replaces))


async def start_watchers(world, count=3):
    watchers = [await world.start(f"w{n}") for n in range(count)]
    for node in watchers:
        sweep(node)
    return watchers


@virtual
async def is_replaced_by_a_lone_watcher(seed, failing, within_s):
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        a, b = await world.start("a"), await world.start("b")
        (watcher,) = await start_watchers(world, 1)
        await take_job(a)
        await asyncio.sleep(10)
        world.bucket.inject("slow_down", probability=failing, client=watcher.name)
        await asyncio.sleep(30 + seed % 10)
        a.crash()
        await asyncio.sleep(within_s)
        return await open_names(b) == []
