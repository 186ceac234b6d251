"""The story of each bug that chaos runs found, on the virtual bucket."""

import asyncio

import pytest
from msgspec.structs import replace

from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.protocol.head import CombinerInfo, HeadBytes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("call", ["read", "write"])
@pytest.mark.parametrize("where", ["arrived garbled", "damaged in the bucket"])
@virtual
async def test_a_garbled_object_does_not_condemn_a_sound_local_copy(call, where):
    with World(tuning=Tuning(attachment_bytes=100)) as world:
        a = await world.start("a")
        await a.db.put("k", 1)
        b = await world.start("b", max_staleness=0, follow=False)
        await a.db.put("large", "x" * 1000)
        if where == "arrived garbled":
            error = Unavailable
            world.bucket.inject("corrupt_body", "GET", "lineages/", client="b")
        else:
            error = Corrupt if call == "read" else Error
            [key] = [key for key in world.bucket.keys("lineages/") if "/attachments/" in key]
            world.bucket.write(key, world.bucket.read(key)[:-1])
        with pytest.raises(error, match=where):
            await (b.db.get("k") if call == "read" else b.db.put("j", 1))
        world.bucket.inject("outage", client="b")
        assert (await b.db.status(offline=True)).commit == 1


@virtual
async def test_a_copy_older_than_the_history_catches_up_though_checking_it_outlasts_the_timeout():
    with World(tuning=Tuning(seal_bytes=1, inline_min_bytes=0, inline_recent_s=0)) as world:
        a = await world.start("a")
        b = await world.start("b", follow=False, timeout=30)
        for number in range(8):
            await a.db.put("k", number)
            await asyncio.sleep(1)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        offload = b.env.offload

        async def slow_at_first(work):
            b.env.offload = offload
            await asyncio.sleep(200)
            return await offload(work)

        b.env.offload, began = slow_at_first, true_time()
        assert (await b.db.sync()).commit == (await a.db.sync()).commit
        assert true_time() - began > 200


@virtual
async def test_a_verified_part_is_kept_when_another_goes_missing_before_it_is_written():
    with World(tuning=Tuning(part_records=10, block_records=2)) as world:
        a = await world.start("a")
        await a.db.commit(put={f"k{number}": number for number in range(40)})
        await a.db.snapshot()
        missing, *others = [key for key in world.bucket.keys("lineages/") if "/parts/" in key]
        world.bucket.inject("missing", "GET", missing, count=2)
        b = world.machine("b").new_node()
        b.env.offload_s = 2
        await b.join()
        assert world.bucket.count("GET", missing) == 3
        assert {world.bucket.count("GET", key) for key in others} == {1}


@virtual
async def test_a_write_takes_the_lineage_that_a_sibling_reached_while_its_own_poll_was_in_flight():
    with World(bucket=VirtualBucket(latency_s=0.001)) as world:
        one, other = await world.start("a", follow=False), await world.start("a")
        await other.db.put("k", 1)
        head = HeadBytes(world.bucket.read("head")).whole()
        world.bucket.write(
            "head", replace(head, combining=CombinerInfo(b"combiner")).encode()
        )  # so that writes are posted
        poll = world.bucket.inject("hold_reply", "GET", "head", client=one.name, count=1)
        earlier = one.spawn(one.db.put("j", 1))
        await poll.reached()
        rewound = await other.db.rewind(0)
        assert (await one.db.get("k")).lineage == rewound.lineage
        later = one.spawn(one.db.put("k", 2))
        await asyncio.sleep(0.001)
        poll.release()
        await asyncio.gather(earlier, return_exceptions=True)
        assert (await later).lineage == rewound.lineage
