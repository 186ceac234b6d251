"""A recovery goes on from rounds that have no spare in the bucket, so its end mark does not stop their rivals."""

import asyncio
from contextlib import suppress

import pytest
from support.lost_heads import in_step
from support.places import HOME, NEW, recover_to, start_at
from support.spares import older_put, older_store
from support.upkeep import fill, records

from bucketlog import Conflict, Diverged, OutcomeUnknown, Unavailable
from bucketlog.copies.closing import take_a_turn
from bucketlog.protocol import names
from bucketlog.stored_log.end_marks import PROMPT_SPARE_S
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


async def held_up(world, operator, held, to=None, **options):
    """A recovery, and the fault that holds it."""
    fault = world.bucket.inject("hold", "PUT", client="operator", when=lambda key: held in key.split("/"))
    recovering = asyncio.ensure_future(recover_to(operator, to, **options))
    await asyncio.wait([recovering, asyncio.ensure_future(fault.reached())], return_when=asyncio.FIRST_COMPLETED)
    assert not recovering.done(), recovering.result()
    return recovering, fault


async def rolled_back(world, ahead_by):
    """Gives a writer, and a checkout that has so many rounds which the bucket has lost."""
    (rival, operator), _ = await in_step(world, "rival", "operator")
    earlier = dict(world.bucket.objects)
    await fill(operator.db, ahead_by)
    await operator.db.close()
    world.bucket.objects = earlier
    return rival, operator


@pytest.mark.parametrize("held", ["snapshots", "head"])
@pytest.mark.parametrize("to", [None, NEW])
@pytest.mark.parametrize("rounds", ["commits, and then head is lost", "commits", "no commits, and then head is lost"])
@pytest.mark.parametrize(("ours", "theirs"), [(1, 1), (1, 4), (4, 1), (4, 3)])
@virtual
async def test_a_write_that_follows_a_rival_is_not_saved_or_stops_the_recovery(world, ours, theirs, rounds, to, held):
    rival, operator = await rolled_back(world, ours)
    for number in range(theirs):
        assert await (rival.db.put("shown", number) if rounds[0] == "c" else take_a_turn(rival.db._checkout))
    head = world.bucket.read(names.HEAD)

    def undo_head():
        return world.bucket.delete(names.HEAD) if "lost" in rounds else world.bucket.write(names.HEAD, head)

    undo_head()
    plan = await recover_to(operator, to, dry_run=True)
    recovering, fault = await held_up(world, operator, held, to, plan=plan)
    world.bucket.write(names.HEAD, head)
    saved = None
    with suppress(OutcomeUnknown, Unavailable):
        saved = await rival.db.put("never shown", 1)
    undo_head()
    world.bucket.heal(fault)
    with pytest.raises(Conflict, match="A write has reached") if saved else suppress(Conflict):
        await recovering
    if not saved and recovering.exception():
        await recover_to(operator, to, plan=await recover_to(operator, to, dry_run=True))


@virtual
async def test_a_recovery_has_the_effects_that_its_dry_run_showed_in_whatever_order_the_replies_come(world):
    rival, operator = await rolled_back(world, 1)
    await fill(rival.db, 8, prefix="theirs")
    world.bucket.delete(names.HEAD)
    slow = world.bucket.inject("latency", "GET", seconds=0.3, when=lambda key: (names.round_of(key) or 9) < 6)
    plan = await recover_to(operator, None, dry_run=True)
    world.bucket.heal(slow)
    world.bucket.inject("latency", "GET", seconds=0.3, when=lambda key: (names.round_of(key) or 0) >= 6)
    await recover_to(operator, None, plan=plan)


@pytest.mark.parametrize("held", ["snapshots", "head"])
@virtual
async def test_an_older_formats_rival_that_comes_meanwhile_stops_the_recovery(world, held):
    (operator,) = await older_store(world, "operator")
    earlier = dict(world.bucket.objects)
    older_put(world, "ours")
    await operator.db.sync()
    world.bucket.objects = earlier
    head = world.bucket.read(names.HEAD)
    world.bucket.delete(names.HEAD)
    recovering, fault = await held_up(world, operator, held)
    world.bucket.write(names.HEAD, head)
    older_put(world, "rival")
    world.bucket.delete(names.HEAD)
    world.bucket.heal(fault)
    with pytest.raises(Conflict, match="A write has reached"):
        await recovering


async def held_before_an_unknown_head(world, held, to=None):
    """While a recovery is held up, a `head` whose rounds have left no trace comes back."""
    (rival, operator), _ = await in_step(world, "rival", "operator")
    earlier = dict(world.bucket.objects)
    await fill(rival.db, 2)
    head, world.bucket.objects = world.bucket.read(names.HEAD), earlier
    world.bucket.delete(names.HEAD)
    recovering, fault = await held_up(world, operator, held, to)
    world.bucket.write(names.HEAD, head)
    return rival, operator, recovering, fault


@pytest.mark.parametrize("to", [None, NEW])
@pytest.mark.parametrize("held", ["snapshots", "head"])
@virtual
async def test_a_write_on_a_head_of_which_the_survey_saw_no_trace_stops_the_recovery(world, held, to):
    rival, _, recovering, fault = await held_before_an_unknown_head(world, held, to)
    await rival.db.put("rival", 1)
    world.bucket.delete(names.HEAD)
    world.bucket.heal(fault)
    refusal = (Diverged, "--discard") if (held, to) == ("head", None) else (Conflict, "A write has reached")
    with pytest.raises(refusal[0], match=refusal[1]):
        await recovering


@virtual
async def test_nobody_finishes_a_killed_recovery_that_lacks_such_a_write(world):
    rival, operator, recovering, fault = await held_before_an_unknown_head(world, "head")
    await rival.db.put("rival", 1)
    world.bucket.delete(names.HEAD)
    world.bucket.on_write = lambda key, _: key == names.HEAD and operator.machine.reboot()
    world.bucket.heal(fault)
    await asyncio.sleep(1)
    assert recovering.cancel()
    world.bucket.on_write = None
    with pytest.raises(Unavailable, match="took a write"):
        await start_at(world, "joiner", HOME)
    await recover_to(rival, None)
    assert "rival" in await records((await start_at(world, "later", HOME)).db)


@pytest.mark.parametrize("to", [None, NEW])
@pytest.mark.parametrize("late_s", [0.5, 1.8, 4])
@virtual
async def test_such_a_write_is_not_lost_though_its_spare_comes_after_the_swap(world, late_s, to):
    rival, _, recovering, fault = await held_before_an_unknown_head(world, "head", to)
    spare = world.bucket.inject("hold", "PUT", client="rival", when=names.is_segment)
    writing = asyncio.ensure_future(rival.db.put("rival", 1))
    await spare.reached()
    world.bucket.delete(names.HEAD)
    world.bucket.heal(fault)
    await asyncio.sleep(late_s)
    world.bucket.heal(spare)
    await asyncio.wait([writing, recovering])
    assert late_s > PROMPT_SPARE_S or writing.result()
    with suppress(Conflict, Diverged):
        await recovering
        assert writing.exception() or "rival" in await records((await start_at(world, "joiner", to or HOME)).db)


@pytest.mark.parametrize("theirs", [1, 3])
@virtual
async def test_a_rival_is_found_though_its_rounds_are_lower_and_its_dates_earlier(world, theirs):
    (rival, operator), _ = await in_step(world, "rival", "operator")
    earlier = dict(world.bucket.objects)
    await fill(rival.db, theirs, prefix="theirs")
    restored, world.bucket.objects = world.bucket.objects, earlier
    await asyncio.sleep(100)
    await fill(operator.db, 6)
    world.bucket.objects |= restored
    world.bucket.delete(names.HEAD)
    with pytest.raises(Diverged, match="--discard"):
        await recover_to(operator, None)


@pytest.mark.parametrize("is_killed", [False, True])
@virtual
async def test_where_segments_are_many_others_leave_the_last_listing_to_a_recovery_that_lives(
    world, is_killed, monkeypatch
):
    monkeypatch.setattr("bucketlog.stored_log.end_marks._KEYS_LISTED_IN_A_WAIT", 2)
    (reader, operator), _ = await in_step(world, "reader", "operator")
    await fill(operator.db, 8)
    world.bucket.delete(names.HEAD)
    recovering, fault = await held_up(world, operator, "head")
    world.bucket.on_write = lambda key, _: is_killed and key == names.HEAD and operator.machine.reboot()
    world.bucket.heal(fault)
    await asyncio.sleep(0.2)
    listings, real = [], reader.bucket.list
    monkeypatch.setattr(reader.bucket, "list", lambda prefix, **more: listings.append(prefix) or real(prefix, **more))
    assert (await reader.db.sync()).commit > 10**12
    assert (names.LINEAGES in listings) == is_killed
    recovering.cancel() if is_killed else await recovering


@virtual
async def test_commands_finish_a_recovery_that_was_killed_long_ago(world, monkeypatch):
    """None of them lives for as long as its maker would have needed."""
    monkeypatch.setattr("bucketlog.stored_log.end_marks._KEYS_LISTED_IN_A_WAIT", 1)
    (reader, operator), _ = await in_step(world, "reader", "operator")
    await reader.db.close()
    await fill(operator.db, 30)
    world.bucket.delete(names.HEAD)
    recovering, fault = await held_up(world, operator, "head")
    world.bucket.on_write = lambda key, _: key == names.HEAD and operator.machine.reboot()
    world.bucket.heal(fault)
    await asyncio.sleep(300)
    recovering.cancel()
    world.bucket.on_write = None
    command = await world.start("reader", follow=False, timeout=30)
    assert (await command.db.sync()).commit > 10**12
