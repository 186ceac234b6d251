"""The store's budget is spent on machines, and its owner can set it. Time here is virtual."""

import asyncio
from random import Random

import pytest

from bucketlog import InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.maintenance.census import counted, is_worth_a_commit
from bucketlog.protocol.polling import Polling, machine_pace_s, share_of_polls
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def awake_fleet(world, machines, each):
    nodes = []
    for machine in range(machines):
        for number in range(each):
            if number:
                world.machine(f"m{machine}-{number}").beside(world.machine(f"m{machine}-0"))
            world.machine(f"m{machine}-{number}").with_cache()
            nodes.append(node := await world.start(f"m{machine}-{number}"))
            node.spawn(anext(node.db.watch("never")))
    return nodes


async def polls_per_s(world, seconds):
    before = world.bucket.count("GET", "head")
    await asyncio.sleep(seconds)
    return (world.bucket.count("GET", "head") - before) / seconds


@virtual
async def test_the_owner_sets_the_budget_and_machines_share_it():
    with World(tuning=Tuning(census_period_s=10)) as world:
        owner, *_ = await awake_fleet(world, 8, 4)
        assert 25 < await polls_per_s(world, 30) < 29
        status = await owner.db.status()
        assert status.commit == 0  # a small fleet is never counted in the log
        assert (status.bucket.poll_s, status.bucket.awake_machines, status.bucket.poll_budget) == (0.3, None, 300)

        await owner.db.set_poll_budget(10)
        assert (await owner.db.status()).bucket.awake_machines == 8
        await asyncio.sleep(1)
        assert 9 < await polls_per_s(world, 40) < 11.5
        bucket = (await owner.db.status()).bucket
        assert (bucket.awake_machines, bucket.poll_budget, bucket.is_default_budget) == (8, 10, False)
        assert bucket.poll_dollars * 8 == pytest.approx(10.37, rel=0.1)

        await owner.db.set_poll_budget(None)
        await asyncio.sleep(5)
        assert 25 < await polls_per_s(world, 20) < 29


def count_of(node):
    polling = Polling.of(checkout_of(node.db).local.view())
    return polling.machines, polling.checkouts


SMALL_BUDGET = Tuning(least_polls_per_s=2, most_polls_per_s=2, polls_per_machine=0, quickest_poll_s=2)


@virtual
async def test_checkouts_that_wake_after_their_machines_marker_are_soon_counted():
    with World(tuning=SMALL_BUDGET) as world:
        first, *_ = await awake_fleet(world, 6, 1)
        await asyncio.sleep(700)  # by when each has a marker of a whole period
        assert count_of(first) == (6, 6)
        await awake_fleet(world, 6, 4)
        await asyncio.sleep(120)
        assert count_of(first) == (6, 24)


@virtual
async def test_machines_that_fall_idle_are_soon_left_out_of_the_count():
    with World(tuning=SMALL_BUDGET) as world:
        first, *_ = await awake_fleet(world, 4, 1)
        others = [await world.start(f"other{number}") for number in range(16)]
        feeds = [node.spawn(anext(node.db.watch("never"))) for node in others]
        await asyncio.sleep(700)
        assert count_of(first) == (20, 20)
        for feed in feeds:
            feed.cancel()
        await asyncio.sleep(240)
        assert count_of(first) == (4, 4)
        markers = world.bucket.count("PUT", "census/")
        await asyncio.sleep(600)
        assert world.bucket.count("PUT", "census/") - markers <= 5


@pytest.mark.parametrize("budget", [0, -1, 0.5, float("nan"), float("inf"), 10**7, True, "5"])
@virtual
async def test_a_bad_budget_is_refused(budget):
    with World() as world, pytest.raises(InvalidInput, match="polls a second"):
        await (await world.start("a")).db.set_poll_budget(budget)


def markers(random, minute, sharers, tuning):
    """Of machines that have so many awake checkouts each. One in twenty is asleep, or late in renewing."""
    return [
        f"census/{60 * minute + 61 + random.randrange(540):012d}-{round(100 * share_of_polls(count, 0, tuning))}-"
        f"{count:04x}{random.randbytes(6).hex()}"
        for count in sharers
        if random.randrange(20)
    ]


@pytest.mark.parametrize(
    ("sharers", "polls_per_s"), [([20] * 70 + [1] * 600, 1875), ([1] * 2000, 1875), ([3] * 70 + [1] * 90, 300)]
)
def test_counts_hold_a_fleet_near_its_budget_with_few_commits(sharers, polls_per_s):
    random, tuning, polling, commits, spent = Random(0), Tuning(), Polling(), 0, []
    for minute in range(1, 61):
        new = counted(polling, markers(random, minute, sharers, tuning), 60 * minute, tuning)
        if is_worth_a_commit(polling, new, tuning):
            polling, commits = new, commits + 1
        spent.append(sum(1 / machine_pace_s(polling.pace_ms(tuning), count, 0, tuning) for count in sharers))
    assert sum(spent) / len(spent) == pytest.approx(polls_per_s, rel=0.08)
    assert commits < 40


def test_a_small_team_is_never_counted_in_the_log():
    random, tuning = Random(0), Tuning()
    for minute in range(2000):
        new = counted(Polling(), markers(random, minute, [1] * 12, tuning), 60 * minute, tuning)
        assert not is_worth_a_commit(Polling(), new, tuning)
