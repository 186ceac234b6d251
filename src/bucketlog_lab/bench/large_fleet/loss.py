"""The loss of a third of the cloud's machines, and the combiner's, half way through the peak."""

import asyncio
import contextlib
import os
from pathlib import Path

from bucketlog.api.database import checkout_of
from bucketlog_lab.bench.actor import Actor


def await_the_loss(actor: Actor, moment: float, is_lost: bool) -> None:
    """A machine's processes share a pipe that nobody empties. One byte in it kills them all."""
    path = Path(os.environ["XDG_CACHE_HOME"], "power")
    path.parent.mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(FileExistsError):
        os.mkfifo(path)
    pipe, loop = os.open(path, os.O_RDWR | os.O_NONBLOCK), asyncio.get_running_loop()

    def has_role() -> bool:
        return actor.is_open and checkout_of(actor.db).health.has_role

    def die() -> None:
        if has_role():
            actor.trace.notes["was_combiner"] = True
        actor.strike("kill")

    def decide() -> None:
        if is_lost or has_role():
            os.write(pipe, b"!")
            die()

    loop.add_reader(pipe, die)
    loop.call_later(actor.start + moment - actor.now(), decide)
