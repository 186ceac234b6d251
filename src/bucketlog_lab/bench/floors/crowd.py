"""A crowd of writers, each waiting for one commit before its next, as a simulation of requests alone.

A writer posts, the combiner lists without a pause and swaps what the listings gave, and each machine polls for exactly
what it lacks. A machine's writers share a post once writes near the bucket's limit. Limits queue, and refuse nothing.
"""

import heapq
import itertools
import math
import random
from collections.abc import Iterator

from msgspec import Struct

from bucketlog_lab.bench.floors.setting import COMMIT_BYTES, Setting, draw
from bucketlog_lab.store.server.tallies import BURST_S

LISTERS, SHARDS = 8, 4
GATHER_S = 0.012
FIRST_LOOK_S, LOOK_S, FOLLOW_S = 0.19, 0.06, 0.3  # a machine's polls, with a writer waiting and without
FOLLOWERS_SHARE_OF_READS = 0.4
REPLY_BYTES = 600
REFUSED_SHARE = 0.033
TICK_S = 0.02

Process = Iterator[float]  # yields how long it waits


class Writer(Struct, eq=False):
    owed: float
    called: float = 0.0
    commit: float = math.inf


class Machine(Struct):
    site: str
    checkouts: int
    waiting: list[Writer] = []
    gathered: list[Writer] = []


class Crowd:
    def __init__(self, setting: Setting, owed: dict[int, float], spread_s: float, seed: int = 0) -> None:
        """`owed` gives each writer's commits."""
        self.now = 0.0
        self.saved = 0
        self._setting, self._profile, self._rng = setting, setting.profile, random.Random(seed)
        self._events: list[tuple[float, int, Process]] = []
        self._order = itertools.count()
        self._free_at: dict[str, float] = {}  # of each limit and link
        self._inbox: list[list[list[Writer]]] = [[] for _ in range(SHARDS)]
        self._listed: list[Writer] = []
        self._log: list[float] = []  # when each commit was called
        self._showings: list[tuple[int, int, float, int]] = []  # a stretch of the log, when, and to how many
        self._unfinished = 0
        machines = [(site, members) for site in setting.layout.sites for members in setting.layout.machines(site)]
        follow_s = max(FOLLOW_S, len(machines) / FOLLOWERS_SHARE_OF_READS / self._profile.reads_per_s)
        for site, members in machines:
            self._start(self._poll(machine := Machine(site, len(members)), follow_s))
            for member in filter(owed.get, members):
                self._unfinished += 1
                self._start(self._post(machine, Writer(owed[member])), self._rng.uniform(0, spread_s))
        for lister in range(LISTERS):
            self._start(self._list(lister % SHARDS))
        self._start(self._combine())

    def run(self, until: float = math.inf) -> None:
        """Until then, or until all is saved."""
        while self._unfinished and self.now < until:
            self.now, _, process = heapq.heappop(self._events)
            if (wait_s := next(process, None)) is not None:
                self._start(process, wait_s)

    def visible_p99_s(self) -> float:
        weights = [(end - first) * checkouts for first, end, _, checkouts in self._showings]
        sample = self._rng.choices(self._showings, weights, k=10_000)
        return sorted(moment - self._log[self._rng.randrange(first, end)] for first, end, moment, _ in sample)[9900]

    def _start(self, process: Process, after_s: float = 0.0) -> None:
        heapq.heappush(self._events, (self.now + after_s, next(self._order), process))

    def _queue(self, name: str, seconds: float, saved_up_s: float = 0.0) -> float:
        """Take a turn of this length, and return the wait for its end."""
        self._free_at[name] = max(self._free_at.get(name, -math.inf), self.now - saved_up_s) + seconds
        return max(0.0, self._free_at[name] - self.now)

    def _post(self, machine: Machine, writer: Writer) -> Process:
        writer.called, writer.commit = self.now, math.inf
        machine.waiting.append(writer)
        machine.gathered.append(writer)
        if len(machine.gathered) > 1:
            return
        if machine.checkouts > 1 and self._free_at.get("writes", -math.inf) > self.now - BURST_S / 2:
            yield GATHER_S
        post, machine.gathered = machine.gathered, []
        yield (self._setting.link(machine.site).round_trip_s + draw(self._rng, self._profile.write)) / 2
        yield self._queue("writes", 1 / self._profile.writes_per_s, BURST_S)
        self._rng.choice(self._inbox).append(post)

    def _list(self, shard: int) -> Process:
        while True:
            yield (half_s := draw(self._rng, self._profile.listing) / 2)
            posts, self._inbox[shard] = self._inbox[shard], []
            yield half_s + len(posts) * self._profile.listed_key_s
            self._listed += itertools.chain(*posts)

    def _combine(self) -> Process:
        while True:
            while not self._listed:
                yield TICK_S / 10
            writers, self._listed = self._listed, []
            yield (half_s := draw(self._rng, self._profile.write) / 2)
            for writer in writers:
                self._log.append(writer.called)
                writer.commit = len(self._log)
            yield half_s

    def _poll(self, machine: Machine, follow_s: float) -> Process:
        link, shown, polled_at = self._setting.link(machine.site), 0, -self._rng.uniform(0, follow_s)
        while True:
            due = polled_at + follow_s
            if machine.waiting:
                due = min(due, max(polled_at + LOOK_S, machine.waiting[0].called + FIRST_LOOK_S))
            if due > self.now + 1e-9:
                yield min(TICK_S if machine.waiting else FIRST_LOOK_S, due - self.now)
                continue
            polled_at = self.now
            yield (half_s := (link.round_trip_s + draw(self._rng, self._profile.read)) / 2)
            yield self._queue("reads", 1 / self._profile.reads_per_s, BURST_S)
            first, shown = shown, len(self._log)
            size = REPLY_BYTES + (shown - first) * COMMIT_BYTES
            yield half_s + self._queue(machine.site, size / link.bytes_per_s)
            self._showings.append((first, shown, self.now, machine.checkouts))
            for writer in [writer for writer in machine.waiting if writer.commit <= shown]:
                machine.waiting.remove(writer)
                self._judge(machine, writer)

    def _judge(self, machine: Machine, writer: Writer) -> None:
        if self._rng.random() > REFUSED_SHARE:
            writer.owed -= 1
            self.saved += 1
        if writer.owed:
            self._start(self._post(machine, writer))
        else:
            self._unfinished -= 1


def burst_s(setting: Setting, owed: dict[int, int], spread_s: float) -> tuple[float, float]:
    """Until all is saved, and the p99 from call to visible. Each is the median of three runs."""
    runs = []
    for seed in range(3):
        crowd = Crowd(setting, dict(owed), spread_s, seed)
        crowd.run()
        runs.append((crowd.now, crowd.visible_p99_s()))
    all_saved_s, visible_s = (sorted(figures)[1] for figures in zip(*runs, strict=True))
    return all_saved_s, visible_s


def commits_per_s(setting: Setting, writers: list[int], spread_s: float) -> float:
    crowd = Crowd(setting, dict.fromkeys(writers, math.inf), spread_s)
    crowd.run(until=spread_s + 2)
    saved, began = crowd.saved, crowd.now
    crowd.run(until=began + 5)
    return (crowd.saved - saved) / (crowd.now - began)
