"""A checkout that shows nothing new for long notes what each of its tasks and threads is waiting for."""

import asyncio
import signal
import sys
from collections.abc import Iterator
from pathlib import Path
from types import FrameType
from typing import Any, Final

from bucketlog_lab.bench.actor import Actor

BLIND_S: Final = 15.0
_MOST_NOTES: Final = 3
_FRAMES_OF_A_THREAD: Final = 8


def watch(actor: Actor, until: float) -> None:
    """By a signal, which also comes when the event loop is stuck."""

    def note(*_: object) -> None:
        moment, notes = actor.now() - actor.start, actor.trace.notes.setdefault("blind", [])
        if moment < until and len(notes) < _MOST_NOTES:
            notes.append((moment, _stacks()))
            wait_again()

    def wait_again() -> None:
        signal.setitimer(signal.ITIMER_REAL, BLIND_S)

    signal.signal(signal.SIGALRM, note)
    actor.on_advance = wait_again
    wait_again()


def _stacks() -> list[str]:
    """No frame is put in a variable here, where it would keep this one and all its callers alive."""
    tasks = [[*map(_place, _awaited(task.get_coro()))] for task in asyncio.all_tasks()]
    threads = [[*map(_place, _callers(each))][:_FRAMES_OF_A_THREAD][::-1] for each in sys._current_frames().values()]
    return sorted({" > ".join(places) for places in tasks + threads})


def _awaited(coroutine: Any) -> Iterator[FrameType]:
    while frame := getattr(coroutine, "cr_frame", None):
        yield frame
        coroutine = coroutine.cr_await


def _callers(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _place(frame: FrameType) -> str:
    return f"{Path(frame.f_code.co_filename).stem}.{frame.f_code.co_name}:{frame.f_lineno}"
