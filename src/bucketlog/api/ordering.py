"""Marks the API's calls that write, so that each keeps one clock, one lineage, and its place among its caller's."""

from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any, TypeVar, cast

from bucketlog.checkout import Holds, untracked_if_inherited
from bucketlog.job_clock import on_clock
from bucketlog.leases.fencing.fences import writers_clock

Method = TypeVar("Method", bound=Callable[..., Coroutine[Any, Any, Any]])


def ordered_as(holds: Holds) -> Callable[[Method], Method]:
    """For a method of a database, a lease, or a part of a database such as its ledger."""
    begins_at_front = holds in (Holds.NOT, Holds.UNTIL_RETURN)

    def mark(method: Method) -> Method:
        @wraps(method)
        async def call(self: Any, /, *args: Any, **kwargs: Any) -> Any:
            checkout = getattr(self, "_database", self)._checkout
            with on_clock(writers_clock(checkout)), checkout.begin_call(holds) as place, untracked_if_inherited():
                if place and begins_at_front:
                    await checkout.reach_front(place)
                return await method(self, *args, **kwargs)

        return cast(Method, call)

    return mark


ordered = ordered_as(Holds.UNTIL_RETURN)  # which is right for any call
