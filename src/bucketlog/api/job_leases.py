"""The lease's methods that a job's callable finds on its argument."""

from __future__ import annotations

import asyncio
import threading
from typing import TYPE_CHECKING, Any

from bucketlog.api.blocking import Lease
from bucketlog.api.leases import AsyncLease
from bucketlog.api.running_loop import CallersLoop
from bucketlog.api.thread import LoopThread
from bucketlog.checkout import Checkout

if TYPE_CHECKING:
    from bucketlog.leases.holding.tenure import Tenure


class JobLease:
    """Async on the runner's own loop, and blocking in any other thread. Make it on that loop, in the job's block."""

    def __init__(self, checkout: Checkout, tenure: Tenure) -> None:
        self._tenure, self._async = tenure, AsyncLease(checkout, tenure)
        self._runner = CallersLoop(asyncio.get_running_loop(), threading.current_thread(), threading.Event())
        self._blocking = Lease(self._async, LoopThread(self._runner))

    def __getattr__(self, name: str) -> Any:
        if not callable(found := getattr(self._async, name)):
            return found

        def method(*args: Any, **kwargs: Any) -> Any:
            """It chooses only now, since one thread may look it up for another to call."""
            if threading.current_thread() is self._runner.thread and self._runner.loop.is_running():
                return found(*args, **kwargs)
            if not self._runner.loop.is_running():  # so the call might never be taken up
                self._tenure.check()
            return getattr(self._blocking, name)(*args, **kwargs)

        return method
