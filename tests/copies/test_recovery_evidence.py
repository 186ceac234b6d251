"""What a recovery reads, and what it takes for proof."""

import asyncio
from contextlib import suppress

import pytest
from support.late_spares import lose_head_during_a_write
from support.lost_heads import idle, in_step
from support.places import BACKUP, FAR, HOME, NEW, THIRD, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, head_of, joined_records, records

from bucketlog import Conflict, Diverged, Error, NotLive, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.bucket.interface import WHATEVER
from bucketlog.protocol import names
from bucketlog.protocol.places import FIRST_ANCHOR
from bucketlog.protocol.records import Writes
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.request_faults import Fault
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


@pytest.mark.parametrize("is_other_history", [True, False])
@virtual
async def test_a_live_head_is_known_by_its_chain_and_not_by_its_records(world, is_other_history):
    a, b = await idle(world, "a", "b")
    await b.db.put("balance", 0)
    earlier = dict(world.bucket.objects)
    if is_other_history:
        await a.db.add("balance", 1000)
    await asyncio.sleep(1)
    rolled_back, world.bucket.objects = world.bucket.objects, earlier
    for _ in range(300):
        await b.db.add("balance", 1)
    await asyncio.sleep(5)
    world.bucket.objects = rolled_back
    if is_other_history:
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(b, None)
    assert await recover_to(b, None, discard=is_other_history)


@virtual
async def test_it_reads_no_spare_of_a_round_that_a_segment_has_given(world):
    [a] = await idle(world, "a")
    for number in range(600):
        await a.db.put("k", number)
    world.bucket.delete("head")
    before = world.bucket.count("GET", names.LINEAGES)
    await recover_to(a, None)
    assert world.bucket.count("GET", names.LINEAGES) - before < 300


@pytest.mark.parametrize("erases", [False, True])
@virtual
async def test_a_checkout_that_slept_through_a_recovery_recovers_and_keeps_no_copy(world, erases):
    a, old = await idle(world, "a", "old")
    await a.db.put("k", 1)
    await old.db.put("token", 1)
    await a.db.put("before", 1)
    world.bucket.delete("head")
    await recover_to(a, None)
    await a.db.delete("token")
    if erases:
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
    world.bucket.delete("head")
    await recover_to(old, None)
    assert not list(old.machine.path.glob(".bucketlog/kept/*"))
    assert set(await joined_records(world)) == {"k", "before"}


@virtual
async def test_it_can_do_without_an_anchor_that_the_server_neither_lists_nor_reads(world, monkeypatch):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    for key in names.HEAD, names.ANCHOR:
        world.bucket.delete(key)
    rot, put = [world.bucket.inject("internal", method, names.ANCHOR) for method in ("GET", "PUT")], a.bucket.put

    async def put_as_minio_does(key, body, *, replaces, **options):
        while rot and (key, replaces) == (names.ANCHOR, WHATEVER):
            world.bucket.heal(rot.pop())
        return await put(key, body, replaces=replaces, **options)

    monkeypatch.setattr(a.bucket, "put", put_as_minio_does)
    with pytest.raises(Unavailable, match=f"--without {HOME}/{names.ANCHOR}"):
        await recover_to(a, None)
    await recover_to(a, None, without=[f"{HOME}/{names.ANCHOR}"])
    assert set(await joined_records(world)) == {"k"}


@pytest.mark.parametrize("to", [None, NEW])
@virtual
async def test_it_misses_no_write_of_a_slow_clock_while_it_can_store_no_end_mark(world, to):
    slow = world.machine("a", clock_rate=0.01)
    _, b, writing, spare = await lose_head_during_a_write(world, after_s=0)
    throttled = world.bucket.inject("slow_down", "PUT", client="b", when=lambda key: "/segments/" in key)
    began_at = true_time()
    with pytest.raises((OutcomeUnknown, Unavailable), match="--without"):
        await recover_to(b, to, timeout=2)
    slow.clock.wall_error_s = began_at - true_time()  # its date lags as well
    world.bucket.heal(spare)
    await writing
    world.bucket.heal(throttled)
    await recover_to(b, to)
    assert "late" in await records((await start_at(world, "c", to or HOME)).db)


@pytest.mark.parametrize("gives_up", [False, True])
@virtual
async def test_it_keeps_a_write_whose_spare_was_collected_while_its_swap_was_held(world, gives_up):
    world.bucket.is_behind_proxy = True
    (saver, operator), head = await in_step(world, "saver", "operator")
    world.bucket.delete("head")
    swap = world.bucket.inject("hold", "PUT", "head", client="operator")
    recovering = asyncio.ensure_future(recover_to(operator, None))
    await swap.reached()
    if not gives_up:
        operator.machine.nodes[-1].pause()
    world.bucket.write("head", head)
    await saver.db.put("saved", 1)
    await saver.db.snapshot()
    with suppress(Unfinished):  # it spares the recovery's upload
        await saver.db.gc(keep_history=0)
    if gives_up:
        await asyncio.wait([recovering])
    world.bucket.delete("head")
    world.bucket.heal(swap)
    await asyncio.sleep(0.5)
    assert world.bucket.read("head")
    operator.machine.nodes[-1].resume()
    try:
        await recovering
    except Conflict:
        await recover_to(operator, None)
    assert set(await joined_records(world)) == {"first", "saved"}


@pytest.mark.parametrize("upgrader", ["followed the move", "joined later"])
@virtual
async def test_an_upgrade_tells_later_joiners_of_a_move_by_an_older_release(world, upgrader, monkeypatch):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    earlier = dict(world.bucket.objects)
    with monkeypatch.context() as older_release:
        older_release.setattr("bucketlog.copies.move.recording", lambda _: None)
        await a.run(a.db.move(NEW))
    if upgrader == "joined later":
        a = await start_at(world, "upgrader", NEW, follow=False)
    else:  # only its own note is left
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
    await a.db.upgrade()
    joiner = await start_at(world, "joiner", NEW, follow=False)
    await asyncio.sleep(1)
    world.bucket.objects = earlier
    world.bucket.place(NEW).objects.clear()
    with pytest.raises(NotLive, match="takes writes again"):
        await recover_to(joiner, None)


@pytest.mark.parametrize("old_url", ["is empty", "is denied"])
@virtual
async def test_an_upgrade_takes_no_place_of_another_server_for_one_of_this(world, old_url, monkeypatch):
    [a] = await idle(world, "a")
    with monkeypatch.context() as older_release:
        older_release.setattr("bucketlog.copies.move.recording", lambda _: None)
        await a.run(a.db.move(NEW, endpoint=FAR))
    if old_url == "is denied":
        world.bucket.place(HOME, FAR).fault_for = lambda *_: Fault("denied")
    await (b := await start_at(world, "b", NEW, FAR, follow=False)).db.upgrade()
    world.bucket.place(NEW, FAR).delete("head")
    assert await recover_to(b, None)


@virtual
async def test_it_can_do_without_an_anchor_that_cannot_be_replaced_and_no_write_is_saved_until_that_is(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.delete("head")
    world.bucket.inject("denied", "PUT", names.ANCHOR)
    await recover_to(a, None, without=[f"{HOME}/{names.ANCHOR}"])
    assert set(await joined_records(world)) == {"k"}
    with pytest.raises(Unavailable, match="Nothing was written"):
        await a.db.put("later", 1)
    world.bucket.heal()
    assert await a.db.put("later", 1, if_absent=True)
    assert world.bucket.read(names.ANCHOR) != FIRST_ANCHOR


async def lose_a_race(world, fault):
    a, b = await idle(world, "a", "b")
    await a.db.put("k", 1)
    await b.db.sync()
    world.bucket.delete("head")
    first = world.bucket.inject("hold", "PUT", "head", client="a")
    winning = asyncio.ensure_future(recover_to(a, None))
    await first.reached()
    swap = world.bucket.inject(fault, "PUT", "head", client="b")
    losing = asyncio.ensure_future(recover_to(b, None))
    await swap.reached()
    world.bucket.heal(first)
    await winning
    with pytest.raises(Conflict):
        await losing
    return a, b


@virtual
async def test_one_that_was_throttled_and_lost_a_race_holds_up_no_erasure(world):
    a, _ = await lose_a_race(world, "slow_down")
    await a.db.snapshot()
    assert await a.db.gc(keep_history=0)


@pytest.mark.parametrize("meets_a_write", [False, True])
@virtual
async def test_the_late_swap_of_one_that_lost_a_race_loses_no_write(world, meets_a_write):
    world.bucket.is_behind_proxy = True
    a, b = await lose_a_race(world, "hold")
    await a.db.put("saved", 1)
    world.bucket.delete("head")
    world.bucket.heal()
    await asyncio.sleep(0.5)
    assert world.bucket.read("head")
    with pytest.raises(Error):
        await world.start("early")
    if meets_a_write:
        with pytest.raises(Unavailable, match="Nothing was written"):
            await b.db.put("saved", 2, if_absent=True)
    await recover_to(a, None)
    assert set(await joined_records(world)) == {"k", "saved"}


@pytest.mark.parametrize("twist", [None, "the original is rolled back", "an older release made it"])
@virtual
async def test_the_recovery_of_a_rehearsal_leaves_the_places_of_the_original_alone(world, twist, monkeypatch):
    [a] = await idle(world, "a")
    earlier = dict(world.bucket.objects)
    await a.run(a.db.move(NEW))
    await a.run(a.db.backup(BACKUP))
    await (drill := await start_at(world, "drill", BACKUP, follow=False)).db.close()
    if twist == "an older release made it":
        monkeypatch.setattr("bucketlog.recovery.plan.forgetting", lambda *_: Writes(), raising=False)
    await recover_to(drill, THIRD, force=True)
    drill = await start_at(world, "drill", THIRD, follow=False)
    if twist == "the original is rolled back":
        world.bucket.objects = earlier
    before = open_places(world)
    world.bucket.place(THIRD).delete("head")
    await recover_to(drill, None)
    assert open_places(world) == before


@virtual
async def test_one_that_caught_up_through_an_erasure_leaves_a_trail_for_those_who_are_behind(world):
    a, behind, eraser = await idle(world, "a", "behind", "eraser")
    await a.db.put("token", 1)
    await behind.db.sync()
    await eraser.db.delete("token")
    await eraser.db.snapshot()
    await eraser.db.gc(keep_history=0)
    await eraser.db.put("k", 1)
    await a.db.sync()
    await a.db.close()
    world.bucket.delete("head")
    await recover_to(a, None)
    await behind.db.sync()
    assert not list(behind.machine.path.glob(".bucketlog/kept/*"))


@pytest.mark.parametrize("first_mark", ["the recovery's", "the move's"])
@virtual
async def test_the_end_mark_decides_between_it_and_a_move_whose_forwarding_address_was_lost(world, first_mark):
    def hold_mark(client):
        return world.bucket.inject("hold", "PUT", client=client, when=lambda key: key == mark)

    a, b = await idle(world, "a", "b")
    await b.db.put("k", 1)
    mark = names.spare_after(head_of(world).position)
    marks, moving = [hold_mark("a"), hold_mark("b")], a.spawn(a.db.move(NEW))
    await marks[0].reached()
    world.bucket.delete("head")
    recovering = asyncio.ensure_future(recover_to(b, THIRD))
    await marks[1].reached()
    rivals = [*zip(marks, (moving, recovering), (NEW, THIRD), strict=True)]
    (first, winning, url), (second, losing, _) = rivals if first_mark == "the move's" else rivals[::-1]
    world.bucket.heal(first)
    await winning
    world.bucket.heal(second)
    with pytest.raises(Conflict, match=url):
        await losing
    with pytest.raises(Conflict):
        await recover_to(b, THIRD)
    assert open_places(world) == [url]


@virtual
async def test_a_write_that_is_refused_for_the_anchor_names_it(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.delete("head")
    world.bucket.inject("denied", "PUT", names.ANCHOR)
    await recover_to(a, None, without=[f"{HOME}/{names.ANCHOR}"])
    with pytest.raises(Unavailable) as refusal:
        await a.db.put("later", 1)
    assert names.ANCHOR in str(refusal.value)
