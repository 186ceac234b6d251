"""The holder's side of a command, which a keeper starts and watches, and the terminal that it may be lent."""

import asyncio
import errno
import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import IO, Any
from weakref import WeakSet

from bucketlog.environment import UPTIME_CLOCK
from bucketlog.errors import CannotStart, InvalidInput
from bucketlog.leases.notes import marker_of
from bucketlog.operating_system import given_open_files, inherited_files, require_python
from bucketlog.standard_streams import is_open_stream
from bucketlog.supervisor.strays import mark_of
from bucketlog.supervisor.watchdog.messages import (
    BACKGROUND,
    FOREGROUND,
    Exit,
    Launch,
    Order,
    Report,
    encode,
    take_messages,
)
from bucketlog.supervisor.watchdog.sentinel import MARKS_VARIABLE

Stream = int | IO[Any] | None

_SERVE = "import sys; sys.path.append(sys.argv[1]); from watchdog.server import serve; serve(int(sys.argv[2]))"
# Waiting holds up the loop. But macOS can destroy a socket that its sender closes before it has been received.
_MOST_UNRECEIVED = 32 if sys.platform == "linux" else 0

# A keeper learns of its holder's death from its socket, so no fork of the holder may keep one open.
_sockets: WeakSet[socket.socket] = WeakSet()


class CannotExecute(CannotStart):
    """The system refused the program. `status` is what a shell would give."""

    def __init__(self, program: str, number: int, file: str) -> None:
        about = f"{file!r}: " if file and file != program else ""
        super().__init__(f"Could not start {program!r}: {about}{os.strerror(number)}.")
        self.status = 127 if number == errno.ENOENT else 126


class _Watchdog:
    """One serves all of a process's commands. It is started for the first, and again if it dies."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._identity: object = None
        self._unreceived = 0  # commands that it has not yet acknowledged

    def start(self) -> socket.socket:
        with self._lock:
            identity = os.geteuid(), os.getegid(), os.getgroups()  # commands inherit these from the watchdog
            if self._running and (identity != self._identity or self._running[0].poll() is not None):
                self.dismiss()
            if not self._running:
                ours, theirs = _socket_pair()
                argv = [require_python(), "-I", "-S", "-c", _SERVE, str(Path(__file__).parent), str(UPTIME_CLOCK)]
                with theirs, theirs.dup() as stdin:  # gevent's `Popen` forks in Python, and so runs `disown`
                    null = subprocess.DEVNULL
                    process = subprocess.Popen(argv, stdin=stdin.fileno(), stdout=null, stderr=null, process_group=0)
                self._running, self._identity, self._unreceived = (process, ours), identity, 0
            self._running[0].send_signal(signal.SIGCONT)
            return self._running[1]

    def find_keeper(self, descriptors: list[int], is_foreground: bool) -> None:
        with self._lock:
            socket.send_fds(requests := self.start(), [FOREGROUND if is_foreground else BACKGROUND], descriptors)
            self._unreceived += 1
            if self._unreceived > _MOST_UNRECEIVED:
                self._unreceived -= len(requests.recv(self._unreceived))

    def dismiss(self) -> None:
        """Its keepers carry on."""
        with self._lock:
            if self._running:
                (process, requests), self._running = self._running, None
                requests.close()
                process.kill()
                process.wait()

    def disown(self) -> None:
        """Closes the parent's sockets, in a forked child."""
        self._lock, self._running = threading.RLock(), None
        for each in list(_sockets):
            each.close()


watchdog = _Watchdog()
os.register_at_fork(after_in_child=watchdog.disown)


class SupervisedCommand:
    """It does not start before its keeper has `Times`, so no pause of ours can leave it unwatched."""

    def __init__(self, argv: Sequence[str], on_report: Callable[[], None]) -> None:
        if isinstance(argv, str) or not argv:
            raise InvalidInput("A command is a list of words, the first of which names the program.")
        self._argv = argv
        self._on_report = on_report
        self._socket: socket.socket | None = None
        self._listening: asyncio.Task[None] | None = None
        self._keeper: int | None = None
        self._exit: Exit | None = None
        self._failure: CannotStart | None = None
        self.on_pause: Callable[[int], None] = lambda _: None
        self.on_lingering: Callable[[], None] = lambda: None
        self.group: int | None = None
        self.has_expired = False
        self.is_over = False

    async def launch(
        self,
        environ: Mapping[str, str],
        cwd: str | os.PathLike[str] | None,
        streams: Sequence[Stream],
        marker: int,
        deadline_file: Path,
        table: Path | None,
        exit_file: Path | None,
        is_foreground: bool,
    ) -> None:
        try:
            words = [os.fsencode(word) for word in self._argv]
            variables = {os.fsencode(name): os.fsencode(value) for name, value in environ.items() if name}
            if any(b"\0" in text for text in (*words, *variables.values())):
                raise ValueError("a word or variable contains a null byte")
            folder = None if cwd is None else os.fsencode(os.path.abspath(cwd))
            if folder:
                variables[b"PWD"] = folder
            mark, marks = mark_of(deadline_file).encode(), MARKS_VARIABLE.encode()
            variables[marks] = b" ".join([*os.environb.get(marks, b"").split(), mark])
            self._socket, theirs = _socket_pair()
            self._socket.setblocking(False)
            with theirs, ExitStack() as opened:
                files = _descriptors(streams, opened)
                files |= {number: number for number in (inherited_files() if is_foreground else [])}
                watchdog.find_keeper([theirs.fileno(), marker, *files.values()], is_foreground)
            notes = [os.fsencode(deadline_file), os.fsencode(marker_of(deadline_file))]
            paths = os.fsencode(table or ""), os.fsencode(exit_file or "")
            launch = Launch(words, variables, folder, list(files), mark, notes, *paths, given_open_files())
            await asyncio.get_running_loop().sock_sendall(self._socket, encode(Order.LAUNCH, *launch))
        except (OSError, ValueError) as error:
            raise CannotStart(f"Could not start {self._argv[0]!r} under a watchdog: {error}.") from error
        self._listening = asyncio.create_task(self._listen(self._socket))

    def order(self, kind: Order, *values: Any) -> None:
        """Safe from any thread."""
        if self._socket:
            with suppress(OSError):  # the keeper has gone, which `_listen` reports
                self._socket.send(encode(kind, *values))
                self.wake_keeper()

    def wake_keeper(self) -> None:
        """Sends SIGCONT, in case someone has stopped the keeper."""
        if self._keeper and not self.is_over:
            with suppress(OSError):
                os.kill(self._keeper, signal.SIGCONT)

    @property
    def is_accounted_for(self) -> bool:
        """Whether the keeper has seen all of its processes end."""
        return self._exit is not None or self._failure is not None

    def exit(self) -> Exit | None:
        """How the command ended. None if its keeper was killed. Raises `CannotStart` if none of it ran."""
        if self.group is None:
            raise CannotStart(f"Could not start {self._argv[0]!r}: the watchdog that ends it with its lease failed.")
        if self._failure:
            raise self._failure
        return self._exit

    async def close(self) -> None:
        """Kill whatever is left, and wait until it is gone."""
        try:
            if self._listening and not self.is_over:
                self.order(Order.END, 0)
                await self._listening
        finally:
            if self._socket:
                self._socket.close()

    async def _listen(self, keeper: socket.socket) -> None:
        received = bytearray()
        with suppress(OSError):
            while data := await asyncio.get_running_loop().sock_recv(keeper, 1 << 16):
                received += data
                for message in take_messages(received):
                    self._note(*message)
                self._on_report()
        self.is_over = True
        self._on_report()

    def _note(self, kind: int, *values: Any) -> None:
        match kind:
            case Report.FORKED:
                self.group, self._keeper = values
            case Report.PAUSED:
                self.on_pause(values[0])
            case Report.EXPIRED:
                self.has_expired = True
            case Report.NOT_STARTED:
                self._failure = CannotExecute(self._argv[0], values[0], os.fsdecode(values[1]))
            case Report.LINGERING:
                self.on_lingering()
                self.order(Order.WRAP_UP)
            case Report.EXITED:
                self._exit = Exit(*values)


def _socket_pair() -> tuple[socket.socket, socket.socket]:
    ours, theirs = socket.socketpair()
    for each in ours, theirs:
        each.setblocking(True)  # whatever `socket.setdefaulttimeout` says
        _sockets.add(each)
    return ours, theirs


def _descriptors(streams: Sequence[Stream], opened: ExitStack) -> dict[int, int]:
    """Ours, by the numbers that they are to have in the command."""
    files = {}
    for number, stream in enumerate(streams):
        if stream is None:
            if is_open_stream(number):
                files[number] = number
        elif stream == subprocess.DEVNULL:
            files[number] = os.open(os.devnull, os.O_RDWR)
            opened.callback(os.close, files[number])
        else:
            files[number] = stream if isinstance(stream, int) else stream.fileno()
    return files


def require_own_proc() -> None:
    """A keeper finds a command's processes by the ids in /proc, as does `ps`."""
    with suppress(OSError):
        if os.readlink("/proc/self") != str(os.getpid()):
            raise InvalidInput(
                "No command can be kept under a lease here, since /proc is another PID namespace's. "
                "Mount this one's, as `unshare --mount-proc` does."
            )


def foreground_group() -> int | None:
    """The process group that Ctrl-C at this process's terminal would reach."""
    with suppress(OSError), open("/dev/tty", "rb", buffering=0) as terminal:
        return os.tcgetpgrp(terminal.fileno())
    return None


class Terminal:
    """Lends the terminal to a command in another process group, as a shell does."""

    def __init__(self, group: int) -> None:
        self._group = group
        # In a pipeline the others may need the terminal, so there the command gets it only by asking.
        if os.isatty(0) and os.isatty(1):
            self._pass(os.getpgrp(), group)

    def on_pause(self, number: int) -> None:
        """The command was stopped by that signal."""
        own_group, wants_terminal = os.getpgrp(), number in (signal.SIGTTIN, signal.SIGTTOU)
        if not wants_terminal and not (number == signal.SIGTSTP and self.take_back()):
            return  # whoever stopped it can continue it
        if not wants_terminal or not self._pass(own_group, self._group):
            # Ctrl-Z, or a read from the background. Our shell must see us stop too; `fg` carries on from here.
            os.killpg(own_group, signal.SIGTSTP)
            self._pass(own_group, self._group)
        with suppress(ProcessLookupError):
            os.killpg(self._group, signal.SIGCONT)

    def take_back(self) -> bool:
        return self._pass(self._group, os.getpgrp())

    def _pass(self, owner: int, to: int) -> bool:
        """False unless there is a terminal and `owner` had it."""
        blocked = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTTOU])
        try:
            with open("/dev/tty", "rb", buffering=0) as terminal:
                if os.tcgetpgrp(terminal.fileno()) != owner:
                    return False
                os.tcsetpgrp(terminal.fileno(), to)
                return True
        except OSError:
            return False
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, blocked)
