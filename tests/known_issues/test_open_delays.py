"""Open bugs in which something waits for far longer than it should."""

import asyncio

from open_bugs import expect, open_bug

from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.liveness import longest_wait
from bucketlog_lab.simulation.nuisances import deaf_busy_writer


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
