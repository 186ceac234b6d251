"""Tells a runner's caller what happens, in order. A slow or failing listener harms nothing but the telling."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from functools import partial

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.jobs.model import WorkEvent, WorkReport
from bucketlog.leases.fencing.fences import borrowing_no_fence

Listener = Callable[[WorkEvent], object]


class Reporter:
    """Passes one runner's events and warnings on, without making it wait."""

    def __init__(self, checkout: Checkout, on_event: Listener | None, calls_on_loop: bool) -> None:
        """An async caller's listener may use the loop, which is that caller's own, so it is called there."""
        self._checkout = checkout
        self._on_event = on_event
        self._calls_on_loop = calls_on_loop
        self._untold: deque[Callable[[], object]] = deque()
        self._telling: asyncio.Task[None] | None = None
        self.report = WorkReport()

    def tell(self, event: WorkEvent) -> None:
        if event.kind != "started":
            counter = "failed" if event.kind == "timeout" else event.kind
            setattr(self.report, counter, getattr(self.report, counter) + 1)
        if self._on_event is None:
            if logger.isEnabledFor(logging.INFO):
                self._queue(partial(logger.info, "job %s: %s %s", event.id, event.kind, event.error))
        elif self._calls_on_loop:
            self._hear(self._on_event, event)
        else:
            self._queue(partial(self._hear, self._on_event, event))

    def warn(self, message: str) -> None:
        self._queue(partial(logger.warning, "%s", message))

    async def finish(self) -> WorkReport:
        """Returns once everything is told."""
        if self._telling:
            await asyncio.wait([self._telling])
        return self.report

    def _hear(self, on_event: Listener, event: WorkEvent) -> None:
        try:
            with borrowing_no_fence(self._checkout):  # a job that has ended may still have its block open
                on_event(event)
        except (Exception, SystemExit):
            logger.exception("`on_event` failed at the job %r (%s). The runner goes on.", event.id, event.kind)

    def _queue(self, telling: Callable[[], object]) -> None:
        self._untold.append(telling)
        if self._telling is None or self._telling.done():
            self._telling = self._checkout.in_background(self._tell_all())

    async def _tell_all(self) -> None:
        while self._untold:
            await self._checkout.env.offload(self._untold.popleft())
