"""A lease that this process holds: from before its grant is sent until the grant is closed."""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractContextManager, asynccontextmanager, suppress
from enum import Enum, auto

from msgspec.structs import asdict, replace

from bucketlog.bucket.client import Retry, logger
from bucketlog.checkout import Checkout, Fence, internal_writes, witnessed_by
from bucketlog.errors import Conflict, Corrupt, DiskError, Error, HistoryGone, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.leases.deadline import GRANT_CLOSED, LeaseDeadline
from bucketlog.leases.fencing.fences import borrowers
from bucketlog.leases.fencing.releases import Release, find_ending
from bucketlog.leases.grants import (
    BROKEN,
    Grant,
    Terms,
    closing,
    describe,
    is_closing,
    lease_lost,
    read_grant,
)
from bucketlog.leases.heartbeat import Exclusion
from bucketlog.leases.holding.held_heartbeat import HeldHeartbeat
from bucketlog.leases.notes import LapsedHeartbeat, Stamp
from bucketlog.protocol.frames import Decision, Verdict
from bucketlog.protocol.proposals import Request
from bucketlog.tasks import call_on

_RELEASED = "it was released"
_BORROWERS_LOOK_S = 0.01  # they may be on other loops
_LONGEST_FAREWELL_S = 5.0  # a caller with an error to report is not kept waiting: the grant expires anyway
_COPY_LOOK_S = 0.5
_TOUCH_SLACK_S = 2.0  # past the time at which a poll or a renewal is due
_RETRY_S = 4.0  # for a call that was pausing between tries when an outage ended


class LeaseState(Enum):
    """How far the holder has got with the grant. In any state its deadline may end, and then the lease is lost."""

    PENDING = auto()  # the grant is on its way to the log. The heartbeat is renewed already, but no work starts.
    HELD = auto()  # the log has granted it
    CLOSING = auto()  # its own commit may close the grant, so only that tells of a loss. If refused, it is HELD again.
    CLOSED = auto()  # the log shows the grant closed, broken or refused


class HeldLease:
    """A `Fence`, made before its grant is sent. End it with `release`, `finish` or `abandon`."""

    def __init__(self, checkout: Checkout, heartbeat: "HeldHeartbeat[HeldLease]", name: str, terms: Terms) -> None:
        self._checkout = checkout
        self.env, self._loop = checkout.env, asyncio.get_running_loop()
        self.heartbeat = heartbeat
        self.asked_at = checkout.env.moment()
        self.state = LeaseState.PENDING
        self.grant = Grant(**asdict(terms), name=name)
        self.name, self.key, self.ttl_s = name, self.grant.key, terms.ttl_s
        self.open_at_commit = -1  # the newest that is known to show it open
        self.open_at_round = checkout.position.round  # no break of it is in that round or before
        self.was_granted_before_move = False  # that is, at the place where its heartbeat began
        self.timing = heartbeat.deadline.timing
        self.deadline = LeaseDeadline(name, heartbeat.deadline, checkout.env)
        self.deadline.on_end = self._drop
        self.exclusion: Exclusion | None = None  # once it is dropped or broken
        self._is_dropped = False
        self.is_spared = False  # watchers are kept off its grant although it has ended
        self.is_awaited = False  # should it lapse, work waits for it to be replaced
        self.was_lost_at_end = False  # which only its release found out
        self.closing_ids: tuple[bytes, ...] = ()  # of the writes by which it closes its grant, unless it was lost first
        self.on_change: Callable[[], object] = lambda: None  # to those, or by its end

    @property
    def generation(self) -> int:
        return self.grant.generation

    @property
    def is_lost(self) -> bool:
        return self.deadline.has_ended

    def stop_awaiting(self) -> None:
        self.is_awaited = False
        if self.is_lost:
            self._drop()

    def stop_sparing(self) -> None:
        self.is_spared = False
        if self.is_lost:
            self._drop()

    def after_lapse(self) -> LapsedHeartbeat | None:
        """None unless it is lost, and its holder has not given it up. Safe from any thread."""
        if not self.is_lost or self._is_dropped:
            return None
        return LapsedHeartbeat(self.asked_at, has_ended=True) if self.exclusion else self.heartbeat.after_lapse()

    def note_excluded(self, exclusion: Exclusion) -> None:
        """Its heartbeat shows that. Safe from any thread."""
        if exclusion != self.exclusion:
            self.deadline.detach(BROKEN)
            self._exclude(exclusion)

    def _drop(self) -> None:
        """Its heartbeat's other leases must not keep its grant open."""
        self._is_dropped = True
        self._exclude(self.exclusion or Exclusion(self._checkout.clock.time()))

    def _exclude(self, exclusion: Exclusion) -> None:
        self.exclusion = exclusion
        self.heartbeat.exclude(self)
        call_on(self._loop, self.on_change)  # which writes files, and must hold up no renewal

    def stamp(self) -> Stamp:
        """Its deadline, for other processes. Safe from any thread."""
        self.heartbeat.refresh_if_stale()
        at, wall_at = self.deadline.at, self.deadline.wall_at
        deadline = 0.0 if self.is_lost else at
        return Stamp(self.env.boot_id(), self.generation, deadline - self.timing.grace_s, deadline, wall_at - at)

    def renew_for_command(self) -> None:
        self.heartbeat.renew_for_command()

    def coming_release(self) -> Release:
        return Release(self.grant, self.open_at_round, self.stamp(), self.env.now())

    def touch(self) -> tuple[float, float, float]:
        """When a poll or a renewal will be overdue, when it was renewed, and the longest outage that may go unseen."""
        self.heartbeat.refresh_if_stale()
        renewed_at, renewal_s = self.deadline.renewed_at.uptime, self.timing.renewal_s
        due_at = -math.inf if self.is_lost else min(self._checkout.poll_overdue_at, renewed_at + renewal_s)
        unseen_s = max(renewal_s, 2 * self._checkout.health.pace_s)
        return due_at + _TOUCH_SLACK_S, renewed_at, unseen_s + _TOUCH_SLACK_S + _RETRY_S

    @property
    def is_closed(self) -> bool:
        return self.state is LeaseState.CLOSED

    def check(self) -> None:
        """Raises `LeaseLost` once the lease has ended. Safe from any thread."""
        self.deadline.check()

    check_for_good = check  # for the holder's own code, to which a loss is final

    async def goes_on_after(self, generation: int) -> bool:
        return False

    async def lost(self) -> None:
        """Returns once the lease has ended, for any reason."""
        await self.deadline.ended()

    def note_granted(self, decision: Decision) -> None:
        self.grant, self.state = replace(self.grant, generation=decision.commit), LeaseState.HELD
        self.heartbeat.note_granted(decision)

    async def note_closed(self, reason: str = _RELEASED) -> None:
        self.state = LeaseState.CLOSED
        self.leave_heartbeat(reason)
        await self.heartbeat.delete_if_unused()

    def leave_heartbeat(self, reason: str) -> None:
        """Call it once the grant is not open, and never can be."""
        self.heartbeat.forget(self.grant.token)
        self.stop(reason)

    def stop(self, reason: str) -> None:
        """End the deadline. A grant that is still open then expires."""
        self.deadline.end(reason)

    async def release(self, extra: Request | None = None) -> Decision:
        """Close the grant in one commit with `extra`, trying for as long as the lease lives.

        A `Conflict` of `extra` leaves the lease held.
        """
        request, retry = closing(self.grant, extra), Retry(self._checkout.env)
        async with self.being_closed():
            while True:
                try:
                    return await commit_and_settle(self._checkout, request, [self], lambda: not self.is_lost)
                except Unavailable:
                    await retry.pause()
                except (LeaseLost, OutcomeUnknown):
                    if not (self.is_lost and self.is_awaited):  # or watchers would end it while it is being regained
                        self.stop(GRANT_CLOSED)
                    raise

    @asynccontextmanager
    async def being_closed(self) -> AsyncIterator[None]:
        """Wraps code that either commits the grant's closing or raises."""
        await self.wait_for_borrowers(self._checkout.timeout_s)
        before, self.state = self.state, LeaseState.CLOSING
        try:
            with self._noting_closing_ids():
                yield
        finally:
            self.state = before
        await self.note_closed()

    def _noting_closing_ids(self) -> AbstractContextManager[None]:
        """Before anything is sent, since this loop may be blocked by the time that it lands."""

        def note(id: bytes) -> bool:
            if id and id not in self.closing_ids and not self.was_lost_at_end:
                self.closing_ids += (id,)
                self.on_change()
            return True

        return witnessed_by(note, only=lambda request: is_closing(request, self.grant))

    async def finish(self) -> None:
        """End work that has stopped. Raises `LeaseLost` unless the lease covered all of it."""
        if self.state is LeaseState.CLOSED:
            return
        try:
            self.check()
        except LeaseLost:
            self.was_lost_at_end = True
            await self.abandon()
            raise
        try:
            await self._close(self.ttl_s)
        except LeaseLost:
            if self.deadline.left_s > 0 or await self._is_broken():  # no takeover comes before the deadline
                raise
            logger.warning("could not release %s before it expired, after its work had ended", describe(self.name))
        except Exception as error:  # the work was done, and any error would say otherwise
            logger.warning("could not release %s, which will expire by itself: %s", describe(self.name), error)

    async def _is_broken(self) -> bool:
        """As far as can be found out. Otherwise it is as if the release had got no answer."""
        checkout = self._checkout
        with suppress(Error):
            view, grant = await checkout.read(lambda view: (view, read_grant(view, self.name)), 0)
            if grant and grant.token == self.grant.token:
                return True
            is_broken, _ = await find_ending(checkout, view, self.grant, self.open_at_round)
            return is_broken
        return False

    async def abandon(self) -> None:
        """Try briefly to close the grant, even past the deadline. The work under it must have stopped."""
        if self.state is not LeaseState.CLOSED:
            try:
                await self._close(min(self.ttl_s, _LONGEST_FAREWELL_S))
            except Exception as error:  # which must not replace the one that the caller has to report
                logger.debug("did not close %s: %s", describe(self.name), error)

    async def wait_for_borrowers(self, timeout_s: float) -> None:
        """Closing the grant would refuse them, though most have nothing to do with it."""
        writes, give_up_at = borrowers(self._checkout, self.key), self.env.work_time() + timeout_s
        while writes & borrowers(self._checkout, self.key) and not self.is_lost and self.env.left_s(give_up_at):
            await asyncio.sleep(_BORROWERS_LOOK_S)

    async def _close(self, patience_s: float) -> None:
        timeout_s = min(self._checkout.timeout_s, patience_s)
        try:
            await self.wait_for_borrowers(timeout_s)
        finally:
            self.stop(_RELEASED)
        try:
            with internal_writes(), self._noting_closing_ids():
                await _commit_past_rewinds(self._checkout, closing(self.grant), (), timeout_s)
        except LeaseLost:
            self.state = LeaseState.CLOSED  # its heartbeat stays, since watchers of a broken grant count from that
            self.was_lost_at_end = True
            raise lease_lost(self.name, GRANT_CLOSED) from None
        await self.note_closed()


class Inquiry:
    """For whoever asks about an unknown outcome until it is known.

    Each try searches the log afresh. So one that ran out while the bucket answered gives the next more time.
    """

    def __init__(self, checkout: Checkout, unknown: OutcomeUnknown) -> None:
        self._checkout, self._id, self._timeouts = checkout, bytes.fromhex(unknown.id), 1

    async def ask(self) -> Decision | None:
        checkout, asked_at = self._checkout, self._checkout.env.now()
        try:
            return await checkout.outcome(self._id, self._timeouts)
        except OutcomeUnknown:
            self._timeouts += checkout.health.confirmed_at >= asked_at
            raise


async def commit_and_settle(
    checkout: Checkout, request: Request, fences: Sequence[Fence], keep_asking: Callable[[], bool]
) -> Decision:
    """Like `Checkout.commit`, but it asks the log about an unknown outcome, and proposes again after a rewind.

    A refusal that is found only by asking is raised as `Unavailable`: another try gives its reason.
    """
    try:
        return await _commit_past_rewinds(checkout, request, fences)
    except OutcomeUnknown as unknown:
        inquiry = Inquiry(checkout, unknown)
        while keep_asking():
            try:
                decision = await inquiry.ask()
            except OutcomeUnknown:
                await Retry(checkout.env).pause()
            except (DiskError, Corrupt):  # the local copy's trouble settles nothing
                await asyncio.sleep(_COPY_LOOK_S)
            except HistoryGone:
                break
            else:
                if decision and decision.verdict is Verdict.COMMITTED:
                    return decision
                raise checkout.client.nothing_written() from unknown
        raise


async def _commit_past_rewinds(
    checkout: Checkout, request: Request, fences: Sequence[Fence], timeout_s: float | None = None
) -> Decision:
    while True:
        try:
            return await checkout.commit(request, fences, timeout_s)
        except Conflict as conflict:
            if conflict.key is not None or request.lineage is not None:
                raise
