"""The store's budget is spent on machines, and its owner can set it. Time here is virtual."""

import asyncio
from random import Random

import pytest

from bucketlog import InvalidInput
from bucketlog.checkout import Polling
from bucketlog.maintenance.census import recounted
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
    with World(tuning=Tuning(census_one_in=1, census_period_s=10)) as world:
        owner, *_ = await awake_fleet(world, 8, 4)
        assert 25 < await polls_per_s(world, 30) < 29
        status = await owner.db.status()
        assert status.commit == 0  # a small fleet is never counted in the log
        assert (status.bucket.poll_s, status.bucket.awake_machines, status.bucket.poll_budget) == (0.3, None, 100)

        await owner.db.set_poll_budget(10)
        await asyncio.sleep(30)
        assert 9 < await polls_per_s(world, 40) < 11.5
        bucket = (await owner.db.status()).bucket
        assert (bucket.awake_machines, bucket.poll_budget, bucket.is_default_budget) == (8, 10, False)
        assert bucket.poll_dollars * 8 == pytest.approx(10.37, rel=0.1)

        await owner.db.set_poll_budget(None)
        await asyncio.sleep(5)
        assert 25 < await polls_per_s(world, 20) < 29


@pytest.mark.parametrize("budget", [0, -1, 0.5, float("nan"), float("inf"), 10**7, True, "5"])
@virtual
async def test_a_bad_budget_is_refused(budget):
    with World() as world, pytest.raises(InvalidInput, match="polls a second"):
        await (await world.start("a")).db.set_poll_budget(budget)


def markers(random, minutes, sharers):
    """Of checkouts that have each this many on their machine; None for one of release 0.1.0."""
    return [
        f"census/{60 * minute + random.randrange(60):012d}-8-"
        + (random.randbytes(4).hex() if count is None else f"ffff{count:04x}")
        + random.randbytes(4).hex()
        for minute in minutes
        for count in sharers
        if not random.randrange(8)
    ]


@pytest.mark.parametrize(
    ("sharers", "polls_per_s"),
    [([20] * 1400 + [1] * 600, 1850), ([1] * 2000, 1850), ([None] * 2000, 1850), ([3] * 210 + [1] * 90, 278)],
)
def test_counts_hold_a_fleet_near_its_budget_with_few_commits(sharers, polls_per_s):
    random, tuning, polling, commits, spent = Random(0), Tuning(), Polling(), 0, []
    machines, keys = sum(1 / (count or 1) for count in sharers), markers(random, [0], sharers)
    for minute in range(1, 61):
        keys = keys[-600:] + markers(random, [minute], sharers)
        for second in range(0, 60, 10):
            if new := recounted(polling, keys, 60 * minute + second, tuning):
                polling, commits = new, commits + 1
        spent.append(machines / polling.pace_s(tuning))
    assert sum(spent) / len(spent) == pytest.approx(polls_per_s, rel=0.08)
    assert commits < 40


def test_a_small_team_is_never_counted_in_the_log():
    random = Random(0)
    assert not any(recounted(Polling(), markers(random, [0, 1], [1] * 12), 120, Tuning()) for _ in range(2000))
