"""Whether one state of the store descends from another, for a recovery, which has no `head` to say so."""

from collections.abc import Sequence

from bucketlog.checkout import Checkout
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.index import Lineage
from bucketlog.protocol.position import Position
from bucketlog.protocol.receipts import MARK_BYTES
from bucketlog.stored_log.trail import Stretch


class Ancestry:
    """The rounds that the local copy is known to have come through."""

    def __init__(self, checkout: Checkout) -> None:
        self._clock = checkout.clock
        self._set_aside: list[Stretch] = []
        self._begin(checkout)

    def start_again(self, checkout: Checkout) -> None:
        """The copy has been set aside, and the one in its place need not descend from it."""
        self._set_aside += self._stretches
        self._begin(checkout)

    def was_set_aside(self, at: Position) -> bool:
        return any(each.has(at.round, at.chain) for each in self._set_aside)

    def _begin(self, checkout: Checkout) -> None:
        self._stretches: list[Stretch] = []
        self._last: Position | None = None
        self._states: set[tuple[bytes, int, float]] = set()
        self._recoveries: list[tuple[Position, int]] = []  # each one's fork, and its own commit
        self.lineages: dict[bytes, Lineage] = {}  # oldest first
        self.is_contradicted = False  # some of those rounds have been seen with other contents
        self.add(checkout.position, checkout.local.recent_frames())

    def add(self, held: Position, frames: Sequence[Frame]) -> None:
        """The copy has come to `held`, and these were its last rounds."""
        for frame in frames:
            if self._last and frame.lineage != self._last.lineage and frame.follows(self._last):
                self.lineages.setdefault(frame.lineage, Lineage(frame.lineage, self._last, "rewind", frame.commit))
            self._note(frame.position(held.store_id))
        self._note(held)
        self._stretches.append(stretch_of(frames) if frames else Stretch.ending_at(held.round, [held.chain]))

    def add_forks(self, lineages: Sequence[Lineage]) -> None:
        """Notes the forks of the copy's ancestors. A recovery's chain does not lead back to its fork."""
        for fork in (lineage.fork for lineage in lineages if lineage.fork):
            self._states.add(_contents_at(fork))
            self._stretches.insert(0, Stretch.ending_at(fork.round, [fork.chain]))
        self._recoveries += [(each.fork, each.commit) for each in lineages if each.fork and each.cause == "recover"]

    def has_skipped(self, at: Position) -> bool:
        """Whether it has changes whose commit numbers one of those recoveries jumped over."""
        return any(
            fork.commit < at.commit < commit - 1 and at.digest != fork.digest for fork, commit in self._recoveries
        )

    def has_contents_of(self, at: Position) -> bool:
        return _contents_at(at) in self._states

    def _note(self, at: Position) -> None:
        self._states.add(_contents_at(at))
        if at.lineage not in self.lineages:
            self.lineages[at.lineage] = of_unknown_origin(at.lineage)
        self._last = at

    def has(self, round: int, chain: bytes) -> bool | None:
        """None if it does not know that round."""
        known = (each for each in reversed(self._stretches) if each.first_round <= round <= each.last_round)
        return next((each.has(round, chain) for each in known), None)

    def link(self, theirs: Stretch) -> bool:
        """False if they contradict it. Rounds that lead up to a known one are known too, so give the newest first."""
        for ours in self._stretches:
            if (last := min(ours.last_round, theirs.last_round)) >= max(ours.first_round, theirs.first_round):
                marks = theirs.marks[: (last + 1 - theirs.first_round) * MARK_BYTES]
                if not ours.has(last, marks[-MARK_BYTES:]):
                    return False
                if theirs.first_round < ours.first_round and self.has(ours.first_round - 1, b"") is None:
                    self._stretches.remove(ours)  # or each search would pass one for every segment
                    self._stretches.append(Stretch(theirs.first_round, marks).then(ours))
                    break
        return True

    def leading_to(self, at: Position) -> Stretch:
        """The known rounds up to that one, as far back as they have no gap."""
        found = Stretch.ending_at(at.round, [at.chain])
        for each in sorted(self._stretches, key=lambda each: -each.first_round):
            if each.has(found.first_round, found.marks):
                found = each.then(found)
        return found

    def is_later(self, at: Position, than: Position) -> bool:
        """If so, `than` does not descend from `at`: neither the log's size nor a true time ever goes back."""
        return at.log_bytes > than.log_bytes or self.is_dated_later(at, than)

    def is_dated_later(self, at: Position, than: Position) -> bool:
        return than.time < at.time == self._clock.credible(at.time)


def _contents_at(at: Position) -> tuple[bytes, int, float]:
    """All that a recovery's snapshot keeps of the position that it was made from."""
    return at.digest, at.log_bytes, at.time


def stretch_of(frames: Sequence[Frame]) -> Stretch:
    return Stretch.ending_at(frames[-1].round, [frames[0].previous, *(frame.chain for frame in frames)])


def of_unknown_origin(id: bytes) -> Lineage:
    """With no fork, it proves nothing about a checkout that is on an earlier one."""
    return Lineage(id, None, "init")
