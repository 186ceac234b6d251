"""Open bugs of writes that wait for earlier ones."""

import asyncio

from open_bugs import expect, open_bug
from writer.test_key_order import LARGE, attachments_of
from writer.test_windows import beside_two_writers

from bucketlog_lab.simulation import true_time, virtual


@open_bug("maple-02")
@virtual
async def test_commits_of_different_prefixes_that_put_one_key_share_rounds(world):
    db, began_at = (await world.start("laptop")).db, true_time()
    await asyncio.gather(*(db.commit(delete_prefix=[f"p/{n}/"], put={"last": n}) for n in range(200)))
    expect((took_s := true_time() - began_at) < 3, f"they took {took_s:.0f} s")


@open_bug("maple-04")
@virtual
async def test_a_put_does_not_wait_for_the_combiner_to_read_another_keys_value(world):
    laptop = await beside_two_writers(world)
    for name in "ab":
        world.bucket.inject("latency", "GET", attachments_of(laptop), client=name, seconds=12)
    large, worst_s = laptop.spawn(laptop.db.put("large", LARGE)), 0.0
    while not large.done():
        began_at = true_time()
        await laptop.run(laptop.db.put("small", 1))
        worst_s = max(worst_s, true_time() - began_at)
    await large
    expect(worst_s < 3, f"a put took {worst_s:.0f} s")
