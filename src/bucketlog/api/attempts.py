"""The tries of one transaction: optimistic at first, then in turn with those that it collides with."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from typing import Any

from bucketlog.api.results import Saved, Transacted
from bucketlog.api.transactions import Transaction
from bucketlog.api.views import View
from bucketlog.checkout import Checkout, Holds, one_timeout, untracked
from bucketlog.checkout.contention import PlaceInQueue, contended_key
from bucketlog.errors import Conflict, Corrupt, DiskError, InvalidInput, OutcomeUnknown, Unavailable
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import show_key

_CONFLICTS_BEFORE_QUEUEING = 2
_CLAIM_SLACK_S = 1.5  # the bucket's clock is known to about a second


class TransactionRuns:
    """Runs one transaction's function until its writes are saved, or its time is up."""

    def __init__(self, checkout: Checkout, save: Callable[[Request], Awaitable[Saved]], message: str) -> None:
        self._checkout = checkout
        self._save = save
        self._message = message
        self._left_s = checkout.env.patience(checkout.timeout_s)
        self._conflicts = 0
        self._run_s = 0.0  # how long the function last took
        self._place: PlaceInQueue | None = None
        self._holds = Holds.UNTIL_VERDICT

    async def run(self, function: Callable[[Transaction], Any]) -> Transacted:
        # Only the first try needs to ask the bucket: a refusal, or queueing, leaves the copy just confirmed.
        max_staleness: float | None = 0
        was_repaired = False
        await self._checkout.settle_abandoned_writes()
        try:
            while True:
                try:
                    if saved := await self._try(function, max_staleness):
                        return saved
                except Corrupt:
                    if was_repaired or not self._checkout.health.is_damaged:
                        raise
                    was_repaired = True
                max_staleness = None
        except (Exception, asyncio.CancelledError, KeyboardInterrupt):
            await self._leave_queue()
            raise

    async def _try(self, function: Callable[[Transaction], Any], max_staleness: float | None) -> Transacted | None:
        view, place = await self._checkout.read(lambda view: view, max_staleness), self._place
        with ExitStack() as in_line:
            async with place.kept_for(2 * self._run_s) if place else nullcontext():
                transaction, value = await self._run_fetching(function, view)
                in_line.enter_context(self._checkout.begin_call(self._holds))
            if inspect.isgenerator(value) or inspect.isasyncgen(value):
                raise InvalidInput("The function gave a generator, whose body has not run. Nothing was written.")
            request = await self._checkout.fetching.run(partial(transaction._request, self._message))
            if not request.writes.keys:
                in_line.close()
                await self._leave_queue()
                return Transacted(None, transaction.lineage, value, transaction.commit)
            key = None if place else await self._checkout.read(partial(contended_key, request=request), None)
            if key is not None:
                in_line.close()
                await self._queue_for(key)
                return None
            try:
                saved = await self._save(place.ended_by(request) if place else request)
                return Transacted(saved.commit, saved.lineage, value, transaction.commit)
            except Conflict as conflict:
                in_line.close()
                await self._prepare_to_retry(request, conflict)
        return None

    async def _prepare_to_retry(self, request: Request, conflict: Conflict) -> None:
        self._conflicts, place = self._conflicts + 1, self._place
        if self._conflicts > _CONFLICTS_BEFORE_QUEUEING and not (place.left_s if place else self._left_s)():
            raise conflict
        if conflict.key is None or self._conflicts < _CONFLICTS_BEFORE_QUEUEING:
            return
        if place is None:
            await self._queue_for(conflict.key.encode())
        elif self._conflicts > _CONFLICTS_BEFORE_QUEUEING and request.is_guarded():  # beaten at the front
            seconds = 2 * self._run_s + _CLAIM_SLACK_S + 8 * self._checkout.client.latency_s
            self._holds = Holds.UNTIL_RETURN  # or it would follow the very writes that are held back for it
            with self._queueing():
                await place.claim_right_of_way(request, seconds)

    async def _run_fetching(self, function: Callable[[Transaction], Any], view: LocalView) -> tuple[Transaction, Any]:
        """On the loop of a checkout on demand, the function runs again after each read that misses."""
        checkout, views = self._checkout, [view]
        left_s = checkout.env.patience(checkout.timeout_s)
        has_fetched = False

        def require_time_left() -> None:
            nonlocal has_fetched
            if has_fetched and not left_s():  # a function that is itself so slow would otherwise never get a record
                problem = "The transaction was still missing records at its timeout, so nothing was written"
                advice = "Read them with `get_many`, or join with --keep and their prefix."
                raise Unavailable(problem, advice=advice) from None
            has_fetched = True

        async def run() -> tuple[Transaction, Any]:
            with (views.pop() if views else await checkout.read(lambda it: it, None)).requiring_all_reads() as view:
                transaction = Transaction(View(view, checkout.note_damage, checkout.env, checkout.folder), checkout)
                began_at = checkout.env.work_time()
                with one_timeout(is_shared=False), untracked():  # its own calls are no part of this one
                    if inspect.isawaitable(value := function(transaction)):
                        value = await value
                self._run_s = checkout.env.work_time() - began_at
            return transaction, value

        return await checkout.fetching.run(run, require_time_left)

    async def _queue_for(self, key: bytes) -> None:
        self._place = PlaceInQueue(self._checkout, key, self._left_s)
        with self._queueing():
            if not await self._place.take():
                raise Conflict(
                    f"Other transactions kept {show_key(key)!r} busy until the timeout, so nothing was written.",
                    show_key(key),
                )

    @contextmanager
    def _queueing(self) -> Iterator[None]:
        try:
            yield
        except OutcomeUnknown as error:  # its id is the ticket's: `outcome` would call the transaction saved
            if isinstance(error.__cause__, DiskError):
                raise error.__cause__ from None
            raise self._checkout.client.unavailable("queue for a contended key, so nothing was written") from error

    async def _leave_queue(self) -> None:
        place, self._place = self._place, None
        if place:
            await place.leave()
