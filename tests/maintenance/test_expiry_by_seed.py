"""Whatever happens to a store, no record goes before its time, and each goes in the end."""

import asyncio
import math
from collections import Counter
from contextlib import aclosing, suppress
from random import Random

import pytest
from msgspec.structs import replace
from support.expiry import set_keeps
from support.upkeep import UNASKED, at_amazon, bulk_import, records

from bucketlog import Conflict, Error, HistoryGone, aio
from bucketlog.bucket.timekeeping import Timekeeper
from bucketlog.history import dates
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.maintenance.expiry import expired, sweep
from bucketlog.protocol.dates import DateTable
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

TUNING = replace(UNASKED, expiry_records=3)
KEYS = [f"{prefix}{n}" for prefix in ("t/", "t/long/", "u/") for n in range(6)]
STEPS = {"put": 14, "put_briefly": 5, "load": 3, "rewind": 3, "revert": 3, "change_keeps": 3, "skew": 5, "pause": 3}
STEPS |= {"gc": 3, "erase": 2, "recover": 1, "move": 1}


class RemovedEarly(AssertionError):
    pass


class Story:
    """A user acts, and knows the true time of each write. Two others, one on demand, do the upkeep."""

    def __init__(self, world):
        self.world, self.random, self.place = world, Random(world.seed), world.bucket
        self.written_at, self.commits, self.seen = {}, [], Counter()

    async def run(self):
        self.user = await self.start("user", follow=False)
        await self.change_keeps()
        self.others = [await self.start(name) for name in "ab"]
        for node in self.others:
            node.env.offload_s = 2.0  # so that much happens between a sweep's scan and its commit
        for step in self.random.choices(list(STEPS), list(STEPS.values()), k=60):
            await getattr(self, step)()
            self.seen[step] += 1
            await self.check()
            await asyncio.sleep(self.random.choice([0, 1, 3, 15]))
            await self.check()
        self.set_clocks_right()
        await self.user.db.put("last", 0)
        await asyncio.sleep(max(self.keeps.values()) * 1.1 + 90)
        assert [key for key in await self.check() if key.startswith("t/")] == []

    async def start(self, name, **options):
        node = self.world.machine(name).new_node()
        node.bucket = self.place.client(node.name)
        if not any(node.machine.path.iterdir()):
            await node.run(node.join(on_demand=name == "b") if self.place.objects else node.init())
        await node.run(node.open(**options))
        return node

    async def check(self, former_keeps=None):
        held = await records(self.user.db)
        for key in sorted(self.written_at.keys() - held.keys()):
            age_s = true_time() - self.written_at.pop(key)
            if age_s < min(keeps.get(key[:-1], 1e9) for keeps in (self.keeps, former_keeps or self.keeps)):
                raise RemovedEarly(f"{key} was gone after {age_s:.1f} s, under {self.keeps}")
            self.seen["expired"] += 1
        return held

    async def write(self, save):
        values, began_at = dict.fromkeys(self.random.sample(KEYS, 2), self.random.random()), true_time()
        await save(values)
        self.written_at |= dict.fromkeys(values, began_at)
        self.commits.append((await self.user.db.sync()).commit)

    async def put(self):
        await self.write(lambda values: self.user.db.commit(put=values))

    async def put_briefly(self):
        """A new process has no earlier date by which to doubt a wrong one."""
        async with (await self.start("user", follow=False)).db as db:
            await self.write(lambda values: db.commit(put=values))

    async def load(self):
        await self.write(lambda values: bulk_import(self.user.db, values))

    async def undo(self, action):
        before, began_at = await self.check(), true_time()
        with suppress(HistoryGone, Conflict):
            await action()
            after = await records(self.user.db)
            self.written_at = {
                key: self.written_at[key] if it == before.get(key) else began_at for key, it in after.items()
            }

    async def rewind(self):
        if self.commits:
            await self.undo(lambda: self.user.db.rewind(self.random.choice(self.commits[-6:])))

    async def revert(self):
        with suppress(HistoryGone):
            for commit in [it for it in await self.user.db.log(limit=5) if it.message.startswith("expire")][:1]:
                await self.undo(lambda it=commit: self.user.db.revert(it.commit, skip_changed=True))

    async def change_keeps(self):
        former, self.keeps = getattr(self, "keeps", None), {"t/": self.random.choice([15, 25, 50]), "t/long/": 60}
        await set_keeps(self.user, {prefix: f"{keep_s}s" for prefix, keep_s in self.keeps.items()})
        await self.check(former)

    def set_clocks_right(self):
        for place in self.world.bucket.places.values():
            place.clock_error_s = 0
        for machine in self.world.machines.values():
            machine.clock.wall_error_s = 0

    async def skew(self):
        """At Amazon a seed has one kind of wrong clock, since a process may remember a date that has been put right."""
        self.set_clocks_right()
        error_s = self.random.choice([-1e6, -40, -2.5, 0, 2.5, 40, 1e6])
        if self.place.endpoint:  # not Amazon's
            self.place.clock_error_s = error_s
            for machine in self.world.machines.values():
                machine.clock.wall_error_s = error_s
        elif self.world.seed % 2:
            self.place.clock_error_s = error_s
        else:
            self.world.machine(self.random.choice(["user", "a"])).clock.wall_error_s = error_s

    async def pause(self):
        (node := self.random.choice(self.others)).pause()
        await self.put()
        await asyncio.sleep(self.random.uniform(1, 10))
        node.resume()

    async def gc(self, **options):
        async with (await self.start("user", follow=False)).db as db:
            with suppress(Error):
                await db.gc(**options)

    async def erase(self):
        with suppress(Error):
            await self.user.db.snapshot()
        await self.gc(keep_history=0)

    async def recover(self):
        await self.user.db.sync()
        self.place.delete("head")
        node = self.user.machine.new_node()
        await node.run(aio.recover(node.machine.path, environment=node.env, bucket=self.place.client(node.name)))

    async def move(self):
        await self.user.db.move(url := f"s3://virtual/place-{self.seen['move']}")
        self.place = self.world.bucket.place(url)


@virtual
async def tell(seed, place):
    with place(seed, TUNING) as world:
        await (story := Story(world)).run()
        assert story.seen["expired"] >= 10


@pytest.mark.parametrize("place", [at_amazon, World])
@pytest.mark.parametrize("seed", range(10))
def test_no_record_is_removed_early_and_none_stays(seed, place):
    tell(seed, place)


def unguarding(deleting=sweep.deleting):
    return sweep, "deleting", lambda *terms: replace(request := deleting(*terms), expect=request.expect[:1])


def backdating(add=DateTable.add):
    return DateTable, "add", lambda table, commit, made_by: add(table, commit, made_by - 10)


def undoubting(saved_rounds=dates.saved_rounds):
    async def by_their_times(*arguments):
        async with aclosing(saved_rounds(*arguments)) as rounds:
            async for frame, _ in rounds:
                yield frame, frame.time + 1

    return dates, "saved_rounds", by_their_times


PLANTS = {
    "counts nothing": (Ages, "counted_through", lambda *_: math.inf),
    "trusts the machine": (Timekeeper, "widest_bounds", lambda clock: (clock._env.wall_time(),) * 2),
    "trusts the bucket": (Timekeeper, "widest_bounds", lambda clock: (clock.time(), clock.time() + 1)),
    "trusts the log's times": undoubting(),
    "dates old commits early": backdating(),
    "forgets rewinds": (expired, "restored_since", lambda *_: []),
    "forgets longer prefixes": (expired, "ranges_of", lambda _, it: [(it.encode(), it.encode() + b"\xff")]),
    "expects no version": unguarding(),
}


@pytest.mark.parametrize("plant", PLANTS)
def test_a_planted_bug_removes_a_record_early(plant, monkeypatch):
    monkeypatch.setattr(*PLANTS[plant])
    with pytest.raises(RemovedEarly):
        for seed in range(10, 70):
            tell(seed, World if plant == "counts nothing" else at_amazon)
