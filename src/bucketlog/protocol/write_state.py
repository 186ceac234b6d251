"""One write's life, from its call to one of three endings: decided, refused or unknown. There is no I/O here.

Promise 1 says that a write is reported as saved only if it is in the log, and as refused only if it never will be.
The argument has four steps.

1. A write is proposed under an id. The log decides an id at most once, and only within the id's window of rounds.
2. Before any byte leaves, `note_sent` records the last round that those bytes could be decided in. A swap of `head`
   can make only the next round. A post can be decided until the window ends.
3. No reply ends the doubt, since a PUT that timed out may still land and a 412 may follow our own success. Only the
   log does. `read` takes it round by round, each chained to the last, until one holds the decision or that last
   round has passed without it. A new id is drawn only then, so at most one id of a write is ever alive.
   Only a confirmed round counts, since any other may be the rival of one that holds the write.
4. A write that must end while in doubt proposes to cancel its id, and whichever is decided first stands. If the log
   cannot be read in time either, the write ends unknown.
"""

import enum
from collections.abc import Callable
from typing import Final

from bucketlog.errors import Error, OutcomeUnknown
from bucketlog.protocol.frames import Decision, Frame, Verdict
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import window_of


class Stage(enum.IntEnum):  # a plain `Enum` is hashed in Python, several times for each write
    UNSENT = enum.auto()  # nothing can land: it was never sent, or the log has passed all that was
    IN_DOUBT = enum.auto()  # something that was sent may land
    WITHDRAWING = enum.auto()  # the same, and a cancellation is racing it
    DECIDED = enum.auto()
    REFUSED = enum.auto()  # it ended with no decision, and never will have one
    UNKNOWN = enum.auto()


class _Event(enum.IntEnum):
    SENT = enum.auto()
    PROVEN_DEAD = enum.auto()
    DECISION = enum.auto()
    WITHDRAWN = enum.auto()
    GIVEN_UP = enum.auto()


# An event that is not listed for a stage leaves it as it is. The three endings have none.
_TRANSITIONS: Final = {
    Stage.UNSENT: {
        _Event.SENT: Stage.IN_DOUBT,
        _Event.DECISION: Stage.DECIDED,
        _Event.WITHDRAWN: Stage.REFUSED,
        _Event.GIVEN_UP: Stage.REFUSED,
    },
    Stage.IN_DOUBT: {
        _Event.PROVEN_DEAD: Stage.UNSENT,
        _Event.DECISION: Stage.DECIDED,
        _Event.WITHDRAWN: Stage.WITHDRAWING,
        _Event.GIVEN_UP: Stage.UNKNOWN,
    },
    Stage.WITHDRAWING: {
        _Event.PROVEN_DEAD: Stage.REFUSED,
        _Event.DECISION: Stage.DECIDED,
        _Event.GIVEN_UP: Stage.UNKNOWN,
    },
}


class WriteState:
    """What is known of one write. Ordinary commits and resets both keep theirs here."""

    def __init__(self) -> None:
        self.stage = Stage.UNSENT
        self.id = b""
        self.cancelled_id = b""  # by another write, perhaps in a round that this one never reads
        self.is_internal = False  # it is none of the caller's writes, so no error names it
        self.has_prefixes = False
        self.seen: Position | None = None  # the log holds no decision on `id` up to here
        self._confirmed_round = 0  # the last of those rounds that is known to be confirmed
        self._exposures: list[int] = []  # for each request that may have been sent, the last round that it could reach
        self.decision: Decision | None = None
        self.error: Error | None = None  # why it was withdrawn or given up
        self.witness: Callable[[bytes], bool] | None = None  # must accept an id before anything is sent under it
        self.note_id: Callable[[bytes], None] | None = None  # nothing is sent under an id for which it raises
        self.check: Callable[[], None] | None = None  # once it raises, the write is withdrawn when nothing can land

    @staticmethod
    def sent_as(id: bytes) -> "WriteState":
        """One that somebody else may have sent under that id."""
        write = WriteState()
        write.id = id
        write.note_sent(window_of(id)[-1])
        return write

    @property
    def may_land(self) -> bool:
        """Whether it is waiting for the log to tell."""
        return self.stage is Stage.IN_DOUBT or self.stage is Stage.WITHDRAWING

    @property
    def may_be_saved(self) -> bool:
        if self.decision:
            return self.decision.verdict <= Verdict.EDITED
        return self.may_land or self.stage is Stage.UNKNOWN

    @property
    def exposed_through(self) -> int:
        """The last round in which something already sent could be decided."""
        return max(self._exposures, default=0)

    @property
    def seems_dead(self) -> bool:
        """Whether nothing of it can land, if the round at `seen` is confirmed."""
        return self.may_land and self.seen is not None and self.seen.round >= self.exposed_through

    @property
    def has_ended(self) -> bool:
        return self.stage not in _TRANSITIONS

    def prepare(self, at: Position, new_id: Callable[[], bytes]) -> None:
        """Make an unsent write valid for the round after `at`."""
        if self.stage is Stage.UNSENT and (self.seen is None or self.seen.round <= at.round):
            self.seen = at
            try:
                if self.id in (b"", self.cancelled_id) or at.round + 1 not in window_of(self.id):
                    self.id = new_id()
                    if self.note_id:
                        self.note_id(self.id)
                if self.check:
                    self.check()
            except Error as error:
                return self.withdraw(error)
            if self.witness and not self.witness(self.id):
                self.withdraw(Error("Its caller has gone, so nothing was written."))

    def note_sent(self, through: int) -> Callable[[], None]:
        """Call it before the request leaves. Call what it gives only if it is certain that no byte did."""
        through *= self.stage is not Stage.WITHDRAWING  # a cancellation that lands late changes nothing
        self._exposures.append(through)
        self._on(_Event.SENT)

        def undo() -> None:
            self._exposures.remove(through)
            self._note_if_dead()

        return undo

    def read(self, frame: Frame) -> None:
        """Take in a confirmed round of the log. Any but the one that follows `seen` says nothing."""
        if self.may_land and self.seen and frame.follows(self.seen):
            if decision := frame.decision_on(self.id, self.has_prefixes):
                self.decide(decision)
            else:
                self.seen = frame.position(self.seen.store_id)
                self.note_confirmed(frame.round)

    def read_unconfirmed(self, frame: Frame) -> None:
        """It proves nothing, but lets the write be sent again under the same id."""
        if self.may_land and self.seen and frame.follows(self.seen) and not frame.decision_on(self.id, False):
            self.seen = frame.position(self.seen.store_id)

    def note_confirmed(self, round: int) -> None:
        """For a round that it has read."""
        self._confirmed_round = round
        self._note_if_dead()

    def decide(self, decision: Decision | None) -> None:
        """None if the log shows that its id never was decided, and never can be."""
        if not self.has_ended:
            self.decision = decision
            self._on(_Event.DECISION if decision else _Event.PROVEN_DEAD)

    def withdraw(self, reason: Error) -> None:
        """End with `reason` if nothing can land, and otherwise race a cancellation against what was sent."""
        if not self.has_ended:
            self.error = self.error or reason
            self._on(_Event.WITHDRAWN)

    def give_up(self, cause: Error) -> None:
        if not self.has_ended:
            self.error = in_doubt(self.id, cause) if self.may_land else cause
            self._on(_Event.GIVEN_UP)

    def _note_if_dead(self) -> None:
        if self.seen and self._confirmed_round >= self.exposed_through:
            self._on(_Event.PROVEN_DEAD)

    def _on(self, event: _Event) -> None:
        if stage := _TRANSITIONS.get(self.stage, {}).get(event):
            self.stage = stage
            self._entered()

    def _entered(self) -> None:
        """For a subclass that acts on each change of stage."""


def in_doubt(write_id: bytes, cause: Error) -> OutcomeUnknown:
    id = write_id.hex()
    doubt = OutcomeUnknown(f"The write may or may not be saved; `bucketlog outcome {id}` settles it. {cause}", id)
    doubt.__cause__ = cause
    return doubt
