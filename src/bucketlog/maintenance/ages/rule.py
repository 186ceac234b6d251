"""Nothing is deleted for its age on the word of one clock, or of two that may be one.

Both dates must say that it is old. Amazon's is independent of this machine's, but any other server's may not be, so
there boot clocks must also have counted the age. journal/counted-ages.md argues that they never count too much.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property, partial
from typing import Final

from bucketlog.bucket.timekeeping import SURE_SHARE
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.local.stamps import Stamp, thinned
from bucketlog.protocol.ages import LeastAge, ages_in
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Lineage
from bucketlog.protocol.places import is_amazon

_USUAL_LATENESS: Final = 1 / 8  # of a keep,
_USUAL_LATENESS_S: Final = 5.0  # and this too


class Ages:
    """As of one moment, in the lineage of that `head`. It makes no request."""

    def __init__(self, checkout: Checkout, head: Head, *, by_dates: bool = False, until: float = math.inf) -> None:
        """`by_dates` is for a person who has agreed to that. No date later than `until` is taken to have come."""
        endpoint, home = checkout.bucket.endpoint, head.index.home
        self.need_counting = not (by_dates or (home and home.lists(endpoint) and is_amazon(endpoint)))
        self.date = min(checkout.clock.widest_bounds()[0], until)
        self.uptime = checkout.env.now()
        self._checkout, self._lineages = checkout, head.index.lineages

    def is_over(self, keep_s: float, dated_at: float, commit: int) -> bool:
        """Whether so long has passed since that date, and since that commit."""
        return dated_at + keep_s <= self.date and commit <= self.counted_through(keep_s)

    def is_held_back(self, keep_s: float, dated_at: float, commit: int) -> bool:
        """Whether the dates put it well past that keep, and the count does not."""
        long_ago = self.date - keep_s * (1 + _USUAL_LATENESS) - _USUAL_LATENESS_S
        return dated_at <= long_ago and commit > self.counted_through(keep_s)

    def counted_through(self, keep_s: float) -> float:
        """No later commit may be taken to be that old, whatever the dates say."""
        if not (self.need_counting and keep_s > 0):
            return math.inf
        found = bisect_right(self.stamps, self.uptime - keep_s / SURE_SHARE, key=lambda stamp: stamp.uptime)
        return self.stamps[found - 1].commit if found else 0

    @cached_property
    def stamps(self) -> list[Stamp]:
        """This checkout's own, and those that the store's record implies."""
        return self.load_stamps()

    def load_stamps(self, *, keeps: bool = False) -> list[Stamp]:
        with suppress(Error):  # the next read or write meets it too
            noted, version = ages_in(self._checkout.local.view())
            return self._checkout.stamps.load(partial(self._with_noted, noted, version), keeps=keeps)
        return []

    def _with_noted(self, noted: list[LeastAge], version: int, own: list[Stamp]) -> list[Stamp]:
        lineages = _since_recovery(self._lineages)
        stamps = [stamp for stamp in own if stamp.lineage in lineages]
        if seen := min((stamp for stamp in stamps if stamp.commit >= version), default=None):
            stamps += [Stamp(seen.uptime - age_s / SURE_SHARE, commit, seen.lineage) for commit, age_s in noted]
        return thinned(stamps, self.uptime)


def _since_recovery(lineages: Sequence[Lineage]) -> set[bytes]:
    """A recovery may follow a history in which the numbers that a checkout stamped mean other commits."""
    first = max((n for n, lineage in enumerate(lineages) if lineage.cause != "rewind"), default=0)
    return {lineage.id for lineage in lineages[first:]}
