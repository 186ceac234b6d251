"""Seeded chains in which recoveries follow one another, from any checkout, and some never finish.

No key is written twice, so the records show which commits a store or a checkout has.
"""

import asyncio
import os
from contextlib import suppress
from functools import partial

import pytest
from copies.disaster_story import Story
from support.places import BACKUP, open_places
from support.upkeep import ON_REQUEST, fill, kept_records, records, recover

from bucketlog import Conflict, Diverged, Error, HistoryGone, Unavailable
from bucketlog.local.folder import kept_copies
from bucketlog.protocol import names
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

SEEDS = int(os.environ.get("DISASTER_SEEDS", 25))  # raise it for a wider search


class Saga(Story):
    def __init__(self, world, seed):
        super().__init__(world, seed)
        self.commits = {}  # by key
        self.untraceable = set()  # commits of a recovered store that was then lost whole
        self.last_commit = 0
        self.has_forked = False  # some saved write has been lost, so that two histories may meet

    async def write(self, db):
        for key in self.new_keys(self.rng.choice([1, 3, 12])):
            self.commits[key] = (await db.put(key, 1)).commit

    async def go_on(self):
        steps = [self.write] * 4 + [self.load, self.rewind, self.collect, self.back_up, self.move, self.roll_back]
        for step in self.rng.choices(steps, k=4):
            await step(await self.member())
            await asyncio.sleep(2)
        db = (await self.join(self.url)).db
        self.at_home, self.last_commit = set(await records(db)), db.position.commit

    async def give_up_on_a_recovery(self, node):
        self.place.may_write = lambda _, key: key != names.HEAD
        with pytest.raises(Error):
            await self.recover(node, None, timeout=2)
        self.place.may_write = None

    async def recover_from_a_disaster(self):
        """False if there was nothing to recover."""
        rng, survived = self.rng, self.strike()
        if not self.place.objects:
            self.untraceable |= {commit for commit in self.commits.values() if commit > RECOVERY_GAP}
        nodes = [node for node in self.nodes if node.db._checkout.url == self.url]
        if not nodes:
            return False
        if rng.random() < 0.5:
            await self.give_up_on_a_recovery(rng.choice(nodes))
        node, target = rng.choice(nodes), rng.choice([None, None, f"{self.url}-next"])
        own = set(await kept_records(node))
        backup = BACKUP if target and self.backed_up else None
        recover = partial(self.recover, node, target, output_from=backup)
        survived = survived | own | (self.backed_up if backup else set())
        if is_killed := rng.random() < 0.3:
            with suppress(Error):
                await recover(killed_after_s=rng.uniform(0, 3))
            assert len(open_places(self.world)) <= 1
        try:
            await recover()
        except Conflict:
            if not (is_killed and await self.is_just_recovered(target or self.url)):
                return False
        except Diverged:
            assert self.was_rolled_back or self.has_forked or self.undone, "there was nothing to discard"
            survived = own
            await recover(discard=True)
        if target:
            self.url, self.earlier = target, None
        assert open_places(self.world) == [self.url]
        db = (await self.join(self.url)).db
        assert survived - self.undone <= set(await records(db))
        self.has_forked |= [commit.went_back_to async for commit in db.log(limit=1)] != [self.last_commit]
        return True

    async def is_just_recovered(self, url):
        if open_places(self.world) != [url]:
            return False
        return [commit.kind async for commit in (await self.join(url)).db.log(limit=1)] == ["recover"]

    async def require_no_silent_loss(self):
        db = (await self.join(self.url)).db
        kept = set(await records(db))
        for node in self.nodes:
            held = set(await kept_records(node))
            with suppress(Error):
                await node.db.sync()
                assert held - self.undone <= kept or kept_copies(node.db._checkout.folder)
        for key, commit in self.commits.items():
            if key not in kept and not self.was_rolled_back:  # or its number may have been given twice
                is_ahead = commit in self.untraceable and commit > db.position.commit  # see the guarantees' assumptions
                with pytest.raises(Unavailable if is_ahead else HistoryGone):
                    await db.sync(to=commit)


@pytest.mark.parametrize("rewinds", [False, True])
@virtual
async def test_a_checkout_of_a_lost_recovery_does_not_take_the_next_one_for_a_rewind(rewinds):
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await a.db.put("shared", 1)
        await b.db.sync()
        for node in a, b:
            world.bucket.objects.clear()
            await recover(node)
            await fill(node.db, 12, prefix=node.name)
            await asyncio.sleep(5)
        if rewinds:
            await b.db.rewind(b.db.position.commit - 1)
        await b.db.snapshot()
        held = await kept_records(a)
        world.bucket.delete(names.HEAD)
        with pytest.raises(Diverged, match="--discard"):
            await recover(a)
        assert await kept_records(a) == held


@pytest.mark.parametrize("seed", range(SEEDS))
@virtual
async def test_no_chain_of_recoveries_drops_a_commit_in_silence(seed):
    with World(seed=seed, tuning=ON_REQUEST) as world:
        saga = Saga(world, seed)
        saga.nodes.append(await world.start("first", follow=False))
        for _ in range(3):
            await saga.go_on()
            if not await saga.recover_from_a_disaster():
                return
        await saga.require_no_silent_loss()
