"""One process can hold leases by the thousand."""

import asyncio

from bucketlog.checkout import borrowing_writes
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World

COUNT = 10_000


@virtual
async def test_leases_that_are_taken_together_are_all_kept_with_few_requests_at_once(monkeypatch):
    with World(0, None, VirtualBucket(0, profile="s3")) as world:
        a, granted, under_way, most = await world.start("a"), [], 0, 0
        bucket = a.db._checkout.bucket

        def counted(request):
            async def counting(*args, **options):
                nonlocal under_way, most
                most = max(most, under_way := under_way + 1)
                try:
                    return await request(*args, **options)
                finally:
                    under_way -= 1

            return counting

        for name in "put", "delete":
            monkeypatch.setattr(bucket, name, counted(getattr(bucket, name)))

        async def hold(n):
            async with a.db.lease(f"l/{n}") as lease:
                granted.append(lease)
                await asyncio.sleep(35)
                assert not borrowing_writes  # which each release looks through
                await lease.put(f"k/{n}", n)

        await asyncio.gather(*(a.spawn(hold(n)) for n in range(COUNT)))
        assert len(granted) == (await a.run(count_written(a.db))) == COUNT
        assert await a.run(a.db.leases()) == [] and not world.bucket.keys("leases/")
        assert most < 300


async def count_written(db):
    return (await db.scan("k/")).count()
