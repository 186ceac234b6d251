"""Keeps commands' keepers, deadline files and clocks abreast of their leases.

A renewal extends all of a runner's commands, so it goes into one file, the *table*, where each of them looks it up.
Any other change is written to the command's own deadline file, and sent to its keeper.
"""

import math
import os
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from bucketlog.bucket.client import logger
from bucketlog.environment import Environment
from bucketlog.errors import LeaseLost
from bucketlog.leases.fencing.parents import InheritedFence, ParentLease
from bucketlog.leases.grants import TOO_LATE, lease_lost
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.leases.notes import Stamp, marker_of, remove_note, write_note
from bucketlog.supervisor.commands import SupervisedCommand
from bucketlog.supervisor.watchdog.keeper import GRACE_S
from bucketlog.supervisor.watchdog.messages import Order, Times

TABLES: Final = "deadlines-"

_UNWRITTEN = "cannot write the lease's deadline to %s: %s"
_KILL_LEAD_S = 0.05  # SIGKILL is sent this long before the deadline
_FREEZE_LEAD_S = 0.1
_PARENT_POLL_S = 0.1  # a parent's renewals show only in its file
_LONGEST_SLEEP_S = 1.0
_REST_S_PER_COMMAND, _LONGEST_REST_S = 0.008, 0.5  # between passes, since each job's clock ticks by itself

_tables: dict[Path, "DeadlineTable"] = {}
os.register_at_fork(after_in_child=_tables.clear)


def latest_lease(holding: HeldLease | Tenure) -> HeldLease:
    return holding.lease if isinstance(holding, Tenure) else holding


def has_room(folder: Path) -> bool:
    """For a deadline, without which a command stays frozen."""
    try:
        write_note(trial := folder / f"{TABLES}trial", b"room")
    except OSError:
        return False
    remove_note(trial)
    return True


class DeadlineTable:
    """Of this process's commands in one checkout.

    It has a thread of its own, so that a busy event loop costs no command and a slow disk no renewal. That starts
    before the first command, which may use up the limit of processes.
    """

    def __init__(self, folder: Path) -> None:
        self.path = folder / f"{TABLES}{os.urandom(8).hex()}"
        self.woken = threading.Event()
        self._relays: dict[DeadlineRelay, None] = {}
        self._lock = threading.Lock()
        self._is_running = self._is_failing = False
        self._written = b""

    def add(self, relay: "DeadlineRelay", env: Environment) -> None:
        with self._lock:
            if not self._is_running:
                env.start_thread("bucketlog deadlines", self._run)
            self._relays[relay], self._is_running = None, True
        self.woken.set()

    def remove(self, relay: "DeadlineRelay") -> None:
        with self._lock:
            del self._relays[relay]
            if not self._relays and self._written:
                remove_note(self.path)
                self._written = b""

    def _run(self) -> None:
        while True:
            self.woken.clear()
            with self._lock:
                if not (relays := list(self._relays)):
                    self._is_running = False
                    return
            self._pass_on(relays)
            time.sleep(min(_LONGEST_REST_S, _REST_S_PER_COMMAND * len(relays)))
            self.woken.wait(min(relay.due_in_s() for relay in relays))

    def _pass_on(self, relays: list["DeadlineRelay"]) -> None:
        parents: dict[ParentLease, Stamp] = {}
        rows: dict[DeadlineRelay, bytes] = {}
        for relay in relays:
            try:
                rows[relay] = relay.step(parents)
            except Exception as error:  # every other command, now or later, needs this thread
                logger.warning("cannot pass a lease's deadline on to its command: %r", error)
        content = b"".join(rows.values())
        try:
            with self._lock:
                if self._relays and content != self._written:
                    write_note(self.path, content)
                    self._written = content
        except OSError as error:  # all go by the old table, so a command that has filled the disk may yet clean up
            if not self._is_failing:
                logger.warning(_UNWRITTEN, self.path, error)
            self._is_failing = True
        else:
            self._is_failing = False
            for relay in rows:
                relay.note_listed()


class DeadlineRelay:
    """One command's."""

    def __init__(
        self,
        env: Environment,
        holding: HeldLease | Tenure,
        parents: Sequence[InheritedFence],
        command: SupervisedCommand,
        path: Path,
        on_thawed: Callable[[float, float], None],
        is_job: bool,
    ) -> None:
        """Only a job has a clock, and a place in the table."""
        self._env = env
        self._holding = holding
        self._job = holding if is_job and isinstance(holding, Tenure) else None
        self._parents = parents
        self._command = command
        self._path = path
        self._names = path.name.encode(), marker_of(path).name.encode()
        self._on_thawed = on_thawed
        self._table = _tables.get(path.parent) or _tables.setdefault(path.parent, DeadlineTable(path.parent))
        self._first_clock = self._job.clock_state if self._job else None
        self._written: Stamp | None = None
        self._unwritten: Stamp | None = None  # the last that we complained of
        self._stamps: list[Stamp] = []  # what the keeper's latest times came from
        self._orders = 0
        self._extension = b""  # of the last order, for the table
        self._lease: HeldLease | None = None
        self._lock = threading.Lock()
        self._listening = ExitStack()
        self._is_started = False
        self._loss: LeaseLost | None = None

    @property
    def table(self) -> Path | None:
        return self._table.path if self._job else None

    def first_clock(self) -> bytes:
        """For the marker, whose lock shows the command that someone is still there to set the clock."""
        return self._first_clock.encode() + self._table.path.name.encode() if self._first_clock else b""

    def write_file(self) -> None:
        self._write(self._holding.stamp())

    def start(self) -> None:
        """The command starts as soon as its leases show time left."""
        if isinstance(self._holding, Tenure):
            self._holding.on_change = self.wake
        with self._lock:
            self._table.add(self, self._env)
            self._is_started = True
        self.step({})

    def wake(self) -> None:
        """Safe from any thread."""
        if not self._table.woken.is_set():
            self._table.woken.set()

    def stop(self) -> None:
        with self._lock:
            if self._is_started:
                self._is_started = False
                self._listening.close()
                self._table.remove(self)

    def check(self, known: dict[ParentLease, Stamp]) -> list[Stamp]:
        """The parents' stamps, read unless `known`. Raises `LeaseLost` if the command may not go on, now or later."""
        if self._loss:
            raise self._loss
        if not isinstance(self._holding, Tenure) or self._holding.has_ended:
            self._holding.check()
        if self._command.has_expired:
            raise lease_lost(latest_lease(self._holding).name, TOO_LATE)
        return [known.get(it.parent) or known.setdefault(it.parent, it.stamp()) for it in self._parents]

    def due_in_s(self) -> float:
        lease, longest_s = latest_lease(self._holding), _PARENT_POLL_S if self._parents else _LONGEST_SLEEP_S
        has_told = self._loss or not self._is_started or (self._stamps and not self._stamps[0].deadline)
        return longest_s if has_told else min(longest_s, lease.deadline.left_s)

    def step(self, parents: dict[ParentLease, Stamp]) -> bytes:
        """Gives its rows of the table."""
        with self._lock:
            if not self._is_started or self._loss:
                return b""
            if (lease := latest_lease(self._holding)) is not self._lease:
                self._lease = lease
                self._listening.close()
                self._listening.enter_context(lease.deadline.listening(self.wake))
            try:
                self._extend(self.check(parents))
            except LeaseLost as loss:
                self._end(loss)
                return b""
            if self._job and (clock := self._job.clock_state) is not self._first_clock:
                return self._extension + self._names[1] + clock.encode()
            return self._extension

    def note_listed(self) -> None:
        with self._lock:
            if self._is_started and self._extension and not self._loss:
                self._on_thawed(self._env.now(), self._stamps[0].deadline)

    def _extend(self, parents: list[Stamp]) -> None:
        own = self._holding.stamp()
        if (stamps := [own, *parents]) == self._stamps:
            return
        if self._job and self._stamps and all(map(Stamp.extends, stamps, self._stamps)):
            name = self._names[0]
            self._stamps, self._extension = stamps, name + own.as_row() + self._times(stamps).as_row(name)
            self._command.wake_keeper()
            return
        try:
            self._write(own)  # before a thaw, so that the command wakes to the new generation
        except OSError as error:
            # The command goes by the old file, and so must its keeper. The disk may recover in time.
            if self._written and self._written.deadline < own.deadline:
                if own != self._unwritten:
                    logger.warning(_UNWRITTEN, self._path, error)
                self._unwritten, own = own, self._written
        if (stamps := [own, *parents]) != self._stamps:
            self._stamps, self._extension, self._orders = stamps, b"", self._orders + 1
            self._command.order(Order.TIMES, *self._times(stamps))
            self._on_thawed(self._env.now(), own.deadline)

    def _end(self, loss: LeaseLost) -> None:
        self._loss, holding = loss, self._holding
        if not isinstance(holding, Tenure):
            holding.deadline.end(TOO_LATE)
        remove_note(self._path)
        self._command.order(Order.END, 0 if isinstance(holding, Tenure) and holding.has_ended else GRACE_S)

    def _write(self, stamp: Stamp) -> None:
        if stamp != self._written:
            stored = replace(stamp, table=self._table.path.name) if self._job else stamp
            write_note(self._path, msgspec.json.encode(stored))
            self._written = stamp

    def _times(self, stamps: list[Stamp]) -> Times:
        now, wall = self._env.moment()
        freeze_at = warn_at = kill_at = math.inf
        for stamp in stamps:
            slept_s = stamp.slept_s(now, wall)
            if stamp.can_resume:
                freeze_at = min(freeze_at, stamp.deadline - slept_s - _FREEZE_LEAD_S)
            else:
                warn_at = min(warn_at, stamp.warn_at - slept_s)
                kill_at = min(kill_at, stamp.deadline - slept_s - _KILL_LEAD_S)
        return Times(freeze_at, warn_at, kill_at, wall - now, self._orders)
