"""How long a process leaves upkeep to others."""

import math
from contextlib import suppress

from bucketlog.bucket.client import Action, Retry, logger
from bucketlog.checkout import Checkout
from bucketlog.environment import Environment
from bucketlog.errors import Error
from bucketlog.protocol.records import prefix_end

_LONGEST_REST_S = 3600.0
_LARGEST_CROWD = 10_000


def staggered_s(env: Environment, longest_s: float) -> float:
    """Short waits are exponentially rare, so in a crowd of any size the first is well ahead of most of the rest."""
    return longest_s * max(0.0, 1 + math.log(1 - env.random.random(), _LARGEST_CROWD))


def far_wait_s(checkout: Checkout) -> float:
    tuning = checkout.env.tuning
    return min(max(0.0, checkout.client.distance_s - tuning.near_s) * tuning.far_wait_factor, _LONGEST_REST_S)


def must_download(checkout: Checkout, prefix: bytes) -> bool:
    """Whether a scan of the prefix would cost a checkout on demand enough to leave it to a full one."""
    with suppress(Error):  # the scan meets it too
        if not checkout.is_whole and (holding := (tables := checkout.local.view().tables).holding):
            size = tables.most_bytes_within(prefix, end := prefix_end(prefix))
            return size > checkout.env.tuning.layer_log_bytes and not holding.covers(prefix, end)
    return False


def on_demand_wait_s(checkout: Checkout) -> float:
    """Time for any full checkout to hear of a chore, look, and begin. A runner that ends sooner begins none."""
    return 0.0 if checkout.is_whole else 4 * checkout.env.tuning.upkeep_stagger_s


async def rest_after(error: BaseException, checkout: Checkout, retry: Retry) -> None:
    is_denied = checkout.client.was_denied
    log = logger.info if isinstance(error, Error) else logger.warning
    (logger.debug if is_denied else log)("upkeep will be tried again later: %s", error)
    first_s = checkout.env.tuning.upkeep_stagger_s * (64 if is_denied and await _only_reads(checkout) else 1)
    await retry.pause(first_s=first_s, longest_s=_LONGEST_REST_S)


async def _only_reads(checkout: Checkout) -> bool:
    """Keys that have written, or that cannot read either, are more likely in an outage."""
    if checkout.client.allowed.isdisjoint((Action.WRITE, Action.COMMIT)) and checkout.health.slowdown <= 1:
        with suppress(Error):
            return await checkout.poller.poll()
    return False
