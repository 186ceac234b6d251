"""How a process gets its writes into the log. There is no I/O and no clock here: facts go in, and actions come out.

Safety rests on the swap of `head` and on `protocol/write_state.py`, and never on this file. It only decides who swaps,
so that nobody's progress depends on winning a race. There are three ways to a turn:

- While `head` names no combiner, a writer **races**: it swaps `head` itself. If it loses it also posts and rings, and
  since racers listen for the bell, the winner takes its write along, and becomes the combiner.
- While `head` names one, a writer **posts**, and looks for its verdict, by the timetable in `posting.py`.
- If that combiner is silent for too long, ignores it or is clearly further away, the writer **claims** the role.
  A crowd's combiner names a **deputy**, who reads the posts too and claims first, with a round that decides them all.

A write that is too large to post asks in its post for a round of its own, and is then the **guest**.
A writer whose copy cannot keep up with the log only posts, by the rules in `lag.py`.
`_state_for` has every transition, and tests/transcripts/writer has a story for each.
"""

import enum
import math
from collections.abc import Sequence
from random import Random
from typing import Final, cast

from msgspec.structs import replace

from bucketlog.protocol.head import CombinerInfo
from bucketlog.protocol.polling import is_tight
from bucketlog.replica.failures import outage_pause_s
from bucketlog.replica.state import Known
from bucketlog.tuning import Tuning
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.lag import Lag, answer_s, is_fresh_for_post
from bucketlog.writer.policy.posting import Posting
from bucketlog.writer.policy.term import Term, with_guest
from bucketlog.writer.policy.timing import FAR_S, FRESH_FOR_POST_S, ROUND_S, is_calm
from bucketlog.writer.policy.vocabulary import (
    Action,
    Facts,
    InboxMode,
    Look,
    Read,
    RequestResult,
    Send,
    Swap,
    Wait,
    WaitingWrite,
)

_FRESH_S: Final = 0.05  # a head heard of this lately is swapped without being read again,
_FOLLOWED_FRESH_S: Final = 1.0  # or this lately, by a process that polls, unless a read might refuse a write for free
_BUSY_S: Final = 3.0  # a log whose last round is younger may be keeping someone out. Dates are known to a second
_EAGER_CHALLENGERS: Final = 8  # of those who are nearer than the combiner
_READ_FIRST_S: Final = 0.3  # the longest that a near writer's swap waits for the inbox
_SLOW_LINK_S: Final = 0.3  # from further, a winner that only read the bell would keep others waiting for too long
_LASTING_S: Final = 10.0  # a process that has followed the log for so long is no script with one write
_LONGEST_RUN: Final = 32  # of a racer's rounds without a read
_LONGEST_DEAF_RUN_S: Final = 1.0  # then it gives way, for long enough that a waiting writer takes over
_GIVING_WAY_S, _UNFIT_S = 2.0, 60.0
_STALLED_FETCH_S, _FETCH_TRIPS = 0.5, 4
_BRIEF_REST_S: Final = 0.3  # the longest after failures, while an outage is young
_NARROW_LOOK_S, _SCARCE_NARROW_LOOK_S = 1.0, 2.0  # the second is beyond the pace, and keeps a header fresh for a post
_LARGE_FLEETS_PATIENCE_S: Final = 8.0
_THROTTLED_S: Final = 0.3
_DEPUTY_INSISTS_S: Final = 3.0  # with no answer for so long it is an outage, which more tries would not end
_HELD_BACK_S: Final = 0.1  # a claim of the right of way ends with no signal


class State(enum.Enum):
    IDLE = enum.auto()
    RACING = enum.auto()
    POSTING = enum.auto()
    CLAIMING = enum.auto()
    COMBINING = enum.auto()
    YIELDING = enum.auto()  # it is the combiner, and has given a guest the next round
    GUEST = enum.auto()


_INBOX_MODES: Final = {
    State.IDLE: [InboxMode.OFF],
    State.RACING: [],  # it reads the bell beside each request
    State.POSTING: [InboxMode.OFF],
    State.CLAIMING: [InboxMode.LIST_ONCE],
    State.COMBINING: [InboxMode.SERVE],
    State.YIELDING: [InboxMode.SERVE],
    State.GUEST: [InboxMode.OFF],
}


class Machine:
    def __init__(self, tuning: Tuning, random: Random, now: float) -> None:
        self._tuning = tuning
        self._random = random
        self.id = random.randbytes(8)
        self.state, self._entered_at = State.IDLE, now
        self.following_since = math.inf  # a process that follows the log is likely to be there for the next ring
        self.leave_at = math.inf
        self._posting = Posting(random, tuning.proposal_lifetime_s)
        self.lag = Lag(tuning)
        self._term: Term | None = None
        self._must_read = False  # before the next swap
        self._heard_at = self._swapped_at = -math.inf  # when its last read or swap of `head` worked, and its last swap
        self._failures = self._losses = 0  # in a row
        self._lost_last_swap = False  # even if that was for an earlier write
        self._failing_since = self._neglecting_since = math.inf
        self._rest_until = self._reread_at = self._held_until = self._gave_way_at = -math.inf

    @property
    def has_lost(self) -> bool:
        return self._losses > 0

    @property
    def rank(self) -> float:
        """Its place in a crowd, from 0 to 1."""
        return self._posting.rank

    def is_awaited(self, facts: Facts, now: float) -> bool:
        """Whether the log's next round depends on it, or would if the combiner died."""
        is_deputy = self._posting.is_deputy and self.state is not State.IDLE
        is_deputy &= now < facts.known.confirmed_at + _DEPUTY_INSISTS_S
        return is_deputy or self.state in (State.COMBINING, State.YIELDING, State.GUEST)

    def is_staying(self, now: float) -> bool:
        """Whether it is fit to stand by for the role."""
        return self.following_since <= now and self.leave_at == math.inf and not self._is_unfit(now)

    def _is_unfit(self, now: float) -> bool:
        return now <= self._gave_way_at + _UNFIT_S

    # Events

    def read_ended(self, succeeded: bool, now: float) -> None:
        if succeeded:
            self._must_read, self._heard_at = False, now
        else:
            self._note_failure(now)

    def swap_ended(self, ending: RequestResult, now: float) -> None:
        if ending is RequestResult.HELD_BACK:
            self._held_until = now + _HELD_BACK_S
        elif ending is RequestResult.DONE:
            self._heard_at, self._swapped_at, self._losses, self._lost_last_swap = now, now, 0, False
            self._note_success()
            if self._term:
                self._term.note_round(now)
        else:
            self._must_read, self._losses = True, self._losses + (ending is not RequestResult.FAILED)
            self._lost_last_swap |= ending is RequestResult.LOST
            rank = self._posting.rank = self._random.random()
            self._reread_at = now + 1.5 * ROUND_S * rank * (
                ending is RequestResult.LOST
            )  # so that most see who has won
            if ending in (RequestResult.CONTENDED, RequestResult.FAILED):
                self._note_failure(now)

    def send_ended(
        self,
        writes: Sequence[WaitingWrite],
        ending: RequestResult,
        now: float,
        upload_s: float = 0,
        giving_way_s: float = 0,
    ) -> None:
        """A bulky post's verdict must come down the link that it went up, so it is given that time again."""
        for write in writes:
            write.sent_at = now + upload_s if ending is RequestResult.DONE and write.sends else -math.inf
            if write.uploaded_at == math.inf:
                write.uploaded_at = now if ending is RequestResult.DONE else -math.inf
        if ending is not RequestResult.DONE:
            self._note_failure(now)
            if (
                ending is RequestResult.CONTENDED and not self._term
            ):  # by a crowd, which a swap must get through to announce
                pause_s = max(_THROTTLED_S * min(3, self._failures), 4 / 3 * giving_way_s)
                self._rest_until = now + pause_s * self._random.uniform(0.5, 1)
        elif self.state is State.POSTING:
            self._note_success()

    def note_upload(self, size: int, seconds: float) -> None:
        self._posting.note_upload(size, seconds)

    def post_left(self, writes: Sequence[WaitingWrite], round: int, now: float) -> None:
        self._posting.note_left(writes, round, now)

    def posts_gathered(self, count: int) -> None:
        self._posting.note_gathered(count)

    def note_wake(self, now: float) -> None:
        """Call it as a `Wait` ends, or the time taken to confirm a round would pass for a late timer."""
        self._posting.note_wake(now)

    def hurry(self) -> None:
        """Little time is left to land a cancellation."""
        self._rest_until = -math.inf

    def abdicate(self) -> None:
        """Leave the role without a swap. Waiting writers will take it over."""
        self.id, self._failing_since = self._random.randbytes(8), math.inf

    def _note_success(self) -> None:
        self._failures, self._failing_since = 0, math.inf

    def _note_failure(self, now: float) -> None:
        """The first failure is tried again at once, since one request in a hundred fails by itself."""
        self._failures, self._failing_since = self._failures + 1, min(self._failing_since, now)
        longest_s = min(2.0, _BRIEF_REST_S + outage_pause_s(now - self._failing_since))
        pause_s = min(0.1 if self._term else longest_s, 0.02 * (2.0 ** min(self._failures - 1, 20) - 1))
        self._rest_until = now + pause_s * self._random.uniform(0.5, 1)

    # Transitions

    def step(self, facts: Facts, now: float) -> list[Action]:
        """Once it is idle, there is nothing to do until the next write."""
        self._posting.note_wake(now)
        if now < (held_until := self._held_until):
            self._held_until = -math.inf  # so that any news ends the wait
            return [Wait(held_until)]
        self._give_way_if_unfit(facts, now)
        self._posting.is_deputy = facts.known.combining.deputy == self.id and self.is_staying(now)
        self._posting.is_unfit = self._is_unfit(now)
        ahead = self.ahead(facts, now)
        if (state := State.POSTING if ahead else self._state_for(facts, now)) is not self.state:
            self._enter(state, facts, now)
        actions = self._post_ahead(ahead, now) if ahead and now >= self._rest_until else self._act(facts, now)
        stands_by = self._posting.is_deputy and not ahead and state in (State.POSTING, State.CLAIMING)
        modes = [InboxMode.STAND_BY] if stands_by else _INBOX_MODES[state]
        if actions and isinstance(wait := actions[-1], Wait):
            return [*modes, *actions[:-1], *self.lag.requests(facts, now), Wait(min(*wait, self.lag.ask_at))]
        return [*modes, *self.lag.requests(facts, now), *actions]

    def post_meanwhile(self, facts: Facts, now: float) -> Sequence[WaitingWrite] | None:
        """The new writes to post while earlier ones' round is being confirmed. None if they must wait for a step."""
        info, is_fresh = facts.known.combining, now - facts.known.confirmed_at <= FRESH_FOR_POST_S
        is_served = self.state is State.POSTING and info.combiner not in (b"", self.id) and not info.guest
        if is_served and is_fresh and not (facts.is_outdated or self._must_read or now < self._rest_until):
            return [
                write for post in self._posting.send(facts, now, only_new=True) for write in cast(Send, post).writes
            ]
        return None

    def step_narrowly(self, facts: Facts, now: float) -> list[Action] | None:
        """By the rules in `narrow_writes.py`, with the facts of its sections. None once it must read the whole log."""
        self._posting.note_wake(now)
        self._posting.is_deputy = False
        if (state := State.POSTING if facts.writes else State.IDLE) is not self.state:
            self._enter(state, facts, now)
        if not facts.writes:
            return []
        is_posted = all(write.sends for write in facts.writes)
        if now < self._rest_until:
            actions: list[Action] = [Wait(self._rest_until)]
        elif not (is_posted or is_fresh_for_post(now - facts.known.confirmed_at, facts.distance_s)):
            return [Read(whole=False)]
        elif not facts.known.combining.combiner or (
            (_has_lapsed(facts, self._tuning, now) or self._posting.is_let_down(facts, now))
            and now - facts.known.advanced_at > _narrow_patience_s(facts.known)
        ):
            return None
        else:  # a look brings no verdict, and only shows whether the log goes on
            is_late = now - min(write.first_sent_at for write in facts.writes) > _NARROW_LOOK_S
            actions = [each for each in self._post_ahead(facts, now) if not isinstance(each, Look)]
            actions[:0] = [Look(_SCARCE_NARROW_LOOK_S if facts.known.is_tight else _NARROW_LOOK_S)] * is_late
        # A far writer whose combiner is overdue is given no wait, since it would read for a claim.
        (until,) = cast(Wait, actions.pop()) if actions and isinstance(actions[-1], Wait) else Wait(now)
        return [*actions, *self.lag.asks(facts, now), Wait(min(until, self.lag.ask_at))]

    def ahead(self, facts: Facts, now: float) -> Facts | None:
        """Those of the log, if the copy is behind it and another process will answer. A read is then not waited for."""
        if (ahead := self.lag.ahead(facts, now)) and ahead.known.combining.combiner not in (b"", self.id):
            return None if _has_lapsed(ahead, self._tuning, now) else ahead
        return None

    def _give_way_if_unfit(self, facts: Facts, now: float) -> None:
        """It neglects writes that it cannot hear or judge, but only while it swaps: in an outage nobody is kept out."""
        stalled_at = now - _STALLED_FETCH_S - _FETCH_TRIPS * facts.latency_s
        is_stalled = facts.fetching_since < stalled_at
        if not is_calm(facts.known.combining.crowd):  # or a run of cold caches might each give way before it was warm
            is_stalled &= self._entered_at < facts.fetched_at < stalled_at
        may_hand_on = facts.heard.others and not self._is_unfit(now)  # seldom: everyone's fetches may be as slow
        is_neglecting = facts.heard.is_deaf or (is_stalled and may_hand_on)
        self._neglecting_since = min(self._neglecting_since, now) if is_neglecting else math.inf
        if self._swapped_at - self._neglecting_since > _LONGEST_DEAF_RUN_S:
            self._gave_way_at, self._neglecting_since = now, math.inf
            self.abdicate()
        elif self._term and now - self._failing_since > _BUSY_S:
            self.abdicate()

    def _state_for(self, facts: Facts, now: float) -> State:
        known, info = facts.known, facts.known.combining
        if info.combiner == self.id:
            is_turn_open = info.guest and known.confirmed_at - known.advanced_at < info.extra_ms / 1000
            return State.YIELDING if is_turn_open else State.COMBINING
        is_open = not (info.combiner or info.guest or info.crowd) or _has_lapsed(facts, self._tuning, now)
        is_giving_way = now < self._gave_way_at + _GIVING_WAY_S
        if not facts.writes and self._posting.is_deputy and not is_open:
            return State.CLAIMING if facts.heard.others and self._posting.is_let_down(facts, now) else State.POSTING
        if not facts.writes:
            is_summoned = facts.heard.others or facts.heard.turn
            is_able = self.leave_at == math.inf and self._failures + self._losses < 2 and not is_giving_way
            return State.RACING if is_summoned and is_open and is_able else State.IDLE
        if info.guest == self.id:
            return State.GUEST
        if is_giving_way:
            return State.POSTING
        if is_open:
            return State.RACING
        is_nearer = facts.distance_s and timing.is_clearly_nearer(facts.serving_distance_s, info.distance_ms)
        is_in_line = self._posting.rank * info.crowd < _EAGER_CHALLENGERS and not self._is_unfit(now)
        is_claim = self._posting.is_let_down(facts, now) or (is_nearer and is_in_line and not info.guest)
        return State.CLAIMING if is_claim else State.POSTING

    def _enter(self, state: State, facts: Facts, now: float) -> None:
        self.state, self._entered_at = state, now
        has_role = state in (State.COMBINING, State.YIELDING)
        self._term = (self._term or Term(facts.known.combining, self._tuning.standing_s, now)) if has_role else None
        if state in (State.IDLE, State.POSTING):
            self._losses = 0
        if state is State.IDLE:
            self._note_success()
            self._posting.rest()
            self.hurry()

    # What each state does

    def _act(self, facts: Facts, now: float) -> list[Action]:
        if self.state is State.IDLE:
            return []
        if now < self._rest_until:
            return [Wait(self._rest_until)]
        if facts.is_outdated or facts.known.header is None:
            return [*self._overhear(facts), Read(whole=True)]
        age_s = now - max(self._heard_at, facts.known.confirmed_at)
        if self._term:
            return [self._combine(self._term, facts, now)]
        if self.state is not State.POSTING:
            # A near command mostly wins its second race, and its ring would overwrite that of a writer who cannot.
            is_beaten = self._losses > (self.following_since > now and facts.latency_s < FAR_S)
            # A far writer would spend a whole trip on learning that it had lost again.
            is_outpaced = self._lost_last_swap and facts.latency_s >= FAR_S and _has_company(facts, now)
            posts = self._posting.send(facts, now) if is_beaten or is_outpaced or self.state is State.CLAIMING else []
            return posts + self._race(facts, age_s, now)
        is_stale = age_s > FRESH_FOR_POST_S or self.lag.awaits_peek(facts, now)
        if self._must_read or (is_stale and not all(write.sends for write in facts.writes)):
            return [Read(whole=False)]
        return self._posting.send(facts, now) + self._posting.watch(facts, now)

    def _post_ahead(self, facts: Facts, now: float) -> list[Action]:
        """It cannot claim the role, so it makes no read for that. If the log stands still, the copy catches up."""
        for write in self.lag.unasked(facts):
            write.forget_posts()
        facts = facts._replace(answer_s=answer_s(facts))
        posts = [Send(post.writes, facts.known) for post in self._posting.send(facts, now) if isinstance(post, Send)]
        for post in posts:
            self.lag.note_post(post.writes, facts, now)
        return [*posts, *(each for each in self._posting.watch(facts, now) if not isinstance(each, Read))]

    def _combine(self, term: Term, facts: Facts, now: float) -> Action:
        if self.state is State.YIELDING and now < self._heard_at + ROUND_S / 4:
            return Wait(self._heard_at + ROUND_S / 4)
        if self._must_read or facts.known.head is None or self.state is State.YIELDING:
            return Read(whole=True)
        if isinstance(action := term.next(facts, self.leave_at, now), Wait):
            self._note_success()
        return action

    def _race(self, facts: Facts, age_s: float, now: float) -> list[Action]:
        """A swap without the role: a racer's, a claimant's or a guest's."""
        known, is_racer, is_claim = facts.known, self.state is State.RACING, self.state is State.CLAIMING
        is_following = self.following_since <= now
        is_wary = is_racer and (not is_following or any(write.is_guarded for write in facts.writes))
        # A writer whose posts fail can get in only while a racer on a run pauses to read.
        is_hogging = known.round % _LONGEST_RUN == 0 and self._heard_at == self._swapped_at
        if self._must_read and now < self._reread_at:
            return [Wait(self._reread_at)]
        if self._must_read or not known.head or age_s > (_FRESH_S if is_wary else _FOLLOWED_FRESH_S) or is_hogging:
            self._losses += is_racer and not known.head and now - self._heard_at < _FRESH_S  # outrun even in reading
            return [*self._overhear(facts), Read(whole=not (is_claim and self._must_read and self._losses))]
        # This round may be the process's last, so it first hears who is waiting, if they are few.
        is_unread = facts.heard.is_unread or (is_claim and now == self._entered_at)
        if is_unread and is_calm(known.combining.crowd) and now < (read_by := self._read_by(facts, now)):
            return [Wait(read_by)]
        swap = Swap(self._terms(facts, now), bool(facts.heard.turn), is_racer and not (is_following or self._losses))
        modes = self._overhear(facts) if now - self._heard_at > _FRESH_S or known.is_own else []
        takes_role = swap.info.combiner == self.id  # a round is long, so the next must serve all who are waiting
        if known.is_own and takes_role:
            modes = [InboxMode.LIST_ONCE]
        elif facts.latency_s > _SLOW_LINK_S and (takes_role or self._losses or _is_busy(facts)):
            modes.append(InboxMode.LIST_ONCE)
        return [*modes, swap]

    def _read_by(self, facts: Facts, now: float) -> float:
        """Until when a swap without the role waits for the inbox."""
        if self.state is State.CLAIMING:  # a far process that is likely to stay can serve them in its next round
            is_lasting = facts.latency_s >= FAR_S and now - self.following_since >= _LASTING_S
            return -math.inf if is_lasting else self._entered_at + _READ_FIRST_S + 2 * facts.distance_s
        if facts.latency_s >= (FAR_S if self.following_since <= now else _READ_FIRST_S) or not _is_busy(facts):
            return -math.inf
        fetched_by = self._entered_at + _READ_FIRST_S if facts.heard.is_fetching else -math.inf
        return max(fetched_by, self._heard_at + _FRESH_S / 2)

    def _overhear(self, facts: Facts) -> list[Action]:
        return [InboxMode.BELL] if self.state is State.RACING and _is_busy(facts) else []

    def _terms(self, facts: Facts, now: float) -> CombinerInfo:
        """What a round that is made without the role tells the writers. It may take the role."""
        known, heard, old, is_claim = facts.known, facts.heard, facts.known.combining, self.state is State.CLAIMING
        is_free = self.following_since <= now and not any(write.is_large for write in facts.writes)
        if self.state is State.GUEST and (old.combiner or old.crowd or not is_free):
            return replace(old, guest=b"", extra_ms=0)
        if self.state is State.GUEST:  # a racer gave it the turn, so others are waiting, and nobody serves them
            return CombinerInfo(self.id, round(1000 * facts.serving_distance_s))
        crowd = max(old.crowd, heard.crowd) if is_claim else 0
        others = heard.others + heard.blocked
        is_needed = not is_calm(crowd) or (others and (self._losses or known.is_own))
        has_company = _has_company(facts, now) and now - self.following_since > _BUSY_S
        is_useful = (
            is_claim or others or heard.turn or ((self._losses or has_company) and facts.serving_distance_s < FAR_S)
        )
        if not (is_needed or (is_useful and is_free)):
            return with_guest(CombinerInfo(), heard)
        extra_ms = timing.successors_extra_ms(old) if is_claim else 0
        info = CombinerInfo(self.id, round(1000 * facts.serving_distance_s), crowd, extra_ms)
        return with_guest(replace(info, refused_percent=old.refused_percent), heard)


def _is_busy(facts: Facts) -> bool:
    """A round can be three trips old by the time that its own maker has confirmed it."""
    busy_s = max(_BUSY_S, 1 + 4 * facts.latency_s)
    return (header := facts.known.header) is None or facts.time - header.position.time < busy_s


def _has_company(facts: Facts, now: float) -> bool:
    return not facts.known.is_own and _silence_s(facts, now) < 1


def _silence_s(facts: Facts, now: float) -> float:
    """Of the log, by the bucket's clock, when it was last heard from."""
    header = facts.known.header
    return facts.time - (now - facts.known.confirmed_at) - header.position.time if header else 0.0


def _narrow_patience_s(known: Known) -> float:
    """With a log that stands still. In a large fleet another takes over, and catching up would fill the links."""
    return _LARGE_FLEETS_PATIENCE_S if known.header and is_tight(known.header.pace_ms) else _NARROW_LOOK_S


def _has_lapsed(facts: Facts, tuning: Tuning, now: float) -> bool:
    """Whether those whom `head` names would have made another round by now, had they lived."""
    info = facts.known.combining
    due_s = tuning.standing_s if info.combiner and is_calm(info.crowd) else 0
    return _silence_s(facts, now) > due_s + _BUSY_S + info.extra_ms / 1000 + 3 * facts.latency_s
