"""One seed: two to four times, the store is looked after, struck by a disaster, and recovered."""

import asyncio
import logging
import traceback
from collections import Counter
from contextlib import suppress
from hashlib import sha256
from random import Random

from bucketlog import aio
from bucketlog.errors import Error
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.tuning import Tuning
from bucketlog_lab.checker import Violation
from bucketlog_lab.simulation.bucket import StoredObject, VirtualBucket
from bucketlog_lab.simulation.chains.operator import Lost, Operator
from bucketlog_lab.simulation.chains.team import Team
from bucketlog_lab.simulation.loop import run
from bucketlog_lab.simulation.scenario import Result, without_cycle_collection
from bucketlog_lab.simulation.world import World

_TIME_LIMIT_S = 5000.0


def simulate_chain(seed: int, *, verbose: bool = False) -> Result:
    rng = Random(f"server {seed}")
    bucket = VirtualBucket(seed, latency_s=rng.choice((0.01, 0.05)))
    bucket.is_like_minio, bucket.is_versioned = rng.random() < 0.5, rng.random() < 0.2
    tuning = Tuning(seal_bytes=rng.choice((300, 2000)), inline_min_bytes=rng.choice((0, 500, 16 << 10)))
    violations, logger = [], logging.getLogger("bucketlog")
    with without_cycle_collection(), World(seed, tuning, bucket) as world:
        team = Team(world)

        def divert(record: logging.LogRecord) -> bool:
            team.note(f"logged: {record.getMessage()}")
            return False

        logger.addFilter(divert)
        try:
            run(_Chain(team).run(), limit_s=_TIME_LIMIT_S)
        except Lost as error:
            violations.append(Violation("a saved write is lost", str(error)))
        except Exception as error:
            violations.append(Violation("unexpected exception", "".join(traceback.format_exception(error))))
        finally:
            logger.removeFilter(divert)
    trace = [f"{time:9.4f} {text}" for time, text in team.notes]
    fingerprint = sha256(repr(bucket.requests).encode()).hexdigest()[:16]
    return Result(seed, violations, Counter(), team.reached, fingerprint, trace if verbose else [])


class _Chain:
    def __init__(self, team: Team) -> None:
        self._team, self._operator = team, Operator(team)
        self._rng = Random(f"chain {team.world.seed}")
        self._pasts: dict[str, list[tuple[dict[str, StoredObject], set[str]]]] = {}  # by place: objects, and writes

    @property
    def _place(self) -> VirtualBucket:
        return self._team.world.bucket.place(self._team.home)

    async def run(self) -> None:
        team, rng = self._team, self._rng
        founder = team.world.machine("founder").new_node()
        await founder.run(founder.init())
        team.start_writing(founder.machine)
        for kind in rng.choice(((), ("internal", "lost_reply", "missing"))):
            team.world.bucket.inject(kind, "PUT" if kind == "lost_reply" else None, probability=0.01)
        chores = self._snapshot, self._erase, self._back_up, self._move, self._rehearse
        for _ in range(rng.randint(2, 4)):
            for _ in range(2):
                await team.hire()
                self._pasts.setdefault(team.home, []).append((dict(self._place.objects), set(team.owed)))
                await asyncio.sleep(rng.uniform(0, 3))
                with suppress(Error):
                    node = team.process_on(await team.join(team.home))
                    team.note(f"{node.name} does a chore: {(chore := rng.choice(chores)).__name__}")
                    async with await node.open(follow=False) as db:
                        await node.run(chore(db))
                self._operator.follow_addresses()
            if not await self._operator.audit(set()):
                team.reached["chain ended by a store that takes no write"] += 1
                return
            await self._strike()
            while self._operator.held_swaps:
                team.world.bucket.heal(self._operator.held_swaps.pop())
            await asyncio.sleep(rng.choice((0, 1, 10)))
            if not await self._operator.repair():
                team.reached["chain ended by refusals"] += 1
                return
        await asyncio.sleep(10)
        await self._operator.audit(set())

    async def _snapshot(self, db: aio.Database) -> None:
        await db.snapshot()

    async def _erase(self, db: aio.Database) -> None:
        await db.snapshot()
        await db.gc(keep_history=0)

    async def _back_up(self, db: aio.Database) -> None:
        url = self._operator.new_prefix()
        await db.backup(url)
        self._operator.backup_of[self._team.home] = url

    async def _move(self, db: aio.Database) -> None:
        await db.move(self._rng.choice([*self._operator.former[-1:], self._operator.new_prefix()]))

    async def _rehearse(self, _: aio.Database) -> None:
        """A forced recovery beside the healthy store, which takes a write of its own."""
        team = self._team
        machine = await team.join(team.home)
        if await self._operator.run(machine, to=self._operator.new_prefix(), force=True, rehearsal=True) is None:
            async with await team.process_on(machine).open(follow=False) as db:
                await db.put("rehearsed", 1)

    async def _strike(self) -> None:
        team, rng, place = self._team, self._rng, self._place
        pasts, former = self._pasts.get(team.home), [url for url in self._operator.former if url in self._pasts]
        kinds = ["head lost", "head damaged", "emptied", "head damaged, and older segments deleted"]
        kinds += ["head put back", "rolled back", "rolled back", "rolled back, and then head lost"] if pasts else []
        kind = rng.choice(kinds + ["former place reopened, and head lost"] * 2 * bool(former))
        if "segments" in kind:
            last = HeadBytes(place.objects[names.HEAD].body).header.position.round
            async with await team.process_on(await team.join(team.home)).open(follow=False) as db:
                await team.put(db)  # its spare stays, to show that there were earlier rounds
            for key in place.keys(names.LINEAGES):
                if "/segments/" in key and (names.round_of(key) or 0) < last and rng.random() < 0.5:
                    place.delete(key)
        team.note(f"disaster at {team.home}: {kind}")
        team.reached[f"disaster: {kind}"] += 1
        objects, owed = rng.choice(pasts) if pasts else ({}, set())
        if kind == "head put back":
            place.objects[names.HEAD] = objects[names.HEAD]
        elif "damaged" in kind:
            place.write(names.HEAD, place.objects[names.HEAD].body[:-1])
        elif kind == "emptied" or "rolled back" in kind:
            place.objects, team.owed = ({}, set()) if kind == "emptied" else (dict(objects), owed & team.saved)
            place.replaced.clear()
            team.wipes += 1
        elif "former" in kind:
            team.reopened.add(url := rng.choice(former))
            team.world.bucket.place(url).objects = dict(rng.choice(self._pasts[url])[0])
        if "then" in kind:
            await asyncio.sleep(5)
        if "lost" in kind:
            place.delete(names.HEAD)
