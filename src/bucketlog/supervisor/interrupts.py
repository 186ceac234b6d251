"""The first signal drains, and the second stops."""

import asyncio
import signal
from typing import Any, Self


class Interrupts:
    """Enter it in an event loop on the main thread."""

    def __init__(self) -> None:
        self.drain = asyncio.Event()
        self.stop = asyncio.Event()
        self.termination: asyncio.Future[int] = asyncio.Future()  # the first signal, unless that is SIGINT
        self._previous: dict[int, Any] = {}

    def __enter__(self) -> Self:
        for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
            previous = signal.getsignal(number)
            if number != signal.SIGHUP or previous is not signal.SIG_IGN:  # as under nohup
                self._previous[number] = previous
                asyncio.get_running_loop().add_signal_handler(number, self._on_signal, number)
        return self

    def __exit__(self, *_: object) -> None:
        for number, previous in self._previous.items():
            asyncio.get_running_loop().remove_signal_handler(number)
            signal.signal(number, previous)

    def _on_signal(self, number: int) -> None:
        if number != signal.SIGINT and not self.drain.is_set():
            self.termination.set_result(int(number))
        (self.stop if self.drain.is_set() else self.drain).set()
