"""A recovery's swap lands after another recovery has taken a write, and `head` has been lost again."""

import asyncio
from contextlib import suppress

import pytest
from copies.places import NEW, recover_to
from copies.test_left_out import idle
from upkeep_helpers import joined_records

from bucketlog import Diverged, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.places import recovery_mark
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture(params=["like Amazon S3", "like MinIO"])
def world(request):
    with World() as world:
        world.bucket.is_like_minio, world.bucket.is_behind_proxy = request.param == "like MinIO", True
        yield world


async def land_late(world, *twists, to=None, is_killed=True):
    """Gives the winner's checkout and the loser's."""
    a, b = await idle(world, "a", "b")
    await a.db.put("k", 1)
    await b.db.sync()
    if "the loser is behind" in twists:
        await a.db.put("k", 2)
        world.bucket.objects.clear()
    elif "an earlier recovery left its mark" in twists:
        world.bucket.write(names.spare_after(a.db._checkout.position), recovery_mark(1))
    world.bucket.delete(names.HEAD)
    swaps, recoveries = [], []
    for node, url in (a, to), (b, None):
        swaps.append(world.bucket.inject("hold", "PUT", names.HEAD, client=node.machine.name))
        recoveries.append(asyncio.ensure_future(recover_to(node, url)))
        await swaps[-1].reached()
    loser = b.machine.nodes[-1]
    if is_killed:
        loser.crash()
        recoveries[1].cancel()
    else:
        loser.pause()
    world.bucket.heal(swaps[0])
    await recoveries[0]
    assert await a.db.put("owner", "a", if_absent=True)
    world.bucket.delete(names.HEAD)
    if "the anchor is lost too" in twists:
        world.bucket.delete(names.ANCHOR)
    world.bucket.heal(swaps[1])
    await asyncio.sleep(0.5)
    assert world.bucket.read(names.HEAD)
    if not is_killed:
        loser.resume()
        await recoveries[1]
    return a, b


TWISTS = [None, "the loser is behind", "an earlier recovery left its mark", "the anchor is lost too"]


@pytest.mark.parametrize("twist", TWISTS)
@virtual
async def test_the_late_swap_of_a_killed_recovery_hides_no_write_of_the_one_that_won(world, twist):
    a, b = await land_late(world, twist)
    with suppress(Unavailable):
        await b.db.sync()
    with pytest.raises(Unavailable, match="recover"):
        await b.db.put("owner", "b", if_absent=True)
    await recover_to(a, None)
    assert set(await joined_records(world)) == {"k", "owner"}


@pytest.mark.parametrize("twist", TWISTS)
@virtual
async def test_a_loser_that_was_only_paused_starts_again_and_keeps_the_write(world, twist):
    await land_late(world, twist, is_killed=False)
    assert set(await joined_records(world)) == {"k", "owner"}


@virtual
async def test_a_checkout_that_followed_the_loser_does_not_recover_without_the_write(world):
    _, b = await land_late(world)
    with pytest.raises(Unavailable, match="recover"):
        await b.db.put("owner", "b", if_absent=True)
    with pytest.raises(Diverged, match="Recover in a checkout that has them"):
        await recover_to(b, None)


@virtual
async def test_the_late_swap_starts_no_second_store_if_the_winner_went_elsewhere(world):
    a, b = await land_late(world, to=NEW)
    with pytest.raises(Unavailable):
        await b.db.put("owner", "b", if_absent=True)
    assert (await a.db.get("owner")).value == "a"
