"""Keeps a local copy in step with `head`. The copy changes only here, by applying the log."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import Action, BucketClient, BucketHandle, DamagedObject, logger
from bucketlog.bucket.interface import Fetched, Hint, MaySend, Stored, Unknown
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt, DiskError, Diverged, Error, HistoryGone, NotRestored, Unavailable
from bucketlog.local.claims import Claim
from bucketlog.local.copy import Confirmation, CopyStatus, LocalCopy
from bucketlog.local.disk import unusable
from bucketlog.local.folder import read_membership, write_membership
from bucketlog.local.owed import Owed
from bucketlog.places.departures import note_departure
from bucketlog.places.finding import FoundStore
from bucketlog.places.moves import find_moved
from bucketlog.places.residence import Residence
from bucketlog.places.whereabouts import is_own_server
from bucketlog.protocol import divergence
from bucketlog.protocol.frames import Frame, Verdict
from bucketlog.protocol.head import Head, HeadHeader
from bucketlog.protocol.head_read import Finding, HeadRead, Step
from bucketlog.protocol.places import Closed
from bucketlog.protocol.polling import is_tight
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import TAG_BYTES
from bucketlog.protocol.receipts import MARK_BYTES
from bucketlog.replica.bulletin import Bulletin
from bucketlog.replica.catch_up import CatchUp
from bucketlog.replica.mirror_trust import MirrorTrust
from bucketlog.replica.new_lineages import NewLineages
from bucketlog.replica.proof import Proof
from bucketlog.replica.reader import Answer, HeadRequests, Sent
from bucketlog.replica.state import Known, after_round
from bucketlog.stored_log.rounds import list_rounds
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.tasks import Signal

NOT_RESTORED = "This checkout has never finished a restore. Run `bucketlog join URL` to finish it."

_REMEMBERED_ROUNDS = 32
_UNCHANGED_NOTICE_S = 5.0  # compaction also falls due by the clock

ConfirmSwap = Callable[[Head, str, Moment], Awaitable[None]]


class RivalRound(Unavailable):
    """Another round has the spare that the last one in `head` needs, so waiting will not help."""


class Replica:
    """Applies what this process's requests for `head` bring, and what the machine's other processes have heard."""

    before_showing: Callable[[Finding, str, CopyStatus | None], Awaitable[None]]  # which its `Log` sets

    def __init__(self, client: BucketClient, local: LocalCopy, store_id: bytes) -> None:
        self._client = client
        self._env = client.env
        self._local = local
        self.store_id = store_id
        self.tag = client.env.random.randbytes(TAG_BYTES)  # in the ids of its writes, so neighbours know whom to wake
        self.objects = SharedObjects(client, local.files.shared, store_id)
        self.catch_up = CatchUp(client, local, self.objects)
        self.requests = HeadRequests(client)
        self.residence = Residence(client, local.folder)
        self.changed = Signal()  # a poll or a swap of this process was applied, or the machine's news
        self.advanced = Signal()  # the same, but only now and then for those that brought no round
        self._advance_told_at = -math.inf
        self.announced, self.announced_round = Signal(), -1  # a round named an upload that is about to be proposed
        self.known = Known()
        self.narrowly_known = Known()  # by sections. Only thin rounds have reached it, so it says nothing of any id
        self.is_joining = False  # there may be no copy yet, and it is to be restored
        self.found_store: FoundStore | None = None  # a join's read of `head`, which can serve as the first
        self.is_damaged = False  # it is to be restored, and answers no read until then
        self.last_whole: tuple[int, Head] | None = None  # with the number of its request
        self.applying = 0  # replies that are being taken in, which may mean downloading attachments or a snapshot
        self.lacks_news = False  # the machine has heard of rounds that this copy could not take from it
        self.latest: list[Frame] = []  # the last few rounds that it has seen
        self._new_lineages = NewLineages(client)
        self._reading_whole = asyncio.Lock()
        self._wanting_sections = 0
        self._confirmed_by: BucketHandle | None = None
        self._bulletin: Bulletin | None = None  # of that bucket

    def note_damage(self) -> None:
        """The next read of `head` repairs the copy. Safe from any thread."""
        self.is_damaged = True

    @property
    def bulletin(self) -> Bulletin | None:
        """Only a process that has read `head` itself knows which bucket it is talking to, and that it may."""
        return self._bulletin if self._confirmed_by is self._client.bucket else None

    @property
    def newest_header(self) -> HeadHeader | None:
        """The newest that this process has seen, in `head` or in a section."""
        return (self.narrowly_known if self.narrowly_known.round > self.known.round else self.known).header

    def note_thin(self, header: HeadHeader, sent: Sent, trust: MirrorTrust | None = None) -> None:
        """The checkout shows that round, or a later one. With `trust`, it came from the mirror."""
        if header.position.round > self.narrowly_known.round:
            self._advance_told_at = -math.inf
        seen = self.narrowly_known.seeing(header, None, "", self._env.now())
        self.narrowly_known = seen.trusting(trust) if trust else seen.confirming(sent.at, sent.number, sent.wall)
        if not trust:
            self.requests.note_confirmed(sent, header.position.lineage)
            self._join_bulletin(sent)
        self._note_heard(sent.at)

    @contextmanager
    def wanting_sections(self) -> Iterator[None]:
        """Other reads of all of `head` leave them out."""
        self._wanting_sections += 1
        try:
            yield
        finally:
            self._wanting_sections -= 1

    async def read_head(self, whole: bool) -> bool:
        """Try once. False if the bucket gave no evidence."""
        was_damaged = self.is_damaged
        try:
            answer = None
            if not (whole or self.is_joining or self.is_damaged):
                read, held = self._begin_read()
                answer = await self.requests.tail(read, held, self._etag_of(held), self.known)
            if isinstance(answer, Answer):
                await self._take(answer, held)
            elif answer is None:
                async with self._reading_whole:  # so that only one catches up
                    answer = await self._read_whole()
        except RivalRound:
            raise
        except Unavailable:
            return False
        except OSError as error:  # a thread or a module may have found no spare descriptor
            raise unusable(self._local.folder, error.strerror or error) from error
        except Corrupt as error:
            if was_damaged or isinstance(error, DamagedObject):
                raise
            logger.warning("%s. It will be repaired from the bucket.", error.problem)
            self.note_damage()
            return False
        except Diverged as error:
            self.known, self.narrowly_known = self.known.distrusted(), self.narrowly_known.distrusted()
            with suppress(Corrupt, DiskError):
                self._local.unconfirm()
                self._mark_diverged(error)
                if (held := self._local.status()) and held.position.round < self._local.owed.highest().round:
                    raise divergence.lost_write() from error  # an export, the usual advice, would be refused
            raise
        if isinstance(answer, Unknown):
            self._client.note_failure("read head", answer)
        return isinstance(answer, Answer)

    async def take_news(self, *, may_wait: bool = True) -> None:
        """Apply what the machine has heard. Unless it `may_wait`, it leaves news that would take a request."""
        news = bulletin.news() if (bulletin := self.bulletin) and not self.is_damaged else None
        if news is None or (news.header.position.round, news.sent_at) <= (self.known.round, self.known.confirmed_at):
            return
        self.lacks_news = True
        with suppress(Error, OSError):
            if (held := self.copy_to_extend()) is None or held.confirmed_at is None:
                return
            is_outdated = news.heard_at < held.confirmed_at  # if it is ahead, the bucket went back
            if is_outdated or held.position.round > news.header.position.round:
                self.lacks_news = False
                return
            frames = news.frames_after(held.position)
            if may_wait or not any(frame.has_attachments for frame in frames):
                await self._take_relayed(news.header, frames, held, news.confirmation())
                if news.mirror:
                    self.note_mirror(news.mirror)
                if not news.vouched:
                    self.known = self.known.confirming(news.sent_at, 0, news.sent_wall, news.header.position.round)
                self._note_heard(news.sent_at)

    async def take_mirrored(self, trust: MirrorTrust, found: Finding | None = None, etag: str = "") -> None:
        """Apply a reply from the mirror. A 304 has found nothing."""
        if not (header := found.header if found else self.known.header):
            return
        told = etag or self.known.etag, trust.heard_at, self._env.wall_time(), trust.current_at
        confirmation = Confirmation.of(header, *told)
        with suppress(Error, OSError):
            if found:
                if (held := self.copy_to_extend()) is None:
                    return
                await self._new_lineages.wait_to_show(found, self._client.time(), held)
                await self._take_relayed(header, found.frames, held, confirmation)
            self.note_mirror(trust)
            self._post(confirmation, found.frames if found else [])
            self._note_heard(trust.heard_at)

    async def _take_relayed(
        self, header: HeadHeader, frames: list[Frame], held: CopyStatus, confirmation: Confirmation
    ) -> None:
        """Rounds that continue the copy. Only a reply from `head` itself can fault it, so callers ignore any error."""
        if not frames and confirmation.etag == self._etag_of(held):  # as good as a 304
            self._local.redate(confirmation)
        else:
            await self._apply(found := Finding(Step.APPLY, header, frames, None), held, confirmation)
            self._see(found, confirmation.etag)

    def copy_to_extend(self) -> CopyStatus | None:
        """None if only a reply from `head` may add to the copy, as after any sign of a rollback."""
        with suppress(Error, OSError):
            if not self.is_damaged and (held := self._status()) and held.confirmed_at is not None:
                return held
        return None

    def has_reached(self, position: Position) -> bool:
        return (held := self.copy_to_extend()) is not None and held.position.round >= position.round

    def has_seen_successor(self, frame: Frame) -> bool:
        return any(later.follows(frame) for later in self.latest)

    def head_stored_at(self) -> float:
        """The bucket's date when it stored the newest head that this process has seen, or a later date."""
        return self.requests.stored_at(self.known.etag)

    def note_mirror(self, trust: MirrorTrust, is_thin: bool = False) -> None:
        if is_thin:
            self.narrowly_known = self.narrowly_known.trusting(trust)
        else:
            self.known = self.known.trusting(trust)

    def wake_all(self) -> None:
        self.changed.notify()
        self.advanced.notify()

    async def swap(
        self, head: Head, replaces: str, attachments: Mapping[str, bytes], may_send: MaySend, confirm: ConfirmSwap
    ) -> Stored | Unknown:
        """Try to make `head` the next round. If applying it here fails, reads wait for a later poll."""
        sent, reply = await self.requests.swap(head, replaces, may_send)
        if isinstance(reply, Unknown):
            if reply.hint is not Hint.RACED:
                self._client.note_failure("replace head", reply)
            return reply
        self._client.refusals.is_combining = True  # the log waits for its confirmation
        await confirm(head, reply.etag, Moment(sent.at, sent.wall))  # so that a rival round never enters the copy
        frame, found = head.frames[-1], Finding(Step.APPLY, head.header(), head.frames[-1:], head)
        confirmation = Confirmation.of(found.header, reply.etag, sent.at, sent.wall)
        is_held = self._hold_own(head, attachments, confirmation)
        if not (is_held or self._local.owe(frame.round, frame.chain)):
            return Unknown(Hint.FAILED, "another process has taken the local copy past its round")
        self._see(found, reply.etag)
        self.known = replace(self.known, swapped_round=frame.round)
        if is_held:
            with suppress(DiskError):
                self._confirm(sent, confirmation, [frame])
        return reply

    def _hold_own(self, head: Head, attachments: Mapping[str, bytes], confirmation: Confirmation) -> bool:
        """Whether the copy then has the last round. A neighbour may have been quicker, even in another history."""
        try:
            if not (self.is_damaged or (head.frames[-1].is_reset and not self._local.has_reached(head.position))):
                self._local.append(head.frames[-1:], attachments, confirmation)
                return self._local.has_reached(head.position)
        except (Corrupt, DiskError, Diverged) as error:
            logger.warning("a saved round could not be applied here: %s", error)
        return False

    async def relocate(self, bucket: BucketHandle) -> None:
        """Read and write at another place from now on, as will the checkout's later processes."""
        await self._client.move_to(bucket)
        with suppress(DiskError):  # they would follow the forwarding address
            if membership := read_membership(self._local.folder):
                token = self._env.random.randbytes(4).hex()
                write_membership(self._local.folder, replace(membership, url=bucket.url), token)
        bucket.traits.recall(self._local.folder)
        await bucket.traits.refresh(self._client.request_timeout_s)  # a recovery may have nothing but the note

    def close(self) -> None:
        if self._bulletin:
            self._bulletin.leave()

    def _mark_diverged(self, error: Diverged) -> None:
        """The mark stops everyone's offline reads, so only the copy's own place, judging that copy, may set it."""
        if self._has_outlived_its_copy():
            problem = "The bucket has lost commits that this process saw, and its checkout has gone on without them"
            raise Diverged(problem, advice="Open it again.") from error
        membership = read_membership(self._local.folder)
        is_own_url = membership is None or membership.url == self._client.bucket.url  # a join may be trying another
        if is_own_url and is_own_server(self._client.bucket, self._local.folder):
            self._local.distrust()

    def _has_outlived_its_copy(self) -> bool:
        """Whether it remembers rounds that the folder knows nothing of, as after `join --set-aside`."""
        owed, seen = self._local.owed, self.newest_header.position if self.newest_header else None
        if owed.is_unnoted or seen is None or (status := self._local.status()) is None:
            return False
        held = self._thin_header(status) or status
        if seen.round == held.position.round and seen.chain != held.position.chain:
            return True
        return max(held.position.round, owed.on_disk().round) < max(seen.round, owed.highest().round)

    def _begin_read(self, remains: CopyStatus | None = None) -> tuple[HeadRead, CopyStatus | None]:
        held, seen = self._status() or remains, self.newest_header
        if held and (thin := self._thin_header(held)):  # which also knows better where the rounds lie
            seen = seen if seen and seen.position.round >= thin.position.round else thin
            held = replace(held, origins=thin.origins, sections_end=thin.sections_end, etag="")
        positions = held.position if held else None, seen.position if seen else None
        saved_round = self._local.owed.highest().round
        return HeadRead(self.store_id, *positions, is_damaged=self.is_damaged, saved_round=saved_round), held

    def _thin_header(self, held: CopyStatus) -> HeadHeader | None:
        """Of the round that the checkout has shown, if its copy is behind that."""
        try:
            thin = self._local.thin_state() if self._local.has_thin or self.is_damaged else None
        except Corrupt:
            self.note_damage()
            thin = self._local.files.thin.furthest_beyond(held.position)
        return thin.header if thin else None

    def _etag_of(self, held: CopyStatus | None) -> str | None:
        """A 304 says nothing about the head, so it will do only if the copy is at the one that is in memory."""
        if held is None or self.is_damaged or held.position.round < self._local.owed.highest().round:
            return None
        return held.etag if held.etag and held.etag == self.known.etag else None

    async def _remains(self) -> CopyStatus | None:
        """Where a copy was whose state is unreadable. It may be the last to hold writes that the bucket has lost."""
        if self._status() or not self.is_damaged:
            return None
        position = await self._env.offload(self._local.files.database.furthest_position)
        return CopyStatus(position, "", None) if position else None

    async def _read_whole(self) -> Answer | Unknown:
        (read, held), in_hand = self._begin_read(await self._remains()), self.known.head
        in_hand = None if in_hand and in_hand.lacks_sections and self._wanting_sections else in_hand
        etag, first, self.found_store = self._etag_of(held) if in_hand else None, self.found_store, None
        start = last.sections_end if (last := self.newest_header or held) and not self._wanting_sections else 0
        if first and held is None:  # a copy that another process has made since may be ahead of it
            (sent, reply), start = self.requests.adopt(first.asked, first.head), first.start
        else:
            sent, reply, start = await self.requests.whole(etag, start)
        if isinstance(reply, Unknown):
            return reply
        try:
            found = read.classify_whole(reply.body, start) if isinstance(reply, Fetched) else None
        except Closed as closed:
            return await self._follow_move(closed)
        except Corrupt as error:
            return Unknown(Hint.FAILED, f"head: {error}")
        await self._take(answer := Answer(sent, reply.etag if isinstance(reply, Fetched) else etag or "", found), held)
        if head := found.head if found else in_hand:
            self.last_whole = sent.number, head
        return answer

    async def _follow_move(self, closed: Closed) -> Answer | Unknown:
        if closed.store_id != self.store_id:
            finding = f"the bucket has the forwarding address of store {closed.store_id.hex()}"
            raise divergence.diverged(finding)
        self._client.note_failure("read head", Unknown(Hint.FAILED, str(closed)))
        if isinstance(moved := await find_moved(self._client.bucket, closed, self._env), Unknown):
            return moved
        note_departure(self._local.folder, self._env, self._client.bucket.url, moved.url)
        await self.relocate(moved)
        return await self._read_whole()

    async def _take(self, answer: Answer, held: CopyStatus | None) -> None:
        sent, etag, found = answer.sent, answer.etag, answer.found
        if found:
            await self._new_lineages.wait_to_show(found, self.requests.stored_at(etag), held)
            await self.before_showing(found, etag, held)
            await self._apply(found, held, confirmation := Confirmation.of(found.header, etag, sent.at, sent.wall))
            self._see(found, etag)
            self._confirm(sent, confirmation, found.frames)
            if found.head and held:  # a join notes it itself
                self.residence.notice(found.head.index.home)
                self._forget_owed_if_left_out(found.head)
        elif held:
            stamp = self._local.redate if self._bulletin and self._bulletin.is_following else self._local.confirm
            stamp(confirmation := Confirmation(held.position, etag, sent.at, sent.wall))
            self._confirm(sent, confirmation, [])

    async def _apply(self, found: Finding, held: CopyStatus | None, confirmation: Confirmation) -> None:
        self.applying += 1
        pace_s = found.header.pace_ms / 1000 * is_tight(found.header.pace_ms)
        self._client.refusals.pace_s = pace_s / 3 if found.header.mirror else pace_s  # whose polls leave it all reads
        self._client.refusals.showing += found.step is Step.APPLY
        try:
            is_owed = (held.position.round if held else 0) < (owed := self._local.owed.highest()).round
            if is_owed and not self._is_among_thin(owed, found, held):
                await self._require_owed(found, owed)
            proved = owed, await self._require_thin(found, held), held.position if held else None
            proof = Proof(partial(self._require_claim, found), proved)
            if found.step is Step.APPLY or found.head is None:
                await self.catch_up.apply(found.frames, self.store_id, confirmation)
            elif found.step is Step.CATCH_UP and held:
                await self.catch_up.reach(held.position, found.head, confirmation, proof)
            else:
                if held:
                    await self.catch_up.require_prefix(held.position, found.head, is_damaged=True)
                await self.catch_up.restore(found.head, confirmation, proof, repair=self.is_damaged)
                self.is_joining = self.is_damaged = False
            if (found.frames or found.step is not Step.APPLY) and not self._local.has_reached(found.header.position):
                raise Unavailable("Another process has taken the local copy past a reply that it cannot compare")
        finally:
            self.applying -= 1
            self._client.refusals.showing -= found.step is Step.APPLY

    def proof_in(self, head: Head, proved: Position) -> Proof:
        """For a restore to a `head` that no poll has given."""
        return Proof(partial(self._require_claim, Finding(Step.CATCH_UP, head.header(), head.frames, head)), [proved])

    async def _require_claim(self, found: Finding, claim: Claim) -> None:
        await (self._require_owed(found, claim) if isinstance(claim, Owed) else self._require_shown(found, claim))

    async def _require_thin(self, found: Finding, held: CopyStatus | None) -> Position | None:
        """Gives the last of the thin rounds, if there are any."""
        shown = thin.position if held and (thin := self._thin_header(held)) else None
        if shown and shown.round <= found.header.position.round:
            await self._require_shown(found, shown)
        return shown

    async def _require_owed(self, found: Finding, owed: Owed) -> None:
        """A bucket that was rolled back may have given the round's number to another."""
        from bucketlog.stored_log.trail import trail_has

        head, frames = found.head, [frame for frame in found.frames if frame.round == owed.round]
        if head and divergence.was_left_out(owed.round, head.index.lineages):
            raise divergence.lost_write()
        if head and owed.chain and not frames:
            try:
                frames = await list_rounds(self.objects, head, owed.round - 1, owed.round)
            except HistoryGone:
                if (
                    await trail_has(self._client, head, owed.round, bytes.fromhex(owed.chain[: 2 * MARK_BYTES]))
                    is False
                ):
                    raise divergence.lost_write() from None
        if frames and owed.is_contradicted_by(frames[0].chain):
            raise divergence.lost_write()

    def _is_among_thin(self, owed: Owed, found: Finding, held: CopyStatus | None) -> bool:
        """Then the proof of their last round is its proof too."""
        if held and (thin := self._thin_header(held)) and thin.position.round <= found.header.position.round:
            with suppress(Corrupt):
                return owed.round <= thin.position.round and self._local.shows(owed)
        return False

    async def _require_shown(self, found: Finding, shown: Position) -> None:
        """The copy is about to pass rounds that it has shown, which a bucket that went back may have replaced."""
        if frames := [frame for frame in found.frames if frame.round == shown.round]:
            if frames[0].chain != shown.chain:
                raise divergence.other_history(shown)
        elif found.head:
            await self.catch_up.is_proven_prefix(shown, found.head)  # with no evidence, the copy's own check keeps it

    def _forget_owed_if_left_out(self, head: Head) -> None:
        """The copy has followed the recovery, so that round held no commit. A later repair could not tell."""
        if divergence.was_left_out(self._local.owed.highest().round, head.index.lineages):
            self._local.owed.add(head.index.history_round)

    def _status(self) -> CopyStatus | None:
        try:
            status = self._local.status()
        except Corrupt:
            self.note_damage()
            return None
        if status is None and not (self.is_joining or self.is_damaged):
            raise NotRestored(NOT_RESTORED)
        return status

    def _see(self, found: Finding, etag: str) -> None:
        if found.frames or found.step is not Step.APPLY or found.header.position.round > self.known.round:
            self._advance_told_at = -math.inf
        if fresh := after_round(found.frames, self.known.round):
            continues = self.latest and fresh[0].follows(self.latest[-1])
            self.latest = (self.latest + fresh if continues else fresh)[-_REMEMBERED_ROUNDS:]
            if Verdict.ANNOUNCED in b"".join(map(Frame.verdicts, fresh)):
                self.announced_round = fresh[-1].round
                self.announced.notify()
        self.known = self.known.seeing(found.header, found.head, etag, self._env.now())

    def _confirm(self, sent: Sent, confirmation: Confirmation, frames: list[Frame]) -> None:
        self._join_bulletin(sent)
        if sent.bucket is self._client.bucket:
            self._post(confirmation, frames)
        self.known = self.known.confirming(sent.at, sent.number, sent.wall, confirmation.position.round)
        self.requests.note_confirmed(sent, confirmation.position.lineage)
        self._note_heard(sent.at)

    def _join_bulletin(self, sent: Sent) -> None:
        self._client.allowed.add(Action.READ)
        if sent.bucket is self._client.bucket and self._confirmed_by is not sent.bucket:
            self.close()
            files, folder = self._local.files.shared, self._local.folder
            self._bulletin = Bulletin.of(self._client, files, folder, self.store_id, self.tag)
            self._confirmed_by = sent.bucket

    def _post(self, confirmation: Confirmation, frames: list[Frame]) -> None:
        if self.bulletin and (header := self.known.header) and header.position == confirmation.position:
            self.bulletin.post(header, max(frames, self.latest, key=len), confirmation, self.known.mirror)

    def _note_heard(self, sent_at: float) -> None:
        self.lacks_news = False
        self.changed.notify()
        if sent_at > self._advance_told_at + _UNCHANGED_NOTICE_S:
            self._advance_told_at = sent_at
            self._client.trim_progress()
            self.advanced.notify()
