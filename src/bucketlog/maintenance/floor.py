"""States the floor in the anchor, which then shows up an older `head` in place of the spares."""

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import CREATE
from bucketlog.checkout import Checkout
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.stored_log.anchor import anchor_for
from bucketlog.stored_log.spares import is_emptied


async def state_floor(checkout: Checkout, surveyed: Head) -> None:
    client = checkout.client
    replaces: str | None = await anchor_version(client)
    if replaces == CREATE and await is_emptied(client, surveyed):
        return  # only its lack of an anchor keeps writers from that `head`
    while replaces:  # each `head` is read after the version that it replaces was stored, so the floor never falls
        replaces = await client.swap(names.ANCHOR, anchor_for(await checkout.head()), replaces)
    await checkout.sync()  # if `head` has gone back meanwhile, a writer may have read the old anchor


async def anchor_version(client: BucketClient) -> str:
    found = await client.listing(names.ANCHOR)
    return found[0].etag if found else CREATE
