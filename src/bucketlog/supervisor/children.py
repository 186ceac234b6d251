"""Runs a command under a lease: its writes are fenced, and its processes stop before the deadline."""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import cache, partial
from pathlib import Path

import msgspec

from bucketlog.checkout import Checkout
from bucketlog.environment import BOOT_VARIABLE, boot_id, boot_name, uptime_s
from bucketlog.errors import CannotStart, DiskError, LeaseLost
from bucketlog.leases.deadline import lease_lost
from bucketlog.leases.folder import leases_folder, remove_note
from bucketlog.leases.holder import HeldLease
from bucketlog.leases.inherited import FENCES_VARIABLE, ParentLease, Stamp, inherited_fences, marker_of, parent_leases
from bucketlog.leases.tenure import Tenure
from bucketlog.supervisor.commands import CannotExecute, Stream, SupervisedCommand
from bucketlog.supervisor.deadlines import DeadlineRelay, latest_lease
from bucketlog.supervisor.strays import MARKS_VARIABLE, abandoned_commands, create_marker, kill_strays, mark_of
from bucketlog.supervisor.terminal import Terminal
from bucketlog.supervisor.watchdog.keeper import GRACE_S
from bucketlog.supervisor.watchdog.messages import Order
from bucketlog.tasks import Signal, to_the_end

_UNWATCHED = "the watchdog of its command was killed"


async def run_child(
    checkout: Checkout,
    holding: HeldLease | Tenure,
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
    def __init__(self, checkout: Checkout, holding: HeldLease | Tenure, argv: Sequence[str]) -> None:
        self._checkout = checkout
        self._holding = holding
        self._reported = Signal()
        self._command = SupervisedCommand(argv, self._reported.notify)
        self._path = leases_folder(checkout) / f"deadline-{latest_lease(holding).grant.token}"
        self._terminal: Terminal | None = None
        try:
            parents = inherited_fences(checkout)
            for parent in parents:
                parent.stamp()
        except LeaseLost as error:
            raise CannotStart(f"Could not start {argv[0]!r} under the lease in {FENCES_VARIABLE}. {error}") from error
        self._relay = DeadlineRelay(checkout.env, holding, parents, self._command, self._path)

    async def launch(
        self, env: Mapping[str, str], cwd: str | os.PathLike[str] | None, streams: Sequence[Stream], foreground: bool
    ) -> None:
        command = self._command
        _remove_expired(self._path.parent)
        for deadline_file in abandoned_commands(self._path.parent):
            await self._checkout.env.offload(partial(kill_strays, deadline_file))
        with ExitStack() as opened:
            try:
                self._relay.write_file()
                opened.callback(os.close, marker := create_marker(self._path))
                environ = {**os.environ, **env, **self._variables()}
            except OSError as error:
                cause = DiskError(f"Cannot write the lease's deadline to {self._path}: {error}.")
                raise CannotStart(str(cause)) from cause
            await command.launch(environ, cwd, streams, marker, [self._path, marker_of(self._path)], foreground)
        while foreground and command.group is None and not command.is_over:
            await self._reported.wait()
        if foreground and command.group is not None:
            self._terminal = Terminal(command.group)
            command.on_pause = self._terminal.on_pause
        self._relay.start()

    async def wait(self, stop: asyncio.Event, pass_on: asyncio.Future[int] | None) -> int:
        command, holding = self._command, self._holding
        if pass_on:
            pass_on.add_done_callback(lambda done: command.order(Order.SIGNAL, done.result()))
        tasks = [asyncio.create_task(work) for work in (self._stop_on(stop), self._follow_tenure())]
        try:
            while not command.is_over:
                await self._reported.wait()
                if command.has_expired:
                    self._relay.wake()
        finally:
            for task in tasks:
                task.cancel()
        self._relay.stop()
        try:
            self._relay.check()
            if (status := command.status()) is None:
                raise lease_lost(latest_lease(holding).name, _UNWATCHED)
        except LeaseLost:
            if isinstance(holding, Tenure):
                holding.end("an enclosing lease has ended" if command.is_accounted_for else _UNWATCHED)
            raise
        return status

    async def close(self) -> None:
        command = self._command
        self._relay.stop()
        await command.close()
        if self._terminal:
            self._terminal.take_back()
        remove_note(self._path)
        if not command.is_accounted_for:
            # Linux has killed the group already. After a long pause of ours, its number might be another's.
            if sys.platform != "linux" and command.group and not latest_lease(self._holding).is_lost:
                with suppress(OSError):
                    os.killpg(command.group, signal.SIGKILL)
            await self._checkout.env.offload(partial(kill_strays, self._path))

    async def _stop_on(self, stop: asyncio.Event) -> None:
        await stop.wait()
        self._command.order(Order.END, GRACE_S)

    async def _follow_tenure(self) -> None:
        while isinstance(self._holding, Tenure):
            self._relay.wake()
            await self._holding.changed.wait()

    def _variables(self) -> dict[str, str]:
        lease = latest_lease(self._holding)
        own = ParentLease(self._checkout.store_id.hex(), lease.name, lease.generation, str(self._path))
        return {
            "BUCKETLOG_GENERATION": str(lease.generation),
            FENCES_VARIABLE: msgspec.json.encode([*parent_leases(), own]).decode(),
            MARKS_VARIABLE: f"{os.environ.get(MARKS_VARIABLE, '')} {mark_of(self._path)}".strip(),
            BOOT_VARIABLE: boot_name(),
        }


@cache
def _remove_expired(folder: Path) -> None:
    """Once in each process, clear away the deadline files of holders that were killed before they had a keeper."""
    for path in folder.glob("deadline-*"):
        with suppress(OSError, ValueError):
            stamp = msgspec.json.decode(path.read_bytes(), type=Stamp)
            if stamp.boot_id == boot_id() and stamp.deadline < uptime_s() and not marker_of(path).exists():
                path.unlink()
