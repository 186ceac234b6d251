"""Open bugs in which a healthy bucket refuses or delays a write."""

import asyncio

from open_bugs import expect, open_bug
from support.lagging_writers import LAG_S, behind

from bucketlog_lab.simulation import virtual


@open_bug("core-02")
@virtual
async def test_a_new_process_writes_through_a_full_link():
    async with behind() as (world, far):
        await far.run(far.db.close())
        command = await world.start("far", follow=False)
        world.bucket.inject("drip_body", "GET", client=command.name, seconds=LAG_S, spared_bytes=1024)
        saved, _ = await asyncio.wait([command.spawn(command.db.put("k", 1))], timeout=10)
        expect(saved, "the write waited for its copy to catch up")
