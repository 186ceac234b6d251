"""Only keys that can read and have never written are taken for read-only ones."""

import asyncio

import pytest

from bucketlog import Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.bucket.client import Retry
from bucketlog.maintenance.waiting import rest_after
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("denied", ["PUT", "GET,LIST,PUT"])
@pytest.mark.parametrize("has_written", [True, False])
@virtual
async def test_upkeep_soon_tries_again_after_a_spell_of_denials(has_written, denied):
    with World() as world:
        await world.start("founder", follow=False)
        a = await world.start("a", follow=False)
        if has_written:
            await a.db.put("k", 1)
        world.bucket.inject("denied", denied)
        with pytest.raises(Unavailable) as denial:
            await a.run(checkout_of(a.db).client.create("probe/any", b""))
        resting = a.spawn(rest_after(denial.value, checkout_of(a.db), Retry(a.env)))
        await asyncio.sleep(5)
        world.bucket.heal()
        rested, _ = await asyncio.wait([resting], timeout=80)
        assert bool(rested) == (has_written or denied != "PUT")
