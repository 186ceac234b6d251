"""What each commit of a crowd costs the bucket, in a scale model that is at its limit of reads."""

import asyncio
from collections import Counter

from bucketlog_lab.simulation import VirtualBucket, bucket, true_time, virtual
from bucketlog_lab.simulation.world import World

WRITERS, SHARING, A_MACHINE = 100, 70, 14
READS_PER_S = 1100


@virtual
async def test_a_crowd_at_the_limit_of_reads_sends_few_requests_for_each_commit(monkeypatch):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes = []
        for number in range(WRITERS):
            machine, host = world.machine(f"m{number}"), world.machine(f"m{number - number % A_MACHINE}")
            if number < SHARING:
                machine.with_cache() if machine is host else machine.beside(host)
            nodes.append(await world.start(machine.name, follow=False))
        saved_at = []

        async def keep_writing(node):
            await node.db.sync()
            await asyncio.sleep(world.bucket.random.random())
            while true_time() < ends:
                await node.db.put(node.name, 1)
                saved_at.append(true_time())

        monkeypatch.setitem(bucket._S3_PER_SECOND, "read", READS_PER_S)
        begins, ends = true_time() + 2, true_time() + 6
        await asyncio.gather(*(node.spawn(keep_writing(node)) for node in nodes))
        commits = sum(begins <= at < ends for at in saved_at)
        requests = [sent for sent in world.bucket.requests if begins <= sent.time < ends]
        checks = Counter(sent.method for sent in requests if sent.key.startswith("lineages/"))
        # Release 0.4.0 saves 1,097, with 4.5 requests and 2.5 checks for each.
        assert commits > 1100
        assert len(requests) < 3.2 * commits and checks["GET"] < 0.5 * commits and checks["LIST"] == 0
