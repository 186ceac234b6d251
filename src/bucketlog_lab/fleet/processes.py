"""The harness's side of one host's fleet: start members, talk to them, signal them, and end them all."""

import contextlib
import os
import selectors
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Self

from msgspec import msgpack

from bucketlog_lab.fleet.link import Launch, Link, Message, frame, receive
from bucketlog_lab.machine import allow_many_files, is_paused, isolated

MemberFunction = Callable[[Link, Any], Awaitable[Any]]
END_WAIT_S = 30.0


class FleetError(Exception):
    """The run cannot go on: a member raised, died or fell silent, or another host did."""


def name_of(function: Callable[..., Any]) -> str:
    return f"{function.__module__}:{function.__qualname__}"


class Member:
    def __init__(self, pid: int, connection: socket.socket) -> None:
        self.pid = pid
        self.connection = connection

    @property
    def alive(self) -> bool:
        try:
            return self.connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT) != b""
        except BlockingIOError:
            return True
        except OSError:
            return False

    @property
    def paused(self) -> bool:
        return is_paused(self.pid)

    def kill(self) -> None:
        self._signal(signal.SIGKILL)

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal(signal.SIGCONT)

    def _signal(self, number: int) -> None:
        if self.alive:  # a dead member's id may be someone else's by now
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)


class Fleet:
    """A context manager. Members inherit no AWS or bucketlog setting but those given to `spawn`.

    They run this copy of the lab, on the package in the folder `product` or else the one that `python` has installed.
    """

    def __init__(self, python: str = sys.executable, product: str | None = None) -> None:
        self._python = python
        self._product = product

    def __enter__(self) -> Self:
        self._members: set[Member] = set()
        self._lab_alone = tempfile.TemporaryDirectory(prefix="bucketlog-")  # its own folder may hold our product too
        Path(self._lab_alone.name, "bucketlog_lab").symlink_to(Path(__file__).resolve().parents[1])
        if self._product:
            Path(self._lab_alone.name, "bucketlog").symlink_to(self._product)
        self.python_path = os.pathsep.join(filter(None, [self._lab_alone.name, os.environ.get("PYTHONPATH")]))
        self._control, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._zygote = subprocess.Popen(
                [self._python, "-P", "-m", "bucketlog_lab.fleet.zygote", str(theirs.fileno())],
                env=isolated({"PYTHONPATH": self.python_path}),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[theirs.fileno()],
                start_new_session=True,
            )
        allow_many_files()  # only now, so that members keep the user's limit
        return self

    def __exit__(self, *_: object) -> None:
        os.killpg(self._zygote.pid, signal.SIGKILL)
        self._zygote.wait()
        self._control.close()
        self._lab_alone.cleanup()
        # The caller may be about to delete the members' folders.
        deadline = time.monotonic() + END_WAIT_S
        for member in self._members:
            with member.connection, contextlib.suppress(OSError):
                member.connection.settimeout(max(0.01, deadline - time.monotonic()))
                while member.connection.recv(1 << 16):
                    pass

    def spawn(
        self, function: MemberFunction, argument: Any, environ: dict[str, str], preload: Iterable[str] = ()
    ) -> Member:
        """Fork a process that awaits `function(link, argument)` and sends the result as its last message.

        The function is found by name, and the argument arrives as plain data: see `msgspec.convert`.
        """
        ours, theirs = socket.socketpair()
        launch = msgpack.encode(Launch(name_of(function), argument, environ, list(preload)))
        with theirs, contextlib.suppress(ConnectionError):
            socket.send_fds(self._control, [launch], [theirs.fileno()])
            if pid := int.from_bytes(self._control.recv(4)):
                member = Member(pid, ours)
                self._members.add(member)
                return member
        ours.close()
        raise FleetError("The process that forks members has ended. Its error is above.")

    def tell(self, members: Iterable[Member], value: Any = None) -> None:
        """Answer these members' `ask`."""
        data = frame(Message(value))
        for member in members:
            with contextlib.suppress(ConnectionError):  # `hear` finds the dead
                member.connection.sendall(data)

    def hear(self, members: Iterable[Member], timeout_s: float, *, may_die: bool = False) -> dict[Member, Any]:
        """The next message of each member. With `may_die`, those that have ended are left out."""
        deadline = time.monotonic() + timeout_s
        heard: dict[Member, Any] = {}
        with selectors.DefaultSelector() as selector:
            for member in members:
                selector.register(member.connection, selectors.EVENT_READ, member)
            while selector.get_map():
                heard.update(_read_ready(selector, deadline, may_die))
        return heard

    def map(
        self, function: MemberFunction, launches: Iterable[tuple[Any, dict[str, str]]], at_once: int, timeout_s: float
    ) -> list[Any]:
        """Run a short-lived member for each (argument, environ). The results are in the order of finishing."""
        deadline, results = time.monotonic() + timeout_s, []
        with selectors.DefaultSelector() as selector:

            def wait_until_fewer_than(count: int) -> None:
                while len(selector.get_map()) >= count:
                    for member, value in _read_ready(selector, deadline, may_die=False):
                        results.append(value)
                        self.forget([member])

            for argument, environ in launches:
                member = self.spawn(function, argument, environ)
                selector.register(member.connection, selectors.EVENT_READ, member)
                wait_until_fewer_than(at_once)
            wait_until_fewer_than(1)
        return results

    def forget(self, members: Iterable[Member]) -> None:
        """Free the sockets of members that have sent their last message."""
        for member in members:
            self._members.discard(member)
            member.connection.close()


def _read_ready(selector: selectors.BaseSelector, deadline: float, may_die: bool) -> Iterator[tuple[Member, Any]]:
    ready = selector.select(max(0.0, deadline - time.monotonic()))
    if not ready:
        pids = [key.data.pid for key in selector.get_map().values()]
        raise FleetError(f"{len(pids)} members did not answer in time. Process {pids[0]} is one.")
    for key, _ in ready:
        member: Member = key.data
        selector.unregister(member.connection)
        message = receive(member.connection)
        if message is None:
            if not may_die:
                raise FleetError(f"Member {member.pid} died. Check that the machine has enough memory.")
        elif message.traceback:
            raise FleetError(f"Member {member.pid} raised:\n{message.traceback}")
        else:
            yield member, message.value
