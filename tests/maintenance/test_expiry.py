"""Records are deleted once they are past their prefix's `keep`, and never sooner."""

import asyncio
from random import Random

import pytest
from msgspec import json
from msgspec.structs import replace
from support.expiry import keys_of, life_of_a_held_write, set_keeps
from support.upkeep import ON_REQUEST, UNASKED, at_amazon, bulk_import, head_of

from bucketlog import InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.bucket.timekeeping import PROOF_S
from bucketlog.maintenance.chores import prefixes_to_sweep
from bucketlog.maintenance.expiry.expired import Expired
from bucketlog.maintenance.expiry.expirer import sweep_if_due
from bucketlog.maintenance.expiry.sweep import count_expired
from bucketlog.protocol.dates import DATES_KEY, DateTable
from bucketlog.replica.reader import HeadRequests
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

DAY_S = 86_400
IN_TENS = replace(ON_REQUEST, expiry_records=10)


async def expiries(db):
    return [commit for commit in await db.log(oldest_first=True) if commit.message.startswith("expire")]


@virtual
async def test_gc_deletes_in_batches_what_was_last_written_too_long_ago():
    with World(tuning=IN_TENS) as world:
        db = (node := await world.start("a", follow=False)).db
        await set_keeps(node, {"t/": "100s"})
        written = await db.commit(put={f"t/{n:02}": n for n in range(25)} | {"t": 0, "u": 0})
        await asyncio.sleep(95)
        await db.put("t/07", "again")
        assert (await db.gc()).expired == 0
        await asyncio.sleep(10)
        assert (await db.gc(dry_run=True)).expired == (await db.gc()).expired == 24
        assert await keys_of(db) == ["t", "t/07", "u"]
        assert [commit.count for commit in await expiries(db)] == [10, 10, 4]
        feed = db.watch(after=written.commit, through=db.position.commit)
        assert [change.deleted async for change in feed] == [False] + [True] * 24
        assert (await db.revert((await expiries(db))[0].commit)).restored == 10
        assert (await db.gc()).expired == 0


@pytest.mark.parametrize("on_demand", [False, True])
@virtual
async def test_a_long_gc_does_not_hold_its_deletions_in_memory(on_demand):
    with at_amazon(tuning=IN_TENS) as world:
        db = (node := await world.start("a", follow=False)).db
        await set_keeps(node, {"t/": "10s"})
        await bulk_import(db, {f"t/{n}": n for n in range(1500)})
        await asyncio.sleep(15)
        await (node := world.machine("b").new_node()).join(on_demand=on_demand)
        db = await node.open(follow=False)
        assert (await db.gc()).expired == 1500
        assert checkout_of(db).local.tail_changes() < 5 * IN_TENS.tail_changes


@pytest.mark.parametrize("keep_s", [100, 3000])
@virtual
async def test_upkeep_is_late_by_under_a_tenth_and_then_leaves_the_store_idle(keep_s):
    with at_amazon(tuning=UNASKED) as world:
        a, *_ = [await world.start(name) for name in "abc"]
        await set_keeps(a, {"t/": f"{keep_s}s"})
        began_at = true_time()
        await a.db.put("t/a", 1)
        assert (await anext(a.db.watch())).deleted
        assert keep_s <= true_time() - began_at <= keep_s * 1.1
        await asyncio.sleep(60)
        commit = head_of(world).position.commit
        await asyncio.sleep(keep_s / 4)
        assert head_of(world).position.commit == commit


@virtual
async def test_a_store_that_only_short_writers_use_is_swept_by_them():
    with World(tuning=ON_REQUEST) as world:
        db = (node := await world.start("a", follow=False)).db
        await set_keeps(node, {"t/": "10s"})
        await db.put("t/old", 1)
        await asyncio.sleep(15)
        await db.put("t/new", 1)
        assert await db.keep_up(only_if_overdue=True) == ["expire"]
        assert await keys_of(db) == ["t/new"]


@virtual
async def test_only_a_rule_that_deletes_sooner_needs_agreement():
    with World(tuning=ON_REQUEST) as world:
        node = await world.start("a", follow=False)
        await node.db.commit(put={"t/a": 1, "t/b": 1, "t/kept/a": 1})
        await asyncio.sleep(7200)
        await node.db.put("t/new", 1)

        async def plan(keeps, **options):
            changes = await set_keeps(node, keeps, allow_expiry=False, **options)
            return [(it.name, it.action, it.after, it.expiring) for it in changes]

        assert await plan({"t/": "1h"}, dry_run=True) == [("t/", "added", "1h", 3)]
        with pytest.raises(InvalidInput, match="1h old, which is 3 of them now"):
            await plan({"t/": "1h"})
        await set_keeps(node, {"t/": "1h", "t/kept/": "forever"})
        assert (await node.db.log(limit=1))[0].message.startswith("apply definitions, keep of 't/': 1h")
        assert await plan({"t/": "90m"}) == [("t/", "changed", "90m", None), ("t/kept/", "kept", "forever", None)]
        for keeps, prune, count in ({"t/": "80m"}, False, 2), ({"t/": "90m"}, True, 1):
            with pytest.raises(InvalidInput, match=f"is {count} of them"):
                await plan(keeps, prune=prune)
        await node.db.gc()
        assert await keys_of(node.db) == ["t/kept/a", "t/new"]
        assert [action for _, action, _, _ in await plan({}, prune=True)] == ["removed"] * 2
        await asyncio.sleep(7200)
        assert (await node.db.gc()).expired == 0


@pytest.mark.parametrize("keep", ["9s", "30", 30, "6M", "-1d", "", "1e9d", True, "0d"])
@virtual
async def test_a_doubtful_keep_is_refused(keep):
    with World(tuning=ON_REQUEST) as world, pytest.raises(InvalidInput, match="`keep` must be"):
        await set_keeps(await world.start("a"), {"t/": keep})


@virtual
async def test_a_first_rule_knows_the_ages_of_records_from_before_the_history():
    with World(tuning=ON_REQUEST) as world:
        for n in range(6):
            async with (await world.start("a", follow=False)).db as db:
                await bulk_import(db, {f"t/{n}": 1})
                await db.snapshot()
                await db.gc(keep_history=0)
            await asyncio.sleep(600)
        node = await world.start("a", follow=False)
        await set_keeps(node, {"t/": "35m"})
        await node.db.gc()
        assert await keys_of(node.db) == ["t/3", "t/4", "t/5"]


@virtual
async def test_what_a_rewind_puts_back_is_kept_afresh_and_the_rest_is_not():
    with World(tuning=ON_REQUEST) as world:
        db = (node := await world.start("a", follow=False)).db
        await set_keeps(node, {"t/": "100s"})
        await db.put("t/restored", 1)
        await asyncio.sleep(50)
        before = await db.put("t/untouched", 1)
        await asyncio.sleep(55)
        assert (await db.gc()).expired == 1
        await db.rewind(before.commit)
        for left in ["t/restored"], []:
            await asyncio.sleep(55)
            await db.gc()
            assert await keys_of(db) == left


@pytest.mark.parametrize("meanwhile", ["put", "longer keep", "longer prefix", "rewind"])
@virtual
async def test_a_paused_sweep_deletes_nothing_that_has_since_been_given_longer(meanwhile, monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await set_keeps(a, {"t/": "100s"})
        written = await a.db.put("t/a", 1)
        await asyncio.sleep(110)
        find = Expired.batch_from

        async def find_and_pause(*arguments):
            monkeypatch.undo()
            batch = await find(*arguments)
            if meanwhile == "put":
                await b.db.put("t/a", 2)
            elif meanwhile == "rewind":
                await b.db.delete("t/a")
                await b.db.rewind(written.commit)
            else:
                await set_keeps(b, {"t/" if meanwhile == "longer keep" else "t/a": "1d"})
            assert batch[0]
            return batch

        monkeypatch.setattr(Expired, "batch_from", find_and_pause)
        assert (await a.db.gc()).expired == 0
        assert await keys_of(b.db) == ["t/a"]


@virtual
async def test_writes_to_some_old_records_do_not_keep_the_rest():
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await set_keeps(a, {"t/": "100s"})
        await a.db.commit(put={f"t/{n:04}": 0 for n in range(4000)})
        await asyncio.sleep(110)
        collecting, rewritten = a.spawn(a.db.gc()), 0
        while not collecting.done():
            await b.db.put(f"t/{(rewritten := rewritten + 1) * 337 % 4000:04}", 1)
        assert len(await keys_of(b.db)) == rewritten < 2000


@pytest.mark.parametrize("wrong", ["machine", "bucket"])
@pytest.mark.parametrize(("as_written_s", "as_swept_s"), [(-30 * DAY_S, 0), (0, 30 * DAY_S), (-2.5, 0), (0, 2.5)])
@pytest.mark.parametrize("place", [World, at_amazon])
@virtual
async def test_no_one_clock_makes_a_record_old_however_long_it_is_wrong(place, wrong, as_written_s, as_swept_s):
    with place(tuning=ON_REQUEST) as world:
        await set_keeps(await world.start("first", follow=False), {"t/": "2h"})
        await asyncio.sleep(7300)
        clock = (world.bucket, "clock_error_s") if wrong == "bucket" else (world.machine("a").clock, "wall_error_s")
        setattr(*clock, as_written_s)
        db = (await world.start("a", follow=False)).db
        due_at = true_time() + 7200
        await db.put("t/a", 1)
        setattr(*clock, as_swept_s)
        for left_s in 7000, 3000, 0.4:
            await asyncio.sleep(due_at - left_s - true_time())
            await db.keep_up()
            assert await keys_of(db) == ["t/a"]
        await asyncio.sleep(240 if place is at_amazon else 360)
        assert (await db.gc()).expired == 1


@virtual
async def test_a_new_checkout_at_amazon_goes_by_the_dates():
    with at_amazon(tuning=ON_REQUEST) as world:
        await set_keeps(first := await world.start("first", follow=False), {"t/": "100s"})
        await asyncio.sleep(4 * PROOF_S)
        await first.db.put("t/a", 1)
        await asyncio.sleep(105)
        assert (await (await world.start("a", follow=False)).db.gc()).expired == 1


@pytest.mark.parametrize("then", ["nothing", "its own write", "another's write", "an erasure", "a move"])
@pytest.mark.parametrize("trouble", ["a pause", "a clock that stands", "a pause of days"])
@pytest.mark.parametrize("place", [World, at_amazon])
@virtual
async def test_a_round_that_is_stored_long_after_it_was_built_counts_from_then(place, trouble, then, monkeypatch):
    with place(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False, timeout=600), await world.start("b", follow=False)
        await set_keeps(b, {"t/": "100s"})
        swap = HeadRequests.swap

        async def swap_late(*arguments):
            monkeypatch.undo()
            if trouble == "a clock that stands":
                a.machine.clock.stop()
            if trouble == "a pause of days":
                world.bucket.clock_error_s = a.machine.clock.wall_error_s = b.machine.clock.wall_error_s = 2 * DAY_S
            await asyncio.sleep(300)
            a.machine.clock.start()
            return await swap(*arguments)

        monkeypatch.setattr(HeadRequests, "swap", swap_late)
        await a.db.put("t/a", 1)
        saved_at = true_time()
        if then == "an erasure":
            await b.db.gc(keep_history=0)
        elif then == "a move":
            await b.db.move("s3://virtual/elsewhere")
        elif then != "nothing":
            await (a if then == "its own write" else b).db.put("u", 1)
        await asyncio.sleep(saved_at + 99.5 - true_time())
        assert (await b.db.gc(dry_run=True)).expired == 0
        if trouble == "a pause of days":  # the next round gives no amount, so a later one dates it
            for _ in range(2):
                await b.db.put("u", 2)
            await asyncio.sleep(103)
        else:
            await asyncio.sleep(300 / 8 + 3)  # a doubt is rounded up by at most an eighth
        if place is World:  # that checkout may have begun to count only at the dry run
            await asyncio.sleep(105)
        assert (await b.db.gc()).expired == 1


@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize(("as_built_s", "as_stored_s"), [(-60, -60), (-5, -5), (-DAY_S, -DAY_S), (0, -60), (0, -7)])
@virtual
async def test_a_bucket_that_is_behind_hides_no_delay_of_a_round(as_built_s, as_stored_s, is_followed):
    with World(tuning=UNASKED) as world:
        assert 15 <= await life_of_a_held_write(world, as_built_s, as_stored_s, is_followed) < 25


@pytest.mark.parametrize("next_writer", [None, "a", "b"])
@pytest.mark.parametrize(("into_second_s", "held_s"), [(0.1, 1.8), (0.5, 1.4), (0.9, 0.9), (0.1, 0)])
@pytest.mark.parametrize("place", [World, at_amazon])
@virtual
async def test_a_round_that_is_held_up_briefly_counts_from_its_storing(
    place, into_second_s, held_s, next_writer, monkeypatch
):
    with place(tuning=ON_REQUEST) as world:
        nodes = {name: await world.start(name, follow=False) for name in "ab"}
        await set_keeps(nodes["b"], {"t/": "10s"})
        swap, sent_at = HeadRequests.swap, []

        async def swap_late(*arguments):
            monkeypatch.undo()
            await asyncio.sleep(held_s)
            sent_at.append(true_time())
            return await swap(*arguments)

        await asyncio.sleep((into_second_s - world.bucket.time()) % 1)
        monkeypatch.setattr(HeadRequests, "swap", swap_late)
        await nodes["a"].db.put("t/a", 1)
        if next_writer:
            await nodes[next_writer].db.put("u", 1)
        while not await count_expired(checkout_of(nodes["b"].db)):
            await asyncio.sleep(0.03)
        assert 10 <= true_time() - sent_at[0] < 11.3


@virtual
async def test_records_that_a_longer_prefix_keeps_leave_the_store_idle():
    with World(tuning=UNASKED) as world:
        await set_keeps(node := await world.start("a"), {"t/": "10s", "t/kept/": "forever"})
        saved = await node.db.put("t/kept/a", 1)
        await asyncio.sleep(20)
        assert head_of(world).position.commit == saved.commit


@virtual
async def test_a_command_is_not_made_late_by_a_date_in_whole_seconds():
    with World(tuning=ON_REQUEST) as world:
        node = await world.start("a", follow=False)
        for key in "t/a", "t/b":
            world.bucket.clock_error_s = -0.1
            await node.db.put(key, 1)
            world.bucket.clock_error_s = -0.9
            await asyncio.sleep(11)
            if key == "t/a":
                assert (await set_keeps(node, {"t/": "10s"}))[0].expiring == 1
        assert (await node.db.gc()).expired == 2


def test_the_table_of_dates_stays_small_and_errs_only_towards_youth():
    state, times, random = {}, [0.0], Random(1)
    for _ in range(600):
        table = DateTable(now := times[-1] + 16 * DAY_S)
        for _ in range(50):
            times.append(times[-1] + random.uniform(0, 7200))
            table.add(len(times) - 1, times[-1])
        state[DATES_KEY] = table.noting(state, costs_a_commit=False)[0].values[0], 1
    dates = json.decode(state[DATES_KEY][0])
    assert len(state[DATES_KEY][0]) < 8000
    for commit in range(1, len(times), 7):
        made_by = min(time for last, time in dates if last >= commit)
        assert 0 <= made_by - times[commit] <= (now - times[commit]) / 40


@virtual
async def test_a_process_that_sees_both_dates_leap_expires_nothing_early():
    with World(tuning=ON_REQUEST) as world:
        await set_keeps(a := await world.start("a", follow=False), {"t/": "20m"})
        await a.db.put("t/a", 1)
        world.bucket.clock_error_s = a.machine.clock.wall_error_s = 30 * 60
        for wait_s, expired in (0, 0), (19 * 60, 0), (2 * 60, 1):
            await asyncio.sleep(wait_s)
            assert (await a.db.gc()).expired == expired


@virtual
async def test_a_checkout_that_was_used_before_both_dates_leapt_expires_nothing_early():
    with World(tuning=ON_REQUEST) as world:
        await set_keeps(a := await world.start("a", follow=False), {"t/": "20m"})
        await a.db.put("t/a", 1)
        await a.db.close()
        world.bucket.clock_error_s = a.machine.clock.wall_error_s = 30 * 60
        for wait_s, expired in (0, 0), (19 * 60, 0), (2 * 60, 1):
            await asyncio.sleep(wait_s)
            async with await a.machine.new_node().open(follow=False) as db:
                assert (await db.gc()).expired == expired


@pytest.mark.parametrize("importer", ["a", "other"])
@virtual
async def test_an_import_makes_no_checkout_forget_that_both_dates_leapt(importer):
    with World(tuning=ON_REQUEST) as world:
        await set_keeps(a := await world.start("a", follow=False), {"t/": "20m"})
        await a.db.put("t/a", 1)
        await a.db.close()
        await (other := await world.start("other", follow=False)).db.close()
        world.bucket.clock_error_s = a.machine.clock.wall_error_s = other.machine.clock.wall_error_s = 30 * 60
        async with await world.machine(importer).new_node().open(follow=False) as db:
            await bulk_import(db, {"u": 1})
        for wait_s, expired in (0, 0), (19 * 60, 0), (2 * 60, 1):
            await asyncio.sleep(wait_s)
            async with await a.machine.new_node().open(follow=False) as db:
                assert (await db.gc()).expired == expired


@virtual
async def test_a_brief_program_begins_with_the_prefix_that_has_waited_longest():
    with World(tuning=ON_REQUEST) as world:
        node = await world.start("a", follow=False)
        await set_keeps(node, dict.fromkeys(["a/", "b/", "c/"], "100s"))
        await node.db.commit(put=dict.fromkeys(["a/1", "b/1", "c/1"], 1))
        checkout, swept = node.db._checkout, []
        for _ in range(3):
            await asyncio.sleep(20)
            swept.append(first := prefixes_to_sweep(checkout, True, has_time=False)[0])
            await sweep_if_due(checkout, first)
        assert sorted(swept) == ["a/", "b/", "c/"]


@pytest.mark.parametrize("outage_s", [240, 1000])
@virtual
async def test_expiry_is_on_time_again_once_an_outage_is_over(outage_s):
    with World() as world:
        await set_keeps(node := await world.start("a"), {"t/": "30s"})
        await node.db.put("t/before", 1)
        world.bucket.inject("internal")
        await asyncio.sleep(outage_s)
        world.bucket.heal()
        await node.db.put("t/after", 1)
        await asyncio.sleep(36)
        assert await keys_of(node.db) == []
