"""A heartbeat that this process renews, and the leases that share it and its deadline."""

import asyncio
import math
from typing import Generic, Protocol, TypeVar

from bucketlog.checkout import Checkout
from bucketlog.environment import Moment
from bucketlog.leases.deadline import HeartbeatDeadline, LeaseDeadline, Timing
from bucketlog.leases.grants import UPKEEP_LEASES, Grant
from bucketlog.leases.heartbeat import Exclusion, Exclusions, Heartbeat, Renewed, finish_mark
from bucketlog.leases.holding.lapsed_renewal import LapsedRenewal
from bucketlog.leases.holding.renewal import Renewal
from bucketlog.leases.holding.side_loop import SideLoop
from bucketlog.leases.notes import LapsedHeartbeat
from bucketlog.protocol.frames import Decision
from bucketlog.tasks import call_on

_FRESH_S = 0.1
_MARK_LOOK_S = 0.01


class Delegate(Protocol):
    """Another process, which renews one heartbeat. Safe from any thread."""

    has_written: bool  # as of the last `refresh`, or of `withdraw`

    def is_renewing(self) -> bool:
        """Call it at every tick. While it is false, the holder must renew for itself."""

    def post(self) -> None:
        """Tell it what the holder has learnt."""

    def refresh(self) -> None:
        """Move or end the deadlines by what it has learnt."""

    def after_lapse(self) -> LapsedHeartbeat: ...

    def withdraw(self) -> None: ...


class SharingLease(Protocol):
    """What a heartbeat needs of each `HeldLease` that shares it."""

    grant: Grant
    deadline: LeaseDeadline
    exclusion: Exclusion | None
    is_spared: bool
    is_awaited: bool

    def note_excluded(self, exclusion: Exclusion) -> None: ...


L = TypeVar("L", bound=SharingLease)


class HeldHeartbeat(Generic[L]):
    """A `Renewable`, made before its first grant is sent. It is renewed until all of its leases have ended."""

    def __init__(self, checkout: Checkout, side: SideLoop, first: Grant) -> None:
        self.checkout, self._side = checkout, side
        self.loop = asyncio.get_running_loop()
        self.first, self.key, self.place = first, first.heartbeat, checkout.bucket
        self.generation = 0  # of its newest grant
        self.lineage = b""  # the newest that is known to carry its first grant
        self.deadline = HeartbeatDeadline(Timing(first.ttl_s, checkout.env.tuning.max_ttl_s), checkout.env)
        self.deadline.listeners.append(self._wake_if_ended)
        self.deadline.on_end = self._withdraw
        self.leases: dict[str, L] = {}  # by token, for as long as their grants are open or may yet be
        self.ended: dict[str, L] = {}  # those of them that it no longer keeps
        self._kept: dict[str, L] = {}  # the rest
        self.leaving: Exclusions = {}  # of those that end if a swap, which is under way, comes to name them
        self.finished: Exclusions = {}  # by `finish_mark`
        self._renewal = Renewal(side, self)
        self._is_renewing = self._has_woken = self._has_new_ends = self._is_withdrawn = False
        self._delegate: Delegate | None = None
        self._lapsed: LapsedRenewal | None = None
        self._stirred_at = self._refreshed_at = -math.inf
        self._loop_asked_at = math.inf  # until it has answered

    @property
    def etag(self) -> str:
        """The heartbeat's ETag, as this process's own renewals last knew it."""
        return self._renewal.etag

    @property
    def has_written(self) -> bool:
        self.deadline.refresh()
        writers = self._renewal, self._delegate, self._lapsed and self._lapsed.renewal
        return any(writer and writer.has_written for writer in writers)

    @property
    def is_given_up(self) -> bool:
        """Nothing renews it, or ever will."""
        return self._is_withdrawn

    def refresh_if_stale(self) -> None:
        """One look at the delegate serves all of its leases. Safe from any thread."""
        if (now := self.checkout.env.now()) > self._refreshed_at + _FRESH_S:
            self.deadline.refresh()
            self._refreshed_at = now

    def can_take(self, last_round: int) -> bool:
        """Whether a grant that is decided by that round may share it, and would outlast as long an outage as any."""
        deadline = self.deadline
        if last_round > self.first.heartbeat_round or self.place is not self.checkout.bucket:
            return False
        deadline.refresh()
        return deadline.left_s >= deadline.timing.least_left_s and not deadline.has_ended

    def add(self, lease: L) -> None:
        self.leases[lease.grant.token] = self._kept[lease.grant.token] = lease

    def note_granted(self, decision: Decision) -> None:
        self.lineage = self.lineage or decision.lineage
        self.generation = max(self.generation, decision.commit)

    def exclusions(self) -> Exclusions:
        ended = self.ended.copy().items()
        excluded = {token: lease.exclusion for token, lease in ended if lease.exclusion and not lease.is_spared}
        return excluded | self.finished

    def mark_finished(self, lease: L) -> None:
        """From its next renewal on."""
        if lease.grant.token in self.leases:
            self.finished.setdefault(finish_mark(lease.grant.token), Exclusion(self.checkout.clock.time()))
            self.tell_delegate()

    async def store_marks(self) -> None:
        """Returns once they are stored, or it has ended. It renews, since any other swap would fail a renewal."""
        marks = set(self.finished)
        while (marks & self.finished.keys()) - self._renewal.stored.keys() and not self.deadline.has_ended:
            self._side.start(self._renewal.renew_now)
            await asyncio.sleep(_MARK_LOOK_S)

    def note_exclusions(self, found: Exclusions) -> None:
        for token, exclusion in found.items():
            if lease := self.leases.get(token):
                lease.note_excluded(exclusion)

    def exclude(self, lease: L) -> None:
        """Stops keeping a lease that has ended. Safe from any thread."""
        self.ended[token := lease.grant.token] = lease
        self._kept.pop(token, None)
        if token not in self.leases:  # asked afterwards, since the loop may be forgetting it just now
            self.ended.pop(token, None)
        elif not self._has_new_ends:
            self._has_new_ends = True
            call_on(self.loop, self._act_on_ends)

    def _act_on_ends(self) -> None:
        """Once for all that end together, since the delegate is told of every exclusion each time."""
        self._has_new_ends = False
        self.tell_delegate()
        self.end_unless_needed()

    def forget(self, token: str) -> None:
        """A lease whose grant is closed, or was refused."""
        for leases in self.leases, self.ended, self._kept:
            leases.pop(token, None)
        self.finished.pop(finish_mark(token), None)

    def end_unless_needed(self) -> None:
        """A lapsed one goes on while work awaits a new lease, since any job may block the loop or keep the GIL."""
        if not (self._is_awaited() if self.deadline.has_ended else self._kept):
            self.stop("it was released")

    def _is_awaited(self) -> bool:
        return any(lease.is_awaited for lease in self._kept.copy().values())

    async def delete_if_unused(self, was_watched: bool = False) -> None:
        """A watcher may have written one that its holder never did. What one try leaves behind, a sweeper deletes."""
        self.end_unless_needed()
        if not self.leases and (was_watched or self.has_written):
            await Heartbeat(self.checkout, self.key).delete()

    def keep_renewing(self) -> None:
        """Call it before the first renewal is due, from any thread. A brief lease is spared the task."""
        is_needed = not self._is_delegated() and not self._is_upkeep_stalled()
        if is_needed != self._is_renewing:
            self._is_renewing = is_needed
            (self._side.start if is_needed else self._side.cancel)(self._renewal.run)

    def _is_upkeep_stalled(self) -> bool:
        """Upkeep needs the loop. While that is blocked, renewals would only keep other checkouts from doing it."""
        if self.first.name not in UPKEEP_LEASES:
            return False
        now, asked_at = self.checkout.env.now(), self._loop_asked_at
        if asked_at == math.inf:
            self._loop_asked_at = now
            call_on(self.loop, self._note_loop_running)
        return now - asked_at > self.deadline.timing.renewal_s

    def _note_loop_running(self) -> None:
        self._loop_asked_at = math.inf

    def renew_for_command(self) -> None:
        """A command is stopped a grace before the deadline. Renewed that much sooner, it outlasts the same outages."""
        self._renewal.come_early(self.deadline.timing.grace_s)

    @property
    def lead_s(self) -> float:
        return self._renewal.lead_s

    def stop(self, reason: str) -> None:
        """End the renewals, and all of its leases."""
        self.deadline.end(reason)
        if self._is_renewing:
            self._side.cancel(self._renewal.run)

    def hand_to(self, delegate: Delegate | None) -> None:
        """Leaves the renewals to another process. Call it once, before the first grant is sent."""
        if delegate:
            self._delegate, self.deadline.refresh = delegate, delegate.refresh
            self._renewal.on_renewed = delegate.post

    def _withdraw(self) -> None:
        self._is_withdrawn = True
        if self._delegate:
            self._delegate.withdraw()

    def _is_delegated(self) -> bool:
        return self._delegate is not None and self._delegate.is_renewing()

    def tell_delegate(self) -> None:
        if self._delegate:
            self._delegate.post()

    def renew_after_lapse(self) -> LapsedRenewal | None:
        """On the side loop, once it is lost. None unless it has only lapsed, and has a delegate or is awaited."""
        if not self._is_withdrawn and (self._delegate or self._is_awaited()):
            is_needed, is_wanted = lambda: not self._is_delegated(), lambda: not self._is_withdrawn
            self._lapsed = LapsedRenewal(self._side, self, is_needed, is_wanted)
        return self._lapsed

    def after_lapse(self) -> LapsedHeartbeat | None:
        """Once its deadline has ended: None unless it goes on. Safe from any thread."""
        if not self._delegate or self._is_withdrawn:
            return None
        theirs = self._delegate.after_lapse()
        if self._lapsed is None:
            return theirs
        ours = self._lapsed.deadline
        renewed_until = max(theirs.renewed_until, Moment(ours.at, ours.wall_at))
        return LapsedHeartbeat(renewed_until, theirs.has_ended or ours.has_ended)

    async def stir(self, every_s: float) -> None:
        """Make watchers count again if it has lapsed. It moves no deadline, and revives nothing that was revoked."""
        heartbeat, now, timeout_s = Heartbeat(self.checkout, self.key), self.checkout.env.now(), self.first.ttl_s / 2
        if self.deadline.has_ended and now >= self._stirred_at + every_s:
            self._stirred_at = now
            if isinstance(found := await heartbeat.read(timeout_s), Renewed):
                await heartbeat.stir(found, timeout_s)

    def _wake_if_ended(self) -> None:
        if self.deadline.ended_by and not self._has_woken:
            self._has_woken = True
            for lease in self.leases.copy().values():
                lease.deadline.wake()
