"""How a writer gets by while its link cannot carry the log: it posts at a fresh position, and asks for answers. No I/O.

Its polls go on meanwhile, and whichever brings a verdict first ends the write.
"""

import math
from collections import deque
from collections.abc import Sequence
from typing import Final, NamedTuple

from bucketlog.protocol.head import HeadHeader
from bucketlog.replica.state import Known
from bucketlog.tuning import Tuning
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.vocabulary import Action, Ask, Facts, Peek, WaitingWrite

_PEEK_GAP_S: Final = 1.0
_ASK_GAP_S: Final = 0.2
_SCARCE_FIRST_ASK_S: Final = 3 * (timing.ROUND_S + timing.SPARE_S)  # so that most answers are there
_LASTING_S: Final = 5.0  # one quick poll does not show that the link has room
_POLL_REQUESTS: Final = 3  # if the origin has moved
_LONGEST_LINK_S: Final = 0.25  # any more of a distance is the bucket's slowness


def is_fresh_for_post(asked_s_ago: float, trip_s: float) -> bool:
    return asked_s_ago < timing.FRESH_FOR_POST_S + trip_s


def _ask_gap_s(facts: Facts, waited_s: float) -> float:
    """Where reads are scarce it grows quickly, since a peak's writers do not yet know that they are many."""
    return max(_ASK_GAP_S, waited_s / (2 if facts.known.is_tight else 5))


def _first_ask_s(facts: Facts) -> float:
    if facts.known.is_tight:
        return timing.first_look_s(facts.known.combining, timing.SCARCE_PACING) + _SCARCE_FIRST_ASK_S
    return timing.first_look_s(facts.known.combining) + 1.5 * timing.SPARE_S + _ASK_GAP_S


def answer_s(facts: Facts) -> float:
    """Until its second ask is answered. A post that was sent again any sooner would as a rule be a waste."""
    return (first_s := _first_ask_s(facts)) + _ask_gap_s(facts, first_s) + timing.ROUND_S


class _Question(NamedTuple):
    """One post that wants an answer."""

    writes: Sequence[WaitingWrite]
    sent_at: float
    ask_at: float


class Lag:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._front = Known()  # of `head`, which the copy may not have reached
        self._peeked_at = -math.inf
        self._trips_s = deque[float](maxlen=3)  # of small requests
        self._outrun_at = -math.inf
        self._questions: list[_Question] = []

    def note_trip(self, seconds: float) -> None:
        self._trips_s.append(seconds)

    @property
    def _trip_s(self) -> float:
        """A full link drops packets, so one slow reply says little."""
        return min(self._trips_s, default=0.0)

    def peek_ended(self, header: HeadHeader, sent_at: float, now: float) -> None:
        if sent_at > self._front.confirmed_at:
            self._front = Known(header, advanced_at=now, confirmed_at=sent_at)

    def unasked(self, facts: Facts) -> list[WaitingWrite]:
        """Those that were posted before the copy fell behind."""
        asked = {write for question in self._questions for write in question.writes}
        return [write for write in facts.writes if write.sends and write not in asked]

    def note_post(self, writes: Sequence[WaitingWrite], facts: Facts, now: float) -> None:
        self._keep(set(facts.writes).difference(writes))
        self._questions.append(_Question(writes, now, now + _first_ask_s(facts)))

    def ahead(self, facts: Facts, now: float) -> Facts | None:
        """The facts as if the copy had kept up. None if it has, or nothing fresh is known of the log."""
        if not self._is_outrun(facts, now):
            return None
        known = self._newest(facts.known)
        is_fresh = is_fresh_for_post(now - known.confirmed_at, self._trip_s)
        return facts._replace(known=known, latency_s=self._trip_s) if is_fresh else None

    def awaits_peek(self, facts: Facts, now: float) -> bool:
        """A long download ends at an old position. A post made there may be dead, and only the log could show that."""
        is_old = not is_fresh_for_post(now - facts.known.confirmed_at, facts.distance_s)
        return is_old and self.was_outrun(now) and not any(write.is_large for write in facts.writes)

    def requests(self, facts: Facts, now: float) -> list[Action]:
        """Those that are due. None of them is waited for."""
        if self._is_outrun(facts, now) and now >= max(self._peeked_at, facts.known.confirmed_at) + _PEEK_GAP_S:
            self._peeked_at = now
            return [Peek(), *self.asks(facts, now)]
        return self.asks(facts, now)

    def asks(self, facts: Facts, now: float) -> list[Action]:
        actions: list[Action] = []
        if self._questions:
            self._keep(set(facts.writes))
        for number, (writes, sent_at, ask_at) in enumerate(self._questions):
            if ask_at <= now + 1e-6:
                self._questions[number] = _Question(writes, sent_at, now + _ask_gap_s(facts, now - sent_at))
                actions.append(Ask(writes[0]))
        return actions

    @property
    def ask_at(self) -> float:
        return min((question.ask_at for question in self._questions), default=math.inf)

    def was_outrun(self, now: float) -> bool:
        return now <= self._outrun_at + _LASTING_S

    def _keep(self, wanted: set[WaitingWrite]) -> None:
        kept = (each._replace(writes=[w for w in each.writes if w in wanted]) for each in self._questions)
        self._questions = [question for question in kept if question.writes]

    def _is_outrun(self, facts: Facts, now: float) -> bool:
        """A slow bucket or a starved host delays small requests too, and then answers would only add to the load.

        A process first catches up once, which shows that its copy is of this log. A large write needs a current copy.
        """
        trip_s = max(self._trip_s, facts.distance_s)
        usual_s = max(trip_s + self._tuning.lag_s, _POLL_REQUESTS * (trip_s - min(facts.distance_s, _LONGEST_LINK_S)))
        if min(facts.download_s, now - facts.known.confirmed_at) > usual_s:
            self._outrun_at = now
        if not facts.download_s or now > self._outrun_at + _LASTING_S:
            return False
        is_sound = facts.known.confirmed_by > 0 and not facts.is_outdated
        return is_sound and bool(facts.writes) and not any(write.is_large for write in facts.writes)

    def _newest(self, known: Known) -> Known:
        """What was planned on this copy must not be passed off as made under a later lineage."""
        front, header = self._front.header, known.header
        is_same_log = front and header and front.position.lineage == header.position.lineage
        return self._front if is_same_log and self._front.round > known.round else known
