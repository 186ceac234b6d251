"""States the floor in the anchor, which then shows up an older `head` in place of the spares."""

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import CREATE, WHATEVER
from bucketlog.checkout import Checkout
from bucketlog.errors import Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.stored_log.anchor import anchor_for, read_anchor
from bucketlog.stored_log.spares import is_emptied

_NO_FLOOR = b"bucketlog: this anchor had rotted\n"  # it reads as damaged, so it lowers no floor if it lands late


async def state_floor(checkout: Checkout, surveyed: Head) -> None:
    client, was_cleared = checkout.client, False
    replaces: str | None = await _anchor_version(client)
    if replaces == CREATE and await is_emptied(client, surveyed):
        return  # only its lack of an anchor keeps writers from that `head`
    while replaces:  # each `head` is read after the version that it replaces was stored, so the floor never falls
        anchor = anchor_for(await checkout.head())
        try:
            replaces = await client.swap(names.ANCHOR, anchor, replaces)
        except Unavailable:
            if was_cleared or await read_anchor(client, checkout.store_id):
                raise
            await client.swap(names.ANCHOR, _NO_FLOOR, WHATEVER)  # MinIO tests no condition on a rotted object
            replaces, was_cleared = await _anchor_version(client), True
    await checkout.sync()  # if `head` has gone back meanwhile, a writer may have read the old anchor


async def _anchor_version(client: BucketClient) -> str:
    found = await client.listing(names.ANCHOR)
    return found[0].etag if found else CREATE
