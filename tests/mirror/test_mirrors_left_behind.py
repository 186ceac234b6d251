"""A mirror that later erasures cannot reach is emptied, or the user is told."""

import pytest
from copies.places import FAR, NEW
from mirror.mirror_world import KEY, founder

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS, EXPRESS_URL
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("does_answer", [True, False])
@virtual
async def test_a_move_to_another_server_empties_the_old_servers_mirror(does_answer, caplog):
    with World() as world:
        owner, mirror = await founder(world, timeout=5)
        await owner.run(owner.db.put("secret", "hunter2"))
        assert mirror.read(KEY)
        if not does_answer:
            world.bucket.inject("outage", prefix=EXPRESS)
        await owner.run(owner.db.move(NEW, endpoint=FAR))
        assert (mirror.read(KEY) is None) == does_answer
        assert (f"{EXPRESS_URL} on the old server" in caplog.text) != does_answer
