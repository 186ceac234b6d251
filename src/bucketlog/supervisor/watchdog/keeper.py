"""The parent of a command. It outlasts all of the command's processes, and keeps the times that it was last given."""

import os
import select
import signal
import socket
import time
from contextlib import suppress
from enum import Enum, auto
from typing import Any

from .family import FREEZE_SIGNAL, Family, adopt_orphans, has_proc
from .gate import Gate
from .messages import Exit, Launch, Order, Report, Times, encode, listed_times, read_message, take_messages
from .sentinel import Sentinel

GRACE_S = 5.0  # between SIGTERM and SIGKILL when the lease is not running out

_NEVER = float("inf")
_ORPHAN_GRACE_S = 1.0
_LONGEST_SLEEP_S = 0.25  # timers count neither suspend nor a jump of the wall clock
_WATCHFUL_SLEEP_S = 0.05  # while they are frozen or ending
_FIRST_LOOK_S = 0.05  # for new process groups; the pauses then grow with the command's age
_LONGEST_LOOK_S = 1.0
_LONGEST_DYING_S = 5.0  # a process with SIGKILL pending runs no more code, but a dead disk can keep it for ever


class _CommandState(Enum):
    GATED = auto()
    RUNNING = auto()
    FROZEN = auto()


class Keeper:
    """Turns this process into a keeper of one command at a time."""

    def __init__(self, sentinel: Sentinel, is_foreground: bool, clock: int) -> None:
        # What stops or kills the holder's process group must spare us. Only its own session can use its terminal.
        os.setpgid(0, 0) if is_foreground else os.setsid()
        adopt_orphans()
        self._sentinel = sentinel
        self._clock = clock
        self._is_reusable = not is_foreground and has_proc()  # only then can it be sure that a command left nothing
        self._wakeups, waking = os.pipe()
        os.set_blocking(waking, False)
        signal.set_wakeup_fd(waking, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)

    def keep(self, descriptors: list[int], when_idle: socket.socket) -> bool:
        """Run a command to its end. True if it may be given another, which it has then said on that socket."""
        with socket.socket(fileno=descriptors[0]) as holder:
            if not (message := read_message(holder.fileno())):
                return False
            launch = Launch(*message[1:])
            self._sentinel.guard(launch.mark)
            with suppress(OSError):  # by which a process with a cleared environment finds its leases
                os.write(descriptors[1], b"%d" % os.getpid())
            try:
                command = _Command(holder, launch, descriptors[2:], self._clock, self._wakeups)
                report = command.run()
                self._sentinel.guard(b"")
            finally:
                for note in launch.notes:
                    with suppress(OSError):
                        os.unlink(note)
            os.close(descriptors[1])  # the marker, which stays locked for as long as it is open here
            if is_idle := self._is_reusable and not command.has_survivors():
                with suppress(OSError):  # before the report, on which the holder may ask for its next command
                    when_idle.send(b"\n")
            holder.sendall(report)
        return is_idle


class _Command:
    def __init__(self, holder: socket.socket, launch: Launch, descriptors: list[int], clock: int, wakeups: int) -> None:
        self._holder: socket.socket | None = holder
        self._received = bytearray()
        self._clock = clock
        self._state = _CommandState.GATED
        self._times = Times(-_NEVER, _NEVER, _NEVER, _NEVER)
        self._launch = launch
        self._listed: Times | None = None  # the last extension that it took from the table
        self._has_expired = False
        self._was_signalled = False
        self._is_ending = False
        self._has_lingered = False
        self._end_at = _NEVER
        self._exit: Exit | None = None
        self._has_children = True
        self._wakeups = wakeups
        signal.signal(FREEZE_SIGNAL, self._freeze_until_told)
        self._gate = Gate(launch, descriptors)
        self._family = Family(self._gate.pid)
        self._started_at = self._now()
        self._look_at = self._started_at + _FIRST_LOOK_S

    def run(self) -> bytes:
        """The last report."""
        try:
            self._report(Report.FORKED, self._gate.pid, os.getpid())
            while self._step():
                pass
            has_ended_by_itself = self._exit is not None and not self._exit.was_told_to_end
            self._note_cut()
        finally:
            self._kill()
        if not self.has_survivors():
            self._family.remove_tripwires()
        failure = self._gate.failure()
        if self._exit and self._launch.exit_file and has_ended_by_itself and not failure:
            self._exit.leave_in(self._launch.exit_file)
        return encode(Report.NOT_STARTED, *failure) if failure else encode(Report.EXITED, *self._exit or ())

    def has_survivors(self) -> bool:
        return self._has_children or self._family.has_others()

    def _step(self) -> bool:
        """False when it is time to kill whatever is left."""
        uptime, wall = self._now(), time.time()
        # Orders are read after the clocks, so an extension that was sent in time always counts.
        while self._holder and select.select([self._holder], [], [], 0)[0]:
            self._read(self._holder)
        self._look_up_times()
        times = self._times
        now = max(uptime, wall - times.booted_at)
        if now < times.freeze_at:
            self._family.expect_freeze(times.freeze_at - now)
        if now >= times.freeze_at and self._state is not _CommandState.GATED:
            self._state = _CommandState.FROZEN
            self._family.freeze()
        if now >= times.warn_at and not self._has_expired:
            self._has_expired = True
            self._report(Report.EXPIRED)
            self._end(GRACE_S if now < times.kill_at else 0)
        self._reap()
        if now >= times.kill_at or uptime >= self._end_at or (self._exit and not self._is_lingering()):
            return False
        if now < times.freeze_at and self._state is not _CommandState.RUNNING:
            self._gate.open() if self._state is _CommandState.GATED else self._family.thaw()
            self._state = _CommandState.RUNNING
        if uptime >= self._look_at and self._state is not _CommandState.GATED:
            self._family.lay_tripwires()
            self._look_at = uptime + min(_LONGEST_LOOK_S, _FIRST_LOOK_S + (uptime - self._started_at) / 4)
        is_watchful = self._state is _CommandState.FROZEN or self._exit
        waits = [at - now for at in (times.freeze_at, times.warn_at, times.kill_at)]
        waits += [self._end_at - uptime, self._look_at - uptime, _WATCHFUL_SLEEP_S if is_watchful else _LONGEST_SLEEP_S]
        self._sleep(min(wait for wait in waits if wait > 0) - (self._now() - uptime), self._holder)
        return True

    def _look_up_times(self) -> None:
        listed = listed_times(self._launch) if self._launch.table and not self._has_expired else None
        if listed and listed != self._listed and listed.order == self._times.order:
            self._times = self._listed = listed

    def _freeze_until_told(self, *_: object) -> None:
        self._look_up_times()  # or an extension from before the signal would undo it
        self._times = self._times._replace(freeze_at=-_NEVER)

    def _is_lingering(self) -> bool:
        """A shell dies of a signal at once, but what it started has a grace to clean up. A filter has it to finish."""
        if self._state is not _CommandState.RUNNING:
            return False
        if self._was_signalled:
            self._wrap_up()
            return self.has_survivors()
        if not (self.has_survivors() and self._family.may_hold_output()):
            return False
        if not self._has_lingered:
            self._has_lingered = True
            self._report(Report.LINGERING)
        return True

    def _wrap_up(self) -> None:
        self._end_at = min(self._end_at, self._now() + GRACE_S)

    def _read(self, holder: socket.socket) -> None:
        data = b""
        with suppress(ConnectionError):
            data = holder.recv(1 << 16)
        self._received += data
        for kind, *values in take_messages(self._received):
            if kind == Order.TIMES and not self._has_expired:
                self._times = Times(*values)
            elif kind == Order.SIGNAL:
                self._pass_on(values[0])
            elif kind == Order.END:
                self._end(values[0])
            elif kind == Order.WRAP_UP:
                self._wrap_up()
        if not data:
            self._holder = None
            self._end(_ORPHAN_GRACE_S)

    def _end(self, grace_s: float) -> None:
        """Only a running command has a grace: a frozen one is never woken to be told."""
        self._reap()  # one that has exited already was told nothing
        self._note_cut()
        grace_s = grace_s if self._state is _CommandState.RUNNING else 0
        if grace_s and not self._is_ending:
            self._pass_on(signal.SIGTERM)
        self._is_ending = True
        self._end_at = min(self._end_at, self._now() + grace_s if grace_s else -_NEVER)

    def _note_cut(self) -> None:
        """Call it before ending whatever the command has left."""
        if self._exit and not self._exit.was_told_to_end and self.has_survivors() and self._family.may_hold_output():
            self._exit = self._exit._replace(has_cut_output=True)

    def _pass_on(self, number: int) -> None:
        self._was_signalled = True
        self._family.send(number)
        if self._state is _CommandState.RUNNING:
            self._family.send(signal.SIGCONT)

    def _reap(self) -> None:
        try:
            while (event := os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED))[0]:
                pid, status = event
                if os.WIFCONTINUED(status):
                    if self._state is _CommandState.FROZEN:
                        self._family.freeze()
                elif os.WIFSTOPPED(status):
                    if pid == self._gate.pid and self._state is _CommandState.RUNNING:
                        self._report(Report.PAUSED, os.WSTOPSIG(status))
                else:
                    self._family.note_reaped()
                    if pid == self._gate.pid and self._exit is None:
                        code = os.waitstatus_to_exitcode(status)
                        self._exit = Exit(code if code >= 0 else 128 - code, max(-code, 0), self._is_ending)
        except ChildProcessError:
            self._has_children = False

    def _kill(self) -> None:
        give_up_at, idle_rounds = self._now() + _LONGEST_DYING_S, 0
        while self.has_survivors():
            # One look can miss a process whose parent died during it. What several cannot kill is another user's.
            idle_rounds = 0 if self._family.kill() else idle_rounds + 1
            if self._exit and (idle_rounds > 2 or self._now() >= give_up_at):
                return
            self._sleep(0.01 if self._now() < give_up_at else _LONGEST_SLEEP_S, None)
            self._reap()

    def _sleep(self, seconds: float, holder: socket.socket | None) -> None:
        sources = [self._wakeups, holder.fileno()] if holder else [self._wakeups]
        if self._wakeups in select.select(sources, [], [], max(0, seconds))[0]:
            os.read(self._wakeups, 1 << 16)

    def _report(self, kind: Report, *values: Any) -> None:
        if self._holder:
            with suppress(OSError):  # a stopped holder must not hold us up
                self._holder.send(encode(kind, *values), socket.MSG_DONTWAIT)

    def _now(self) -> float:
        return time.clock_gettime(self._clock)
