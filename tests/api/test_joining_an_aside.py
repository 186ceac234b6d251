"""A copy that was set aside is never hidden by a new checkout inside it."""

import pytest

from bucketlog import InvalidInput, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("fetch_only", [False, True])
@virtual
async def test_a_join_in_a_copy_that_was_set_aside_is_refused(fetch_only):
    with World() as world:
        await (a := await world.start("a", follow=False)).db.close()
        aside = (a.machine.path / ".bucketlog").rename(a.machine.path / ".bucketlog.aside-1")
        node = a.machine.new_node()
        with pytest.raises(InvalidInput, match="export --held"):
            await aio.join(world.bucket.url, aside, fetch_only=fetch_only, environment=node.env, bucket=node.bucket)
        assert not (aside / ".bucketlog").exists()
