"""Four checkouts take turns at one lease, under faults and pauses, on the virtual bucket."""

import asyncio
from itertools import pairwise

from support.lease_stage import sweep

from bucketlog import LeaseHeld, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@virtual
async def count_turns_that_never_overlap(seed):
    with World(seed) as world:
        nodes, turns = [await world.start(f"n{n}", timeout=4) for n in range(4)], {}
        for kind in "slow_down", "lost_reply", "missing", "hang", "corrupt_body", "resent":
            world.bucket.inject(kind, probability=0.04)
        world.bucket.inject("late_write", "PUT", probability=0.04, seconds=4)

        async def work(node):
            while True:
                try:
                    async with node.db.lease("x", ttl=3, wait=5) as lease:
                        for _ in range(node.env.random.randrange(1, 25)):
                            lease.check()
                            turns.setdefault(lease.generation, []).append(true_time())
                            await asyncio.sleep(0.25)
                except (LeaseHeld, LeaseLost, Unavailable, OutcomeUnknown):
                    pass

        sweep(nodes[0])
        for node in nodes:
            node.spawn(work(node))
        for pauses in range(1, 81):
            (node := world.bucket.random.choice(nodes)).pause()
            await asyncio.sleep(world.bucket.random.uniform(0, 7))
            node.resume()
            if pauses == 40:
                count = len(turns)
            if pauses >= 40 and len(turns) > 15:  # a seed with few turns goes on, or it would prove little
                break
        assert len(turns) > 15
        for earlier, later in pairwise(sorted(turns)):
            assert turns[earlier][-1] < turns[later][0]
        return count
