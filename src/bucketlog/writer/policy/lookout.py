"""Chooses how a writer that has posted learns that its round is confirmed: by whichever is quicker, unless reads are
scarce. Safety never depends on the choice.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.probe import may_swap_twice
from bucketlog.replica.log import Log
from bucketlog.replica.shortcuts import Looks
from bucketlog.writer.policy.timing import FAR_S, KEEP_ALIVE_S, ROUND_S, SPARE_S, is_calm, round_gap_s

_BUSY_CROWD: Final = 8  # so many have posted during the last two rounds that another will follow at once
_FEW_PERCENT: Final = 5  # of the combiner's reads, that are refused
_CROWDS_LOOKS_S: Final = 0.1, 0.05  # the first after the poll that showed the round, and the gap
_THRIFTY_LOOKS_S: Final = ROUND_S + SPARE_S, ROUND_S  # so that the first mostly finds the next round


class Lookout:
    def __init__(self, client: BucketClient, log: Log, writer_id: Callable[[], bytes]) -> None:
        self._log, self._replica, self._schedule = log, log.replica, log.poller.schedule
        self._client, self._writer_id = client, writer_id
        self._asked_after: int | None = None  # the round whose successor's spare it last asked for

    @property
    def _shares_checks(self) -> bool:
        return (bulletin := self._replica.bulletin) is not None and bulletin.has_neighbours

    @property
    def _has_reads_to_spare(self) -> bool:
        crowd = (known := self._replica.known).combining.crowd  # a new combiner has counted none, and may have a burst
        return bool(crowd) and is_calm(crowd) and self._schedule.slowdown == 1 and not known.is_tight

    @property
    def _can_afford_checks(self) -> bool:
        """Where reads are scarce: one for a whole machine, in a calm log, while the bucket refuses next to nothing."""
        info = self._replica.known.combining
        is_refusing = info.refused_percent > _FEW_PERCENT or self._client.refusals.pause_s > 0
        return self._shares_checks and is_calm(info.crowd) and not is_refusing

    @property
    def wants_anchor_first(self) -> bool:
        """That trades a far GET for a near one, which in a busy log would delay the next round too."""
        info, client = self._replica.known.combining, self._client
        is_near_combiner = info.distance_ms < 1000 * FAR_S <= 1000 * client.distance_s
        is_worth_it = is_near_combiner and info.crowd < _BUSY_CROWD and not may_swap_twice(client.bucket)
        return is_worth_it and self._has_reads_to_spare

    def note_look(self) -> None:
        self._asked_after = None
        if (self._client.distance_s >= FAR_S or not self._shares_checks) and self._has_reads_to_spare:
            self._asked_after = self._replica.known.round
            self._log.confirmer.ask_ahead()

    def note_wait(self, is_for_verdict: bool) -> None:
        """Each round gives the next spare's name."""
        if not is_for_verdict:
            self._asked_after = None
        elif self._asked_after not in (None, self._replica.known.round):
            self.note_look()

    def for_successor(self) -> Looks | None:
        """None if it should read the spare. A deputy must not wait, and neighbours share one check."""
        known, self._asked_after = self._replica.known, None
        info, slowdown = known.combining, self._schedule.slowdown
        is_alone_in_crowd = not (is_calm(info.crowd) or self._shares_checks)
        is_quick = round_gap_s(info.crowd, self._replica.latest) < KEEP_ALIVE_S  # or its looks would cost more
        is_scarce = (is_alone_in_crowd and is_quick) or (known.is_tight and not self._can_afford_checks) or slowdown > 1
        if not (is_scarce and info.combiner and info.crowd >= _BUSY_CROWD) or info.deputy == self._writer_id():
            return None
        first_s, gap_s = _THRIFTY_LOOKS_S if known.is_tight else _CROWDS_LOOKS_S
        look = partial(self._log.poller.want_fresh, gap_s)
        more_s = 0.0 if info.deputy and not known.is_tight else first_s  # or it would miss the deputy's round
        return Looks(look, known.confirmed_at + first_s, gap_s * slowdown, known.confirmed_at + KEEP_ALIVE_S + more_s)
