"""Reads that would hold up renewals if they ran on the event loop."""

from collections.abc import Callable
from typing import TypeVar

from bucketlog.checkout.checkout import Checkout
from bucketlog.local.view import LocalView

T = TypeVar("T")


async def read_off_the_loop(
    checkout: Checkout, reader: Callable[[LocalView], T], max_staleness_s: float | None, *, may_be_thin: bool = False
) -> T:
    async def read() -> T:
        view = await checkout.read(lambda view: view, max_staleness_s, may_be_thin=may_be_thin)
        return await checkout.env.offload(lambda: reader(view))

    return await checkout.repairing(read)
