"""What recent replies say about the next poll: how much it should ask for, and how much sooner or later to send it."""

import math
from collections import deque

from bucketlog.protocol.position import Position

HEADER_BYTES = 224  # enough for nearly any header

_FIRST_ROUND_BYTES = 1024
_MOST_ROUND_BYTES = 4 << 10
_REMEMBERED_ROUNDS = 15
_GROWTH_HALF_LIFE_S = 0.25
_MARGIN = 1.25
_LEAST_ROUNDS, _FAR_LEAST_ROUNDS = 2.2, 6.0  # a quiet log's commits come in ones and twos
_FAR_S = 0.12
_PREDICTABLE_S = 1.5  # after a longer gap, asking twice costs less than guessing
_SHORTEST_SAMPLE_S = 0.15
_HOT_PER_S, _BURST_PER_S = 13, 250
_HOT_TIMES_USUAL, _USUAL_S = 4, 60.0
_BURST_BYTES_PER_S = 64 << 10
_HOT_S = 0.7
_TOLERATED_FAILURE_SHARE = 0.25  # above one failure among recent polls
_TROUBLED_S = 5.0
_GREATEST_SLOWDOWN = 8.0
_INDEPENDENT_POLLS_S = 0.25


class Growth:
    """How fast the log is growing. A short guess costs a second request, and a long one costs bytes."""

    def __init__(self) -> None:
        self._last: tuple[Position, float] | None = None
        self._round_sizes: deque[float] = deque([_FIRST_ROUND_BYTES], maxlen=_REMEMBERED_ROUNDS)
        self._bytes_per_s = 0.0

    def note(self, position: Position, sent_at: float) -> None:
        """The log was there at about that moment."""
        before, before_at = self._last or (position, sent_at)
        if sent_at < before_at or position.round < before.round:
            return
        self._last, elapsed_s = (position, sent_at), sent_at - before_at
        grown = position.log_bytes - before.log_bytes
        if rounds := position.round - before.round:
            self._round_sizes.append(min(_MOST_ROUND_BYTES, grown / rounds))
        latest = grown / max(0.2, elapsed_s)
        self._bytes_per_s = latest + max(0, self._bytes_per_s - latest) * 0.5 ** (elapsed_s / _GROWTH_HALF_LIFE_S)

    def likely_bytes(self, elapsed_s: float, distance_s: float) -> int:
        """Seldom less than the log gains in that time. Far from the bucket, a second request costs more."""
        round_bytes = sorted(self._round_sizes)[(len(self._round_sizes) - 1) // 3]
        least = round_bytes * _LEAST_ROUNDS
        if distance_s > _FAR_S:
            least = max(least, min(_MOST_ROUND_BYTES, round_bytes * _FAR_LEAST_ROUNDS))
        expected = _MARGIN * self._bytes_per_s * min(max(0, elapsed_s), _PREDICTABLE_S)
        return int(expected + round_bytes if expected > 1.5 * least else least)


class Heat:
    """Whether commits have suddenly become frequent. Many then wait for each poll, so an early one is worth more.

    A rate counts only if it is several times the last minute's, which bounds the share of the time that is hot.
    """

    def __init__(self) -> None:
        self._last: tuple[Position, float] | None = None
        self._usual_per_s = 0.0
        self._hot_until = -math.inf

    def note(self, position: Position, sent_at: float) -> None:
        before, before_at = self._last or (position, sent_at - _SHORTEST_SAMPLE_S)
        if (elapsed_s := sent_at - before_at) < _SHORTEST_SAMPLE_S:
            return
        self._last, per_s = (position, sent_at), (position.commit - before.commit) / elapsed_s
        is_heavy = position.log_bytes - before.log_bytes > _BURST_BYTES_PER_S * elapsed_s
        if is_heavy or per_s > _BURST_PER_S:  # the writers need the bucket's reads, and far sites their links
            self._hot_until = -math.inf
        elif per_s > max(_HOT_PER_S, _HOT_TIMES_USUAL * self._usual_per_s):
            self._hot_until = sent_at + _HOT_S
        self._usual_per_s += (per_s - self._usual_per_s) * min(1, elapsed_s / _USUAL_S)

    def is_hot(self, now: float) -> bool:
        return now < self._hot_until


class Failures:
    """The share of recent polls that failed."""

    def __init__(self) -> None:
        self.share = 0.0
        self._polled_at = self._troubled_at = -math.inf

    def note_poll(self, succeeded: bool, now: float) -> None:
        """Retries close together meet the same spike, so they count for less than failures over seconds do."""
        weight = 0.2 if succeeded else 0.2 * min(1, max(0, now - self._polled_at) / _INDEPENDENT_POLLS_S)
        self.share += weight * ((not succeeded) - self.share)
        self._polled_at = now
        if self.slowdown() > 1:
            self.note_trouble(now)

    def note_trouble(self, now: float) -> None:
        self._troubled_at = now

    def was_troubled(self, now: float) -> bool:
        """Whether there may have been an outage just now. A few quick polls are enough to end a slowdown."""
        return self.slowdown() > 1 or now - self._troubled_at < _TROUBLED_S

    def slowdown(self) -> float:
        """By how much to stretch a second between polls."""
        return min(_GREATEST_SLOWDOWN, math.pow(2, 6 * max(0, self.share - _TOLERATED_FAILURE_SHARE)))
