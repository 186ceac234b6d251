"""A runner's side of its stand-in: a process that acts for it while a callable keeps its GIL or blocks its event loop.

The runner only sends it signs of life, which say what it is calling. `standing_in.py` is the other side.
"""

import asyncio
import gc
import os
import socket
import sys
import threading
import time
import weakref
from contextlib import suppress
from contextvars import Context, ContextVar
from typing import Any, Final

import msgspec
from msgspec import Struct

from bucketlog.bucket.s3 import S3Bucket
from bucketlog.checkout import Checkout
from bucketlog.jobs.custody import Custody

TICK_S: Final = 0.25
_DETACHING: Final = 'exec 3<&0; "$@" <&3 3<&- &'  # a job may wait for all of its process's children
# Most `work` calls that end at once should not pay for loading bucketlog a second time.
_WAITING: Final = """
import os, select, sys
hang_up = select.poll()
hang_up.register(0, select.POLLRDHUP)
hang_up.poll(500) or os.execv(sys.argv[1], sys.argv[1:])
"""
calling_job: Final = ContextVar[str]("bucketlog_calling_job")  # its id, in its callable's task and those that it starts


class Principal(Struct, frozen=True):
    """The runner that it stands in for."""

    workspace: bytes
    name: str
    ttl_s: float
    pid: int
    started_at: int  # of that process, whose id may be used again
    pid_in_proc: int | None = None  # /proc may be an outer PID namespace's. A runner from before an upgrade gives none


class Call(Struct, frozen=True):
    """A job's callable that has not yet returned."""

    id: str
    generation: int
    due_at: float | None  # by the machine's monotonic clock, as all times here are
    timeout_s: float
    retries: int


class Tick(Struct, frozen=True):
    """Each says all that the stand-in needs, so any may be dropped."""

    at: float
    is_from_loop: bool
    renewed_at: float  # of the job's lease that has gone longest without
    calling: list[int]  # the generation of each call
    suspect: Call | None  # the only call, or else the one whose task the loop is running


class StandIn:
    """It is only a help: where it cannot be had, the runner goes on without."""

    def __init__(self, checkout: Checkout, runner: str, ttl_s: float) -> None:
        self._checkout, self._runner, self._ttl_s = checkout, runner, ttl_s
        self._socket: socket.socket | None = None
        self._calls: dict[str, Call] = {}
        self._custodies: set[Custody] = set()
        self._loop = asyncio.get_running_loop()
        self._lock = threading.RLock()
        is_python = os.path.basename(sys.executable or "").startswith("python")  # and no program that embeds it
        self._is_possible = sys.platform == "linux" and is_python and isinstance(checkout.bucket, S3Bucket)

    def watch(self, custody: Custody) -> None:
        with self._lock:
            self._custodies.add(custody)

    def forget(self, custody: Custody) -> None:
        with self._lock:
            self._custodies.discard(custody)

    def note(self, call: Call) -> None:
        """Before the callable starts, since it may keep the GIL from its first line, and whenever it goes on."""
        with self._lock:
            self._calls[call.id] = call
        if self._is_possible and self._socket is None:
            with suppress(OSError, RuntimeError):  # no process or thread is to be had just now
                self._start()
        self._tick()

    def note_end(self, id: str) -> None:
        """Safe from any thread."""
        with self._lock:
            if self._calls.pop(id, None):
                self._tick()

    def close(self) -> None:
        self._is_possible = False
        with self._lock, suppress(OSError):
            if self._socket:
                self._socket.shutdown(socket.SHUT_RDWR)  # a fork by a C library may keep it open
        self._close_socket()

    def disown(self) -> None:
        """In a fork. With the socket open there, a runner that had called `exec` would seem to be keeping its GIL."""
        self._lock, self._is_possible = threading.RLock(), False
        self._close_socket()

    def _tick(self, is_from_loop: bool = False) -> None:
        """Never blocks."""
        with self._lock, suppress(OSError):  # it is behind
            try:
                if self._socket:
                    self._socket.send(msgspec.json.encode(self._new_tick(is_from_loop)), socket.MSG_NOSIGNAL)
            except ConnectionError:
                self._close_socket()

    def _new_tick(self, is_from_loop: bool) -> Tick:
        renewals = [custody.lease.deadline.renewed_at.uptime for custody in self._custodies]
        now, unrenewed_s = time.monotonic(), self._checkout.env.now() - min(renewals) if renewals else 0.0
        calling = [call.generation for call in self._calls.values()]
        return Tick(now, is_from_loop, now - unrenewed_s, calling, self._suspect())

    def _suspect(self) -> Call | None:
        if len(self._calls) == 1:
            return next(iter(self._calls.values()))
        task = asyncio.current_task(self._loop)
        return self._calls.get(_context_of(task).get(calling_job, "")) if task else None

    def _close_socket(self) -> None:
        with self._lock:
            if self._socket:
                self._socket.close()
            self._socket = None

    def _start(self) -> None:
        from bucketlog.supervisor.watchdog.family import read_process

        if not (os.path.exists("/proc/self") and (process := read_process(int(os.readlink("/proc/self"))))):
            self._is_possible = False
            return
        workspace = os.fsencode(self._checkout.folder.parent)
        principal = Principal(workspace, self._runner, self._ttl_s, os.getpid(), process.started_at, process.pid)
        python = [sys.executable, "-Pm", "bucketlog.api.stand_in", msgspec.json.encode(principal).decode()]
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        try:
            ours.setblocking(False)  # whatever `socket.setdefaulttimeout` says
            files = [(os.POSIX_SPAWN_DUP2, theirs.fileno(), 0)]
            silence = [(os.POSIX_SPAWN_OPEN, number, os.devnull, os.O_WRONLY, 0) for number in (1, 2)]
            argv = ["/bin/sh", "-c", _DETACHING, "sh", sys.executable, "-ISc", _WAITING, *python]
            try:
                shell = os.posix_spawn(argv[0], argv, os.environ, file_actions=[*files, *silence], setsid=True)
            except NotImplementedError:  # a Python that was built for an old C library, as conda-forge's is
                shell = os.posix_spawn(argv[0], argv, os.environ, file_actions=[*files, *silence], setpgroup=0)
            self._socket = ours
            _started.add(self)
            with suppress(ChildProcessError):
                os.waitpid(shell, 0)
            self._checkout.env.start_thread("bucketlog stand-in", lambda: self._tick_in_thread(ours, shell))
        except BaseException:
            self._socket = None
            ours.close()
            raise
        finally:
            theirs.close()
        self._tick_on_loop(ours)

    def _tick_on_loop(self, ours: socket.socket) -> None:
        if self._socket is ours:
            self._tick(is_from_loop=True)
            asyncio.get_running_loop().call_later(TICK_S, self._tick_on_loop, ours)

    def _tick_in_thread(self, ours: socket.socket, group: int) -> None:
        while self._socket is ours:
            self._tick()
            time.sleep(TICK_S)
        with suppress(ChildProcessError):  # it is a child only of a runner that adopts orphans, as process 1 does
            os.waitpid(-group, 0)


def _context_of(task: asyncio.Task[Any]) -> Context:
    """`Task.get_context` came with Python 3.12."""
    referents = [task.get_context()] if hasattr(task, "get_context") else gc.get_referents(task)
    return next((each for each in referents if isinstance(each, Context)), Context())


_started: Final = weakref.WeakSet[StandIn]()


def _disown_all() -> None:
    for stand_in in _started:
        stand_in.disown()


os.register_at_fork(after_in_child=_disown_all)
