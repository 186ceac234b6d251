"""Runs a command under a lease: its writes are fenced, and its processes end before the deadline."""

import asyncio
import math
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import cache
from pathlib import Path

import msgspec

from bucketlog import host
from bucketlog.errors import DiskError, LeaseLost
from bucketlog.leases.deadline import lease_lost
from bucketlog.leases.folder import leases_folder, write_note
from bucketlog.leases.holder import Lease
from bucketlog.leases.inherited import FENCES_VARIABLE, ParentLease, Stamp, inherited_fences, parent_leases
from bucketlog.leases.processes.groups import ProcessGroup, Stream
from bucketlog.leases.processes.terminal import Terminal
from bucketlog.leases.tenure import Tenure
from bucketlog.log.checkout import Checkout

_KILL_LEAD_S = 0.05  # SIGKILL is sent this long before the deadline
_STOP_GRACE_S = 5.0  # between SIGTERM and SIGKILL when the lease is not running out
_SURVIVOR_POLL_S = 0.02
_PARENT_POLL_S = 0.1  # a parent's renewals show only in its file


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
    foreground: bool = False,
) -> int:
    """The command's exit status, once its whole group is dead. It does not release the lease.

    Setting `stop` sends SIGTERM and later SIGKILL. Raises `LeaseLost`, whatever the status, if the lease ended or
    came so near to its deadline that the command was told to stop. In the `foreground` it also gets this process's
    terminal and inherited files.
    """
    lease = holding.lease if isinstance(holding, Tenure) else holding
    path = leases_folder(checkout) / f"deadline-{lease.grant.token}"
    parents = [*parent_leases(), ParentLease(checkout.store_id.hex(), lease.name, lease.generation, str(path))]
    environ = {
        **os.environ,
        **(env or {}),
        "BUCKETLOG_GENERATION": str(lease.generation),
        FENCES_VARIABLE: msgspec.json.encode(parents).decode(),
    }
    _remove_expired(path.parent)
    group = ProcessGroup(argv, environ, cwd, (stdin, stdout, stderr), host.inherited_files() if foreground else [])
    try:
        with ExitStack() as cleanup:
            cleanup.callback(_remove, path)
            supervisor = _Supervisor(checkout, lease, group, path)
            supervisor.extend()
            terminal = Terminal(group.id) if foreground else None
            if terminal:
                cleanup.callback(terminal.take_back)
            group.start(lease.deadline.changed.notify, terminal.on_pause if terminal else None)
            await supervisor.wait(stop or asyncio.Event())
    finally:
        status = group.close()
    return status


class _Supervisor:
    """The watchdog sends the timed signals. This keeps it, and the deadline file, abreast of renewals."""

    def __init__(self, checkout: Checkout, lease: Lease, group: ProcessGroup, path: Path) -> None:
        self._env = checkout.env
        self._lease = lease
        self._group = group
        self._path = path
        self._parents = inherited_fences(checkout)
        self._stamp = Stamp(self._env.boot_id(), lease.generation, math.inf, math.inf)
        self._stopped_at = math.inf

    def extend(self) -> None:
        """Raises `LeaseLost` if the watchdog may have acted on what it was told before."""
        lease, before = self._lease, self._stamp
        lease.check()
        own = Stamp(before.boot_id, lease.generation, lease.deadline.at - lease.timing.grace_s, lease.deadline.at)
        stamps = [own, *(parent.stamp() for parent in self._parents)]
        warn_at, deadline = min(each.warn_at for each in stamps), min(each.deadline for each in stamps)
        stamp = msgspec.structs.replace(own, warn_at=warn_at, deadline=deadline)
        if stamp != before and self._env.now() < before.warn_at:
            self._stamp = stamp
            self._group.end_by(warn_at, self._kill_at())
            try:
                write_note(self._path, msgspec.json.encode(stamp))
            except OSError as error:
                raise DiskError(f"Cannot write the lease's deadline to {self._path}: {error}.") from error
        if self._env.now() >= min(before.warn_at, warn_at):
            raise lease_lost(lease.name, "no renewal was confirmed in time")

    async def wait(self, stop: asyncio.Event) -> None:
        changed = self._lease.deadline.changed
        stopping = asyncio.create_task(stop.wait())
        stopping.add_done_callback(lambda _: changed.notify())
        try:
            while not self._group.has_exited:
                if stop.is_set():
                    self._terminate()
                await self._pause(self._stamp.warn_at, _PARENT_POLL_S if self._parents else 1.0)
                self.extend()
        except LeaseLost:
            self._lease.deadline.end("no renewal was confirmed in time")
            _remove(self._path)
            self._terminate()
            while not self._group.has_exited:
                await self._pause(math.inf, 1.0)
            await self._wait_for_survivors()
            raise
        finally:
            stopping.cancel()
        await self._wait_for_survivors()

    async def _wait_for_survivors(self) -> None:
        """A shell dies of SIGTERM at once, but what it started has the same grace to clean up."""
        while self._stopped_at <= self._env.now() < self._kill_at() and self._group.has_survivors():
            await asyncio.sleep(min(_SURVIVOR_POLL_S, self._kill_at() - self._env.now()))

    async def _pause(self, until: float, longest_s: float) -> None:
        if self._env.now() >= self._kill_at():
            self._group.send(signal.SIGKILL)
        else:
            until = min(until, self._kill_at())
        await self._lease.deadline.changed.wait(min(longest_s, until - self._env.now()))

    def _terminate(self) -> None:
        if self._stopped_at == math.inf:
            self._stopped_at = self._env.now()
            if self._stopped_at < self._stamp.warn_at:  # later, the watchdog has sent it
                self._group.send(signal.SIGTERM)
            self._group.send(signal.SIGCONT)
            self._group.end_by(self._stamp.warn_at, self._kill_at())

    def _kill_at(self) -> float:
        return min(self._stamp.deadline - _KILL_LEAD_S, self._stopped_at + _STOP_GRACE_S)


def _remove(path: Path) -> None:
    with suppress(OSError):
        path.unlink()


@cache
def _remove_expired(folder: Path) -> None:
    """Once in each process, clear away the deadline files of parents that were killed."""
    for path in folder.glob("deadline-*"):
        with suppress(OSError, ValueError):
            stamp = msgspec.json.decode(path.read_bytes(), type=Stamp)
            if stamp.boot_id != host.boot_id() or stamp.deadline < host.uptime_s():
                path.unlink()
