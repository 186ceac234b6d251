"""A runner's side of its renewer: it posts each heartbeat before its first grant is sent, and reads the deadlines back.

The runner's own thread renews one only while no renewer has reached its bucket: one is starting, or has died.
"""

import asyncio
import heapq
import itertools
import math
import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.environment import Environment, uptime_s
from bucketlog.leases.fencing.programs import unlabelled
from bucketlog.leases.holding.held_heartbeat import HeldHeartbeat
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.leases.holding.keeper import Holdings
from bucketlog.leases.notes import LapsedHeartbeat
from bucketlog.operating_system import find_python
from bucketlog.supervisor.renewer.shared_file import Order, Place, Posted, Pulse, Report, SharedFile, command_for
from bucketlog.supervisor.watchdog.family import read_process
from bucketlog.threads import start_daemon

# It is orphaned, since a job may wait for all of its process's children. A service manager signals every process at
# once, and the runner may want to drain. It waits a moment before it loads, whoever has the GIL by then, and so takes
# no core from a job that is starting, and costs a brief lock next to nothing.
_DETACHING: Final = 'trap "" HUP INT TERM; { sleep "$0"; exec "$@"; } &'
_LONGEST_DELAY_S, _DELAY_TTLS = 0.5, 1 / 60
_LOOK_S: Final = 0.1
_DATE_ERROR_S: Final = 0.25
_FIRST_RESTART_S, _LONGEST_RESTART_S = 2.0, 300.0  # between starts, which grow rarer while none reaches the bucket

_current: "Renewer | None" = None
_lock = threading.RLock()


def use_renewer(checkout: Checkout, may_start: Callable[[], bool] | None = None) -> "Renewer | None":
    """From now on it renews this process's locks and its jobs' leases, until their checkouts are closed.

    Its process starts with the first grant, and so delays no claim. A runner's `may_start` is false once that would run
    another release. None where there can be no renewer.
    """
    global _current
    if not (sys.platform == "linux" and find_python() and _is_real(checkout)):
        return None
    with _lock, suppress(OSError):
        renewer = _current = _current or Renewer()
        renewer.may_start, Holdings.delegate = may_start or renewer.may_start, renewer.take
        renewer.place_of(checkout)
        return renewer
    return None


def _has_real_popen() -> bool:
    """A program's tests may have put in a fake, to check which commands a block runs."""
    return getattr(subprocess.Popen, "__module__", "") in ("subprocess", "gevent.subprocess")


def _can_start_programs_here() -> bool:
    """gevent's `Popen` raises on any thread but the first, and only once it has forked."""
    return (
        getattr(subprocess.Popen, "__module__", "") != "gevent.subprocess" or threading.get_native_id() == os.getpid()
    )


def _is_real(checkout: Checkout) -> bool:
    """A simulated bucket or clock exists only in this process."""
    return checkout.bucket.is_portable and type(checkout.env) is Environment


class Renewer:
    """Safe from any thread."""

    def __init__(self) -> None:
        self.may_start: Callable[[], bool] = _has_real_popen
        self.file = SharedFile(_memory_file())
        self._socket: socket.socket | None = None  # by whose end each learns of the other's
        self._group = 0
        self._started_at = self._looked_at = -math.inf
        self._restart_s, self._delay_s = _FIRST_RESTART_S, _LONGEST_DELAY_S
        self._numbers, self._pulses = itertools.count(), itertools.count()
        self._checkouts: dict[Checkout, int] = {}
        self._places: dict[int, Place] = {}
        self._posted: dict[int, object] = {}  # the bucket and the keys that each place was made from
        self._free_slots: list[int] = []
        self._slots_used = 0
        self.reached: list[int] = []

    def take(self, checkout: Checkout, heartbeat: HeldHeartbeat[HeldLease]) -> "Delegation | None":
        with suppress(OSError):
            if _is_real(checkout) and self._shares_date(checkout.env):
                self._delay_s = min(self._delay_s, _DELAY_TTLS * heartbeat.first.ttl_s)
                return Delegation(self, self.place_of(checkout), heartbeat)
        return None

    def _shares_date(self, env: Environment) -> bool:
        """Deadlines have dates, and a program's tests may fake those in this process alone."""
        before = env.wall_time()
        os.utime(self.file.descriptor)
        return before - _DATE_ERROR_S < os.fstat(self.file.descriptor).st_mtime < env.wall_time() + _DATE_ERROR_S

    def place_of(self, checkout: Checkout) -> int:
        """Call it on the checkout's loop."""
        with _lock:
            if checkout not in self._checkouts:
                self._checkouts[checkout] = next(self._numbers)
                checkout.in_background(_for_ever()).add_done_callback(lambda _: self._forget(checkout))
            self._post_place(checkout)
            return self._checkouts[checkout]

    def post(self, record: Posted) -> int:
        """Gives its slot."""
        with _lock:
            slot = self._free_slots[0] if self._free_slots else self._slots_used
            self.file.orders.write(record, slot)
            if self._free_slots:
                return heapq.heappop(self._free_slots)
            self.file.slots_used.write(slot + 1)
            self._slots_used += 1
            if self._socket and slot == 0:  # it sleeps while it has nothing
                with suppress(OSError):
                    self._socket.send(b"\n", socket.MSG_NOSIGNAL)
            return slot

    def free(self, slot: int) -> None:
        with _lock, suppress(OSError):
            self.file.orders.write(None, slot)
            heapq.heappush(self._free_slots, slot)
            if len(self._free_slots) == self._slots_used:
                self.file.slots_used.write(0)
                self._free_slots, self._slots_used = [], 0

    def pulse(self, loop_ran_at: float, blamed: int | None) -> None:
        with suppress(OSError):
            self.file.pulse.write(Pulse(next(self._pulses), loop_ran_at, blamed))

    def look(self) -> None:
        """Pass on new keys and moves, and start a process if there is none."""
        with _lock, suppress(OSError):
            if not self._checkouts or (now := uptime_s()) < self._looked_at + _LOOK_S:
                return
            self._looked_at = now
            if self._socket and _has_hung_up(self._socket):
                self._dismiss()
                self.file.reached.write([])
            for checkout in self._checkouts:
                self._post_place(checkout)
            if self._socket:
                self.reached = self.file.reached.read() or []
                self._restart_s = _FIRST_RESTART_S if self.reached else self._restart_s
            elif now > self._started_at + self._restart_s:
                self._started_at, self._restart_s = now, min(2 * self._restart_s, _LONGEST_RESTART_S)
                with suppress(Exception):  # as from an audit hook. The holder's thread renews meanwhile
                    unlabelled().run(self._start)  # a label needs the blocks' lock, whose holder may want ours

    def wake(self) -> None:
        """Sends SIGCONT, in case someone has stopped the renewer."""
        self._signal(signal.SIGCONT)

    def disown(self) -> None:
        """In a fork. With the socket open there, a runner that had called `exec` would seem to be running."""
        self.file.lock, self._checkouts, self.reached = threading.RLock(), {}, []
        self.file.close()
        if self._socket:
            self._socket.close()
        self._socket = None

    def _post_place(self, checkout: Checkout) -> None:
        number, bucket = self._checkouts[checkout], checkout.bucket
        if (now := (bucket, bucket.keys_and_settings)) != self._posted.get(number):
            self._places[number] = Place.of(checkout.store_id, bucket)
            self.file.places.write(self._places)
            self._posted[number] = now

    def _forget(self, checkout: Checkout) -> None:
        global _current
        with _lock, suppress(OSError, KeyError):  # a fork has disowned it
            number = self._checkouts.pop(checkout)
            self._places.pop(number, None)
            self._posted.pop(number, None)
            if self._checkouts:
                self.file.places.write(self._places)
                return
            _current = Holdings.delegate = None
            if not self.reached:  # it may be loading still, and has started nothing that must be wound up
                self._signal(signal.SIGKILL)
            self._dismiss()
            self.file.close()

    def _start(self) -> None:
        if not (self.may_start() and _can_start_programs_here()):
            return
        # /proc may be an outer PID namespace's.
        if (runner := read_process(int(os.readlink("/proc/self")))) is None:
            return
        ours, theirs = socket.socketpair()
        # Copies, since gevent's `Popen` forks in Python, and so has `disown` close the originals.
        with ours, theirs, open(os.dup(self.file.descriptor), "rb", buffering=0) as file:
            for end in ours, theirs:
                end.setblocking(False)  # whatever `socket.setdefaulttimeout` says
            descriptors, null = [file.fileno(), theirs.fileno()], subprocess.DEVNULL
            python = command_for("bucketlog.supervisor.renewer.serving", *descriptors, runner.pid, runner.started_at)
            # Where the kernel shares the cores by session, one of its own also gives it a share of its own.
            shell = subprocess.Popen(
                ["/bin/sh", "-c", _DETACHING, f"{self._delay_s:.2f}", *python],
                stdin=null,
                stdout=null,
                stderr=null,
                pass_fds=descriptors,
                start_new_session=True,
            )
            shell.wait()
            self._socket, self._group = ours.dup(), shell.pid

    def _signal(self, number: int) -> None:
        with _lock, suppress(OSError):
            if self._socket and not _has_hung_up(self._socket):  # so the group's number is still its own
                os.killpg(self._group, number)

    def _dismiss(self) -> None:
        channel, group, self._socket, self.reached = self._socket, self._group, None, []
        if channel:
            with channel, suppress(OSError):
                channel.shutdown(socket.SHUT_RDWR)  # a fork by a C library may keep it open
            with suppress(RuntimeError):
                start_daemon("bucketlog renewer", lambda: _reap(group))


class Delegation:
    """The `Delegate` of one heartbeat."""

    def __init__(self, renewer: Renewer, place: int, heartbeat: HeldHeartbeat[HeldLease]) -> None:
        self._renewer, self._file, self._place, self._heartbeat = renewer, renewer.file, place, heartbeat
        self._reported_tokens: list[str] = []
        self._posted = self._order()
        self._slot: int | None = renewer.post(self._posted)
        self.has_written = False

    def is_renewing(self) -> bool:
        renewer, deadline = self._renewer, self._heartbeat.deadline
        self.refresh()
        self.post()
        if uptime_s() - deadline.renewed_at.uptime > deadline.timing.renewal_s:
            renewer.wake()
        return self._place in renewer.reached

    def post(self) -> None:
        self._renewer.look()
        with _lock, suppress(OSError):
            if self._slot is not None and (order := self._order()) != self._posted:
                self._file.orders.write(order, self._slot)
                self._posted = order

    def refresh(self) -> None:
        if report := self._report():
            self.has_written |= report.has_written
            self._reported_tokens = list(report.exclusions)
            self._heartbeat.note_exclusions(report.exclusions)
            self._heartbeat.deadline.adopt(report.renewed_at, report.seen_open_at, report.ended_by)

    def after_lapse(self) -> LapsedHeartbeat:
        if (report := self._report()) is None:
            return LapsedHeartbeat(self._heartbeat.deadline.began_at, has_ended=False)
        return LapsedHeartbeat(report.renewed_until, report.ended_by is not None)

    def _report(self) -> Report | None:
        with suppress(OSError):
            report = None if (slot := self._slot) is None else self._file.reports.read(slot)
            return report if report and report.key == self._heartbeat.key else None
        return None

    def withdraw(self) -> None:
        """The renewer reports a write before it looks at the order, so one or the other of us sees what came first."""
        with _lock:
            slot, self._slot = self._slot, None
            if slot is not None:
                self._renewer.free(slot)
                with suppress(OSError):
                    if (report := self._file.reports.read(slot)) and report.key == self._heartbeat.key:
                        self.has_written |= report.has_written

    def _order(self) -> Order:
        heartbeat, deadline = self._heartbeat, self._heartbeat.deadline
        times = deadline.began_at, deadline.renewed_at, deadline.seen_open_at
        # The ETag comes first, so that no exclusion of that version is missing.
        known = heartbeat.generation, heartbeat.lineage, heartbeat.etag, heartbeat.exclusions()
        closed = [token for token in self._reported_tokens if token not in heartbeat.leases]
        return Order(self._place, heartbeat.key, deadline.timing, *(times + known), closed, heartbeat.lead_s)


def _memory_file() -> int:
    if hasattr(os, "memfd_create"):
        return os.memfd_create("bucketlog-renewer")
    # A Python that was built for an old C library, as conda-forge's is.
    return os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR, 0o600)


async def _for_ever() -> None:
    await asyncio.Event().wait()


def _has_hung_up(channel: socket.socket) -> bool:
    try:
        return not channel.recv(1)
    except BlockingIOError:
        return False
    except ConnectionError:
        return True


def _reap(group: int) -> None:
    """It is a child only of a runner that adopts orphans, as process 1 does."""
    with suppress(ChildProcessError):
        while True:
            os.waitpid(-group, 0)


def _disown() -> None:
    global _current, _lock
    if _current:
        _current.disown()
    _current, _lock, Holdings.delegate = None, threading.RLock(), None


os.register_at_fork(after_in_child=_disown)
