"""Seeded chains of writes, rewinds, backups, moves, rollbacks and losses, each ended by a recovery that may be killed.

No key is written twice, so the records show which commits a recovery has kept.
"""

import asyncio
from contextlib import suppress
from functools import partial
from random import Random

import pytest
from places import BACKUP, HOME, NEW, THIRD, open_places, start_at
from upkeep_helpers import ON_REQUEST, bulk_import, fill, kept_records, records, recover

from bucketlog import Conflict, Diverged, Error, JoinRefused, aio
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

FOURTH = "s3://virtual/fourth"


class Story:
    def __init__(self, world, seed):
        self.world, self.rng = world, Random(seed)
        self.url, self.earlier = HOME, None
        self.nodes = []
        self.written = 0
        self.undone = set()  # by a rewind
        self.at_home, self.backed_up = set(), set()
        self.was_rolled_back = False

    @property
    def place(self):
        return self.world.bucket.place(self.url)

    async def join(self, url):
        return await start_at(self.world, f"m{len(self.world.machines)}", url, follow=False)

    async def member(self):
        for node in self.rng.sample(self.nodes, len(self.nodes)) if self.rng.random() < 0.8 else ():
            with suppress(Diverged):
                await node.db.sync()
                return node.db
        self.nodes.append(await self.join(self.url))
        return self.nodes[-1].db

    def new_keys(self, count):
        self.written += count
        return [f"k/{n:04d}" for n in range(self.written - count, self.written)]

    async def write(self, db):
        for key in self.new_keys(self.rng.choice([1, 3, 12, 40])):
            await db.put(key, 1)

    async def load(self, db):
        await bulk_import(db, dict.fromkeys(self.new_keys(25), 1))

    async def rewind(self, db):
        [key] = self.new_keys(1)
        self.undone.add(key)
        await db.rewind((await db.put(key, 1)).commit - 1)

    async def collect(self, db):
        await db.snapshot()
        await db.gc(keep_history=0)

    async def back_up(self, db):
        with suppress(JoinRefused):
            await db.backup(BACKUP, follow_erasures=True)
            self.backed_up = set(await records(db))

    async def move(self, db):
        if self.url == HOME:
            await db.move(NEW)
            self.url, self.earlier = NEW, None

    async def roll_back(self, db):
        if self.earlier is None:
            self.earlier = dict(self.place.objects)
        else:
            self.place.objects, self.was_rolled_back = dict(self.earlier), True

    async def live(self):
        self.nodes.append(await self.world.start("first", follow=False))
        steps = (
            [self.write] * 3 + [self.load, self.rewind, self.collect, self.back_up, self.move] + [self.roll_back] * 2
        )
        for step in self.rng.choices(steps, k=9):
            await step(await self.member())
            await asyncio.sleep(2)
        self.at_home = set(await records((await self.join(self.url)).db))

    def strike(self):
        """Gives the keys whose commits are still at the store's place."""
        loss = self.rng.choice(["none", "damaged", "deleted", "emptied"][not self.was_rolled_back :])
        if loss == "damaged":
            self.place.write(names.HEAD, self.place.read(names.HEAD)[:-1])
        elif loss == "deleted":
            self.place.delete(names.HEAD)
        elif loss == "emptied":
            self.place.objects.clear()
        return self.at_home if loss in ("none", "damaged") else set()

    async def recover(self, node, target, *, killed_after_s=None, **options):
        helper = node.machine.new_node()
        bucket = self.world.bucket.place(node.db._checkout.url).client(helper.name)
        work = helper.spawn(aio.recover(node.machine.path, to=target, environment=helper.env, bucket=bucket, **options))
        await asyncio.wait([work], timeout=killed_after_s)
        if work.done():
            return work.result()
        helper.crash()
        await asyncio.sleep(2)


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("way", ["in a checkout of the backup", "with the backup named"])
@virtual
async def test_a_recovery_keeps_what_survived_unless_it_is_told_to_discard_it(seed, way):
    with World(seed=seed, tuning=ON_REQUEST) as world:
        story = Story(world, seed)
        await story.live()
        rng, survived = story.rng, story.strike()
        node, target = rng.choice(story.nodes), rng.choice([story.url, FOURTH, THIRD])
        backup = BACKUP if target == FOURTH and story.backed_up else None
        if backup and way == "in a checkout of the backup":
            node, backup = await story.join(BACKUP), None
        own, recover = set(await kept_records(node)), partial(story.recover, node, target, output_from=backup)
        survived |= own | (story.backed_up if backup else set())
        with suppress(Error):
            await recover(killed_after_s=rng.uniform(0, 3))
        assert len(open_places(world)) <= 1
        try:
            await recover()
        except Conflict:  # the store is healthy, or the first run has recovered it
            if open_places(world) != [target] or (await story.join(target)).db.position.commit < 10**9:
                return
        except Diverged:
            assert story.was_rolled_back, "there was nothing to discard"
            survived = own
            await recover(discard=True)
        assert open_places(world) == [target]
        kept = set(await records((await story.join(target)).db))
        assert survived - story.undone <= kept


@pytest.mark.parametrize("was_recovered", [False, True])
@virtual
async def test_a_head_that_is_put_back_from_a_lost_history_hides_no_write_of_the_one_that_replaced_it(was_recovered):
    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_like_minio = True
        ahead, behind = [await world.start(name, follow=False) for name in ("ahead", "behind")]
        earlier = dict(world.bucket.objects)
        if was_recovered:
            world.bucket.delete(names.HEAD)
            await recover(ahead)
        await fill(ahead.db, 20)
        head = world.bucket.read(names.HEAD)
        await fill(ahead.db, 5)
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        await behind.db.put("saved since", 1)
        await asyncio.sleep(5)
        world.bucket.write(names.HEAD, head)
        await asyncio.sleep(5)
        with suppress(Error):  # it stores the spare of that head's last round
            await world.start("joiner", timeout=3)
        with pytest.raises(Diverged, match="--discard"):
            await recover(ahead)
