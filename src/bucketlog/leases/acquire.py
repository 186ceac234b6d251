"""Getting a lease: `claim` is one commit, and `acquire` also waits for it and takes it over."""

import asyncio
import math
from collections.abc import Callable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from bucketlog.bucket.client import Retry, logger
from bucketlog.checkout import Checkout, Fence, internal_writes, may_write_again, require_fences, witnessed_by
from bucketlog.errors import Conflict, Error, LeaseHeld, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.job_clock import current_clock
from bucketlog.leases import grants
from bucketlog.leases.fencing.fences import PlainFence
from bucketlog.leases.grants import DEFAULT_TTL_S, RECOVERY, Grant, Terms, describe
from bucketlog.leases.holding.held_lease import HeldLease, commit_and_settle
from bucketlog.leases.holding.keeper import holdings_of
from bucketlog.leases.line import Line
from bucketlog.leases.watching.election import SweeperElection
from bucketlog.leases.watching.expiry import Liveness, examine, seems_abandoned
from bucketlog.leases.watching.observations import Observations
from bucketlog.local.view import LocalView
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import show_key, version_of

_GRANT_WINDOW_ROUNDS = 2048  # within which a grant is decided, if ever
_REPRIEVE_S = 15.0  # for a job to come back for its lock, after an outage that this waiter has felt too
_WRITE_TESTS = 4  # that must all fail, so that stray failures put off no takeover
_LONGEST_LOOK_S = 2.0  # between a waiter's reads of the heartbeat
_UNREADABLE_PATIENCE_S = 4.0  # for an unreadable heartbeat, once the wait is over
_GIVING_BACK_S = 2.0
_WORTH_A_TICKET_S = 1.0  # a shorter wait would be over before its ticket had landed and been withdrawn
_ALERT_PLACES = 3  # at the front of the line, where waiters look quickly again whenever the lease changes hands


class _LateGrant(Unavailable):
    """The bucket works, but it was too slow this time."""


async def claim(
    checkout: Checkout,
    name: str,
    ttl_s: float,
    extra: Request | None = None,
    *,
    fences: Sequence[Fence] = (),
    revoked: Grant | None = None,
) -> HeldLease:
    """Like `obtain`, but a grant that lands too late to start anything is closed again."""
    lease = await obtain(checkout, name, ttl_s, extra, fences=fences, revoked=revoked)
    if lease.is_lost or lease.deadline.left_s <= lease.timing.grace_s:
        await lease.abandon()
        raise _LateGrant(f"The grant of {describe(name)} came too late to use, so nothing was started. Try again.")
    return lease


async def obtain(
    checkout: Checkout,
    name: str,
    ttl_s: float,
    extra: Request | None = None,
    *,
    fences: Sequence[Fence] = (),
    revoked: Grant | None = None,
    on_pending: Callable[[HeldLease], None] | None = None,
    first_generation: int = 0,
) -> HeldLease:
    """Commit a grant together with `extra`. Raises `Conflict` unless the lease is free, or is held by `revoked`.

    That is a grant whose holder has stopped: its heartbeat says so, or it was this process's own and is lost.
    The new lease may be lost already, if its grant was slow to land. A holder that is getting its lease back
    gives the `first_generation`, by which its work knows the lease.
    """
    ttl_s = grants.require_ttl(ttl_s, checkout.env.tuning.max_ttl_s)
    holdings = holdings_of(checkout)
    while True:
        terms = replace(_new_terms(checkout, ttl_s), first_generation=first_generation)
        lease = holdings.begin(name, terms)
        if on_pending:
            on_pending(lease)
        try:
            decision = await _propose(checkout, grants.granting(lease.grant, revoked, extra), fences, lease)
            holdings.note_granted(lease, decision)
            if revoked:
                await holdings.note_closed(revoked)
            return lease
        except Unavailable:
            if checkout.position.round < terms.last_round:  # otherwise the local copy was far behind
                raise
        except asyncio.CancelledError:
            lease.stop("nobody waited for it")
            if not name.startswith(grants.JOB_LEASES):  # whose claim only its expiry would undo
                await _give_back(checkout, lease)
            raise


async def _give_back(checkout: Checkout, lease: HeldLease) -> None:
    """Close a grant whose caller was interrupted, if it has landed. Otherwise it is not renewed, and expires."""
    with suppress(Error, TimeoutError):
        async with asyncio.timeout(_GIVING_BACK_S):
            await checkout.settle_abandoned_writes()
            grant = await checkout.read(lambda view: grants.read_grant(view, lease.name), None)
            if grant and grant.token == lease.grant.token:
                await checkout.commit(grants.closing(grant))


def _new_terms(checkout: Checkout, ttl_s: float) -> Terms:
    env, last_round = checkout.env, checkout.position.round + _GRANT_WINDOW_ROUNDS
    token = env.random.randbytes(8).hex()
    granted_at = round(checkout.clock.time(), 3)
    return Terms(token, last_round, ttl_s, env.author(), env.process_id(), granted_at, is_in_job=bool(current_clock()))


async def _propose(checkout: Checkout, request: Request, fences: Sequence[Fence], lease: HeldLease) -> Decision:
    left_s = checkout.env.patience(2 * checkout.timeout_s)

    def is_worth_settling() -> bool:
        return left_s() > 0 and not checkout.was_denied_writes

    own = PlainFence(RECOVERY, 0, lease.check)  # not sent past its own deadline, nor accepted soon after `recover`
    try:
        return await commit_and_settle(checkout, request, [*fences, own], is_worth_settling)
    except (Conflict, Unavailable):
        await lease.note_closed("it was refused")
        raise
    except LeaseLost as error:
        is_late = lease.is_lost
        await lease.note_closed("it was refused")
        if is_late:
            raise checkout.client.nothing_written() from error
        if await checkout.read(grants.is_recovering, None):
            refusal = "No lease is granted so soon after `recover`. Try later."
            raise grants.Recovering(refusal, show_key(RECOVERY)) from error
        raise
    except BaseException:
        lease.stop("its grant was never confirmed")  # if it lands, it expires
        raise


async def acquire(
    checkout: Checkout,
    name: str,
    ttl_s: float = DEFAULT_TTL_S,
    wait_s: float = 0.0,
    *,
    fences: Sequence[Fence] = (),
    on_wait: Callable[[], None] = lambda: None,
) -> HeldLease:
    """Wait for the lease, and take it over if its holder has stopped. Raises `LeaseHeld` only on evidence."""
    ttl_s = grants.require_ttl(ttl_s, checkout.env.tuning.max_ttl_s)
    contender = _Contender(checkout, name, ttl_s, fences, on_wait)
    try:
        async with checkout.keeping_to(wait_s, unless=lambda: contender.is_claiming):
            await checkout.require_home()
            with internal_writes():
                return await contender.acquire(wait_s)
    except (Error, asyncio.CancelledError):
        await contender.line.leave()
        raise


class _Contender:
    """One call's tries for a lease."""

    def __init__(
        self, checkout: Checkout, name: str, ttl_s: float, fences: Sequence[Fence], on_wait: Callable[[], None]
    ) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._name = name
        self._ttl_s = ttl_s
        self._fences = fences
        self._on_wait = on_wait
        self._observations = Observations(checkout)
        self._retry = Retry(self._env)
        self.line = Line(checkout, name)
        self.is_claiming = False  # and a grant that was given up might stay open for its whole TTL
        self._look_at = -math.inf  # when the heartbeat is next read
        self._answered_at = math.inf  # when a try last found the lease held
        self._spares_until = -math.inf  # a job's lock, after an outage
        self._has_met_holder = False
        self._is_unreadable = False
        self._holder: Grant | None = None  # as the last try found it
        self._suspected: tuple[str, object] | None = None  # a grant's token, and what looked old in its heartbeat

    async def acquire(self, wait_s: float) -> HeldLease:
        left_s = self._env.wait(wait_s)
        give_up_at = self._env.work_time() + wait_s  # for failing tries
        unproven_s: Callable[[], float] | None = None  # since tries began to fail. Outside a job it is mostly 0.
        while True:
            is_last = not left_s()
            generations = [fence.generation for fence in self._fences]
            try:
                require_fences(self._fences)
                if lease := await self._try(must_look=is_last):
                    return lease
            except LeaseHeld as held:
                self.line.note_held()
                self._answered_at = self._env.now()
                if is_last and not await self._is_worth_watching():
                    raise
                if not self._has_met_holder:
                    logger.info("waiting: %s", held)
                self._has_met_holder = True
            except LeaseLost as error:
                if not await may_write_again(self._fences, generations, error):
                    raise
                continue
            except (Unavailable, OutcomeUnknown) as error:
                self._checkout.client.require_keys()
                # Not for ever, since every grant is late if the link is too slow for the TTL.
                may_be_chance = isinstance(error, _LateGrant) and wait_s == math.inf
                unproven_s = unproven_s or self._env.patience(self._checkout.timeout_s if may_be_chance else 0)
                if not (self._is_worth_retrying(give_up_at) or unproven_s()):
                    raise
                await self._pause(left_s())
                continue
            unproven_s = None
            if left_s() > _WORTH_A_TICKET_S:
                await self.line.join()
            await self._pause(left_s())

    def _left_out_s(self) -> float:
        return self._env.now() - self._env.work_time()

    async def _is_worth_watching(self) -> bool:
        """Past the wait, for one heartbeat that looks dead: or checkouts that each try once would never take over."""
        if (grant := self._holder) is None:
            return False
        seen = grant.token, self._observations.of(grant).subject
        if self._suspected is None and await seems_abandoned(self._checkout, grant, self._observations):
            self._suspected = seen
            logger.warning(
                "%s seems to have stopped renewing %s; watching for up to %d s to make sure",
                grant.holder,
                describe(self._name),
                math.ceil(self._observations.time_left_s(grant)),
            )
        return self._suspected == seen

    def _is_worth_retrying(self, give_up_at: float) -> bool:
        if self._suspected and self._holder:  # one failed read must not waste the watch
            watched_until = self._observations.counts_from(self._holder) + self._holder.ttl_s
            give_up_at = max(give_up_at, watched_until - self._left_out_s())
        if self._is_unreadable:
            return self._env.work_time() < give_up_at + min(_UNREADABLE_PATIENCE_S, self._checkout.timeout_s)
        if give_up_at < math.inf:
            return self._env.work_time() < give_up_at
        # A wait without end is for a holder. It rides out an outage, but not a bucket that never worked or says no.
        return self._has_met_holder and not self._checkout.client.was_denied

    async def _try(self, must_look: bool) -> HeldLease | None:
        """None if the lease looked free, but it is another's turn, or another was quicker."""
        checkout = self._checkout
        while True:
            self._is_unreadable = False
            is_urgent = must_look or len(self.line.ahead) < _ALERT_PLACES  # for the rest, a neighbour's poll will do
            view, grant, recovery = await checkout.read(self._read, 0 if is_urgent else self._poll_s / 4)
            if grant != self._holder and len(self.line.ahead) < _ALERT_PLACES:
                self._retry.reset()
            self._holder = grant
            if recovery:
                await self._sit_out_recovery(view, recovery)
                continue
            if grant:
                await self._require_revoked(view, grant, must_look)
            if self.line.must_yield(self._poll_s):
                return None
            try:
                passing = self.line.passing()
                with witnessed_by(self._note_id, lambda request: grants.lease_key(self._name) in request.writes.keys):
                    return await claim(checkout, self._name, self._ttl_s, passing, fences=self._fences, revoked=grant)
            except Conflict as conflict:
                if conflict.key not in (None, show_key(grants.lease_key(self._name)), show_key(RECOVERY)):
                    raise
                return None
            finally:
                self.is_claiming = False

    def _note_id(self, id: bytes) -> bool:
        """A grant gets one just before it is sent."""
        self.is_claiming = bool(id)
        return True

    def _read(self, view: LocalView) -> tuple[LocalView, Grant | None, int]:
        self.line.look(view)
        return view, grants.read_grant(view, self._name), version_of(view, RECOVERY)

    async def _sit_out_recovery(self, view: LocalView, version: int) -> None:
        self._observations.load()
        left_s = self._observations.recovery_left_s(version)
        self._observations.save(view)
        if left_s > 0:
            raise LeaseHeld(
                f"The store was recovered, and a holder from before may still have {describe(self._name)}. "
                f"This checkout can take leases in {math.ceil(left_s)} s."
            )
        with suppress(Conflict):
            await self._checkout.commit(grants.ending_recovery(version))

    async def _require_revoked(self, view: LocalView, grant: Grant, must_look: bool) -> None:
        observations = self._observations
        began_at, lapse_s = self._env.now(), self._poll_s + grant.ttl_s / 4
        if grant.may_be_regained and self._answered_at == math.inf:  # an outage may have ended just before this call
            self._spares_until = max(self._spares_until, began_at + self._env.tuning.first_reprieve_s)
            self._answered_at = began_at
        if grant.may_be_regained and began_at - self._answered_at > lapse_s:
            self._spares_until = began_at + _REPRIEVE_S
        if must_look or self._env.now() >= self._look_at:
            observations.load()
            is_spared = self._env.now() < self._spares_until
            prompt_until = began_at + lapse_s if grant.may_be_regained else math.inf
            until = -math.inf if is_spared else prompt_until
            finding = await examine(self._checkout, grant, observations, until, is_last_look=must_look)
            if self._env.now() > prompt_until:
                self._spares_until = self._env.now() + _REPRIEVE_S
            observations.save(view)
            is_in_doubt = finding is Liveness.UNKNOWN or (is_spared and not finding.has_stopped)
            if grant.may_be_regained and is_in_doubt and not await self._can_write():
                self._spares_until = self._env.now() + _REPRIEVE_S
            if finding.has_stopped:
                return
            if finding is Liveness.UNKNOWN:
                self._is_unreadable = True
                raise self._checkout.client.unavailable(f"tell whether {describe(self._name)} is still held")
            wait_s = min(_LONGEST_LOOK_S, grant.ttl_s / 6, observations.time_left_s(grant))
            wait_s = min(wait_s, observations.marker_due_in_s(grant))
            self._look_at = self._env.now() + wait_s
        raise LeaseHeld(
            f"{grant.holder} (process {grant.pid}) holds {describe(self._name)}, "
            f"generation {grant.holders_generation}. "
            f"Wait for it, or try again: it can be taken {grant.ttl_s:g} s after its holder is seen to stop."
        )

    async def _can_write(self) -> bool:
        """A holder cannot come back while writes fail, and a waiter that only read would not know that they do."""
        seats = SweeperElection(self._checkout)
        for _ in range(_WRITE_TESTS):
            if await seats.can_read() and await seats.can_write():
                return True
        return False

    @property
    def _poll_s(self) -> float:
        return max(1.0, self._checkout.health.pace_s)

    async def _pause(self, left_s: float) -> None:
        """Quick at first, for short turns; then at the pace that `head` sets for the fleet."""
        self._on_wait()
        pause_s = self._retry.next_pause_s(first_s=0.1, longest_s=self._poll_s)
        due_in_s = self._look_at - self._env.now(), left_s
        await asyncio.sleep(min([pause_s, *(wait_s + 0.001 for wait_s in due_in_s if wait_s > 0)]))
