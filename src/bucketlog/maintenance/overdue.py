"""The upkeep of a store that only short-lived writers use: a few seconds as each ends, and the rest afterwards."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.maintenance.chores import Chore, chores_for
from bucketlog.maintenance.maintainer import keep_up, keep_up_once
from bucketlog.maintenance.snapshots_due import calls_for_base
from bucketlog.maintenance.waiting import far_wait_s, on_demand_wait_s
from bucketlog.protocol.head import Head

_WRITERS_AHEAD = 3  # short-lived ones, that may each take the lease first


async def keep_up_briefly(checkout: Checkout, hand_over: Callable[[Checkout], bool] | None) -> list[str]:
    """`hand_over` has another process run `finish_overdue`, and says whether it could.

    What does not fit is noted, or every later command would start the same work.
    """
    tuning, note, head = checkout.env.tuning, checkout.folder / "upkeep-cut-short", checkout.health.head
    with suppress(OSError, ValueError):
        if abs(checkout.clock.time() - float(note.read_text())) < tuning.parting_rest_s:
            return []
    are_too_long = [_is_too_long(checkout, chore, head) for chore in chores_for(checkout, head, True)] if head else []
    done, is_cut_short = list[str](), False
    try:
        async with asyncio.timeout(tuning.parting_upkeep_s):
            done = await keep_up_once(checkout, only_overdue=True, leaves=partial(_is_too_long, checkout))
    except TimeoutError:
        is_cut_short = True
    except Error as error:
        logger.info("overdue upkeep was left for later: %s", error)
    has_chores_left = any(is_too_long or is_cut_short for is_too_long in are_too_long)
    is_handed_over = has_chores_left and hand_over and hand_over(checkout)
    if is_cut_short and not is_handed_over:
        logger.warning("the store's upkeep is overdue: run `bucketlog snapshot`, or keep `bucketlog follow` running")
    if is_cut_short or is_handed_over:
        with suppress(OSError):
            note.write_text(str(checkout.clock.time()))
    return done


def _is_too_long(checkout: Checkout, chore: Chore, head: Head) -> bool:
    """Not worth beginning: a base of more records than a checkout on demand downloads at once."""
    is_large = not checkout.is_whole and head.index.snapshots[-1].size > checkout.env.tuning.streamed_bytes
    return chore is Chore.SNAPSHOT and is_large and calls_for_base(checkout, head, only_overdue=True)


async def finish_overdue(checkout: Checkout) -> None:
    """With no time limit. Like a maintainer, it first leaves a large store to checkouts that are nearer, or full."""
    tuning = checkout.env.tuning
    if (await checkout.head()).index.takes_layers(tuning):
        await asyncio.sleep(far_wait_s(checkout) + on_demand_wait_s(checkout))
    do_chores = partial(
        keep_up, checkout, only_overdue=True, eager=True, wait_s=_WRITERS_AHEAD * tuning.parting_upkeep_s
    )
    if Chore.SNAPSHOT in await do_chores():
        await do_chores()  # a base comes after a layer
