"""Open bugs of bursts of puts."""

import asyncio

from open_bugs import expect, open_bug
from support.lagging_writers import beside_two_writers, burst

from bucketlog_lab.simulation import true_time, virtual


@open_bug("inlet-02")
@virtual
async def test_slow_answers_to_everyones_puts_do_not_hold_up_a_burst(world):
    laptop = await beside_two_writers(world)
    world.bucket.inject("latency", "PUT", seconds=2.5)
    began_at = true_time()
    ends = await asyncio.gather(*burst(world, laptop, 400), return_exceptions=True)
    failed, took_s = sum(isinstance(end, Exception) for end in ends), true_time() - began_at
    expect(not failed and took_s < 40, f"it took {took_s:.0f} s, and {failed} failed")
