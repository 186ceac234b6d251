"""This process's undecided writes. Once one may have been sent, only the log can say how it ended."""

import asyncio
import math
from bisect import insort
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial
from operator import attrgetter
from typing import Protocol

from msgspec.structs import replace

from bucketlog.environment import Environment, Timer
from bucketlog.errors import Corrupt, Error, HistoryGone, LeaseLost, NotFetched
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.frames import Decision, Frame, Verdict, inline_writes
from bucketlog.protocol.judge import Judge
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import JUDGED, Proposal, Request, refusal_stands, tagged_id, window_of
from bucketlog.protocol.records import SYSTEM
from bucketlog.protocol.write_state import Stage, WriteState
from bucketlog.replica.log import Log
from bucketlog.replica.mirror_trust import NEVER
from bucketlog.replica.shortcuts import Looks
from bucketlog.tasks import Flag
from bucketlog.writer.call.fencing import Fence, require_fences
from bucketlog.writer.call.interruptions import numbers
from bucketlog.writer.call.large import LargeWrite
from bucketlog.writer.call.verdicts import refusal
from bucketlog.writer.policy.vocabulary import WaitingWrite

_LONGEST_WINDOWS = 16
_NUMBER = attrgetter("number")

SyncNotes = Callable[[], Awaitable[None]]  # makes the ids that have been drawn outlast a power cut


class InLine(Protocol):
    """A call's place, which `line.py` keeps."""

    @property
    def ahead(self) -> "InLine | None": ...

    @property
    def write(self) -> "Write | None": ...


class Write(WriteState, WaitingWrite):
    """A commit on its way through this process's `Writer`."""

    place: InLine | None = None
    follows: "Write | None" = None
    may_be_replanned = True  # after a conflict,
    stands_at: bytes | None = None  # but for those that `refusal_stands` excepts
    is_held = False  # it has no write ahead that it could name
    began = NEVER  # before its ids were drawn, if this process draws them
    anchor_first = True  # every proposal of it has asked for that
    is_last = False  # it has a verdict after which its call writes nothing
    _link: "tuple[Write, Proposal] | None" = None  # the write that its last proposal named, and that proposal

    def __init__(
        self,
        request: Request | None,
        fences: Sequence[Fence],
        head_requests_before: int,
        large: LargeWrite | None = None,
    ) -> None:
        super().__init__()
        self.request = request  # None once it is being withdrawn
        self.size = request.size() if request else 0
        self.number = next(numbers)
        self._lineage = request.lineage if request else None
        self.fences = fences
        self.head_requests_before = head_requests_before
        self.result: asyncio.Future[Decision] = asyncio.get_running_loop().create_future()
        self.large = large
        self.refusal: Decision | None = None  # by the local copy at `seen`, which stands once that round is confirmed
        self.timers: list[Timer | asyncio.TimerHandle] = []
        self.written: Callable[[], dict[bytes, bytes | None]] | None = None  # by its commit, once it is decided

    @property
    def is_large(self) -> bool:
        """Whether it needs a round of its own. It is never posted, since only this process has it prepared."""
        return self.large is not None and self.request is not None

    @property
    def is_guarded(self) -> bool:
        return self.request is not None and self.request.is_guarded()

    @property
    def is_urgent(self) -> bool:
        """Whether it ends a lease, or changes one of bucketlog's own records on a condition."""
        if (request := self.request) is None:
            return False
        ends_lease = any(key in request.writes.keys for key, _ in request.fences)
        return ends_lease or (self.is_guarded and any(key.startswith(SYSTEM) for key in request.writes.keys))

    def is_last_with(self, decision: Decision) -> bool:
        """After a lost lease or an ended lineage, its call may go on under the next."""
        if decision.verdict is Verdict.COMMITTED or decision.lineage != self._lineage:
            return decision.verdict is Verdict.COMMITTED
        if self.may_be_replanned:
            return refusal_stands(self.stands_at, decision.verdict, decision.key)
        return decision.verdict in JUDGED

    def look_ahead(self, place: InLine) -> None:
        """Sets `follows` and `is_held`. Those ahead of it must have looked first.

        One whose task is cancelled no longer looks or draws an id, though it has its stage until that task runs.
        """
        earlier = ahead.write if (ahead := place.ahead) else None
        if ahead is None or self.request is None or (earlier and earlier.is_last):
            self.follows, self.is_held = None, False
        elif earlier and earlier.stage <= Stage.IN_DOUBT and not earlier.result.done():
            self.follows, self.is_held = (
                earlier,
                bool(earlier.is_held or earlier.refusal or earlier.large or self.large),
            )
        else:
            self.follows, self.is_held = None, True
        if self.is_held:
            self.forget_posts()
            self.first_sent_at = math.inf  # or the wait would count against the combiner
        elif link := self._link:
            named, proposal = link
            verdict = named.decision.verdict if named.decision and not named.refusal else None
            if named.id != proposal.follows or (named.stage > Stage.WITHDRAWING and not proposal.may_follow(verdict)):
                self._link = None
                self.forget_posts()

    def link(self, proposal: Proposal) -> None:
        """If the two have the same lineage and fences, a refusal of the earlier for either refuses this one too."""
        self._link, proposal.stands_at = None, self.stands_at
        if (earlier := self.follows) and (theirs := earlier.request) and (own := self.request):
            is_alike = theirs.lineage == own.lineage and (not theirs.fences or theirs.fences == own.fences)
            proposal.follows = earlier.id
            proposal.needs_commit = earlier.may_be_replanned or not is_alike
            self._link = earlier, proposal

    @property
    def may_be_sent(self) -> bool:
        return self.seen is not None and self.refusal is None and not (self.is_held or self.result.done())

    @property
    def needs_confirmation(self) -> bool:
        """Of the round at `seen`. One that would only be sent again under its id need not wait for that."""
        if not (self.seen and self.seems_dead):
            return self.refusal is not None
        return self.request is None or self.is_guarded or self.seen.round + 1 not in window_of(self.id)

    def note_confirmed(self, round: int) -> None:
        super().note_confirmed(round)
        if self.refusal:
            self.decide(self.refusal)

    def read(self, frame: Frame) -> None:
        had_ended = self.has_ended
        super().read(frame)
        if self.decision and not had_ended:
            self.written = partial(inline_writes, frame, self.decision.commit)

    def lost_lease(self) -> LeaseLost | None:
        try:
            require_fences(self.fences)
        except LeaseLost as error:
            return error
        return None

    def _entered(self) -> None:
        if self.stage is Stage.WITHDRAWING:
            self.request, self.size = None, 0
        if self.stage in (Stage.WITHDRAWING, Stage.UNSENT):
            self.forget_posts()
        if self.has_ended:
            self.large = self.place = self.follows = self._link = None  # which may pin files, and every earlier write
            self.is_last = self.decision is not None and self.is_last_with(self.decision)
            if self.decision and not self.result.done():
                self.result.set_result(self.decision)
            elif self.error and not self.result.done():
                self.result.set_exception(self.error)


class PendingWrites:
    """Holds each write until a round gives its verdict, or it is given up."""

    def __init__(
        self, log: Log, local: LocalCopy, env: Environment, work: Flag, looks: Callable[[], Looks | None] = lambda: None
    ) -> None:
        self._log, self._replica = log, log.replica
        self._local = local
        self._env = env
        self._work, self._looks = work, looks
        self._author = env.author()
        self._writes: list[Write] = []
        self._serial = env.random.getrandbits(24)
        self.answered = 0, b""  # the round and chain of the newest answer

    def add(self, write: Write) -> None:
        if not write.id:
            write.began = self._env.moment()
        insort(self._writes, write, key=_NUMBER)

    def waiting(self) -> list[Write]:
        self._writes = [write for write in self._writes if not write.result.done()]
        return self._writes

    def unheld(self) -> list[Write]:
        for write in self.waiting():
            if write.place:
                write.look_ahead(write.place)
        return [write for write in self._writes if not write.is_held]

    def would_stamp_an_old_lineage(self) -> bool:
        """Another process may have brought the copy past a rewind, and a new write's caller may have read that."""
        if (header := self._replica.known.header) and any(write.seen is None for write in self._writes):
            status = self._local.status()
            return status is not None and status.position.lineage != header.position.lineage
        return False

    def give_up(self, cause: Error) -> None:
        for write in self.waiting():
            write.give_up(cause)

    def _decide(self, frames: Sequence[Frame]) -> None:
        """Give writes their decisions from these rounds, or note that the rounds hold none."""
        writes = self.waiting()
        for frame in frames:
            read = Write.read_unconfirmed if self._log.confirmer.must_wait_for(frame) else Write.read
            for write in writes:
                read(write, frame)

    async def _confirm(self, frame: Frame) -> None:
        """Before any verdict is taken from it, or from the rounds before it."""
        if not self._log.confirmer.must_wait_for(frame):
            return
        write = next((w for w in self.waiting() if w.may_land and frame.decision_on(w.id, False)), None)
        if write and write.seen and (decision := frame.decision_on(write.id, False)):
            asked = write.anchor_first and decision.verdict is not Verdict.CANCELLED  # anyone may cancel it
            lineage_before = write.seen.lineage if frame.is_reset else frame.lineage
            looks = self._looks() if len(self._writes) == 1 else None  # the others' verdicts would wait too
            await self._log.confirmer.confirm_verdict(frame, lineage_before, write.began, looks, anchor_first=asked)

    async def read_decisions(self, through: Position) -> list[Write]:
        """Gives the writes that were behind that position, or were waiting for a round to be confirmed."""
        behind: list[Write] = []
        while exposed := [w for w in self.waiting() if w.seen and w.may_land and w.seen.round < through.round]:
            behind += exposed
            after, oldest = min(((w.seen.round, w) for w in exposed if w.seen), key=lambda pair: pair[0])
            cause: Error = HistoryGone("The log no longer has the history that it was proposed to.")
            last = min(through.round, max(oldest.exposed_through, after + 1))  # a successor confirms a round
            try:
                async with aclosing(self._log.rounds(after, last)) as batches:
                    async for frames in batches:
                        await self._confirm(frames[-1])
                        self._decide(frames)
            except HistoryGone as error:
                cause = error
            if oldest.seen and oldest.seen.round == after:
                oldest.give_up(cause)
        for write in self.waiting():
            if write.seen and write.seen.round <= through.round and write.needs_confirmation:
                await self._log.confirm(write.seen)
                write.note_confirmed(write.seen.round)
                behind.append(write)
        return behind

    def ready(self, at: Position) -> list[Write]:
        """The writes that may be sent now, made valid for the round after `at`. Send them with no wait between."""
        for write in self.waiting():
            if error := write.lost_lease():
                write.withdraw(error)
            if place := write.place:
                if write.may_be_replanned and place.ahead and write.request and write.seen == at:
                    self._withdraw_if_outdated(write, write.request, at)
                write.look_ahead(place)
            if write.stage is Stage.UNSENT and write.request and not write.refusal:
                write.prepare(at, partial(self._new_id, at, write.id))
                is_current = self._replica.known.confirmed_by > write.head_requests_before
                if write.seen == at and not write.request.lineage:  # an announcement, which any will do for
                    write.request = replace(write.request, lineage=at.lineage)
                is_next = not (write.follows or write.is_held) and self.answered[0] <= at.round
                may_fail = write.request.lineage != at.lineage or (is_next and write.request.has_preconditions())
                if may_fail and is_current and write.seen == at and not write.large:
                    with suppress(NotFetched):  # then its round will tell
                        self._refuse_if_unmet(write, write.request, at)
        return [write for write in self.waiting() if write.seen == at and write.may_be_sent]

    def _refuse_if_unmet(self, write: Write, request: Request, at: Position) -> None:
        """Without a round, since nothing of it can land, and that head was current after it began."""
        if refused := self._refusal_at(at, write.id, request):
            write.refusal = refused
            if self._log.is_confirmed(at):
                write.note_confirmed(at.round)
            else:
                self._work.set()

    def _withdraw_if_outdated(self, write: Write, request: Request, at: Position) -> None:
        """Its call plans again now. If each of a line waited for its own conflict, they would take a round each."""
        planned = [each for each in request.expect if each[0].startswith(SYSTEM) and each[0] != write.stands_at]
        plan = Request(expect=planned, lineage=at.lineage)
        with suppress(NotFetched):
            if refused := self._refusal_at(at, write.id, plan):
                write.withdraw(refusal(refused, plan))

    def _refusal_at(self, at: Position, id: bytes, request: Request) -> Decision | None:
        unmet = (view := self._local.view()).position == at and Judge(view, at).refusal(request)
        return Decision(id, unmet[0], at.commit, at.lineage, at.round, unmet[1]) if unmet else None

    def _new_id(self, at: Position, dead_id: bytes) -> bytes:
        """Its window doubles, or a writer whose posts take longer than a window to arrive would never be heard."""
        least = self._env.tuning.window_rounds
        window = min(2 * len(window_of(dead_id)), _LONGEST_WINDOWS * least) if dead_id else least
        self._serial += 1
        return tagged_id(at.round, window, self._replica.tag, self._serial)

    def proposal(self, write: Write, at: Position) -> Proposal:
        seen = write.seen or at  # a writer that is behind can vouch for no more
        proposal = Proposal(write.id, seen.round, seen.chain, self._author, write.request)
        write.link(proposal)
        proposal.anchor_first = write.anchor_first
        return proposal

    def posted(self, write: Write, at: Position) -> Proposal:
        """After a rollback, a header or an answer that is ahead of the copy may be of another history than the copy."""
        proposal, header = self.proposal(write, at), self._replica.newest_header
        answered = self._newest_answered(header.position.round) if header else self.answered
        if write.request and header and (write.seen != header.position or answered[0] > header.position.round):
            held = header.position
            with suppress(Corrupt):
                held = self._local.shown_position() if self._local.status() else held
            answers = [answered] if answered[0] > held.round else []
            proposal.ancestors = (held.round, held.chain), *answers
        return proposal

    def _newest_answered(self, known_round: int) -> tuple[int, bytes]:
        """To any process of the checkout. The next answer takes that round's place as the one that is owed."""
        if (owed := self._local.owed.highest()).round > max(self.answered[0], known_round):
            return owed.round, bytes.fromhex(owed.chain)
        return self.answered


class SendGuard:
    """Marks writes as sent before the request leaves, so that no timeout or crash can find them unmarked."""

    def __init__(self, writes: Sequence[Write], through: int | None) -> None:
        """`through` is the last round that could decide them; None for the end of each one's window."""
        self._undoings = [write.note_sent(through or window_of(write.id)[-1]) for write in writes]
        self._asking = [write for write in writes if write.request]  # a cancellation needs no lease

    async def wait_for_notes(self, sync_notes: SyncNotes) -> None:
        """Call it before the request leaves, or a power cut could hide it from the checkout's next write."""
        try:
            if self._asking:
                await sync_notes()
        except Error:
            self.undo()
            raise

    def may_send(self) -> bool:
        return not any(write.lost_lease() for write in self._asking)

    def undo(self) -> None:
        """Only when it is certain that no byte was sent."""
        for undo in self._undoings:
            undo()
