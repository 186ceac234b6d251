"""Runs a command under a lease: its writes are fenced, and its processes stop before the deadline."""

import asyncio
import math
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import cache, partial
from pathlib import Path

import msgspec

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.environment import BOOT_VARIABLE, Environment, boot_id, boot_name, uptime_s
from bucketlog.errors import CannotStart, DiskError, LeaseLost
from bucketlog.job_clock import CLOCK_VARIABLE, JobClockState
from bucketlog.leases.ancestry import marker_content, own_id
from bucketlog.leases.blocks import blocks_as_parents
from bucketlog.leases.fences import inherited_fences, parent_leases
from bucketlog.leases.grants import TOO_LATE, lease_lost
from bucketlog.leases.holder import HeldLease, Tenure
from bucketlog.leases.holders_above import HOLDERS_VARIABLE, encode_holders
from bucketlog.leases.labels import holders_for_program
from bucketlog.leases.notes import Stamp, leases_folder, marker_of, remove_note, write_note
from bucketlog.leases.parents import FENCES_VARIABLE, InheritedFence, ParentLease, encode_parents
from bucketlog.supervisor.commands import Stream, SupervisedCommand, Terminal
from bucketlog.supervisor.strays import abandoned_commands, create_marker, kill_strays
from bucketlog.supervisor.watchdog.keeper import GRACE_S
from bucketlog.supervisor.watchdog.messages import Exit, Order, Times
from bucketlog.tasks import Signal, to_the_end

_UNWATCHED = "the watchdog of its command was killed"
_KILL_LEAD_S = 0.05  # SIGKILL is sent this long before the deadline
_FREEZE_LEAD_S = 0.1
_PARENT_POLL_S = 0.1  # a parent's renewals show only in its file
_LONGEST_SLEEP_S = 1.0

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
    niceness: int = 0,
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
    when the command may now run. It is frozen from then on, unless that is put off.
    """
    supervisor = _Supervisor(checkout, holding, argv, on_lingering, on_thawed)
    try:
        try:
            await supervisor.launch(env or {}, cwd, (stdin, stdout, stderr), foreground, niceness)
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
    ) -> None:
        self._checkout = checkout
        self._holding = holding
        self._reported = Signal()
        self._command = SupervisedCommand(argv, self._reported.notify)
        self._command.on_lingering = on_lingering
        self._path = leases_folder(checkout) / f"deadline-{_latest_lease(holding).grant.token}"
        self._terminal: Terminal | None = None
        try:
            parents = inherited_fences(checkout)
            for parent in parents:
                parent.stamp()
        except LeaseLost as error:
            raise CannotStart(f"Could not start {argv[0]!r} under the lease in {FENCES_VARIABLE}. {error}") from error
        self._relay = _DeadlineRelay(checkout.env, holding, parents, self._command, self._path, on_thawed)

    async def launch(
        self,
        env: Mapping[str, str],
        cwd: str | os.PathLike[str] | None,
        streams: Sequence[Stream],
        foreground: bool,
        niceness: int,
    ) -> None:
        command = self._command
        _remove_expired(self._path.parent)
        _supervised.add(marker_of(self._path).name)
        for deadline_file in abandoned_commands(self._path.parent, _supervised):
            await self._checkout.env.offload(partial(kill_strays, deadline_file))
        with ExitStack() as opened:
            try:
                self._relay.write_file()
                environ = {**os.environ, **env, **self._variables(foreground)}
                opened.callback(os.close, marker := create_marker(self._path, marker_content(environ[FENCES_VARIABLE])))
                self._relay.write_clock()
            except OSError as error:
                cause = DiskError(f"Cannot write the lease's deadline to {self._path}: {error}.")
                raise CannotStart(str(cause)) from cause
            await command.launch(environ, cwd, streams, marker, self._path, foreground, niceness)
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
            self._relay.check()
            if (exit := command.exit()) is None:
                raise lease_lost(_latest_lease(holding).name, _UNWATCHED)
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
            if sys.platform != "linux" and command.group and not _latest_lease(self._holding).is_lost:
                with suppress(OSError):
                    os.killpg(command.group, signal.SIGKILL)
            await self._checkout.env.offload(partial(kill_strays, self._path))

    async def _stop_on(self, stop: asyncio.Event) -> None:
        await stop.wait()
        self._command.order(Order.END, GRACE_S)

    def _variables(self, foreground: bool) -> dict[str, str]:
        """A lock inside a job leaves its command on the job's clock."""
        has_clock = isinstance(self._holding, Tenure) and not foreground
        lease = _latest_lease(self._holding)
        store_id = self._checkout.store_id.hex()
        own = ParentLease(store_id, lease.name, lease.generation, str(self._path), holder=own_id())
        return {
            "BUCKETLOG_GENERATION": str(lease.generation),
            FENCES_VARIABLE: encode_parents([*parent_leases(self._checkout), *blocks_as_parents(), own]),
            HOLDERS_VARIABLE: encode_holders(holders_for_program()),
            BOOT_VARIABLE: boot_name(),
            **({CLOCK_VARIABLE: str(marker_of(self._path))} if has_clock else {}),
        }


@cache
def _remove_expired(folder: Path) -> None:
    """Once in each process, clear away the deadline files of holders that were killed before they had a keeper."""
    for path in folder.glob("deadline-*"):
        with suppress(OSError, ValueError):
            stamp = msgspec.json.decode(path.read_bytes(), type=Stamp)
            if stamp.boot_id == boot_id() and stamp.deadline < uptime_s() and not marker_of(path).exists():
                path.unlink()


def _latest_lease(holding: HeldLease | Tenure) -> HeldLease:
    return holding.lease if isinstance(holding, Tenure) else holding


class _DeadlineRelay:
    """Keeps a command's keeper, deadline file and clock abreast of its leases.

    It has a thread of its own, so that a busy event loop costs no command and a slow disk no renewal. That starts
    before the command, which may use up the limit of processes.
    """

    def __init__(
        self,
        env: Environment,
        holding: HeldLease | Tenure,
        parents: Sequence[InheritedFence],
        command: SupervisedCommand,
        path: Path,
        on_thawed: Callable[[float, float], None],
    ) -> None:
        self._env = env
        self._holding = holding
        self._parents = parents
        self._command = command
        self._path = path
        self._on_thawed = on_thawed
        self._written: Stamp | None = None
        self._written_state: JobClockState | None = None
        self._unwritten: Stamp | None = None  # the last that we complained of
        self._ordered: list[Stamp] = []  # what the keeper's times came from
        self._woken = threading.Event()
        self._lock = threading.Lock()
        self._listening = ExitStack()
        self._is_stopped = False
        self._loss: LeaseLost | None = None

    def write_file(self) -> None:
        self._write(self._holding.stamp())

    def write_clock(self) -> None:
        """Into the marker, whose lock shows the command that someone is still there to set it."""
        if isinstance(self._holding, Tenure) and (clock_state := self._holding.clock_state) != self._written_state:
            with suppress(OSError), open(marker_of(self._path), "r+b", buffering=0) as marker:
                marker.write(clock_state.encode())
                self._written_state = clock_state

    def start(self) -> None:
        """The command starts as soon as its leases show time left."""
        if isinstance(self._holding, Tenure):
            self._holding.on_change = self.wake
        self._listening.enter_context(_latest_lease(self._holding).deadline.listening(self.wake))
        self._env.start_thread("bucketlog deadlines", self._run)
        self._step()

    def wake(self) -> None:
        """Safe from any thread."""
        self._woken.set()

    def stop(self) -> None:
        with self._lock:
            self._is_stopped = True
        self._listening.close()
        self._woken.set()

    def check(self) -> list[Stamp]:
        """The parents' stamps. Raises `LeaseLost` if the command may not go on, now or later."""
        if self._loss:
            raise self._loss
        if not isinstance(self._holding, Tenure) or self._holding.has_ended:
            self._holding.check()
        if self._command.has_expired:
            raise lease_lost(_latest_lease(self._holding).name, TOO_LATE)
        return [parent.stamp() for parent in self._parents]

    def _run(self) -> None:
        while True:
            self._woken.clear()
            lease = _latest_lease(self._holding)
            with lease.deadline.listening(self.wake):
                if not self._step():
                    return
                longest_s = _PARENT_POLL_S if self._parents else _LONGEST_SLEEP_S
                self._woken.wait(longest_s if lease.is_lost else min(longest_s, lease.deadline.left_s))

    def _step(self) -> bool:
        """False once there is no more to relay."""
        with self._lock:
            if not (self._is_stopped or self._loss):
                try:
                    self._extend()
                    return True
                except LeaseLost as loss:
                    self._end(loss)
        return False

    def _extend(self) -> None:
        parents, own = self.check(), self._holding.stamp()
        self.write_clock()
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
            self._on_thawed(self._env.now(), own.deadline)

    def _end(self, loss: LeaseLost) -> None:
        self._loss, holding = loss, self._holding
        if not isinstance(holding, Tenure):
            holding.deadline.end(TOO_LATE)
        remove_note(self._path)
        self._command.order(Order.END, 0 if isinstance(holding, Tenure) and holding.has_ended else GRACE_S)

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
