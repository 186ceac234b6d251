"""Seeded runs of overlapping writes of every kind. The log must hold them once each, in the order of their calls."""

import asyncio
import os
from collections import Counter
from itertools import combinations, count
from random import Random

import pytest
from support.busy_transactions import repeat
from support.lagging_writers import beside_two_writers

from bucketlog import Conflict
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World

SEEDS = int(os.environ.get("LINE_SEEDS", "3"))
CALLS = 60
JOINS_FOR_RIGHT_OF_WAY = 5  # a transaction's call, three runs that are beaten, and the one that may pass
FAULTS = {
    "none": [],
    "lost replies": [("lost_reply", 0.15, 0), ("internal", 0.1, 0), ("late_write", 0.1, 1.5)],
    "slow requests": [("latency", 0.3, 0.8), ("slow_reply", 0.2, 0.6), ("hang", 0.05, 0)],
}


@pytest.fixture
def world(company, seed):
    tuning = Tuning(window_rounds=8) if company == "dying combiners" else None  # so that ids are drawn again
    with World(seed, tuning, VirtualBucket(profile="s3")) as world:
        yield world


async def keep_replacing_writers(world):
    for n in count():
        node = await world.start(f"brief{n % 3}")
        repeat(node, lambda db, n: db.put("team", n))
        asyncio.get_running_loop().call_later(2.5, node.crash)
        await asyncio.sleep(1)


def call_of(db, n, random, returned):
    """Each has its number as its message. `returned` is told of the moment at which it joins the line."""
    key, message = random.choice(["hot", f"own/{n}"]), str(n)

    def function(tx):
        tx.put(key, [n, tx.get("hot").version])
        returned(n)

    kinds = {
        lambda: db.put(key, n, message=message): 10,
        lambda: db.put(key, n, if_absent=True, message=message): 3,
        lambda: db.put(key, random.randbytes(50_000).hex(), message=message): 3,
        lambda: db.commit(add={"count": 1}, at_most={"count": 3}, message=message): 2,
        lambda: db.commit(put={f"many/{at}": n for at in range(2100)}, message=message): 0.7,
        lambda: db.commit(delete_prefix=["many/"], put={key: n}, message=message): 1,
        lambda: db.delete_prefix(random.choice(["own/", "many/"]), message=message): 1,
        lambda: db.commit(put={key: n}, submit=[{"name": "job", "id": f"j{n // 20}"}], message=message): 3,
        lambda: db.commit(put={key: n}, expect={key: 0}, submit=[{"name": "job", "id": "j0"}], message=message): 2,
        lambda: db.transact(function, message=message): 2,
    }
    [call] = random.choices(list(kinds), list(kinds.values()))

    async def calling():
        returned(n)
        return await call()

    return calling()


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize("company", ["alone", "near", "far", "far behind", "dying combiners"])
@virtual
async def test_no_write_passes_an_earlier_call(world, company, faults, seed):
    random = Random(f"{company} {faults} {seed}")
    is_first = company in ("alone", "dying combiners")
    laptop = await (world.start("laptop") if is_first else beside_two_writers(world))
    db, joined, joins, tasks = laptop.db, {}, Counter(), []
    before = (await laptop.run(db.put("first", 1))).commit
    for kind, probability, seconds in FAULTS[faults]:
        world.bucket.inject(kind, "PUT", client="laptop", probability=probability, seconds=seconds)
    if company not in ("alone", "near"):
        world.bucket.distances_s["laptop"] = 0.2
    if company == "far behind":  # it then has its verdicts from answers
        world.bucket.inject("drip_body", "GET", client="laptop", seconds=2, spared_bytes=1024)
    replacing = asyncio.create_task(keep_replacing_writers(world) if company == "dying combiners" else asyncio.sleep(0))

    def join(n):
        joined.pop(n, None)
        joined[n] = None
        joins[n] += 1

    for n in range(CALLS):
        tasks.append(laptop.spawn(call_of(db, n, random, join)))
        if random.random() < 0.15:
            asyncio.get_running_loop().call_later(random.expovariate(2), tasks[-1].cancel)
        if random.random() < 0.3:
            await asyncio.sleep(random.expovariate(5))
    ends = await asyncio.gather(*tasks, return_exceptions=True)
    replacing.cancel()
    world.bucket.heal()
    await laptop.run(db.put("last", 1))
    await asyncio.sleep(3)

    async def logged():
        return [int(commit.message) async for commit in db.log(after=before) if commit.message.isdigit()]

    order = await laptop.run(logged())
    expected = [n for n in joined if n in order]
    assert sorted(order) == sorted(expected)
    passers = {later for earlier, later in combinations(expected, 2) if order.index(later) < order.index(earlier)}
    assert not [n for n in passers if joins[n] < JOINS_FOR_RIGHT_OF_WAY]
    for n, end in enumerate(ends):
        if isinstance(end, BaseException):
            assert isinstance(end, Conflict | asyncio.CancelledError), end
            assert n not in order or not isinstance(end, Conflict)
        else:
            assert n in order


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("company", ["alone"])
@virtual
async def test_a_jobs_writes_keep_their_order_through_an_outage_that_outlasts_its_lease(world, company, seed):
    async def job(_):
        loop = asyncio.get_running_loop()
        loop.call_later(random.uniform(0, 1), world.bucket.inject, random.choice(["outage", "hang", "lost_reply"]))
        loop.call_later(90, world.bucket.heal)
        adds = []
        for _ in range(CALLS):
            value = random.randbytes(random.choice([1, 1, 1, 50_000])).hex()
            adds.append(asyncio.create_task(db.commit(add={"n": 1}, put={"k": value})))
            await asyncio.sleep(random.choice([0, 0.05]))
        totals.append([saved.totals["n"] for saved in await asyncio.gather(*adds)])

    laptop, random, totals = await world.start("laptop"), Random(seed), []
    await laptop.run((db := laptop.db).jobs.submit("job"))
    await laptop.run(db.work({"job": job}, until_idle=True))
    assert totals == [list(range(1, CALLS + 1))]
