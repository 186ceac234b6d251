"""Tells the renewer of callables' timeouts, since a runner whose loop is blocked or whose GIL is kept can enforce none.

If one passes, the renewer starts a program that does what `overdue.py` says. It is told of commands too. If the
runner hangs, it gives up their leases, or has that program save the ends of those that have ended.
"""

import asyncio
import gc
import math
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import Context, ContextVar
from typing import Any, Final

import msgspec
from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.jobs.output.result_file import ResultFile
from bucketlog.leases.fencing.parents import ParentLease
from bucketlog.leases.grants import Grant
from bucketlog.supervisor.renewer.handle import Renewer
from bucketlog.supervisor.renewer.shared_file import Alarm, Command, StandIn
from bucketlog.tasks import call_on

_PULSE_S: Final = 0.5
_PROGRAM: Final = "bucketlog.api.stand_in"
calling_job: Final = ContextVar[str]("bucketlog_calling_job")  # its id, in its callable's task and those that it starts


class Call(Struct, frozen=True, tag=True):
    """A job's callable that has not yet returned."""

    id: str
    generation: int  # of its first lease
    timeout_s: float
    retry_delay_s: float | None  # None if a timeout is the job's end


class Child(Struct, frozen=True, tag=True):
    """A job that runs in a child process."""

    id: str
    generation: int
    retry_delay_s: float | None
    secret_names: list[str]
    secrets_fingerprint: int
    parents: list[ParentLease]  # that the runner itself is under
    fences: list[tuple[bytes, int]]  # any other grants that it is under


class Overdue(Struct, frozen=True):
    """What that program is told."""

    workspace: bytes
    ttl_s: float
    descriptor: int  # the runner's own, of the file that it shares with the renewer
    job: Call | Child


class BlockWatch:
    """Make it on the runner's loop. Without a renewer it does nothing."""

    def __init__(self, checkout: Checkout, renewer: Renewer | None, ttl_s: float) -> None:
        self._checkout, self._renewer, self._ttl_s = checkout, renewer, ttl_s
        self._loop = asyncio.get_running_loop()
        self._calls: dict[str, Call] = {}
        self._in_threads: set[str] = set()  # the calls that run on while the loop is blocked
        self._slots: dict[str, int] = {}  # of the commands, and the alarms of the calls that have a timeout
        self._lock = threading.RLock()
        self._pid = os.getpid()
        self._loop_ran_at = 0.0
        self._is_pulsing = self._is_closed = False

    def note(self, call: Call, heartbeat: str, left_s: float) -> None:
        """Call it before the callable starts, which may keep the GIL from its first line, and whenever it resumes."""
        with self._lock, suppress(OSError, RuntimeError):  # no memory or thread is to be had just now
            self._calls[call.id] = call
            if self._renewer and left_s < math.inf:
                due_at, stand_in = self._checkout.env.now() + left_s, self._stand_in(self._renewer, call)
                self._post(self._renewer, call.id, Alarm(call.generation, heartbeat, due_at, stand_in))

    @contextmanager
    def in_thread(self, id: str) -> Iterator[None]:
        """The call may go on in the loop afterwards, if its function returns an awaitable."""
        with self._lock:
            self._in_threads.add(id)
        try:
            yield
        finally:
            self._in_threads.discard(id)  # with no lock, which a fork of the callable might find held

    def note_child(self, child: Child, grant: Grant) -> None:
        """Call it with each of the job's leases."""
        with self._lock, suppress(OSError, RuntimeError):
            if self._renewer:
                exit_file = os.fsencode(ResultFile(self._checkout, child.generation).exit)
                command = Command(grant.heartbeat, grant.token, exit_file, self._stand_in(self._renewer, child))
                self._post(self._renewer, child.id, command)

    def _stand_in(self, renewer: Renewer, job: Call | Child) -> StandIn:
        overdue = Overdue(os.fsencode(self._checkout.folder.parent), self._ttl_s, renewer.file.descriptor, job)
        return StandIn(_PROGRAM, renewer.place_of(self._checkout), msgspec.json.encode(overdue).decode())

    def _post(self, renewer: Renewer, id: str, record: Alarm | Command) -> None:
        if not self._is_pulsing:
            self._note_loop()
            self._checkout.env.start_thread("bucketlog pulse", self._pulse)
            self._is_pulsing = True
        if id in self._slots:  # in place, since a stand-in takes an alarm that is gone for code that has ended
            renewer.file.orders.write(record, self._slots[id])
        else:
            self._slots[id] = renewer.post(record)

    def note_end(self, id: str) -> None:
        """Safe from any thread."""
        if os.getpid() != self._pid:  # a fork of the callable has returned
            return
        with self._lock:
            self._calls.pop(id, None)
            self._in_threads.discard(id)
            if self._renewer and id in self._slots:
                self._renewer.free(self._slots.pop(id))

    def close(self) -> None:
        """The alarms of code that runs on stay, since a stand-in keeps its mark for just as long."""
        self._is_closed = True

    def _note_loop(self) -> None:
        self._loop_ran_at = time.monotonic()

    def _pulse(self) -> None:
        while True:
            with self._lock:
                if self._is_closed or not (self._renewer and self._slots):
                    self._is_pulsing = False
                    return
                suspect = self._suspect() if time.monotonic() - self._loop_ran_at > self._ttl_s else None
                self._renewer.pulse(self._loop_ran_at, suspect.generation if suspect else None)
            call_on(self._loop, self._note_loop)
            time.sleep(_PULSE_S)

    def _suspect(self) -> Call | None:
        """The call whose task the loop is running. The only call is one too, unless another's task holds it up."""
        task = asyncio.current_task(self._loop)
        if len(self._calls) == 1 and (task is None or self._in_threads):
            return next(iter(self._calls.values()))
        return self._calls.get(_context_of(task).get(calling_job, "")) if task else None


def _context_of(task: asyncio.Task[Any]) -> Context:
    """`Task.get_context` came with Python 3.12."""
    referents = [task.get_context()] if hasattr(task, "get_context") else gc.get_referents(task)
    return next((each for each in referents if isinstance(each, Context)), Context())
