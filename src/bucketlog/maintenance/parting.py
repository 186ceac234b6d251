"""The overdue upkeep that a short-lived writer does before it exits, while someone is waiting for it."""

import asyncio
from contextlib import suppress

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.maintenance.chores import Chore
from bucketlog.maintenance.maintainer import keep_up


async def keep_up_briefly(checkout: Checkout) -> list[Chore]:
    """Running out of time is noted in the checkout, or every later command would start the same work in vain."""
    tuning, note = checkout.env.tuning, checkout.folder / "upkeep-cut-short"
    with suppress(OSError, ValueError):
        if abs(checkout.client.time() - float(note.read_text())) < tuning.parting_rest_s:
            return []
    try:
        async with asyncio.timeout(tuning.parting_upkeep_s):
            return await keep_up(checkout, only_overdue=True)
    except TimeoutError:
        logger.warning("the store's upkeep is overdue: run `bucketlog snapshot`, or keep `bucketlog follow` running")
        with suppress(OSError):
            note.write_text(str(checkout.client.time()))
    except Error as error:
        logger.info("overdue upkeep was left for later: %s", error)
    return []
