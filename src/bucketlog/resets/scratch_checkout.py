"""A recovery's survey advances the local copy, so a dry run surveys in a scratch checkout."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from bucketlog.bucket.client import BucketClient
from bucketlog.checkout import Checkout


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
