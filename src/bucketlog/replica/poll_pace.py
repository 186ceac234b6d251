"""How much a poll asks for, and how much failures slow the polls down."""

import math

from bucketlog.protocol.head import HeadHeader

GLANCE_BYTES = 32 << 10

_LEAST_POLL_BYTES = 8 << 10
_LEAST_BYTES_PER_S = 16 << 10  # covers the first half second of a burst, when a second request would hurt most
_BYTES_PER_WRITER_PER_S = 100
_LEAST_CROWD = 1000  # to allow for, once there is a combiner
_PREDICTABLE_S = 2.0  # after a longer gap, a poll asks for all of head
_TOLERATED_FAILURE_SHARE = 0.25  # above one failure among recent polls
_GREATEST_SLOWDOWN = 8.0
_INDEPENDENT_POLLS_S = 0.8


class PollPace:
    def __init__(self) -> None:
        self._log_bytes_per_s = 0.0
        self._failure_share = 0.0  # of recent polls
        self._polled_at = -math.inf

    def note_growth(self, log_bytes: int, elapsed_s: float) -> None:
        self._log_bytes_per_s = max(log_bytes / max(0.1, elapsed_s), self._log_bytes_per_s / 2)

    def note_poll(self, succeeded: bool, now: float) -> None:
        """Retries close together meet the same spike, so they count for less than failures over seconds do."""
        weight = 0.2 if succeeded else 0.2 * min(1, max(0, now - self._polled_at) / _INDEPENDENT_POLLS_S)
        self._failure_share += weight * ((not succeeded) - self._failure_share)
        self._polled_at = now

    def slowdown(self) -> float:
        """By how much to stretch the time between polls, given how many have been failing."""
        return min(_GREATEST_SLOWDOWN, math.pow(2, 6 * max(0, self._failure_share - _TOLERATED_FAILURE_SHARE)))

    def bytes_to_ask(self, header: HeadHeader | None, elapsed_s: float) -> int | None:
        """Half again what the log should have grown by. A short guess costs a second request; a long one only bytes."""
        if header is None or elapsed_s > _PREDICTABLE_S:
            return None
        crowd = max(header.combining.crowd, _LEAST_CROWD) if header.combining.combiner else 0
        bytes_per_s = max(_LEAST_BYTES_PER_S, self._log_bytes_per_s, _BYTES_PER_WRITER_PER_S * crowd)
        return _LEAST_POLL_BYTES + int(1.5 * bytes_per_s * max(0, elapsed_s))
