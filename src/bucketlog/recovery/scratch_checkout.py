"""Checkouts that are thrown away, for work that must not change the local copy, or cannot rely on it."""

from collections.abc import AsyncIterator, Callable
from contextlib import aclosing, asynccontextmanager
from functools import partial
from typing import NamedTuple, TypeVar

from bucketlog.bucket.client import BucketClient
from bucketlog.checkout import Checkout
from bucketlog.local.folder import make_folder
from bucketlog.local.view import LocalView
from bucketlog.protocol.head import Head

T = TypeVar("T")


@asynccontextmanager
async def scratch_checkout(checkout: Checkout, client: BucketClient | None = None) -> AsyncIterator[Checkout]:
    """It has a copy of its own, and must not outlive the block."""
    scratch = checkout.local.scratch()  # which is deleted once it is let go, or swept after a crash
    folder = scratch.path / checkout.folder.name
    await checkout.env.offload(partial(checkout.local.clone, folder, is_exact=True))
    copy = Checkout(folder, checkout.store_id, client or checkout.client)
    copy.folder = checkout.folder  # only notes are read from the folder
    copy.rebuilder.is_dry_run = True
    try:
        yield copy
    finally:
        await copy.close()


class Records(NamedTuple):
    """A view, and the checkout that fetches for it."""

    checkout: Checkout
    view: LocalView

    async def read(self, reader: Callable[[LocalView], T]) -> T:
        return await self.checkout.fetching.run(lambda: self.checkout.env.offload(partial(reader, self.view)))


@asynccontextmanager
async def records_at(checkout: Checkout, place: BucketClient, head: Head) -> AsyncIterator[Records]:
    """At a `head` that the checkout may be unable to follow. They may be fetched from that place."""
    if checkout.is_whole and (view := checkout.local.view()).position == head.position:
        yield Records(checkout, view)
        return
    scratch = checkout.local.scratch()
    make_folder(folder := scratch.path / checkout.folder.name)
    async with aclosing(place.at(place.bucket.url)) as client:
        copy = Checkout(folder, checkout.store_id, client)
        try:
            await copy.rebuilder.restore_on_demand(head)
            yield Records(copy, copy.local.view())
        finally:
            await copy.close()
