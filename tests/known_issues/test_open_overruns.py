"""Open bugs in which a call outlasts its limit, or loses to others every time."""

import asyncio

from leases.test_outages import TTL, is_replaced_by_a_lone_watcher
from on_demand.on_demand_stores import on_demand, rows
from open_bugs import expect, expect_no, open_bug
from writer.test_starved_transactions import repeat, summing_up

from bucketlog import Conflict
from bucketlog_lab.simulation import virtual


@open_bug("other-01")
@virtual
async def test_a_transaction_of_twelve_seconds_gets_through_beside_plain_writes(world):
    a = await world.start("a", timeout=80)
    repeat(await world.start("b"), lambda db, n: db.put("n", n), 0.5)
    with expect_no(Conflict):
        await a.run(a.db.transact(summing_up(["n"], 12)))


@open_bug("loose-04")
def test_no_takeover_is_late_while_half_of_all_requests_fail():
    for seed in range(163, 1163):  # the first is late, unless a change shifts the draws
        expect(is_replaced_by_a_lone_watcher(seed, 0.5, TTL + 15), f"seed {seed} was late")


@open_bug("tide-07")
@virtual
async def test_combiners_that_cannot_fetch_a_file_keep_no_full_checkout_from_writing(world):
    world.bucket.profile = "s3"
    full = await world.start("full", follow=False)
    await full.db.commit(put=rows("p/", range(9000)))
    await full.db.snapshot()
    await full.db.gc(keep_history=0)
    for name in "defg":
        node = await on_demand(world, name, keep=["w/"])
        await node.run(node.db.put("w/1", 0))
        world.bucket.inject("slow_down", "GET", client=name, when=lambda key: "/parts/" in key)
        repeat(node, lambda db, n: db.put("w/1", n))
    world.bucket.distances_s["full"] = 0.1
    for key in rows("p/", range(1000, 7000, 1000)):
        await asyncio.sleep(3)
        saved, _ = await asyncio.wait([full.spawn(full.db.put(key, 1))], timeout=8)
        expect(saved, "a put was still waiting after 8 s")
