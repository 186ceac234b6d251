"""The upkeep of a store that only short-lived writers use: a few seconds as each ends, and the rest afterwards."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.maintenance.ages.noting import note_ages_if_due
from bucketlog.maintenance.chores import Chore, chores_for, is_overdue, prefixes_to_sweep
from bucketlog.maintenance.expiry.due import CLAIM_S
from bucketlog.maintenance.expiry.expirer import sweep_if_due
from bucketlog.maintenance.maintainer import keep_up, keep_up_once
from bucketlog.maintenance.snapshots_due import calls_for_base
from bucketlog.maintenance.under_way import wait_for_upkeep
from bucketlog.maintenance.waiting import far_wait_s, on_demand_wait_s
from bucketlog.protocol.expiry import rules_in, timed_rules
from bucketlog.protocol.head import Head

_DATES_ERROR_S = 2.0
_WRITERS_AHEAD = 3  # short-lived ones, that may each take the lease first


async def keep_up_briefly(checkout: Checkout, hand_over: Callable[[Checkout], bool] | None) -> list[str]:
    """`hand_over` has another process run `finish_overdue`, and says whether it could.

    What does not fit is noted, or every later command would start the same work. Expiry goes on, since it loses none.
    """
    tuning, note, head = checkout.env.tuning, checkout.folder / "upkeep-cut-short", checkout.health.head
    is_resting = False
    with suppress(OSError, ValueError):
        is_resting = abs(checkout.clock.time() - float(note.read_text())) < tuning.parting_rest_s
    if is_resting and not prefixes_to_sweep(checkout, True, has_time=False):
        return []

    def leaves(chore: Chore, head: Head) -> bool:
        return is_resting or _is_too_long(checkout, chore, head)

    are_too_long = [_is_too_long(checkout, chore, head) for chore in chores_for(checkout, head, True)] if head else []
    done, is_cut_short = list[str](), False
    try:
        async with asyncio.timeout(tuning.parting_upkeep_s):
            done = await keep_up_once(checkout, only_overdue=True, leaves=leaves)
    except TimeoutError:
        is_cut_short = True
    except Error as error:
        logger.info("overdue upkeep was left for later: %s", error)
    if is_resting:
        return done
    is_handed_over = (is_cut_short or any(are_too_long)) and hand_over and hand_over(checkout)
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
        await _wait_if_far(checkout)
        await asyncio.sleep(on_demand_wait_s(checkout))
    await _do_overdue(checkout, _WRITERS_AHEAD * tuning.parting_upkeep_s)
    if await checkout.read_as_is(lambda view: timed_rules(rules_in(view))):
        await asyncio.sleep(CLAIM_S + _DATES_ERROR_S)  # a sweep that was cut short has left its claim
        await _sweep(checkout, only_overdue=False)


async def _wait_if_far(checkout: Checkout) -> None:
    """A new process has timed few answers, and one slow one would make it seem far. So it times more as it waits."""
    waited_s = 0.0
    while (step_s := min(far_wait_s(checkout) - waited_s, 1 + waited_s)) > 0.001:
        await asyncio.sleep(step_s)
        waited_s += step_s
        with suppress(Error):
            await checkout.head(only_index=True)


async def keep_up_in_full(checkout: Checkout, warn: Callable[[str], None]) -> None:
    """For a runner as it ends. Its machine may be thrown away, so it can leave nothing to a process of its own."""
    has_work = is_overdue(checkout, has_time=True)
    if has_work:
        warn("This runner stays to do the store's upkeep, which is overdue.")
    await wait_for_upkeep(checkout)
    if has_work:
        await _do_overdue(checkout, wait_s=0)
        await wait_for_upkeep(checkout)


async def _sweep(checkout: Checkout, only_overdue: bool) -> None:
    for prefix in prefixes_to_sweep(checkout, only_overdue, has_time=True):
        await sweep_if_due(checkout, prefix)


async def _do_overdue(checkout: Checkout, wait_s: float) -> None:
    do_chores = partial(keep_up, checkout, only_overdue=True, eager=True, wait_s=wait_s)
    if Chore.SNAPSHOT in await do_chores():
        await do_chores()  # a base comes after a layer
    await _sweep(checkout, only_overdue=True)
    if head := checkout.health.head:
        await note_ages_if_due(checkout, head)
