"""Open bugs of bursts of puts."""

import asyncio

from open_bugs import expect, open_bug
from writer.test_windows import beside_two_writers, burst, narrow_uplink, put_behind_a_slow_post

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


@open_bug("inlet-04")
@virtual
async def test_a_small_put_does_not_wait_for_the_whole_of_an_earlier_burst(world):
    laptop = await beside_two_writers(world)
    narrow_uplink(laptop)
    puts = burst(world, laptop, 600)
    await asyncio.sleep(2)
    began_at = true_time()
    await laptop.run(laptop.db.put("small", 1))
    took_s = true_time() - began_at
    await asyncio.gather(*puts)
    expect(took_s < 8, f"the put took {took_s:.0f} s")


@open_bug("pond-02")
@virtual
async def test_a_put_does_not_overtake_a_slow_post_of_another_key(world):
    first, second = await put_behind_a_slow_post(world, "data", "done")
    expect(first.commit < second.commit, "the later put landed first")
