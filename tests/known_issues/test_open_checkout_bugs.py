"""Open bugs in following the log, and in the checkout's folder."""

from open_bugs import expect, open_bug
from upkeep_helpers import head_of

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual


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
