"""What hung, killed or cancelled processes leave shows as old, or goes."""

import asyncio

import pytest
from support.job_world import Starts, apply_and_start, start_runner, until

from bucketlog.api.database import checkout_of
from bucketlog.checkout.contention import TICKETS, PlaceInQueue
from bucketlog.jobs.ledger import keys
from bucketlog.leases.line import WAITERS
from bucketlog.maintenance import leftovers
from bucketlog.protocol.records import prefix_end
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def under(node, prefix):
    view = await node.run(checkout_of(node.db).read(lambda view: view, 0))
    return [key for key, _, _ in view.scan(prefix, prefix_end(prefix))]


async def hold(node):
    async with node.db.lease("x", wait=None):
        await asyncio.Event().wait()


@virtual
async def test_a_cancelled_transaction_leaves_its_queue():
    with World() as world:
        ahead, node = await world.start("ahead"), await world.start("node")
        turn = PlaceInQueue(checkout_of(ahead.db), b"k")
        await ahead.run(turn.take())

        async def give_up():
            async with asyncio.timeout(1.5):
                await node.db.transact(lambda tx: tx.add("k", 1))

        giving_up = asyncio.ensure_future(node.run(give_up()))
        await asyncio.sleep(1)
        assert len(await under(ahead, TICKETS)) == 2
        with pytest.raises(TimeoutError):
            await giving_up
        assert await under(ahead, TICKETS) == [turn.ticket]


@virtual
async def test_runners_remove_the_places_of_the_dead_and_the_living_keep_one(monkeypatch):
    monkeypatch.setattr(leftovers, "_KEPT_S", 100)
    with World(tuning=Tuning(job_prune_interval_s=60)) as world:
        starts = Starts()
        dead = await start_runner(world, "dead", {"retired": starts.run})
        live = await start_runner(world, "live", starts.definition())
        holder, waiter = await world.start("holder"), await world.start("waiter")
        for node in holder, waiter, dead:
            node.spawn(hold(node))
            await asyncio.sleep(3)
        await dead.run(PlaceInQueue(checkout_of(dead.db), b"k").take())
        dead.crash()
        assert [len(await under(live, it)) for it in (keys.IDLE, WAITERS, TICKETS)] == [2, 2, 1]
        await asyncio.sleep(330)
        assert [len(await under(live, it)) for it in (keys.IDLE, WAITERS, TICKETS)] == [1, 1, 0]
        await holder.run(holder.db.jobs.submit("job", "a"))
        await until(lambda: starts.ids == ["a"], 5)


@virtual
async def test_gc_removes_a_ticket_that_has_stood_for_a_day(monkeypatch):
    monkeypatch.setattr(leftovers, "_KEPT_S", 100)
    with World() as world:
        node = await world.start("node", follow=False)
        await node.run(PlaceInQueue(checkout_of(node.db), b"k").take())
        for wait_s, left in (0, 1), (90, 1), (15, 0):
            await asyncio.sleep(wait_s)
            await node.run(node.db.gc())
            assert len(await under(node, TICKETS)) == left


@virtual
async def test_status_gives_the_ages_of_hung_work_as_of_its_last_confirmation():
    with World() as world:
        starts, admin = Starts(), await world.start("admin", follow=False)
        await apply_and_start(world, "runner", starts.definition())
        await admin.run(admin.db.apply({"other": Starts().definition(schedule="* * * * *")["job"]}))
        await admin.run(admin.db.jobs.submit("job", "hung", {"seconds": 1e6}))
        calm = await admin.run(admin.db.status())
        assert (calm.oldest_lease, calm.oldest_lease_s, calm.overdue_schedules) == (None, 0, {})
        await asyncio.sleep(100)
        holder = await world.start("holder")
        holder.spawn(hold(holder))
        await asyncio.sleep(200)
        status = await admin.run(admin.db.status())
        await asyncio.sleep(500)
        for it in status, await admin.run(admin.db.status(offline=True)):
            assert (it.oldest_job, it.oldest_lease, list(it.overdue_schedules)) == ("hung", "x", ["other"])
            assert (it.oldest_job_s, it.oldest_lease_s) == pytest.approx((300, 200), abs=5)
            assert 235 < it.overdue_schedules["other"] < 305
        await admin.run(admin.db.schedules.pause("other"))
        assert (await admin.run(admin.db.status())).overdue_schedules == {}
