"""A lease that this process holds."""

import asyncio
import math
from contextlib import suppress

from bucketlog.bucket.retry import backoff_s
from bucketlog.errors import Conflict, Corrupt, Diverged, Error, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.leases.deadline import lease_lost
from bucketlog.leases.grants import Grant, closing, describe
from bucketlog.leases.renewal import Renewal
from bucketlog.leases.settling import commit_and_settle
from bucketlog.log.checkout import Checkout
from bucketlog.log.remote import logger
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.proposals import Request

RELEASED = "it was released"
_CLOSED = "the log shows its grant closed"
_LONGEST_FAREWELL_S = 5.0  # a caller with an error to report is not kept waiting: the grant expires anyway


class Lease:
    """A `Fence`. End it with `release`, `finish` or `abandon`."""

    def __init__(self, checkout: Checkout, grant: Grant, renewal: Renewal, asked_at: float) -> None:
        """`asked_at` is before the grant was sent, so the `head` that took it is no older."""
        self._checkout = checkout
        self._renewal = renewal
        self._is_closing = False
        self._is_closed = False
        self.grant = grant
        self.name = grant.name
        self.key = grant.key
        self.generation = grant.generation
        self.ttl_s = grant.ttl_s
        self.timing = renewal.timing
        self.deadline = renewal.deadline
        self._look_at_log()
        if self.deadline.seen_open_at == math.inf:
            self.deadline.note_open(asked_at)
        self._watching = checkout.in_background(self._watch_log())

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
        request, failures = closing(self.grant, extra), 0
        self._is_closing = True  # the grant may now close by our own commit, so only its decision tells of a loss
        try:
            while True:
                try:
                    decision = await commit_and_settle(self._checkout, request, [self], lambda: not self.is_lost)
                    break
                except Unavailable:
                    failures += 1
                    await asyncio.sleep(backoff_s(self._checkout.env, failures))
                except (LeaseLost, OutcomeUnknown):
                    self._renewal.stop(_CLOSED)
                    raise
        finally:
            self._is_closing = False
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

    async def _note_closed(self) -> None:
        self._is_closed = True
        self._watching.cancel()
        await self._renewal.discard(RELEASED)

    async def _close(self, extra: Request | None, timeout_s: float) -> None:
        self._renewal.stop(RELEASED)
        self._watching.cancel()
        while True:
            try:
                await self._checkout.commit(closing(self.grant, extra), timeout_s=timeout_s)
                break
            except Conflict as conflict:
                if conflict.key is not None or (extra and extra.lineage):  # otherwise it only met a rewind
                    raise
            except LeaseLost:
                await self._note_closed()
                raise lease_lost(self.name, _CLOSED) from None
        await self._note_closed()

    async def _watch_log(self) -> None:
        """Renewals alone prove nothing after a `recover`, which may never have heard of this grant."""
        env, replica, failures = self._checkout.env, self._checkout.replica, 0
        while not self.is_lost:
            wait_s = self.deadline.seen_open_at + self.timing.head_check_s - env.now()
            if wait_s > 0.001:
                failures = 0
                await replica.changed.wait(wait_s)
            else:
                if failures:
                    await asyncio.sleep(backoff_s(env, failures, longest_s=2 * self.timing.longest_retry_s))
                failures += 1
                with suppress(Error):
                    await self._poll()
            self._look_at_log()

    async def _poll(self) -> None:
        try:
            await self._checkout.replica.poll()
        except Diverged:
            self._renewal.stop("the bucket no longer holds the log that granted it")

    def _look_at_log(self) -> None:
        if isinstance(self._checkout.follower.error, Diverged):
            self._renewal.stop("the bucket no longer holds the log that granted it")
        try:
            view = self._checkout.local.view()
            is_open = self.grant.is_held(view)
        except Corrupt as error:
            self._checkout.note_damage(error)
            return
        except Error:  # the deadline stays where it is
            return
        if is_open and view.status.confirmed_at is not None:
            self.deadline.note_open(view.status.confirmed_at)
        elif not is_open and view.position.commit >= self.generation and not self._is_closing:
            self._renewal.stop(_CLOSED)
