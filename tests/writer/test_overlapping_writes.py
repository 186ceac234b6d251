"""A process's new write does not wait for its earlier ones to be confirmed. Time here is virtual."""

import asyncio

from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World


async def keep_writing(node, gap_s, delays_s, saved):
    async def write(number):
        began = true_time()
        saved.append((commit := (await node.db.commit(add={node.name: 1})).commit, number))
        delays_s.append((began, commit))

    async with asyncio.TaskGroup() as tasks:
        for number in range(100):
            tasks.create_task(write(number))
            await asyncio.sleep(gap_s)


@virtual
async def test_a_far_writers_commits_reach_the_log_promptly_and_in_order_though_they_overlap():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        world.bucket.distances_s["far"] = 0.2
        near, far = [await world.start(f"near{n}") for n in range(2)], await world.start("far")
        called, saved, shown = [], [], []

        async def follow():
            async for position in near[0].db.follow():
                shown.append((position.commit, true_time()))

        near[0].spawn(follow())
        others = [node.spawn(keep_writing(node, 0.25, [], [])) for node in near]
        await asyncio.sleep(3)
        await far.run(keep_writing(far, 0.19, called, saved))
        assert not checkout_of(far.db).health.has_role
        await asyncio.gather(*others)
        waits_s = sorted(next(at for newest, at in shown if newest >= commit) - began for began, commit in called)
        assert waits_s[90] < 0.45
        assert [number for _, number in sorted(saved)] == [*range(100)] and (await far.db.get("far")).value == 100
