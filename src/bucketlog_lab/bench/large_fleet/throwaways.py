"""Runners that start on an empty disk, read a few keys, commit, take jobs for some minutes, and leave."""

import traceback
from pathlib import Path
from typing import Any

import msgspec

from bucketlog_lab.bench.actor import Actor, Role, trace_of_the_dead, until_available
from bucketlog_lab.bench.dataset import seeded_record, zipf_rank
from bucketlog_lab.bench.everyday_jobs import Runner
from bucketlog_lab.bench.footprint import resident_mb
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.large_fleet import blind_spells, loss, practice
from bucketlog_lab.bench.large_fleet.members import take_part
from bucketlog_lab.bench.large_fleet.plan import Plan, Visit, job_name
from bucketlog_lab.bench.layout import THROWAWAY
from bucketlog_lab.bench.records import Trace
from bucketlog_lab.bench.trial import role_of
from bucketlog_lab.fleet import Link, Member
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S

ABSENT_READS = 2


class Stay(msgspec.Struct):
    """From the start of the trial."""

    cold_start_s: float | None  # None if it was there at the start
    is_together: bool
    opened: float
    left: float  # or would have, had its machine not been lost


class Throwaways:
    """The harness's side. This host's are forked beforehand, and each waits for its time."""

    def __init__(self, harness: BenchHarness, plan: Plan, folder: Path) -> None:
        self._harness, self._plan, self._folder = harness, plan, folder
        self._members: dict[int, Member] = {}

    def spawn(self) -> None:
        harness = self._harness
        harness.record.layout = layout = self._plan.layout
        machines = list(zip(self._plan.visits, layout.machines(THROWAWAY), strict=True))
        starting: list[int] = []
        for visit, machine in machines[harness.hosts.index :: harness.hosts.count]:
            name = layout.machine_of(machine[0])
            disk, is_lost = self._folder / name, name in self._plan.lost_machines
            for index in machine:
                role = role_of(harness, index, disk / str(index))
                role.writes_path = str(self._last_words(index))
                task = role, harness.url, visit, self._plan.loss_at, is_lost
                environ = harness.environ(harness.client(index), disk / "cache")
                self._members[index] = harness.fleet.spawn(_visit, task, environ)
            if len(starting := [*starting, *machine]) >= CORES:
                harness.fleet.hear(map(self._members.__getitem__, starting), SET_UP_TIMEOUT_S)
                starting = []
        harness.fleet.hear(map(self._members.__getitem__, starting), SET_UP_TIMEOUT_S)

    def start(self) -> None:
        self._harness.fleet.tell(self._members.values(), self._harness.record.start)

    def wait_for_traces(self) -> list[Trace]:
        heard = self._harness.fleet.hear(self._members.values(), SET_UP_TIMEOUT_S, may_die=True)
        return [
            msgspec.convert(heard[member], Trace) if member in heard else trace_of_the_dead(n, self._last_words(n))
            for n, member in self._members.items()
        ]

    def _last_words(self, index: int) -> Path:
        return self._folder / f"{index}.notes"


async def _visit(link: Link, task: Any) -> Trace:
    role, url, visit, loss_at, is_lost = msgspec.convert(task, tuple[Role, str, Visit, float | None, bool])
    actor = Actor(role)
    actor.trace.notes["unopened_mb"] = resident_mb()
    take_part(actor, THROWAWAY, [])
    if visit.arrives is None:
        await _start(actor, url, role.seeded_records)
    actor.start = await link.ask()
    if loss_at is not None and (visit.arrives or 0) < loss_at:
        loss.await_the_loss(actor, loss_at, is_lost)
    try:
        await _stay(actor, url, visit, role.seeded_records)
    except Exception:  # it fails the run's report, and the thousands of other traces are kept
        actor.trace.notes["raised"] = traceback.format_exc()
    return actor.trace


async def _stay(actor: Actor, url: str, visit: Visit, seeded_records: int) -> None:
    cold_start_s = None
    if visit.arrives is not None:
        await actor.sleep_until(visit.arrives)
        await _start(actor, url, seeded_records)
        cold_start_s = actor.now() - actor.start - visit.arrives
    stay = actor.trace.notes["stay"] = Stay(cold_start_s, visit.is_together, actor.now() - actor.start, visit.leaves)
    runner = Runner(actor, job_name(actor.run, is_for_sample=True))
    blind_spells.watch(actor, visit.leaves)
    await actor.sleep_until(visit.leaves)
    stay.left = actor.now() - actor.start
    await runner.finish()
    await actor.leave()


async def _start(actor: Actor, url: str, seeded_records: int) -> None:
    """From an empty disk to its first saved commit."""
    await until_available(lambda: practice.join_runner(url, actor.checkout))
    await until_available(lambda: actor.reopen(follow=True))
    number = (zipf_rank(actor.random) - 1) % seeded_records
    await actor.read(seeded_record(number)[0], number)
    for _ in range(ABSENT_READS):
        await actor.read(f"{seeded_record(actor.random.randrange(seeded_records))[0]}.absent")
    await actor.read(actor.key(zipf_rank(actor.random), actor.draw_area()))
    await actor.save(actor.three_records())
