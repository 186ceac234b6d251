"""Open bugs in following the log, and in the checkout's folder."""

from open_bugs import expect, open_bug
from upkeep_helpers import head_of

from bucketlog.api.database import checkout_of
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


@open_bug("fetch-20")
@virtual
async def test_a_writer_on_demand_keeps_a_short_tail(world):
    world.tuning = Tuning(tail_bytes=100_000)
    await (await world.start("first", follow=False)).db.close()
    await (runner := world.machine("runner").new_node()).run(runner.join(on_demand=True))
    await runner.run(runner.open())
    for _ in range(60):
        await runner.run(runner.db.put("k", world.bucket.random.randbytes(20_000).hex()))
    expect(checkout_of(runner.db).local.files.state().tail_bytes < 1_600_000, "the tail holds every value")
