"""Carries what jobs print to their transcripts, and then to the runner's standard error."""

import asyncio
import fcntl
import os
import select
import threading
import time
from collections import deque
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Final

from bucketlog.jobs.model import WorkControl
from bucketlog.jobs.output.json_events import JsonEvents, as_events
from bucketlog.jobs.output.transcript import Transcript
from bucketlog.jobs.threads import in_thread
from bucketlog.standard_streams import is_open_stream, write_all
from bucketlog.threads import has_real_threads

_CHUNK_BYTES: Final = 1 << 16
_AHEAD_BYTES: Final = 1 << 20  # jobs wait for a slow reader when they are this far ahead of it
_MOST_BYTES: Final = 16 << 20  # that are kept for a reader that has stalled
_MOST_BYTES_FOR_A_SLOW_READER: Final = 256 << 20  # more than the full pipes of the most slots that a runner can have
_STALLED_S: Final = 10.0
_LAST_OUTPUT_WAIT_S: Final = 1.0
_LOOK_S: Final = 0.05
_LEFT_OUT: Final = b"\n[some output of jobs is left out here, since nobody was reading it]\n"
_KILLED: Final = b"\n[processes that the job left running were killed here, with any output that they still held]\n"


class Echo:
    """One runner's standard error. A slow reader slows the jobs that print, and one that has stalled stops none."""

    def __init__(self, is_json: bool = False) -> None:
        self.is_json = is_json
        self._changed = threading.Condition()
        self._unwritten: deque[bytes] = deque()
        self._is_writing = False  # the first of those
        self._taken = self._written = 0  # bytes
        self._moved_at = 0.0

    def write(self, data: bytes) -> int:
        """Never blocks. Gives the position that follows the data."""
        with self._changed:
            most_bytes = _MOST_BYTES if self._has_stalled() else _MOST_BYTES_FOR_A_SLOW_READER
            if data and self._taken - self._written > most_bytes:
                data = b"" if self._unwritten[-1] is _LEFT_OUT else _LEFT_OUT
            if data:
                if not self._unwritten:
                    self._moved_at = time.monotonic()
                self._unwritten.append(data)
                self._taken += len(data)
            self._start_writing()
            return self._taken

    def wait_for(self, position: int, timeout_s: float) -> bool:
        """True once it has been written that far, or its reader has stalled."""
        with self._changed:
            self._start_writing()
            return self._changed.wait_for(partial(self._has_reached, position), timeout_s)

    async def catch_up(self, stop: asyncio.Event) -> None:
        """Jobs that print too little to fill their pipes wait for a slow reader here, before their slots go on."""
        position = self._taken - _MOST_BYTES // 4
        while not (self.wait_for(position, 0) or stop.is_set()):
            await asyncio.sleep(_LOOK_S)

    async def flush(self, control: WorkControl) -> None:
        """Waits even for a stalled reader, since this may be the only copy, unless the runner is told to stop."""
        position = self._taken
        while self._written < position and not control.is_stopping:
            with self._changed:
                if not self._start_writing():
                    self._write_all()  # no job is left to be held up
            await asyncio.sleep(_LOOK_S)
        if not await self._is_written_soon():
            self._cut_short()
            await self._is_written_soon()

    async def _is_written_soon(self) -> bool:
        give_up_at = time.monotonic() + _LAST_OUTPUT_WAIT_S
        while self._unwritten and time.monotonic() < give_up_at:
            await asyncio.sleep(_LOOK_S)
        return not self._unwritten

    def _cut_short(self) -> None:
        """A mark takes the place of the rest. A full pipe is given room for that, and for the write under way."""
        with self._changed:
            if len(self._unwritten) > 1:
                self._unwritten = deque([self._unwritten[0], _LEFT_OUT])
                self._taken = self._written + sum(map(len, self._unwritten))
        with suppress(OSError, AttributeError):  # only Linux can
            fcntl.fcntl(2, fcntl.F_SETPIPE_SZ, fcntl.fcntl(2, fcntl.F_GETPIPE_SZ) + 2 * _CHUNK_BYTES)

    def _start_writing(self) -> bool:
        """False if that needs a thread, and none is to be had just now."""
        with self._changed:
            if self._unwritten and not self._is_writing:
                try:
                    threading.Thread(target=self._write_all, name="bucketlog echo", daemon=True).start()
                except RuntimeError:
                    return False
                self._is_writing = True
            return True

    def _has_reached(self, position: int) -> bool:
        return self._written >= position or self._has_stalled()

    def _has_stalled(self) -> bool:
        return time.monotonic() - self._moved_at > _STALLED_S

    def _print(self, data: bytes) -> None:
        if not self.is_json:
            return _print(data)
        data, start = as_events(data.decode()) if data is _LEFT_OUT else data, 0
        while start < len(data):  # whole lines, since the log is written beside them
            end = data.rfind(b"\n", start, start + select.PIPE_BUF) + 1 or data.index(b"\n", start) + 1
            _print(data[start:end])
            start = end

    def _write_all(self) -> None:
        with self._changed:
            data = self._unwritten[0]
        while data:
            with suppress(OSError):
                if is_open_stream(2):
                    self._print(data)
            with self._changed:
                self._written += len(self._unwritten.popleft())
                self._moved_at = time.monotonic()
                self._changed.notify_all()
                data = self._unwritten[0] if self._unwritten else b""
                self._is_writing = bool(data)


class Relay:
    """The pipe that one attempt prints into. A job that prints nothing is spared the thread."""

    def __init__(self, transcript: Transcript, echo: Echo, id: str) -> None:
        self._transcript, self._echo = transcript, echo
        self._events = JsonEvents(id) if echo.is_json else None
        self._reading, self.writing = os.pipe()
        self._loop = asyncio.get_running_loop()
        self._ended = self._loop.create_future()
        self._has_exited = False
        self.is_cut_short = False  # set before `finish`
        self._loop.add_reader(self._reading, self._on_readable)

    def note_exit(self) -> None:
        """What is left of its output no longer waits for a slow reader."""
        self._has_exited = True

    async def finish(self) -> None:
        """Call it once the job's processes are dead. Returns when the transcript has all that they printed."""
        self.note_exit()
        os.close(self.writing)
        await asyncio.wait([self._ended], timeout=_LAST_OUTPUT_WAIT_S)
        if not self._ended.done() and self._is_hung_up():  # otherwise a process that left the job holds it open
            await asyncio.wait([self._ended])

    def _is_hung_up(self) -> bool:
        pipe = select.poll()
        pipe.register(self._reading, select.POLLIN)
        return any(events & select.POLLHUP for _, events in pipe.poll(0))

    def _on_readable(self) -> None:
        self._loop.remove_reader(self._reading)
        os.set_blocking(self._reading, True)  # uvloop turns that off for what it watches
        if not (first := self._read()):
            self._end()
            return
        try:
            in_thread(partial(self._carry, first)).add_done_callback(self._end)
        except RuntimeError:  # no thread is to be had just now
            self._pass_on(first)
            self._loop.add_reader(self._reading, self._on_readable)

    def _read(self) -> bytes:
        _wait_for(self._reading, select.POLLIN)
        if (data := os.read(self._reading, _CHUNK_BYTES)) or not self.is_cut_short:
            return data
        self.is_cut_short = False
        return _KILLED

    def _carry(self, first: bytes) -> None:
        for chunk in chain([first], iter(self._read, b""), [b""]):
            position = self._pass_on(chunk)
            while not (self._has_exited or self._echo.wait_for(position - _AHEAD_BYTES, _LOOK_S)):
                pass
        self._echo.wait_for(position, _LAST_OUTPUT_WAIT_S)  # so that it comes before the news of the job's end

    def _pass_on(self, chunk: bytes) -> int:
        masked = self._transcript.write(chunk, is_last=not chunk)
        return self._echo.write(self._events.of(masked, is_last=not chunk) if self._events else masked)

    def _end(self, _: object = None) -> None:
        os.close(self._reading)
        self._ended.set_result(None)


def _print(data: bytes) -> None:
    step = len(data) if has_real_threads() else select.PIPE_BUF  # which a pipe that is ready takes without blocking
    for start in range(0, len(data), step):
        _wait_for(2, select.POLLOUT)
        write_all(2, data[start : start + step])


def _wait_for(descriptor: int, event: int) -> None:
    """Under gevent a thread is a greenlet, and a call that blocks stops them all. This one lets the others run."""
    ready = select.poll()
    ready.register(descriptor, event)
    ready.poll()
