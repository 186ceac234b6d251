"""Writers offer more than the log takes. A crowd's share of posts is made small, so that a few writes are enough."""

import asyncio
from collections import Counter
from contextlib import nullcontext

import pytest

from bucketlog import Unavailable
from bucketlog.writer import commit
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.machine import Machine
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World

TIMEOUT_S = 6


@pytest.fixture
def world():
    with World(1, bucket=VirtualBucket(1, profile="s3")) as world:
        yield world


@pytest.fixture
def few_posts(monkeypatch):
    monkeypatch.setattr(timing, "_BACKLOG", 12)


async def posting_writer(world):
    """Beside a combiner, which has a line of writes that never ends."""

    async def keep_writing():
        while True:
            await combiner.db.put("busy", 1)

    combiner = await world.start("combiner")
    combiner.spawn(keep_writing())
    world.bucket.distances_s["writer"] = 0.04
    return await world.start("writer", timeout=TIMEOUT_S)


async def offer(db, per_s, seconds, *, in_one_line=False):
    """Each write's outcome, start and end."""

    async def put(key):
        called_at = true_time()
        try:
            with nullcontext() if in_one_line else db.line():
                await db.put(key, 1)
        except Unavailable as error:
            return "refused" if "more writes" in str(error) else "timed out", called_at, true_time()
        return "saved", called_at, true_time()

    tasks = []
    for number in range(per_s * seconds):
        tasks.append(asyncio.create_task(put(f"k/{number}")))
        await asyncio.sleep(1 / per_s)
    return await asyncio.gather(*tasks)


@virtual
async def test_the_log_keeps_its_rate_and_the_rest_are_refused_at_once(world, few_posts):
    writer = await posting_writer(world)
    start = true_time()
    ends = await writer.run(offer(writer.db, 30, 40))
    saved = Counter(int(end - start) // 4 for outcome, _, end in ends if outcome == "saved")
    assert sum(saved[span] for span in range(5, 10)) / 5 >= 0.9 * saved[0]
    later = Counter(outcome for outcome, called_at, _ in ends if called_at > start + 10)
    assert later["refused"] > later["saved"] > 10 * later["timed out"]
    assert all(end - called_at < 0.01 for outcome, called_at, end in ends if outcome == "refused")
    assert len([_ async for _ in writer.db.scan("k/")]) == saved.total()


@virtual
async def test_one_line_waits_for_as_long_as_it_moves(world, few_posts):
    writer = await posting_writer(world)
    ends = await writer.run(offer(writer.db, 30, 15, in_one_line=True))
    assert {outcome for outcome, _, _ in ends} == {"saved"}
    assert max(end - called_at for _, called_at, end in ends) > 2 * TIMEOUT_S


@virtual
async def test_an_overloaded_process_still_takes_a_lease_and_writes_under_it(world, few_posts):
    writer = await posting_writer(world)
    offering = writer.spawn(offer(writer.db, 30, 20))
    await asyncio.sleep(10)

    async def work():
        async with writer.db.lease("x") as lease:
            await lease.put("under", 1)

    await writer.run(work())
    assert "refused" in {outcome for outcome, _, _ in await offering}


@virtual
async def test_nothing_is_refused_for_an_outage_that_it_can_sit_out(world, few_posts):
    writer = await posting_writer(world)
    offering = writer.spawn(offer(writer.db, 3, 20))
    await asyncio.sleep(5)
    world.bucket.inject("outage")
    await asyncio.sleep(3)
    world.bucket.heal()
    assert "refused" not in {outcome for outcome, _, _ in await offering}


@virtual
async def test_a_busy_process_does_not_look_over_its_writes_for_each_new_one(world, monkeypatch):
    writer, looked_at, step = await posting_writer(world), [], Machine.step
    monkeypatch.setattr(Machine, "step", lambda *args: looked_at.append(len(args[1].writes)) or step(*args))
    ends = await writer.run(offer(writer.db, 1000, 2, in_one_line=True))
    assert sum(looked_at) / len(ends) < 60


@pytest.mark.parametrize("seed", range(6))
@virtual
async def test_a_line_that_outruns_its_rings_is_not_shut_out_by_a_racer(seed):
    """The racer hears only of posts that follow one whose ring was overwritten."""
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        writer = await posting_writer(world)
        ends = await writer.run(offer(writer.db, 100, 4, in_one_line=True))
        assert max(end - called_at for _, called_at, end in ends) < 1.6


@virtual
async def test_nothing_is_refused_for_writes_that_wait_for_room(world, few_posts, monkeypatch):
    """Their timeouts have not begun."""
    monkeypatch.setattr(commit, "_MOST_UNDER_WAY", 8)
    writer = await posting_writer(world)
    ends = await writer.run(offer(writer.db, 30, 10))
    assert {outcome for outcome, _, _ in ends} == {"saved"}
    assert max(end - called_at for _, called_at, end in ends) > TIMEOUT_S


@virtual
async def test_an_overloaded_process_still_publishes_a_snapshot(world, few_posts):
    writer = await posting_writer(world)
    offering = writer.spawn(offer(writer.db, 30, 40))
    for _ in range(3):
        await asyncio.sleep(8)
        await writer.run(writer.db.snapshot())
    assert "refused" in {outcome for outcome, _, _ in await offering}
