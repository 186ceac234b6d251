"""Seeded runs in which the bucket is put back and regrows, while a narrow checkout's processes write.

The simulation of the promises cannot follow two histories, so its rollbacks shut writers out. Here the one claim is
a checkout's own: once it has called a write saved, it shows that very write, or refuses to read.
"""

import asyncio
from contextlib import suppress
from itertools import count
from random import Random

import pytest
from support.narrow_stores import OWN, busy_store

from bucketlog import Error
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual

POLLS, ANSWERS = ("missing", "GET", names.HEAD), ("missing", "GET", names.ANSWERS)
POSTS = "hold", "PUT", names.INBOX
SEEDS = range(8)


class Run:
    def __init__(self, store, seed):
        self.store, self.random, self.serials = store, Random(seed), count()
        self.saved, self.wrong = {}, []

    async def keep_writing(self, db):
        while True:
            await asyncio.sleep(self.random.uniform(0, 0.6))
            with suppress(Error):
                key = f"{OWN}w{next(self.serials)}"
                self.saved[key] = (await db.put(key, 1)).commit

    async def keep_reading(self, db):
        while True:
            await asyncio.sleep(self.random.uniform(0, 0.3))
            with suppress(Error):
                await self.check(db)

    async def check(self, db):
        due = dict(self.saved)
        shown = {record.key: record.version for record in await db.scan(f"{OWN}w")}
        self.wrong += [(key, commit, shown.get(key)) for key, commit in due.items() if shown.get(key) != commit]

    async def trouble(self, node, trouble, least_s, most_s):
        fault = self.store.bucket.inject(*trouble, client=node.name)
        await asyncio.sleep(self.random.uniform(least_s, most_s))
        self.store.bucket.heal(fault)

    def trouble_all(self, nodes):
        """So that the rollback finds writes at every stage, of which the checkout has shown none."""
        delays = self.random.choice([(None, POSTS, POSTS), (None, ANSWERS, POSTS), (ANSWERS, ANSWERS, POSTS)])
        polls = [self.trouble(node, POLLS, *self.random.choice([(1, 4), (4, 5), (4, 5), (4, 5)])) for node in nodes]
        return asyncio.gather(
            *polls, *(self.trouble(*each, 1.5, 4) for each in zip(nodes, delays, strict=True) if each[1])
        )

    async def roll_back(self):
        store = self.store
        backup, twins = dict(store.bucket.objects), [each.machine.clone(f"{each.name}2") for each in store.writers]
        await asyncio.sleep(self.random.uniform(0.5, 1.2))
        for each in store.writers:
            each.crash()
        await asyncio.sleep(0.1)
        store.bucket.objects = backup | {key: it for key, it in store.bucket.objects.items() if names.ANSWERS in key}
        store.writers = [await store.world.start(each.name) for each in twins]
        store.start_writing()


@pytest.mark.parametrize("seed", SEEDS)
@virtual
async def test_it_shows_each_write_that_it_has_called_saved_or_refuses_to_read(seed):
    async with busy_store(section_keep_s=20) as store:
        run, node = Run(store, seed), await store.laptop(max_staleness=None, timeout=10)
        nodes = [node, *[await store.second_process(node, max_staleness=None, timeout=10) for _ in range(2)]]
        for each in nodes:
            await each.run(each.db.sync())
            each.spawn(run.keep_writing(each.db)), each.spawn(run.keep_reading(each.db))
        await asyncio.sleep(2)
        await asyncio.gather(run.trouble_all(nodes), run.roll_back())
        await asyncio.sleep(3)
        assert run.saved and not run.wrong
