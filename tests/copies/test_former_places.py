"""Which places a store remembers having left, and where those lead after a race."""

import asyncio
from itertools import pairwise

import pytest
from msgspec import json
from support.lost_heads import die_before_opening, idle
from support.places import BACKUP, HOME, NEW, THIRD, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, head_of, joined_records

from bucketlog import Conflict, Diverged, Error, NotLive
from bucketlog.places.departures import OLDER_MOVES
from bucketlog.protocol import names
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import END, Writes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.request_faults import Fault
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


async def require_refusal_after_a_rollback(world, earlier, url):
    joiner = await start_at(world, "joiner", url, follow=False)
    await asyncio.sleep(1)
    world.bucket.objects = earlier
    world.bucket.place(url).objects.clear()
    with pytest.raises(NotLive, match="takes writes again"):
        await recover_to(joiner, None)
    assert open_places(world) == [HOME]


async def checkout_of_a_backup_after_a_round_trip(world):
    [a] = await idle(world, "a")
    await a.run(a.db.move(NEW))
    await a.run(a.db.move(HOME))
    await a.run(a.db.backup(BACKUP))
    await (drill := await start_at(world, "drill", BACKUP, follow=False)).db.close()
    return drill


@virtual
async def test_an_upgrade_warns_of_history_that_the_server_cannot_read(world, caplog):
    [a] = await idle(world, "a")
    while not head_of(world).index.segments:
        await a.db.put("k", 1)
    for _ in range(300):
        await a.db.put("k", 2)
    await a.db.snapshot()
    b = await world.start("b", follow=False)
    world.bucket.inject("denied", "GET", head_of(world).index.segments[0].key)
    await b.db.upgrade()
    assert "run `bucketlog upgrade` again" in caplog.text


@virtual
async def test_an_upgrade_records_an_older_move_from_a_place_that_was_emptied(world, monkeypatch):
    [a] = await idle(world, "a")
    earlier = dict(world.bucket.objects)
    await move_as_an_older_release(a, monkeypatch, NEW)
    world.bucket.objects.clear()
    await (await start_at(world, "upgrader", NEW, follow=False)).db.upgrade()
    await require_refusal_after_a_rollback(world, earlier, NEW)


async def move_as_an_older_release(node, monkeypatch, *urls, **options):
    with monkeypatch.context() as older_release:
        older_release.setattr("bucketlog.copies.move.recording", lambda _: None)
        for url in urls:
            await node.run(node.db.move(url, **options))


@pytest.mark.parametrize("is_history_dropped", [False, True])
@pytest.mark.parametrize("route", [[NEW], [THIRD, HOME, NEW]])
@virtual
async def test_an_upgrade_finds_where_an_emptied_place_led(world, monkeypatch, route, is_history_dropped):
    [a] = await idle(world, "a")
    earlier = dict(world.bucket.objects)
    await move_as_an_older_release(a, monkeypatch, *route, message="a secret")
    world.bucket.objects.clear()
    if is_history_dropped:
        steps = list(map(json.encode, pairwise([HOME, *route])))  # as release 0.4.0's collection kept them
        await a.db._checkout.commit(Request(Writes([OLDER_MOVES + b"%020d" % n for n in range(len(steps))], steps)))
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
    await (upgrader := await start_at(world, "upgrader", NEW, follow=False)).db.upgrade()
    assert not any(b"secret" in value for _, value, _ in upgrader.db._checkout.local.view().scan(b"", END))
    await require_refusal_after_a_rollback(world, earlier, NEW)


@virtual
async def test_an_upgrade_keeps_an_older_move_whose_place_does_not_answer_for_another_try(world, monkeypatch):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    earlier = dict(world.bucket.objects)
    await move_as_an_older_release(a, monkeypatch, NEW)
    await a.db.close()
    b = await start_at(world, "b", NEW, follow=False)
    with monkeypatch.context() as outage:
        outage.setattr(world.bucket, "fault_for", lambda *_: Fault("internal"))
        await b.db.upgrade()
    await b.db.snapshot()
    await b.db.gc(keep_history=0)
    assert not [commit async for commit in b.db.log() if commit.message.startswith("move")]
    await (await start_at(world, "upgrader", NEW, follow=False)).db.upgrade()
    await require_refusal_after_a_rollback(world, earlier, NEW)


@virtual
async def test_a_collection_keeps_no_message_of_a_write_that_reads_like_a_move(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1, message="move from s3://a/secret to s3://b/secret")
    await a.db.snapshot()
    await a.db.gc(keep_history=0)
    assert not any(b"secret" in value for _, value, _ in a.db._checkout.local.view().scan(b"", END))


@virtual
async def test_a_rehearsal_forgets_that_a_silent_original_once_left_its_own_place(world, monkeypatch):
    drill = await checkout_of_a_backup_after_a_round_trip(world)
    with monkeypatch.context() as outage:
        outage.setattr(world.bucket, "fault_for", lambda *_: Fault("denied"))
        await recover_to(drill, THIRD, force=True)
    drill = await start_at(world, "drill", THIRD, follow=False)
    world.bucket.place(THIRD).delete("head")
    await recover_to(drill, None)
    assert set(open_places(world)) == {HOME, THIRD}


@virtual
async def test_a_recovery_elsewhere_stops_at_the_mark_of_one_in_place(world):
    a, b = await idle(world, "a", "b")
    await b.db.put("k", 1)
    await a.db.sync()
    name = names.spare_after(head_of(world).position)
    mark = world.bucket.inject("hold", "PUT", client="a", when=lambda key: key == name)
    world.bucket.delete("head")
    elsewhere = asyncio.ensure_future(recover_to(a, NEW))
    await mark.reached()
    world.bucket.delete("head")
    await recover_to(b, None)
    world.bucket.heal(mark)
    with pytest.raises(Conflict):
        await elsewhere
    assert open_places(world) == [HOME]


async def let_a_move_mark_first(world, to):
    """Gives the recovery, and a checkout of the old place."""
    a, b, c = await idle(world, "a", "b", "c")
    await b.db.put("k", 1)
    name = names.spare_after(head_of(world).position)
    mark = world.bucket.inject("hold", "PUT", client="a", when=lambda key: key == name)
    moving = a.spawn(a.db.move(NEW))
    await mark.reached()
    world.bucket.delete("head")
    swap = world.bucket.inject("hold", "PUT", "head", client="b")
    recovering = asyncio.ensure_future(recover_to(b, to))
    await swap.reached()
    world.bucket.heal(mark)
    await moving
    await (await start_at(world, "joiner", NEW, follow=False)).db.put("k", 2)
    world.bucket.heal(swap)
    return recovering, c


@virtual
async def test_a_recovery_that_loses_to_a_move_leaves_one_store(world):
    recovering, c = await let_a_move_mark_first(world, THIRD)
    with pytest.raises(Conflict):
        await recovering
    assert open_places(world) == [NEW]
    await c.db.sync()
    assert (await c.db.get("k")).value == 2


@virtual
async def test_a_forced_recovery_of_a_lost_store_keeps_its_earlier_places(world):
    [a] = await idle(world, "a")
    earlier = dict(world.bucket.objects)
    await a.run(a.db.move(NEW))
    await a.db.put("k", 1)
    world.bucket.place(NEW).objects.clear()
    await recover_to(a, THIRD, force=True)
    joiner = await start_at(world, "joiner", THIRD, follow=False)
    await asyncio.sleep(1)
    world.bucket.objects = earlier
    world.bucket.place(THIRD).objects.clear()
    with pytest.raises(NotLive, match=f"--to {THIRD}`, which closes it"):
        await recover_to(joiner, None)
    assert open_places(world) == [HOME]
    await recover_to(joiner, THIRD)
    assert open_places(world) == [THIRD] and set(await joined_records(world)) == {"k"}


@virtual
async def test_a_recovery_in_place_stops_at_the_mark_of_a_move(world):
    recovering, _ = await let_a_move_mark_first(world, None)
    with pytest.raises(Error):
        await recovering
    assert open_places(world) == [NEW]


@virtual
async def test_checkouts_follow_a_move_to_which_a_recovery_in_place_lost(world):
    recovering, c = await let_a_move_mark_first(world, None)
    with pytest.raises(NotLive, match=f"moved to {NEW}"):
        await recovering
    await c.db.sync()
    assert (await c.db.get("k")).value == 2


@pytest.mark.parametrize(("url", "moves_back_first"), [(THIRD, True), (THIRD, False), (NEW, True)])
@virtual
async def test_the_recovery_of_a_rehearsal_spares_an_original_that_moved_back(
    world, monkeypatch, url, moves_back_first
):
    [a] = await idle(world, "a")
    await a.run(a.db.move(NEW))
    if moves_back_first:
        await a.run(a.db.move(HOME))
        world.bucket.place(NEW).objects.clear()
    await a.run(a.db.backup(BACKUP))
    await (drill := await start_at(world, "drill", BACKUP, follow=False)).db.close()
    with monkeypatch.context() as older_release:
        older_release.setattr("bucketlog.recovery.plan.forgetting", lambda *_: Writes())
        await recover_to(drill, url, force=True)
    await a.run(a.db.move(HOME))
    drill = await start_at(world, "drill", url, follow=False)
    world.bucket.place(url).delete("head")
    original = dict(world.bucket.objects)
    for to in None, url:
        with pytest.raises(NotLive, match="healthy original"):
            await recover_to(drill, to)
    await recover_to(drill, url, force=True)
    assert set(open_places(world)) == {HOME, url} and world.bucket.objects == original


@pytest.mark.parametrize("then", ["nothing", "upgrade", "move"])
@pytest.mark.parametrize("recoverer", ["drill", "sleeper"])
@virtual
async def test_a_rehearsal_at_a_former_place_spares_the_original_though_its_checkout_followed_the_moves(
    world, recoverer, then
):
    a, drill, sleeper = await idle(world, "a", "drill", "sleeper")
    await a.run(a.db.move(NEW))
    await drill.db.sync()
    await sleeper.db.sync()
    await sleeper.db.close()
    await a.run(a.db.move(HOME))
    await drill.db.sync()
    await drill.db.close()
    world.bucket.place(NEW).objects.clear()
    await recover_to(drill, NEW, force=True)
    node = await start_at(world, recoverer, NEW, follow=False)
    await node.db.put("junk", 1)
    if then == "upgrade":
        await node.db.upgrade()
    elif then == "move":
        await a.run(a.db.move(THIRD))
    original = THIRD if then == "move" else HOME
    world.bucket.place(NEW).delete("head")
    for to in None, NEW:
        with pytest.raises(NotLive, match="healthy original"):
            await recover_to(node, to)
    await recover_to(node, NEW, force=True)
    assert set(open_places(world)) == {original, NEW}


async def sleeper_at_an_emptied_place(world):
    """Gives a checkout of the store, which has moved back, and one that slept through that."""
    [a] = await idle(world, "a")
    await a.db.put("k", 1)  # or the move would have no round
    await a.run(a.db.move(NEW))
    await (sleeper := await start_at(world, "sleeper", NEW, follow=False)).db.close()
    await a.run(a.db.move(HOME))
    await a.db.put("real", 1)
    world.bucket.place(NEW).objects.clear()
    return a, sleeper


@pytest.mark.parametrize("then", ["nothing", "collection", "lost trail", "unread trail", "recovery", "move"])
@virtual
async def test_a_rehearsal_at_a_sleepers_own_emptied_place_spares_the_original_that_moved_back(world, then):
    a, sleeper = await sleeper_at_an_emptied_place(world)
    if then == "recovery":
        world.bucket.delete("head")
        await recover_to(a, None)
    await recover_to(sleeper, NEW, force=True)
    if then in ("collection", "lost trail", "unread trail"):
        await fill(a.db, 300)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
    if then == "lost trail":
        world.bucket.delete(names.TRAIL)
    elif then == "unread trail":
        world.bucket.place(NEW).faults = []
        world.bucket.inject("slow_down", "GET", names.TRAIL)
    elif then == "move":
        await a.run(a.db.move(THIRD))
    world.bucket.place(NEW).delete("head")
    for to in None, NEW:
        with pytest.raises(NotLive, match="healthy original"):
            await recover_to(sleeper, to, discard=True)
    await recover_to(sleeper, NEW, force=True)
    assert set(open_places(world)) == {THIRD if then == "move" else HOME, NEW}


@pytest.mark.parametrize("writes", [0, 20])
@virtual
async def test_a_place_that_was_rolled_back_is_closed_only_up_to_the_round_at_which_it_was_left(world, writes):
    a, b = await idle(world, "a", "b")
    await a.db.put("k", 1)
    earlier = dict(world.bucket.objects)
    await a.run(a.db.move(NEW))
    await a.db.close()
    await (a := await start_at(world, "a", NEW, follow=False)).db.close()
    world.bucket.place(NEW).objects.clear()
    await recover_to(a, NEW, force=True)
    world.bucket.objects = earlier
    for n in range(writes):
        await b.db.put("k", n)
    world.bucket.place(NEW).delete("head")
    if writes:  # nothing tells those rounds from the rounds of a store that has moved back
        with pytest.raises(NotLive, match="has gone on since"):
            await recover_to(a, NEW, discard=True)
    else:
        await recover_to(a, NEW)
    assert open_places(world) == [HOME if writes else NEW]


@virtual
async def test_the_advice_recovers_the_real_store_beside_a_rehearsal_at_a_former_place(world):
    a, drill = await idle(world, "a", "drill")
    await a.db.put("k", 1)
    await a.run(a.db.move(NEW))
    await drill.db.sync()
    await drill.db.close()
    world.bucket.objects.clear()
    await recover_to(drill, HOME, force=True)
    await a.db.put("real", 1)
    await a.db.close()
    await (a := await start_at(world, "a", NEW, follow=False)).db.close()
    world.bucket.place(NEW).delete("head")
    rehearsal = dict(world.bucket.objects)
    for to in None, NEW:
        with pytest.raises(NotLive, match=f"a rehearsal.*recover --to {NEW} --force"):
            await recover_to(a, to)
    await recover_to(a, NEW, force=True)
    assert await (await start_at(world, "joiner", NEW)).db.get("real") and world.bucket.objects == rehearsal


@virtual
async def test_a_move_that_only_a_recovery_can_finish_says_so(world):
    a, b = await idle(world, "a", "b")
    await a.db.put("k", 1)
    world.bucket.delete("head")
    await die_before_opening(world, a, NEW)
    with pytest.raises(Conflict, match=f"bucketlog recover --to {NEW}"):
        await b.run(b.db.move(NEW))
    await recover_to(b, NEW)
    assert open_places(world) == [NEW] and (await b.db.get("k")).value == 1


@virtual
async def test_a_recovery_elsewhere_closes_a_home_that_is_rolled_back_to_before_it_opened(world):
    [mover] = await idle(world, "mover")
    await mover.db.put("k", 0)
    await mover.db.snapshot()
    copying = world.bucket.place(NEW).inject("hold", "PUT", "lineages/", count=1)
    moving = mover.spawn(mover.db.move(NEW))
    await copying.reached()
    image = dict(world.bucket.place(NEW).objects)
    copying.release()
    await moving
    a, b = [await start_at(world, name, NEW, follow=False) for name in "ab"]
    for node in mover, a, b:
        await node.db.close()
    world.bucket.place(NEW).objects = image
    world.bucket.objects = {}  # or the old place's forwarding address would tell what the new one is
    await recover_to(a, THIRD)
    b = await start_at(world, "b", NEW, follow=False)
    await b.db.put("k", 1)
    assert open_places(world) == [THIRD] and b.db._checkout.url == THIRD


@pytest.mark.parametrize("target", [THIRD, BACKUP])
@virtual
async def test_a_former_place_that_only_the_salvaged_commits_name_is_not_passed_over(world, target):
    a, stale = await idle(world, "a", "stale")
    await a.db.move(NEW)
    writer, earlier = await start_at(world, "writer", NEW, follow=False), dict(world.bucket.place(NEW).objects)
    for url in HOME, THIRD:  # so that no forwarding address leads through the second place
        await a.db.move(url)
    world.bucket.place(NEW).objects = earlier
    await fill(writer.db, 10)
    world.bucket.place(THIRD).delete("head")
    with pytest.raises(NotLive, match=f"had left {NEW}"):
        await recover_to(stale, target)
    assert open_places(world) == [NEW]


@virtual
async def test_a_former_place_is_remembered_though_the_round_that_recorded_it_is_discarded(world):
    ahead, behind = await idle(world, "ahead", "behind")
    await behind.db.put("shared", 1)
    earlier = dict(world.bucket.objects)
    await ahead.db.put("only here", 1)
    world.bucket.objects.clear()
    await recover_to(behind, NEW)
    with pytest.raises(Diverged):
        await ahead.db.sync()
    world.bucket.place(NEW).delete(names.HEAD)
    ahead.bucket = world.bucket.place(NEW).client(ahead.name)
    await recover_to(ahead, None, discard=True)
    await require_refusal_after_a_rollback(world, earlier, NEW)


@virtual
async def test_a_recovery_names_the_new_place_though_the_forwarding_address_is_lost(world):
    a, b = await idle(world, "a", "b")
    await a.run(a.db.move(NEW))
    world.bucket.delete("head")
    with pytest.raises(NotLive, match=f"join` {NEW}"):
        await recover_to(b, None)
