"""How long a process leaves upkeep to others."""

import math
from collections.abc import Sequence
from contextlib import suppress

from bucketlog.bucket.client import Action, Retry, logger
from bucketlog.checkout import Checkout
from bucketlog.environment import Environment
from bucketlog.errors import Error, Unavailable
from bucketlog.local.holding import KeyRange, Miss

_LONGEST_REST_S = 3600.0
_LARGEST_CROWD = 10_000


def staggered_s(env: Environment, longest_s: float) -> float:
    """Short waits are exponentially rare, so in a crowd of any size the first is well ahead of most of the rest."""
    return longest_s * max(0.0, 1 + math.log(1 - env.random.random(), _LARGEST_CROWD))


def far_wait_s(checkout: Checkout) -> float:
    tuning = checkout.env.tuning
    return min(max(0.0, checkout.client.distance_s - tuning.near_s) * tuning.far_wait_factor, _LONGEST_REST_S)


def must_download(checkout: Checkout, ranges: Sequence[KeyRange], *, if_unknown: bool = True) -> bool:
    """Whether a scan of them would cost a checkout on demand enough to leave it to a full one. No request."""
    try:
        return not checkout.is_whole and _is_costly(checkout, ranges)
    except Miss:
        return if_unknown
    except Error:  # the scan meets it too
        return False


async def proves_costly(checkout: Checkout, ranges: Sequence[KeyRange]) -> bool:
    """Like `must_download`, but it fetches what it needs to tell."""

    async def measure() -> bool:
        return _is_costly(checkout, ranges)

    return await checkout.repairing(measure)


def _is_costly(checkout: Checkout, ranges: Sequence[KeyRange]) -> bool:
    view, cheap_bytes = checkout.local.view(), checkout.env.tuning.layer_log_bytes
    remote = [(start, end) for start, end in ranges if start < end and not view.always_holds(start, end)]
    if not remote or view.tables.most_bytes_within(remote[0][0], remote[-1][1]) <= cheap_bytes:
        return False
    return sum(view.remote_bytes_within(*keys) for keys in remote) > cheap_bytes


def on_demand_wait_s(checkout: Checkout) -> float:
    """Time for any full checkout to hear of a chore, look, and begin. A runner that ends sooner begins none."""
    return 0.0 if checkout.is_whole else 4 * checkout.env.tuning.upkeep_stagger_s


async def rest_after(error: BaseException, checkout: Checkout, retry: Retry, late_s: float = math.inf) -> None:
    """The work must be no more than `late_s` late once an outage is over."""
    is_denied = checkout.client.was_denied
    log = logger.info if isinstance(error, Error) else logger.warning
    (logger.debug if is_denied else log)("upkeep will be tried again later: %s", error)
    first_s = checkout.env.tuning.upkeep_stagger_s * (64 if is_denied and await _only_reads(checkout) else 1)
    is_outage = isinstance(error, Unavailable) and not is_denied
    await retry.pause(first_s=first_s, longest_s=min(_LONGEST_REST_S, late_s) if is_outage else _LONGEST_REST_S)


async def _only_reads(checkout: Checkout) -> bool:
    """Keys that have written, or that cannot read either, are more likely in an outage."""
    if checkout.client.allowed.isdisjoint((Action.WRITE, Action.COMMIT)) and checkout.health.slowdown <= 1:
        with suppress(Error):
            return await checkout.poller.poll()
    return False
