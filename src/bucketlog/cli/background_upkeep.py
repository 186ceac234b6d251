"""A process that outlives a short command, to finish the overdue upkeep for which that had no time."""

import asyncio
import os
import sys
from contextlib import closing
from pathlib import Path

from bucketlog.api.database import checkout_of
from bucketlog.api.opening import open_async
from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.local.machine_cache import PartPool, PoolClaim, SharedFiles
from bucketlog.operating_system import find_python, with_python_path
from bucketlog.tasks import stop

_FOLDER_CHECK_S = 0.5


def start_background_upkeep(checkout: Checkout) -> bool:
    """It shares no file or terminal with the command, so nobody waits for it. None may outlive a lease's command."""
    from subprocess import DEVNULL, Popen  # few commands need it

    if not (python := find_python()) or ambient_fences(checkout) or not (claim := _claim_upkeep(checkout)):
        return False
    claim.close()
    command, environ = [python, "-P", "-m", __name__, str(checkout.folder)], with_python_path(os.environ)
    try:
        process = Popen(command, stdin=DEVNULL, stdout=DEVNULL, stderr=DEVNULL, env=environ, start_new_session=True)
    except OSError:
        return False
    logger.warning("the store's upkeep is overdue, so process %d goes on with it in the background", process.pid)
    return True


def _claim_upkeep(checkout: Checkout) -> PoolClaim | None:
    """One process of a machine is enough for a store, however many checkouts come and go there."""
    pool = SharedFiles(checkout.env).pool or PartPool(checkout.folder)
    return pool.claim(f"upkeep-{checkout.store_id.hex()}")


async def _finish(folder: Path) -> None:
    from bucketlog.maintenance.overdue import finish_overdue

    async with open_async(folder.parent, 0, follow=False) as db:
        is_own = (checkout := checkout_of(db)).folder.samefile(folder)  # or it was deleted, and this is further out
        if is_own and (claim := _claim_upkeep(checkout)):
            with closing(claim):
                finishing = asyncio.create_task(finish_overdue(checkout))
                while folder.exists() and not finishing.done():
                    await asyncio.wait([finishing], timeout=_FOLDER_CHECK_S)
                await stop(finishing)


if __name__ == "__main__":
    asyncio.run(_finish(Path(sys.argv[1])))
