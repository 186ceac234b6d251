"""`move`: one live store at every step, and writers, leases and jobs that go on."""

import asyncio
import json
from random import Random

import pytest
from copies.backed_up_stores import history, killed_at, varied
from support.full_disk import put_as_the_disk_fills
from support.places import BACKUP, FAR, HOME, NEW, THIRD, copy_by_hand, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, bulk_import, fill, joined_records, records, until

from bucketlog import Conflict, JoinRefused, LeaseHeld, LeaseLost, NotLive, Unavailable, Unfinished
from bucketlog.api.database import checkout_of
from bucketlog.leases.acquire import acquire
from bucketlog.leases.heartbeat import Heartbeat
from bucketlog.leases.watching import expiry
from bucketlog.leases.watching.observations import Observations
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_checkouts_follow_a_move_and_find_all_as_it_was():
    with World(tuning=ON_REQUEST) as world:
        a, follower, away = await world.start("a"), await world.start("f"), await world.start("away", follow=False)
        await varied(a.db)
        expected, past, feed = (
            await records(a.db),
            await history(a.db),
            follower.db.watch("after", a.db.position.commit),
        )
        moved = await a.db.move(NEW, message="cheaper")
        assert open_places(world) == [NEW] and moved.commit == past[0][0] + 1
        world.bucket.objects = {"head": world.bucket.objects["head"]}  # all else may be deleted at once
        assert await records(away.db) == await joined_records(world) == expected
        assert (await history(away.db))[1:] == past
        assert (await anext(away.db.log())).message == f"move from {HOME} to {NEW}: cheaper"
        await away.db.put("after", "x" * 5000)
        assert (await anext(feed)).key == "after"
        for name in "a", "f", "away":
            assert json.loads((world.machine(name).path / ".bucketlog/store.json").read_text())["url"] == NEW
        assert (await a.db.move(NEW)).objects == 0 and await a.db.verify(bucket=True)
        assert list(world.bucket.objects) == ["head"]


@virtual
async def test_a_store_can_move_on_and_back_and_an_old_checkout_still_finds_it():
    with World(tuning=ON_REQUEST) as world:
        a, away = await world.start("a"), await world.start("away", follow=False)
        async with a.db.lease("x", ttl=6) as lease:
            for url in NEW, HOME, NEW, THIRD:
                await fill(a.db, 10, prefix=url)
                await a.db.move(url)
                await asyncio.sleep(8)
                assert open_places(world) == [url]
            lease.check()
        assert await records(away.db) == await records(a.db) and await away.db.verify(bucket=True)
        with pytest.raises(JoinRefused, match="forwarding address"):
            await a.db.backup(HOME)


@pytest.mark.parametrize("made_by", ["backup", "another tool"])
@virtual
async def test_a_move_to_a_copy_sends_only_what_it_lacks(made_by):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await varied(a.db)
        await a.db.backup(NEW) if made_by == "backup" else copy_by_hand(world.bucket, world.bucket.place(NEW))
        reader = await start_at(world, "reader", NEW)
        await a.db.put("k", 1)
        assert (await a.db.move(NEW)).objects <= 1
        await reader.db.commit(add={"k": 1})
        assert (await records(a.db))["k"][0] == 2


@pytest.mark.parametrize("url", [NEW, HOME])
@virtual
async def test_no_checkout_goes_to_another_server_untold(url):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        await fill(a.db, 5)
        expected, far = await records(b.db), world.bucket.place(url, FAR)
        await a.db.move(url, endpoint=FAR)
        assert (await a.db.move(url, endpoint=FAR)).commit == 6
        handles, make = [], far.client
        far.client = lambda name: handles.append(name) or make(name)
        for refused in b.db.put("k", 1), b.db.sync(), a.db.sync(), world.start("c"):
            with pytest.raises(NotLive, match=FAR):
                await refused
        assert not handles
        told = b.machine.new_node()
        told.bucket = far.client(told.name)
        await told.run(told.join())
        assert await records(db := await told.run(told.open())) == expected and await db.put("k", 1)


@pytest.mark.parametrize("runner_dies", [False, True])
@virtual
async def test_a_move_to_another_server_starts_no_job_again(runner_dies):
    with World() as world:
        a, runner, starts = await world.start("a", follow=False), await world.start("runner"), []

        async def job(running):
            starts.append(running.id)
            await asyncio.sleep(100)

        await a.db.jobs.submit("job", id="long")
        working = runner.spawn(runner.db.work({"job": job}, until_idle=True))
        await until(lambda: starts)
        with pytest.raises(Conflict, match="Jobs are running, such as 'long'"):
            await a.db.move(NEW, endpoint=FAR)
        assert open_places(world) == [HOME]
        if runner_dies:
            runner.crash()
            await asyncio.sleep(40)
        else:
            await working
        await a.db.move(NEW, endpoint=FAR)
        db = (await start_at(world, "there", NEW, FAR)).db
        await db.work({"job": job}, until_idle=True)
        assert len(starts) == 1 + runner_dies and (await db.jobs.show("long")).state == "done"


def test_a_move_that_is_killed_at_any_step_leaves_one_store_and_can_be_finished():
    @virtual
    async def attempt(puts):
        with World(tuning=ON_REQUEST) as world:
            a, stale = await world.start("a"), await world.start("stale", follow=False)
            await a.db.move(THIRD)
            await fill(a.db, 30)
            await a.db.snapshot()
            await a.run(acquire(checkout_of(a.db), "lock/x", 6))
            doomed = await world.start("doomed", follow=False)
            world.bucket.requests.clear()
            was_killed = await killed_at(world, doomed, doomed.db.move(NEW), puts)
            assert open_places(world) in ([THIRD], [], [NEW])
            stages.add(tuple(open_places(world)))
            writing = a.spawn(a.db.put("meanwhile", 1))
            await stale.db.move(NEW)
            await writing
            assert open_places(world) == [NEW] and len(await joined_records(world)) == 31
            return was_killed and await a.db.verify(bucket=True)

    stages = set()
    assert next(puts for puts in [0, 1, *range(40, 200)] if not attempt(puts)) > 50
    assert stages == {(THIRD,), (), (NEW,)}


@virtual
async def test_an_unfinished_move_says_how_to_finish_it_and_a_recovery_can_end_it():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False, timeout=5)
        await fill(a.db, 5)
        expected, new = await records(a.db), world.bucket.place(NEW)
        new.may_write = lambda *_: bool(open_places(world))
        with pytest.raises(Unfinished, match=f"move {NEW}` again"):
            await a.db.move(NEW)
        with pytest.raises(Unavailable, match=f"move {NEW}` again"):
            await b.db.put("k", 1)
        with pytest.raises(Conflict, match="Finish that first"):
            await a.db.move(THIRD)
        new.objects = {}
        new.may_write = None
        with pytest.raises(Unfinished, match="recover --to"):
            await a.db.move(NEW)
        await recover_to(b, THIRD)  # it lacks the commits, which only the forwarding address holds
        assert await records(a.db) == expected and open_places(world) == [THIRD]
        with pytest.raises(JoinRefused):
            await a.db.backup(HOME)
        await a.db.backup(BACKUP)


@pytest.mark.parametrize("delay_s", [n / 10 for n in range(6)])
@pytest.mark.parametrize("other", [NEW, THIRD])
@virtual
async def test_two_moves_at_once_leave_one_store(other, delay_s):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        await fill(a.db, 30)
        expected, first = await records(a.db), a.spawn(a.db.move(NEW))
        await asyncio.sleep(delay_s)
        endings = await asyncio.gather(first, b.db.move(other), return_exceptions=True)
        assert all(isinstance(ending, Conflict | JoinRefused) for ending in endings if isinstance(ending, Exception))
        assert len(open_places(world)) == 1 and await joined_records(world) == expected


@pytest.mark.parametrize("upload", ["attachment", "import", "snapshot"])
@virtual
async def test_what_was_uploaded_to_the_old_place_is_uploaded_again(upload):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        await fill(b.db, 3)
        held = world.bucket.inject("hold_reply", "PUT", "lineages/", client="b")
        work = {"attachment": lambda: b.db.put("k", "x" * 5000), "import": lambda: bulk_import(b.db, {"k": 1})}
        writing = b.spawn(work.get(upload, b.db.snapshot)())
        await asyncio.sleep(0.5)
        await a.db.move(NEW)
        world.bucket.heal(held)
        await writing
        assert await a.db.verify(bucket=True) and await joined_records(world) == await records(b.db)


@pytest.mark.parametrize("has_renewed", [False, True])
@virtual
async def test_a_holder_that_does_not_follow_can_renew_no_more(has_renewed):
    """Another process keeps its local copy current."""
    with World() as world:
        a, holder = await world.start("a"), await world.start("holder")
        lease = await holder.run(acquire(checkout_of(holder.db), "lock/x", 30))
        await asyncio.sleep(11 * has_renewed)
        world.bucket.inject("outage", "GET", client="holder")
        await world.start("holder")
        await a.db.move(NEW)
        async with a.db.lease("x", wait=None):
            with pytest.raises(LeaseLost):
                lease.check()


@virtual
async def test_what_a_watcher_saw_or_did_at_the_old_place_ends_no_lease():
    with World() as world:
        a, holder = await world.start("a"), await world.start("holder")
        watcher = checkout_of((await world.start("watcher", follow=False)).db)
        lease = await holder.run(acquire(checkout_of(holder.db), "lock/x", 30))
        await watcher.sync()
        (observations := Observations(watcher)).of(lease.grant)
        await asyncio.sleep(45)
        holder.pause()
        await a.db.move(NEW)
        await Heartbeat(watcher, lease.grant.heartbeat).revoke(world.bucket.objects[lease.grant.heartbeat].etag)
        assert await expiry.examine(watcher, lease.grant, observations) is expiry.Liveness.UNKNOWN
        assert watcher.bucket.url == NEW
        assert await expiry.revoke(watcher, lease.grant, observations) is expiry.Liveness.HELD
        with pytest.raises(LeaseHeld):
            await acquire(watcher, "lock/x")


@virtual
async def test_a_grant_that_renewed_at_the_old_place_before_it_was_decided_starts_nothing():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        world.bucket.inject("hang", "PUT", "head", client="b")
        world.bucket.inject("hang", "PUT", "inbox/", client="b")
        asking = b.spawn(acquire(checkout_of(b.db), "lock/x", 9))
        await until(lambda: world.bucket.keys("leases/"))
        await a.db.move(NEW)
        world.bucket.heal()
        with pytest.raises(Unavailable, match="too late"):
            await asking


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("per_second, distance_s", [(2, 0), (50, 0), (50, 0.2)])
@virtual
async def test_under_load_no_write_is_lost_no_job_starts_twice_and_the_pause_is_short(per_second, distance_s, seed):
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        mover, rng, starts, waits = await world.start("mover"), Random(seed), [], []
        writers = [await world.start(f"w{n}") for n in range(12)]
        world.bucket.distances_s["mover"] = distance_s
        for node in writers[:4]:
            world.bucket.distances_s[node.name] = 0.2

        async def job(running):
            starts.append(running.id)
            await asyncio.sleep(rng.uniform(1, 70))
            return {"add": {"jobs": 1}}

        async def write(node):
            while not is_over:
                began = true_time()
                await node.db.commit(add={"count": 1})
                waits.append(true_time() - began)
                await asyncio.sleep(rng.expovariate(per_second / len(writers)))

        await asyncio.gather(*(mover.db.jobs.submit("job") for _ in range(120)))
        runners, is_over = [await world.start(f"r{n}") for n in range(4)], False
        working = [node.spawn(node.db.work({"job": job}, concurrency=20, until_idle=True)) for node in runners]
        writing = [node.spawn(write(node)) for node in writers]
        world.bucket.inject("slow_down", probability=0.01)
        await asyncio.sleep(15)
        await mover.db.move(NEW)
        await asyncio.sleep(15)
        is_over = True
        await asyncio.gather(*working, *writing)
        found = await joined_records(world)
        assert (found["count"][0], found["jobs"][0]) == (len(waits), 120)
        assert len(starts) == len(set(starts)) == 120 and max(waits) < 5


@pytest.mark.parametrize("mover", ["finishes", "dies as it opens"])
@pytest.mark.parametrize("endpoint", [None, FAR])
@virtual
async def test_a_finished_move_leaves_no_commit_in_the_forwarding_address(endpoint, mover):
    with World(tuning=ON_REQUEST) as world:
        a, b, stale = [await world.start(name, follow=False) for name in ("a", "b", "stale")]
        await a.db.put("token", "hunter2")
        assert b"hunter2" in world.bucket.read("head")
        new = world.bucket.place(NEW, endpoint)
        if mover == "dies as it opens":
            new.on_write = lambda key, _: key == "head" and open_places(world) == [NEW] and a.crash()
        await asyncio.wait([a.spawn(a.db.move(NEW, endpoint=endpoint))], timeout=60)
        for _ in range(2):
            assert (await b.db.move(NEW, endpoint=endpoint)).commit == 2
        assert b"hunter2" not in world.bucket.read("head")
        new.objects.clear()
        await recover_to(stale, NEW, endpoint=endpoint)
        assert "token" in await records((await start_at(world, "c", NEW, endpoint)).db)


@virtual
async def test_a_move_is_finished_from_a_checkout_that_lacks_its_own_last_write():
    with World(tuning=ON_REQUEST) as world:
        a, mover = await world.start("a", follow=False), await world.start("mover", follow=False)
        await mover.db.put("k", 1)
        await put_as_the_disk_fills(world, a)
        a.crash()
        mover.spawn(mover.db.move(NEW))
        while open_places(world):
            await asyncio.sleep(0.001)
        mover.crash()
        a = await world.start("a", follow=False)
        await a.run(a.db.move(NEW))
        assert (await joined_records(world))["k"][0] == "new"
