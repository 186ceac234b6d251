"""The list of what is wrong now, in a full checkout and in one on demand."""

import asyncio

import pytest
from support.job_world import Starts, apply_and_start, until

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

either_checkout = pytest.mark.parametrize("on_demand", [False, True])


async def viewer_of(world, admin, on_demand):
    """The jobs are in a snapshot, so that on demand it must fetch them."""
    await admin.run(admin.db.snapshot())
    viewer = world.machine("viewer").new_node()
    await viewer.run(viewer.join(on_demand=on_demand))
    await viewer.run(viewer.open(follow=False))
    return viewer


async def problems(node, **options):
    return {(it.kind, it.subject): it for it in (await node.run(node.db.status(**options))).problems}


@either_checkout
@virtual
async def test_a_paused_queue_and_a_held_limit_are_listed_until_they_end(on_demand):
    with World() as world:
        starts, admin = Starts(), await world.start("admin", follow=False)
        await apply_and_start(world, "runner", starts.definition(limit=1))
        await admin.run(admin.db.jobs.submit("job", "hung", {"seconds": 1e6}))
        await until(lambda: starts)
        assert await problems(admin) == {}  # a limit that holds nobody back
        await admin.run(admin.db.commit(submit=[{"name": "job"}, {"name": "job"}, {"name": "x", "queue": "gpu"}]))
        await admin.run(admin.db.queues.pause("gpu"))
        paused_in = admin.db.position.commit
        await asyncio.sleep(600)
        viewer = await viewer_of(world, admin, on_demand)
        found = await problems(viewer)
        assert found.keys() == {("paused queue", "gpu"), ("held limit", "job")}
        assert (
            found["paused queue", "gpu"].commit == paused_in and "1 job ready" in found["paused queue", "gpu"].message
        )
        assert all(words in found["held limit", "job"].message for words in ("2 jobs", "'hung' (on ", "10 min"))
        await admin.run(admin.db.jobs.cancel("hung"))
        await admin.run(admin.db.jobs.cancel_many(name="x"))
        await admin.run(admin.db.queues.resume("gpu"))
        await until(lambda: len(starts) == 3)
        assert await problems(viewer) == {}


@either_checkout
@virtual
async def test_a_flood_is_listed_at_once_with_its_owner_and_one_job_only_when_it_has_waited(on_demand):
    with World() as world:
        admin = await world.start("admin", follow=False)
        few = [{"name": "test", "id": f"a-{number}"} for number in range(100)]
        await admin.run(admin.db.commit(submit=[*few, {"name": "rare"}, {"name": "later", "delay": 9000}]))
        assert await problems(admin) == {}
        flooder = await world.start("flooder", follow=False)
        await flooder.run(flooder.db.commit(submit=[{"name": "test", "id": f"z-{number}"} for number in range(900)]))
        owner = (await flooder.run(flooder.db.jobs.show("z-0"))).submitted_by
        assert owner != (await flooder.run(flooder.db.jobs.show("a-0"))).submitted_by
        viewer = await viewer_of(world, admin, on_demand)
        [flood] = (await problems(viewer)).values()
        assert "1,000 'test' jobs" in flood.message and f"{owner} submitted most" in flood.message
        await asyncio.sleep(310)
        found = await problems(viewer)
        assert found.keys() == {("backlog", "test"), ("backlog", "rare")}
        assert "No runner that is up can start 'rare'" in found["backlog", "rare"].message


@either_checkout
@virtual
async def test_what_cannot_be_read_is_listed_and_offline_nothing_is_asked(on_demand):
    with World() as world:
        admin = await world.start("admin", follow=False)
        await admin.run(admin.db.jobs.submit("job"))
        await asyncio.sleep(400)
        viewer = await viewer_of(world, admin, on_demand)
        await viewer.run(viewer.db.sync())
        world.bucket.inject("outage")
        known = ("unchecked", "") if on_demand else ("backlog", "job")
        began = asyncio.get_running_loop().time()
        assert list(await problems(viewer, offline=True)) == [known]
        assert asyncio.get_running_loop().time() - began < 1
        assert list(await problems(viewer)) == [("unreachable", ""), known]


@virtual
async def test_a_schedule_with_no_runner_is_listed():
    with World() as world:
        admin = await world.start("admin", follow=False)
        await admin.run(admin.db.apply(Starts().definition(schedule="* * * * *")))
        await asyncio.sleep(200)
        assert list(await problems(admin)) == [("overdue schedule", "job")]


@either_checkout
@virtual
async def test_a_job_that_no_runner_serves_is_listed_long_before_one_whose_runner_is_busy(on_demand):
    with World() as world:
        starts, admin = Starts(), await world.start("admin", follow=False)
        await apply_and_start(world, "runner", starts.definition())
        await admin.run(admin.db.jobs.submit("job", "long", {"seconds": 1e6}))
        await until(lambda: starts)
        await admin.run(admin.db.commit(submit=[{"name": "job"}] * 100))
        await asyncio.sleep(70)
        assert await problems(admin) == {}
        await admin.run(admin.db.jobs.submit("job", queue="gpu"))
        assert await problems(admin) == {}  # an autoscaler may be starting one
        await asyncio.sleep(70)
        [unserved] = (await problems(await viewer_of(world, admin, on_demand))).values()
        assert "serves the queue 'gpu'" in unserved.message and "`bucketlog work --queue gpu`" in unserved.advice
