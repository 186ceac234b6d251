"""The log on standard error: one event a line, as key=value pairs for services, or as JSON with `--json`."""

import logging
import os
import queue
import threading
import time
from collections import deque
from contextlib import suppress
from typing import Any

from bucketlog.cli import text
from bucketlog.cli.console import STDERR, Console

_FAILURES_WORTH_TELLING = 5
_CLOSE_TOGETHER_S = 15.0
_MOST_WAITING_LINES = 10_000
_FLUSH_S = 2.0

# Only bucketlog's own logger is ever made verbose: botocore's debug lines hold credentials.
logger = logging.getLogger("bucketlog")


def install(console: Console, is_verbose: bool, is_service: bool) -> None:
    usual_level = logging.INFO if is_service else logging.WARNING
    lines = _ServiceLines(console) if is_service else _Lines(console)
    lines.setLevel(logging.DEBUG if is_verbose else logging.ERROR if console.is_quiet else usual_level)
    logger.setLevel(lines.level)
    logger.addHandler(lines)
    if os.isatty(STDERR) and not (is_verbose or is_service):
        logger.setLevel(logging.DEBUG)
        logger.addHandler(_Delays(console))


def event(name: str, level: int = logging.INFO, /, **fields: Any) -> None:
    logger.log(
        level, name, extra={"fields": {name: value for name, value in fields.items() if value not in (None, "")}}
    )


def flush() -> None:
    """Wait briefly for the lines so far to be written."""
    for handler in logger.handlers:
        handler.flush()


def fields_of(record: logging.LogRecord) -> dict[str, Any]:
    fields = {
        "time": time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(record.created)) + f".{int(record.msecs):03}Z",
        "level": record.levelname.lower(),
        "event": text.safe(record.getMessage()),
        **getattr(record, "fields", {}),
    }
    if record.exc_info:
        fields["error"] = repr(record.exc_info[1])
    return fields


class _Lines(logging.Handler):
    def __init__(self, console: Console) -> None:
        super().__init__()
        self._console = console

    def emit(self, record: logging.LogRecord) -> None:
        fields = fields_of(record)
        self._console.report(f"bucketlog: {fields['event']}", fields)


class _ServiceLines(logging.Handler):
    """Writes on a thread, so that a service works on while nobody reads its log. Past a limit, lines are dropped."""

    def __init__(self, console: Console) -> None:
        super().__init__()
        self._console = console
        self._waiting = queue.Queue[dict[str, Any] | threading.Event](_MOST_WAITING_LINES)
        self._dropped = 0
        threading.Thread(target=self._write, name="bucketlog log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        fields = fields_of(record) | ({"lines_dropped": self._dropped} if self._dropped else {})
        try:
            self._waiting.put_nowait(fields)
            self._dropped = 0
        except queue.Full:
            self._dropped += 1

    def flush(self) -> None:
        with suppress(queue.Full):
            self._waiting.put_nowait(written := threading.Event())
            written.wait(_FLUSH_S)

    def _write(self) -> None:
        while True:
            if isinstance(fields := self._waiting.get(), threading.Event):
                fields.set()
            else:
                self._console.report(" ".join(f"{name}={_word(value)}" for name, value in fields.items()), fields)


class _Delays(logging.Handler):
    """Tells someone at a terminal, once, why a command is slow: a wrong setting is retried for the whole timeout."""

    def __init__(self, console: Console) -> None:
        super().__init__()
        self._console = console
        self._failed_at: deque[float] = deque(maxlen=_FAILURES_WORTH_TELLING)
        self._has_told = False

    def emit(self, record: logging.LogRecord) -> None:
        if self._has_told or not hasattr(record, "failure"):
            return
        self._failed_at.append(record.created)
        if len(self._failed_at) == _FAILURES_WORTH_TELLING and record.created - self._failed_at[0] < _CLOSE_TOGETHER_S:
            self._has_told = True
            self._console.note(f"Still trying (Ctrl-C stops): {text.safe(record.getMessage())}")


def _word(value: object) -> str:
    is_bare = isinstance(value, str) and value.isprintable() and not any(mark in value for mark in ' "=\\')
    return str(value) if is_bare else text.to_json(value).decode()
