"""An operator backs the store up and moves it, again and again, with processes that are killed or paused midway."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from random import Random

from bucketlog import aio
from bucketlog.errors import Conflict, Error, JoinRefused, NotLive
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog_lab.simulation.client import Stage
from bucketlog_lab.simulation.fleet import CALM_TIMEOUT_S, Fleet, Member, ends
from bucketlog_lab.simulation.plan import Plan
from bucketlog_lab.simulation.world import Node

PLACES = ("s3://virtual/store", "s3://virtual/second", "s3://elsewhere/third")
BACKUP = "s3://virtual/backup"
COPY = "s3://virtual/copy"  # made by some other tool

Errand = Callable[[aio.Database], Awaitable[object]]


class Relocator:
    def __init__(self, stage: Stage, plan: Plan, fleet: Fleet) -> None:
        self._stage = stage
        self._plan = plan
        self._fleet = fleet
        self._rng = Random(f"relocation {stage.world.seed}")
        self._operator = Member("operator", fleet.members[0].machine.clone("operator"))
        self._paused: list[asyncio.Task[bool]] = []

    async def run(self) -> None:
        stage, rng, here = self._stage, self._rng, PLACES[0]
        while stage.is_fault_phase:
            await asyncio.sleep(rng.uniform(0, self._plan.fault_phase_s / 4))
            if rng.random() < 0.4:
                await self._try(lambda db: db.backup(BACKUP))
            elif rng.random() < 0.2:
                await self._write_to_a_copy(here)
            else:
                here = rng.choice([url for url in PLACES if url != here])
                await self._move(here)
        await asyncio.gather(*self._paused)

    async def _move(self, url: str) -> None:
        while not await self._try(lambda db: db.move(url)):
            await asyncio.sleep(self._rng.expovariate(1))
        self._stage.reached["moved"] += 1

    async def _try(self, errand: Errand) -> bool:
        """Whether it finished. One that is paused goes on later, beside its successors."""
        rng, bucket, node = self._rng, self._stage.world.bucket, self._operator.machine.new_node()
        mishap = rng.choice(("kill", "pause", "", "")) if self._stage.is_fault_phase else ""
        working = node.spawn(self._attempt(node, errand))
        ending = asyncio.create_task(ends(node, working))
        # Most mishaps come near the swaps of `head`, where they matter.
        key, times = rng.choice((("", rng.randint(1, 150)), ("head", rng.randint(1, 4)), ("leases/", 1)))
        while mishap and not ending.done():
            await asyncio.wait([ending], timeout=0.02)
            if bucket.count("PUT", key, node.name) >= times and not ending.done():
                self._stage.reached[f"mover: {mishap}"] += 1
                if mishap == "kill":
                    node.crash()
                else:
                    node.pause()
                    asyncio.get_running_loop().call_later(rng.uniform(1, 15), node.resume)
                    self._paused.append(ending)
                return False
        return await ending and working.result()

    async def _attempt(self, node: Node, errand: Errand) -> bool:
        with self._fleet.tolerating_errors(self._operator, node), suppress(Conflict, JoinRefused):
            async with await node.open(follow=False, timeout=CALM_TIMEOUT_S) as db:
                await errand(db)
                return True
        return False

    async def _write_to_a_copy(self, original: str) -> None:
        """The witness sees whether it takes."""
        world = self._stage.world
        place = world.bucket.place(COPY)
        place.objects = dict(world.bucket.place(original).objects)
        if kind_of(place.objects[names.HEAD].body) == Kind.CLOSED:  # it would lead to the store itself
            return
        node = world.machine(f"stranger{len(world.machines)}").new_node()
        node.bucket = place.client(node.name)

        async def write() -> None:
            with suppress(Error):
                await node.join()
                async with await node.open(follow=False) as db:
                    try:
                        await db.put("stray", 1)
                    except NotLive:
                        self._stage.reached["copy refused a write"] += 1

        await ends(node, node.spawn(write()))
