"""Snapshots, collection, verification and rewinds."""

import asyncio
import math

from bucketlog.api.base import AsyncBase, BlockingBase, blocking
from bucketlog.api.results import Saved
from bucketlog.checkout import Checkout
from bucketlog.errors import InvalidInput
from bucketlog.leases.fences import ambient_fences
from bucketlog.progress import Progress
from bucketlog.protocol.documents import (
    is_number,
    require_commit_number,
    require_message,
)
from bucketlog.snapshots.reports import Collection, Snapshot, Verification
from bucketlog.tasks import run_all, stop


class AsyncUpkeep(AsyncBase):
    _unasked_upkeep: asyncio.Task[None] | None = None

    async def snapshot(self, *, full: bool = False, progress: Progress | None = None) -> Snapshot:
        """Publish the current records, so that joins start from them. `full` uploads even unchanged parts."""
        from bucketlog.maintenance.snapshots import take_snapshot

        return await take_snapshot(self._checkout, full=full, progress=progress, fences=ambient_fences(self._checkout))

    async def gc(
        self, *, dry_run: bool = False, keep_history: float | None = None, remember: bool = False
    ) -> Collection:
        """Delete what the log no longer needs.

        It keeps `keep_history` seconds of history, or the store's own setting, which is 14 days unless an earlier
        call gave `remember=True`. History begins at a snapshot, so more may be kept. A change of the setting is
        announced by a commit.
        """
        from bucketlog.maintenance.collection import collect

        if keep_history is None:
            if remember:
                raise InvalidInput("`remember` needs a `keep_history` to remember.")
        elif not is_number(keep_history) or not 0 <= keep_history < math.inf:
            raise InvalidInput(f"`keep_history` must be a number of seconds, 0 or more, not {keep_history!r}.")
        return await collect(
            self._checkout,
            dry_run=dry_run,
            history_s=keep_history,
            remember=remember,
            fences=ambient_fences(self._checkout),
        )

    async def verify(self, *, bucket: bool = False, progress: Progress | None = None) -> Verification:
        """Check every byte of the local copy, repairing it if need be; or of the bucket, raising `Corrupt`."""
        from bucketlog.snapshots.verification import verify_bucket, verify_checkout

        return await (verify_bucket(self._checkout, progress) if bucket else verify_checkout(self._checkout))

    async def rewind(self, to: int, *, message: str = "") -> Saved:
        """Commit the records as they were at commit `to`, as a new lineage. Leases and jobs are not rewound.

        Jobs that were submitted with the undone records are cancelled.
        """
        from bucketlog.jobs.rewinds import UndoneJobs
        from bucketlog.resets.rewind import rewind

        require_commit_number(to, "commit to rewind to")
        require_message(message)
        checkout = self._checkout
        return Saved.of(
            await rewind(checkout, to, message, ambient_fences(checkout), UndoneJobs(checkout.client.clock.latest))
        )

    async def keep_up(self, *, only_if_overdue: bool = False) -> list[str]:
        """Do the merging, snapshot and collection that are due, and name those that were done.

        A database that follows the log does this unasked. `only_if_overdue` is for a short-lived writer that may be
        the store's only user: it nearly always makes no request, takes a few seconds at most, and only logs a failure.
        """
        if only_if_overdue:
            return await _keep_up_if_overdue(self._checkout)
        from bucketlog.maintenance.maintainer import keep_up

        return list(map(str, await keep_up(self._checkout, eager=True, fences=ambient_fences(self._checkout))))

    def _start_upkeep(self) -> None:
        """It runs for as long as the database is open, and holds no reference to it."""
        self._unasked_upkeep = self._checkout.in_background(_keep_up_the_store(self._checkout))

    async def _finish_upkeep(self, checkout: Checkout) -> None:
        """Before closing, since a store may be used only by scripts too short for the background to help."""
        if self._unasked_upkeep:
            await stop(self._unasked_upkeep)
            await _keep_up_if_overdue(checkout)


async def _keep_up_the_store(checkout: Checkout) -> None:
    await asyncio.sleep(checkout.env.tuning.upkeep_check_s)  # so that a short script never pays for the imports
    from bucketlog.maintenance.census import Census
    from bucketlog.maintenance.maintainer import Maintainer

    await run_all([Maintainer(checkout).run(), Census(checkout).run()])


async def _keep_up_if_overdue(checkout: Checkout) -> list[str]:
    from bucketlog.maintenance.chores import is_overdue

    if not is_overdue(checkout):
        return []
    from bucketlog.maintenance.parting import keep_up_briefly

    return list(map(str, await keep_up_briefly(checkout)))


class Upkeep(BlockingBase):
    snapshot = blocking(AsyncUpkeep.snapshot)
    gc = blocking(AsyncUpkeep.gc)
    verify = blocking(AsyncUpkeep.verify)
    rewind = blocking(AsyncUpkeep.rewind)
    keep_up = blocking(AsyncUpkeep.keep_up)
