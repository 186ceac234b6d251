"""An open checkout, with or without a database around it. The commonest commands start sooner without one."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from bucketlog.api.arguments import new_client
from bucketlog.api.lingering import take_client
from bucketlog.bucket.client import BucketHandle
from bucketlog.checkout import Checkout
from bucketlog.environment import Environment
from bucketlog.errors import Error
from bucketlog.local.folder import open_folder

_UNPIN_EVERY_S = 15.0


def open_checkout(
    opened_at: Path,
    timeout: float,
    poll_interval: float | None = None,
    environment: Environment | None = None,
    bucket: BucketHandle | None = None,
) -> Checkout:
    folder, membership = open_folder(opened_at)
    if not (environment or bucket) and (left := take_client(folder, membership.url)):
        environment, bucket = left.env, left.bucket
    client = new_client(membership.url, timeout, environment, bucket)
    client.bucket.traits.recall(folder)
    client.bucket.traffic.will_fan_out = membership.keep is not None
    return Checkout(folder, bytes.fromhex(membership.store_id), client, poll_interval)


def tend_checkout(checkout: Checkout, follow: bool) -> None:
    """Starts what it does unasked until it is closed."""
    checkout.erase_pruned_output = _erase_late_output
    if follow:
        checkout.follow()
    else:
        checkout.in_background(_unpin_old_files(checkout))
    checkout.in_background(checkout.keep_stamping())


async def close_checkout(checkout: Checkout) -> None:
    try:
        await checkout.close()
    finally:
        await checkout.bucket.close()


async def keep_up_if_overdue(checkout: Checkout, hand_over: Callable[[Checkout], bool] | None = None) -> list[str]:
    from bucketlog.maintenance.chores import is_overdue

    if not is_overdue(checkout):
        return []
    from bucketlog.maintenance.overdue import keep_up_briefly

    return await keep_up_briefly(checkout, hand_over)


async def _unpin_old_files(checkout: Checkout) -> None:
    """A database that lies idle would keep the files that it last read, and any erased record in them."""
    while True:
        await asyncio.sleep(_UNPIN_EVERY_S)
        with suppress(Error):
            checkout.local.status()


async def _erase_late_output(checkout: Checkout, last_generation: int) -> None:
    from bucketlog.jobs.output.output import delete_shared_of_pruned

    await delete_shared_of_pruned(checkout, last_generation=last_generation)
