"""A process that waits, and then becomes the command or says why it cannot."""

import errno
import fcntl
import os
import resource
import signal
from contextlib import suppress
from typing import NoReturn

from .messages import Launch, Report, encode, read_message
from .sentinel import wear

_FIRST_LINE_BYTES = 256


class Gate:
    def __init__(self, launch: Launch, descriptors: list[int]) -> None:
        waiting, self._opening = os.pipe()
        self._failure, failing = os.pipe()  # a successful exec closes it unwritten
        self.pid = os.fork()
        if self.pid == 0:
            try:
                os.close(self._opening)
                _wait_and_become(launch, descriptors, waiting, failing)
            finally:
                os._exit(127)
        os.setpgid(self.pid, self.pid)
        for descriptor in waiting, failing, *descriptors:
            os.close(descriptor)

    def open(self) -> None:
        with suppress(BrokenPipeError):
            os.write(self._opening, b"\n")

    def failure(self) -> tuple[int, bytes] | None:
        """Once the process has exited: the errno and file that kept the command from starting, if any did."""
        message = read_message(self._failure)
        os.close(self._failure)
        os.close(self._opening)
        return (message[1], message[2]) if message else None


def _wait_and_become(launch: Launch, descriptors: list[int], waiting: int, failing: int) -> None:
    signal.set_wakeup_fd(-1)
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        if signal.getsignal(number) is not signal.SIG_IGN:  # as under nohup
            signal.signal(number, signal.SIG_DFL)
    for number in signal.SIGPIPE, signal.SIGXFSZ:  # Python ignores these
        signal.signal(number, signal.SIG_DFL)
    wear(launch.mark)
    if not os.read(waiting, 1):
        return
    try:
        above = max([2, *launch.descriptors]) + 1
        failing, *copies = [fcntl.fcntl(each, fcntl.F_DUPFD_CLOEXEC, above) for each in (failing, *descriptors)]
        os.closerange(0, above)
        for copy, place in zip(copies, launch.descriptors, strict=True):
            os.dup2(copy, place)
        if launch.cwd is not None:
            os.chdir(launch.cwd)
        with suppress(OSError, ValueError):
            resource.setrlimit(
                resource.RLIMIT_NOFILE, (launch.open_files, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
            )
        _execute(launch.argv, launch.environ)
    except OSError as error:
        os.write(failing, encode(Report.NOT_STARTED, error.errno, os.fsencode(error.filename or b"")[:4096]))


def _execute(argv: list[bytes], environ: dict[bytes, bytes]) -> NoReturn:
    path = _find(argv[0], environ)
    first_line = b""
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        first_line = file.read(_FIRST_LINE_BYTES).partition(b"\n")[0]
    interpreter = first_line[2:].replace(b"\t", b" ").strip(b" ").split(b" ") if first_line.startswith(b"#!") else []
    # `env` itself would start, and its 127 could not be told from the script's.
    match interpreter:
        case [b"/usr/bin/env", name] | [b"/usr/bin/env", b"-S", name, *_] if not set(name) & set(b"=$'\"\\"):
            if not name.startswith(b"-"):
                _find(name, environ)
    try:
        os.execve(path, argv, environ)
    except OSError as error:
        if error.errno == errno.ENOEXEC and b"\0" not in first_line:  # a script with no #! line, as shells allow
            os.execve(b"/bin/sh", [b"sh", b"--", path, *argv[1:]], environ)
        is_about_interpreter = interpreter and error.errno in (errno.ENOENT, errno.EACCES)
        raise OSError(error.errno, "", interpreter[0] if is_about_interpreter else path) from None


def _find(name: bytes, environ: dict[bytes, bytes]) -> bytes:
    folders = environ.get(b"PATH", b"/usr/local/bin:" + os.defpath.encode()).split(b":")
    paths = [name] if b"/" in name else [os.path.join(folder, name) for folder in folders if name]
    present = [path for path in paths if os.path.exists(path)]
    for path in present:
        if os.path.isfile(path) and os.access(path, os.X_OK):
            return path
    raise OSError(errno.EACCES, "", present[0]) if present else OSError(errno.ENOENT, "", name)
