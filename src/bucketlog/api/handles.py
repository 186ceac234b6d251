"""Write handles: a database's or a lease's own calls, made so that `settle` can say what became of one."""

from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

from bucketlog.api.results import Outcome
from bucketlog.checkout import CLOSED, Checkout, TrackedCall
from bucketlog.errors import Error
from bucketlog.protocol.frames import Decision

T = TypeVar("T")
P = ParamSpec("P")


class Through:
    """Each subclass stands beside the class whose calls it makes."""

    def __init__(self, target: Any, call: TrackedCall) -> None:
        self._target, self._call = target, call


def tracked(
    method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]], *, is_in_steps: bool = False
) -> Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]:
    """With `is_in_steps`, no saved commit shows that the call is done."""

    @wraps(method)
    async def call(self: Through, /, *args: P.args, **kwargs: P.kwargs) -> T:
        with self._call.made(is_in_steps):
            return await method(self._target, *args, **kwargs)

    return call


class Handle(Through):
    async def settle(self) -> Outcome:
        """Whether the call is saved. If it is not, it never will be, even if it is under way or has not begun.

        After `OutcomeUnknown`, ask again. `Unfinished` means that a call of several steps may be partly done.
        """
        self._target._require_same_process()
        decision = await self._call.settle(self._outcome)
        if decision is None and self._call.has_returned:
            return Outcome(False, reason="nothing to write")
        return Outcome.of(decision)

    async def _outcome(self, id: bytes) -> Decision | None:
        if self._is_closed:
            raise Error(CLOSED)
        checkout: Checkout = self._target._checkout
        return await checkout.outcome(id)

    @property
    def _is_closed(self) -> bool:
        return (checkout := self._target._open_checkout) is None or checkout.is_closed  # a lease keeps its own
