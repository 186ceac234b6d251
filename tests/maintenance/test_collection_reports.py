"""`gc` stays within its lease, says truly what it did, and leaves a trace when it changes the store's setting."""

import asyncio
from contextlib import suppress
from itertools import count

import pytest
from support.noted import noted_on
from support.upkeep import ON_REQUEST, bulk_import, cut_off_after_a_swap, fill, head_of, recover

from bucketlog import Error, LeaseLost, Unavailable, Unfinished
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def with_history_to_drop(world):
    a = await world.start("a", timeout=5)
    await fill(a.db, 30)
    await a.db.snapshot()
    return a


@pytest.mark.parametrize("chore", ["gc", "remember", "snapshot"])
@virtual
async def test_a_holder_that_was_replaced_does_no_upkeep(chore):
    with World(tuning=ON_REQUEST) as world:
        a, b = await with_history_to_drop(world), await world.start("b")
        holding, replaced = asyncio.Event(), asyncio.Event()

        async def tidy_up():
            with suppress(LeaseLost):
                async with a.db.lease("janitor", ttl=6):
                    holding.set()
                    await replaced.wait()
                    await (a.db.snapshot() if chore == "snapshot" else a.db.gc(keep_history=0, remember=chore != "gc"))
                    return "done"

        tidying = a.spawn(tidy_up())
        await holding.wait()
        a.pause()
        async with b.db.lease("janitor", ttl=6, wait=60):
            before = head_of(world).index
            replaced.set()
            a.resume()
            assert await tidying is None
        after = head_of(world).index
        assert (after.snapshots, after.history_s, after.floor) == (before.snapshots, before.history_s, before.floor)


@virtual
async def test_a_lease_that_ends_while_the_collection_is_on_its_way_stops_it():
    with World(tuning=ON_REQUEST) as world:
        a, b = await with_history_to_drop(world), await world.start("b")

        async def tidy_up():
            async with a.db.lease("janitor", ttl=6):
                await a.db.gc(keep_history=0)

        held = world.bucket.inject("hold", "LIST", "lineages/", client="a", count=1)
        tidying = a.spawn(tidy_up())
        await held.reached()
        a.machine.freeze()  # so that by its own clock it still holds the lease
        async with b.db.lease("janitor", ttl=6, wait=60):
            held.release()
            a.machine.thaw()
            with pytest.raises(LeaseLost):
                await tidying
        assert head_of(world).index.snapshots[0].commit == 0


@pytest.mark.parametrize("method", ["LIST", "GET", "PUT", "DELETE"])
@virtual
async def test_wherever_the_bucket_fails_a_collection_says_whether_it_dropped_history(method):
    endings = []
    while "done" not in endings:
        with World(tuning=ON_REQUEST) as world:
            a = await with_history_to_drop(world)
            failing = world.bucket.inject("slow_down", method, skip=len(endings))
            try:
                await a.db.gc(keep_history=0)
                ending, message = "done", "dropped the history before commit 30"
            except Error as error:
                ending, message = type(error).__name__, str(error)
            world.bucket.heal(failing)
            endings.append(ending)
            if ending != "OutcomeUnknown":
                is_dropped = head_of(world).index.snapshots[0].commit == 30
                is_said = "dropped the history before commit 30" in message
                assert is_dropped == is_said or (is_dropped and "may have dropped" in message), message
            assert (await a.db.gc(keep_history=0)).oldest_commit == 30
            await a.db.verify(bucket=True)
            await a.db.close()
    assert len(endings) > 1


@virtual
async def test_a_bucket_that_cannot_be_listed_loses_no_history():
    with World(tuning=ON_REQUEST) as world:
        a = await with_history_to_drop(world)
        world.bucket.inject("slow_down", "LIST")
        with pytest.raises(Unavailable):
            await a.db.gc(keep_history=0, remember=True)
        assert len(await a.db.log()) == 30 and head_of(world).index.history_s == 14 * 86400


@virtual
async def test_a_new_setting_shows_in_the_log_and_the_status_once():
    with World(tuning=ON_REQUEST) as world:
        a, b = await with_history_to_drop(world), await world.start("b")
        for _ in range(2):
            await a.db.gc(keep_history=3 * 86400, remember=True)
        [entry] = await b.db.log(after=30)
        assert (entry.author, entry.message) == ("a", "gc: keep 3d of history from now on, in place of 14d")
        assert (await b.db.status()).bucket.history_s == 3 * 86400


@virtual
async def test_the_log_begins_after_an_import_that_was_dropped():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await a.db.put("before", 1)
        await bulk_import(a.db, {f"i/{n}": n for n in range(50)})
        await a.db.put("between", 1)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        await a.db.put("after", 1)
        assert [entry.commit for entry in await a.db.log(oldest_first=True)] == [4, 5]  # the first is gc's
        assert [entry.commit for entry in await a.db.log()] == [5, 4]


@pytest.mark.parametrize("keep_s", [0, 365 * 86400])
@virtual
async def test_no_unknown_step_is_taken_for_the_whole_collection(keep_s):
    for step in count():
        with World(tuning=ON_REQUEST) as world:
            a = await with_history_to_drop(world)
            try:
                with cut_off_after_a_swap(world, skip=step):
                    await a.db.gc(keep_history=keep_s, remember=True)
                break
            except Unfinished as error:
                assert "may or may not be saved" in str(error) and len(noted_on(error)) == step + 1
            assert (await a.db.gc(keep_history=keep_s, remember=True)).oldest_commit == (0 if keep_s else 30)
            assert head_of(world).index.history_s == keep_s
            await a.db.close()
    assert step >= 3


@pytest.mark.parametrize("is_taken_back", [False, True])
@pytest.mark.parametrize("step", range(3))
@virtual
async def test_a_recovery_does_not_finish_an_interrupted_shortening_of_the_history(step, is_taken_back):
    with World(tuning=ON_REQUEST) as world:
        a = await with_history_to_drop(world)
        with pytest.raises(Unfinished), cut_off_after_a_swap(world, skip=step):
            await a.db.gc(keep_history=0, remember=True)
        await (a.db.gc(keep_history=14 * 86400, remember=True) if is_taken_back else a.db.sync())
        await a.db.close()
        history_s = head_of(world).index.history_s
        world.bucket.delete("head")
        await recover(a)
        assert head_of(world).index.history_s >= history_s


@pytest.mark.parametrize(("keep_s", "said"), [(50, ["gc: delete what a recovery left behind"]), (2000, [])])
@virtual
async def test_a_shorter_history_that_gives_up_a_recoverys_remains_leaves_a_commit(keep_s, said):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await fill(a.db, 3)
        world.bucket.delete("head")
        await recover(a)
        recovered = await a.db.sync()
        await asyncio.sleep(100)
        await a.db.gc(keep_history=keep_s)
        assert [commit.message async for commit in a.db.log(after=recovered.commit)] == said
