"""A recovery gives up on a silent bucket."""

import pytest
from support.places import recover_to

from bucketlog import Unavailable
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_its_look_for_an_earlier_try_keeps_to_a_short_timeout():
    with World() as world:
        a = await world.start("a", follow=False)
        world.bucket.inject("hang")
        began_at = true_time()
        with pytest.raises(Unavailable):
            await recover_to(a, None, timeout=1)
        assert true_time() - began_at < 3
