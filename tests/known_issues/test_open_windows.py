"""Open bugs of the limits on how much a process uploads or downloads at once."""

import asyncio

from lease_stage import take
from open_bugs import expect, expect_no, open_bug
from writer.test_starved_transactions import repeat

from bucketlog import OutcomeUnknown, Unavailable
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.bucket import Downlink


async def beside_two_writers(world):
    laptop = await world.start("laptop")
    for name in "ab":
        repeat(await world.start(name), lambda db, n: db.put("team", n), 0.5)
    await asyncio.sleep(4)
    await laptop.run(laptop.db.put("first", 1))
    return laptop


def burst(world, node, count):
    return [node.spawn(node.db.put(f"k/{n}", world.bucket.random.randbytes(10_000).hex())) for n in range(count)]


@open_bug("inlet-02")
@virtual
async def test_slow_answers_to_puts_do_not_hold_up_a_burst_on_a_wide_link(world):
    laptop = await beside_two_writers(world)
    world.bucket.inject("latency", "PUT", client="laptop", seconds=1.8)
    with expect_no((Unavailable, OutcomeUnknown)):
        await asyncio.gather(*burst(world, laptop, 400))


@open_bug("inlet-03")
@virtual
async def test_slow_answers_to_gets_do_not_keep_a_holder_behind_on_a_wide_link(world):
    writer, holder = await world.start("writer"), await world.start("holder", timeout=300)
    await take(holder)
    world.bucket.inject("drip_body", "GET", "lineages/", client="holder", seconds=2.5)
    values = [world.bucket.random.randbytes(50_000).hex() for _ in range(50)]
    await asyncio.gather(*(writer.spawn(writer.db.put(f"k/{n}", value)) for n, value in enumerate(values)))
    began_at = true_time()
    await holder.run(holder.db.sync())
    expect((took_s := true_time() - began_at) < 30, f"catching up took {took_s:.0f} s")


@open_bug("inlet-04")
@virtual
async def test_a_release_does_not_wait_for_the_whole_of_an_earlier_burst(world):
    async def put_slowly(key, body, **options):
        await uplink.carry(len(body), laptop.bucket.traffic)
        return await put(key, body, **options)

    laptop, uplink = await beside_two_writers(world), Downlink(600_000)
    lease = await take(laptop)
    put, laptop.bucket.put = laptop.bucket.put, put_slowly
    puts = burst(world, laptop, 600)
    await asyncio.sleep(2)
    began_at = true_time()
    await laptop.run(lease.release())
    took_s = true_time() - began_at
    await asyncio.gather(*puts)
    expect(took_s < 8, f"the release took {took_s:.0f} s")
