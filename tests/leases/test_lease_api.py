"""`db.lease` and `db.leases`, and the commits that a claim makes."""

import asyncio
import math
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.lease_stage import TTL, checkout_of, open_names, take, wait_for

import bucketlog
from bucketlog import Conflict, InvalidInput, LeaseHeld, LeaseLost, OutcomeUnknown
from bucketlog.leases import acquire as acquisition
from bucketlog.leases.acquire import acquire, claim, obtain
from bucketlog.leases.grants import MAINTENANCE, closing, job_lease
from bucketlog.protocol.documents import build_request
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_block_holds_the_lease_and_writes_under_it():
    with World() as world:
        a, b = (await world.start("a")).db, (await world.start("b")).db
        async with a.lease("deploy") as lease:
            assert (await lease.put("n", 1)).commit == lease.generation + 1
            await lease.transact(lambda tx: tx.put("n", tx.get("n").value + 1))
            (info,) = await b.leases()
            assert (info.name, info.kind, info.generation, info.holder) == ("deploy", "lock", lease.generation, "a")
            began = true_time()
            with pytest.raises(LeaseHeld, match="holds the lease 'deploy'"):
                await b.lease("deploy", wait=7).__aenter__()
            assert 7 <= true_time() - began < 7.5
        assert await b.leases() == []
        assert [(record.key, record.value) for record in await b.scan()] == [("n", 2)]
        with pytest.raises(LeaseLost, match="released"):
            await lease.put("late", 1)
        await a.put("unfenced", 1)


@virtual
async def test_a_lost_lease_fences_the_blocks_writes_and_fails_the_block():
    with World() as world:
        node, b = await world.start("a"), (await world.start("b")).db
        a, may_write = node.db, asyncio.Event()

        async def outside():
            await may_write.wait()
            with pytest.raises(LeaseLost):
                await a.put("from another task", 1)
            with a.unfenced():
                return await a.put("outside", 1)

        other_task = asyncio.create_task(outside())
        with pytest.raises(LeaseLost):
            async with a.lease("x") as lease:
                node.machine.clock.jump(TTL)
                for write in a.put("k", 1), a.delete("k"), a.transact(lambda tx: tx.put("k", 1)), lease.put("k", 1):
                    with pytest.raises(LeaseLost):
                        await write
                with pytest.raises(LeaseLost):
                    await a.lease("inner").__aenter__()
                await b.put("through another db", 1)
                may_write.set()
                await other_task
        assert [record.key async for record in a.scan()] == ["outside", "through another db"]
        assert await a.leases() == []


@virtual
async def test_leaving_raises_if_only_the_log_knows_of_the_loss():
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b")
        with pytest.raises(LeaseLost):
            async with a.db.lease("x") as lease:
                await checkout_of(b).commit(closing(lease._lease.grant))
                lease.check()


@virtual
async def test_an_error_in_the_block_releases_and_a_failed_release_is_no_error():
    with World() as world:
        a = await world.start("a", timeout=3)
        with pytest.raises(KeyError):
            async with a.db.lease("x"):
                raise KeyError
        async with a.db.lease("x"):
            world.bucket.inject("outage")
        world.bucket.heal()
        assert (await take(a, wait=TTL + 5)).generation == 5  # after its ticket


@virtual
async def test_any_text_is_a_name_and_kinds_do_not_collide():
    with World() as world:
        a = await world.start("a")
        names = ["upkeep", "job/1", "1", "../head", "a b?&#%\n\0", "é", "e\u0301", "\U0010ffff", "watchers", "n" * 1024]
        await claim(checkout_of(a), job_lease("1"), TTL)
        await acquire(checkout_of(a), MAINTENANCE)
        held = [await take(a, name) for name in names]
        await asyncio.sleep(2 * TTL)
        assert not any(lease.is_lost for lease in held)
        expected = [("job", "1"), *(("lock", name) for name in sorted(names)), ("upkeep", "upkeep")]
        assert [(info.kind, info.name) for info in await a.db.leases()] == expected


@pytest.mark.parametrize(
    "arguments",
    [{"name": name} for name in ("", None, b"x", "\ud800", "n" * 1025)]
    + [{"ttl": ttl} for ttl in (2.9, 301, math.nan, "30", None)]
    + [{"wait": wait} for wait in (-1, math.nan, "1", True)],
)
@virtual
async def test_bad_arguments_write_nothing(arguments):
    with World() as world:
        a = await world.start("a")
        with pytest.raises(InvalidInput):
            await a.db.lease(**{"name": "x", **arguments}).__aenter__()
        assert (await a.db.sync()).commit == 0


@virtual
async def test_a_short_job_costs_two_commits_and_no_heartbeat():
    with World() as world:
        a = await world.start("a")
        world.bucket.requests.clear()
        with pytest.raises(Conflict):
            await obtain(checkout_of(a), "job/1", TTL, build_request(expect={"state": 7}))
        lease = await obtain(checkout_of(a), "job/1", TTL, build_request({"state": "running"}))
        with pytest.raises(Conflict):
            await lease.release(build_request(expect={"state": 0}))
        assert (await lease.release(build_request({"state": "done"}))).commit == 2
        assert (await a.db.get("state")).value == "done"
        assert await open_names(a) == []
        assert world.bucket.count(prefix="leases/") == 0


@virtual
async def test_a_checkout_that_is_far_behind_can_claim(monkeypatch):
    monkeypatch.setattr(acquisition, "_GRANT_WINDOW_ROUNDS", 5)
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b")
        for n in range(8):
            await b.db.put("n", n)
        assert (await claim(checkout_of(a), "job/1", TTL)).generation == 9


@virtual
async def test_a_lease_crosses_a_rewind():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        first = await b.db.put("k", 1)
        await b.db.snapshot()
        lease = await take(a)
        sent = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        release = a.spawn(lease.release(build_request(add={"runs": 1})))
        await sent.reached()
        rewound = await b.db.rewind(first.commit)
        sent.release()
        assert (await release).commit > rewound.commit
        assert (await a.db.get("runs")).value == 1


def test_the_blocking_form_fences_every_thread_that_does_not_opt_out(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        with db.lease("x") as lease:
            lease.commit(put={"n": 1})
            lease.transact(lambda tx: tx.add("n", 1))
            assert [info.generation for info in db.leases()] == [lease.generation]
            with pytest.raises(LeaseHeld), db.lease("x"):
                pytest.fail("entered without the lease")
        with pytest.raises(LeaseLost), db.lease("x") as lease:
            db._thread.run(db._inner._checkout.commit(closing(lease._lease.grant)))
            with ThreadPoolExecutor() as pool:
                assert isinstance(pool.submit(db.put, "n", 4).exception(), LeaseLost)
                pool.submit(db.unfenced()(db.put), "other thread", 1).result()
            with pytest.raises(LeaseLost):
                db.put("n", 3)
        assert [(record.key, record.value) for record in db.scan()] == [("n", 2), ("other thread", 1)]


@virtual
async def test_an_endless_wait_rides_out_an_outage_but_not_a_denial():
    with World() as world:
        a, b, reader = [await world.start(name, timeout=5) for name in ("a", "b", "reader")]
        world.bucket.inject("denied", "PUT", client="reader")
        with pytest.raises(OutcomeUnknown, match="AccessDenied"):  # its swap was sent, and no round followed
            await take(reader, wait=math.inf)
        await take(a)
        waiter = wait_for(b)
        await asyncio.sleep(1)
        world.bucket.inject("outage")
        await asyncio.sleep(3 * TTL)
        world.bucket.heal()
        assert (await waiter)[0].generation == 3  # after its ticket


@virtual
async def test_a_403_for_a_missing_heartbeat_does_not_block_a_takeover():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        world.bucket.inject("denied", "GET", "leases/", when=lambda key: key not in world.bucket.objects)
        await take(a)
        a.crash()
        with pytest.raises(LeaseHeld):
            await take(b)
        assert (await take(b, wait=TTL + 1)).generation == 3  # after its ticket
