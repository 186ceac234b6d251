"""A call's first request to a silent bucket ends with the call's timeout."""

import pytest

from bucketlog import Unavailable
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("call", ["init", "join", "move"])
@pytest.mark.parametrize("timeout", [1, 6])
@virtual
async def test_a_short_timeout_is_kept_at_a_silent_bucket(call, timeout):
    with World() as world:
        a, b = await world.start("a", timeout=timeout), world.machine("b").new_node()
        world.bucket.inject("hang")
        began_at = true_time()
        with pytest.raises(Unavailable):
            await (
                a.run(a.db.move("s3://bucket/other")) if call == "move" else b.run(getattr(b, call)(timeout=timeout))
            )
        assert true_time() - began_at < timeout + 2
