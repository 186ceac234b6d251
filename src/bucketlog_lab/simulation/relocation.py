"""An operator backs the store up and moves it, again and again, with processes that are killed or paused midway.

Others make copies and try to bring them to life, and leave objects of their own under the store's prefix.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from random import Random

from bucketlog import aio
from bucketlog.errors import Conflict, Error, JoinRefused, NotLive
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, kind_of
from bucketlog.protocol.places import forward_in
from bucketlog_lab.simulation.client import Stage
from bucketlog_lab.simulation.fleet import CALM_TIMEOUT_S, Fleet, Member, ends
from bucketlog_lab.simulation.plan import Plan
from bucketlog_lab.simulation.world import Node

_DESTINATIONS = ("s3://virtual/store", "s3://virtual/second", "s3://elsewhere/third")
REFUGES = tuple(f"s3://virtual/refuge{n}" for n in range(4))  # for recoveries, each of which needs an empty prefix
PLACES = (*_DESTINATIONS, *REFUGES)
BACKUP = "s3://virtual/backup"
COPY = "s3://virtual/copy"  # made by some other tool
FOREIGN = ".bak"  # ends the keys of objects that bucketlog did not write

Errand = Callable[[Node], Awaitable[object]]


class Relocator:
    def __init__(self, stage: Stage, plan: Plan, fleet: Fleet) -> None:
        self._stage = stage
        self._plan = plan
        self._fleet = fleet
        self._rng = Random(f"relocation {stage.world.seed}")
        self._operator = Member("operator", fleet.members[0].machine.clone("operator"))
        self._rescuer = Member("rescuer", fleet.members[0].machine.clone("rescuer"))  # it never follows the log
        self._paused: list[asyncio.Task[bool]] = []

    async def run(self) -> None:
        stage, rng, here = self._stage, self._rng, PLACES[0]
        while stage.is_fault_phase:
            await asyncio.sleep(rng.uniform(0, 2 * self._plan.fault_phase_s / self._plan.errands))
            if rng.random() < 0.4:
                await self._try(self._operator, partial(_back_up, rng.random() < 0.5))
            elif rng.random() < 0.3:
                await self._revive_a_copy(here)
            else:
                await self._move(rng.choice([url for url in _DESTINATIONS if url != here]))
                here = self._open_place() or here
            self._leave_a_lookalike(here)
        await asyncio.gather(*self._paused)

    async def _move(self, url: str) -> None:
        while not await self._try(self._operator, partial(_move, url)):
            await asyncio.sleep(self._rng.expovariate(1))
            if not self._open_place() and self._stage.is_fault_phase and self._rng.random() < 0.6:
                return await self._recover()
        self._stage.reached["moved"] += 1

    async def _recover(self) -> None:
        """In place of finishing the move. The checkout is far behind, and yet may lose nothing."""
        while not self._open_place():
            places = [self._stage.world.bucket.place(url) for url in PLACES]
            forwards = filter(None, (forward_in(place.read(names.HEAD) or b"") for place in places))
            awaited = max(forwards, key=lambda forward: forward.round).url
            empty = [place.url for place in places if place.url in REFUGES and not place.objects]
            used = self._rng.choice(_DESTINATIONS)  # most are refused
            await self._try(self._rescuer, partial(_recover, self._rng.choice([awaited, *empty[:1], used])))
            await asyncio.sleep(self._rng.expovariate(1))

    def _open_place(self) -> str | None:
        heads = {url: self._stage.world.bucket.place(url).read(names.HEAD) or b"" for url in PLACES}
        return next((url for url, head in heads.items() if kind_of(head) == Kind.FRONT), None)

    def _leave_a_lookalike(self, url: str) -> None:
        place = self._stage.world.bucket.place(url)
        key = self._rng.choice(sorted(place.objects))
        place.objects[key + FOREIGN] = place.objects[key]

    async def _try(self, member: Member, errand: Errand) -> bool:
        """Whether it finished. One that is paused goes on later, beside its successors."""
        rng, bucket, node = self._rng, self._stage.world.bucket, member.machine.new_node()
        mishap = rng.choice(("kill", "pause", "", "")) if self._stage.is_fault_phase else ""
        working = node.spawn(self._attempt(member, node, errand))
        ending = asyncio.create_task(ends(node, working))
        # Most mishaps come near the swaps of `head`, where they matter.
        key, times = rng.choice((("", rng.randint(1, 150)), ("head", rng.randint(1, 4)), ("leases/", 1)))
        at_the_closing = self._open_place() and rng.random() < 0.5
        while mishap and not ending.done():
            await asyncio.wait([ending], timeout=0.02)
            is_due = not self._open_place() if at_the_closing else bucket.count("PUT", key, node.name) >= times
            if is_due and not ending.done():
                self._stage.reached[f"mover: {mishap}"] += 1
                if mishap == "kill":
                    node.crash()
                else:
                    node.pause()
                    asyncio.get_running_loop().call_later(rng.uniform(1, 15), node.resume)
                    self._paused.append(ending)
                return False
        return await ending and working.result()

    async def _attempt(self, member: Member, node: Node, errand: Errand) -> bool:
        with self._fleet.tolerating_errors(member, node), suppress(Conflict, JoinRefused):
            await errand(node)
            return True
        return False

    async def _revive_a_copy(self, original: str) -> None:
        """By a write, and by a recovery once it has lost its head. The witness sees whether either takes."""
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
                del place.objects[names.HEAD]
                try:
                    await _recover(None, node)
                except NotLive:
                    self._stage.reached["copy refused a recovery"] += 1

        await ends(node, node.spawn(write()))


async def _back_up(follows_erasures: bool, node: Node) -> None:
    async with await node.open(follow=False, timeout=CALM_TIMEOUT_S) as db:
        await db.backup(BACKUP, follow_erasures=follows_erasures)


async def _move(url: str, node: Node) -> None:
    async with await node.open(follow=False, timeout=CALM_TIMEOUT_S) as db:
        await db.move(url)


async def _recover(url: str | None, node: Node) -> None:
    await aio.recover(node.machine.path, to=url, environment=node.env, bucket=node.bucket, timeout=CALM_TIMEOUT_S)
