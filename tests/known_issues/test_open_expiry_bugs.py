"""Open bugs in deleting records that are past their `keep`."""

import asyncio

from maintenance.expiry_helpers import keys_of, life_of_a_held_write, set_keeps
from open_bugs import expect, open_bug

from bucketlog_lab.simulation import true_time, virtual


@open_bug("expiry-20")
@virtual
async def test_upkeep_is_late_by_under_a_tenth_of_the_shortest_keep(world):
    node, ages_s = await world.start("a"), []
    await set_keeps(node, {"t/": "10s"})
    await asyncio.sleep(20)  # for upkeep to hear of the rule
    for _ in range(5):
        await node.db.put("t/a", 1)
        saved_at = true_time()
        assert (await anext(node.db.watch())).deleted
        ages_s.append(true_time() - saved_at)
    assert all(10 <= age_s < 14 for age_s in ages_s)  # as the manual says
    expect(max(ages_s) <= 11, f"a record went after {max(ages_s):.1f} s")


@open_bug("loss-73")
@virtual
async def test_a_bucket_whose_clock_goes_back_under_a_held_write_does_not_shorten_its_keep(world):
    life_s = await life_of_a_held_write(world, 0, -7)
    expect(life_s >= 15, f"the record went after {life_s:.1f} s")


@open_bug("sieve-01")
@virtual
async def test_writes_made_while_both_dates_are_behind_do_not_age_earlier_records(world):
    node = await world.start("a", follow=False)
    await set_keeps(node, {"t/": "14d"})
    await node.db.put("t/a", 1)
    for error_s in -30 * 86400, 0:
        await node.db.close()
        world.bucket.clock_error_s = node.machine.clock.wall_error_s = error_s
        node = await world.start("a", follow=False)
        for number in range(3):
            await node.db.put("u", number)
    await asyncio.sleep(3700)  # for which a leap of the dates is doubted
    await node.db.gc()
    expect("t/a" in await keys_of(node.db), "a record that is kept for 14 days went after an hour")
