"""A handle tells what became of its one call, however that was interrupted, and whatever else was written."""

import asyncio
import cProfile
import inspect
from contextlib import suppress
from random import Random

import pytest
from support.interrupted_writes import TOGETHER, beside_a_combiner, in_turn
from support.upkeep import cut_off_after_a_swap

from bucketlog import Conflict, InvalidInput, LeaseLost, Outcome, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.api.ordering import ordered
from bucketlog.history import differences
from bucketlog.jobs.ledger import manage
from bucketlog.protocol import documents, names
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


async def shielded(*works):
    await asyncio.shield(asyncio.gather(*(work() for work in works), return_exceptions=True))


async def beside_a_timeout(*works):
    await asyncio.gather(asyncio.wait_for(asyncio.sleep(9), 0.4), shielded(*works))


FORMS = [in_turn, *TOGETHER, shielded, beside_a_timeout]


async def timed_out(work, seconds=0.5):
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(seconds):
            await work
            await asyncio.Future()


async def require_true_answers(db, handles):
    """Each was to add to its own key."""
    outcomes = {key: await handle.settle() for key, handle in handles.items()}
    await asyncio.sleep(60)
    for key, outcome in outcomes.items():
        record = await db.get(key)
        assert (record.value, record.version) == ((1, outcome.commit) if outcome.saved else (None, 0)), key
        assert (await handles[key].settle()).commit == outcome.commit
    return [outcome.saved for outcome in outcomes.values()]


def adding(handles):
    return [lambda key=key: handles[key].add(key) for key in handles]


@pytest.mark.parametrize("fault", [None, "hold", "hold_reply", "unsent"])
@pytest.mark.parametrize("form", FORMS)
@virtual
async def test_a_timeout_around_any_of_asyncios_helpers_leaves_a_true_answer(world, form, fault):
    db = (await world.start("a", max_staleness=0)).db
    if fault:
        world.bucket.inject(fault, "PUT", "head", count=None if fault == "unsent" else 1)
    asyncio.get_running_loop().call_later(20, world.bucket.heal)
    handles = {f"k{n}": db.write() for n in range(3)}
    await timed_out(form(*adding(handles)))
    saved = await require_true_answers(db, handles)
    if fault in (None, "hold_reply"):
        assert saved[0]
    elif form not in (shielded, beside_a_timeout):  # whose writes go on until they are settled
        assert not any(saved)


@pytest.mark.parametrize("seed", range(12))
@virtual
async def test_whenever_posted_writes_are_abandoned_each_answer_is_true(seed):
    rng = Random(seed)
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        a = await beside_a_combiner(world)
        answers = {}
        for turn in range(3):
            fault = rng.choice(["hold", "hold_reply"]), "PUT", rng.choice(["", names.INBOX, "head"])
            held = world.bucket.inject(*fault, client="a", count=rng.randint(1, 4))
            handles = {f"{turn}/{n}": a.db.write() for n in range(3)}
            await timed_out(rng.choice(FORMS)(*adding(handles)), rng.choice([0.001, 0.03, 0.3]) * rng.uniform(0.1, 2))
            for key, handle in handles.items():
                while key not in answers:
                    with suppress(OutcomeUnknown):
                        answers[key] = await handle.settle()
            held.release()
            world.bucket.heal()
        await asyncio.sleep(2)
        assert {it.key: (it.value, it.version) async for it in a.db.scan() if "/" in it.key} == {
            key: (1, outcome.commit) for key, outcome in answers.items() if outcome.saved
        }


@virtual
async def test_a_write_that_began_before_its_shielded_gather_is_stopped(world):
    db = (await world.start("a")).db
    world.bucket.inject("unsent", "PUT")
    task = asyncio.create_task((handle := db.write()).add("n"))
    await asyncio.sleep(1)
    await timed_out(asyncio.shield(asyncio.gather(task, return_exceptions=True)))
    world.bucket.heal()
    assert await require_true_answers(db, {"n": handle}) == [False]
    with pytest.raises(Unavailable, match="Nothing was written"):
        await task


@virtual
async def test_a_write_that_has_returned_is_not_taken_for_a_later_one(world):
    db = (await world.start("a")).db
    await (earlier := asyncio.create_task(db.write().add("earlier")))
    later = db.write()
    await timed_out(in_turn(lambda: asyncio.gather(earlier, asyncio.sleep(60)), lambda: later.add("n")))
    assert await require_true_answers(db, {"n": later}) == [False]


@virtual
async def test_a_handle_makes_one_call_and_none_after_it_is_settled(world):
    db = (await world.start("a")).db
    used, settled = db.write(), db.write()
    saved, not_begun = await used.put("k", 1), settled.add("n")
    assert await settled.settle() == Outcome(False, reason="cancelled")
    for call in used.add("n"), used.jobs.submit("job"), not_begun:
        with pytest.raises(InvalidInput, match="one call"):
            await call
    assert await used.settle() == Outcome(True, saved.commit, saved.lineage)
    assert (await db.sync()).commit == saved.commit


@virtual
async def test_a_transaction_whose_function_is_running_never_commits(world):
    async def slowly(tx):
        await asyncio.sleep(5)
        tx.put("k", 1)

    db = (await world.start("a")).db
    task = asyncio.create_task((handle := db.write()).transact(slowly))
    await asyncio.sleep(1)
    assert await require_true_answers(db, {"k": handle}) == [False]
    with pytest.raises(Unavailable, match="Nothing was written"):
        await task


@virtual
async def test_the_writes_of_a_transactions_own_function_are_not_the_handles(world):
    async def function(tx):
        await db.add("awaited")
        await asyncio.create_task(db.add("in a task"))
        await db.write().add("through another")
        assert not await handle.settle()
        await db.add("afterwards")

    db = (await world.start("a")).db
    await (handle := db.write()).transact(function)
    assert await handle.settle() == Outcome(False, reason="nothing to write")
    assert len(list(await db.scan())) == 4


@virtual
async def test_a_write_whose_task_a_callback_started_is_not_the_handles(world):
    def keys():
        tasks.append(asyncio.create_task(db.add("other")))
        yield "k"

    db, tasks = (await world.start("a")).db, []
    await db.put("k", 1)
    with pytest.raises(Conflict):
        await (handle := db.write()).commit(delete=keys(), at_least={"absent": 1})
    assert await tasks[0] == 1
    assert not await handle.settle()


@virtual
async def test_a_transactions_ticket_is_not_taken_for_its_commit(world):
    async def collide(tx):
        tx.put("n", tx.get("n").version)
        await b.db.put("n", -1)
        if next(runs) == 2:
            await asyncio.Future()

    a, b, runs = await world.start("a"), await world.start("b"), iter(range(9))
    await timed_out((handle := a.db.write()).transact(collide), 20)
    assert [it async for it in a.db.log(system=True) if it.system_changes]
    assert not await handle.settle()


@virtual
async def test_an_outage_leaves_only_a_write_that_was_sent_unknown(world):
    db = (await world.start("a", timeout=5)).db
    returned, refused, unused, sent = (db.write() for _ in range(4))
    await returned.put("k", 1)
    with pytest.raises(Conflict):
        await refused.put("k", 2, if_absent=True)
    with cut_off_after_a_swap(world):
        await timed_out(sent.add("n"))
        assert [(await it.settle()).reason for it in (returned, refused, unused)] == [None, "conflict", "cancelled"]
        with pytest.raises(OutcomeUnknown):
            await sent.settle()
    assert await require_true_answers(db, {"n": sent}) == [True]


@pytest.mark.parametrize("is_leases", [False, True])
@virtual
async def test_once_its_database_is_closed_it_gives_the_id(world, is_leases):
    a, b = await world.start("a"), await world.start("b")
    async with a.db, a.db.lease("deploy") as lease:
        handle = (lease if is_leases else a.db).write()
        world.bucket.inject("hold_reply", "PUT", "head", count=1)
        await timed_out(handle.add("n"), 0.1)
    with pytest.raises(OutcomeUnknown, match="closed") as doubt:
        await handle.settle()
    assert (await b.db.outcome(doubt.value.id)).commit == (await b.db.get("n")).version


@virtual
async def test_a_second_interruption_as_a_lease_ends_hides_nothing(world):
    db = (await world.start("a")).db
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(3), asyncio.timeout(2), db.lease("deploy") as lease:
            world.bucket.inject("hold_reply", "PUT", "head")
            await (handle := lease.write()).add("n")
    world.bucket.heal()
    assert await require_true_answers(db, {"n": handle}) == [True]


@virtual
async def test_a_leases_handle_is_fenced(world):
    db = (await world.start("a")).db
    async with db.lease("deploy") as lease:
        handle = lease.write()
    with pytest.raises(LeaseLost):
        await handle.add("n")
    assert await require_true_answers(db, {"n": handle}) == [False]


@virtual
async def test_a_write_takes_no_step_for_each_task_that_awaits_its_own(world):
    async def write():
        await asyncio.sleep(1)
        with cProfile.Profile() as profile:
            await db.write().add("n")
        calls.append(sum(entry.callcount for entry in profile.getstats()))

    db, calls = (await world.start("a")).db, []
    for waiters in 1, 2000:
        writing = asyncio.create_task(write())
        await asyncio.gather(*(in_turn(lambda task=writing: task) for _ in range(waiters)))
    assert calls[1] < calls[0] + 2000


@pytest.mark.parametrize("way", [lambda task: task, asyncio.shield, asyncio.gather])
@virtual
async def test_a_cancel_that_takes_the_place_of_its_result_hides_nothing(world, way):
    db, caller = (await world.start("a")).db, asyncio.current_task()
    (task := asyncio.create_task((handle := db.write()).add("n"))).add_done_callback(lambda _: caller.cancel())
    with pytest.raises(asyncio.CancelledError):
        await way(task)
    caller.uncancel()
    assert await require_true_answers(db, {"n": handle}) == [True]


ONE_COMMIT = {
    "put": lambda handle: handle.put("k", 2),
    "delete": lambda handle: handle.delete("k"),
    "patch": lambda handle: handle.patch("k", {"a": 1}),
    "delete_prefix": lambda handle: handle.delete_prefix("k"),
    "transact": lambda handle: handle.transact(lambda tx: tx.put("k", 2)),
    "commit": lambda handle: handle.commit(submit=[{"name": "job"}]),
    "submit": lambda handle: handle.jobs.submit("job"),
    "cancel": lambda handle: handle.jobs.cancel("one"),
    "pause": lambda handle: handle.queues.pause("default"),
    "revert": lambda handle: handle.revert(1),
    "rewind": lambda handle: handle.rewind(0),
    "set_poll_budget": lambda handle: handle.set_poll_budget(100),
}


@pytest.mark.parametrize("fault", ["hold", "hold_reply"])
@pytest.mark.parametrize("call", ONE_COMMIT.values(), ids=ONE_COMMIT)
@virtual
async def test_each_kind_of_call_is_settled(world, call, fault):
    db = (await world.start("a")).db
    await db.put("k", 1)
    before = await db.commit(submit=[{"name": "job", "id": "one"}])
    held = world.bucket.inject(fault, "PUT", "head", count=1)
    task = asyncio.create_task(call(handle := db.write()))
    await held.reached()
    task.cancel()
    outcome = await handle.settle()
    held.release()
    await asyncio.sleep(5)
    assert outcome.saved == (fault == "hold_reply")
    assert (await db.sync()).commit == (outcome.commit or before.commit) == before.commit + outcome.saved


IN_STEPS = {
    "delete_prefix": lambda handle: handle.delete_prefix("k/"),
    "revert": lambda handle: handle.revert(1),
    "cancel_many": lambda handle: handle.jobs.cancel_many(name="job"),
}


@pytest.mark.parametrize("ending", ["cancelled", "shielded", "outage", "returned"])
@pytest.mark.parametrize("call", IN_STEPS.values(), ids=IN_STEPS)
@virtual
async def test_one_step_is_not_taken_for_the_whole_call(world, monkeypatch, call, ending):
    db = (await world.start("a", timeout=5)).db
    await db.commit(put={f"k/{n:05}": n for n in range(10_000)})
    await db.snapshot()
    before = await db.commit(submit=[{"name": "job"}] * 5)
    monkeypatch.setattr(documents, "MAX_COMMIT_RECORDS", 9000)
    monkeypatch.setattr(differences, "MAX_COMMIT_RECORDS", 6000)
    monkeypatch.setattr(manage, "_BATCH_JOBS", 3)
    task = asyncio.create_task(call(handle := db.write()))
    if ending == "returned":
        await task
        assert (await handle.settle()).commit == (await db.sync()).commit > before.commit + 1
        return
    await world.bucket.inject("hold_reply", "PUT", "head", count=1).reached()
    if ending != "shielded":
        task.cancel()
    if ending == "outage":
        world.bucket.inject("outage")
    with pytest.raises(Unfinished):
        await handle.settle()
    world.bucket.heal()
    await asyncio.gather(task, return_exceptions=True)
    assert (await db.sync()).commit == before.commit + 1


@virtual
async def test_a_handle_has_every_call_that_takes_a_place_in_the_order_of_writes(world):
    def is_ordered(call):
        return inspect.isfunction(call) and (call.__code__ is mark or is_ordered(getattr(call, "__wrapped__", None)))

    db, mark = (await world.start("a")).db, ordered(print).__code__
    handle, parts = db.write(), ["jobs", "schedules", "queues", "runners"]
    for owner, twin in [(db, handle), *((getattr(db, part), getattr(handle, part)) for part in parts)]:
        calls = [name for name, _ in inspect.getmembers(type(owner), is_ordered) if not name.startswith("_")]
        assert [name for name in calls if not hasattr(twin, name)] == []
