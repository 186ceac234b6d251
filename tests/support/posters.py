"""Writers that must post, and the times that their writes take."""

import asyncio

from support.mirror_world import combiner_and_writers, watcher

from bucketlog_lab.simulation import true_time


async def beside_a_combiner(world, distance_s=0.2):
    """Gives the combiner, and a follower that must post."""
    world.bucket.distances_s["poster"] = distance_s
    poster = await watcher(world, "poster", timeout=10)
    combiner, _ = await combiner_and_writers(world, 3)
    await asyncio.sleep(1)
    return combiner, poster


async def timed_put(node):
    began = true_time()
    await node.run(node.db.put("k", began))
    return true_time() - began


async def posters_on_a_quick_server(world):
    """Eight write without a pause. Gives those that are not the combiner, each with the times that its writes took."""

    async def write(db):
        waits_s = []
        for _ in range(20):
            began = true_time()
            await db.add("count")
            waits_s.append(true_time() - began)
        while db.is_combining and sum(not each.done() for each in writing) > 1:
            await db.add("count")
        return waits_s

    world.bucket.is_like_minio, world.bucket.latency_s = True, 0.003
    nodes = [await world.start(f"writer{number}") for number in range(8)]
    writing = [node.spawn(write(node.db)) for node in nodes]
    waits_s = await asyncio.gather(*writing)
    return {node: waits for node, waits in zip(nodes, waits_s, strict=True) if not node.db.is_combining}
