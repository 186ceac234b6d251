"""A lease that this process holds."""

import asyncio

from bucketlog.bucket.client import Retry, logger
from bucketlog.checkout import Checkout, writes_under_way
from bucketlog.errors import Conflict, Error, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.leases.deadline import GRANT_CLOSED, lease_lost
from bucketlog.leases.fences import borrowers
from bucketlog.leases.grants import Grant, closing, describe
from bucketlog.leases.renewal import Renewal
from bucketlog.leases.settling import commit_and_settle
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.proposals import Request

RELEASED = "it was released"
_BORROWERS_LOOK_S = 0.01  # they may be on other loops
_LONGEST_FAREWELL_S = 5.0  # a caller with an error to report is not kept waiting: the grant expires anyway


class HeldLease:
    """A `Fence`. End it with `release`, `finish` or `abandon`."""

    def __init__(self, checkout: Checkout, grant: Grant, renewal: Renewal) -> None:
        self._checkout = checkout
        self._renewal = renewal
        self._is_closed = False
        self.grant = grant
        self.name = grant.name
        self.key = grant.key
        self.generation = grant.generation
        self.ttl_s = grant.ttl_s
        self.timing = renewal.timing
        self.deadline = renewal.deadline

    @property
    def is_lost(self) -> bool:
        return self.deadline.has_ended

    def check(self) -> None:
        """Raises `LeaseLost` once the lease has ended. Safe from any thread."""
        self.deadline.check()

    async def goes_on_after(self, generation: int) -> bool:
        return False

    async def lost(self) -> None:
        """Returns once the lease has ended, for any reason."""
        await self.deadline.ended()

    async def release(self, extra: Request | None = None) -> Decision:
        """Close the grant in one commit with `extra`, trying for as long as the lease lives.

        A `Conflict` of `extra` leaves the lease held.
        """
        request, retry = closing(self.grant, extra), Retry(self._checkout.env)
        await self.wait_for_borrowers(self._checkout.timeout_s)
        self._renewal.is_closing = True
        try:
            while True:
                try:
                    decision = await commit_and_settle(self._checkout, request, [self], lambda: not self.is_lost)
                    break
                except Unavailable:
                    await retry.pause()
                except (LeaseLost, OutcomeUnknown):
                    self._renewal.stop(GRANT_CLOSED)
                    raise
        finally:
            self._renewal.is_closing = False
        await self._note_closed()
        return decision

    async def finish(self) -> None:
        """End work that has stopped. Raises `LeaseLost` unless the lease covered all of it."""
        if self._is_closed:
            return
        try:
            self.check()
        except LeaseLost:
            await self.abandon()
            raise
        try:
            await self._close(None, min(self._checkout.timeout_s, self.ttl_s))
        except (Unavailable, OutcomeUnknown) as error:
            logger.warning("could not release %s, which will expire by itself: %s", describe(self.name), error)

    async def abandon(self, extra: Request | None = None) -> bool:
        """Try briefly to close the grant, even past the deadline. The work under it must have stopped."""
        if self._is_closed:
            return False
        patience_s = self.ttl_s if extra and not self.is_lost else _LONGEST_FAREWELL_S
        try:
            await self._close(extra, min(self._checkout.timeout_s, self.ttl_s, patience_s))
        except Error as error:
            logger.debug("did not close %s: %s", describe(self.name), error)
            return False
        return True

    async def wait_for_borrowers(self, timeout_s: float) -> None:
        """Closing the grant would refuse them, though most have nothing to do with it."""
        writes, give_up_at = borrowers(self._checkout, self.key), self._checkout.env.now() + timeout_s
        while writes & writes_under_way.copy().keys() and not self.is_lost and self._checkout.env.now() < give_up_at:
            await asyncio.sleep(_BORROWERS_LOOK_S)

    async def _note_closed(self) -> None:
        self._is_closed = True
        await self._renewal.discard(RELEASED)

    async def _close(self, extra: Request | None, timeout_s: float) -> None:
        try:
            await self.wait_for_borrowers(timeout_s)
        finally:
            self._renewal.stop(RELEASED)
        while True:
            try:
                await self._checkout.commit(closing(self.grant, extra), timeout_s=timeout_s)
                break
            except Conflict as conflict:
                if conflict.key is not None or (extra and extra.lineage):  # otherwise it only met a rewind
                    raise
            except LeaseLost:
                await self._note_closed()
                raise lease_lost(self.name, GRANT_CLOSED) from None
        await self._note_closed()
