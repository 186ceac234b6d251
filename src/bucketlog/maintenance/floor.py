"""States in the anchor how far the log has come, which then shows up an older `head` in place of the spares."""

import asyncio

from bucketlog.checkout import Checkout
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.stored_log.anchor import Reached, raise_anchor
from bucketlog.stored_log.end_marks import LATE_SPARE_WAIT_S
from bucketlog.stored_log.spares import is_emptied


async def state_floor(checkout: Checkout, surveyed: Head, *, will_delete: bool = False) -> None:
    client = checkout.client
    if not await client.listing(names.ANCHOR) and await is_emptied(client, surveyed):
        return  # only its lack of an anchor keeps writers from that `head`
    await raise_anchor(client, checkout.store_id, Reached.by(await checkout.head()), checkout.head)
    until = client.env.now() + LATE_SPARE_WAIT_S * will_delete  # a check that read the old anchor has expired by then
    while (left_s := until - client.env.now()) > 0:
        await asyncio.sleep(max(left_s, 0.001))
    await checkout.sync()  # if `head` has gone back meanwhile, a writer may have read the old anchor
