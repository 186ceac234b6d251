"""The writes that one database has under way are decided in the order of their calls, and share rounds."""

import asyncio
from random import Random

import msgspec
import pytest
from msgspec.structs import replace
from support.busy_transactions import repeat
from support.interrupted_writes import in_own_line
from support.lagging_writers import beside_two_writers, burst, narrow_uplink, put_behind_a_slow_post
from support.proposals import INDEX, START, Records, proposed

from bucketlog import Conflict, Error, Unavailable
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.proposals import Post, Request
from bucketlog.protocol.records import Writes
from bucketlog.writer.call.pending import PendingWrites
from bucketlog.writer.policy.waiting_room import WaitingRoom
from bucketlog.writer.round.right_of_way import Claimed
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

LARGE = Random(0).randbytes(50_000).hex()
WRITES = {
    "small": lambda db: db.put("a/k", 1),
    "hefty": lambda db: db.put("a/k", LARGE[:20_000]),
    "large": lambda db: db.put("a/k", LARGE),
    "many keys": lambda db: db.commit(put={"a/k": 1} | {f"b/{n}": n for n in range(2500)}),
    "prefix in a commit": lambda db: db.commit(delete_prefix=["a/"], put={"other": 1}),
    "prefix": lambda db: db.delete_prefix("a"),
}


def attachments_of(node):
    return f"lineages/{node.db._checkout.local.view().position.lineage.hex()}/attachments/"


@pytest.fixture
def world():
    with World() as world:
        yield world


@pytest.mark.parametrize("later", ["small", "large", "many keys", "prefix in a commit"])
@pytest.mark.parametrize("earlier", WRITES)
@virtual
async def test_no_kind_of_write_overtakes_a_slow_one(world, earlier, later):
    laptop = await beside_two_writers(world)
    await laptop.run(WRITES["hefty"](laptop.db))
    slow = world.bucket.inject("latency", "PUT", client="laptop", seconds=0.8)
    first = laptop.spawn(WRITES[earlier](laptop.db))
    await asyncio.sleep(0.2)
    world.bucket.heal(slow)
    second = await laptop.run(WRITES[later](laptop.db))
    assert (await first).commit < second.commit


@pytest.mark.parametrize("earlier", WRITES)
@virtual
async def test_gathered_writes_of_a_key_land_in_order(world, earlier):
    db = (await world.start("laptop")).db
    await WRITES["hefty"](db)
    first, second = await asyncio.gather(WRITES[earlier](db), db.put("a/k", "last"))
    assert first.commit < second.commit
    assert (await db.get("a/k")).value == "last"


@virtual
async def test_a_small_write_waits_for_a_large_one_of_another_key(world):
    db = (await world.start("laptop")).db
    data, done = await asyncio.gather(db.put("data", LARGE), db.put("done", True))
    assert data.commit < done.commit


@virtual
async def test_a_put_does_not_overtake_a_slow_post_of_another_key(world):
    first, second = await put_behind_a_slow_post(world, "data", "done")
    assert first.commit < second.commit


@virtual
async def test_the_order_outlasts_a_write_that_is_cancelled_as_it_waits(world):
    db = (await world.start("laptop")).db
    world.bucket.inject("latency", "PUT", "lineages/", seconds=2)
    first, second, third = (asyncio.create_task(db.put("k", value)) for value in (LARGE, 1, 2))
    await asyncio.sleep(0.01)
    assert second.cancel()
    assert (await first).commit < (await third).commit


@virtual
async def test_the_order_outlasts_a_write_that_is_cancelled_just_as_a_round_is_made(world, monkeypatch):
    """Its task has not yet heard, and it has no id that the next could name."""
    db, ready = (await world.start("laptop", follow=False)).db, PendingWrites.ready
    await db.put("k", 0)
    await asyncio.sleep(10)
    world.bucket.inject("latency", "GET", seconds=1)
    handle = db.write()
    refused = asyncio.create_task(handle.put("other", 1))
    first, second, third = (asyncio.create_task(db.put("k", value)) for value in (1, 2, 3))
    await asyncio.sleep(0.5)
    await handle.settle()  # so that the first is held while that call ends

    def cancel_and_ready(self, at):
        second.cancel()
        return ready(self, at)

    monkeypatch.setattr(PendingWrites, "ready", cancel_and_ready)
    assert (await first).commit < (await third).commit
    assert second.cancelled() and isinstance(refused.exception(), Unavailable)


@virtual
async def test_small_writes_of_a_key_share_rounds_though_most_are_refused(world):
    db = (await world.start("laptop")).db
    began_at, stock = true_time(), db.commit(put={"n": 10, "large": LARGE})
    ends = await asyncio.gather(stock, *(db.add("n", -1, at_least=0) for _ in range(300)), return_exceptions=True)
    assert ends[1:11] == list(reversed(range(10)))
    assert all(isinstance(end, Conflict) for end in ends[11:])
    assert true_time() - began_at < 3


@virtual
async def test_refused_writes_under_different_leases_share_rounds(world):
    async def claim(db, n):
        async with db.lease(f"l{n}") as lease:
            await all_held.wait()
            calls.append(call := asyncio.create_task(lease.put(f"k{len(calls) // 2}", n, if_absent=True)))
            began_at = true_time()
            await asyncio.wait([call])
            return true_time() - began_at

    laptop, all_held, calls = await beside_two_writers(world), asyncio.Barrier(60), []
    world.bucket.inject("latency", "PUT", client="laptop", seconds=0.2)
    assert max(await asyncio.gather(*(laptop.spawn(claim(laptop.db, n)) for n in range(60)))) < 3
    assert [isinstance(call.exception(), Conflict) for call in calls] == [False, True] * 30


@virtual
async def test_in_an_outage_the_timeouts_of_a_line_do_not_add_up(world):
    db = (await world.start("laptop", timeout=10)).db
    world.bucket.inject("unsent", "PUT")
    began_at = true_time()
    ends = await asyncio.gather(*(db.put("k", LARGE) for _ in range(10)), return_exceptions=True)
    assert all(isinstance(end, Unavailable) for end in ends)
    assert true_time() - began_at < 21


@virtual
async def test_a_put_does_not_overtake_a_commit_that_is_put_off_for_another_key(world):
    node = await world.start("laptop")
    db, checkout = node.db, node.db._checkout
    claim = Claimed(b"x", b"y", checkout.client.clock.fine_time() + 3)
    await db.put("k", 0)
    await checkout.commit(Request(Writes([claim.key], [msgspec.json.encode(claim)])))
    first, second, free = await asyncio.gather(db.commit(put={"x": 1, "k": 1}), db.put("k", 2), db.put("free", 1))
    assert first.commit < second.commit < free.commit


@pytest.mark.parametrize("small_share", [0, 0.8])
@virtual
async def test_large_values_of_a_hot_key_share_rounds(world, small_share):
    laptop, random = await beside_two_writers(world), Random(1)
    began_at, values = true_time(), [n if random.random() < small_share else f"{n}{LARGE}" for n in range(50)]
    ends = await asyncio.gather(*(laptop.spawn(laptop.db.put("k", value)) for value in values))
    assert [end.commit for end in ends] == sorted(end.commit for end in ends)
    assert true_time() - began_at < 3


@virtual
async def test_a_line_that_moves_may_take_longer_than_the_timeout(world):
    db = (await world.start("laptop", timeout=5)).db
    world.bucket.inject("latency", "PUT", seconds=0.2)
    began_at = true_time()
    ends = await asyncio.gather(*(db.set_poll_budget(100 + n) for n in range(60)), db.put("k", 1))
    assert [end.commit for end in ends] == sorted(end.commit for end in ends)
    assert true_time() - began_at > 10


@virtual
async def test_more_writes_than_may_be_under_way_wait_behind_large_ones(world):
    db = (await world.start("laptop")).db
    large = [WRITES["many keys"](db) for _ in range(6)]
    ends = await asyncio.gather(*large, *(db.put("a/k", n) for n in range(2100)))
    assert [end.commit for end in ends] == sorted(end.commit for end in ends)


@virtual
async def test_closing_ends_the_writes_that_wait(world):
    db = (await world.start("laptop")).db
    world.bucket.inject("hang", "PUT")
    writes = [asyncio.create_task(WRITES[kind](db)) for kind in ("prefix", "small", "prefix in a commit", "small")]
    await asyncio.sleep(1)
    await db.close()
    ended, _ = await asyncio.wait(writes, timeout=1)
    assert [isinstance(write.exception(), Error) for write in ended] == [True] * 4


@pytest.mark.parametrize("shared", [{"add": {"n": 1}}, {"add": {"n": 1}, "at_most": {"n": 500}}, {"put": {"n": 1}}])
@virtual
async def test_commits_of_different_prefixes_that_change_one_key_share_rounds(world, shared):
    db, began_at = (await world.start("laptop")).db, true_time()
    await asyncio.gather(*(db.commit(delete_prefix=[f"p/{n}/"], **shared) for n in range(200)), db.add("n"))
    assert true_time() - began_at < 3
    assert (await db.get("n")).value == (2 if "put" in shared else 201)


@virtual
async def test_commits_that_replace_one_prefix_share_rounds(world):
    db, began_at = (await world.start("laptop")).db, true_time()
    ends = await asyncio.gather(*(db.commit(delete_prefix=["a/"], put={f"a/{n}": n}) for n in range(60)))
    assert [end.deleted for end in ends] == [0] + [1] * 59
    assert true_time() - began_at < 3


@virtual
async def test_unrelated_writes_do_not_keep_a_failing_line_waiting(world):
    laptop = await world.start("laptop", timeout=5)
    world.bucket.inject("unsent", "PUT", attachments_of(laptop))
    repeat(laptop, lambda db, n: db.put("tick", n), 1)
    began_at, commits = true_time(), [laptop.db.commit(delete_prefix=["k"], put={"k": LARGE}) for _ in range(10)]
    ends = await asyncio.gather(*map(laptop.spawn, commits), return_exceptions=True)
    assert all(isinstance(end, Unavailable) for end in ends)
    assert true_time() - began_at < 16


@virtual
async def test_a_conflict_is_judged_after_the_writes_ahead_and_fails_no_other(world):
    laptop = await beside_two_writers(world)
    db = laptop.db
    calls = db.put("k", LARGE), db.put("k", 1, if_absent=True), db.delete("k"), db.put("k", 2, if_absent=True)
    ends = await asyncio.gather(*map(laptop.spawn, calls), return_exceptions=True)
    assert [isinstance(end, Conflict) for end in ends] == [False, True, False, False]


@virtual
async def test_writes_that_go_again_after_an_unseen_rewind_keep_their_order_and_share_rounds(world):
    teammate = await world.start("teammate")
    saved = await teammate.db.put("k", 0)
    laptop = await world.start("laptop", follow=False)
    await teammate.db.put("other", 1)
    await teammate.db.rewind(saved.commit)
    await asyncio.sleep(1200)
    db, began_at = laptop.db, true_time()
    calls = db.delete("k"), db.put("k", 0, if_absent=True), *(db.add("k") for _ in range(100))
    assert (await asyncio.gather(*map(laptop.spawn, calls)))[2:] == list(range(1, 101))
    assert true_time() - began_at < 3


@virtual
async def test_a_write_behind_its_own_rewind_lands_after_it(world):
    db = (await world.start("laptop")).db
    saved = await db.put("k", 0)
    await asyncio.gather(db.put("k", 100), db.rewind(saved.commit), db.add("k"))
    assert (await db.get("k")).value == 1


@virtual
async def test_a_deletion_in_steps_holds_up_later_writes(world, monkeypatch):
    db, steps = (await world.start("laptop")).db, []
    await db.commit(put={f"a/{n}": n for n in range(5000)})
    monkeypatch.setattr("bucketlog.protocol.documents.MAX_COMMIT_RECORDS", 3000)
    await asyncio.gather(db.put("a/early", LARGE), db.delete_prefix("a/", on_step=steps.append), db.put("a/late", 1))
    assert steps and [record.key for record in await db.scan("a/")] == ["a/late"]


@virtual
async def test_a_transaction_sees_earlier_calls_and_holds_up_none_while_its_function_runs(world):
    async def double(tx):
        tx.put("k", 2 * tx.get("k").value[0])
        await db.put("from inside", 1)
        await later

    db = (await world.start("laptop")).db
    first, doubling = asyncio.create_task(db.put("k", [21, LARGE])), asyncio.create_task(db.transact(double))
    later = asyncio.create_task(db.put("later", 1))
    assert (await first).commit < (await later).commit < (await doubling).commit
    assert (await db.get("k")).value == 42


@virtual
async def test_calls_for_jobs_keep_their_order_and_share_rounds(world):
    db, began_at = (await world.start("laptop")).db, true_time()
    jobs, ids = db.jobs, [f"j{n}" for n in range(100)]
    await asyncio.gather(*(jobs.submit("job", id) for id in ids))
    again = await asyncio.gather(*(jobs.submit("job", id) for id in ids), *map(jobs.cancel, ids))
    assert [job.state for job in again] == ["pending"] * 100 + ["cancelled"] * 100
    assert true_time() - began_at < 3
    calls = jobs.submit("job", "a"), jobs.submit("job", "b", after=["a"]), jobs.delete("j0"), jobs.submit("job", "j0")
    *_, resubmitted, done = await asyncio.gather(*calls, db.put("done", 1))
    assert resubmitted.created and done.commit == (await db.sync()).commit


@virtual
async def test_a_commit_that_plans_its_jobs_again_after_a_conflict_keeps_its_place(world):
    rival, db = (await world.start("rival")).db, (await world.start("laptop", follow=False)).db
    await db.put("first", 1)
    await rival.jobs.submit("job", "a")
    calls = db.put("before", 1), db.commit(put={"k": 1}, submit=[{"name": "job", "id": "a"}]), db.put("k", 2)
    await asyncio.gather(*calls)
    assert (await db.get("k")).value == 2


@pytest.mark.parametrize("has_rival", [False, True])
@pytest.mark.parametrize("is_in_commit", [False, True])
@virtual
async def test_submissions_whose_ids_are_taken_meanwhile_share_rounds(world, is_in_commit, has_rival):
    def submit(db, n):
        job = {"name": "job", "id": f"j{n * has_rival}"}
        return db.commit(put={"last": n}, submit=[job]) if is_in_commit else db.jobs.submit(**job)

    laptop, rival = await beside_two_writers(world), await world.start("rival")
    world.bucket.inject("latency", "PUT", client="laptop", seconds=0.2)
    began_at, calls = true_time(), [laptop.spawn(submit(laptop.db, n)) for n in range(100)]
    await asyncio.gather(*(rival.spawn(rival.db.jobs.submit("job", f"j{n}")) for n in range(100 * has_rival)))
    ends = await asyncio.gather(*calls)
    assert true_time() - began_at < 3
    if is_in_commit:
        assert [end.commit for end in ends] == sorted(end.commit for end in ends)
    else:
        assert [end.created for end in ends] == [not has_rival] + [False] * 99


HALF_IN_VAIN = {
    "repeated": lambda db, n: db.jobs.submit("job", f"new{n // 2}"),
    "held already": lambda db, n: db.jobs.submit("job", f"j{n}"),
    "refused": lambda db, n: db.commit(put={f"k{n // 2}": n}, expect={f"k{n // 2}": 0}, submit=[{"name": "job"}]),
}


@pytest.mark.parametrize("calls", HALF_IN_VAIN)
@virtual
async def test_submissions_share_rounds_though_every_other_writes_nothing(world, calls):
    db = (laptop := await beside_two_writers(world)).db
    await laptop.run(db.commit(submit=[{"name": "job", "id": f"j{n}"} for n in range(1, 100, 2)]))
    world.bucket.inject("latency", "PUT", client="laptop", seconds=0.2)
    began_at, tasks = true_time(), [laptop.spawn(HALF_IN_VAIN[calls](db, n)) for n in range(100)]
    ends = await asyncio.gather(*tasks, return_exceptions=True)
    assert true_time() - began_at < 3
    assert [not isinstance(end, Conflict) and getattr(end, "created", True) for end in ends] == [True, False] * 50


@pytest.mark.parametrize("is_followed", [False, True])
@virtual
async def test_a_submission_whose_rival_is_deleted_goes_again_only_if_no_write_has_followed_it(world, is_followed):
    laptop, rival = await beside_two_writers(world), await world.start("rival")
    held = world.bucket.inject("hold", "PUT", client="laptop")
    submission = laptop.spawn(laptop.db.jobs.submit("job", "a"))
    later = [laptop.spawn(laptop.db.put("submitted", True))] if is_followed else []
    await asyncio.sleep(0.2)
    await rival.run(rival.db.jobs.submit("job", "a"))
    deaf = world.bucket.inject("outage", "GET", client="laptop")
    world.bucket.heal(held)
    await asyncio.sleep(1)
    await rival.run(rival.db.jobs.cancel("a"))
    await rival.run(rival.db.jobs.delete("a"))
    world.bucket.heal(deaf)
    [end] = await asyncio.gather(submission, return_exceptions=True)
    await asyncio.gather(*later)
    assert isinstance(end, Unavailable) if is_followed else end.created
    await rival.run(rival.db.sync())
    assert (await rival.run(rival.db.jobs.show("a")) is None) == is_followed


@pytest.mark.parametrize("has_own_line", [False, True])
@virtual
async def test_only_a_put_in_its_line_waits_for_the_combiner_to_read_a_value(world, has_own_line):
    laptop = await beside_two_writers(world)
    for name in "ab":
        world.bucket.inject("latency", "GET", attachments_of(laptop), client=name, seconds=12)
    large, worst_s = laptop.spawn(laptop.db.put("large", LARGE)), 0.0
    while not large.done():
        began_at, put = true_time(), laptop.db.put("small", 1)
        await laptop.run(in_own_line(laptop.db, put) if has_own_line else put)
        worst_s = max(worst_s, true_time() - began_at)
    await large
    assert (worst_s < 3) == has_own_line


@virtual
async def test_a_put_in_its_own_line_does_not_wait_for_the_whole_of_an_earlier_burst(world):
    laptop = await beside_two_writers(world)
    narrow_uplink(laptop)
    puts = burst(world, laptop, 600)
    await asyncio.sleep(2)
    began_at = true_time()
    await laptop.run(in_own_line(laptop.db, laptop.db.put("small", 1)))
    took_s = true_time() - began_at
    await asyncio.gather(*puts)
    assert took_s < 8


@virtual
async def test_a_line_of_its_own_keeps_its_tasks_in_order_and_leaves_other_databases_alone(world):
    db, other = (await world.start("laptop")).db, (await world.start("other")).db
    outer = asyncio.create_task(other.put("outer", LARGE))
    with db.line():
        calls = [asyncio.create_task(call) for call in (db.put("data", LARGE), db.put("done", 1), other.put("k", 1))]
    free = await db.put("free", 1)
    data, done, inner = await asyncio.gather(*calls)
    assert free.commit < data.commit < done.commit and (await outer).commit < inner.commit


@virtual
async def test_each_job_has_its_own_line(world):
    async def job(_):
        commits.extend(saved.commit for saved in await asyncio.gather(db.put("a", 1), db.put("b", 1)))

    laptop, commits = await world.start("laptop"), []
    await (db := laptop.db).jobs.submit("job")
    slow = world.bucket.inject("hold", "PUT", attachments_of(laptop))
    large = laptop.spawn(db.put("large", LARGE))
    await laptop.run(db.work({"job": job}, until_idle=True))
    world.bucket.heal(slow)
    assert commits[0] < commits[1] < (await large).commit


def linked(first, **terms):
    return replace(proposed(build_request({"b": 1}), first.id[-1] + 1), follows=first.id, **terms)


@pytest.mark.parametrize("needs_commit", [False, True])
@pytest.mark.parametrize("ending", ["committed", "refused", "cancelled"])
def test_the_judge_decides_a_proposal_only_after_the_last_verdict_that_it_follows(ending, needs_commit):
    first = proposed(build_request({"a": 1}, expect={"a": 7 * (ending == "refused")}), 1)
    first = replace(first, request=None) if ending == "cancelled" else first
    second = linked(first, needs_commit=needs_commit)
    decided = [second.id] if ending == "committed" or (ending == "refused" and not needs_commit) else []

    def built(proposals, *frames):
        at = frames[-1].position(START.store_id) if frames else START
        return Judge(Records(), at).build(proposals, RecentRounds.of(list(frames), at), INDEX, {})[0]

    assert built([second]).ids == [] and built([second, first]).ids == [first.id]
    assert built([first, second]).ids == [first.id, *decided]
    assert built([second], built([first]).frame(START, 0.0)).ids == decided


def test_the_waiting_room_puts_a_line_in_order_and_counts_none_that_is_blocked():
    first = proposed(build_request({"a": 1}), 1)
    third, room = linked(second := linked(first)), WaitingRoom()
    for entry, offered in (third, []), (second, []), (first, [first, second, third]):
        room.admit(Post(b"writer", 60, [entry]), now=0)
        room.prune(RecentRounds(START), 0)
        assert (room.proposals(), len(room)) == (offered, len(offered))


def test_a_late_post_does_not_undo_a_cancellation():
    cancellation, room = replace(write := proposed(build_request({"a": 1}), 1), request=None), WaitingRoom()
    for entry in cancellation, write:
        room.admit(Post(b"writer", 60, [entry]), now=0)
    assert room.proposals() == [cancellation]
