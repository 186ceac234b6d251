"""This process's undecided writes. Once one may have been sent, only the log can say how it ended."""

import asyncio
import math
from collections.abc import Sequence
from contextlib import aclosing
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.errors import Error, HistoryGone, LeaseLost
from bucketlog.protocol.frames import Decision, Frame
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal, Request, new_id, window_of
from bucketlog.protocol.records import State
from bucketlog.protocol.write_state import Stage, WriteState
from bucketlog.replica.replica import Replica
from bucketlog.writer.large import LargeWrite

CLOSED = "This database is closed. Open it again."

_LONGEST_WINDOWS = 16


class Fence(Protocol):
    """A grant that a write is made under."""

    @property
    def key(self) -> bytes:
        """The record whose version is the grant's generation for as long as it is open."""

    @property
    def generation(self) -> int: ...

    def check(self) -> None:
        """Raises `LeaseLost` once the holder's deadline has passed. It is called before every send."""

    async def goes_on_after(self, generation: int) -> bool:
        """Waits while the work is suspended. True if it has gone on under a later grant than that one."""


class Write(WriteState):
    """A commit on its way through this process's `Writer`."""

    def __init__(
        self,
        request: Request | None,
        fences: Sequence[Fence],
        head_requests_before: int,
        large: LargeWrite | None = None,
    ) -> None:
        super().__init__()
        self.request = request  # None once it is being withdrawn
        self.fences = fences
        self.head_requests_before = head_requests_before
        self.result: asyncio.Future[Decision] = asyncio.get_running_loop().create_future()
        self.is_lineage_guessed = False  # taken from a head that was last confirmed before the write began
        self.large = large
        self.is_whole_sum = False  # it only adds integers to integers, which release 0.1.0 does exactly too
        self.decided_in: Frame | None = None
        self.posted_at = self.rung_at = -math.inf
        self.first_posted_at = math.inf

    @property
    def wants_turn(self) -> bool:
        """A large write is never posted: only this process has it prepared."""
        return self.large is not None and self.request is not None

    @property
    def needs_a_newer_combiner(self) -> bool:
        return self.wants_turn or (
            self.request is not None and self.request.derives_changes() and not self.is_whole_sum
        )

    def read(self, frame: Frame) -> None:
        had_ended = self.has_ended
        super().read(frame)
        if self.decision and not had_ended:
            self.decided_in = frame

    def lost_lease(self) -> LeaseLost | None:
        try:
            for fence in self.fences:
                fence.check()
        except LeaseLost as error:
            return error
        return None

    def _entered(self) -> None:
        if self.stage is Stage.WITHDRAWING:
            self.request, self.posted_at, self.rung_at = None, -math.inf, -math.inf
        if self.has_ended:
            self.large = None  # which may pin files
        if self.has_ended and not self.result.done():
            if self.decision:
                self.result.set_result(self.decision)
            elif self.error:
                self.result.set_exception(self.error)


class PendingWrites:
    """Holds each write until a round gives its verdict, or it is given up."""

    def __init__(self, replica: Replica, env: Environment) -> None:
        self._replica = replica
        self._env = env
        self._author = env.author()
        self._writes: list[Write] = []

    def add(self, write: Write) -> None:
        self._writes.append(write)

    def waiting(self) -> list[Write]:
        self._writes = [write for write in self._writes if not write.result.done()]
        return self._writes

    def note_whole_sums(self, state: State) -> None:
        for write in self.waiting():
            if (request := write.request) and request.adds and not replace(request, adds=[]).derives_changes():
                numbers = [
                    number for key, amount in request.adds for number in (amount, (state.get(key) or (b"0", 0))[0])
                ]
                write.is_whole_sum = all(number.removeprefix(b"-").isdigit() and len(number) < 19 for number in numbers)
                write.posted_at = write.rung_at = -math.inf

    def has_posted(self) -> bool:
        return any(write.first_posted_at < math.inf for write in self.waiting())

    def give_up(self, cause: Error) -> None:
        for write in self.waiting():
            write.give_up(cause)

    def decide(self, frames: Sequence[Frame]) -> None:
        """Give writes their decisions from these rounds, or note that the rounds hold none."""
        writes = self.waiting()
        for frame in frames:
            for write in writes:
                write.read(frame)

    async def read_decisions(self, through: Position) -> None:
        while exposed := [w for w in self.waiting() if w.seen and w.may_land and w.seen.round < through.round]:
            after, oldest = min(((w.seen.round, w) for w in exposed if w.seen), key=lambda pair: pair[0])
            cause: Error = HistoryGone("The log no longer has the history that it was proposed to.")
            try:
                async with aclosing(self._replica.rounds(after, min(through.round, oldest.exposed_through))) as batches:
                    async for frames in batches:
                        self.decide(frames)
            except HistoryGone as error:
                cause = error
            if oldest.seen and oldest.seen.round == after:
                oldest.give_up(cause)

    def ready(self, at: Position) -> list[Write]:
        """The writes that may be sent now, made valid for the round after `at`. Send them with no wait between."""
        for write in self.waiting():
            if error := write.lost_lease():
                write.withdraw(error)
            if write.stage is Stage.UNSENT and write.request:
                old_id = write.id
                write.prepare(at, partial(self._new_id, at, old_id))
                if write.id != old_id:
                    write.posted_at = write.rung_at = -math.inf
                if write.seen == at and not write.request.lineage:
                    write.request = replace(write.request, lineage=at.lineage)
                    write.is_lineage_guessed = self._replica.last_confirmed <= write.head_requests_before
        return [write for write in self.waiting() if write.seen == at]

    def _new_id(self, at: Position, dead_id: bytes) -> bytes:
        """Its window doubles, or a writer whose posts take longer than a window to arrive would never be heard."""
        least = self._env.tuning.window_rounds
        window = min(2 * len(window_of(dead_id)), _LONGEST_WINDOWS * least) if dead_id else least
        return new_id(at.round, window, self._env.random)

    def proposal(self, write: Write, at: Position) -> Proposal:
        return Proposal(write.id, at.round, at.chain, self._author, write.request)


class Exposure:
    """Marks writes as sent before the request leaves, so that no timeout or crash can find them unmarked."""

    def __init__(self, writes: Sequence[Write], through: int | None) -> None:
        """`through` is the last round that could decide them; None for the end of each one's window."""
        self._undoings = [write.note_sent(through or window_of(write.id)[-1]) for write in writes]

    def undo(self) -> None:
        """Only when it is certain that no byte was sent."""
        for undo in self._undoings:
            undo()
