"""An open bug in which a narrow checkout on a slow link takes minutes to fill a gap."""

import asyncio

from open_bugs import expect, open_bug
from support.narrow_stores import busy_store

from bucketlog_lab.simulation import virtual


@open_bug("walnut-02")
@virtual
async def test_two_processes_on_a_link_slower_than_the_log_read_again_soon_after_a_pause():
    async with busy_store(section_keep_s=2) as store:
        node = await store.laptop(max_staleness=None)
        both = node, await store.second_process(node, max_staleness=None)
        store.link(node, 15_000)

        async def can_read(within_s):
            reads = [each.spawn(each.db.sync()) for each in both]
            done, _ = await asyncio.wait(reads, timeout=within_s)
            return sum(not read.exception() for read in done) == len(reads)

        assert await can_read(5)
        for each in both:
            each.pause()
        await asyncio.sleep(10)
        for each in both:
            each.resume()
        expect(await can_read(30), "a current read outlasted its timeout")
