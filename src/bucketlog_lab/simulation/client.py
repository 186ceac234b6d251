"""A simulated process as its activities see it."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from random import Random
from typing import Any

from bucketlog.checkout import noted_ids
from bucketlog_lab.checker import Violation
from bucketlog_lab.checker.events import Event, Reply, Troubled
from bucketlog_lab.checker.recorder import Recorder
from bucketlog_lab.simulation.bucket import StoredObject
from bucketlog_lab.simulation.loop import running_loop, true_time
from bucketlog_lab.simulation.world import Machine, Node, World

SECRET = "a token that a job let slip"
_AFTERMATH_S = 1.0  # for a process to try again


@dataclass
class Stage:
    """What the parts of one run share."""

    world: World
    events: list[Event] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)  # those that no client could see
    notes: list[tuple[float, str]] = field(default_factory=list)
    reached: Counter[str] = field(default_factory=Counter)  # how often each rare path was taken
    in_doubt: dict[str, str] = field(default_factory=dict)
    round: int = 0  # of the newest head
    is_turn: bool = False  # it names a writer for one round
    is_fault_phase: bool = True
    is_bucket_lost: bool = False  # until it has been recovered
    was_bucket_lost: bool = False
    lost_outputs: dict[str, StoredObject] = field(default_factory=dict)  # and files, to a rollback
    is_history_shortened: bool = False  # somebody has asked collection to keep less than the default
    snapshot_commit: int = 0  # the newest of which somebody has asked for a snapshot, and got it
    erased_round: int = 0  # the last before an erasure that has finished
    was_mirror_tampered_with: bool = False
    damaged: set[str] = field(default_factory=set)  # machines whose files have been tampered with
    holders: dict[Any, "Client"] = field(default_factory=dict)  # by lease
    grants_held: Counter[str] = field(default_factory=Counter)  # by process, of locks and jobs
    keeps: dict[str, tuple[str, ...]] = field(default_factory=dict)  # of laptops, by member
    file_writers: dict[str, tuple["Client", float]] = field(default_factory=dict)  # by id, with when it began
    pieces: dict[str, StoredObject] = field(default_factory=dict)  # of files: all that were ever stored
    retried_jobs: set[str] = field(default_factory=set)
    pipeline_jobs: list[str] = field(default_factory=list)
    recorded: int | None = None  # events and requests when the run ended, before its tasks were unwound
    requested: int | None = None

    def end(self) -> None:
        self.recorded, self.requested = len(self.events), len(self.world.bucket.requests)

    def note(self, text: str) -> None:
        self.notes.append((true_time(), text))

    def note_trouble(self, process: str, seconds: float = 0.0) -> None:
        """From now on, something may cost that process its leases."""
        now = true_time()
        self.events.append(Troubled(began=now, at=now + seconds + _AFTERMATH_S, process=process))

    def note_trouble_on(self, machine: Machine, seconds: float = 0.0) -> None:
        """It covers the processes that the machine starts meanwhile."""
        now = true_time()
        for each in machine.neighbours:
            self.events.append(Troubled(began=now, at=now + seconds + _AFTERMATH_S, checkout=each.name))

    def fail(self, rule: str, detail: str) -> None:
        if self.recorded is None:
            self.note(f"BROKEN, {rule}: {detail}")
            self.violations.append(Violation(rule, detail))
            running_loop().limit_s = 0  # what follows would only bury the cause


class Caller(Recorder):
    """All that the activities on records need, in the simulation or in a real process."""

    rng: Random
    prefix = ""  # of every key that it uses


class Client(Caller):
    def __init__(self, stage: Stage, node: Node, max_staleness: float | None, timeout_s: float) -> None:
        super().__init__(
            node.db,
            stage.events.append,
            name=node.name,
            checkout=node.machine.name,
            max_staleness=max_staleness,
            timeout_s=timeout_s,
            clock=true_time,
        )
        self.in_doubt = stage.in_doubt
        self.stage = stage
        self.node = node
        self.rng = Random(f"client {node.name} of {stage.world.seed}")

    @contextmanager
    def _started(self, lease: str, generation: int, began: float, **about_job: str) -> Iterator[None]:
        self.stage.grants_held[self.name] += 1
        try:
            with super()._started(lease, generation, began, **about_job):
                yield
        finally:
            self.stage.grants_held[self.name] -= 1

    def _note_interruption(self, id: str, error: asyncio.CancelledError) -> None:
        """An interruption that names no write says that nothing was saved. The audit settles one that it names."""
        if named := noted_ids(error):
            self.in_doubt[id] = named[-1]
        self.record(Reply, id=id, status="unknown" if named else "refused", error="Cancelled")


Activity = Callable[[Client], Awaitable[object]]
