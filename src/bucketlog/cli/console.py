"""Standard output carries results. Standard error carries notes, progress, questions and errors."""

import asyncio
import fcntl
import os
import stat
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

from bucketlog.cli import text
from bucketlog.environment import uptime_s
from bucketlog.errors import DiskError, Error, InvalidInput
from bucketlog.standard_streams import read_some, write_all

STDIN, STDOUT, STDERR = 0, 1, 2
_REDRAW_S = 0.1
_READ_BYTES = 1 << 20
_CLEAR_LINE = b"\r\x1b[K"


class ReaderLeft(Exception):
    """Standard output was closed, as by `head`."""


_DETAILS = "id", "key", "line", "rule", "field"


def error_document(error: Error) -> dict[str, Any]:
    kind = next(kind for kind in type(error).__mro__ if kind.__module__ == Error.__module__)
    details = {name: value for name in _DETAILS if (value := getattr(error, name, None)) is not None}
    return {"error": kind.__name__, "message": str(error), "exit_code": error.exit_code, **details}


class Console:
    """All that a command prints or asks, as text or as JSON."""

    def __init__(self, is_json: bool, is_quiet: bool = False) -> None:
        self.is_json = is_json
        self.is_quiet = is_quiet
        self.unread = b""  # taken from standard input before the command began
        self._shows_progress = False

    def is_terminal(self, stream: int) -> bool:
        return os.isatty(stream)

    def read(self, most_bytes: int) -> bytes:
        """Standard input, to its end."""
        data = bytearray(self.unread)
        with open(STDIN, "rb", buffering=0, closefd=False) as stream:
            while len(data) < most_bytes and (more := read_some(stream, min(_READ_BYTES, most_bytes - len(data)))):
                data += more
        return bytes(data)

    def write(self, data: bytes) -> None:
        """Unbuffered, so that a result is out before the checkout closes."""
        self._clear_progress()
        try:
            write_all(STDOUT, data)
        except BrokenPipeError:
            raise ReaderLeft from None
        except OSError as error:
            raise DiskError(f"Cannot write to standard output: {error.strerror}.") from error

    def lines(self, lines: Iterable[str]) -> None:
        self.write("".join(f"{line}\n" for line in lines).encode(errors="backslashreplace"))

    def documents(self, documents: Iterable[Any]) -> None:
        self.write(b"".join(text.to_json(document) + b"\n" for document in documents))

    def result(self, document: Any, *lines: str) -> None:
        if self.is_json:
            self.documents([document])
        else:
            self.lines(map(text.safe, lines))

    def done(self, document: Any, *lines: str, even_if_quiet: bool = False) -> None:
        """The result of an action. It has happened, so failing to say so must not fail the command."""
        try:
            if self.is_json or even_if_quiet or not self.is_quiet:
                self.result(document, *lines)
        except ReaderLeft:
            pass
        except DiskError as error:
            self.report(" ".join([*lines, str(error)]), document)

    def note(self, message: str, document: Any = None) -> None:
        if not self.is_quiet and (document is not None or not self.is_json):
            self.report(message, document)

    def error(self, kind: str, message: str, exit_code: int, **details: Any) -> int:
        message = message.encode(errors="backslashreplace").decode()
        self.report(f"bucketlog: {message}", {"error": kind, "message": message, "exit_code": exit_code, **details})
        return exit_code

    def failure(self, error: Error) -> int:
        document = error_document(error)
        return self.error(document.pop("error"), **document)

    def report(self, message: str, document: Any) -> None:
        self._clear_progress()
        self._tell((text.to_json(document) if self.is_json else text.safe_lines(message).encode()) + b"\n")

    def confirm(self, what: str, explanation: str) -> bool:
        if not os.isatty(STDIN):
            raise InvalidInput(f"{explanation} There is no terminal to ask at, so nothing was changed: pass --yes.")
        self._tell(f"{text.safe_lines(explanation)}\n{what}? [y/N] ".encode())
        return sys.stdin.buffer.readline().strip().lower() in (b"y", b"yes")

    @contextmanager
    def progress(self, step: str) -> Iterator[Callable[[int, int], None]]:
        with self.steps() as draw:
            yield partial(draw, step)

    @contextmanager
    def steps(self) -> Iterator[Callable[[str, int, int], None]]:
        """Gives a function of the step under way, and its bytes done and in all (0 if unknown)."""
        is_watched = os.isatty(STDERR) and not (self.is_quiet or self.is_json)
        drawn_at, drawn_step = 0.0, ""

        def draw(step: str, done: int, total: int) -> None:
            nonlocal drawn_at, drawn_step
            now = uptime_s()
            if is_watched and (now - drawn_at >= _REDRAW_S or step != drawn_step):
                drawn_at, drawn_step, self._shows_progress = now, step, True
                amount = f" {text.size(done)}" if done or total else "..."
                share = f" of {text.size(total)} ({min(1, done / total):.0%})" if total else ""
                self._tell(_CLEAR_LINE + f"{step.capitalize()}{amount}{share}".encode())

        try:
            yield draw
        finally:
            is_watched = False
            self._clear_progress()

    @contextmanager
    def while_read(self) -> Iterator[None]:
        """Ends the current task's wait with `ReaderLeft` as soon as a pipe's reader leaves, not at the next write."""
        loop, task, has_left = asyncio.get_running_loop(), asyncio.current_task(), False

        def on_broken() -> None:
            nonlocal has_left
            has_left = loop.remove_reader(STDOUT)
            if task:
                task.cancel()

        is_write_only = fcntl.fcntl(STDOUT, fcntl.F_GETFL) & os.O_ACCMODE == os.O_WRONLY
        if is_write_only and stat.S_ISFIFO(os.fstat(STDOUT).st_mode):
            loop.add_reader(STDOUT, on_broken)  # such a pipe is "readable" only once it is broken
        try:
            yield
        except asyncio.CancelledError:
            if has_left:
                raise ReaderLeft from None
            raise
        finally:
            loop.remove_reader(STDOUT)

    def _clear_progress(self) -> None:
        if self._shows_progress:
            self._shows_progress = False
            self._tell(_CLEAR_LINE)

    def _tell(self, data: bytes) -> None:
        with suppress(OSError):  # there is nowhere left to complain
            write_all(STDERR, data)
