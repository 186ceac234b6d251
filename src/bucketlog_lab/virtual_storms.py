"""The large fleet in virtual time, while thousands of its runners start or leave at one moment.

python -m bucketlog_lab.virtual_storms [SHARE [SEED [work,cold,wake,leave [mirror]]]]

Unlike `virtual_fleet`, it weighs writes too, and a combiner counts each writer of the sample for all it stands for.
"""

import asyncio
import math
import sys
from collections import Counter
from collections.abc import Awaitable, Callable
from itertools import pairwise
from typing import Final, NamedTuple
from unittest import mock

from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import keys
from bucketlog.jobs.model import WorkControl
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.records import prefix_end
from bucketlog.writer.policy.waiting_room import WaitingRoom
from bucketlog_lab import virtual_fleet
from bucketlog_lab.bench.layout import CLOUD, LINKS, THROWAWAY
from bucketlog_lab.bench.report import quantile
from bucketlog_lab.machine import allow_many_files
from bucketlog_lab.simulation import VirtualBucket, run, true_time
from bucketlog_lab.simulation.bucket import EXPRESS_URL, Request
from bucketlog_lab.simulation.world import Node
from bucketlog_lab.virtual_fleet import VirtualFleet

_PER_S: Final = {"read": 4800.0, "write": 3500.0}  # the other 700 reads are of records on demand
_MOST_DELETED: Final = 250
_FULL_WEIGHT_WRITERS: Final = 5  # the stand-ins, and whoever renews the beacon
_SPREAD_S: Final = 0.5
_SHOWING_S: Final = 5.0
_LOOK_S: Final = 0.25


class Storm(NamedTuple):
    """At full size."""

    took_s: list[float]  # for each runner
    rounds_per_s: float
    longest_gap_s: float  # between rounds
    requests: Counter[str]  # by method, and how many were `refused`
    visible_p99_s: dict[str, float]  # by site


class _Bucket(virtual_fleet._Bucket):
    """Only the combiner and its deputy stand for themselves. Each post that they read weighs as much as its writer."""

    def __init__(self, seed: int, share: float) -> None:
        super().__init__(seed, share)
        self.counts = Counter[str]()
        self.rounds: list[float] = []
        self._until = dict.fromkeys(_PER_S, 0.0)
        self._posts: dict[str, float] = {}
        self._swapper = self._combiner = self._deputy = ""
        self.name_of_writer: Callable[[bytes], str] = lambda id: ""
        self.on_write = self._note_round

    def _note_round(self, key: str, body: bytes) -> None:
        if key == names.HEAD:
            self.rounds.append(true_time())
            combining = HeadBytes(body).header.combining
            self._combiner = self._swapper if combining.combiner else ""
            self._deputy = self.name_of_writer(combining.deputy) if combining.deputy else ""

    def admits(self, request: Request, cost: int) -> bool:
        now, site = true_time(), request.client.partition("-")[0]
        if (request.method, request.key) == ("PUT", names.HEAD):
            self._swapper = request.client
        if self.is_directory or not self.is_weighing:
            return VirtualBucket.admits(self, request, cost)
        kind = "read" if request.method in ("GET", "LIST") else "write"
        if request.client in (self._combiner, self._deputy):
            weight = min(_MOST_DELETED, cost * self._posts.get(request.key, 1.0))
        else:
            weight = float(kind == "write") if site == "rest" else 1 / self._share
        if request.method == "PUT" and names.first_id_of_post(request.key):
            self._posts[request.key] = weight
        if is_admitted := self._until[kind] <= now + 1:
            self._until[kind] = max(self._until[kind], now) + weight / _PER_S[kind]
        self.counts.update({request.method: round(weight), "refused": round(weight) * (not is_admitted)})
        self.reads.append(virtual_fleet.Read(now, site, kind, weight, not is_admitted))
        return is_admitted


class StormyFleet(VirtualFleet):
    """With `are_waiting`, throw-away runners are open but not at work until `all_work`."""

    bucket: _Bucket

    def __init__(self, share: float, seed: int = 0, *, are_waiting: bool = False) -> None:
        with mock.patch.object(virtual_fleet, "_Bucket", _Bucket):
            super().__init__(share, seed)
        self._are_waiting = are_waiting
        self._following: dict[Node, asyncio.Future[None]] = {}
        self._work: dict[Node, tuple[WorkControl, asyncio.Future[object]]] = {}
        self.bucket.name_of_writer = self._name_of_writer

    def _name_of_writer(self, id: bytes) -> str:
        writers = ((node.name, checkout_of(node.db)._writer) for node in self._shown)
        return next((name for name, writer in writers if writer and writer.machine.id == id), "")

    def places_in_line(self) -> list[bytes]:
        view = checkout_of(self._writers[False][-1].db).local.view()
        return [key for key, _, _ in view.scan(keys.IDLE, prefix_end(keys.IDLE))]

    async def add_mirror(self) -> None:
        owner = self._writers[False][0]
        await owner.run(owner.db.set_mirror(EXPRESS_URL))
        await asyncio.sleep(2 * _SHOWING_S)

    async def all_work(self) -> Storm:
        async def work(node: Node) -> None:
            self._begin_work(node)
            own, local = keys.IDLE + f"{node.name}/".encode(), checkout_of(node.db).local
            while not any(local.view().scan(own, prefix_end(own))):
                await asyncio.sleep(_LOOK_S)

        self._are_waiting = False
        return await self._at_once(work, [node for node in self.runners if node not in self._work])

    async def all_leave(self) -> Storm:
        async def leave(node: Node) -> None:
            control, working = self._work.pop(node)
            control.drain()
            await asyncio.wait([working])
            del self._shown[node]
            self._following.pop(node).cancel()
            await node.db.close()

        return await self._at_once(leave, list(self._work))

    async def all_wake(self, away_s: float = 130.0) -> Storm:
        """The laptops, which miss a layer for each half minute."""

        async def wake(node: Node) -> None:
            await (await node.open()).sync()
            self._following[node] = node.spawn(self._follow(node, self._shown.setdefault(node, [])))

        for node in (laptops := [node for node in self._following if self.kind_of(node) in LINKS]):
            del self._shown[node]
            self._following[node].cancel()
            await node.run(node.db.close())
        await asyncio.sleep(away_s)
        return await self._at_once(wake, laptops)

    async def cold_starts(self) -> Storm:
        self.cold_starts_s.clear()
        return await self._measured(self.storm(), self.cold_starts_s)

    async def _at_once(self, step: Callable[[Node], Awaitable[None]], nodes: list[Node]) -> Storm:
        took_s: list[float] = []

        async def timed(node: Node) -> None:
            await asyncio.sleep(self._random.uniform(0, _SPREAD_S))
            began_at = true_time()
            await step(node)
            took_s.append(true_time() - began_at)

        return await self._measured(asyncio.gather(*(node.spawn(timed(node)) for node in nodes)), took_s)

    async def _measured(self, storm: Awaitable[object], took_s: list[float]) -> Storm:
        count, share = WaitingRoom.crowd, self._share

        def crowd(room: WaitingRoom, now: float, extra_s: float) -> int:
            return (heard := count(room, now, extra_s)) + round(max(0, heard - _FULL_WEIGHT_WRITERS) * (1 / share - 1))

        began_at, before = true_time(), self.bucket.counts.copy()
        with mock.patch.object(WaitingRoom, "crowd", crowd):
            await storm
            ended_at, requests = true_time(), self.bucket.counts - before
            await asyncio.sleep(_SHOWING_S)
        rounds = [at for at in self.bucket.rounds if began_at <= at < ended_at]
        gap_s = max(later - earlier for earlier, later in pairwise([began_at, *rounds, ended_at]))
        visible_s = self.spell(began_at, ended_at).visible_p99_s
        return Storm(list(took_s), len(rounds) / (ended_at - began_at), gap_s, requests, visible_s)

    async def _start(self, node: Node, site: str) -> None:
        await asyncio.sleep(self._random.uniform(0, _SPREAD_S))
        began_at = true_time()
        await node.join(**({} if site == CLOUD else {"on_demand": True, "keep": ["live/"] * (site in LINKS)}))
        db = await node.open()
        if site == THROWAWAY:
            for suffix in "", ".absent", ".absent":
                await db.get(f"seeded/{self._random.randrange(virtual_fleet._SEEDED_RECORDS):06d}{suffix}")
            await self._commit(node)
            self.cold_starts_s.append(true_time() - began_at)
        self._following[node] = node.spawn(self._follow(node, self._shown.setdefault(node, [])))
        if site in (CLOUD, THROWAWAY):
            self.runners.append(node)
            if not (self._are_waiting and site == THROWAWAY):
                self._begin_work(node)

    def _begin_work(self, node: Node) -> None:
        jobs, control = {"never": virtual_fleet._work_for_ever}, WorkControl()
        self._work[node] = control, node.spawn(node.db.work(jobs, control=control))

    async def _keep_committing(self) -> None:
        while True:
            await asyncio.sleep(self._random.expovariate(self.commits_per_s))
            node = self._random.choice(self._writers[False])
            node.spawn(self._commit(node))


async def _report(share: float = 0.04, seed: int = 0, storms: str = "work,cold,leave", mirror: str = "") -> None:
    with StormyFleet(share, seed, are_waiting="work" in storms) as fleet:
        await fleet.start()
        if mirror:
            await fleet.add_mirror()
        for name in storms.split(","):
            await asyncio.sleep(_SHOWING_S)
            storm = await (fleet.cold_starts() if name == "cold" else getattr(fleet, f"all_{name}")())
            print(
                f"{name}: took {quantile(storm.took_s, 0.5):.1f} s, and at most {max(storm.took_s):.1f};",
                f"{storm.rounds_per_s:.1f} rounds a second, up to {storm.longest_gap_s:.1f} s apart;",
                *(f"{kind} {storm.requests[kind]:,}," for kind in ("GET", "PUT", "refused")),
                f"the worst site's visible p99 {max(storm.visible_p99_s.values(), default=math.nan):.1f} s",
                flush=True,
            )


if __name__ == "__main__":
    allow_many_files()
    run(_report(*(kind(text) for kind, text in zip((float, int, str, str), sys.argv[1:], strict=False))))
