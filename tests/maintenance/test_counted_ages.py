"""Except at Amazon, nothing is deleted until boot clocks have counted its age, whatever the two dates say."""

import asyncio
import shutil
from random import Random

import pytest
from support.expiry import for_weeks, keys_of, set_keeps
from support.job_world import Starts
from support.upkeep import ON_REQUEST, at_amazon, fill, head_of

from bucketlog import aio
from bucketlog.api.database import checkout_of
from bucketlog.local.stamps import Stamp, thinned
from bucketlog.maintenance.ages.noting import note_ages_if_due
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.protocol.ages import ages_in
from bucketlog_lab.simulation import true_time
from bucketlog_lab.simulation.world import World

HOUR_S, DAY_S, MONTH_S = 3600, 86_400, 30 * 86_400


def set_both_dates(world, error_s):
    world.bucket.clock_error_s = error_s
    for machine in world.machines.values():
        machine.clock.wall_error_s = error_s


async def command(world, name, call):
    """In a process of its own, whose machine has the bucket's date."""
    world.machine(name).clock.wall_error_s = world.bucket.clock_error_s
    async with (await world.start(name, follow=False)).db as db:
        return await call(db)


async def expired(world, name="a", **options):
    return (await command(world, name, lambda db: db.gc(**options))).expired


async def with_a_record(world, keep, error_s=MONTH_S):
    """Written by machine `a`. Afterwards both dates are out by so much."""
    await set_keeps(node := await world.start("a", follow=False), {"t/": keep})
    saved = await node.db.put("t/a", 1)
    await node.db.close()
    set_both_dates(world, error_s)
    return saved


@pytest.mark.parametrize("sweeper", ["a", "new"])
@pytest.mark.parametrize(("keep", "keep_s", "ahead_s"), [("14d", 14 * DAY_S, MONTH_S), ("1h", HOUR_S, 5400)])
@for_weeks
async def test_two_dates_that_leap_ahead_and_stay_expire_nothing_early(sweeper, keep, keep_s, ahead_s):
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, keep, ahead_s)
        for share in 0, 0.01, 0.5, 0.99:
            await asyncio.sleep(share * keep_s - true_time())
            assert not await expired(world, sweeper)
        await asyncio.sleep(keep_s / 10)
        assert await expired(world, sweeper) == 1


@for_weeks
async def test_writes_made_while_both_dates_are_behind_do_not_age_earlier_records():
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, "14d")
        for error_s in -MONTH_S, 0:
            set_both_dates(world, error_s)
            for _ in range(3):
                await command(world, "a", lambda db: db.put("u", 1))
        await asyncio.sleep(3700)
        assert not await expired(world)


@pytest.mark.parametrize("rate", [0.96, 1, 1.04])
@for_weeks
async def test_a_boot_clock_that_drifts_expires_nothing_early(rate):
    with World(tuning=ON_REQUEST) as world:
        world.machine("a", rate)
        await with_a_record(world, "1d")
        await asyncio.sleep(DAY_S - 10)
        assert not await expired(world)
        await asyncio.sleep(DAY_S / 10)
        assert await expired(world) == 1


@pytest.mark.parametrize("change", ["reboot", "new checkout", "cloned disk"])
@for_weeks
async def test_the_count_is_handed_on_through_the_store(change):
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, "10h")
        name = "a"
        for shift in range(4):
            await asyncio.sleep(3 * HOUR_S)
            assert await expired(world, name) == (shift == 3)
            if change == "reboot":
                world.machine(name).reboot()
            elif change == "cloned disk":
                name = world.machine(name).clone(f"clone{shift}").name
            else:
                name = f"new{shift}"
            assert not await expired(world, name)


@for_weeks
async def test_machines_that_count_side_by_side_do_not_add_up():
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, "10h")
        began_at = true_time()
        while not any(await asyncio.gather(*(expired(world, name) for name in "abc"))):
            assert true_time() - began_at < 11 * HOUR_S
            await asyncio.sleep(900)
        assert true_time() - began_at >= 10 * HOUR_S


@for_weeks
async def test_open_databases_that_keep_rebooting_count_unasked():
    with World() as world:
        await with_a_record(world, "2h", 0)
        began_at = true_time()
        while await keys_of((await world.start("a")).db):
            assert true_time() - began_at < 3 * HOUR_S
            await asyncio.sleep(1500)
            world.machine("a").reboot()
        assert true_time() - began_at >= 2 * HOUR_S


@pytest.mark.parametrize("trouble", ["reboot", "clone", "old disk", "sleep", "torn", "garbled", "lost", "recovery"])
@for_weeks
async def test_trouble_with_a_checkouts_stamps_only_makes_expiry_late(trouble):
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, "500s")
        machine, stamps = world.machine("a"), world.machine("a").path / ".bucketlog/stamps"
        shutil.copytree(machine.path, old := world.folder / "old")
        await asyncio.sleep(300)
        written_at = true_time()
        await command(world, "a", lambda db: db.put("t/a", 2))
        if trouble in ("reboot", "clone"):
            machine = machine.clone("clone") if trouble == "clone" else machine.reboot() or machine
            machine.clock.jump(1e6)  # it has been up for longer than the other had
        elif trouble == "old disk":
            shutil.rmtree(machine.path)
            shutil.copytree(old, machine.path)
        elif trouble == "sleep":
            machine.clock.stop()
            await asyncio.sleep(100)
            machine.clock.start()
        elif trouble == "recovery":
            world.bucket.delete("head")
            node = machine.new_node()
            await node.run(aio.recover(machine.path, environment=node.env, bucket=node.bucket))
            await command(world, "a", lambda db: db.put("u", 1))
        elif trouble == "lost":
            stamps.unlink()
        else:
            data = stamps.read_bytes()
            stamps.write_bytes(data[:-5] if trouble == "torn" else data[:-32] + bytes(8) + data[-24:])
        set_both_dates(world, 2 * MONTH_S)
        while not await expired(world, machine.name):
            assert true_time() - written_at < 700
            await asyncio.sleep(20)
        assert true_time() - written_at >= 500


@pytest.mark.parametrize("then", ["the checkout starts again", "a recovery"])
@for_weeks
async def test_stamps_of_a_history_that_the_bucket_lost_do_not_age_another(then):
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, "500s", 0)
        before = dict(world.bucket.objects)
        await command(world, "a", lambda db: fill(db, 5))
        stamps = (path := world.machine("a").path / ".bucketlog/stamps").read_bytes()
        await asyncio.sleep(550)
        world.bucket.objects.clear()
        world.bucket.objects.update(before)
        saved = await command(world, "b", lambda db: db.put("t/young", 1))
        await command(world, "b", lambda db: fill(db, 10))
        if then == "a recovery":
            world.bucket.delete("head")
            node = world.machine("b").new_node()
            await node.run(aio.recover(node.machine.path, environment=node.env, bucket=node.bucket))
            async with (await world.start("b", follow=False)).db as db:
                head = await checkout_of(db).head()
            async with await world.machine("a").new_node().open(follow=False) as db:  # as it will on following that
                assert Ages(checkout_of(db), head).counted_through(500) < saved.commit
        else:
            shutil.rmtree(path.parent)
            await world.machine("a").new_node().join()
            path.write_bytes(stamps)
            set_both_dates(world, MONTH_S)
            await expired(world)
            assert "t/young" in await command(world, "a", keys_of)


@for_weeks
async def test_a_rewind_keeps_the_count_but_not_for_what_it_puts_back():
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, "500s")
        before = await command(world, "a", lambda db: db.put("t/restored", 1))
        await command(world, "a", lambda db: db.delete("t/restored"))
        await asyncio.sleep(300)
        await command(world, "a", lambda db: db.rewind(before.commit))
        set_both_dates(world, 2 * MONTH_S)
        for left in ["t/restored"], []:
            await asyncio.sleep(300)
            await expired(world)
            assert await command(world, "a", keys_of) == left


@for_weeks
async def test_a_move_keeps_the_count():
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, "500s")
        db = (await world.start("a", follow=False)).db
        await asyncio.sleep(300)
        await db.move("s3://virtual/elsewhere")
        for count in 0, 1:
            assert (await db.gc()).expired == count
            await asyncio.sleep(230)


@for_weeks
async def test_what_a_recovery_left_behind_stays_though_both_dates_leap():
    with World(tuning=ON_REQUEST) as world:
        await command(world, "a", lambda db: fill(db, 20))
        world.bucket.delete("head")
        node, left = world.machine("a").new_node(), {key for key in world.bucket.objects if "/segments/" in key}
        await node.run(aio.recover(node.machine.path, environment=node.env, bucket=node.bucket))
        set_both_dates(world, MONTH_S)
        await expired(world)
        assert left <= world.bucket.objects.keys()
        await expired(world, by_dates=True)
        assert not left <= world.bucket.objects.keys()


async def with_an_ended_job(world, **definition):
    starts, node = Starts(), await world.start("runner", follow=False)
    await node.db.jobs.submit("job", "payroll")
    await node.run(node.db.work(starts.definition(**definition), ttl=3, until_idle=True))
    await node.db.close()


async def jobs_after_pruning(world, name):
    node = await world.start(name, follow=False)
    await node.run(node.db.work(Starts().definition(), ttl=3, until_idle=True))
    async with node.db as db:
        return [job.id for job in await db.jobs.list()]


@pytest.mark.parametrize(("place", "keep_days", "left"), [(World, 0, []), (World, 1, ["payroll"]), (at_amazon, 1, [])])
@for_weeks
async def test_a_new_runner_prunes_only_at_amazon_or_what_is_kept_for_no_time(place, keep_days, left):
    with place(tuning=ON_REQUEST) as world:
        await with_an_ended_job(world, keep_days=keep_days)
        await asyncio.sleep(2 * DAY_S)
        assert await jobs_after_pruning(world, "new") == left
        await asyncio.sleep(2 * HOUR_S)
        assert await jobs_after_pruning(world, "runner") == []


@pytest.mark.parametrize("waiting", ["record", "history", "job"])
@for_weeks
async def test_status_says_what_is_late_and_gc_can_go_by_the_dates(waiting, caplog):
    async def is_late():
        return (await command(world, "a", lambda db: db.status())).is_expiry_late

    with World(tuning=ON_REQUEST) as world:
        await set_keeps(node := await world.start("a", follow=False), {"t/": "1d"})
        await (with_an_ended_job(world) if waiting == "job" else node.db.put(f"{'t' * (waiting == 'record')}/a", 1))
        if waiting == "history":
            await node.db.snapshot()
        await node.db.close()
        assert not await is_late()
        await asyncio.sleep(MONTH_S)
        world.machine("a").reboot()
        assert await is_late()
        for options in {}, {"by_dates": True, "dry_run": True}, {"by_dates": True}:
            done = await command(world, "a", lambda db, options=options: db.gc(**options))
            went = {"record": done.expired, "history": done.oldest_commit, "job": done.pruned}
            assert [kind for kind in went if went[kind]] == [waiting] * bool(options)
        assert ("gc --by-dates" in caplog.text) == (waiting != "job")
        assert not await is_late()


@for_weeks
async def test_a_machine_that_has_stayed_up_is_not_called_late():
    with World(tuning=ON_REQUEST) as world:
        await with_a_record(world, "1h", 0)
        for _ in range(12):
            await asyncio.sleep(600)
            assert not (await command(world, "a", lambda db: db.status())).is_expiry_late


@pytest.mark.parametrize(("place", "most"), [(World, 25), (at_amazon, 0)])
@for_weeks
async def test_an_idle_store_takes_ever_fewer_commits_and_then_none(place, most):
    with place(tuning=ON_REQUEST) as world:
        await fill(db := (await world.start("a", follow=False)).db, 3)
        await db.snapshot()
        checkout, noted_at = checkout_of(db), []
        for _ in range(24 * 30):
            world.machine("a").clock.jump(HOUR_S)
            if await note_ages_if_due(checkout, await checkout.head()):
                noted_at.append(checkout.stamps.counted_s())
        assert len(noted_at) <= most and max(noted_at, default=0) < 20 * DAY_S
        assert bool(ages_in(checkout.local.view())[0]) == (checkout.folder / "stamps").exists() == bool(most)


@for_weeks
async def test_a_store_in_which_nothing_waits_to_grow_old_takes_no_commit():
    with World() as world:
        await set_keeps(node := await world.start("a"), {"t/": "1d"})
        saved = await node.db.put("u", 1)
        await asyncio.sleep(1500)
        assert head_of(world).position.commit == saved.commit


@for_weeks
async def test_upkeep_is_late_by_under_an_eighth():
    with World() as world:
        a, *_ = [await world.start(name) for name in "abc"]
        await set_keeps(a, {"t/": "1000s"})
        began_at = true_time()
        await a.db.put("t/a", 1)
        assert (await anext(a.db.watch())).deleted
        assert 1000 <= true_time() - began_at <= 1125


def test_thinned_stamps_stay_few_and_err_only_towards_youth():
    random, kept, times = Random(1), [], [0.0]
    for _ in range(300):
        for _ in range(100):
            times.append(times[-1] + random.choice([0.5, 60, 3600]))
            kept.append(Stamp(times[-1], len(times) - 1, b""))
        kept = thinned(kept, now := times[-1])
    assert len(kept) < 1000
    for commit in range(1, len(times), 7):
        stored_by = next(stamp.uptime for stamp in kept if stamp.commit >= commit)
        assert 0 <= stored_by - times[commit] <= (now - times[commit]) / 50


@for_weeks
async def test_a_write_is_counted_though_its_process_dies_at_once():
    with World(tuning=ON_REQUEST) as world:
        await set_keeps(node := await world.start("a", follow=False), {"t/": "1h"})
        await asyncio.sleep(5)
        await node.db.put("t/a", 1)
        node.crash()
        await asyncio.sleep(1.1 * HOUR_S)
        assert await expired(world) == 1
