"""However a write ends, its caller can learn the truth, and its later writes stay behind it."""

import asyncio

import pytest
from support.noted import noted_on

import bucketlog
from bucketlog import HistoryGone, InvalidInput, OutcomeUnknown, Unavailable, aio
from bucketlog.protocol import names
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


async def under_a_combiner(world):
    """A checkout whose writes go through the inbox, since others keep a combiner busy."""
    others = [await world.start(f"m{n}") for n in range(8)]
    node = await world.start("a", timeout=5)

    async def write(db):
        while True:
            await db.commit(add={"n": 1})

    for other in others:
        other.spawn(write(other.db))
    await asyncio.sleep(2)
    assert any(other.db.is_combining for other in others)
    return node


async def values_of(node, key):
    return [commit.changes[0].value async for commit in node.db.log(key=key, oldest_first=True)]


@pytest.mark.parametrize("ending", ["cancelled", "unknown", "its process closed", "its process was killed"])
@virtual
async def test_an_abandoned_write_never_lands_after_its_callers_next(ending):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        a = await under_a_combiner(world)
        held = world.bucket.inject("hold", "PUT", names.INBOX, client="a", count=2)  # its post and its ring
        old = a.spawn(a.db.put("k", "old"))
        await held.reached(2)
        if ending == "cancelled":
            old.cancel()
        elif ending == "unknown":
            failing = world.bucket.inject("outage", client="a")
            await asyncio.wait([old])
            world.bucket.heal(failing)
        else:
            a.crash() if "killed" in ending else await a.db.close()
            a = await world.start("a")
        if "killed" not in ending:
            await asyncio.wait([old])
            assert old.cancelled() or isinstance(old.exception(), OutcomeUnknown)
        await a.db.put("k", "new")
        held.release()
        await asyncio.sleep(5)
        assert await values_of(a, "k") == ["new"]


@pytest.mark.parametrize("is_killed", [False, True])
@virtual
async def test_another_process_of_the_checkout_settles_writes_under_way_only_once_theirs_is_dead(is_killed):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        a = await under_a_combiner(world)
        held = world.bucket.inject("hold", "PUT", names.INBOX, client="a")
        for n in range(5):
            a.spawn(a.db.put(f"k/{n}", n))
        await held.reached(2)
        a.crash() if is_killed else a.pause()
        next = await world.start("a")
        await next.db.put("other", 1)
        held.release()
        await asyncio.sleep(5)
        assert len([record async for record in next.db.scan("k/")]) == (0 if is_killed else 5)
        await next.db.close()
        assert len(list((a.machine.path / ".bucketlog" / "sending").iterdir())) == (0 if is_killed else 1)


@virtual
async def test_a_write_waits_for_an_earlier_one_that_cannot_be_settled_yet():
    with World() as world:
        a = await world.start("a", timeout=5)
        world.bucket.inject("hang", "PUT", "head")
        with pytest.raises(OutcomeUnknown):
            await a.db.put("k", "old")
        with pytest.raises(Unavailable, match="Nothing was written"):
            await a.db.put("k", "new")
        world.bucket.heal()
        await a.db.put("k", "newest")
        assert await values_of(a, "k") == ["newest"]
        assert not (a.machine.path / ".bucketlog" / "doubts").exists()


@pytest.mark.parametrize(("fault", "is_saved"), [("hold", False), ("hold_reply", True)])
@pytest.mark.parametrize("write", ["put", "rewind"])
@virtual
async def test_a_timeout_names_the_write_that_it_cut_short(write, fault, is_saved):
    with World() as world:
        a = await world.start("a")
        await a.db.put("k", 1)
        held = world.bucket.inject(fault, "PUT", "head", count=1)
        with pytest.raises(TimeoutError) as timed_out:
            async with asyncio.timeout(1):
                await (a.db.put("k", 2) if write == "put" else a.db.rewind(0))
        [id] = noted_on(timed_out.value)
        await asyncio.sleep(5)  # it is withdrawn unasked, once its own request has timed out
        held.release()
        await asyncio.sleep(1)
        assert (await a.db.outcome(id)).saved == is_saved
        assert ((await a.db.get("k")).value != 1) == is_saved


@virtual
async def test_a_write_that_was_cancelled_before_it_was_sent_names_nothing():
    with World() as world:
        a = await world.start("a", follow=False)
        world.bucket.inject("hang", "GET", "head", count=1)
        with pytest.raises(TimeoutError) as timed_out:
            async with asyncio.timeout(1):
                await a.db.put("k", 1)
        assert noted_on(timed_out.value) == []
        await asyncio.sleep(10)
        assert (await a.db.sync()).commit == 0


@virtual
async def test_a_cancelled_transaction_does_not_name_its_queue_ticket():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        runs = 0

        async def collide(tx):
            nonlocal runs
            tx.put("n", tx.get("n").version)
            await b.db.put("n", -1)
            await asyncio.sleep(0.1)
            if (runs := runs + 1) == 2:  # this try is refused without a swap, so the next is the ticket's
                world.bucket.inject("hold_reply", "PUT", "head", client="a", count=1)

        with pytest.raises(TimeoutError) as timed_out:
            async with asyncio.timeout(1):
                await a.db.transact(collide)
        [[removal], [ticket]] = [it.system_changes async for it in a.db.log(system=True) if it.system_changes]
        assert ticket.key == removal.key and ticket.key.startswith("turns/")
        assert removal.deleted and not ticket.deleted
        assert noted_on(timed_out.value) == []


@virtual
async def test_outcome_is_final_after_a_recovery():
    with World() as world:
        a = await world.start("a", timeout=5)
        await a.db.put("k", 1)
        world.bucket.inject("hang", "PUT", "head")
        with pytest.raises(OutcomeUnknown) as unknown:
            await a.db.put("k", 2)
        world.bucket.heal()
        world.bucket.delete("head")
        await aio.recover(a.machine.path, environment=a.env, bucket=a.bucket)
        assert not (await a.db.outcome(unknown.value.id)).saved


@virtual
async def test_outcome_does_not_say_to_ask_again_once_the_history_is_gone():
    with World() as world:
        a, b = await world.start("a", timeout=5), await world.start("b")
        world.bucket.inject("hang", "PUT", "head")
        with pytest.raises(OutcomeUnknown) as unknown:
            await a.db.put("k", 1)
        world.bucket.heal()
        await b.db.put("k", 2)
        world.bucket.delete("head")
        await aio.recover(b.machine.path, environment=b.env, bucket=b.bucket)
        with pytest.raises(HistoryGone, match="asking again will not help"):
            await (await world.start("c")).db.outcome(unknown.value.id)


def test_the_blocking_transact_runs_an_async_function_and_gives_its_value(url, tmp_path):
    async def move(tx):
        await asyncio.sleep(0)
        tx.put("k", 1)
        return "moved"

    def generator(tx):
        yield tx.put("k", 2)

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        done = db.transact(move)
        assert (done.commit, done.value, done.read_at, db.get("k").value) == (1, "moved", 0, 1)
        with pytest.raises(InvalidInput, match="generator"):
            db.transact(generator)
        read = db.transact(lambda tx: tx.get("k").value)
        assert (read.commit, read.value, read.read_at) == (None, 1, 1)
