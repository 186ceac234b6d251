"""Open bugs in how runners notice a dead holder."""

import asyncio

from lease_stage import checkout_of, open_names, sweep
from open_bugs import expect, open_bug

from bucketlog.leases.acquire import claim
from bucketlog.leases.election import SEATS
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

TTL_S = 5


@open_bug("sweep-02")
@virtual
async def test_a_dead_holders_lease_ends_in_time_though_every_sweeper_died_with_it():
    with World() as world:
        seated = [await world.start(f"seated{n}") for n in range(SEATS)]
        for n, node in enumerate(seated):
            sweep(node).election._rank = 0.1 + n / 100
        election = sweep(survivor := await world.start("survivor")).election
        election._rank = 0.5
        await seated[0].run(claim(checkout_of(seated[0]), "job/j", TTL_S))
        await asyncio.sleep(21)
        assert election.stands_aside
        for node in seated:
            node.crash()
        await asyncio.sleep(TTL_S + 5)
        expect(not await open_names(survivor), "the dead holder's lease is still open")
