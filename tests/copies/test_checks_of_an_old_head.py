"""Commands that make no commit do not pass a `head` that was put back."""

import pytest
from support.lost_heads import go_on, in_step
from support.places import NEW, recover_to
from support.upkeep import joined_records

from bucketlog import Conflict, Error, Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def put_back(world, is_collected):
    """Gives a checkout that has seen nothing later, and one that has."""
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    if is_collected:
        await ahead.db.gc(keep_history=0)
    world.bucket.write("head", head)
    return behind, ahead


@pytest.mark.parametrize("is_collected", [False, True])
@pytest.mark.parametrize("command", ["verify", "backup"])
@virtual
async def test_it_is_refused_and_the_advised_recovery_finds_the_writes(command, is_collected):
    with World() as world:
        behind, _ = await put_back(world, is_collected)
        with pytest.raises(Unavailable, match=r"was put back.*bucketlog recover"):
            await (behind.db.verify(bucket=True) if command == "verify" else behind.db.backup(NEW))
        await recover_to(behind, None)
        assert set(await joined_records(world)) == {"first", "owner", "later"}


@virtual
async def test_one_from_before_a_collection_is_not_moved():
    with World() as world:
        behind, ahead = await put_back(world, is_collected=True)
        with pytest.raises(Error, match="recover"):
            await behind.db.move(NEW)
        await recover_to(ahead, None)
        assert set(await joined_records(world)) == {"first", "owner", "later"}


@virtual
async def test_a_recovery_says_where_the_store_went_from_one_that_predates_a_move():
    with World() as world:
        (behind, ahead), head = await in_step(world, "behind", "ahead")
        await ahead.run(ahead.db.move(NEW))
        world.bucket.write("head", head)
        with pytest.raises(Conflict, match=f"moved to {NEW}"):
            await recover_to(behind, None)
