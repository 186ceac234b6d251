"""What the job workloads share: a fleet of runners, a director that submits, and a diary kept outside the product.

The last member directs. The first ones run jobs, and those in between only follow the log.
"""

import argparse
import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, Literal

import msgspec

from bucketlog import JobDefinition, OutcomeUnknown, RunningJob, Unavailable, WorkControl
from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import ledger
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.job_starts import Start, result_key
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.trial import Members, Scenario, Step, run_trial
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.store import Fault

LOOK_S = 1.0

Body = Callable[[RunningJob], Awaitable[None]]


class Note(msgspec.Struct, array_like=True, gc=False):
    kind: Literal["submit", "saved", "start", "end", "cut", "freeze", "thaw", "kill", "pause", "leave"]
    at: float  # seconds from the start of the trial
    member: int
    job: str = ""
    generation: int = 0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkouts", type=count, default=2000, help="processes, all awake (%(default)s)")
    parser.add_argument("--runners", type=count, help="of them that run jobs (seven in ten)")
    parser.add_argument("--runner-every", type=count, default=1, help="20 is one on each cloud machine (%(default)s)")
    parser.add_argument("--concurrency", type=count, default=1, help="of each runner (%(default)s)")
    parser.add_argument("--ttl", type=float, default=30.0, help="of each job's lease (%(default)s)")
    parser.add_argument("--lead-in-s", type=float, default=15.0, help="for the runners to start (%(default)s)")
    parser.add_argument("--give-up-s", type=float, default=900, help="stop and report what was done (%(default)s)")


def runners_in(options: Mapping[str, Any]) -> int:
    return int(max(1, min(options["checkouts"] - 1, options["runners"] or math.ceil(options["checkouts"] * 0.7))))


class Hand:
    """One member's part in a job workload."""

    def __init__(self, actor: Actor) -> None:
        self.actor = actor
        self.name = f"bench-{actor.run}"
        self.is_director = actor.index == actor.options["checkouts"] - 1
        rank, between = divmod(actor.index, actor.options.get("runner_every", 1))
        self.is_runner = rank < runners_in(actor.options) and not between
        self._diary = _diary_path(actor.checkout, actor.run)
        self._over_id = f"{self.name}-over"

    def note(self, kind: Any, job: str = "", generation: int = 0, at: float | None = None) -> None:
        """On disk at once, since the process may be killed next."""
        note = Note(kind, round(self.elapsed_s if at is None else at, 4), self.actor.index, job, generation)
        with self._diary.open("ab") as file:
            file.write(msgspec.json.encode(note) + b"\n")

    @property
    def elapsed_s(self) -> float:
        return self.actor.now() - self.actor.start

    def strike(self, fault: str, job: RunningJob) -> None:
        self.note(fault, job.id, job.generation)
        self.actor.strike(fault)

    def function(self, body: Body | None = None) -> Callable[[RunningJob], Awaitable[dict[str, Any]]]:
        async def run(job: RunningJob) -> dict[str, Any]:
            self.note("start", job.id, job.generation)
            try:
                if body:
                    await body(job)
            except asyncio.CancelledError:
                self.note("cut", job.id, job.generation)
                raise
            self.note("end", job.id, job.generation)
            return {"put": Start(job.id, job.generation, self.actor.index).result()}

        return run

    def command(self) -> list[str]:
        """As `function`, in a shell. Its note of the start has no time."""
        job, generation = "$BUCKETLOG_JOB_ID", "$BUCKETLOG_GENERATION"
        note = rf'echo "[\"start\",0,{self.actor.index},\"{job}\",{generation}]" >> "$0"'
        result = rf'echo "{{\"put\":{{\"{result_key(job)}\":{generation}}}}}" > "$BUCKETLOG_RESULT"'
        return ["sh", "-c", f"{note}; {result}", str(self._diary)]

    async def play(
        self,
        direct: Callable[["Hand"], Awaitable[list[str]]],
        body: Body | None = None,
        definitions: Mapping[str, JobDefinition] | None = None,
    ) -> None:
        """`direct` starts the jobs and gives their ids. Everyone stays until those have ended."""
        if self.is_director:
            await self.actor.sleep_until(self.actor.options["lead_in_s"])
            await self._see_through(await direct(self))
        elif self.is_runner:
            await self._work(definitions or {self.name: JobDefinition(function=self.function(body), attempts=20)})
        else:
            await self.wait_for_notice(self._over_id)

    async def submit(self, numbers: range) -> list[str]:
        jobs: list[Any] = [{"name": self.name, "id": f"{self.actor.run}-{n}", "args": n} for n in numbers]
        self.note("submit", f"{self.actor.run}-{numbers[0]}")
        return await self.submit_all(jobs)

    async def submit_all(self, jobs: list[Any]) -> list[str]:
        await self._insist(lambda: self.actor.db.commit(submit=jobs))
        return [str(job["id"]) for job in jobs]

    async def post_notice(self, id: str, value: Any = None) -> None:
        """A job that nobody defines carries word to every host, and leaves the audited records alone."""
        await self._insist(lambda: self.actor.db.jobs.submit("notice", id, value))

    async def wait_for_notice(self, id: str) -> Any:
        """`jobs.show` would ask the bucket each time, and then survey the runners, at more than the jobs cost."""
        look = partial(checkout_of(self.actor.db).read, partial(ledger.load, id=id), None)
        while not (notice := await self._insist(look)):
            await asyncio.sleep(LOOK_S)
        return msgspec.json.decode(notice.stored.args)

    async def _see_through(self, ids: list[str]) -> None:
        ends = self.actor.trace.notes["ledger"] = {}
        self.actor.trace.notes["jobs"] = len(ids)
        for id in ids:
            while not ((job := await self._insist(lambda id=id: self.actor.db.jobs.show(id))) and job.has_ended):
                await asyncio.sleep(0.1)
            ends[id] = job.state, [(attempt.generation, attempt.outcome) for attempt in job.attempts]
        self.actor.trace.notes["all_ended_s"] = self.elapsed_s
        await self.post_notice(self._over_id)

    async def _work(self, definitions: Mapping[str, JobDefinition]) -> None:
        control = WorkControl()
        async with asyncio.TaskGroup() as tasks:
            options = {name: self.actor.options[name] for name in ("ttl", "concurrency")}
            tasks.create_task(self.actor.db.work(definitions, control=control, **options))
            await self.wait_for_notice(self._over_id)
            control.drain()
        self.note("leave")

    async def _insist(self, call: Callable[..., Awaitable[Any]]) -> Any:
        """Submissions with ids can be repeated safely."""
        while True:
            try:
                return await call()
            except (Unavailable, OutcomeUnknown):
                await asyncio.sleep(LOOK_S)


def run(harness: BenchHarness, act: Step, during: Callable[[BenchHarness, Members], None] | None = None) -> None:
    checkouts = max(2, harness.args.checkouts)
    harness.options["checkouts"] = checkouts
    run_trial(
        harness, Scenario(layout=Layout.reference(checkouts), act=act, during=during, give_up_s=harness.args.give_up_s)
    )
    diaries = [path for n in harness.members if (path := _diary_path(harness.checkout(n), harness.run)).exists()]
    harness.record.notes["diary"] = b"".join(path.read_bytes() for path in diaries)
    for path in diaries:
        path.unlink()


async def one_job_each(hand: Hand) -> list[str]:
    return await hand.submit(range(runners_in(hand.actor.options)))


def all_busy_s(options: Mapping[str, Any]) -> float:
    """When the jobs of `one_job_each` have had time to start."""
    return float(2 * options["lead_in_s"])


def fault_while_busy(harness: BenchHarness, faults: list[Fault], seconds: float) -> None:
    """Between the marks "fault" and "healed". The note "fired" says how often each struck."""
    began = harness.record.start + all_busy_s(harness.options)
    for name, moment, in_force in ("fault", began, faults), ("healed", began + seconds, []):
        harness.hosts.sleep_until(moment)
        if harness.hosts.leads:
            harness.record.notes["fired"] = harness.store.fired()
            harness.store.set_faults(in_force, seed=harness.options["seed"])
        harness.mark(name)


def has_left(harness: BenchHarness, runner: int) -> bool:
    diary = _diary_path(harness.checkout(runner), harness.run)
    return diary.exists() and b'["leave"' in diary.read_bytes()


def read_diary(results: Results) -> list[Note]:
    lines = b"".join(host.notes["diary"] for host in results.hosts)
    return sorted(msgspec.json.Decoder(Note).decode_lines(lines), key=lambda note: note.at)


def _diary_path(checkout: Path, run: str) -> Path:
    return checkout / f"diary-{run}"
