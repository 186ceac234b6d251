"""A recovery's swap lands after another recovery has taken a write, and `head` has been lost again."""

import asyncio
from contextlib import suppress

import pytest
from copies.unfinished_recoveries import kill_after_its_swap
from support.lost_heads import idle
from support.places import HOME, NEW, open_places, recover_to
from support.upkeep import head_of, joined_records

from bucketlog import Unavailable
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


BEHIND, MARKED, NO_ANCHOR = "the loser is behind", "an earlier recovery left its mark", "the anchor is lost too"
TWISTS = [(), (BEHIND,), (MARKED,), (NO_ANCHOR,), (BEHIND, NO_ANCHOR), (MARKED, NO_ANCHOR)]


@pytest.mark.parametrize("twist", TWISTS)
@virtual
async def test_the_late_swap_of_a_killed_recovery_hides_no_write_of_the_one_that_won(world, twist):
    a, b = await land_late(world, *twist)
    with pytest.raises(Unavailable, match="recover"):
        await b.db.put("owner", "b", if_absent=True)
    await recover_to(a, None)
    assert set(await joined_records(world)) == {"k", "owner"}


@pytest.mark.parametrize("twist", TWISTS)
@virtual
async def test_a_loser_that_was_only_paused_starts_again_and_keeps_the_write(world, twist):
    await land_late(world, *twist, is_killed=False)
    assert set(await joined_records(world)) == {"k", "owner"}


@pytest.mark.parametrize("twist", TWISTS)
@pytest.mark.parametrize("reader", ["a member", "a joiner", "one that may not write"])
@virtual
async def test_no_read_shows_the_late_swap(world, reader, twist):
    _, b = await land_late(world, *twist)
    if reader == "one that may not write":
        world.bucket.inject("denied", "PUT", client="b")
    with pytest.raises(Unavailable, match="recover"):
        await (world.start("joiner") if reader == "a joiner" else b.db.sync())
    world.bucket.heal()
    await recover_to(b, None)
    assert set(await joined_records(world)) == {"k", "owner"}


@pytest.mark.parametrize("twist", [(), (MARKED,), (BEHIND,), (MARKED, NO_ANCHOR)])
@virtual
async def test_the_late_swap_starts_no_second_store_if_the_winner_went_elsewhere(world, twist):
    a, b = await land_late(world, *twist, to=NEW)
    with suppress(Unavailable):
        assert not await b.db.put("owner", "b", if_absent=True)
    assert open_places(world) == [NEW] and (await a.db.get("owner")).value == "a"


async def killed_after_its_swap(world):
    """Gives another checkout."""
    a, b = await idle(world, "a", "b")
    await a.db.put("k", 1)
    world.bucket.delete(names.HEAD)
    swap = world.bucket.inject("hold", "PUT", names.HEAD, client="a")
    recovering = asyncio.ensure_future(recover_to(a, None))
    await swap.reached()
    await kill_after_its_swap(world, a, recovering, swap)
    assert not world.bucket.read(names.recovery_claim(1))
    return b


@virtual
async def test_a_reader_makes_a_killed_recovery_count_and_one_that_may_not_write_waits_for_that(world):
    b = await killed_after_its_swap(world)
    world.bucket.inject("denied", "PUT", client="b")
    with pytest.raises(Unavailable):
        await b.db.sync()
    await world.start("reader", follow=False)
    assert (await b.db.sync()).commit > 10**12


@pytest.mark.parametrize("fault", ["rots", "cannot be read", "is lost"])
@virtual
async def test_a_store_is_read_and_recovered_again_after_a_claim(world, fault):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.delete(names.HEAD)
    await recover_to(a, None)
    key = names.recovery_claim(1)
    if fault == "cannot be read":
        world.bucket.inject("internal", "GET", key)
    world.bucket.write(key, b"rot") if fault == "rots" else world.bucket.delete(key)
    assert set(await joined_records(world)) == {"k"}
    world.bucket.delete(names.HEAD)
    if fault == "cannot be read":
        with pytest.raises(Unavailable, match=f"--without {HOME}/{key}"):
            await recover_to(a, None, timeout=3)
    await recover_to(a, None, without=[f"{HOME}/{key}"], timeout=3)
    assert await a.db.put("later", 1)
    assert head_of(world).index.lineages[-1].number == (1 if fault == "is lost" else 2)


@virtual
async def test_a_proxys_page_does_not_pass_for_the_opening_of_a_recovery_that_lost(world):
    a, b = await land_late(world)
    page = world.bucket.inject("html_200", "GET", when=lambda key: key.endswith("/opened"))
    with pytest.raises(Unavailable):
        await b.db.put("owner", "b", if_absent=True)
    world.bucket.heal(page)
    await recover_to(a, None)
    assert page.fired and (await a.db.get("owner")).value == "a"
