"""A member's side of a trial: one process with one checkout, which records what it asks and what it is told."""

import asyncio
import contextlib
import itertools
import os
import pkgutil
import random
import resource
import signal
import sys
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec

import bucketlog
from bucketlog import Position, aio
from bucketlog.environment import Environment
from bucketlog.tuning import Tuning
from bucketlog_lab.bench import dataset
from bucketlog_lab.bench.records import Changes, Outcome, Read, Trace, Write
from bucketlog_lab.fleet import Link
from bucketlog_lab.machine import queued_s
from bucketlog_lab.store.control import Clock

READ_INTERVAL_S = 4.0  # mean, between one follower's sampled reads
SEEDED_READ_SHARE = 0.25
PRECONDITION_SHARE = 0.1
RECORDS_A_COMMIT = 3
HOTTEST_RANKS = 1, 2, 3  # any round of a burst writes some of these
READ_AGAIN_S = 0.1
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}

T = TypeVar("T")
TimedStep = tuple[float, Callable[[], Coroutine[Any, Any, object]]]  # seconds from the start


class Role(msgspec.Struct):
    member: int
    checkout: str
    run: str
    seeded_records: int
    options: dict[str, Any]
    prepare: str  # the names of functions that take an Actor
    act: str
    give_up_s: float
    settle_s: float
    clock: Clock
    writes_path: str  # where writes are noted for a process that may not live to report them
    large_records: bool = False


class Actor:
    db: aio.Database

    def __init__(self, role: Role) -> None:
        self.index = role.member
        self.run = role.run
        self.options = role.options
        self.clock = role.clock
        self.checkout = Path(role.checkout)
        self.random = random.Random(f"{role.options['seed']}/{role.member}")
        self.trace = Trace(role.member)
        self.start = 0.0  # known once every member is prepared
        self.plan: Any = None  # whatever `prepare` leaves for `act`
        self.may_be_killed = False  # if so, each write is noted on disk before it is sent
        self.likely_new_ranks: Callable[[], Iterable[int]] = lambda: HOTTEST_RANKS  # of keys that were just written
        self.home_area: int | None = None  # in a fleet of teams, where it looks for news,
        self.draw_area: Callable[[], int | None] = lambda: None  # and where it commits or reads next
        self.on_advance: Callable[[], None] = lambda: None
        self.is_open = False
        self._role = role
        self._exit = contextlib.AsyncExitStack()
        self._follower: asyncio.Task[None] | None = None
        self._advanced = asyncio.Event()
        self._shown: list[tuple[int, float]] = []
        self._floor = 0
        self._serials = itertools.count()
        self._errands: list[asyncio.Task[None]] = []
        self._probes = None
        if role.options.get("timeline"):
            from bucketlog_lab.bench.timeline.probes import Probes  # an older product may lack what they wrap

            self._probes = Probes(role.member)

    def now(self) -> float:
        return time.monotonic() + self.clock.offset_s

    async def sleep_until(self, seconds_from_start: float) -> None:
        await asyncio.sleep(self.start + seconds_from_start - self.now())

    async def take_steps(self, steps: list[TimedStep]) -> None:
        """Each starts at its time, however many are under way."""
        async with asyncio.TaskGroup() as tasks:
            for moment, step in sorted(steps, key=lambda step: step[0]):
                await self.sleep_until(moment)
                tasks.create_task(step())

    def key(self, rank: int, area: int | None = None) -> str:
        return dataset.run_key(self.run, rank, self.home_area if area is None else area)

    async def open(self, *, follow: bool) -> None:
        """A checkout that follows is awake: it notes when each commit shows, and samples reads."""
        environment = Environment(Tuning(**sizes)) if (sizes := self.options.get("tuning")) else None
        self.db = await self._exit.enter_async_context(aio.open(self.checkout, environment=environment))
        self.is_open = True
        await self.db.sync()
        if follow:
            self.trace.follows = True
            self._follower = asyncio.create_task(self._follow())

    async def close(self) -> None:
        if self._follower:
            self._follower.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await self._follower
            self._follower = None
        self.is_open = False
        await self._exit.aclose()

    async def reopen(self, *, follow: bool = False) -> None:
        """This ends its downloads, and the attempts that outlive their caller."""
        follows = follow or self._follower is not None
        await self.close()
        await self.open(follow=follows)

    async def read(self, key: str, seeded_number: int | None = None) -> Read | None:
        """None if the read was refused, which the promises allow."""
        floor = self._floor
        try:
            record = await self.db.get(key)
        except bucketlog.Unavailable:
            return None
        value = record.value if record.exists else None
        read = Read(key, value, record.version, record.commit, floor, seeded_number)
        self.trace.reads.append(read)
        self._floor = max(self._floor, record.commit)
        return read

    def value(self) -> dict[str, Any]:
        """No two writes have the same value, so a record or a commit shows whose it is."""
        return dataset.written_value(self.random, f"{self.index}-{next(self._serials)}", self._role.large_records)

    def three_records(self, first_rank: int | None = None) -> Changes:
        """With keys drawn Zipf."""
        area = self.draw_area()
        records: Changes = {self.key(first_rank, area): self.value()} if first_rank else {}
        while len(records) < RECORDS_A_COMMIT:
            records[self.key(dataset.zipf_rank(self.random), area)] = self.value()
        return records

    async def commit_typical(self, label: str = "", first_rank: int | None = None) -> Write:
        """Three records. One commit in ten expects the version of a key that it has just read."""
        records, expect = self.three_records(first_rank), {}
        if self.random.random() < PRECONDITION_SHARE and (read := await self.read(next(iter(records)))):
            expect[read.key] = read.version
        return await self.commit(records, expect, label=label)

    async def commit(
        self, put: Changes, expect: dict[str, int] | None = None, add: dict[str, int] | None = None, label: str = ""
    ) -> Write:
        with self.writing(Write(self.index, 0.0, put, expect or {}, add or {}, label=label)) as write:
            write.commit = (await self.db.commit(put=write.put, expect=write.expect, add=write.add)).commit
        if write.outcome is Outcome.REFUSED:
            self._errands.append(asyncio.create_task(self._read_after(write)))
        return write

    async def _read_after(self, refused: Write) -> None:
        """A copy that is behind may not hold the cause of a refusal yet, but its next read must."""
        refused.shown_after = sys.maxsize
        with contextlib.suppress(bucketlog.Error):
            refused.shown_after = (await self.db.get(self.key(1))).commit

    async def save(self, put: Changes) -> None:
        """For a write that the run cannot do without."""
        while (await self.commit(put)).outcome is not Outcome.SAVED:
            pass

    @contextlib.contextmanager
    def writing(self, write: Write) -> Iterator[Write]:
        """Times the block as one write, and turns the errors that a write may end with into its outcome."""
        self.trace.writes.append(write)
        write.shown_before, write.called = self._floor, self.now()
        if self.may_be_killed:
            self._note(Trace(self.index, [write]))
        try:
            yield write
            write.outcome = Outcome.SAVED
        except bucketlog.Conflict:
            write.outcome = Outcome.REFUSED
        except (bucketlog.Unavailable, bucketlog.LeaseLost):
            write.outcome = Outcome.UNAVAILABLE
        except bucketlog.OutcomeUnknown:
            write.outcome = Outcome.UNKNOWN
        write.returned = self.now()
        write.shown_after = self.db.position.commit if self.is_open else write.commit
        self._floor = max(self._floor, write.commit)
        if self.may_be_killed:
            self._note(Trace(self.index, [write]))

    def strike(self, fault: str) -> None:
        """Kill or pause this process. The harness resumes a paused one."""
        self.trace.struck, self.trace.follows = fault, False
        self.trace.notes["struck_s"] = self.now() - self.start
        if fault == "kill":
            self._note_showings()
        self._note(self.trace)
        os.kill(os.getpid(), SIGNALS[fault])

    async def play(self, link: Link) -> Trace:
        """The steps match those of `run_trial`."""
        await pkgutil.resolve_name(self._role.prepare)(self)
        self.start, self.clock = msgspec.convert(await link.ask(), tuple[float, Clock])
        queued_before_s = queued_s()
        await self.sleep_until(0)
        self.trace.late_s = self.now() - self.start
        cpu_before_s = time.process_time()
        await self._act()
        last_commit = await link.ask(max((write.commit for write in self.trace.writes), default=0))
        await self._wait_to_show(last_commit)
        self._note_costs(cpu_before_s)
        await link.ask()
        self.trace.queued_s = queued_s() - queued_before_s
        self._note_showings()
        if not self.is_open:
            await self.open(follow=False)
        self.trace.ending = ending_of(await self.db.sync())
        while await link.ask(self.trace.ending):
            self.trace.ending = ending_of(await self.db.sync())
        for rank in (1, dataset.zipf_rank(self.random)):
            await self.read(self.key(rank))
        await self.close()
        return self.trace

    async def leave(self) -> None:
        """For a member that does not `play`, and goes before the end."""
        await self._wait_to_show((await until_available(self.db.sync)).commit)
        self._note_costs(0.0)
        self._note_showings()
        self.trace.has_left = True
        await self.close()

    def _note_costs(self, cpu_before_s: float) -> None:
        self.trace.cpu_s = time.process_time() - cpu_before_s
        self.trace.peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1.024e-3

    def _note_showings(self) -> None:
        self.trace.shown_commits = [commit for commit, _ in self._shown]
        self.trace.shown_ms = [round(1000 * (moment - self.start)) for _, moment in self._shown]
        if self._probes:
            self.trace.timeline = self._probes.timeline(self.start, self.clock.offset_s)

    async def _act(self) -> None:
        try:
            async with asyncio.timeout(self._role.give_up_s) as limit:
                await pkgutil.resolve_name(self._role.act)(self)
        except TimeoutError:
            if not limit.expired():
                raise
            if self.is_open:
                await self.reopen()

    async def _follow(self) -> None:
        """A sampled read may have to fetch an old record. New commits show meanwhile, so it is made on the side."""
        rng, sampling = random.Random(self.random.random()), None
        next_read = self.now() + rng.uniform(0, READ_INTERVAL_S)
        self._show(self.db.position.commit)
        async with asyncio.TaskGroup() as tasks:
            async for position in self.db.follow():
                is_due = position.commit != self._shown[-1][0] and self._show(await self._read_the_news()) >= next_read
                if is_due and (sampling is None or sampling.done()):
                    next_read = self.now() + rng.expovariate(1 / READ_INTERVAL_S)
                    sampling = tasks.create_task(self._read_a_sample(rng))

    async def _read_a_sample(self, rng: random.Random) -> None:
        if rng.random() < SEEDED_READ_SHARE:
            number = rng.randrange(self._role.seeded_records)
            await self.read(dataset.seeded_record(number)[0], number)
        else:
            await self.read(self.key(dataset.zipf_rank(rng), self.draw_area()))

    async def _read_the_news(self) -> int:
        """Returns the commit that was read. A position alone, or any other key, may leave the new rounds undecoded."""
        while True:
            try:
                for rank in self.likely_new_ranks():
                    record = await self.db.get(self.key(rank))
                    if record.version > self._shown[-1][0] and record.value is not None:
                        self.trace.shown_by_record += 1
                        break
                return record.commit
            except bucketlog.Unavailable:
                await asyncio.sleep(READ_AGAIN_S)

    def _show(self, commit: int) -> float:
        now = self.now()
        if not self._shown or commit != self._shown[-1][0]:
            self._shown.append((commit, now))
            self._floor = max(self._floor, commit)
            self._advanced.set()
            self.on_advance()
            if self._probes:
                self._probes.note_advance()
        return now

    async def _wait_to_show(self, commit: int) -> None:
        """Without asking the checkout to catch up: how long it takes unasked is the thing measured."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._role.settle_s):
                while self._follower and (not self._shown or self._shown[-1][0] < commit):
                    self._advanced.clear()
                    await self._advanced.wait()
        if self._follower and self._follower.done():
            self._follower.result()

    def _note(self, trace: Trace) -> None:
        with Path(self._role.writes_path).open("ab") as file:
            file.write(msgspec.json.encode(trace) + b"\n")


async def until_available(call: Callable[[], Awaitable[T]]) -> T:
    """An overloaded bucket should lengthen a run's times, and not end it."""
    while True:
        with contextlib.suppress(bucketlog.Unavailable):
            return await call()
        await asyncio.sleep(READ_AGAIN_S)


def ending_of(position: Position) -> tuple[int, str]:
    return position.commit, position.digest


def trace_of_the_dead(member: int, writes_path: Path) -> Trace:
    """What a member noted before it was killed."""
    trace = Trace(member)
    writes: dict[float, Write] = {}
    lines = writes_path.read_bytes().split(b"\n")[:-1] if writes_path.exists() else []
    for noted in (msgspec.json.decode(line, type=Trace) for line in lines):
        writes |= {write.called: write for write in noted.writes}
        if noted.struck:
            trace = noted
    trace.writes = list(writes.values())
    return trace


async def perform(link: Link, role: Any) -> Trace:
    return await Actor(msgspec.convert(role, Role)).play(link)


async def open_and_follow(actor: Actor) -> None:
    await actor.open(follow=True)


async def stay_closed(_: Actor) -> None:
    """Nothing holds the checkout open between writes."""
