"""The limits on how much a process uploads or downloads at once hold up nothing needlessly."""

import asyncio

import pytest
from support.lagging_writers import beside_two_writers, burst, narrow_uplink, put_behind_a_slow_post
from support.lease_stage import take

from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@pytest.mark.parametrize("delay_s", [1.8, 3])
@virtual
async def test_slow_answers_to_puts_do_not_hold_up_a_burst_on_a_wide_link(world, delay_s):
    laptop = await beside_two_writers(world)
    world.bucket.inject("latency", "PUT", client="laptop", seconds=delay_s)
    await asyncio.gather(*burst(world, laptop, 400))


@virtual
async def test_slow_answers_to_gets_do_not_keep_a_holder_behind_on_a_wide_link(world):
    writer, holder = await world.start("writer"), await world.start("holder", timeout=300)
    await take(holder)
    world.bucket.inject("drip_body", "GET", "lineages/", client="holder", seconds=2.5)
    values = [world.bucket.random.randbytes(50_000).hex() for _ in range(50)]
    await asyncio.gather(*(writer.spawn(writer.db.put(f"k/{n}", value)) for n, value in enumerate(values)))
    began_at = true_time()
    await holder.run(holder.db.sync())
    assert true_time() - began_at < 30


@virtual
async def test_a_release_does_not_wait_for_the_whole_of_an_earlier_burst(world):
    laptop = await beside_two_writers(world)
    lease = await take(laptop)
    narrow_uplink(laptop)
    puts = burst(world, laptop, 600)
    await asyncio.sleep(2)
    began_at = true_time()
    await laptop.run(lease.release())
    took_s = true_time() - began_at
    await asyncio.gather(*puts)
    assert took_s < 8


@virtual
async def test_a_small_put_passes_no_earlier_put_of_its_key(world):
    laptop = await beside_two_writers(world)
    narrow_uplink(laptop)
    await asyncio.gather(*burst(world, laptop, 200), laptop.spawn(laptop.db.put("k/199", "last")))
    assert (await laptop.db.get("k/199")).value == "last"


@pytest.mark.parametrize("options", [{}, {"if_absent": True}])
@virtual
async def test_a_small_put_waits_its_turn_behind_a_burst(world, options):
    laptop = await beside_two_writers(world)
    narrow_uplink(laptop)
    puts = burst(world, laptop, 300)
    await asyncio.sleep(1)
    done = await laptop.run(laptop.db.put("done", 1, **options))
    passed = sum(saved.commit > done.commit for saved in await asyncio.gather(*puts))
    assert not passed


@virtual
async def test_a_put_does_not_overtake_a_slow_post_of_its_key(world):
    first, second = await put_behind_a_slow_post(world, "k", "k")
    assert first.commit < second.commit
