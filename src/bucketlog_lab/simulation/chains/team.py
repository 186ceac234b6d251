"""Checkouts that never stop trying to write, and the account of what they have been told is saved."""

import asyncio
from collections import Counter
from contextlib import suppress
from random import Random

from bucketlog import aio
from bucketlog.api.database import checkout_of
from bucketlog.errors import Diverged, Error, NotLive
from bucketlog.local.folder import read_membership
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import Machine, Node, World

_PAUSES_S = 0.5, 2.0, 8.0, 30.0  # the slowest sleep through most disasters


class Team:
    """No key is written twice, so a store's keys show which writes it has."""

    def __init__(self, world: World) -> None:
        self.world = world
        self.home = world.bucket.url
        self.machines: list[Machine] = []  # also those that are refused, since someone may recover in one
        self.saved: set[str] = set()  # and not given up on purpose
        self.owed: set[str] = set()  # those that the bucket holds too, as far as the disasters have left it
        self.strays: set[str] = set()  # saved at a former place that takes writes again
        self.reopened: set[str] = set()
        self.wipes = 0  # a write that is under way during one may be in the bucket or not
        self.reached: Counter[str] = Counter()
        self.notes: list[tuple[float, str]] = []
        self._rng = Random(f"team {world.seed}")
        self._written = 0

    def note(self, text: str) -> None:
        self.notes.append((true_time(), text))

    def process_on(self, machine: Machine) -> Node:
        node = machine.new_node()
        node.bucket = self.world.bucket.place(url_of(machine)).client(node.name)
        return node

    async def join(self, url: str) -> Machine:
        node = (machine := self.world.machine(f"m{len(self.world.machines)}")).new_node()
        node.bucket = self.world.bucket.place(url).client(node.name)
        await node.run(node.join(timeout=5))
        return machine

    async def hire(self) -> None:
        with suppress(Error):
            self.start_writing(await self.join(self.home))

    def start_writing(self, machine: Machine) -> None:
        self.machines.append(machine)
        (node := self.process_on(machine)).spawn(self._keep_writing(node, self._rng.choice(_PAUSES_S)))

    async def put(self, db: aio.Database) -> None:
        self._written += 1
        key, wipes = f"k/{self._written}", self.wipes
        saved = await db.put(key, 1)
        self.note(f"{key} is saved as commit {saved.commit} at {(url := checkout_of(db).url)}")
        self.reached["write saved"] += 1
        self.saved.add(key)
        if url in self.reopened:
            self.strays.add(key)
        elif wipes == self.wipes:
            self.owed.add(key)

    def give_up(self, keys: set[str]) -> None:
        for account in self.saved, self.owed, self.strays:
            account -= keys

    async def _keep_writing(self, node: Node, pause_s: float) -> None:
        with suppress(Diverged, NotLive):
            db = await node.open(follow=pause_s < 5 and self._rng.random() < 0.7, timeout=5)
            while True:
                try:
                    await self.put(db)
                except Error as error:
                    if isinstance(error, Diverged):
                        raise
                await asyncio.sleep(self._rng.expovariate(1 / pause_s))
        self.reached["writer refused"] += 1


def url_of(machine: Machine) -> str:
    membership = read_membership(machine.path / ".bucketlog")
    return membership.url if membership else machine.world.bucket.url
