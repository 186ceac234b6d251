"""No call's write is saved in a lineage that began while the call was under way."""

import asyncio
import io

import pytest

from bucketlog import Conflict, Corrupt, aio
from bucketlog.api.database import checkout_of
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.head import HeadBytes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

CALLS = {
    "put": lambda db: db.put("r/1", "late"),
    "large commit": lambda db: db.commit(put={"r/1": "x" * 200_000}),
    "delete_prefix": lambda db: db.delete_prefix("r/"),
    "commit with a job": lambda db: db.commit(put={"r/1": "late"}, submit=[{"name": "build", "id": "rival"}]),
    "submit": lambda db: db.jobs.submit("build", "late"),
    "cancel_many": lambda db: db.jobs.cancel_many(name="build"),
    "import": lambda db: db.import_file(io.BytesIO(b'{"key":"r/1","value":"late"}\n')),
    "revert": lambda db: db.revert(1),
    "rewind": lambda db: db.rewind(0),
}


async def used_checkouts(world):
    a, b = await world.start("a"), await world.start("b", max_staleness=0)
    await a.db.put("r/1", "good")
    await a.db.jobs.submit("build", "first")
    return a, b


@pytest.mark.parametrize(("failing", "after_s"), [("PUT", 5), (None, 5)])
@pytest.mark.parametrize("call", CALLS)
@virtual
async def test_a_call_that_a_rewind_overtakes_is_a_conflict(call, failing, after_s):
    with World() as world:
        a, b = await used_checkouts(world)
        world.bucket.inject("unsent", failing, client="a")
        writing = a.spawn(CALLS[call](a.db))
        await asyncio.sleep(after_s)
        await b.db.rewind(2)
        await b.db.jobs.submit("build", "rival")
        world.bucket.heal()
        with pytest.raises(Conflict, match="rewound"):
            await writing
        assert (await b.db.get("r/1")).value == "good"
        await CALLS[call](a.db)


@virtual
async def test_a_write_that_has_read_head_needs_no_date_to_be_refused(monkeypatch):
    monkeypatch.setattr("bucketlog.writer.call.lineage._had_begun_by", lambda *_: asyncio.sleep(0, True))
    with World() as world:
        a, b = await used_checkouts(world)
        world.bucket.inject("unsent", "PUT", client="a")
        writing = a.spawn(a.db.put("r/1", "late"))
        await asyncio.sleep(1)
        await b.db.rewind(2)
        world.bucket.heal()
        with pytest.raises(Conflict, match="rewound"):
            await writing


@pytest.mark.parametrize("call", CALLS)
@virtual
async def test_a_rewind_that_came_just_before_a_call_refuses_nothing(call):
    with World() as world:
        a, b = await used_checkouts(world)
        held = a.db.position.lineage
        world.bucket.inject("unsent", client="a")
        await b.db.rewind(2)
        world.bucket.heal()
        assert a.db.position.lineage == held
        await a.run(CALLS[call](a.db))


@pytest.mark.parametrize("call", CALLS)
@virtual
async def test_a_rewind_that_the_dates_put_before_a_call_refuses_nothing_after_an_outage(call):
    with World() as world:
        a, b = await used_checkouts(world)
        world.bucket.inject("unsent", client="a")
        await b.db.rewind(2)
        writing = a.spawn(CALLS[call](a.db))
        await asyncio.sleep(5)
        world.bucket.heal()
        await writing


@virtual
async def test_a_write_that_waits_out_an_outage_under_a_lease_passes_no_rewind():
    class Suspended:
        key, generation = b"grant", 0

        def check(self):
            pass

        async def goes_on_after(self, generation):
            await b.db.rewind(2)
            world.bucket.heal()
            return True

    with World() as world:
        a, b = await used_checkouts(world)
        world.bucket.inject("unsent", "PUT", client="a")
        with pytest.raises(Conflict, match="rewound"):
            await checkout_of(a.db).commit(build_request({"r/1": "late"}), [Suspended()])


@virtual
async def test_a_write_that_a_recovery_overtakes_is_a_conflict():
    with World() as world:
        a, b = await used_checkouts(world)
        await b.db.sync()
        world.bucket.inject("unsent", "PUT", client="a")
        writing = a.spawn(a.db.put("r/1", "late"))
        await asyncio.sleep(1)
        world.bucket.write("head", b"damaged")
        await b.run(aio.recover(b.machine.path, environment=b.env, bucket=b.bucket))
        world.bucket.heal()
        with pytest.raises(Conflict, match="recovered"):
            await writing


@virtual
async def test_a_call_passes_no_rewind_whose_snapshot_has_been_collected():
    with World() as world:
        a, b = await used_checkouts(world)
        await asyncio.sleep(10)
        world.bucket.inject("unsent", client="a")
        deleting = a.spawn(a.db.delete_prefix("r/"))
        await asyncio.sleep(5)
        await b.db.rewind(2)
        await b.db.put("later", 1)
        await b.db.gc(keep_history=0)
        assert not any(ref.reset_commit for ref in (await checkout_of(b.db).head()).index.snapshots)
        world.bucket.heal()
        with pytest.raises(Conflict, match="rewound"):
            await deleting


@virtual
async def test_a_call_passes_no_rewind_that_came_while_its_machine_slept():
    with World() as world:
        a, b = await used_checkouts(world)
        world.bucket.inject("unsent", client="a")
        writing = a.spawn(a.db.put("r/1", "late"))
        await asyncio.sleep(0.1)
        a.pause()
        a.machine.clock.stop()
        await asyncio.sleep(10)
        await b.db.rewind(2)
        await asyncio.sleep(5)
        a.machine.clock.start()
        world.bucket.heal()
        a.resume()
        with pytest.raises(Conflict, match="rewound"):
            await writing


@pytest.mark.parametrize("after_s", [0, 0.2, 0.7, 1.5])
@virtual
async def test_a_write_that_has_not_read_head_passes_no_rewind_just_after_its_start(after_s):
    with World() as world:
        a, b = await used_checkouts(world)
        world.bucket.inject("hold", client="a")
        writing = a.spawn(a.db.put("r/1", "late"))
        await asyncio.sleep(after_s)
        await b.db.rewind(1)
        world.bucket.heal()
        with pytest.raises(Conflict, match="rewound"):
            await writing


@pytest.mark.parametrize("is_followed", [False, True])
@virtual
async def test_a_write_passes_no_rewind_that_was_sent_before_it_and_landed_after(is_followed):
    with World() as world:
        a, b = await used_checkouts(world)
        world.bucket.inject("unsent", client="a")
        swap = world.bucket.inject("hold", "PUT", "head", client="b")
        rewinding = b.spawn(b.db.rewind(1))
        await swap.reached()
        await asyncio.sleep(8)
        writing = a.spawn(a.db.put("r/1", "late"))
        await asyncio.sleep(0.1)
        world.bucket.heal()
        world.bucket.inject("unsent", client="a")
        await rewinding
        if is_followed:
            await b.db.put("next", 1)
        world.bucket.heal()
        with pytest.raises(Conflict, match="rewound"):
            await writing


@pytest.mark.parametrize("phase_s", [0, 0.3, 0.6, 0.9])
@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("cause", ["rewind", "recover"])
@virtual
async def test_a_write_is_saved_as_soon_as_an_unseen_lineages_maker_has_returned(cause, is_followed, phase_s):
    with World() as world:
        a, b = await used_checkouts(world)
        await b.db.sync()
        await asyncio.sleep(phase_s)
        world.bucket.inject("unsent", client="a")
        if cause == "rewind":
            await b.db.rewind(1)
        else:
            world.bucket.write("head", b"damaged")
            await b.run(aio.recover(b.machine.path, environment=b.env, bucket=b.bucket))
        if is_followed:
            await b.db.put("next", 1)
        world.bucket.heal()
        await a.run(a.db.put("r/1", "new"))


@pytest.mark.parametrize("error_s", [-60, 60])
@pytest.mark.parametrize("machine", "ab")
@virtual
async def test_a_machines_wrong_date_refuses_no_write_after_a_rewind(machine, error_s):
    with World() as world:
        world.machine(machine).clock.wall_error_s = error_s
        a, b = await used_checkouts(world)
        world.bucket.inject("unsent", client="a")
        await b.db.rewind(1)
        await b.db.put("next", 1)
        world.bucket.heal()
        await a.run(a.db.put("r/1", "new"))


@virtual
async def test_a_write_passes_no_rewind_though_the_buckets_date_then_leaps_ahead():
    with World() as world:
        a, b = await used_checkouts(world)
        world.bucket.inject("unsent", client="a")
        writing = a.spawn(a.db.put("r/1", "late"))
        await b.db.rewind(1)
        world.bucket.clock_error_s = 600
        world.bucket.heal()
        with pytest.raises(Conflict, match="rewound"):
            await writing


@virtual
async def test_a_retry_does_not_revive_a_job_that_a_rewind_has_cancelled_meanwhile():
    with World() as world:
        a, b = await world.start("a", max_staleness=0), await world.start("b")
        await a.db.put("first", 1)
        await a.db.commit(put={"order": 1}, submit=[{"name": "ship", "id": "j", "delay": 600}])
        world.bucket.inject("unsent", client="a")
        retrying = a.spawn(a.db.jobs.retry("j"))
        await b.db.rewind(1)
        world.bucket.heal()
        with pytest.raises(Conflict, match="rewound"):
            await retrying


@pytest.mark.parametrize("phase_s", [0, 0.3, 0.6, 0.9])
@pytest.mark.parametrize("witness", ["a", "follower", "newcomer"])
@pytest.mark.parametrize("cause", ["rewind", "recover"])
@virtual
async def test_a_write_is_saved_as_soon_as_anyone_has_seen_the_lineage(cause, witness, phase_s):
    with World() as world:
        late, a = await world.start("late", follow=False), await world.start("a")
        nodes = {"a": a, "follower": await world.start("follower")}
        await late.db.put("k", 1)
        before = await a.db.put("k", 2)
        await asyncio.sleep(phase_s)
        world.bucket.inject("unsent", client="late")
        if cause == "rewind":
            a.spawn(a.db.rewind(1))
        else:
            world.bucket.write("head", b"damaged")
            a.spawn(aio.recover(a.machine.path, environment=a.env, bucket=a.bucket))
        while commit_in_head(world) <= before.commit:
            await asyncio.sleep(0.01)
        node = nodes.get(witness) or await world.start(witness)
        assert (await node.run(node.db.sync())).lineage != before.lineage
        world.bucket.heal()
        await late.run(late.db.put("k", 3))


@pytest.mark.parametrize("call", [lambda db: db.get("k"), lambda db: db.transact(lambda tx: tx.add("n", 1))])
@virtual
async def test_a_short_timeout_outlasts_the_wait_for_a_new_lineage(call):
    with World() as world:
        a, hasty = await world.start("a"), await world.start("b", follow=False, max_staleness=0, timeout=1)
        before = await a.db.put("k", 1)
        a.spawn(a.db.rewind(0))
        while commit_in_head(world) <= before.commit:
            await asyncio.sleep(0.01)
        await hasty.run(call(hasty.db))


@virtual
async def test_nobody_waits_for_an_old_lineage_in_a_busy_log():
    with World() as world:
        a, absent = await world.start("a"), await world.start("b", follow=False)
        await a.db.put("k", 1)
        await a.db.rewind(0)
        for n in range(6):
            await asyncio.sleep(1)
            await a.db.put("k", n)
        async with asyncio.timeout(1):
            await absent.db.sync()
            await world.start("newcomer")


def commit_in_head(world):
    try:
        return HeadBytes(world.bucket.read("head")).header.position.commit
    except Corrupt:
        return 0
