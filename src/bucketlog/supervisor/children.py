"""Runs a command under a lease: its writes are fenced, and its processes stop before the deadline."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import cache, partial
from pathlib import Path

import msgspec

from bucketlog.checkout import Checkout
from bucketlog.environment import BOOT_VARIABLE, boot_id, boot_name, uptime_s
from bucketlog.errors import CannotStart, DiskError, LeaseLost
from bucketlog.job_clock import CLOCK_VARIABLE
from bucketlog.leases.fencing.ancestor_holders import HOLDERS_VARIABLE, encode_holders
from bucketlog.leases.fencing.ancestry import marker_content, own_id
from bucketlog.leases.fencing.blocks import blocks_as_parents
from bucketlog.leases.fencing.fences import inherited_fences, parent_leases
from bucketlog.leases.fencing.labels import holders_for_program
from bucketlog.leases.fencing.parents import FENCES_VARIABLE, ParentLease, encode_parents
from bucketlog.leases.grants import lease_lost
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.leases.notes import Stamp, leases_folder, marker_of, remove_note
from bucketlog.supervisor.commands import Stream, SupervisedCommand, Terminal
from bucketlog.supervisor.deadline_relay import TABLES, DeadlineRelay, latest_lease
from bucketlog.supervisor.strays import abandoned_commands, create_marker, kill_strays
from bucketlog.supervisor.watchdog.keeper import GRACE_S
from bucketlog.supervisor.watchdog.messages import Exit, Order
from bucketlog.tasks import Signal, to_the_end

_UNWATCHED = "the watchdog of its command was killed"
_TABLE_KEPT_S = 3600.0  # after its last change, by when it extends nothing

_supervised: set[str] = set()  # the markers of this process's commands, whose keepers it would know to have died
os.register_at_fork(after_in_child=_supervised.clear)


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
    exit_file: Path | None = None,
    on_lingering: Callable[[], None] = lambda: None,
    on_terminal_back: Callable[[], None] = lambda: None,
    on_thawed: Callable[[float, float], None] = lambda now, until: None,
) -> Exit:
    """How the command ended, once all of its processes are dead. It does not release the lease.

    Under a `Lease`, raises `LeaseLost`, whatever the status, if the lease ended or came so near to its deadline that
    the command was told to stop. Under a `Tenure` the command is frozen while that is suspended, and if it ends the
    command is killed and `LeaseLost` raised. Raises `CannotStart` if none of the command could be run.

    Setting `stop` sends SIGTERM and later SIGKILL, or to a frozen command only SIGKILL. The signal that `pass_on`
    gives is just sent. In the `foreground` the command also gets this process's terminal and inherited files.
    `on_lingering` is called if it exits and leaves processes that have a grace to pass its output on, and
    `on_terminal_back` if it had the terminal at its end. `on_thawed` is told, from any thread, the uptime and until
    when the command may now run. It is frozen from then on, unless that is put off. If it ends by itself, the
    keeper leaves its `Exit` in the `exit_file` too.
    """
    supervisor = _Supervisor(checkout, holding, argv, on_lingering, on_thawed, foreground)
    try:
        try:
            await supervisor.launch(env or {}, cwd, (stdin, stdout, stderr), exit_file)
        except OSError as error:
            raise CannotStart(f"Could not start {argv[0]!r}: {error}.") from error
        return await supervisor.wait(stop or asyncio.Event(), pass_on)
    finally:
        await to_the_end(supervisor.close(on_terminal_back))


class _Supervisor:
    def __init__(
        self,
        checkout: Checkout,
        holding: HeldLease | Tenure,
        argv: Sequence[str],
        on_lingering: Callable[[], None],
        on_thawed: Callable[[float, float], None],
        foreground: bool,
    ) -> None:
        self._foreground = foreground
        self._checkout = checkout
        self._holding = holding
        self._reported = Signal()
        self._command = SupervisedCommand(argv, self._reported.notify)
        self._command.on_lingering = on_lingering
        self._path = leases_folder(checkout) / f"deadline-{latest_lease(holding).grant.token}"
        self._terminal: Terminal | None = None
        try:
            parents = inherited_fences(checkout)
            for parent in parents:
                parent.stamp()
        except LeaseLost as error:
            raise CannotStart(f"Could not start {argv[0]!r} under the lease in {FENCES_VARIABLE}. {error}") from error
        is_job = not foreground  # a lock inside a job leaves its command on the job's clock
        self._relay = DeadlineRelay(checkout.env, holding, parents, self._command, self._path, on_thawed, is_job)

    async def launch(
        self,
        env: Mapping[str, str],
        cwd: str | os.PathLike[str] | None,
        streams: Sequence[Stream],
        exit_file: Path | None,
    ) -> None:
        command, foreground = self._command, self._foreground
        _remove_expired(self._path.parent)
        _supervised.add(marker_of(self._path).name)
        for deadline_file in abandoned_commands(self._path.parent, _supervised):
            await self._checkout.env.offload(partial(kill_strays, deadline_file))
        with ExitStack() as opened:
            try:
                self._relay.write_file()
                environ = {**os.environ, **env, **self._variables()}
                content = marker_content(self._relay.first_clock(), environ[FENCES_VARIABLE])
                opened.callback(os.close, marker := create_marker(self._path, content))
            except OSError as error:
                cause = DiskError(f"Cannot write the lease's deadline to {self._path}: {error}.")
                raise CannotStart(str(cause)) from cause
            await command.launch(environ, cwd, streams, marker, self._path, self._relay.table, exit_file, foreground)
        while foreground and command.group is None and not command.is_over:
            await self._reported.wait()
        if foreground and command.group is not None:
            self._terminal = Terminal(command.group)
            command.on_pause = self._terminal.on_pause
        try:
            self._relay.start()
        except RuntimeError as error:
            raise CannotStart(f"It needs a thread: {error}.") from error

    async def wait(self, stop: asyncio.Event, pass_on: asyncio.Future[int] | None) -> Exit:
        command, holding = self._command, self._holding
        if pass_on:
            pass_on.add_done_callback(lambda done: command.order(Order.SIGNAL, done.result()))
        stopping = asyncio.create_task(self._stop_on(stop))
        try:
            while not command.is_over:
                await self._reported.wait()
                if command.has_expired:
                    self._relay.wake()
        finally:
            stopping.cancel()
        self._relay.stop()
        try:
            self._relay.check({})
            if (exit := command.exit()) is None:
                raise lease_lost(latest_lease(holding).name, _UNWATCHED)
        except LeaseLost:
            if isinstance(holding, Tenure):
                holding.end("an enclosing lease has ended" if command.is_accounted_for else _UNWATCHED)
            raise
        return exit

    async def close(self, on_terminal_back: Callable[[], None]) -> None:
        command = self._command
        self._relay.stop()
        await command.close()
        _supervised.discard(marker_of(self._path).name)
        if self._terminal and self._terminal.take_back():
            on_terminal_back()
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

    def _variables(self) -> dict[str, str]:
        lease = latest_lease(self._holding)
        store_id = self._checkout.store_id.hex()
        own = ParentLease(store_id, lease.name, lease.generation, str(self._path), holder=own_id())
        return {
            "BUCKETLOG_GENERATION": str(lease.generation),
            FENCES_VARIABLE: encode_parents([*parent_leases(self._checkout), *blocks_as_parents(), own]),
            HOLDERS_VARIABLE: encode_holders(holders_for_program()),
            BOOT_VARIABLE: boot_name(),
            **({CLOCK_VARIABLE: str(marker_of(self._path))} if self._relay.table else {}),
        }


@cache
def _remove_expired(folder: Path) -> None:
    """Once in each process, clear away the deadline files of holders that were killed before they had a keeper."""
    for path in folder.glob("deadline-*"):
        with suppress(OSError, ValueError):
            stamp = msgspec.json.decode(path.read_bytes(), type=Stamp)
            if stamp.boot_id == boot_id() and stamp.deadline < uptime_s() and not marker_of(path).exists():
                path.unlink()
    for path in folder.glob(f"{TABLES}*"):
        with suppress(OSError):
            if path.stat().st_mtime < time.time() - _TABLE_KEPT_S:
                path.unlink()
