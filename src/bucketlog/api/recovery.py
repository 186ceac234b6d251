"""Restarting a store from a checkout. It needs no open database, since the checkout may refuse to be one."""

from typing import Unpack

from bucketlog.api.base import checkout_of
from bucketlog.api.opening import ConnectionOptions, Location, open_async, run_once
from bucketlog.leases.fences import ambient_fences
from bucketlog.protocol.documents import require_message
from bucketlog.snapshots.reports import Recovery


async def recover_async(
    path: Location = ".", *, dry_run: bool = False, message: str = "", **connection: Unpack[ConnectionOptions]
) -> Recovery:
    """Start a new lineage from this checkout, after the bucket has lost `head` or been rolled back.

    Saved writes that neither holds are lost. Raises `Conflict` if the store is healthy.
    """
    from bucketlog.resets.recovery import recover

    require_message(message)
    async with open_async(path, None, follow=False, **connection) as db:
        checkout = checkout_of(db)
        return await recover(checkout, message, dry_run, ambient_fences(checkout))


recover = run_once(recover_async)
