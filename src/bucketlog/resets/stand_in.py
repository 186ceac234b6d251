"""A recovery's survey advances the local copy, so a dry run surveys in a stand-in."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from bucketlog.checkout import Checkout


@asynccontextmanager
async def stand_in_for(checkout: Checkout) -> AsyncIterator[Checkout]:
    """It has a copy of its own, and must not outlive the block."""
    scratch = checkout.local.scratch()  # which is deleted once it is let go, or swept after a crash
    folder = scratch.path / checkout.folder.name
    await checkout.env.offload(partial(checkout.local.clone, folder, is_exact=True))
    stand_in = Checkout(folder, checkout.store_id, checkout.client)
    stand_in.folder = checkout.folder  # only notes are read from the folder
    stand_in.rebuilder.is_dry_run = True
    try:
        yield stand_in
    finally:
        await stand_in.close()
