"""This process's undecided writes. Once one may have been sent, only the log can say how it ended."""

import asyncio
import math
from collections.abc import Sequence
from contextlib import aclosing
from typing import Protocol

from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.errors import Error, HistoryGone, LeaseLost, OutcomeUnknown
from bucketlog.log.replica import Replica
from bucketlog.protocol.frames import Decision, Frame
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Proposal, Request, new_id, window_of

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


class Write:
    def __init__(self, request: Request | None, fences: Sequence[Fence], head_requests_before: int) -> None:
        self.request = request  # None once it is being withdrawn
        self.fences = fences
        self.head_requests_before = head_requests_before
        self.result: asyncio.Future[Decision] = asyncio.get_running_loop().create_future()
        self.id = b""
        self.seen: Position | None = None  # the log holds no decision on `id` up to here
        self.exposed_through = 0  # the last round in which something already sent could be decided
        self.withdrawn_for: Error | None = None
        self.is_lineage_guessed = False  # taken from a head that was last confirmed before the write began
        self.posted_at = -math.inf
        self.first_posted_at = math.inf

    @property
    def may_land(self) -> bool:
        return self.seen is not None and self.seen.round < self.exposed_through

    def lost_lease(self) -> LeaseLost | None:
        try:
            for fence in self.fences:
                fence.check()
        except LeaseLost as error:
            return error
        return None

    def withdraw(self, reason: Error) -> None:
        """End with `reason` if nothing can land. Otherwise race a cancellation against what was sent."""
        if self.withdrawn_for is None and not self.result.done():
            self.request, self.withdrawn_for, self.posted_at = None, reason, -math.inf
            if not self.may_land:
                self.result.set_exception(reason)

    def give_up(self, cause: Error) -> None:
        if not self.result.done():
            self.result.set_exception(in_doubt(self.id, cause) if self.may_land else self.withdrawn_for or cause)


def in_doubt(write_id: bytes, cause: Error) -> OutcomeUnknown:
    id = write_id.hex()
    return OutcomeUnknown(f"The write may or may not be saved; `bucketlog outcome {id}` settles it. {cause}", id)


class PendingWrites:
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

    def give_up(self, cause: Error) -> None:
        for write in self.waiting():
            write.give_up(cause)

    def decide(self, frames: Sequence[Frame]) -> None:
        """Give writes their decisions from these rounds, or note that the rounds hold none."""
        for frame in frames:
            position = frame.position(self._replica.store_id)
            for write in self.waiting():
                if write.seen and write.may_land and frame.follows(write.seen):
                    if decision := frame.decision_on(write.id):
                        write.result.set_result(decision)
                    else:
                        write.seen = position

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
            if write.may_land:
                continue
            if write.withdrawn_for:
                write.give_up(write.withdrawn_for)
            elif write.request and (write.seen is None or write.seen.round <= at.round):
                if not write.id or at.round + 1 not in window_of(write.id):  # the old id is proven dead
                    write.id = new_id(at.round, self._window_after(write.id), self._env.random)
                    write.posted_at = -math.inf
                write.seen = at
                if not write.request.lineage:
                    write.request = replace(write.request, lineage=at.lineage)
                    write.is_lineage_guessed = self._replica.last_confirmed <= write.head_requests_before
        return [write for write in self.waiting() if write.seen == at]

    def _window_after(self, dead_id: bytes) -> int:
        """It doubles, or a writer whose posts take longer than a window to arrive would never be heard."""
        least = self._env.tuning.window_rounds
        return min(2 * len(window_of(dead_id)), _LONGEST_WINDOWS * least) if dead_id else least

    def proposal(self, write: Write, at: Position) -> Proposal:
        return Proposal(write.id, at.round, at.chain, self._author, write.request)


class Exposure:
    """Marks writes as sent before the request leaves, so that no timeout or crash can find them unmarked."""

    def __init__(self, writes: Sequence[Write], through: int | None) -> None:
        """`through` is the last round that could decide them; None for the end of each one's window."""
        self._before = [(write, write.exposed_through) for write in writes]
        for write in writes:
            write.exposed_through = max(write.exposed_through, through or window_of(write.id)[-1])

    def undo(self) -> None:
        """Only when it is certain that no byte was sent."""
        for write, exposed_through in self._before:
            write.exposed_through = exposed_through
