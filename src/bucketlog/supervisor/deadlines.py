"""Keeps a command's keeper and deadline file abreast of its leases."""

import math
import threading
from collections.abc import Sequence
from pathlib import Path

import msgspec

from bucketlog.bucket.client import logger
from bucketlog.environment import Environment
from bucketlog.errors import LeaseLost
from bucketlog.leases.deadline import lease_lost
from bucketlog.leases.folder import remove_note, write_note
from bucketlog.leases.holder import HeldLease
from bucketlog.leases.inherited import TOO_LATE, InheritedFence, Stamp
from bucketlog.leases.tenure import Tenure
from bucketlog.supervisor.commands import SupervisedCommand
from bucketlog.supervisor.watchdog.keeper import GRACE_S
from bucketlog.supervisor.watchdog.messages import Order, Times

_KILL_LEAD_S = 0.05  # SIGKILL is sent this long before the deadline
_FREEZE_LEAD_S = 0.1
_PARENT_POLL_S = 0.1  # a parent's renewals show only in its file
_LONGEST_SLEEP_S = 1.0


def latest_lease(holding: HeldLease | Tenure) -> HeldLease:
    return holding.lease if isinstance(holding, Tenure) else holding


class DeadlineRelay:
    """It has a thread of its own, so that a busy event loop costs no command and a slow disk no renewal."""

    def __init__(
        self,
        env: Environment,
        holding: HeldLease | Tenure,
        parents: Sequence[InheritedFence],
        command: SupervisedCommand,
        path: Path,
    ) -> None:
        self._env = env
        self._holding = holding
        self._parents = parents
        self._command = command
        self._path = path
        self._written: Stamp | None = None
        self._unwritten: Stamp | None = None  # the last that we complained of
        self._ordered: list[Stamp] = []  # what the keeper's times came from
        self._woken = threading.Event()
        self._lock = threading.Lock()
        self._is_stopped = False
        self._loss: LeaseLost | None = None

    def write_file(self) -> None:
        self._write(self._own_stamp())

    def start(self) -> None:
        """The command starts as soon as its leases show time left."""
        self._env.start_thread("bucketlog deadlines", self._run)

    def wake(self) -> None:
        self._woken.set()

    def stop(self) -> None:
        with self._lock:
            self._is_stopped = True
        self.wake()

    def check(self) -> list[Stamp]:
        """The parents' stamps. Raises `LeaseLost` if the command may not go on, now or later."""
        if self._loss:
            raise self._loss
        if not isinstance(self._holding, Tenure) or self._holding.has_ended:
            self._holding.check()
        if self._command.has_expired:
            raise lease_lost(latest_lease(self._holding).name, TOO_LATE)
        return [parent.stamp() for parent in self._parents]

    def _run(self) -> None:
        while True:
            self._woken.clear()
            lease = latest_lease(self._holding)
            with lease.deadline.listening(self.wake):
                with self._lock:
                    if self._is_stopped:
                        return
                    try:
                        self._extend()
                    except LeaseLost as loss:
                        self._end(loss)
                        return
                longest_s = _PARENT_POLL_S if self._parents else _LONGEST_SLEEP_S
                self._woken.wait(longest_s if lease.is_lost else min(longest_s, lease.deadline.left_s))

    def _extend(self) -> None:
        parents, own = self.check(), self._own_stamp()
        try:
            self._write(own)  # before a thaw, so that the command wakes to the new generation
        except OSError as error:
            # The command goes by the old file, and so must its keeper. The disk may recover in time.
            if self._written and self._written.deadline < own.deadline:
                if own != self._unwritten:
                    logger.warning("cannot write the lease's deadline to %s: %s", self._path, error)
                self._unwritten, own = own, self._written
        if (stamps := [own, *parents]) != self._ordered:
            self._ordered = stamps
            self._command.order(Order.TIMES, *self._times(stamps))

    def _end(self, loss: LeaseLost) -> None:
        self._loss, holding = loss, self._holding
        if not isinstance(holding, Tenure):
            holding.deadline.end(TOO_LATE)
        remove_note(self._path)
        self._command.order(Order.END, 0 if isinstance(holding, Tenure) and holding.has_ended else GRACE_S)

    def _own_stamp(self) -> Stamp:
        lease = latest_lease(self._holding)
        at, wall_at = lease.deadline.at, lease.deadline.wall_at
        deadline = 0.0 if lease.is_lost else at
        return Stamp(
            boot_id=self._env.boot_id(),
            generation=lease.generation,
            warn_at=deadline - lease.timing.grace_s,
            deadline=deadline,
            booted_at=wall_at - at,
            can_resume=isinstance(self._holding, Tenure),
        )

    def _write(self, stamp: Stamp) -> None:
        if stamp != self._written:
            write_note(self._path, msgspec.json.encode(stamp))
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
        return Times(freeze_at, warn_at, kill_at, wall - now)
