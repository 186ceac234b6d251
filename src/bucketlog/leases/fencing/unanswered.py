"""Blocks that ended in time, and whose releases got no answer. Until the log has settled them, they fence as before."""

import asyncio
from contextlib import suppress

from bucketlog.bucket.client import Retry
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.leases.fencing.blocks import Block, held_blocks

_left_over: dict[Block, None] = {}  # by checkouts that were closed


def settle_from_log(checkout: Checkout, block: Block) -> None:
    """Call it once the block's release has ended in any way. It takes on those that earlier checkouts have left."""
    for each in block, *_left_over.copy():
        if each.scope == block.scope:
            _left_over.pop(each, None)
            if each.is_releasing and each in held_blocks:
                _start(checkout, each)


def _start(checkout: Checkout, block: Block) -> None:
    def leave_over(_: asyncio.Task[None]) -> None:
        if block.is_releasing:
            block.disown()
            _left_over[block] = None

    checkout.in_background(_settle(checkout, block)).add_done_callback(leave_over)


async def _settle(checkout: Checkout, block: Block) -> None:
    retry = Retry(checkout.env)
    while block.is_releasing and not checkout.is_closed:
        with suppress(Error):
            view, release = await checkout.read(lambda view: view, 0), block.release
            return block.settle(bool(release and await release.was_held(checkout, view)))
        await retry.pause()
