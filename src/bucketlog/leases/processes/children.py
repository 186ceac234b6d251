"""Runs a command under a lease: its writes are fenced, and its processes stop before the deadline."""

import asyncio
import math
import os
import subprocess
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

import msgspec

from bucketlog import host
from bucketlog.errors import CannotStart, DiskError, LeaseLost
from bucketlog.leases.deadline import lease_lost
from bucketlog.leases.folder import leases_folder, remove_note, write_note
from bucketlog.leases.holder import Lease
from bucketlog.leases.inherited import FENCES_VARIABLE, ParentLease, Stamp, inherited_fences, marker_of, parent_leases
from bucketlog.leases.processes.commands import CannotExecute, Command, Stream
from bucketlog.leases.processes.strays import MARKS_VARIABLE, abandoned_commands, create_marker, kill_strays, mark_of
from bucketlog.leases.processes.terminal import Terminal
from bucketlog.leases.processes.watchdog.keeper import GRACE_S
from bucketlog.leases.processes.watchdog.messages import Order, Times
from bucketlog.leases.tenure import Tenure
from bucketlog.log.checkout import Checkout
from bucketlog.log.remote import logger
from bucketlog.log.signals import Signal, to_the_end

_KILL_LEAD_S = 0.05  # SIGKILL is sent this long before the deadline
_FREEZE_LEAD_S = 0.1
_PARENT_POLL_S = 0.1  # a parent's renewals show only in its file
_TOO_LATE = "no renewal was confirmed in time"


async def run_child(
    checkout: Checkout,
    holding: Lease | Tenure,
    argv: Sequence[str],
    *,
    env: Mapping[str, str] | None = None,
    cwd: str | os.PathLike[str] | None = None,
    stdin: Stream = subprocess.DEVNULL,
    stdout: Stream = None,
    stderr: Stream = None,
    stop: asyncio.Event | None = None,
    pass_on: asyncio.Future[int] | None = None,
    foreground: bool = False,
) -> int:
    """The command's exit status, once all of its processes are dead. It does not release the lease.

    Under a `Lease`, raises `LeaseLost`, whatever the status, if the lease ended or came so near to its deadline that
    the command was told to stop. Under a `Tenure` the command is frozen while that is suspended, and if it ends the
    command is killed and `LeaseLost` raised. Raises `CannotStart` if none of the command could be run.

    Setting `stop` sends SIGTERM and later SIGKILL, or to a frozen command only SIGKILL. The signal that `pass_on`
    gives is just sent. In the `foreground` the command also gets this process's terminal and inherited files.
    """
    supervisor = _Supervisor(checkout, holding, argv)
    try:
        await supervisor.launch(env or {}, cwd, (stdin, stdout, stderr), foreground)
        return await supervisor.wait(stop or asyncio.Event(), pass_on)
    except CannotExecute as error:
        if isinstance(holding, Tenure) or not isinstance(stderr, int):
            raise
        os.write(stderr, f"{error}\n".encode())
        return error.status
    finally:
        await to_the_end(supervisor.close())


class _Supervisor:
    """The keeper sends the timed signals. This keeps it, and the deadline file, abreast of renewals."""

    def __init__(self, checkout: Checkout, holding: Lease | Tenure, argv: Sequence[str]) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._holding = holding
        self._changed = Signal()  # the keeper has reported
        self._awaited = self._lease.deadline.changed  # of the lease that was the latest when we last paused
        self._command = Command(argv, self._wake)
        self._path = leases_folder(checkout) / f"deadline-{self._lease.grant.token}"
        self._terminal: Terminal | None = None
        self._stamp: Stamp | None = None  # what the file holds
        self._ordered: list[Stamp] = []  # what the keeper's times came from

    @property
    def _lease(self) -> Lease:
        return self._holding.lease if isinstance(self._holding, Tenure) else self._holding

    async def launch(
        self, env: Mapping[str, str], cwd: str | os.PathLike[str] | None, streams: Sequence[Stream], foreground: bool
    ) -> None:
        command = self._command
        try:
            self._parents = inherited_fences(self._checkout)
            for parent in self._parents:
                parent.stamp()
        except LeaseLost as error:
            raise CannotStart(f"Could not start a command, since {FENCES_VARIABLE} is set. {error}") from error
        await self._kill_strays()
        try:
            self._write(self._own_stamp())
            marker = create_marker(self._path)
        except OSError as error:
            cause = DiskError(f"Cannot write the lease's deadline to {self._path}: {error}.")
            raise CannotStart(str(cause)) from cause
        try:
            notes = self._path, marker_of(self._path)
            await command.launch({**os.environ, **env, **self._variables()}, cwd, streams, marker, notes, foreground)
        finally:
            os.close(marker)
        while foreground and command.group is None and not command.is_over:
            await self._changed.wait()
        if foreground and command.group is not None:
            self._terminal = Terminal(command.group)
            command.on_pause = self._terminal.on_pause

    async def wait(self, stop: asyncio.Event, pass_on: asyncio.Future[int] | None) -> int:
        command = self._command
        stopping = asyncio.create_task(stop.wait())
        stopping.add_done_callback(lambda _: command.order(Order.END, GRACE_S) if stop.is_set() else None)
        following = asyncio.create_task(self._follow(self._holding)) if isinstance(self._holding, Tenure) else None
        if pass_on:
            pass_on.add_done_callback(lambda done: command.order(Order.SIGNAL, done.result()))
        try:
            while not command.is_over:
                self._extend()
                await self._pause()
            self._check()
        except LeaseLost:
            await self._end()
            raise
        finally:
            stopping.cancel()
            if following:
                following.cancel()
        return command.status()

    async def close(self) -> None:
        await self._command.close()
        if self._terminal:
            self._terminal.take_back()
        remove_note(self._path)
        await self._kill_strays()  # its own, if its keeper was killed

    def _variables(self) -> dict[str, str]:
        lease = self._lease
        own = ParentLease(self._checkout.store_id.hex(), lease.name, lease.generation, str(self._path))
        return {
            "BUCKETLOG_GENERATION": str(lease.generation),
            FENCES_VARIABLE: msgspec.json.encode([*parent_leases(), own]).decode(),
            MARKS_VARIABLE: f"{os.environ.get(MARKS_VARIABLE, '')} {mark_of(self._path)}".strip(),
        }

    def _check(self) -> list[Stamp]:
        """The parents' stamps. Raises `LeaseLost` if the command may not go on, now or later."""
        if not isinstance(self._holding, Tenure) or self._holding.has_ended:
            self._holding.check()
        if self._command.has_expired:
            raise lease_lost(self._lease.name, _TOO_LATE)
        return [parent.stamp() for parent in self._parents]

    def _extend(self) -> None:
        parents, own = self._check(), self._own_stamp()
        try:
            self._write(own)  # before a thaw, so that the command wakes to the new generation
        except OSError as error:
            # The command goes by the old file, and so must its keeper. The disk may recover in time.
            logger.debug("cannot write the lease's deadline to %s: %s", self._path, error)
            if self._stamp and self._stamp.deadline < own.deadline:
                own = self._stamp
        if (stamps := [own, *parents]) != self._ordered:
            self._ordered = stamps
            self._command.order(Order.TIMES, *self._times(stamps))

    def _own_stamp(self) -> Stamp:
        lease, before = self._lease, self._stamp
        deadline = 0.0 if lease.is_lost else lease.deadline.at
        if before and (before.generation, before.deadline) == (lease.generation, deadline):
            return before
        return Stamp(
            boot_id=self._env.boot_id(),
            generation=lease.generation,
            warn_at=deadline - lease.timing.grace_s,
            deadline=deadline,
            booted_at=self._env.wall_time() - self._env.now(),
            can_resume=isinstance(self._holding, Tenure),
        )

    def _write(self, stamp: Stamp) -> None:
        if stamp != self._stamp:
            write_note(self._path, msgspec.json.encode(stamp))
            self._stamp = stamp

    def _times(self, stamps: list[Stamp]) -> Times:
        now, wall = self._env.now(), self._env.wall_time()
        freeze_at = warn_at = kill_at = math.inf
        for stamp in stamps:
            slept_s = stamp.slept_s(now, wall)
            if stamp.can_resume:
                freeze_at = min(freeze_at, stamp.deadline - slept_s - _FREEZE_LEAD_S)
            else:
                warn_at = min(warn_at, stamp.warn_at - slept_s)
                kill_at = min(kill_at, stamp.deadline - slept_s - _KILL_LEAD_S)
        return Times(freeze_at, warn_at, kill_at, wall - now)

    def _wake(self) -> None:
        self._awaited.notify()
        self._changed.notify()

    async def _pause(self) -> None:
        self._awaited = self._lease.deadline.changed
        await self._awaited.wait(_PARENT_POLL_S if self._parents else 1.0)

    async def _follow(self, tenure: Tenure) -> None:
        while True:
            self._wake()
            await tenure.changed.wait()

    async def _end(self) -> None:
        has_grace = not (isinstance(self._holding, Tenure) and self._holding.has_ended)
        if isinstance(self._holding, Tenure):
            self._holding.end("an enclosing lease has ended")
        else:
            self._holding.deadline.end(_TOO_LATE)
        remove_note(self._path)
        self._command.order(Order.END, GRACE_S if has_grace else 0)
        while not self._command.is_over:
            await self._changed.wait()

    async def _kill_strays(self) -> None:
        folder = self._path.parent
        _remove_expired(folder)
        for deadline_file in abandoned_commands(folder):
            await self._env.offload(partial(kill_strays, deadline_file))


@cache
def _remove_expired(folder: Path) -> None:
    """Once in each process, clear away the deadline files of holders that were killed before they had a keeper."""
    for path in folder.glob("deadline-*"):
        with suppress(OSError, ValueError):
            stamp = msgspec.json.decode(path.read_bytes(), type=Stamp)
            if stamp.boot_id == host.boot_id() and stamp.deadline < host.uptime_s() and not marker_of(path).exists():
                path.unlink()
