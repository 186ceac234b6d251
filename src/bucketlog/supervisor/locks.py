"""`bucketlog lock`: one command under one lease, in the foreground."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from bucketlog.bucket.client import logger
from bucketlog.checkout import Checkout
from bucketlog.errors import CannotStart, Error, InvalidInput, LeaseHeld
from bucketlog.leases.acquire import acquire
from bucketlog.leases.fences import ambient_fences
from bucketlog.leases.grants import describe, lease_key
from bucketlog.leases.holder import HeldLease
from bucketlog.supervisor.children import run_child
from bucketlog.supervisor.commands import CannotExecute, watchdog
from bucketlog.supervisor.interrupts import Interrupts
from bucketlog.tasks import stop

INTERRUPTED = 130
_LAST_CHANCE_S = 0.5  # for a grant that is in flight at an interrupt: one that we see, we can release


async def run_locked(checkout: Checkout, name: str, argv: Sequence[str], ttl_s: float, wait_s: float) -> int:
    """The status to exit with. A first signal is passed on unless it is SIGINT, and a second stops the command."""
    if not argv:
        raise InvalidInput("Give a command to run under the lease.")
    fences = ambient_fences(checkout)
    for fence in fences:
        fence.check()
        if fence.key == lease_key(name):
            raise LeaseHeld(f"This command already runs under {describe(name)}, and would wait for itself.")
    with Interrupts() as interrupts:
        with suppress(OSError):  # it gets ready while we wait for the lease, and `run_child` reports a failure
            watchdog.start()
        interrupted = asyncio.create_task(interrupts.drain.wait())
        acquiring = asyncio.create_task(acquire(checkout, name, ttl_s, wait_s, fences=fences))
        try:
            await asyncio.wait([acquiring, interrupted], return_when=asyncio.FIRST_COMPLETED)
            if not interrupts.drain.is_set():
                interrupted.add_done_callback(_explain_draining)
                return await _run(checkout, acquiring.result(), argv, interrupts)
            if (await asyncio.wait([acquiring], timeout=_LAST_CHANCE_S))[0] and not acquiring.exception():
                await acquiring.result().abandon()
            return INTERRUPTED
        finally:
            watchdog.dismiss()  # a later command is to inherit this process's folder and limits as they are by then
            await stop(interrupted, acquiring)


async def _run(checkout: Checkout, lease: HeldLease, argv: Sequence[str], interrupts: Interrupts) -> int:
    try:
        status = await run_child(
            checkout, lease, argv, stdin=None, stop=interrupts.stop, pass_on=interrupts.termination, foreground=True
        )
    except CannotExecute as error:
        logger.warning("%s", error)
        status = error.status
    except BaseException as error:
        await lease.abandon()
        if isinstance(error, CannotStart) and isinstance(error.__cause__, Error):
            raise error.__cause__ from None  # it has an exit code of its own
        raise
    await lease.finish()
    return INTERRUPTED if interrupts.stop.is_set() else status


def _explain_draining(interrupted: asyncio.Task[object]) -> None:
    if not interrupted.cancelled():
        logger.warning("waiting for the command to finish; signal again to stop it")
