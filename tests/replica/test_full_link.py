"""A follower whose link is full fetches each byte of the log about once. Time here is virtual."""

import asyncio
import itertools

import pytest
from support.lease_stage import take

from bucketlog.api.database import checkout_of
from bucketlog.protocol.head import HeadBytes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World

LINK_BYTES_PER_S = 180_000
AS_IN_A_CROWD = Tuning(inline_recent_s=1.5, seal_bytes=256 << 10)
NO_UPKEEP = Tuning(upkeep_check_s=1e6, inline_recent_s=0, seal_bytes=200_000)


def header(world):
    return HeadBytes(world.bucket.read("head")).header


def position(world):
    return header(world).position


async def write(db, bytes_per_s, seconds):
    random = checkout_of(db).env.random
    async with asyncio.TaskGroup() as tasks:
        for _ in range(10 * seconds):
            tasks.create_task(db.put(f"k{random.randrange(999)}", random.randbytes(int(bytes_per_s / 10)).hex()))
            await asyncio.sleep(0.1)


@pytest.mark.parametrize("load", [0.3, 0.7, 0.9, 1.3])
@virtual
async def test_a_far_follower_downloads_the_log_once_and_keeps_its_lease(load):
    with World(tuning=AS_IN_A_CROWD, bucket=VirtualBucket(profile="s3")) as world:
        world.bucket.distances_s["far"] = 0.2
        *writers, far = [await world.start(name) for name in ("a", "b", "c", "far")]
        far.spawn(anext(far.db.watch("never")))

        async def hold():
            async with far.db.lease("deploy"):
                link = world.bucket.downlinks["far"] = Downlink(LINK_BYTES_PER_S)
                before = position(world).log_bytes
                await asyncio.gather(*(each.spawn(write(each.db, load * LINK_BYTES_PER_S / 3, 25)) for each in writers))
                await far.db.sync()
                waste = link.carried_bytes / (position(world).log_bytes - before)
                await far.db.put("fenced", 1)
                return waste

        assert await far.run(hold()) < 1.2


@virtual
async def test_a_read_on_a_full_link_waits_for_one_poll_and_not_two():
    with World(tuning=AS_IN_A_CROWD) as world:
        writer, far = await world.start("writer"), await world.start("far")
        world.bucket.downlinks["far"] = Downlink(LINK_BYTES_PER_S)
        far.spawn(anext(far.db.watch("never")))
        writing = writer.spawn(write(writer.db, 1.3 * LINK_BYTES_PER_S, 40))
        await asyncio.sleep(15)
        checkout, is_fresh = checkout_of(far.db), True
        while is_fresh:  # until a poll has just ended that is too old for a read
            await checkout.changed.wait()
            await asyncio.sleep(0.1)
            is_fresh = checkout.fresh_view(5) is not None
            assert not writing.done()
        existed, advances = position(world).commit, []
        reading = far.spawn(far.db.get("k1"))
        while not reading.done():
            await checkout.changed.wait()
            advances.append(far.db.position.commit)
            await asyncio.sleep(0.1)
        assert len(advances) == 1 and reading.result().commit > existed - 20
        await writing


@pytest.mark.parametrize("fault", [None, "corrupt_body", "short_body", "internal", "missing"])
@virtual
async def test_only_what_is_lacking_is_read_of_a_segment_unless_that_fails(fault):
    with World(tuning=NO_UPKEEP) as world:
        writer, follower = await world.start("writer", follow=False), await world.start("follower", follow=False)
        await writer.run(write(writer.db, 100_000, 1))
        before = (await follower.db.sync()).commit, position(world).log_bytes
        await writer.run(write(writer.db, 100_000, 4))
        link = world.bucket.downlinks["follower"] = Downlink(1e9)
        struck = fault and world.bucket.inject(fault, "GET", "lineages/", client="follower", count=1)
        assert (await follower.db.sync()).commit == before[0] + 40
        checkout_of(follower.db).local.check(thorough=True)
        assert struck.fired if fault else link.carried_bytes < 1.15 * (position(world).log_bytes - before[1])


@virtual
async def test_a_look_for_upkeep_leaves_out_the_rounds():
    with World(tuning=NO_UPKEEP) as world:
        writer, follower = await world.start("writer", follow=False), await world.start("follower", follow=False)
        await writer.run(write(writer.db, 10_000, 10))
        await follower.db.sync()
        link = world.bucket.downlinks["follower"] = Downlink(1e9)
        found = await follower.run(checkout_of(follower.db).head(only_index=True))
        assert found.index == HeadBytes(whole := world.bucket.read("head")).whole().index
        assert link.carried_bytes < len(whole) / 20


@virtual
async def test_a_holder_that_falls_far_behind_on_an_overfull_link_keeps_its_lease():
    with World(tuning=Tuning(inline_recent_s=1.5, seal_bytes=64 << 10, upkeep_check_s=1e6)) as world:
        writer, far = await world.start("writer"), await world.start("far")
        lease = await take(far)
        await asyncio.sleep(15)
        world.bucket.downlinks["far"] = Downlink(18_000)
        await writer.run(write(writer.db, 3 * 18_000, 150))
        assert checkout_of(far.db).position.time < position(world).time - 2 * lease.ttl_s
        assert not lease.is_lost


@virtual
async def test_a_holders_downloads_of_large_writes_do_not_cost_its_lease():
    with World() as world:
        writer, far = await world.start("writer"), await world.start("far")
        lease = await take(far)
        await asyncio.sleep(15)
        world.bucket.downlinks["far"] = Downlink(18_000)
        for n in range(120):
            await writer.run(writer.db.put(f"k/{n % 10}", world.bucket.random.randbytes(54_000).hex()))
            await asyncio.sleep(1)
        assert not lease.is_lost


@virtual
async def test_a_holders_failing_downloads_hold_up_no_others():
    with World() as world:
        writer, holder = await world.start("writer"), await world.start("holder")
        await take(holder)
        world.bucket.inject("internal", "GET", "old/")
        for n in range(16):
            holder.spawn(checkout_of(holder.db).client.read_of_log(f"old/{n}", bytes))
        await writer.run(writer.db.put("k", world.bucket.random.randbytes(100_000).hex()))
        await asyncio.wait_for(holder.run(holder.db.put("own", 1)), 3)


@virtual
async def test_a_holder_whose_replies_are_only_slow_keeps_up_with_large_writes():
    with World(tuning=Tuning(upkeep_check_s=1e6)) as world:
        world.bucket.distances_s["far"] = 1.2
        writer, far = await world.start("writer"), await world.start("far")
        await take(far)
        for _ in range(240):
            await writer.run(writer.db.put("k", checkout_of(writer.db).env.random.randbytes(50_000).hex()))
            await asyncio.sleep(0.4)
        assert checkout_of(far.db).position.time > position(world).time - 30


async def overtaken_follower(world):
    """The origin has moved since its last poll, and its old offset lies among the rounds that it lacks."""
    writer, follower = await world.start("writer", follow=False), await world.start("follower", follow=False)
    await writer.run(write(writer.db, 50_000, 8))
    origin = header(world).origins[0]
    while header(world).origins[0] == origin:
        await follower.db.sync()
        held = position(world)
        await writer.db.put("k", world.bucket.random.randbytes(5000).hex())
        await asyncio.sleep(0.1)
    while len(world.bucket.read("head")) < held.log_bytes - origin + 100_000:
        await writer.db.put("k", world.bucket.random.randbytes(25_000).hex())
    return follower, position(world).log_bytes - held.log_bytes


@pytest.mark.parametrize("fault", [None, "corrupt_body", "short_body", "internal"])
@virtual
async def test_a_reply_that_begins_too_late_is_completed_unless_that_fails(fault):
    with World(tuning=Tuning(upkeep_check_s=1e6, hefty_bytes=1 << 20)) as world:
        follower, lacking_bytes = await overtaken_follower(world)
        link, asked = world.bucket.downlinks.setdefault("follower", Downlink(1e9)), itertools.count(1)
        struck = fault and world.bucket.inject(fault, "GET", "head", client="follower", when=lambda _: next(asked) == 2)
        assert (await follower.db.sync()).commit == position(world).commit
        checkout_of(follower.db).local.check(thorough=True)
        assert struck.fired if fault else link.carried_bytes < 1.02 * lacking_bytes


@virtual
async def test_a_look_for_upkeep_leaves_out_the_zeros_before_the_rounds():
    with World(tuning=Tuning(upkeep_check_s=1e6, hefty_bytes=1 << 20, attachment_bytes=1 << 20)) as world:
        writer, follower = await world.start("writer", follow=False), await world.start("follower", follow=False)
        while header(world).frames_at < 50_000:
            await writer.db.put("k", world.bucket.random.randbytes(100_000).hex())
            await asyncio.sleep(1)
        await follower.db.sync()
        link = world.bucket.downlinks["follower"] = Downlink(1e9)
        found = await follower.run(checkout_of(follower.db).head(only_index=True))
        assert found.index == HeadBytes(world.bucket.read("head")).whole().index and link.carried_bytes < 10_000
