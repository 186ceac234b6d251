"""Open bugs in following the log, and in the checkout's folder."""

from lease_stage import take
from open_bugs import expect, open_bug
from replica.test_full_link import AS_IN_A_CROWD, LINK_BYTES_PER_S, write
from upkeep_helpers import head_of

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink


@open_bug("extra-03")
@virtual
async def test_a_holder_on_an_overfull_link_keeps_its_lease(world):
    world.tuning = AS_IN_A_CROWD
    writer, far = await world.start("writer"), await world.start("far")
    lease = await take(far, ttl=5)
    world.bucket.downlinks["far"] = Downlink(LINK_BYTES_PER_S / 10)
    await writer.run(write(writer.db, 3 * LINK_BYTES_PER_S / 10, 60))
    expect(not lease.is_lost, "the lease was lost, though no request failed")


@open_bug("other-17")
@virtual
async def test_short_commands_alone_get_a_snapshot_made_on_a_slow_link(world):
    world.tuning = Tuning(snapshot_least_bytes=2000, snapshot_every_s=0)
    world.bucket.inject("latency", "PUT", "lineages/", when=lambda key: "/parts/" in key, seconds=6)
    for n in range(15):
        node = await world.start(f"c{n % 5}", follow=False)
        await node.run(node.db.put(f"k{n}", world.bucket.random.randbytes(20_000).hex()))
        await node.run(node.db.keep_up(only_if_overdue=True))  # as each command does
        await node.run(node.db.close())
    assert world.bucket.faults[0].fired
    expect(head_of(world).index.snapshots[-1].commit, "fifteen commands later, there is no snapshot")
