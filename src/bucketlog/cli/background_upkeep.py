"""A process that outlives a short command, to finish the overdue upkeep for which that had no time."""

import asyncio
import os
import sys
from pathlib import Path

from bucketlog.api.database import checkout_of
from bucketlog.api.opening import open_async
from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.leases.fences import ambient_fences
from bucketlog.operating_system import with_python_path


def start_background_upkeep(checkout: Checkout) -> bool:
    """It shares no file or terminal with the command, so nobody waits for it. None may outlive a lease's command."""
    from subprocess import DEVNULL, Popen  # few commands need it

    if ambient_fences(checkout):
        return False
    command, environ = [sys.executable, "-P", "-m", __name__, str(checkout.folder)], with_python_path(os.environ)
    try:
        process = Popen(command, stdin=DEVNULL, stdout=DEVNULL, stderr=DEVNULL, env=environ, start_new_session=True)
    except OSError:
        return False
    logger.warning("the store's upkeep is overdue, so process %d goes on with it in the background", process.pid)
    return True


async def _finish(folder: Path) -> None:
    from bucketlog.maintenance.overdue import finish_overdue

    async with open_async(folder.parent, 0, follow=False) as db:
        if checkout_of(db).folder.samefile(folder):  # or it was deleted, and this is one further out
            await finish_overdue(checkout_of(db))


if __name__ == "__main__":
    asyncio.run(_finish(Path(sys.argv[1])))
