"""Turns a view into parts, off the event loop."""

import asyncio
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from bucketlog.bucket.client import Missing, logger
from bucketlog.checkout import Checkout
from bucketlog.local.table import Table
from bucketlog.local.view import LocalView
from bucketlog.protocol.head import Head
from bucketlog.tasks import retrieve_failure
from bucketlog.threads import MayStall

T = TypeVar("T")


async def in_thread(checkout: Checkout, work: Callable[[threading.Event], T], lent: object = None) -> T:
    """A thread cannot be cancelled, so it is told to stop when its caller is.

    If the caller has `lent` it a file that it could seek in and use again, it also waits for the thread to let go.
    A pipe may hold a thread for ever.
    """
    stop, task = threading.Event(), None
    working = checkout.env.offload((partial if lent is None else MayStall)(work, stop))
    if _can_seek(lent):
        (task := asyncio.ensure_future(working)).add_done_callback(retrieve_failure)
    try:
        return await (asyncio.shield(task) if task else working)
    finally:
        stop.set()
        if task and not task.done():
            await asyncio.wait([task], timeout=checkout.timeout_s)


def _can_seek(stream: Any) -> bool:
    with suppress(AttributeError, OSError, ValueError):  # also from a wrapper around an object that only reads
        return bool(stream.seekable())
    return False


async def parts_of(checkout: Checkout, view: LocalView, imported: Sequence[Table] = ()) -> list[Table]:
    """Raises `Corrupt` unless the view's records add up to its position's digest."""
    return await in_thread(checkout, partial(checkout.local.folded_parts, view, imported))


async def current(checkout: Checkout) -> tuple[Head, LocalView]:
    """A current head, and a checked view at or just after it."""

    async def checked() -> tuple[Head, LocalView]:
        head = await checkout.head()
        await checkout.env.offload(partial(checkout.local.check, thorough=False))
        return head, checkout.local.view()

    await checkout.require_home()  # before anything is uploaded
    return await checkout.repairing(checked)


async def current_in_full(checkout: Checkout) -> tuple[Head, LocalView]:
    """Like `current`. A checkout on demand downloads every record, which it keeps while the view is referenced."""
    head, view = await current(checkout)
    if not view.is_whole and (size := head.index.snapshots[-1].size) > checkout.env.tuning.streamed_bytes:
        logger.warning("This needs every record, so this checkout on demand first downloads %.0f MB.", size / 1e6)
    while not view.is_whole:
        try:
            view = await checkout.view_at(head, head.index.snapshots[-1], head.position.round)
        except Missing:
            if head.index == (head := await checkout.head()).index:
                raise
    return head, view
