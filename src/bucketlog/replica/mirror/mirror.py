"""One process's use of a mirror: it polls it, copies its own rounds to it, and takes turns to mend it.

While the mirror *serves*, the machine's polls go there, and the fleet shares a few reads of `head` a second to check
it. Otherwise they go to `head`, at the pace of a store with no mirror, and the mirror is tried on the side. Its
failures never count as the store's.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sized
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, Final, NamedTuple, Protocol

from msgspec.structs import replace
from xxhash import xxh32_intdigest

from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient, Retry
from bucketlog.bucket.interface import Fetched, Hint, NotModified, Unknown
from bucketlog.bucket.probe import may_swap_twice
from bucketlog.environment import Moment
from bucketlog.errors import Error
from bucketlog.local.state import CopyStatus
from bucketlog.protocol.head import HEADER_ROOM, Head, MirrorInfo
from bucketlog.protocol.head_read import Finding, HeadRead
from bucketlog.protocol.mirror_versions import Label, Offer, Version, split_label
from bucketlog.protocol.mirroring import copy_key
from bucketlog.protocol.position import Position
from bucketlog.protocol.sections import Lacking
from bucketlog.replica.mirror.copier import Copier
from bucketlog.replica.mirror.sections import MirroredSections
from bucketlog.replica.mirror_trust import TRUST_S, MirrorTrust, is_recent, vouch_after_s
from bucketlog.replica.reader import OUT_OF_RANGE, Reply, is_cut
from bucketlog.replica.replica import ConfirmSwap, Replica
from bucketlog.replica.state import Known
from bucketlog.tasks import Children

if TYPE_CHECKING:
    from bucketlog.replica.narrow_follower import SectionFollower

_SILENCE_S: Final = 0.4  # beyond a round trip, for one poll; and beyond two polls, for the mirror
_COPYING_S: Final = 0.1  # in which whoever has swapped `head` will probably copy it
_TRIAL_POLLS: Final = 4  # enough for a vouch, in a log that is too busy to be compared with `head`
_TRIAL_GAPS_S: Final = 1.0, 8.0  # the first and the longest
_DENIED_REST_S: Final = 60.0
_PARTING_S: Final = 0.25


class PollHead(Protocol):
    def __call__(self, *, whole: bool = False) -> Awaitable[bool]: ...


class _Asked(NamedTuple):
    """When a request was sent."""

    moment: Moment
    time: float  # by the bucket's clock


class Mirror:
    def __init__(
        self,
        store: BucketClient,
        client: BucketClient,
        copies: int,
        info: MirrorInfo,
        replica: Replica,
        poll_head: PollHead,
        confirm: Callable[[Head], Awaitable[None]],
        follower: "Callable[[], SectionFollower | None]",
    ) -> None:
        self._store, self.client = store, client
        self._env = env = store.env
        self.info = info  # its token never changes
        self._replica = replica
        self._poll_head, self._confirm = poll_head, confirm
        self._children = Children()
        self._copiers = [Copier(client, copy_key(number), info.token, self._children) for number in range(copies)]
        self._own = self._copiers[xxh32_intdigest(env.boot_id().encode()) % copies]  # which this machine polls
        self._follower, self._sections = follower, MirroredSections(store, self._own, info.token)
        self._turn = env.random.random()  # it checks the mirror each time that this reaches 1
        self._trials, self._trial_at = Retry(env), -math.inf

    @property
    def _trust(self) -> MirrorTrust:
        return self._trust_by(self._replica.known)

    def _trust_by(self, known: Known) -> MirrorTrust:
        """A narrow process has a second, since its thin rounds reach versions that its copy does not."""
        trust = known.mirror
        return trust if trust and trust.token == self.info.token else MirrorTrust(self.info.token)

    @property
    def _pace_s(self) -> float:
        return self.info.pace_ms / 1000

    @property
    def serves(self) -> bool:
        trust = self._trust_by(self._replica.narrowly_known) if self._follower() else self._trust
        return self._env.now() < trust.silent_at and self._env.age_s(trust.current_at) < TRUST_S

    @property
    def _is_link_full(self) -> bool:
        """Then it leaves the mirror alone: a trial or a check would download rounds twice."""
        return self._replica.requests.is_heavy and self._store.latency_s > _SILENCE_S + self._store.distance_s

    # Reading

    async def poll(self) -> None:
        """Polls the mirror in place of `head`."""
        polled_s = min(self._pace_s, self._env.now() - self._trust.heard_at)  # writers' looks come more often
        retry_by, timeout_s = self._env.now() + self._pace_s / 2, _SILENCE_S + self._store.distance_s
        read = partial(self._read, timeout_s, timeout_s + 2 * self._pace_s)  # polls of `head` wait for this one
        if not await read() and self._env.now() < retry_by:  # or the next poll is nearly as soon
            await read()
        if not self._follower() and self._is_turn(polled_s) and not self._is_link_full:
            self._children.ensure(self._check)

    def try_again(self, wake: Callable[[], None]) -> None:
        """After a poll of `head` that the mirror could have spared. It calls `wake` once the mirror may serve."""
        if self._env.now() >= self._trial_at and not (self.serves or self._is_link_full):
            self._children.ensure(self._trial).add_done_callback(lambda _: wake())

    async def _trial(self) -> None:
        pause_s = self._trials.next_pause_s(*_TRIAL_GAPS_S)
        self._trial_at = self._env.now() + pause_s
        for _ in range(_TRIAL_POLLS):
            if not await self._read(HEAD_TIMEOUT_S, TRUST_S):  # a slower reply could not be used
                return
            if self.serves:
                break
            await asyncio.sleep(self._pace_s)
        self._trials.reset()
        if self.serves:  # its turns stood still while others' went on, and that gap would end the trust again
            self._turn = self._env.random.random()
        elif not self._follower() and self._is_turn(
            max(_TRIAL_GAPS_S[0], self._replica.known.pace_s(self._env.tuning))
        ):
            await self._mend(self._own)

    async def _read(self, timeout_s: float, longest_s: float) -> bool:
        """False if the mirror did not answer. Unlike `timeout_s`, `longest_s` also ends a reply that is arriving."""
        if follower := self._follower():
            return await self._read_sections(follower, timeout_s)
        if (held := self._replica.copy_to_extend()) is None:
            return False
        read = HeadRead(self._replica.store_id, held.position, None, is_damaged=False)
        offset = read.aim(held.origins)
        while offset:
            asked, etag = self._asking(), self._trust.etag
            try:
                async with asyncio.timeout(longest_s):
                    reply = await self._get_rounds(read, etag or None, offset, held, timeout_s)
            except TimeoutError:
                self._replica.requests.note_cut_off()
                return False
            if isinstance(reply, NotModified):
                self._replica.requests.note_reply(0)
                if etag and etag == self._trust.etag:
                    await self._take(self._trust.finding_again(asked.moment), asked)
                break
            if isinstance(reply, Fetched):
                self._replica.requests.note_reply(len(reply.body))
                tail, label = split_label(reply.body, self.info.token)
                head_size = reply.object_size - len(reply.body) + len(tail)
                if label and (found := read.classify_tail(tail, head_size)):
                    self._own.version = Version(reply.etag, label)
                    await self._take_version(found, label, reply.etag, asked)
                    break
            elif reply.status != OUT_OF_RANGE:
                return reply.hint is Hint.MISSING
            offset = read.next_offset()
        return True

    async def _read_sections(self, follower: "SectionFollower", timeout_s: float) -> bool:
        """By the same rules, with the label of the slowest section. A narrow process neither checks nor mends."""
        asked, self._sections.timeout_s = self._asking(), timeout_s
        try:
            async with asyncio.timeout(TRUST_S):  # in a peak it takes several requests, as `head` would
                heard = await follower.read_mirror(self._sections)
        except TimeoutError:
            return False
        if isinstance(heard, Unknown | Lacking):
            return isinstance(heard, Lacking) or heard.hint is Hint.MISSING
        label, at, known = self._sections.labels.get(heard.etag), heard.header.position, self._replica.narrowly_known
        if label and heard.rounds is not None and label.round == at.round >= known.round:
            trust, may_take = self._having_found(self._trust_by(known), label, heard.etag, at, heard.rounds, asked)
            if may_take and known.header:
                trust = trust.compared(known.header.position.chain, known.shown)
            if may_take and self._env.age_s(trust.current_at) < TRUST_S:
                await follower.take_mirrored(heard, self._heard(trust, asked))
            else:
                self._replica.note_mirror(trust, is_thin=True)
        return True

    async def _get_rounds(
        self, read: HeadRead, etag: str | None, offset: int, held: CopyStatus, timeout_s: float
    ) -> Reply:
        reply = await self._own.get(etag, offset, timeout_s, bound := self._replica.requests.bound(held))
        if not (bound and is_cut(reply, offset)):
            return reply
        front = await self._own.get(etag, 0, timeout_s, HEADER_ROOM)
        if not (isinstance(front, Fetched) and (moved_to := read.aim_by(front.body))):
            return front
        return await self._own.get(etag, moved_to, timeout_s, bound + 2 * (front.object_size - moved_to))

    async def _take_version(self, found: Finding, label: Label, etag: str, asked: _Asked) -> None:
        if label.round < self._replica.known.round:  # replies may pass one another
            return
        trust, may_take = self._having_found(self._trust, label, etag, found.header.position, found.frames, asked)
        if may_take:
            await self._take(trust, asked, found, label.head_etag)
        else:
            self._replica.note_mirror(trust)

    def _having_found(
        self, trust: MirrorTrust, label: Label, etag: str, at: Position, rounds: Sized, asked: _Asked
    ) -> tuple[MirrorTrust, bool]:
        """The trust after that version, and whether its new rounds may be taken."""
        is_new = is_recent(label, asked.time)
        current_at = trust.vouched_at(label) if is_new else trust.current_at
        if len(rounds) and not (is_new and self._env.age_s(current_at) < TRUST_S):
            return trust.finding(label, asked.moment), False
        return trust.reaching(label, etag, at.chain, asked.moment).dated(current_at), True

    async def _take(self, trust: MirrorTrust, asked: _Asked, found: Finding | None = None, head_etag: str = "") -> None:
        if header := (known := self._replica.known).header:
            trust = trust.compared(header.position.chain, known.shown)
        if self._env.age_s(trust.current_at) < TRUST_S:
            await self._replica.take_mirrored(self._heard(trust, asked), found, head_etag)
        else:
            self._replica.note_mirror(trust)

    def _heard(self, trust: MirrorTrust, asked: _Asked) -> MirrorTrust:
        silent_at = self._env.now() + _SILENCE_S + 2 * self._pace_s + self._store.distance_s
        return replace(trust, heard_at=max(trust.heard_at, asked.moment.uptime), silent_at=silent_at)

    def _asking(self) -> _Asked:
        return _Asked(self._env.moment(), self._store.clock.time())

    # Mending

    def _is_turn(self, polled_s: float) -> bool:
        """Turns go by polls and not by time, so the fleet's share is the same however many processes it has."""
        turns, self._turn = divmod(self._turn + 1000 * polled_s / self.info.check_ms, 1)
        return turns > 0

    async def _check(self) -> None:
        """Those who are near vouch first, since they are quick and their bytes are free."""
        needs_vouch = self._env.age_s(self._trust.current_at) > vouch_after_s(self._pace_s) + 2 * self._store.distance_s
        if (needs_vouch and self._may_write and not self._is_crowded) or await self._stays_behind():
            await self._mend(self._own)

    async def _stays_behind(self) -> bool:
        """Whether it lacks a round of `head`, and a later poll finds it unchanged. A full host may send none."""
        with suppress(Error):  # the poller reports it
            await self._poll_head()
        before, copied_by = self._trust.chain, self._env.now() + _COPYING_S
        if not (header := self._replica.known.header) or before == header.position.chain:
            return False
        await asyncio.sleep(_COPYING_S + self._pace_s + self._store.distance_s)
        return self._trust.chain == before and self._trust.heard_at >= copied_by

    @property
    def _is_crowded(self) -> bool:
        """Then each round vouches, and `head` is large."""
        header = self._replica.known.header
        return header is not None and header.is_crowded(self._store.clock.time(), self._env.tuning)

    @property
    def _may_write(self) -> bool:
        return self._env.now() > self._own.denied_at + _DENIED_REST_S

    async def refresh(self) -> None:
        """Try once to bring every copy up to date."""
        await asyncio.gather(*map(self._mend, self._copiers))

    async def _mend(self, copier: Copier) -> None:
        if not self._may_write:
            return
        with suppress(Error):
            is_seen = self.serves and copier.version and copier.version.etag == self._trust.etag
            failure = None if is_seen else await copier.look()
            if failure is not None and failure.hint is Hint.MISSING and await self._read_head():
                await copier.create()
            if not copier.version:
                return
            offer = self._offering([copier])
            if head := await self._read_head():
                etag = self._replica.known.etag
                await self._confirm(head)
                offer(head, etag)
                await copier.finish()

    async def _read_head(self) -> Head | None:
        """None unless it still names this mirror."""
        with self._replica.wanting_sections():
            head = self._replica.known.head if await self._poll_head(whole=True) else None
        return head if head and self._is_named_by(head) and not head.lacks_sections else None

    # Copying

    def copying_with(self, confirm: ConfirmSwap) -> ConfirmSwap:
        """Call it before sending a swap. The result also copies the new `head`, as soon as a reader would show it."""
        for copier in self._copiers:
            copier.prepare()
        offer = self._offering(self._copiers)

        async def confirm_and_copy(head: Head, etag: str, sent: Moment) -> None:
            if may_swap_twice(self._store.bucket):
                await confirm(head, etag, sent)
                offer(head, etag)
                await asyncio.sleep(0)  # so that it leaves before this round is applied, and the next is judged
            else:
                offer(head, etag)
                await confirm(head, etag, sent)

        return confirm_and_copy

    def _offering(self, copiers: list[Copier]) -> Callable[[Head, str], None]:
        asked, seen = self._asking(), [(copier, copier.version) for copier in copiers]

        def offer(head: Head, etag: str) -> None:
            async def note(label: Label, etag: str) -> None:
                until = self._env.now() + TRUST_S  # its maker applies the round once it has stored the spare
                while self._replica.known.round < head.position.round and self._env.now() < until:
                    await self._replica.changed.wait(until - self._env.now())
                if self._replica.has_reached(head.position):
                    trust = self._trust.reaching(label, etag, head.position.chain, asked.moment)
                    self._replica.note_mirror(self._heard(trust.dated(asked.moment), asked))

            if self._is_named_by(head):
                fields = head.encode(), head.position.round, etag, asked.time
                for copier, version in seen:
                    on_copied = (lambda *it: self._children.start(note(*it))) if copier is self._own else None
                    copier.offer(Offer(*fields, version, head.combining.is_shared), on_copied)

        return offer

    def _is_named_by(self, head: Head) -> bool:
        return head.mirror is not None and head.mirror.token == self.info.token

    async def close(self) -> None:
        """It gives the last round a moment to be copied, or followers would have to wait for a check."""
        timeout_s = _PARTING_S + 3 * self._store.distance_s
        try:
            await asyncio.gather(*(copier.finish(timeout_s) for copier in self._copiers))
        finally:
            await self._children.close()
            await self.client.aclose()
