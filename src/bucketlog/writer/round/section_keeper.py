"""Carries the sections of `head` into each round that this process builds."""

import math

from bucketlog.bucket.client import logger
from bucketlog.errors import Corrupt
from bucketlog.protocol.channels import Channels
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Index
from bucketlog.protocol.records import Changes, State
from bucketlog.protocol.section_layout import Layout, is_busy
from bucketlog.tuning import Tuning

_NONE = Layout()
_WASTED_KEEPS = 2  # so that one burst under a shared prefix does not widen the whole fleet
_REST_S = 600.0
_NOTICE_SHARE = 2 / 3


class SectionKeeper:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._layouts: dict[bytes, Layout] = {}  # by chain: those before and after the last round that it built
        self._busy_since = self._wasted_since = math.inf
        self._rests_until = -math.inf

    def can_follow(self, head: Head) -> bool:
        return not head.lacks_sections or head.position.chain in self._layouts

    def after(
        self, head: Head, frame: Frame, changes: Changes, index: Index, state: State, most_bytes: float = math.inf
    ) -> Layout:
        """`state` is at `head`, so a change of the channels holds from the round after it.

        They are left out if they come to over `most_bytes`, since the round matters more.
        """
        if not (head.sections_end or self._may_begin(head, frame)):
            self._layouts.clear()
            return _NONE
        channels = Channels.of(state)
        before = self._layouts.get(head.position.chain) or self._inherited(head, channels)
        terms = head.pace_ms, is_busy(head, self._tuning), self._tuning, self._is_giving_notice(head, before, frame)
        after = before.then(frame, changes, channels, index, *terms, head.frames)
        self._wasted_since = min(self._wasted_since, frame.time) if after.is_wasted(head, self._tuning) else math.inf
        if frame.time > self._wasted_since + _WASTED_KEEPS * self._tuning.section_keep_s:
            after, self._wasted_since, self._rests_until = _NONE, math.inf, frame.time + _REST_S
        after = after if after.sections_end <= most_bytes else _NONE
        self._layouts = {head.position.chain: before, frame.chain: after}
        return after

    def _may_begin(self, head: Head, frame: Frame) -> bool:
        """Not in a mere peak: their first round costs each follower their size. It looks once a second."""
        if int(frame.time) == int(head.position.time) or 0 < self._rests_until - frame.time <= _REST_S:
            return False
        is_unbroken = frame.time - head.position.time < self._tuning.section_keep_s and is_busy(head, self._tuning)
        self._busy_since = min(self._busy_since, frame.time) if is_unbroken else math.inf
        return frame.time >= self._busy_since + self._tuning.sections_after_s

    def _is_giving_notice(self, head: Head, before: Layout, frame: Frame) -> bool:
        """The recent keys come first. Far followers then bound their polls, and so never download the rest."""
        if head.sections_end and len(before.sections) != 1:
            return False
        since_s = frame.time - before.ticks[0][1] if before.ticks else 0.0
        return 0 <= since_s < min(self._tuning.sections_after_s, self._tuning.section_keep_s) * _NOTICE_SHARE

    def _inherited(self, head: Head, channels: Channels) -> Layout:
        """No digest shows that a builder filtered correctly, so each checks what it has not seen before."""
        if not head.sections:
            return _NONE
        seen = (at + 1 for at, frame in enumerate(head.frames) if frame.chain in self._layouts)
        try:
            return Layout.inherited(head, channels, head.frames[max(seen, default=0) :], self._tuning)
        except Corrupt as error:
            logger.warning("The sections of round %d are begun again: %s.", head.position.round, error.problem)
            return _NONE
