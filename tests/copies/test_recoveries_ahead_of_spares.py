"""A recovery goes on from rounds that have no spare in the bucket, so its end mark does not stop their rivals."""

import asyncio
from contextlib import suppress

import pytest
from copies.places import HOME, NEW, recover_to, start_at
from copies.test_rival_rounds import in_step
from upkeep_helpers import fill, records

from bucketlog import Conflict, Diverged, OutcomeUnknown, Unavailable
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture(params=["like Amazon S3", "like MinIO"])
def world(request):
    with World() as world:
        for place in world.bucket, world.bucket.place(NEW):
            place.is_like_minio, place.is_behind_proxy = request.param == "like MinIO", True
        yield world


@pytest.mark.parametrize("held", ["its snapshot", "its swap"])
@pytest.mark.parametrize("to", [None, NEW])
@pytest.mark.parametrize("is_head_lost", [True, False])
@pytest.mark.parametrize("ahead_by", [1, 3, "a rewind"])
@virtual
async def test_a_rival_that_comes_meanwhile_is_not_saved_or_stops_the_recovery(world, ahead_by, is_head_lost, to, held):
    (rival, operator), head = await in_step(world, "rival", "operator")
    earlier = dict(world.bucket.objects)
    await (operator.db.rewind(0) if ahead_by == "a rewind" else fill(operator.db, ahead_by))
    await operator.db.close()
    world.bucket.objects = earlier
    if is_head_lost:
        world.bucket.delete(names.HEAD)
    if held == "its swap":
        fault = world.bucket.inject("hold", "PUT", names.HEAD, client="operator")
    else:
        fault = world.bucket.inject("hold", "PUT", client="operator", when=lambda key: "/snapshots/" in key)
    recovering = asyncio.ensure_future(recover_to(operator, to))
    await fault.reached()
    world.bucket.write(names.HEAD, head)
    saved = None
    with suppress(OutcomeUnknown, Unavailable):
        saved = await rival.db.put("rival", 1)
    world.bucket.delete(names.HEAD)
    world.bucket.heal(fault)
    if saved:
        with pytest.raises(Conflict, match="A write has reached"):
            await recovering
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(operator, to)
    else:
        assert held == "its swap"
        await recovering
        assert "rival" not in await records((await start_at(world, "joiner", to or HOME)).db)
