"""Open bugs in deleting records that are past their `keep`."""

import asyncio

from open_bugs import expect, open_bug
from support.expiry import set_keeps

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
