"""What in a store is waiting to grow old."""

from collections.abc import Iterable
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.protocol.expiry import ranges_of, rules_in, timed_rules
from bucketlog.protocol.head import Head
from bucketlog.protocol.records import SYSTEM, State

_JOBS_PRUNED: Final = SYSTEM + b"jobs/mark/"  # the time of the last pruning, which is there once a runner has been
_JOBS_KEPT_S: Final = 7 * 86400.0  # unless their definitions say otherwise


async def has_records(checkout: Checkout, prefix: str) -> bool:
    """Under its rule. It looks off the loop, since it may have to pass millions of deletions."""

    async def look() -> bool:
        ranges = ranges_of(rules_in(view := checkout.local.view()), prefix)
        return await checkout.env.offload(lambda: any(any(view.batches(*keys)) for keys in ranges))

    return await checkout.repairing(look)


def keeps_in(state: State, head: Head) -> list[tuple[str | None, float]]:
    """Each rule's prefix and keep, and with no prefix, those of any jobs and of any history that could go."""
    jobs = [(None, _JOBS_KEPT_S)] * bool(state.get(_JOBS_PRUNED))
    history = [(None, head.index.history_s)] * any(ref.is_base for ref in head.index.snapshots[1:])
    return [*timed_rules(rules_in(state)), *jobs, *history]


async def is_any_awaited(checkout: Checkout, keeps: Iterable[tuple[str | None, float]]) -> bool:
    """A checkout on demand would have to download a prefix to find it empty."""
    for prefix, _ in keeps:
        if prefix is None or not checkout.is_whole or await has_records(checkout, prefix):
            return True
    return False
