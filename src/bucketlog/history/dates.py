"""Finds the commit that the store had reached at some time."""

import math
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from datetime import datetime, timedelta
from itertools import takewhile
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.errors import HistoryGone
from bucketlog.history.archive import Archive, Wanted
from bucketlog.history.reading import DroppedHistory, commit_before
from bucketlog.protocol.dates import dates_in
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head

_MOST_DOUBTFUL_ROUNDS: Final = 4096  # or all of an older format's log would be read, though none of it can serve


def round_past(head: Head, time: float) -> int:
    """No later round was made by then."""
    later = takewhile(lambda segment: segment.last_time > time, reversed(head.index.segments))
    return min((segment.last_round for segment in later), default=head.position.round)


async def commit_at(checkout: Checkout, when: datetime | timedelta, stored_by: float = math.inf) -> int:
    """The newest that the log dates no later than that. A time ago is by the bucket's clock, as the log is.

    Its round is left out if it may have been on its way until after `stored_by`. No earlier one can have been.
    """
    head = await checkout.head()
    time = when.timestamp() if isinstance(when, datetime) else checkout.clock.fine_time() - when.total_seconds()
    newest_stored_by = int(checkout.head_stored_at()) + 1
    if time >= head.position.time and newest_stored_by <= stored_by:
        return head.position.commit
    following: Frame | None = None
    async with _rounds_back(checkout, head, head.index.history_round, round_past(head, time)) as frames:
        async for frame in frames:
            if frame.time <= time:
                latest = min(frame.time + following.previous_delay_s, following.time) if following else newest_stored_by
                return frame.commit if latest <= stored_by else commit_before(head, frame)
            following = frame
    if (dropped := DroppedHistory.of(head)) and time < dropped.time:
        raise HistoryGone(str(dropped), advice="Give a later time.")
    return head.index.snapshots[0].position.commit


async def commit_surely_made_by(checkout: Checkout, head: Head, time: float) -> int:
    """The newest that both the bucket's clock and its maker's date no later than that."""
    doubtful = 0
    with suppress(HistoryGone):  # collected under the reader, so the table has it now
        async with aclosing(saved_rounds(checkout, head, head.index.history_round, round_past(head, time))) as rounds:
            async for frame, saved_by in rounds:
                if saved_by <= time:
                    return frame.commit
                if (doubtful := doubtful + (frame.time <= time)) > _MOST_DOUBTFUL_ROUNDS:
                    break
    return max((commit for commit, made_by in await checkout.read(dates_in, None) if made_by <= time), default=0)


async def saved_rounds(
    checkout: Checkout, head: Head, after: int, through: int
) -> AsyncGenerator[tuple[Frame, float], None]:
    """Those in (after, through], newest first, each with a time by which it was saved.

    A round is dated before it is sent, and its builder may then be paused. Only the next round can tell of that, or
    for the newest, the bucket.
    """
    delay_s = math.inf
    async with _rounds_back(checkout, head, after, min(through + 1, head.position.round)) as frames:
        async for frame in frames:
            if frame.round == head.position.round:
                delay_s = head.delay_s(checkout.head_stored_at())
            if frame.round <= through:
                yield frame, max(frame.made_by, frame.time + delay_s)
            delay_s = frame.previous_delay_s


def _rounds_back(checkout: Checkout, head: Head, after: int, through: int) -> aclosing[AsyncGenerator[Frame, None]]:
    return aclosing(Archive(checkout, head, keeps=False).rounds(after, through, Wanted(), backwards=True))
