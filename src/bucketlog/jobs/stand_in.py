"""A runner's side of its stand-in: a process that acts for it while a callable keeps its GIL or blocks its event loop.

The runner only sends it signs of life, and its callables' timeouts. `standing_in.py` is the other side.
"""

import asyncio
import os
import socket
import sys
import threading
import time
from contextlib import suppress
from typing import Final

import msgspec
from msgspec import Struct

from bucketlog.bucket.s3 import S3Bucket
from bucketlog.checkout import Checkout

TICK_S: Final = 0.25
_DETACHING: Final = 'exec 3<&0; "$@" <&3 3<&- &'  # a job may wait for all of its process's children


class Principal(Struct, frozen=True):
    """The runner that it stands in for."""

    workspace: bytes
    name: str
    ttl_s: float
    pid: int
    started_at: int  # of that process, whose id may be used again


class Tick(Struct, frozen=True, tag=True):
    at: float  # by the machine's monotonic clock, as all times here are
    is_from_loop: bool


class Timeout(Struct, frozen=True, tag=True):
    id: str
    generation: int
    at: float
    seconds: float
    retries: int


class NoTimeout(Struct, frozen=True, tag=True):
    id: str


class Dismissal(Struct, frozen=True, tag=True):
    """A fork of the runner may keep the socket open."""


Message = Tick | Timeout | NoTimeout | Dismissal


class StandIn:
    """It is only a help: where it cannot be had, the runner goes on without."""

    def __init__(self, checkout: Checkout, runner: str, ttl_s: float) -> None:
        self._checkout, self._runner, self._ttl_s = checkout, runner, ttl_s
        self._socket: socket.socket | None = None
        self._using_socket = threading.RLock()
        is_python = os.path.basename(sys.executable or "").startswith("python")  # and no program that embeds it
        self._is_possible = sys.platform == "linux" and is_python and isinstance(checkout.bucket, S3Bucket)

    def start(self) -> None:
        """Before each callable, since one may keep the GIL from its first line."""
        if self._is_possible and self._socket is None:
            with suppress(OSError, RuntimeError):  # no process or thread is to be had just now
                self._start()

    def send(self, message: Message) -> None:
        """Never blocks. Safe from any thread."""
        with self._using_socket, suppress(OSError):  # it is behind
            try:
                if self._socket:
                    self._socket.send(msgspec.json.encode(message), socket.MSG_NOSIGNAL)
            except ConnectionError:
                self._close_socket()

    def close(self) -> None:
        self._is_possible = False
        self.send(Dismissal())
        self._close_socket()

    def _close_socket(self) -> None:
        with self._using_socket:
            if self._socket:
                self._socket.close()
            self._socket = None

    def _start(self) -> None:
        from bucketlog.supervisor.watchdog.family import has_proc, read_process

        if not (has_proc("stat") and (process := read_process(os.getpid()))):
            self._is_possible = False
            return
        workspace = os.fsencode(self._checkout.folder.parent)
        principal = Principal(workspace, self._runner, self._ttl_s, process.pid, process.started_at)
        python = [sys.executable, "-Pm", "bucketlog.api.stand_in", msgspec.json.encode(principal).decode()]
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        try:
            ours.setblocking(False)  # whatever `socket.setdefaulttimeout` says
            files = [(os.POSIX_SPAWN_DUP2, theirs.fileno(), 0)]
            silence = [(os.POSIX_SPAWN_OPEN, number, os.devnull, os.O_WRONLY, 0) for number in (1, 2)]
            argv = ["/bin/sh", "-c", _DETACHING, "sh", *python]
            shell = os.posix_spawn(argv[0], argv, os.environ, file_actions=[*files, *silence], setsid=True)
            with suppress(ChildProcessError):
                os.waitpid(shell, 0)
            self._socket = ours
            self._checkout.env.start_thread("bucketlog stand-in", lambda: self._tick_in_thread(ours))
        except BaseException:
            self._socket = None
            ours.close()
            raise
        finally:
            theirs.close()
        self._tick_on_loop(ours)

    def _tick_on_loop(self, ours: socket.socket) -> None:
        if self._socket is ours:
            self.send(Tick(time.monotonic(), is_from_loop=True))
            asyncio.get_running_loop().call_later(TICK_S, self._tick_on_loop, ours)

    def _tick_in_thread(self, ours: socket.socket) -> None:
        while self._socket is ours:
            self.send(Tick(time.monotonic(), is_from_loop=False))
            time.sleep(TICK_S)
