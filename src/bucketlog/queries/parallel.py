"""Calls a function in worker processes, with one argument after another, and gives the results in order.

A worker is only a saving. Where one fails, for any reason, the caller does that work itself and meets any error there.
"""

import gc
import os
import pickle
import selectors
import subprocess
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO, Any, Final, TypeVar, cast

from bucketlog.local.workers import Worker, give_way, start_worker, worker_count

A = TypeVar("A")
T = TypeVar("T")

_CALLS_AHEAD: Final = 3  # for each worker, which bounds the results that wait in memory
_KEPT_HEAP_BYTES: Final = 16 << 20
_REPLY: Final = b"bucketlog reply\n"  # a program's own start-up hooks may have printed before it


@contextmanager
def side_by_side(function: Callable[[A], T], arguments: Iterable[A], count: int) -> Iterator[Iterator[T | None]]:
    """The result for each of the `count` arguments, or None if no worker gave it. Everything must pickle."""
    workers: list[Worker] = []
    cleanup = ExitStack()
    try:
        with suppress(OSError):
            for _ in range(wanted if (wanted := min(worker_count(), count)) > 1 else 0):
                workers.append(start_worker(__name__, Path(), cleanup, subprocess.PIPE, subprocess.DEVNULL))
        yield _results(workers, function, iter(arguments), count)
    finally:
        for worker in workers:  # all at once, since each takes a while to go
            worker.process.kill()
        with suppress(OSError):
            cleanup.close()


def _results(
    workers: list[Worker], function: Callable[[A], T], arguments: Iterator[A], count: int
) -> Iterator[T | None]:
    idle, busy, parent = list(workers), selectors.PollSelector(), os.getpid()
    results: dict[int, T | None] = {}
    sent = 0
    for number in range(count):
        while os.getpid() == parent:  # a forked child would take its parent's replies
            while idle and sent < min(count, number + _CALLS_AHEAD * len(workers)):
                worker, call = idle.pop(), (function, next(arguments))
                with suppress(OSError):  # it has died, which reading will show
                    worker.send(pickle.dumps(call, pickle.HIGHEST_PROTOCOL))
                busy.register(cast(IO[bytes], worker.process.stdout), selectors.EVENT_READ, (worker, sent))
                sent += 1
            if not (ready := busy.get_map() and busy.select(0 if number in results else None)):
                break
            for key, _ in ready:
                worker, done = busy.unregister(key.fileobj).data
                results[done] = None
                with suppress(EOFError, OSError, pickle.UnpicklingError):
                    results[done] = _receive(cast(IO[bytes], worker.process.stdout))
                    idle.append(worker)
        yield results.pop(number, None)


def _receive(pipe: IO[bytes]) -> Any:
    while (line := pipe.readline()) and not line.endswith(_REPLY):
        pass
    return pickle.load(pipe)


def _main(_: Path) -> None:
    give_way()
    gc.disable()  # decoding makes no cycles
    bytes(_KEPT_HEAP_BYTES)  # once glibc has freed so large a block, it stops returning each batch's pages
    with suppress(Exception), open(0, "rb") as calls, open(1, "wb") as replies:
        while True:  # until a call fails, or the caller has gone
            function, argument = pickle.load(calls)
            replies.write(_REPLY + pickle.dumps(function(argument), pickle.HIGHEST_PROTOCOL))
            replies.flush()
