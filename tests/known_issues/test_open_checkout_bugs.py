"""Open bugs in following the log, and in the checkout's folder."""

from open_bugs import expect, open_bug

from bucketlog.api.database import checkout_of
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual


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
