"""The leases that a write is made under without its asking: those of enclosing blocks and of parent processes."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from bucketlog.leases.inherited import inherited_fences
from bucketlog.log.checkout import Checkout
from bucketlog.log.pending import Fence

_entered: ContextVar[tuple[tuple[Checkout, Fence], ...]] = ContextVar("bucketlog_fences", default=())


@contextmanager
def fenced_by(checkout: Checkout, fence: Fence) -> Iterator[None]:
    """Fence this thread's or task's writes through that checkout."""
    entry = checkout, fence
    _entered.set((*_entered.get(), entry))
    try:
        yield
    finally:  # blocks need not end in the order that they began
        _entered.set(tuple(other for other in _entered.get() if other is not entry))


def ambient_fences(checkout: Checkout) -> list[Fence]:
    return [*inherited_fences(checkout), *(fence for owner, fence in _entered.get() if owner is checkout)]
