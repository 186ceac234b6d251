"""A block that ended in time is no loss because its release got no answer. The log settles it."""

import asyncio
import subprocess
import sys
from contextlib import suppress

import pytest
from support.unlabelled_programs import cli, outcomes  # noqa: F401

import bucketlog
from bucketlog import LeaseLost, Unavailable
from bucketlog.leases.fencing.blocks import held_blocks
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World
from bucketlog_lab.store import Fault


@pytest.mark.parametrize("meanwhile", ["nothing", "expiry", "takeover", "break", "break and takeover"])
@pytest.mark.parametrize("raises", [False, True])
@pytest.mark.parametrize("is_reopened", [False, True])
@virtual
async def test_it_is_a_loss_only_if_the_lease_was_broken(meanwhile, raises, is_reopened):
    with World() as world:
        a, b = await world.start("a", timeout=2), (await world.start("b")).db
        with suppress(ValueError):
            async with a.db.lease("x"):
                world.bucket.inject("outage", client="a")
                if "break" in meanwhile:
                    await b.break_lease("x")
                if raises:
                    raise ValueError
        if is_reopened:
            await a.db.close()
        if meanwhile == "expiry":
            await asyncio.sleep(100)
        if "takeover" in meanwhile:
            async with b.lease("x", wait=None):
                pass
        world.bucket.heal()
        db = await a.open() if is_reopened else a.db
        for _ in range(2):  # as it is settled, and afterwards
            with suppress(LeaseLost):
                await db.add("n")
            await asyncio.sleep(60)
        assert (await db.get("n")).value == (None if "break" in meanwhile else 2)
        assert not [block for block in held_blocks if block.scope[0] is a.env.process]


@virtual
async def test_a_write_is_unavailable_and_not_lost_until_the_log_answers():
    with World() as world:
        db = (await world.start("a", timeout=2)).db
        async with db.lease("x"):
            world.bucket.inject("outage", client="a")
        await asyncio.sleep(100)
        with pytest.raises(Unavailable):
            await db.put("k", 1)
        world.bucket.heal()
        await db.put("k", 1)


@virtual
async def test_those_that_closed_databases_left_do_not_pile_up():
    with World() as world:
        a = await world.start("a", timeout=2)
        for number in range(5):
            async with a.db.lease(f"x{number}"):
                world.bucket.inject("outage", client="a")
            await a.db.close()
            world.bucket.heal()
            await a.open(timeout=2)
        async with a.db.lease("y"):
            pass
        await asyncio.sleep(60)
        assert not [block for block in held_blocks if block.scope[0] is a.env.process]


def test_the_blocks_program_goes_on(store, url, tmp_path):
    bucketlog.init(url, tmp_path)
    late = "import bucketlog; input(); bucketlog.open().put('k', 1)"
    with bucketlog.open(tmp_path, timeout=2) as db:
        with db.lease("x"):
            program = subprocess.Popen([sys.executable, "-c", late], cwd=tmp_path, stdin=subprocess.PIPE)
            store.set_faults([Fault("outage")])
        store.clear_faults()
        program.communicate(b"\n", timeout=100)
    assert program.returncode == 0


@pytest.mark.parametrize("start", ["posix.system", "os.system"])
@pytest.mark.parametrize("meanwhile", ["pass", "db.break_lease('x')", "raise ValueError"])
def test_the_orphan_of_a_holder_that_exited_without_an_answer_asks_the_log(outcomes, start, meanwhile):  # noqa: F811
    main = f"""
    if sys.argv[1:]:
        with db.lease("x", ttl=6) as lease:
            {start}("exec 3<&0; " + shlex.join([*PUT[:2], "serve"]) + " <&3 &")
            lease._lease.finish = lease._lease.abandon = lambda: os._exit(0)
            {meanwhile}
    holder = subprocess.Popen([*PUT[:2], "hold"], stdin=subprocess.PIPE)
    holder.wait()
    with db.lease("x", wait=None):
        pass
    holder.communicate(b"go")
    """
    is_let_go = meanwhile == "pass" or (meanwhile, start) == ("raise ValueError", "posix.system")  # as no block's own
    assert outcomes(main) == ["saved" if is_let_go else "refused"]


@virtual
async def test_a_release_that_landed_unanswered_is_no_loss_long_after_its_deadline():
    with World() as world:
        a, b = await world.start("a", timeout=2), (await world.start("b")).db
        async with a.db.lease("x"):
            spare = world.bucket.inject("hang", client="a", when=lambda key: "/segments/" in key)
        world.bucket.inject("outage", client="a")
        assert spare.fired and not await b.leases()
        await asyncio.sleep(100)
        world.bucket.heal()
        await a.db.put("k", 1)


@pytest.mark.parametrize("outage_s", [0, 100])
@pytest.mark.parametrize("later_s", [0, 1, 5])
@pytest.mark.parametrize("does_date_stand_too", [False, True])
@virtual
async def test_it_is_a_loss_if_it_was_taken_over_while_the_holders_clock_stood(outage_s, later_s, does_date_stand_too):
    with World() as world:
        a, b = await world.start("a", timeout=2), (await world.start("b")).db
        is_in, may_leave = asyncio.Event(), asyncio.Event()

        async def hold():
            with suppress(LeaseLost):
                async with a.db.lease("x"):
                    is_in.set()
                    await may_leave.wait()

        holding = a.spawn(hold())
        await is_in.wait()
        a.machine.freeze()
        frozen_at = true_time()
        async with b.lease("x", wait=None):
            await b.put("site", "new")
        await asyncio.sleep(later_s)
        world.bucket.inject("outage", client="a")
        may_leave.set()
        a.machine.clock.wall_error_s = (frozen_at - true_time()) * does_date_stand_too
        a.machine.thaw()
        await holding
        await asyncio.sleep(outage_s)
        world.bucket.heal()
        with pytest.raises(LeaseLost):
            await a.run(a.db.put("site", "old"))


@virtual
async def test_a_takeover_under_a_standing_clock_is_a_loss_though_that_clock_then_runs_fast():
    with World() as world:
        world.machine("a", clock_rate=1.02)
        a, b = await world.start("a", timeout=2), (await world.start("b")).db
        is_in, may_leave = asyncio.Event(), asyncio.Event()

        async def hold():
            with suppress(LeaseLost):
                async with a.db.lease("x"):
                    is_in.set()
                    await may_leave.wait()

        holding = a.spawn(hold())
        await is_in.wait()
        a.machine.freeze()
        frozen_at = true_time()
        async with b.lease("x", wait=None):
            await b.put("site", "new")
        world.bucket.inject("outage", client="a")
        may_leave.set()
        a.machine.clock.wall_error_s = frozen_at - true_time()
        a.machine.thaw()
        await holding
        await asyncio.sleep(400)
        world.bucket.heal()
        with pytest.raises(LeaseLost):
            await a.run(a.db.put("site", "old"))
