"""How a narrow checkout writes: it only posts, at its section's round, and takes verdicts only from answers. No I/O.

Its thin rounds say nothing of any id, so a write's `seen` stays at the round at which it was first posted. Widening in
a peak would feed itself, so it posts again for as long as rounds keep coming.
"""

from collections.abc import Sequence
from typing import Final

from bucketlog.protocol.records import SYSTEM
from bucketlog.tuning import Tuning
from bucketlog.writer.call.pending import Write

_REMEMBERED_SHARE: Final = 0.5  # of a window. A combiner judges only posts that were made at a round which it holds


def suit_a_narrow_checkout(writes: Sequence[Write], log_round: int, tuning: Tuning) -> bool:
    """False once only whole rounds can decide one of them."""
    oldest = log_round - _REMEMBERED_SHARE * tuning.window_rounds
    return all(_is_plain(write) and (write.seen is None or write.seen.round >= oldest) for write in writes)


def _is_plain(write: Write) -> bool:
    if write.fences or write.large or write.refusal:  # that waits for a whole round to be confirmed
        return False
    if (request := write.request) is None:
        return True
    return not (write.is_internal or request.objects() or any(key >= SYSTEM for key in request.writes.keys))
