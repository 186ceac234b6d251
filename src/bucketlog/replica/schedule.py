"""When a process next polls `head`. There is no I/O and no clock here: facts go in, and a time comes out.

A poll is due when a caller waits for one, when a writer looks for its verdict, and otherwise at the store's pace.
S3 has no priorities, so that pace slows when requests fail, in a burst, and when nobody is reading.

The processes of a machine keep one pace between them. Whoever polled last goes on. A deputy looks just after each
answer is due, and steps in if there is none. The rest sleep until there is news, or for a second.
"""

import math
from functools import partial
from random import Random
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.protocol.polling import crowds_stretch, fleets_slowdown, is_tight, machine_pace_s
from bucketlog.protocol.position import Position
from bucketlog.replica.failures import GREATEST_SLOWDOWN, POLL_WEIGHT, Failures
from bucketlog.replica.state import Known
from bucketlog.tuning import Tuning

_MOST_FLYING: Final = 3
_SMALL_REPLY_BYTES: Final = 4 << 10  # polls that overlap fetch the same rounds twice, so larger ones take turns
_RETRY_S: Final = 0.03, 0.15  # after one failure, and after two
_GRACE_S: Final = 0.06  # how late an answer may be before the deputy asks
_NAP_S: Final = 1.0
_UNHEARD_NAPS: Final = 3  # then a process polls, whatever the rota says
OWN_POLL_S: Final = 120.0  # and at least this often, to keep the bucket's time
_STRETCH_S_A_WRITER: Final = 1e-4  # a crowd's combiner needs most of the bucket's reads
_TROUBLED_S: Final = 5.0
_BUSY_S: Final = 5.0  # after a combiner's last round
# Where reads are scarce. See journal/a-fleet-at-the-read-limit.md.
_SCARCE_RETRY_S, _RETRY_GROWTH = 0.08, 1.4  # up to the pace. Doubling would keep the unluckiest waiting for seconds
_OVERLOADED_RETRY_S: Final = 0.4  # it shrinks, so that those who have waited for longer go first
_SCARCE_LOOK_S: Final = 0.12, 0.36  # the least time from a poll to a look, and from one that failed
_SCARCE_POLL_WEIGHT: Final = 0.05  # in the share that fail, since polls are few
_COMBINERS_WORD_S: Final = 10.0  # for so long its share of refusals counts, and not the machine's own


class Rota(Struct, array_like=True, gc=False):
    """What a machine's processes agree on. It only saves requests."""

    poller: str = ""  # which polls at the pace
    polled_at: float = -math.inf  # when any of them last sent a poll
    failures: Failures = Failures()
    deputy: str = ""
    deputy_at: float = -math.inf  # when it will look again


class Facts(Struct, gc=False):
    known: Known
    pace_ms: int  # the store's, for a machine with one share of the polls; 0 for the quickest
    is_awake: bool = True
    is_busy: bool = False  # a reply is being taken in
    is_stuck: bool = False  # the last poll could not be applied, and waiting may not help
    lacks_news: bool = False  # the machine has heard of rounds that this copy could not take from it
    knows_time: bool = True  # the bucket's clock has been read often enough
    stamp: float = -math.inf  # the copy's last confirmation, by any of its checkout's processes
    reply_bytes: int = 0
    distance_s: float = 0.0
    latency_s: float = 0.0
    sharers: int = 1  # awake checkouts on this machine
    name: str = ""  # of this process in the rota
    rota: Rota | None = None  # None if the machine shares nothing
    advance_gap_s: float = 0.0  # that a process with no neighbours should leave, on a host that is short of cores
    is_mirrored: bool = False  # polls go to a mirror, which has reads to spare
    idle_gap_s: float = math.inf  # the most that it may leave between polls while nobody reads
    giving_way_s: float = 0.0  # the pause that the bucket's recent refusals call for


class Next(Struct, gc=False):
    at: float  # poll then, unless something happens first
    is_deputy: bool = False  # say so in the rota
    is_retry: bool = False  # which the rota leaves out, so that a deputy may try too
    gap_s: float = 0.0  # at which polls may go on for a while, if nothing happens but that each gets a 304


class Heat:
    """Whether commits have suddenly become frequent. Many then wait for each poll, so an early one is worth more.

    A rate counts only if it is several times the last minute's, which bounds the share of the time that is hot.
    """

    _SAMPLE_S: Final = 0.1
    _TIMES_USUAL, _USUAL_S = 4, 60.0

    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._last: tuple[Position, float] | None = None
        self._usual_per_s = 0.0
        self.until = -math.inf

    def note(self, position: Position, sent_at: float, crowd: int) -> None:
        before, before_at = self._last = self._last or (position, sent_at)
        if (elapsed_s := sent_at - before_at) < self._SAMPLE_S:
            return
        self._last, commits = (position, sent_at), position.commit - before.commit
        least_per_s = max(self._tuning.hot_commits_per_s, self._TIMES_USUAL * self._usual_per_s)
        if crowd >= self._tuning.burst_crowd:  # the writers need the bucket's reads, and far sites their links
            self.until = -math.inf
        elif commits > max(2, least_per_s * elapsed_s):
            self.until = sent_at + self._tuning.hot_s
        self._usual_per_s += (commits / elapsed_s - self._usual_per_s) * min(1, elapsed_s / self._USUAL_S)


class Schedule:
    def __init__(self, tuning: Tuning, random: Random, interval_s: float | None) -> None:
        self._tuning = tuning
        self._random = random
        self._interval_s = interval_s  # the user's, in place of the store's pace
        self._heat = Heat(tuning)
        self._jitter = 1.0
        self._pace_ms, self._is_tight = 0, False
        self._failures = 0  # of its own polls, in a row
        self._flying_since = self._troubled_at = -math.inf
        self._look_since = math.inf
        self._looked_at = self._looking_since = -math.inf  # the last look that was wanted, and the first of its run
        self._has_followed = self.is_following = False
        self.is_asked = False  # a caller waits for a poll that has not been sent
        self.sent_at = -math.inf
        self.flying = 0
        self.failures = Failures()
        self.slowdown = 1.0  # theirs

    # Events

    def follow(self, now: float) -> None:
        if not self._has_followed:  # only once, or a run of short waits would put the poll off for ever
            self.sent_at = max(self.sent_at, now - self._random.uniform(0, self._tuning.quickest_poll_s))
        self._has_followed = self.is_following = True

    def put_off(self, now: float) -> None:
        """A caller is about to ask for a poll."""
        self.sent_at = now

    def look(self, since: float) -> None:
        """Any poll that the machine sends from that time on will do."""
        if since > self._looked_at + _NAP_S:
            self._looking_since = since
        self._look_since = self._looked_at = since

    def sent(self, now: float) -> None:
        self.sent_at, self._look_since, self.is_asked = now, math.inf, False
        self._flying_since = self._flying_since if self.flying else now
        self.flying += 1
        spread = 0.3 if self.slowdown > 1 and not self._is_tight else 0.02
        self._jitter = self._random.uniform(1 - spread, 1 + spread)  # or a fleet would keep in step

    def ended(self, succeeded: bool, was_slow: bool, now: float) -> bool:
        """Whether the next poll may now be due sooner."""
        is_sooner = not succeeded or self._failures > 0 or self.is_asked or self._look_since < math.inf
        if self.failures.share or not succeeded:
            is_sooner |= self.slowdown > 1
            old, weight = self.failures, self._poll_weight
            self._note_failures(old.after_answer(weight) if succeeded else old.after_failure(now, weight), now)
        self.flying, self._flying_since, self._failures = self.flying - 1, now, 0 if succeeded else self._failures + 1
        if was_slow:
            self._troubled_at = now
        return is_sooner

    def _note_failures(self, failures: Failures, now: float) -> None:
        if max(self.slowdown, slowdown := failures.slowdown) > 1:
            self._troubled_at = now
        self.failures, self.slowdown = failures, slowdown

    # Answers

    @property
    def has_nothing_to_do(self) -> bool:
        return not (self.is_following or self.is_asked or self.flying) and self._look_since == math.inf

    @property
    def _poll_weight(self) -> float:
        return _SCARCE_POLL_WEIGHT if self._is_tight else POLL_WEIGHT

    def was_troubled(self, now: float) -> bool:
        """Whether there may have been an outage just now. One answer is enough to end its slowdown."""
        return self.slowdown > 1 or now - self._troubled_at < _TROUBLED_S

    def next(self, facts: Facts, now: float) -> Next:
        self._note_news(facts, now)
        if self.flying and self.flying >= (_MOST_FLYING if self._may_overlap(facts) else 1):
            return Next(math.inf)
        # Looks overlap to hide a link's delay. If the bucket itself is slow, they would only make it slower.
        may_look = not self.flying or now - self._flying_since < 1.25 * facts.distance_s
        if self.is_asked or (self._look_since < math.inf and may_look):
            return Next(max(now, self.sent_at + self._least_gap_s(facts)) if self._is_tight else now)
        if not self.is_following:
            return Next(math.inf)
        if self._failures and facts.is_awake and facts.known.confirmed_at < self.sent_at and not self.flying:
            if self._is_tight:
                return Next(self._scarce_retry_at(facts, now))
            if self._failures <= len(_RETRY_S) and self.slowdown == 1:
                return Next(self.sent_at + _RETRY_S[self._failures - 1], is_retry=True)
        gap_s = self.gap_s(facts, now)
        if not (facts.known.confirmed_by or self._failures or facts.is_stuck):
            return Next(self.sent_at + min(gap_s, _NAP_S))  # the machine's news needs one reply of its own
        if facts.rota is None or facts.is_stuck:
            grace_s = _GRACE_S + facts.latency_s if facts.stamp > max(facts.known.confirmed_at, self.sent_at) else 0
            return Next(max(self.sent_at, facts.stamp) + max(gap_s, _NAP_S * facts.is_stuck) * self._jitter + grace_s)
        return self._in_the_rota(facts, facts.rota, gap_s, now)

    def interval_s(self, pace_s: float) -> float:
        return self._interval_s * max(1, pace_s) if self._interval_s else pace_s

    def gap_s(self, facts: Facts, now: float) -> float:
        """Between polls, as this process wants them."""
        tuning, failures, stretch_s = self._tuning, self.failures, 0.0
        if now - facts.known.advanced_at < _NAP_S and not facts.is_mirrored:
            stretch_s = _STRETCH_S_A_WRITER * facts.known.combining.crowd
        pace_s = partial(machine_pace_s, self._pace_ms, facts.sharers, facts.distance_s, tuning)
        gap_s = self.interval_s(pace_s(0.0 if facts.is_mirrored else tuning.quickest_poll_s))
        if self._is_tight:
            if stretch_s:
                stretch_s += gap_s * crowds_stretch(facts.known.combining.crowd, tuning)
        elif now < self._heat.until and not self._interval_s:
            gap_s /= tuning.hot_factor
        if self._is_busy(facts.known, now) and not (self._interval_s or facts.is_mirrored):
            gap_s = min(gap_s, pace_s(tuning.busy_poll_s))
        if failures.share:
            factor = fleets_slowdown(failures.share) if self._is_tight else failures.pace_factor
            gap_s += min(gap_s * (factor - 1), GREATEST_SLOWDOWN - 1 - failures.outage_s)
        gap_s += (stretch_s + failures.outage_s) * (self._interval_s or 1)
        return max(
            gap_s,
            facts.advance_gap_s * (not self._interval_s)
            if facts.is_awake
            else min(tuning.idle_poll_s, facts.idle_gap_s),
        )

    def is_poller(self, facts: Facts) -> bool:
        """Whether a poll that it sends now is the machine's, and not only for this process's own sake."""
        rota = facts.rota
        if rota is None or facts.is_stuck or not self.is_following:
            return False
        return rota.poller == facts.name or not (self.is_asked or self._look_since < math.inf or facts.lacks_news)

    def _note_news(self, facts: Facts, now: float) -> None:
        known, rota = facts.known, facts.rota
        if self._look_since < math.inf:
            shared_at = rota.polled_at if rota and not facts.lacks_news else -math.inf
            if self._look_since <= max(self.sent_at, known.confirmed_at, shared_at) <= now:
                self._look_since = math.inf
        failures = self.failures
        if rota and not facts.lacks_news and max(self.sent_at, now - self._tuning.idle_poll_s) < rota.polled_at <= now:
            failures = rota.failures
        if known.confirmed_at > failures.since:
            failures = failures.after_answer(self._poll_weight)
        if self._is_tight and known.combining.combiner and now - known.advanced_at < _COMBINERS_WORD_S:
            failures = replace(failures, share=known.combining.refused_percent / 100)
        if failures != self.failures:
            self._note_failures(failures, now)
        if header := known.header:
            self._heat.note(header.position, known.confirmed_at, header.combining.crowd)
        if facts.pace_ms > 1.1 * self._pace_ms:  # a fleet learns of it at one moment
            self._jitter = self._random.random()
        self._pace_ms, self._is_tight = facts.pace_ms, is_tight(facts.pace_ms)

    def _scarce_retry_at(self, facts: Facts, now: float) -> float:
        """A machine gives way between answers, not by going without one. Those that share news share their tries."""
        pace_s = self.interval_s(machine_pace_s(self._pace_ms, facts.sharers, facts.distance_s, self._tuning))
        shared_at = facts.rota.polled_at if facts.rota and not (facts.lacks_news or facts.is_stuck) else math.inf
        tried_at = max(self.sent_at, shared_at) if shared_at <= now else self.sent_at
        in_a_row = min(30, max(self._failures, self.failures.in_a_row))
        retry_s = _SCARCE_RETRY_S * _RETRY_GROWTH ** (in_a_row - 1)
        if facts.known.slowdown(self._tuning) > 1:  # a quick try would take another's place, and not find a free one
            retry_s = max(retry_s, _OVERLOADED_RETRY_S / math.sqrt(in_a_row))
        pause_s = min(retry_s, pace_s + self.failures.outage_s) * self._jitter
        return max(tried_at + pause_s, facts.known.confirmed_at + pace_s)

    def _least_gap_s(self, facts: Facts) -> float:
        """Before a poll that is wanted, where reads are scarce. Waiting writers pile up while the log stands still."""
        if facts.known.is_own or (self.is_asked and not self._failures):
            return 0.0
        refused_s = _SCARCE_LOOK_S[self._failures > 0] * self.failures.pace_factor
        in_vain_s = 0.0 if self.is_asked else self.sent_at - max(self._looking_since, facts.known.advanced_at)
        return min(self._pace_ms / 1000, max(refused_s, in_vain_s / 2, facts.giving_way_s)) * self._jitter

    def _is_busy(self, known: Known, now: float) -> bool:
        """Whether several are writing, though not a burst's crowd."""
        is_served = bool(known.combining.combiner) and known.combining.crowd < self._tuning.burst_crowd
        return is_served and now - known.advanced_at < _BUSY_S

    def _may_overlap(self, facts: Facts) -> bool:
        is_well = self.slowdown == 1 and not (self._failures or facts.is_stuck or facts.is_busy)
        is_light = facts.reply_bytes <= _SMALL_REPLY_BYTES and facts.known.combining.crowd < self._tuning.burst_crowd
        return is_well and is_light and facts.known.header is not None

    def _in_the_rota(self, facts: Facts, rota: Rota, gap_s: float, now: float) -> Next:
        heard_at = max(self.sent_at, facts.known.confirmed_at)
        if facts.lacks_news:
            return Next(self.sent_at + gap_s * self._jitter)
        if rota.poller in (facts.name, "") or rota.polled_at > now:
            if self._failures:
                return Next(heard_at + gap_s * self._jitter + 3 * _GRACE_S)  # others may fare better
            is_passing = now < self._heat.until or facts.known.combining.crowd >= self._tuning.burst_crowd
            return Next(heard_at + gap_s * self._jitter, gap_s=0.0 if is_passing else gap_s * self._jitter)
        nap_s = max(gap_s, _NAP_S)
        own_poll_s = max(OWN_POLL_S, gap_s) if facts.knows_time else nap_s
        alone_at = min(heard_at + _UNHEARD_NAPS * nap_s, self.sent_at + own_poll_s * self._jitter)
        is_doubtful = bool(self._failures or self.flying)
        late_s = (_GRACE_S * (3 if is_doubtful else 1) + facts.latency_s) * self._jitter
        turn_s = gap_s if self.slowdown > 1 else gap_s / 2  # so that they do not all step in
        due_at = min(alone_at, max(heard_at + gap_s + late_s, rota.polled_at + turn_s))
        if due_at <= now or is_doubtful or not facts.is_awake:
            return Next(due_at)
        if rota.deputy != facts.name and now - _GRACE_S < rota.deputy_at < due_at + _GRACE_S:
            return Next(max(due_at, min(alone_at, now + _NAP_S)))
        return Next(due_at, is_deputy=True)
