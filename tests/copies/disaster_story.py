"""A seeded chain of writes, rewinds, backups, moves, rollbacks and losses."""

import asyncio
from contextlib import suppress
from random import Random

from support.places import BACKUP, HOME, NEW, start_at
from support.upkeep import bulk_import, records

from bucketlog import Diverged, JoinRefused, aio
from bucketlog.protocol import names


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
