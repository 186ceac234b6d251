"""A commit that a lease's state depends on, followed to its end."""

from collections.abc import Callable, Sequence

from bucketlog.bucket.client import Retry
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Conflict, HistoryGone, OutcomeUnknown
from bucketlog.protocol.frames import Decision, Verdict
from bucketlog.protocol.proposals import Request


async def commit_and_settle(
    checkout: Checkout, request: Request, fences: Sequence[Fence], keep_asking: Callable[[], bool]
) -> Decision:
    """Like `Checkout.commit`, but it asks the log about an unknown outcome, and proposes again after a rewind.

    A refusal that is found only by asking is raised as `Unavailable`: another try gives its reason.
    """
    while True:
        try:
            return await checkout.commit(request, fences)
        except Conflict as conflict:
            if conflict.key is not None or request.lineage is not None:
                raise
        except OutcomeUnknown as unknown:
            decision = await _settle(checkout, unknown, keep_asking)
            if decision and decision.verdict is Verdict.COMMITTED:
                return decision
            raise checkout.client.nothing_written() from unknown


async def _settle(checkout: Checkout, unknown: OutcomeUnknown, keep_asking: Callable[[], bool]) -> Decision | None:
    while keep_asking():
        try:
            return await checkout.outcome(bytes.fromhex(unknown.id))
        except OutcomeUnknown:
            await Retry(checkout.env).pause()
        except HistoryGone:
            break
    raise unknown
