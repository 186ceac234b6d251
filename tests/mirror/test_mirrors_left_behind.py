"""A mirror that later erasures cannot reach is emptied, or the user is told."""

import asyncio

import pytest
from support.mirror_world import KEY, founder
from support.places import FAR, NEW, recover_to, start_at

from bucketlog import Diverged, NotLive, Unfinished
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS, EXPRESS_URL
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("does_answer", [True, False])
@virtual
async def test_a_move_to_another_server_empties_the_old_servers_mirror(does_answer, caplog):
    with World() as world:
        owner, mirror = await founder(world, timeout=5)
        await owner.run(owner.db.put("secret", "hunter2"))
        assert mirror.read(KEY)
        if not does_answer:
            world.bucket.inject("outage", prefix=EXPRESS)
        await owner.run(owner.db.move(NEW, endpoint=FAR))
        assert (mirror.read(KEY) is None) == does_answer
        assert (f"{EXPRESS_URL} on the old server" in caplog.text) != does_answer


@pytest.mark.parametrize("force", [False, True])
@virtual
async def test_a_recovery_on_another_server_empties_the_mirror_unless_the_original_may_use_it(force):
    with World() as world:
        owner, mirror = await founder(world, timeout=5)
        await owner.run(owner.db.put("secret", "hunter2"))
        await owner.run(owner.db.close())
        assert mirror.read(KEY)
        world.bucket.delete("head")
        await recover_to(owner, NEW, endpoint=FAR, force=force)
        assert bool(mirror.read(KEY)) == force


@virtual
async def test_a_checkout_that_never_saw_the_mirror_empties_it_when_it_finishes_a_move():
    with World() as world:
        owner, mirror = await founder(world, timeout=5)
        await owner.run(owner.db.remove_mirror())
        behind = await world.start("behind", follow=False)
        await owner.run(owner.db.set_mirror(EXPRESS_URL))
        await owner.run(owner.db.put("secret", "hunter2"))
        (new := world.bucket.place(NEW, FAR)).faults = []
        swap = world.bucket.inject("hold", "PUT", "head", count=1)
        moving = owner.spawn(owner.db.move(NEW, endpoint=FAR))
        await swap.reached()
        new.inject("outage")
        world.bucket.heal(swap)
        with pytest.raises(Unfinished):
            await moving
        new.heal()
        assert mirror.read(KEY)
        await behind.run(behind.db.move(NEW, endpoint=FAR))
        assert mirror.read(KEY) is None


@virtual
async def test_a_move_that_is_run_again_empties_a_mirror_that_the_store_has_forgotten_since():
    with World() as world:
        behind = await world.start("behind", follow=False)
        owner, mirror = await founder(world, follow=False)
        await owner.run(owner.db.put("secret", "hunter2"))
        emptying = world.bucket.inject("hang", "DELETE", EXPRESS)
        owner.spawn(owner.db.move(NEW, endpoint=FAR))
        await emptying.reached()
        owner.crash()
        await (await start_at(world, "far", NEW, FAR)).db.remove_mirror(force=True)
        world.bucket.heal()
        assert mirror.read(KEY)
        await behind.run(behind.db.move(NEW, endpoint=FAR))
        assert mirror.read(KEY) is None


@pytest.mark.parametrize("endpoint", [None, FAR])
@virtual
async def test_retiring_a_place_empties_its_mirror_and_stops_those_who_poll_that(endpoint):
    with World() as world:
        owner, mirror = await founder(world, timeout=5)
        await recover_to(await world.start("rescuer", follow=False), NEW, endpoint=endpoint, force=True, failover=True)
        await owner.run(owner.db.put("secret", "hunter2"))
        assert mirror.read(KEY)
        new = await start_at(world, "new", NEW, endpoint, follow=False)
        assert (await new.db.retire(world.bucket.url, endpoint=world.bucket.endpoint)).stranded_commits
        await asyncio.sleep(10)
        assert mirror.read(KEY) is None
        with pytest.raises(NotLive if endpoint else Diverged):
            await owner.run(owner.db.get("secret"))
