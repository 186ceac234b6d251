"""A waiting writer's timetable: when to post, when to look for a verdict, and when the combiner is overdue. No I/O."""

import math
from collections.abc import Callable, Sequence
from random import Random
from typing import Final

from bucketlog.writer.policy import timing
from bucketlog.writer.policy.timing import ROUND_S, WINDOW_S
from bucketlog.writer.policy.vocabulary import Action, Facts, Look, Read, Send, Wait, WaitingWrite

_HEAD_START_S: Final = 0.4  # a writer may run this far ahead of a crowd's pace, so a short burst is not held back
_IGNORED_PATIENCES: Final = 8
_LAST_IN_LINE_S: Final = 1.5
_LATEST_FIRST_LOOK_S: Final = 0.6
_LOOKS_SHARE: Final = 0.2  # of the gap between advances on a full host, by which a crowd looks later
_PROMPT_S, _LATEST_S = 0.005, 0.1  # of a wake-up
_WAKES_A_LOOK, _WAKES_A_ROUND = 4, 12
_DEPUTYS_GAP_S: Final = ROUND_S / 2
_UNCOPIED_S: Final = 2 * ROUND_S  # of silence, after which a combiner may have died before it copied its last round
_CARRIERS_LOOKS_S: Final = 0.25  # for so long they serve those whose posts it carries, whom any verdict wakes
_CARRIED_S, _CARRIED_ROUNDS = 0.5, 4  # after both, a post that was left with a carrier is taken for lost
_LEAST_WINDOW_BYTES: Final = 64 << 10
_SMALL_BYTES: Final = 2 << 10


class Posting:
    def __init__(self, random: Random, lifetime_s: float) -> None:
        self._random = random
        self._lifetime_s = lifetime_s  # of a post, after which no combiner takes it
        self.rank = random.random()  # its place in line, among those who might take over
        self._window_bytes: float = 4 * _LEAST_WINDOW_BYTES  # of undecided writes that it may post
        self.is_deputy = False  # and then it is first in line, and watches `head` closely
        self.is_unfit = False  # it could not read the inbox lately, so it is last in line, behind far writers too
        self._paced_until = self._sent_at = self._checked_at = self._watched_at = -math.inf
        self._look_at = math.inf
        self._wake_at = math.inf
        self._late_s = 0.0  # its recent wake-ups. On an overloaded host, more requests would only delay the combiner
        self._in_vain_s = 0.0  # how long after its last posts a poll still found no verdict
        self._unanswered = -1, math.inf  # the round of the last post, and since when it has waited in that round
        self._unanswered_posts = 0
        self._was_all_sent = False  # in the last post, so that no earlier write waits for a look
        self._carried = 0  # neighbours' posts in its last, whose writers rely on its looks
        self._term = b"", -math.inf  # the combiner last seen, and since when

    def rest(self) -> None:
        self.rank, self._look_at = self._random.random(), math.inf

    def note_wake(self, now: float) -> None:
        """Call it after every wait, or the time of a rest or a request would pass for a late timer."""
        if now >= self._wake_at:
            self._late_s = min(_LATEST_S, max(0.75 * self._late_s, now - self._wake_at - _PROMPT_S))
        self._wake_at = math.inf

    def send(self, facts: Facts, now: float, only_new: bool = False) -> list[Action]:
        """Those never posted, or posted so long ago that the combiner may have missed them."""
        info = facts.known.combining
        gap_s = timing.post_gap_s(info.crowd, info.carried_percent, facts.pacing) * facts.slowdown
        if self._paced_until < now - gap_s - _HEAD_START_S:  # a writer that joins a crowd takes a random place in it
            self._paced_until = now + self.rank * max(0, gap_s - _HEAD_START_S)
        due = [write for write, send_at in self._timetable(facts) if send_at <= now + 1e-6]
        if only_new:
            due = [write for write in due if write.is_new]
        if not (due := due[: _count_fitting(due, facts.batch_bytes)]):
            return []
        if self._unanswered[0] != facts.known.round:
            self._unanswered, self._unanswered_posts = (facts.known.round, min(now, self._waited_from(facts))), 0
        is_blind = facts.giving_way_s > 0 and facts.known.confirmed_at < self._sent_at  # so the log may be moving
        self._unanswered_posts, self._carried = max(1, self._unanswered_posts + (not is_blind)), 0
        is_bulky = sum(write.size for write in due) > timing.BULKY_BYTES
        for write in due:
            if is_bulky and write.first_sent_at == math.inf:
                write.uploaded_at = math.inf
            write.sent_at, write.first_sent_at, write.sends = math.inf, min(write.first_sent_at, now), write.sends + 1
            write.left_in_round, write.may_be_at_mirror = None, info.hears_mirror
        self._sent_at, self._paced_until = now, max(now, self._paced_until) + gap_s
        # One that is ahead of the pace would only post again too soon, so it may as well look once, and late.
        first_look_s = timing.first_look_s(info, facts.pacing)
        if not timing.is_calm(info.crowd):  # looks that come too soon would slow an overloaded fleet further
            first_look_s = max(first_look_s, self._in_vain_s) + _LOOKS_SHARE * facts.advance_gap_s
        elif facts.distance_s >= timing.FAR_S and not facts.known.is_tight:
            first_look_s = 0.0  # the round before its own names the spare, so it must learn of that early
        self._in_vain_s *= 0.75
        look_at = max(now + first_look_s, min(now + timing.LOOKBACK_S, self._paced_until - _HEAD_START_S))
        self._was_all_sent = len(due) == len(facts.writes)
        self._look_at = look_at if self._was_all_sent else min(self._look_at, look_at)
        return [Send(due)]

    def note_left(self, writes: Sequence[WaitingWrite], round: int, now: float) -> None:
        for write in writes:
            write.sent_at, write.left_in_round = now, round
        self._look_at += _CARRIERS_LOOKS_S * self._was_all_sent

    def note_gathered(self, count: int) -> None:
        self._carried = count

    def watch(self, facts: Facts, now: float) -> list[Action]:
        """A look if one is due, as one is at the moment when the combiner may be overdue. Then a wait."""
        crowd, actions = facts.known.combining.crowd, list[Action]()
        if any(write.sends for write in facts.writes):
            self._in_vain_s = min(_LATEST_FIRST_LOOK_S, max(self._in_vain_s, facts.known.confirmed_at - self._sent_at))
        overdue_at = self._waited_from(facts) + self._patience_s(facts) + 0.002
        silent_s = facts.known.confirmed_at - self._waited_from(facts)
        is_still = timing.is_calm(crowd) and silent_s > timing.KEEP_ALIVE_S
        if self._checked_at < overdue_at <= now and facts.distance_s >= timing.FAR_S and is_still:
            self._checked_at = now
            return [Read(whole=True)]  # which its claim would need next, at the cost of another trip
        if self.is_deputy and now >= self._watched_at + _DEPUTYS_GAP_S:
            actions.append(Look(_DEPUTYS_GAP_S / 2, is_of_head=silent_s > ROUND_S))
            self._watched_at = now
        if now >= self._look_at or self._checked_at < overdue_at <= now:
            haste = 1.0 if facts.advance_gap_s or facts.slowdown > 1 else timing.carriers_haste(self._carried)
            least_gap_s = timing.uncounted_gap_s(facts.known.combining, now - self._sent_at)
            shared_s = max(least_gap_s / 2, timing.shared_look_s(crowd, facts.pacing) / haste)
            max_age_s = shared_s if now >= self._look_at else now - overdue_at
            is_late = timing.is_calm(crowd) and silent_s > _UNCOPIED_S and facts.distance_s < timing.FAR_S
            actions.append(Look(max_age_s, is_of_head=is_late))
            self._checked_at = self._checked_at if now >= self._look_at else now
            gap_s = max(least_gap_s, timing.look_gap_s(crowd, now - self._sent_at, facts.distance_s, facts.pacing))
            gap_s *= max(1, facts.slowdown / 2.5) / haste
            gap_s += 0 if timing.is_calm(crowd) else _LOOKS_SHARE * facts.advance_gap_s / 2
            self._look_at = now + max(gap_s, _WAKES_A_LOOK * self._overload_s(facts)) * self._random.uniform(0.85, 1.15)
        if self._look_at == math.inf and any(write.sends for write in facts.writes):
            self._look_at = now + ROUND_S
        watch_at = self._watched_at + _DEPUTYS_GAP_S if self.is_deputy else math.inf
        send_at = min([watch_at, *(send_at for _, send_at in self._timetable(facts))])
        wake_at = min(self._look_at, send_at, overdue_at if overdue_at > now else math.inf)
        self._wake_at = max(now, wake_at)
        return [*actions, Wait(wake_at)]

    def is_let_down(self, facts: Facts, now: float) -> bool:
        """Whether the combiner has been silent for too long, or goes on making rounds without these writes."""
        info, patience_s = facts.known.combining, self._patience_s(facts)
        if info.combiner != self._term[0]:
            self._term = info.combiner, now
        # Each gets a full term: otherwise a crowd that was kept waiting deposes every successor before it can read.
        since = facts.known.confirmed_at - _IGNORED_PATIENCES * patience_s - 10 * timing.turnaround_s(info.crowd)
        is_ignored = self._term[1] < since and any(
            not write.follows and max(write.first_sent_at, write.uploaded_at) < since for write in facts.writes
        )
        return is_ignored or facts.known.confirmed_at - self._waited_from(facts) > patience_s

    def note_upload(self, size: int, seconds: float) -> None:
        """A bulky post took that much longer than a round trip."""
        self._window_bytes = max(_LEAST_WINDOW_BYTES, size * WINDOW_S / max(seconds, WINDOW_S / 64))

    def _timetable(self, facts: Facts) -> list[tuple[WaitingWrite, float]]:
        """With those posted before the crowd grew or the link slowed, which may have to be withdrawn."""
        most, fit = timing.most_posted(facts.known.combining.crowd), _count_fitting(facts.writes, self._window_bytes)
        small = [write for write in facts.writes[fit:most] if write.size < _SMALL_BYTES and not write.follows]
        passing = set(small[: _count_fitting(small, _LEAST_WINDOW_BYTES)])  # one line's burst holds up no other line
        send_at = self._schedule(facts)
        return [
            (write, send_at(write))
            for place, write in enumerate(facts.writes)
            if write.first_sent_at < math.inf
            or (place < most and (place < fit or write in passing or _may_pass(write)))
        ]

    def _schedule(self, facts: Facts) -> Callable[[WaitingWrite], float]:
        """Gives when each write is next due. There may be thousands, so what they share is worked out once."""
        info, round = facts.known.combining, facts.known.round
        usual_s = max(timing.resend_s(info, facts.distance_s, facts.latency_s), facts.answer_s)
        late_s = _WAKES_A_ROUND * self._overload_s(facts) + facts.giving_way_s
        # While the log stands still, more posts would only crowd out the swap that they wait for.
        posts = self._unanswered_posts if self._unanswered[0] == round else 0
        withdrawal_at = max(self._paced_until - _HEAD_START_S, self._sent_at + ROUND_S / 4)
        post_at = max(withdrawal_at, self._sent_at + ROUND_S / 4 * 3 ** min(4, max(0, posts - 1)))
        # Racers hear only the last ring, and a far writer spends whole trips between its chances to ring.
        is_passed_by = facts.distance_s >= timing.FAR_S and not (info.combiner or info.guest or info.crowd or posts)

        def send_at(write: WaitingWrite) -> float:
            if not write.sends:
                return withdrawal_at if write.is_withdrawn else post_at
            if facts.giving_way_s and facts.known.confirmed_at < write.sent_at < math.inf:
                return math.inf  # its looks are being refused, which is no sign that the post was missed
            if (write.may_be_at_mirror and not info.hears_mirror) or (is_passed_by and write.size < _SMALL_BYTES):
                return max(post_at, write.sent_at)
            is_lost = write.left_in_round is not None and round >= write.left_in_round + _CARRIED_ROUNDS
            resend_s = _CARRIED_S if is_lost else usual_s * min(write.sends, 4)
            return max(post_at, write.sent_at + min(resend_s + late_s, self._lifetime_s))

        return send_at

    def _overload_s(self, facts: Facts) -> float:
        """Its lateness, unless a round since its post shows that few are writing. They overload nothing."""
        are_few = timing.is_calm(facts.known.combining.crowd) and facts.known.round > self._unanswered[0]
        return 0.0 if are_few else self._late_s

    def _waited_from(self, facts: Facts) -> float:
        """Since when the combiner has had a reason to make a round."""
        known, (round, since) = facts.known, self._unanswered
        if not timing.is_calm(known.combining.crowd):
            return known.advanced_at
        # Of a line, it can decide nothing until it has the first.
        uploads = [write.uploaded_at for write in facts.writes if write.sends and not write.follows]
        if round == known.round:
            return max(since, min(uploads, default=since))
        return max(known.advanced_at, min(uploads, default=math.inf))

    def _patience_s(self, facts: Facts) -> float:
        known = facts.known
        more_s = _WAKES_A_ROUND * self._late_s + _LAST_IN_LINE_S * self.is_unfit
        more_s += facts.giving_way_s * (1 + 2 * self.rank * (not self.is_deputy))  # a successor would be refused too
        return more_s + timing.patience_s(
            known.combining,
            None if self.is_deputy else self.rank,
            facts.distance_s,
            facts.latency_s,
        )


def _count_fitting(writes: Sequence[WaitingWrite], room: float) -> int:
    """Through the one that fills so many bytes."""
    for count, write in enumerate(writes, 1):
        if (room := room - write.size) <= 0:
            return count
    return len(writes)


def _may_pass(write: WaitingWrite) -> bool:
    """A cancellation, a lease or a transaction with right of way, for which those ahead may even be held back."""
    return not write.size or (write.size < _SMALL_BYTES and write.is_urgent)
