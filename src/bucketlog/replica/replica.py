"""Keeps a local copy in step with `head`. The copy changes only here, by applying the log."""

import asyncio
import math
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing, suppress
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace

from bucketlog.bucket.client import Action, BucketClient, DamagedObject, Denials, Missing, Retry, logger
from bucketlog.bucket.interface import Bucket, Fetched, Hint, NotModified, Stored, Unknown
from bucketlog.errors import Corrupt, DiskError, Diverged, Error, NotRestored, Unavailable
from bucketlog.local.copy import Confirmation, CopyStatus, LocalCopy
from bucketlog.local.folder import read_membership, write_membership
from bucketlog.protocol import divergence, names
from bucketlog.protocol.frames import Decision, Frame
from bucketlog.protocol.head import Head, HeadHeader, newest_frames
from bucketlog.protocol.head_read import Finding, Gap, HeadRead, Step, leads_from
from bucketlog.protocol.places import Closed, needs_all_of_head
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import Changes
from bucketlog.replica.budget import may_change_polling
from bucketlog.replica.bulletin import Bulletin
from bucketlog.replica.catch_up import CatchUp
from bucketlog.replica.poll_pace import HEADER_BYTES, Failures, Growth, Heat
from bucketlog.replica.residence import Residence, find_moved
from bucketlog.replica.rounds import read_attachments, read_rounds
from bucketlog.replica.shared_objects import SharedObjects
from bucketlog.tasks import Signal, retrieve_failure, stop

HEAD_TIMEOUT_S = 2.0
_REMEMBERED_ROUNDS = 32
_LEAST_ANSWER_S = 0.1  # to wait for the reply to another process's poll
_WORTH_KEEPING_BYTES = 4 << 10  # of a short reply
_HOT_SPARE_BYTES = 4 << 10  # a peak's pace is uneven, and it is soon over
_GAP_MISSES = 2
_GLANCE_BYTES, _COSTLY_BYTES = 2 << 10, 32 << 10
_FULL_LINK_FACTOR = 1.2
_SPARE_BYTES = 16 << 10  # for polls that are few: those that somebody waits for, and those after a long gap
_AWAITED_S, _SELDOM_S = 1.0, 5.0

NOT_RESTORED = "This checkout has never finished a restore. Run `bucketlog join URL` to finish it."


class _Request(NamedTuple):
    """A request for `head`, as it was sent."""

    number: int
    sent_at: float
    sent_wall: float
    bucket: Bucket

    def confirming(self, position: Position, etag: str, history_round: int = 0) -> Confirmation:
        return Confirmation(position, etag, self.sent_at, self.sent_wall, history_round)


class Replica:
    """Sends this process's requests for `head`, one poll at a time, and applies what they bring to the local copy."""

    def __init__(self, client: BucketClient, local: LocalCopy, store_id: bytes) -> None:
        self._client = client
        self._env = client.env
        self._local = local
        self.store_id = store_id
        self._objects = SharedObjects(client, local.files.shared, store_id)
        self.catch_up = CatchUp(client, local, self._objects)
        self.changed = Signal()  # a poll or a swap of this process was applied, or the machine's news
        self.residence = Residence(client, local.folder)

        # The newest head that this process has seen, which the local copy has reached unless a write to it failed.
        self.header: HeadHeader | None = None
        self.head: Head | None = None  # if all of it was read
        self.etag = ""
        self.confirmed_at = -math.inf  # when the last request that confirmed it was sent
        self.heard_at = -math.inf  # and answered
        self.advanced_at = -math.inf  # when it was first seen

        self.swapped_round = 0  # the last that this process made

        self.is_joining = False
        self.is_damaged = False
        self.lacks_news = False  # the machine has heard of rounds that this copy could not take from it
        self.may_have_new_pace = True
        self.growth, self.heat, self.failures = Growth(), Heat(), Failures()
        self.slowdown = self.failures.slowdown

        # Requests for head are numbered as they are sent, so that "current" depends on no clock.
        self.last_sent = 0
        self.last_confirmed = 0
        self._polling: asyncio.Task[bool] | None = None
        self._is_whole_wanted = False
        self._awaited_at = -math.inf  # when somebody last waited for a poll
        self._latest: list[Frame] = []
        self._confirmed_by: Bucket | None = None
        self._bulletin: Bulletin | None = None  # of that bucket

    @property
    def bulletin(self) -> Bulletin | None:
        """Only a process that has read `head` itself knows which bucket it is talking to, and that it may."""
        return self._bulletin if self._confirmed_by is self._client.bucket else None

    async def sync(self, *, whole: bool = False) -> None:
        """Reach a head that was current after this call began. The caller sets the time limit."""
        sent_before, retry, denials = self.last_sent, Retry(self._env), Denials(self._client, Action.READ)
        while self.last_confirmed <= sent_before or self.is_damaged or (whole and self.head is None):
            if not await self.poll(whole=whole):
                if denials.are_lasting:
                    raise self._client.unavailable(f"read {self._client.bucket.url}")
                await retry.pause(first_s=0.1)

    async def whole_head(self) -> Head:
        """Like `sync`, giving all of that head."""
        await self.sync(whole=True)
        if self.head is None:
            raise RuntimeError("a whole sync left no head")
        return self.head

    async def poll(self, *, whole: bool = False, max_age_s: float = 0) -> bool:
        """Try once, sharing any poll that is under way. A restore goes on if the caller stops waiting.

        Unless all of `head` is wanted, any request that the machine sent within `max_age_s` will do.
        """
        self._awaited_at = self._env.now()
        if max_age_s > 0 and not whole and await self._hear_of_a_poll(self._env.now() - max_age_s):
            return True
        # On a slow link the follower's ranged polls come back to back, so whoever starts the next must honour this.
        self._is_whole_wanted |= whole
        return await self.poll_unasked(can_wait=False)

    async def poll_unasked(self, can_wait: bool) -> bool:
        """With `can_wait` it reads little, and if it finds a burst under way it leaves the copy as it is."""
        if self._polling is None or self._polling.done():
            self._polling = asyncio.create_task(self._poll(self._is_whole_wanted, can_wait))
            self._is_whole_wanted = False
            self._polling.add_done_callback(retrieve_failure)
        return await asyncio.shield(self._polling)

    async def take_news(self) -> None:
        """Apply what the machine has heard, if it continues this copy. Only a reply of its own can fault a copy."""
        news = self.bulletin.news() if self.bulletin and not self.is_damaged else None
        seen_round = self.header.position.round if self.header else -1
        if news is None or (news.header.position.round, news.sent_at) <= (seen_round, self.confirmed_at):
            return
        header, self.lacks_news = news.header, True
        with suppress(Error):
            if (held := self._status()) is None:
                return
            frames = newest_frames(header.position, news.frames, held.position.round)
            is_outdated = news.heard_at < (held.confirmed_at or -math.inf)  # if it is ahead, the bucket went back
            if is_outdated or held.position.round > header.position.round:
                self.lacks_news = False
            elif leads_from(held.position, frames, header):
                found = Finding(Step.APPLY if frames else Step.CONFIRM, header, frames, None)
                await self._take(found, held, news.confirmation())
                self._see(header, None, news.etag, frames)
                self._note_confirmed(news.sent_at, news.heard_at)

    async def _hear_of_a_poll(self, since: float) -> bool:
        """If there is none, the machine's other processes are told to wait for this one's."""
        await self.take_news()
        if self.confirmed_at < since and self.bulletin:
            rota, patience_s = self.bulletin.rota(), max(_LEAST_ANSWER_S, 2 * self._client.latency_s)
            if since <= (asked_at := max(rota.asked_at, rota.polled_at)) > self._env.now() - patience_s:
                await self.changed.wait(min(patience_s, asked_at + patience_s - self._env.now()))
                await self.take_news()
            if self.confirmed_at < since:
                self.bulletin.sign(replace(self.bulletin.rota(), asked_at=self._env.now()))
        return self.confirmed_at >= since and not self.is_damaged

    async def swap(self, head: Head, replaces: str, attachments: Mapping[str, bytes]) -> Stored | Unknown:
        """Try to make `head` the next round. If applying it here fails, reads wait for a later poll."""
        request = self._next_request()
        reply = await self._client.with_short_timeout(
            HEAD_TIMEOUT_S, lambda s: self._client.bucket.put(names.HEAD, head.encode(), replaces=replaces, timeout_s=s)
        )
        if isinstance(reply, Unknown):
            if reply.hint is not Hint.RACED:
                self._client.note_failure("replace head", reply)
            return reply
        frame, self.swapped_round = head.frames[-1], head.position.round
        self._see(head.header(), head, reply.etag, [frame])
        if not frame.is_reset and not self.is_damaged:
            try:
                confirmation = request.confirming(head.position, reply.etag, head.index.history_round)
                self._local.append([frame], attachments, confirmation)
                self._confirm(request, confirmation)
                return reply
            except (Corrupt, DiskError, Diverged) as error:
                logger.warning("a saved round could not be applied here: %s", error)
        self._local.unapplied.add(frame.round)
        return reply

    async def rounds(self, after: int, through: int) -> AsyncGenerator[list[Frame], None]:
        """Batches of the rounds in (after, through], which must have been seen; from the bucket if not held."""
        retry = Retry(self._env)
        while after < through:
            if held := [frame for frame in self._held_rounds(after) if frame.round <= through]:
                after = held[-1].round
                yield held
                continue
            try:
                async with aclosing(read_rounds(self._objects, await self.whole_head(), after, through)) as batches:
                    async for frames in batches:
                        after = frames[-1].round
                        yield frames
                return
            except Missing:
                await retry.pause()

    async def changes_in(self, frame: Frame) -> Changes:
        """With those of its attachments, from the bucket if they are not held."""
        try:
            held = self._local.attachments([frame])
        except Corrupt:
            self.is_damaged, held = True, None
        return frame.changes(await read_attachments(self._client, self.store_id, [frame]) if held is None else held)

    async def find_decision(self, id: bytes, after: int, through: int) -> Decision | None:
        async with aclosing(self.rounds(after, through)) as batches:
            async for frames in batches:
                for frame in frames:
                    if decision := frame.decision_on(id):
                        return decision
        return None

    async def relocate(self, bucket: Bucket) -> None:
        """Read and write at another place from now on, as will the checkout's later processes."""
        await self._client.move_to(bucket)
        with suppress(DiskError):  # they would follow the forwarding address
            if membership := read_membership(self._local.folder):
                token = self._env.random.randbytes(4).hex()
                write_membership(self._local.folder, replace(membership, url=bucket.url), token)

    async def close(self) -> None:
        self._leave_bulletin()
        await stop(self._polling)

    def _leave_bulletin(self) -> None:
        if self._bulletin:
            self._bulletin.leave()

    def _held_rounds(self, after: int) -> list[Frame]:
        if self._latest and self._latest[0].round <= after + 1 <= self._latest[-1].round:
            return self._latest[after + 1 - self._latest[0].round :]
        try:
            return self._local.frames_after(after) or []
        except Corrupt:
            self.is_damaged = True
            return []

    async def _poll(self, whole: bool, can_wait: bool) -> bool:
        was_damaged = self.is_damaged
        try:
            succeeded = await self._read_head(whole, can_wait)
        except Unavailable:
            succeeded = False
        except Corrupt as error:
            if was_damaged or isinstance(error, DamagedObject):
                raise
            logger.warning("%s. It will be repaired from the bucket.", error.problem)
            self.is_damaged = True
            return False
        except Diverged:
            self.confirmed_at = self.heard_at = -math.inf
            with suppress(Corrupt):
                self._local.distrust()
            raise
        self.failures.note_poll(succeeded, self._env.now())
        return succeeded

    async def _read_head(self, whole: bool, can_wait: bool = False, least_bytes: int = 0) -> bool:
        held, seen = self._status(), self.header
        positions = held.position if held else None, seen.position if seen else None
        read = HeadRead(self.store_id, *positions, is_damaged=self.is_damaged, wants_index=whole)
        etag = read.condition(held.etag if held else "", self.etag if self.head or not read.is_whole else "")
        if seen is None and self.bulletin:
            etag = None  # the machine's news needs a header
        length = least_bytes or self._first_guess(can_wait)
        request = self._next_request()
        reply = await self._get(unless_etag=etag, length=None if read.is_whole else length)
        if isinstance(reply, NotModified) and held and etag:
            self._local.confirm(confirmation := request.confirming(held.position, etag))
            self._confirm(request, confirmation)
            return True
        if not isinstance(reply, Fetched):
            failure = reply if isinstance(reply, Unknown) else Unknown(Hint.FAILED, "a 304 that was not asked for")
            self._client.note_failure("read head", failure)
            return False
        if len(reply.body) < reply.object_size and needs_all_of_head(reply.body):
            return not read.is_whole and await self._read_head(whole=True)
        try:
            found = read.classify(reply.body, reply.object_size)
        except Corrupt as error:
            self._client.note_failure("read head", Unknown(Hint.FAILED, f"head: {error}"))
            return isinstance(error, Closed) and await self._follow_move(error)
        if found.step in (Step.FILL, Step.REREAD):
            self.growth.note(found.header.position, request.sent_at)
            if can_wait and found.header.is_crowded(self._client.time(), self._env.tuning):
                return True
        if found.step is Step.FILL and held:
            gap, growth_bytes = Gap(held.position, found, reply.body), self._likely_bytes(request.sent_at)
            if not least_bytes and gap.start < max(growth_bytes, _WORTH_KEEPING_BYTES):  # better to get the news too
                return await self._read_head(False, least_bytes=gap.start + gap.size + growth_bytes)
            found = await self._fill(gap, request.sent_at)
        if found.step is Step.REREAD:
            return await self._read_head(whole=True)
        confirmation = request.confirming(found.header.position, reply.etag, found.header.history_round)
        await self._take(found, held, confirmation)
        self._see(found.header, found.head, reply.etag, found.frames)
        self._confirm(request, confirmation, found.frames)
        return True

    async def _fill(self, gap: Gap, seen_at: float) -> Finding:
        misses = 0
        while gap.is_open and misses < _GAP_MISSES:
            (start, length), sent_at = gap.range(self._likely_bytes(seen_at) * 4**misses), self._env.now()
            reply = await self._get(start=start, length=length)
            if isinstance(reply, Fetched) and gap.fill(reply.body, start):
                misses, seen_at = 0, sent_at
                self._client.progress += 1
            else:
                misses += 1
        return gap.finding()

    async def _get(self, **options: Any) -> Fetched | NotModified | Unknown:
        get = partial(self._client.bucket.get, names.HEAD, **options)
        sent_at = self._env.now()
        reply = await self._client.with_short_timeout(HEAD_TIMEOUT_S, lambda s: get(timeout_s=s))
        if self._env.now() - sent_at >= HEAD_TIMEOUT_S:
            self.failures.note_trouble(self._env.now())
        return reply

    def _first_guess(self, can_wait: bool) -> int:
        """On a link that is full, a glance at the header costs less than a wrong guess."""
        guess = self._likely_bytes(self.confirmed_at)
        is_link_full = self._client.latency_s > _FULL_LINK_FACTOR * self._client.distance_s + _LEAST_ANSWER_S
        return HEADER_BYTES + (_GLANCE_BYTES if can_wait or (is_link_full and guess > _COSTLY_BYTES) else guess)

    def _likely_bytes(self, since: float) -> int:
        now = self._env.now()
        spare_bytes = _SPARE_BYTES if now - self._awaited_at < _AWAITED_S or now - since > _SELDOM_S else 0
        if self.heat.is_hot(now):
            spare_bytes = max(spare_bytes, _HOT_SPARE_BYTES)
        return self.growth.likely_bytes(now - since, self._client.distance_s) + spare_bytes

    async def _follow_move(self, closed: Closed) -> bool:
        if closed.store_id != self.store_id:
            raise divergence.diverged(f"the bucket has the forwarding address of store {closed.store_id.hex()}")
        if isinstance(moved := await find_moved(self._client.bucket, closed, self._env), Unknown):
            self._client.note_failure("follow the store", moved)
            return False
        await self.relocate(moved)
        return await self._read_head(whole=True)

    async def _take(self, found: Finding, held: CopyStatus | None, confirmation: Confirmation) -> None:
        match found.step, found.head:
            case Step.CONFIRM, _:
                self._local.confirm(confirmation)
            case Step.APPLY, _:
                await self.catch_up.apply(found.frames, self.store_id, confirmation)
            case Step.CATCH_UP, Head() as head if held:
                await self.catch_up.reach(held.position, head, confirmation)
            case Step.RESTORE, Head() as head:
                if held:
                    await self.catch_up.require_prefix(held.position, head, is_damaged=True)
                await self.catch_up.restore(head, confirmation, repair=self.is_damaged)
                self.is_damaged = False
            case _:
                raise RuntimeError(f"a read of head cannot take the step {found.step}")

    def _status(self) -> CopyStatus | None:
        try:
            status = self._local.status()
        except Corrupt:
            self.is_damaged = True
            return None
        if status is None and not (self.is_joining or self.is_damaged):
            raise NotRestored(NOT_RESTORED)
        return status

    def _next_request(self) -> _Request:
        self.last_sent += 1
        return _Request(self.last_sent, self._env.now(), self._env.wall_time(), self._client.bucket)

    def _see(self, header: HeadHeader, head: Head | None, etag: str, frames: list[Frame]) -> None:
        old, new = self.header.position if self.header else None, header.position
        if old and new.round <= old.round:
            if new == old and head:
                self.head, self.etag = head, etag
            return
        is_gapless = old and frames and frames[0].follows(old)
        self.may_have_new_pace |= not is_gapless or any(map(may_change_polling, frames))
        self.header, self.head, self.etag, self.advanced_at = header, head, etag, self._env.now()
        continues = self._latest and frames and frames[0].follows(self._latest[-1])
        self._latest = (self._latest + frames if continues else frames)[-_REMEMBERED_ROUNDS:]

    def _confirm(self, request: _Request, confirmation: Confirmation, frames: list[Frame] | None = None) -> None:
        self._client.allowed.add(Action.READ)
        self.last_confirmed = max(self.last_confirmed, request.number)
        is_same_place = request.bucket is self._client.bucket
        if is_same_place and self._confirmed_by is not request.bucket:
            self._leave_bulletin()
            self._bulletin = Bulletin.of(self._client, self._local.files.shared, self._local.folder, self.store_id)
            self._confirmed_by = request.bucket
        if is_same_place and self.header and self.header.position == confirmation.position and self.bulletin:
            self.bulletin.post(self.header, max(frames or [], self._latest, key=len), confirmation)
        self._note_confirmed(request.sent_at, self._env.now())

    def _note_confirmed(self, sent_at: float, heard_at: float) -> None:
        if self.header:
            self.growth.note(self.header.position, sent_at)
            self.heat.note(self.header.position, sent_at)
        self.confirmed_at, self.heard_at = max(self.confirmed_at, sent_at), max(self.heard_at, heard_at)
        self.lacks_news = False
        self.changed.notify()
