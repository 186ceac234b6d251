"""A recovery keeps every commit that it comes across, or refuses until it is told to discard them."""

import asyncio
import random

import pytest
from support.lost_heads import (
    die_before_opening,
    forked,
    head_lost_after_a_rewound_rival,
    idle,
    lose_footprints,
    rewound_rival,
)
from support.places import BACKUP, FAR, HOME, NEW, THIRD, contents, recover_to, start_at
from support.upkeep import (
    ON_REQUEST,
    bulk_import,
    fill,
    head_of,
    joined_records,
    kept_records,
    lose_spares,
    records,
    spares_in,
)

from bucketlog import Conflict, Diverged, Error, JoinRefused, Unavailable, aio
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("ours, theirs", [(1, 1), (3, 30), (60, 12)])
@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_writes_since_a_rollback_are_discarded_only_on_request(target, ours, theirs):
    with World(tuning=ON_REQUEST) as world:
        a, b = await forked(world, ours, theirs)
        await asyncio.sleep(1)  # for the last write's spare
        held, before = await kept_records(a), contents(world.bucket)
        plan = await recover_to(a, target, dry_run=True)
        assert plan.abandoned_commit == theirs + 1 and "DISCARDED" in plan.finding
        with pytest.raises(Diverged, match=f"commits up to {theirs + 1}.*--discard"):
            await recover_to(a, target)
        assert contents(world.bucket) == before and not world.bucket.place(NEW).objects
        await recover_to(a, target, discard=True)
        assert await joined_records(world) == held
        with pytest.raises(Diverged):
            await b.db.sync()


@virtual
async def test_the_segments_show_writes_since_a_rollback_once_head_is_lost_too():
    with World(tuning=ON_REQUEST) as world:
        a, _ = await forked(world, 80, 20)
        world.bucket.delete("head")
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(a, None)


@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_write_that_comes_during_a_recovery_stops_it(target):
    with World(tuning=ON_REQUEST) as world:
        a, b = await forked(world, 3, 0)
        uploading = world.bucket.inject("hold", "PUT", names.TRAIL, count=1)
        recovering = asyncio.create_task(recover_to(a, target))
        await uploading.reached()
        await b.db.put("meanwhile", 1)
        world.bucket.heal()
        with pytest.raises(Diverged, match="--discard"):
            await recovering
        assert "meanwhile" in await joined_records(world)


@pytest.mark.parametrize("ours, theirs", [(8, 5), (5, 8), (80, 5)])
@virtual
async def test_a_checkout_from_before_a_rollback_does_not_overwrite_the_backup(ours, theirs):
    with World(tuning=ON_REQUEST) as world:
        a, b = await forked(world, ours, theirs)
        await b.db.backup(BACKUP)
        world.bucket.objects.clear()
        with pytest.raises(JoinRefused, match="empty prefix"):
            await recover_to(a, BACKUP, discard=True)
        with pytest.raises(Diverged, match=f"{BACKUP} holds commits up to {theirs + 1}"):
            await recover_to(a, NEW, output_from=BACKUP)
        assert await records((await start_at(world, "c", BACKUP)).db) == await kept_records(b)


@pytest.mark.parametrize("reset", ["import", "rewind", "recovery"])
@pytest.mark.parametrize("head", ["damaged", "lost"])
@virtual
async def test_a_checkout_older_than_the_history_passes_the_reset_at_which_it_begins(head, reset):
    with World(tuning=ON_REQUEST) as world:
        a, old, asleep = await idle(world, "a", "old", "asleep")
        await old.db.put("first", 1)
        await asleep.db.sync()
        await fill(a.db, 10)
        if reset == "recovery":
            world.bucket.delete("head")
            await recover_to(a, None)
        else:
            await (bulk_import(a.db, {f"i/{n}": n for n in range(70)}) if reset == "import" else a.db.rewind(5))
        await a.db.gc(keep_history=0)
        await a.db.put("after", 1)
        expected = await records(a.db)
        await fill(a.db, 20, prefix="sealing it")
        world.bucket.delete("head") if head == "lost" else world.bucket.write("head", world.bucket.read("head")[1:])
        await recover_to(old, None)
        assert expected.items() <= (await joined_records(world)).items()


@pytest.mark.parametrize("second_target", [NEW, THIRD])
@pytest.mark.parametrize("only_in", ["the old head", "the first checkout"])
@virtual
async def test_another_checkout_finishes_a_recovery_with_all_that_the_first_had(only_in, second_target):
    with World(tuning=ON_REQUEST) as world:
        a, b, c = await idle(world, "a", "b", "c")
        await fill(a.db, 2)
        expected = await records(a.db)
        if only_in == "the old head":
            world.bucket.write("head", world.bucket.read("head")[:-1])
        else:
            world.bucket.delete("head")
        await die_before_opening(world, b if only_in == "the old head" else a, NEW)
        if only_in == "the old head":
            world.bucket.place(NEW).objects.clear()
        await recover_to(c, second_target)
        assert await joined_records(world) == expected


@pytest.mark.parametrize("segments", ["kept", "deleted"])
@virtual
async def test_a_second_run_does_not_go_over_to_the_history_that_the_first_discarded(segments):
    with World(tuning=ON_REQUEST) as world:
        a, b = await forked(world, 3, 12)
        await b.db.snapshot()
        held = await kept_records(a)
        await die_before_opening(world, a, NEW, discard=True)
        for key in world.bucket.keys("lineages/") if segments == "deleted" else ():
            if "/segments/" in key or "/heads/" in key:
                world.bucket.delete(key)
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(a, NEW)
        await recover_to(a, NEW, discard=True)
        assert await joined_records(world) == held


@virtual
async def test_a_discarded_rewind_vouches_for_no_checkout():
    with World(tuning=ON_REQUEST) as world:
        a, b, c = await idle(world, "a", "b", "c")
        await a.db.put("base", 1)
        earlier = dict(world.bucket.objects)
        await a.db.put("slip", 1)
        await a.db.rewind(1)
        await fill(a.db, 40)
        world.bucket.objects = earlier
        await b.db.put("order", "paid")
        await b.db.put("slip", 2)
        await c.db.rewind(2)
        await recover_to(a, None, discard=True)
        with pytest.raises(Diverged):
            await b.db.sync()
        assert "order" in await kept_records(b)


@pytest.mark.parametrize("since", [2, 60])
@pytest.mark.parametrize("loss", ["rolled back", "lost after a rewind"])
@virtual
async def test_a_checkout_that_is_only_behind_catches_up(loss, since):
    with World(tuning=ON_REQUEST) as world:
        a, asleep = await idle(world, "a", "asleep")
        await asleep.db.put("first", 1)
        await a.db.put("second", 1)
        earlier = dict(world.bucket.objects)
        if loss != "rolled back":
            await a.db.rewind(1)
        await fill(a.db, since)
        if loss == "rolled back":
            world.bucket.objects = earlier
        else:
            world.bucket.delete("head")
        await recover_to(a, None)
        assert await records(asleep.db) == await records(a.db)


@virtual
async def test_a_rehearsal_on_another_server_leaves_its_checkout_a_member_of_the_store():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await a.db.put("before", 1)
        await recover_to(a, NEW, endpoint=FAR, force=True)
        await b.db.put("after", 1)
        with pytest.raises(Conflict, match="healthy"):
            await recover_to(a, None)
        assert await records(a.db) == await records(b.db)


@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_checkout_of_a_rehearsal_does_not_take_the_store_for_rolled_back(target):
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.put("real", 1)
        await recover_to(a, HOME, endpoint=FAR, force=True)
        await (await start_at(world, "drill", HOME, FAR, follow=False)).db.delete("real")
        before = head_of(world)
        with pytest.raises(Conflict, match=f"last followed {HOME} on {FAR}"):
            await recover_to(await world.start("drill", follow=False), target)
        assert head_of(world) == before


@pytest.mark.parametrize("folder", ["parts", "snapshots"])
@virtual
async def test_a_recovery_replays_a_backup_whose_snapshot_is_damaged(folder):
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.backup(BACKUP)
        behind = await start_at(world, "behind", BACKUP, follow=False)
        await fill(a.db, 30)
        await a.db.snapshot()
        expected, place = await records(a.db), world.bucket.place(BACKUP)
        await a.db.backup(BACKUP)
        world.bucket.objects.clear()
        for key in place.keys("lineages/"):
            if f"/{folder}/" in key:
                place.write(key, place.read(key)[::-1])
        await recover_to(behind, NEW)
        assert await joined_records(world) == expected


@virtual
async def test_commits_that_a_wrong_clock_dated_ahead_are_not_taken_for_later_ones():
    with World(tuning=ON_REQUEST) as world:
        world.bucket.clock_error_s = 86400
        await fill((await world.start("wrong", follow=False)).db, 10)
        world.bucket.clock_error_s = 0
        await asyncio.sleep(2)
        [a] = await idle(world, "a")
        await fill(a.db, 40)
        for ref in head_of(world).index.segments[1:]:
            world.bucket.delete(ref.key)
        world.bucket.delete("head")
        assert (await recover_to(a, None)).from_commit == 50


@virtual
async def test_a_snapshot_with_the_checkouts_own_records_leads_on_to_later_commits():
    with World(tuning=ON_REQUEST) as world:
        a, old = await idle(world, "a", "old")
        await old.db.put("first", 1)
        await a.db.put("undone", 1)
        await a.db.rewind(1)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        await a.db.put("after", 1)
        await fill(a.db, 20, prefix="sealing it")
        world.bucket.delete("head")
        await recover_to(old, None)
        assert "after" in await joined_records(world)


@virtual
async def test_a_head_that_cannot_be_compared_is_not_taken_for_an_earlier_state():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        start = dict(world.bucket.objects)
        await fill(b.db, 12, prefix="theirs")
        theirs, world.bucket.objects = world.bucket.objects, start
        await fill(a.db, 60)
        world.bucket.objects = theirs
        world.bucket.inject("corrupt_body", "GET", key := head_of(world).index.segments[0].key)
        with pytest.raises(Unavailable, match=f"--without {HOME}/{key}"):
            await recover_to(a, None, timeout=3)
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(a, None, timeout=3, without=[f"{HOME}/{key}"])


@virtual
async def test_a_state_that_came_back_from_before_a_rewind_is_in_doubt_until_it_may_discard():
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await fill(a.db, 4, keys=1)
        earlier = dict(world.bucket.objects)
        await a.db.rewind(1)
        await fill(a.db, 60, prefix="later")
        world.bucket.objects, held = earlier, await kept_records(a)
        lose_footprints(a)
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(a, None)
        await recover_to(a, None, discard=True)
        assert await joined_records(world) == held


@virtual
async def test_the_trail_vouches_for_a_checkout_behind_a_lineage_that_nothing_names_any_more():
    with World() as world:
        a, asleep = await idle(world, "a", "asleep")
        await asleep.db.put("first", 1)
        await fill(a.db, 2)
        await a.db.rewind(2)
        for number in range(3):
            await a.db.put(f"large/{number}", random.Random(number).randbytes(14_000).hex())
        await a.db.snapshot(full=True)
        await a.db.gc(keep_history=0)
        world.bucket.delete("head")
        await recover_to(a, None)
        assert await records(asleep.db) == await records(a.db)


@virtual
async def test_a_recovery_that_may_discard_gets_past_a_busy_writer():
    with World(tuning=ON_REQUEST) as world:
        a, b = await forked(world, 5, 1)
        held = await kept_records(a)
        world.bucket.distances_s["a"] = 0.02

        async def write():
            while True:
                await asyncio.gather(b.db.put("since", 1), asyncio.sleep(0.1))

        writing = b.spawn(write())
        done = await recover_to(a, None, discard=True, timeout=5)
        with pytest.raises(Error):
            await writing
        assert await joined_records(world) == held and world.bucket.read(done.replaced_head)


@pytest.mark.parametrize("checkout", ["current", "behind"])
@virtual
async def test_an_object_that_the_server_never_gives_stops_a_recovery_until_it_is_named(checkout):
    with World(tuning=ON_REQUEST) as world:
        a, behind = await idle(world, "a", "behind")
        await fill(a.db, 30)
        await a.db.snapshot()
        expected, node = await records(a.db), a if checkout == "current" else behind
        world.bucket.inject("internal", "GET", key := head_of(world).index.segments[-1].key)
        world.bucket.delete("head")
        with pytest.raises(Unavailable, match=f"--without {HOME}/{key}"):
            await recover_to(node, None, discard=True, timeout=3)
        await recover_to(node, None, without=[f"{HOME}/{key}"], timeout=3)
        assert await joined_records(world) == expected


@virtual
async def test_a_forced_recovery_takes_the_rest_of_a_place_whose_head_cannot_be_read():
    with World(tuning=ON_REQUEST) as world:
        a, behind = await idle(world, "a", "behind")
        await fill(a.db, 30)
        await a.db.snapshot()
        expected, world.bucket.place(NEW).faults = await records(a.db), []
        world.bucket.inject("internal", "GET", "head")
        with pytest.raises(Unavailable, match=f"--without {HOME}/head"):
            await recover_to(behind, NEW, force=True, discard=True, timeout=3)
        assert not world.bucket.place(NEW).objects
        assert "LOST" in (await recover_to(behind, NEW, force=True, without=[f"{HOME}/head"], timeout=3)).finding
        assert await records((await start_at(world, "c", NEW)).db) == expected


@virtual
async def test_a_head_that_cannot_be_read_does_not_stop_a_forced_recovery_from_a_checkout_that_has_it():
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await fill(a.db, 3)
        expected, world.bucket.place(NEW).faults = await records(a.db), []
        world.bucket.inject("slow_down", "GET", "head")
        await recover_to(a, NEW, force=True, timeout=3)
        assert await records((await start_at(world, "c", NEW)).db) == expected


@pytest.mark.parametrize("history", ["kept", "collected"])
@virtual
async def test_the_snapshot_of_an_unfinished_recovery_does_not_outrank_later_commits(history):
    with World(tuning=ON_REQUEST) as world:
        [stale] = await idle(world, "stale")
        a, b = await forked(world, 1, 0)
        world.bucket.may_write = lambda _, key: key != names.TRAIL  # any later, and it would stop the store
        with pytest.raises(Error):
            await recover_to(a, None, timeout=2)
        world.bucket.may_write = None
        await fill(b.db, 10, prefix="since")
        await b.db.snapshot()
        if history == "collected":
            await b.db.gc(keep_history=0)  # which deletes that snapshot
        expected = await records(b.db)
        world.bucket.delete("head")
        if history == "kept":
            with pytest.raises(Diverged, match="earlier recovery"):  # it holds a write that the rollback took
                await recover_to(stale, None)
        await recover_to(stale, None, discard=history == "kept")
        assert await joined_records(world) == expected


@virtual
async def test_a_long_rollback_disputes_only_the_rounds_since():
    with World(tuning=ON_REQUEST) as world:
        a, b, behind = await idle(world, "a", "b", "behind")
        await fill(behind.db, 3)
        await asyncio.sleep(2)  # dates tell nothing within a second
        earlier = dict(world.bucket.objects)
        await fill(a.db, 60, prefix="ours")
        world.bucket.objects = earlier
        await b.db.put("since", 1)
        await recover_to(a, None, discard=True)
        assert await records(behind.db) == await records(a.db)
        with pytest.raises(Diverged):
            await b.db.sync()


@pytest.mark.parametrize("folder", ["", "segments", "parts"])
@virtual
async def test_a_recovery_that_may_discard_drops_no_commit_over_a_failed_read(folder):
    with World(tuning=ON_REQUEST) as world:
        a, behind = await idle(world, "a", "behind")
        await fill(a.db, 30)
        if folder != "segments":
            await a.db.snapshot()
            await a.db.gc(keep_history=0)
        world.bucket.delete("head")
        for key in world.bucket.keys("lineages/"):
            if f"/{folder}" in key:
                world.bucket.inject("internal", "GET", key)
        with pytest.raises(Unavailable, match="delete it"):
            await recover_to(behind, None, discard=True, without=[f"{HOME}/"], timeout=3)
        assert world.bucket.read("head") is None
        world.bucket.heal()
        assert (await recover_to(behind, None)).salvaged_commits > 20


@virtual
async def test_a_second_recovery_does_not_go_back_to_what_the_first_discarded():
    with World(tuning=ON_REQUEST) as world:
        [stale] = await idle(world, "stale")
        a, _ = await forked(world, 3, 5)
        expected = await kept_records(a)
        await recover_to(a, None, discard=True)
        world.bucket.delete("head")
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(stale, None)
        await recover_to(a, None)
        assert await joined_records(world) == expected


@pytest.mark.parametrize("key", ["shared", "new"])
@virtual
async def test_a_head_that_comes_back_after_a_recovery_keeps_its_commits(key):
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await b.db.put("shared", 1)
        await a.db.put(key, 2)
        lost = world.bucket.read("head")
        await lose_spares(world)
        world.bucket.delete("head")
        await recover_to(b, None)
        world.bucket.write("head", lost)
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(b, None)


@virtual
async def test_a_later_lineage_is_not_taken_for_an_ancestor():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await b.db.put("shared", 1)
        await a.db.sync()
        world.bucket.objects.clear()
        await recover_to(a, None)
        await a.db.put("saved", 1)
        await lose_spares(world)
        world.bucket.delete("head")
        await recover_to(b, None)
        with pytest.raises(Diverged):
            await a.db.sync()


@pytest.mark.parametrize("earlier", [1, 30])  # with 30, the names of segments show its lineage
@virtual
async def test_a_second_recovery_does_not_forgive_a_checkout_that_the_first_left_out(earlier):
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await fill(a.db, earlier)
        objects = dict(world.bucket.objects)
        await b.db.put("saved", 1)
        await lose_spares(world)
        world.bucket.objects = objects
        for _ in range(2):
            world.bucket.delete("head")
            await recover_to(a, None)
        with pytest.raises(Diverged):
            await b.db.sync()


@pytest.mark.parametrize("key", ["shared", "new"])
@virtual
async def test_a_write_since_a_rollback_past_a_rewind_is_seen_though_the_date_went_back_too(key):
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.put("shared", 1)
        earlier = dict(world.bucket.objects)
        await fill(a.db, 3)
        await a.db.rewind(3)
        await fill(a.db, 60, prefix="later")
        world.bucket.objects, world.bucket.clock_error_s = earlier, -120
        await (await world.start("since", follow=False)).db.put(key, 2)
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(a, None)


@virtual
async def test_a_backup_of_another_history_is_left_as_it_is():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await b.db.put("balance", 0)
        earlier = dict(world.bucket.objects)
        await a.db.add("balance", 1000)
        await a.db.backup(BACKUP)
        world.bucket.objects = earlier
        for _ in range(300):
            await b.db.add("balance", 1)
        await asyncio.sleep(5)
        world.bucket.objects.clear()
        before = contents(world.bucket.place(BACKUP))
        with pytest.raises(JoinRefused, match="empty prefix"):
            await recover_to(b, BACKUP)
        with pytest.raises(Diverged, match=BACKUP):
            await recover_to(b, NEW, output_from=BACKUP)
        await recover_to(b, NEW)
        assert contents(world.bucket.place(BACKUP)) == before


@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_checkout_behind_a_head_that_was_put_back_leaps_to_no_rival_history(target):
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.put("shared", 1)
        [sleeper] = await idle(world, "sleeper")
        await sleeper.db.close()
        await a.db.put("shared", 2)
        base = dict(world.bucket.objects)
        await a.db.put("order", 1)
        head = world.bucket.read("head")
        await rewound_rival(world, a, base)
        world.bucket.write("head", head)
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(sleeper, target)


@pytest.mark.parametrize("loses_spares", [False, True])
@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_recovery_guesses_no_way_over_a_gap_where_the_trail_shows_a_rival_history(target, loses_spares):
    with World(tuning=ON_REQUEST) as world:
        a = await head_lost_after_a_rewound_rival(world)
        for key in sorted(spares_in(world.bucket), key=names.round_of)[:-3] if loses_spares else ():
            world.bucket.delete(key)
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(a, target)
        await recover_to(a, target, discard=True)
        assert set(await records((await start_at(world, "joiner", target or HOME)).db)) == {"shared", "order"}


@pytest.mark.parametrize("old_place", ["healthy", "without its head"])
@pytest.mark.parametrize("history", ["kept", "erased"])
@virtual
async def test_the_old_place_proves_a_backup_whose_newest_record_has_been_deleted(history, old_place):
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.put("token", 1)
        await a.db.backup(BACKUP)
        await a.db.delete("token")
        await fill(a.db, 60)
        if history == "erased":
            await a.db.snapshot()
            await a.db.gc(keep_history=0)
        [joiner] = await idle(world, "joiner")
        if old_place != "healthy":
            world.bucket.delete("head")
        report = await recover_to(joiner, NEW, output_from=BACKUP, force=old_place == "healthy")
        assert report.abandoned_commit is None


@virtual
async def test_a_recovery_that_failed_at_its_swap_lets_no_saved_write_be_dropped_unasked():
    with World(tuning=ON_REQUEST) as world:
        [stale] = await idle(world, "stale")
        a, b = await forked(world, 1, 0)
        expected = await kept_records(a)
        world.bucket.may_write = lambda _, key: key != "head"
        with pytest.raises(Error):
            await recover_to(a, None, timeout=2)
        world.bucket.may_write = None
        with pytest.raises(Error, match="bucketlog recover"):
            await b.db.put("since", 1)
        world.bucket.delete("head")
        await recover_to(stale, None)
        assert await joined_records(world) == expected


@virtual
async def test_a_round_that_a_neighbour_applies_during_a_recovery_is_not_left_out():
    with World() as world:
        neighbour, writer = await idle(world, "a", "b")
        await writer.db.put("saved", 1)
        head = world.bucket.read("head")
        world.bucket.delete("head")
        node = neighbour.machine.new_node()
        listing = world.bucket.inject("hold", "LIST", "lineages/", client=node.name)
        recovering = node.spawn(aio.recover(node.machine.path, environment=node.env, bucket=node.bucket))
        await listing.reached()
        world.bucket.write("head", head)  # stands for a reply that was on its way
        await neighbour.db.sync()
        world.bucket.delete("head")
        world.bucket.heal()
        await recovering
        assert set(await joined_records(world)) == {"saved"}


@virtual
async def test_a_recovery_outlasts_the_deletion_of_spares_that_it_has_listed():
    with World() as world:
        behind, writer = await idle(world, "a", "b")
        for number in range(100):
            await writer.db.put("k", number)
        await writer.db.snapshot()
        await writer.db.close()
        world.bucket.delete("head")
        reading = world.bucket.inject("hold", "GET", when=lambda key: "/segments/" in key)
        recovering = asyncio.create_task(recover_to(behind, None))
        await reading.reached()
        for key in spares_in(world.bucket)[:80]:
            world.bucket.delete(key)
        world.bucket.heal()
        await recovering
        assert await joined_records(world) == {"k": (99, 100)}
