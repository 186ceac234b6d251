"""A lease never stays held for nobody: not after an interrupted grant, nor where no runner watches."""

import asyncio
import signal

import pytest
from support.lease_stage import TTL, checkout_of, open_names, take

import bucketlog
from bucketlog import HistoryGone, LeaseHeld, OutcomeUnknown
from bucketlog.api.thread import LoopThread
from bucketlog.leases.heartbeat import Heartbeat
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World


def test_ctrl_c_as_the_grant_reaches_the_caller_releases_it(url, tmp_path, monkeypatch):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        run = LoopThread.run

        def interrupted_run(thread, work):
            monkeypatch.setattr(LoopThread, "run", run)
            run(thread, work)
            signal.raise_signal(signal.SIGINT)

        monkeypatch.setattr(LoopThread, "run", interrupted_run)
        with pytest.raises(KeyboardInterrupt), db.lease("x"):
            pytest.fail("the block was entered")
        assert db.position.commit == 2
        assert db.leases() == []


@pytest.mark.parametrize("is_takeover", [False, True])
@virtual
async def test_a_grant_that_is_cancelled_at_any_moment_is_given_back(is_takeover):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        a, b = await world.start("a"), await world.start("b")
        granted = 0
        for n in range(40):

            async def hold(name=f"x{n}"):
                async with a.db.lease(name):
                    await asyncio.sleep(TTL)

            if is_takeover:
                dead = await take(b, f"x{n}")
                dead.deadline.end("it died")
                await Heartbeat(checkout_of(b), dead.grant.heartbeat).revoke("*")
            before = (await b.db.sync()).commit
            holding = a.spawn(hold())
            await asyncio.sleep(n / 100)
            holding.cancel()
            await asyncio.wait([holding])
            await asyncio.sleep(5)
            assert [info.name for info in await b.db.leases() if info.holder == "a"] == []
            granted += b.db.position.commit > before
        assert 0 < granted < 40


@pytest.mark.parametrize("held_for", [0, 25])
@virtual
async def test_a_fresh_checkout_that_tries_once_takes_a_dead_holders_lease(held_for):
    with World() as world:
        a = await world.start("a")
        dead = await take(a)
        await asyncio.sleep(held_for)
        a.crash()
        await asyncio.sleep(TTL + 2)
        b, began_at = await world.start("b"), true_time()
        assert (await take(b)).generation > dead.generation
        assert TTL <= true_time() - began_at < TTL + 5  # the bucket's clock is no evidence


@pytest.mark.parametrize("held_for", [0, 25, 1000])
@virtual
async def test_a_single_try_at_a_live_lease_is_refused_at_once(held_for):
    with World() as world:
        await take(await world.start("a"))
        await asyncio.sleep(held_for)
        b, began_at = await world.start("b"), true_time()
        with pytest.raises(LeaseHeld):
            await take(b)
        assert true_time() - began_at < 1


@virtual
async def test_a_wrong_date_costs_a_single_try_one_renewal_and_the_holder_nothing():
    with World() as world:
        lease, b = await take(await world.start("a")), await world.start("b")
        await asyncio.sleep(TTL)
        client, began_at = checkout_of(b).client, true_time()
        client.time = lambda: b.env.wall_time() + 3600
        with pytest.raises(LeaseHeld):
            await take(b)
        assert true_time() - began_at < TTL / 2
        assert not lease.is_lost


@virtual
async def test_a_grant_whose_history_is_gone_stays_unknown_and_is_not_renewed(monkeypatch):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        commit = checkout_of(a).commit

        async def unheard(*arguments):
            raise OutcomeUnknown("No reply came.", (await commit(*arguments)).id.hex())

        async def gone(id, timeouts):
            raise HistoryGone("It was collected.")

        monkeypatch.setattr(checkout_of(a), "commit", unheard)
        monkeypatch.setattr(checkout_of(a), "outcome", gone)
        with pytest.raises(OutcomeUnknown):
            await take(a)
        assert await open_names(b) == ["lock/x"]
        await take(b, wait=TTL + 5)
