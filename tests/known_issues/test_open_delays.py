"""Open bugs in which something waits for far longer than it should."""

import asyncio

from open_bugs import expect, expect_no, open_bug
from writer.test_starved_transactions import repeat

from bucketlog import Unavailable
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.liveness import longest_wait
from bucketlog_lab.simulation.nuisances import deaf_busy_writer


@open_bug("large-01")
@virtual
async def test_a_large_writer_that_was_once_paused_holds_nobody_up_when_it_is_killed(world):
    async def held_at_its_swap(kind):
        swap = world.bucket.inject(kind, "PUT", "head", client=big.name, count=1)
        writing = big.spawn(big.db.commit(put={f"big/{n}": kind for n in range(3000)}))
        await swap.reached()
        return swap, writing

    world.bucket.profile = "s3"
    big, *others = [await world.start(name) for name in "abcd"]
    swap, writing = await held_at_its_swap("hold_reply")
    big.pause()
    swap.release()
    await asyncio.sleep(10)
    big.resume()
    await writing
    for other in others:
        repeat(other, lambda db, _: db.put("small", 1), 0.1)
    await asyncio.sleep(5)
    await held_at_its_swap("hang")
    big.crash()
    killed_at = true_time()
    await others[0].run(others[0].db.put("k", 1))
    expect(true_time() - killed_at < 10, "the others waited out a turn that counts the pause")


@open_bug("strict-01")
@virtual
async def test_each_of_sixteen_far_writers_of_large_commits_gets_through(world):
    async def write(node):
        began_at = true_time()
        with expect_no(Unavailable):
            await node.db.commit(put={f"{node.name}/{n}": n for n in range(2500)})
        return true_time() - began_at

    world.bucket.profile = "s3"
    world.bucket.distances_s |= {f"far{n}": 0.2 for n in range(16)}
    nodes = [await world.start(f"far{n}") for n in range(16)]
    waits = await asyncio.gather(*(node.spawn(write(node)) for node in nodes))
    expect(max(waits) < 2 * (3 + 12 * 0.25), f"a write took {max(waits):.0f} s")


@open_bug("spares-11")
@virtual
async def test_writers_on_slow_links_keep_their_bound_in_a_store_that_waits(world):
    async def write(node):
        for _ in range(5):
            began_at = true_time()
            await node.db.commit(add={"n": 1})
            waits.append(true_time() - began_at)

    world.bucket.profile, world.bucket.is_behind_proxy, waits = "s3", True, []
    (await world.start("founder")).crash()
    world.bucket.is_behind_proxy = False  # on other servers readers wait too, and these writers then keep the bound
    nodes = [await world.start(f"far{n}", timeout=120) for n in range(10)]
    world.bucket.distances_s |= {node.name: 1.2 for node in nodes}
    await asyncio.gather(*(node.spawn(write(node)) for node in nodes))
    expect(max(waits) < 3 + 12 * 1.26, f"a write took {max(waits):.0f} s")


@open_bug("tail-02")
def test_every_write_is_saved_within_its_bound_beside_a_deaf_busy_writer():
    for seed in range(60):
        wait = longest_wait(seed, deaf_busy_writer)
        expect(wait.share_of_bound < 1, wait)
