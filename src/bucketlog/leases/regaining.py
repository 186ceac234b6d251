"""A lease that a job takes for itself. It sits out an outage as the job's own does."""

import asyncio

from bucketlog.bucket.client import Retry
from bucketlog.checkout import Checkout
from bucketlog.errors import Error, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.job_clock import current_clock
from bucketlog.leases.acquire import obtain
from bucketlog.leases.fencing.fences import own_fences
from bucketlog.leases.fencing.releases import Release
from bucketlog.leases.grants import read_grant
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.tasks import call_on, stop


class RegainedLease(Tenure):
    """A lost lease is replaced while its grant is still open, which proves that nobody else has had one since.

    It stands in for a `HeldLease`. Code that is told of a lapse stops its work, so telling it ends the tenure.
    """

    def __init__(self, checkout: Checkout, lease: HeldLease) -> None:
        super().__init__(lease)
        self._checkout = checkout
        self._loop = asyncio.get_running_loop()
        self._is_watched = self._is_closing = self._was_not_regained = False
        self._regaining = checkout.in_background(self._keep())
        self._regaining.add_done_callback(self._give_up)

    @property
    def freezes(self) -> bool:
        """Code that watches for the loss has work elsewhere to stop, and must be awake to do so."""
        return self.is_suspended and not self._is_watched

    @property
    def is_lost(self) -> bool:
        self._is_watched = True
        self._end_if_lapsed()
        return self.has_ended

    @property
    def was_lost_at_end(self) -> bool:
        return self._was_not_regained or self.lease.was_lost_at_end

    @property
    def is_closed(self) -> bool:
        return self.lease.is_closed

    def coming_release(self) -> Release:
        return self.lease.coming_release()

    async def lost(self) -> None:
        while not self.is_lost:
            await self.lease.lost()

    def check(self) -> None:
        self.lease.check()  # which knows why
        super().check()

    def check_for_good(self) -> None:
        self._end_if_lapsed()
        self.check()

    async def finish(self) -> None:
        """Raises `LeaseLost` unless nobody else has had the lease."""
        try:
            while await self.goes_on_after(0):
                await self.lease.wait_for_borrowers(self._checkout.timeout_s)
                if not self.is_suspended:
                    break
            self.check()
            self._is_closing = True
            self._regaining.cancel()
            await self.lease.finish()
        except BaseException as error:
            self._was_not_regained = isinstance(error, LeaseLost)
            await self.abandon()
            raise
        self.end("it was released")

    async def abandon(self) -> None:
        self._is_closing = True
        try:
            await stop(self._regaining)
            await self.lease.abandon()
        finally:
            self.lease.stop("it was released")  # in case it was cancelled before that
            self.end("it was released")

    def _end_if_lapsed(self) -> None:
        """Safe from any thread."""
        if self.is_suspended:
            self._ended_by = "it lapsed"
            call_on(self._loop, self._regaining.cancel)

    def _give_up(self, _: object) -> None:
        if not self._is_closing:  # writes that borrowed its fence may still finish
            self.end("it could not be regained")

    async def _keep(self) -> None:
        while True:
            await self.lease.lost()
            if (lease := await self._replace(self.lease)) is None:
                return
            self.resume(lease)

    async def _replace(self, old: HeldLease) -> HeldLease | None:
        checkout = self._checkout
        retry, left_s = Retry(checkout.env), checkout.env.patience(checkout.timeout_s)
        while left_s():
            try:
                # By its token too, since a recovered log may give a generation again.
                if await checkout.read(lambda view: read_grant(view, old.name), 0) != old.grant:
                    break
                fences, first = own_fences(checkout), old.grant.holders_generation
                return await obtain(
                    checkout, old.name, old.ttl_s, fences=fences, revoked=old.grant, first_generation=first
                )
            except (Unavailable, OutcomeUnknown):
                await retry.pause(longest_s=2.0)
            except Error:
                break
        return None


Holding = HeldLease | RegainedLease


def kept_through_outages(checkout: Checkout, lease: HeldLease) -> Holding:
    """Outside a job, the lease as it is."""
    return RegainedLease(checkout, lease) if current_clock() else lease
