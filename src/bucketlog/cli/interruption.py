"""Ctrl-C and SIGTERM: stop at once, close the checkout, and name the writes that may still land."""

import asyncio
import os
import signal
import sys
import threading
import time
from typing import Any

from bucketlog.bucket.http.handshakes import command_loop
from bucketlog.checkout import naming_writes, noted_ids
from bucketlog.cli.options import Run
from bucketlog.cli.session import Session

_THREADS_WAIT_S = 1.0
_NUDGE_S = 0.05
_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP


def run_until_interrupted(handler: Run, session: Session) -> int:
    try:
        with asyncio.Runner(loop_factory=command_loop) as runner:
            return runner.run(_Interruptible(session).main(handler))
    finally:  # Python would put the default back as it exits, and a late signal would belie the result
        for number in _SIGNALS:
            signal.signal(number, signal.SIG_IGN)


def _exit_soon(code: int) -> None:
    """The checkout is closed, but a thread that is blocked on a pipe would keep the process alive."""
    last_resort = threading.Timer(_THREADS_WAIT_S, os._exit, [code])
    last_resort.daemon = True
    last_resort.start()


class _Interruptible:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._signal: int | None = None

    async def main(self, handler: Run) -> int:
        self._loop, self._task = asyncio.get_running_loop(), asyncio.current_task()
        self._listen()
        try:
            with naming_writes(), self._session.picking_up():
                self._take_earlier_signal()
                return await handler(self._session) or 0
        except (asyncio.CancelledError, KeyboardInterrupt) as error:
            if self._signal is None:
                raise
            code = self._report(self._signal, error)
            _exit_soon(code)
            return code

    def _listen(self) -> None:
        reading, writing = os.pipe()
        os.set_blocking(writing, False)
        signal.set_wakeup_fd(writing, warn_on_full_buffer=False)
        signal.signal(signal.SIGURG, lambda *_: None)
        threading.Thread(target=self._nudge, args=[reading], name="bucketlog signals", daemon=True).start()
        sys.unraisablehook = self._on_unraisable
        self._session.began_ignoring_sigint = signal.getsignal(signal.SIGINT) is signal.SIG_IGN
        for number in _SIGNALS:
            if number != signal.SIGHUP or signal.getsignal(number) is not signal.SIG_IGN:  # as under nohup
                signal.signal(number, self._on_signal)

    def _take_earlier_signal(self) -> None:
        """One that ended a hand-off. A write that is in doubt is first noted in the checkout, which takes no wait."""
        call = self._session.call
        if call.signal and call.write_id:
            self._loop.call_soon(self._on_signal, call.signal, None)
        elif call.signal:
            self._on_signal(call.signal, None)

    def _nudge(self, arrivals: int) -> None:
        """Python runs a handler only once the main thread wakes, and it sleeps on if the signal came just before."""
        while number := os.read(arrivals, 1):
            if signal.getsignal(number[0]) == self._on_signal:
                time.sleep(_NUDGE_S)
                signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGURG)

    def _on_signal(self, number: int, _: object) -> None:
        if self._task and self._task.done():  # the result is out, and the exit code must agree with it
            return
        if self._session.on_signal:
            self._loop.call_soon_threadsafe(self._session.on_signal, number)
            return
        self._signal = number
        if asyncio.current_task(self._loop) is self._task:  # busy, or blocked on a pipe: the loop would not get a turn
            raise KeyboardInterrupt
        self._cancel()

    def _on_unraisable(self, unraisable: Any) -> None:
        if unraisable.exc_type is KeyboardInterrupt:  # it was raised in a finalizer, which swallows it
            self._cancel()
        else:
            sys.__unraisablehook__(unraisable)

    def _cancel(self) -> None:
        if self._task:
            self._loop.call_soon_threadsafe(self._task.cancel)

    def _report(self, number: int, error: BaseException) -> int:
        words = ["Interrupted.", *getattr(error, "__notes__", ()), self._session.advice]
        return self._session.console.error("Interrupted", " ".join(words).rstrip(), 128 + number, ids=noted_ids(error))
