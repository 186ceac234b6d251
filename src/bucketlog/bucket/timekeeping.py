"""What time it is, from three sources of which any one may be wrong: the bucket's dates, this machine's date, and
the time that this machine has counted since the last reply.

The bucket's clock is the one that the fleet shares, so it always wins in the end. But a date from it is trusted only
if one of the others bears it out, or once the bucket has kept to it for a while.
"""

import enum
import math
from collections.abc import Sequence
from datetime import UTC, datetime
from functools import lru_cache
from typing import Final

from bucketlog.bucket.interface import Bucket
from bucketlog.environment import Environment

_MONTHS = [b"Jan", b"Feb", b"Mar", b"Apr", b"May", b"Jun", b"Jul", b"Aug", b"Sep", b"Oct", b"Nov", b"Dec"]

SETTLE_S: Final = 30.0  # dates that nothing bears out are used after this long,
PROOF_S: Final = 3600.0  # and overrule the other sources after this long
MARGIN_S: Final = 60.0  # a stored time that is further ahead than this came from a wrong clock
SURE_SHARE: Final = 0.96  # of what a boot clock counts, so much has surely passed
_AGREEMENT_S: Final = 3.0  # a date is rounded to the second, and takes a while to arrive
_ROUNDING_S: Final = 1.0  # S3 rounds its dates up and other servers down, and no reply tells which
STAMP_KEPT_S: Final = 60.0  # in which two clocks drift apart by less than a request takes


class BucketClock:
    """The time at which the bucket's dates tick over. If it rounds them up, that is a second ahead of its clock.

    Replies at different moments of a second narrow the error to their latency.
    """

    def __init__(self) -> None:
        self._offset_s: float | None = None

    def observe(self, date_header: bytes, sent_at: float, received_at: float) -> None:
        date = parse_date(date_header)
        if date is None:
            return
        least_s, most_s = date - received_at, date + 1 - sent_at
        if self._offset_s is None or not least_s <= self._offset_s <= most_s:
            self._offset_s = least_s

    def read(self, now: float) -> float | None:
        return None if self._offset_s is None else now + self._offset_s


@lru_cache(maxsize=4)
def parse_date(header: bytes) -> float | None:
    # Importing email.utils for this would cost every command more than its request.
    try:
        _, day, month, year, time_of_day, _ = header.split()
        hour, minute, second = map(int, time_of_day.split(b":"))
        return datetime(int(year), _MONTHS.index(month) + 1, int(day), hour, minute, second, tzinfo=UTC).timestamp()
    except (ValueError, OverflowError):
        return None


class Trust(enum.Enum):
    NONE = enum.auto()  # no reply yet, or this machine disagrees with dates that have only just begun
    SETTLED = enum.auto()  # the bucket has kept to them for SETTLE_S: enough to start work by
    PROVEN = enum.auto()  # this machine has agreed, or they have lasted for PROOF_S: enough to undo another's work by


class Timekeeper:
    """Times are Unix seconds. An offset is such a time less `env.now()`."""

    def __init__(self, bucket: Bucket, env: Environment) -> None:
        self.bucket = bucket
        self._env = env
        self._trust = Trust.NONE
        self._trusted_offset_s = 0.0
        self._wall_error_s = 0.0  # the trusted time less this machine's date
        self._used_offset_s: float | None = None
        self._newest_offset_s = math.inf
        self._steady_since = math.inf  # when the run of replies that agree with the newest began
        self._stamp, self._stamp_heard_at = -math.inf, -math.inf
        self._disputed_until = -math.inf

    def note_reply(self) -> None:
        began_at = self._env.now()
        if (date := self.bucket.time()) is None:
            return
        error_s, now = date - self._env.wall_time(), self._env.now()
        if now - began_at > _ROUNDING_S:  # a stall between these readings would pass for a step of a date
            return self.note_reply()
        offset_s = date - now
        if not _agree(offset_s, self._newest_offset_s):
            self._steady_since = now
        self._newest_offset_s, steady_s = offset_s, now - self._steady_since

        is_borne_out = _agree(offset_s, self._trusted_offset_s) or _agree(error_s, self._wall_error_s)
        if _agree(error_s, 0) or steady_s >= PROOF_S:
            self._trust = Trust.PROVEN
        elif self._trust is Trust.NONE or not is_borne_out:
            if self.is_settled and steady_s < SETTLE_S:
                return
            if self.is_settled and self._trust is Trust.PROVEN:
                self._used_offset_s = offset_s  # processes that have started since use it, and they must work together
                return
            self._trust = Trust.SETTLED if steady_s >= SETTLE_S else Trust.NONE
        self._used_offset_s = self._trusted_offset_s = offset_s
        self._wall_error_s = error_s

    def note_stamp(self, stamp: float) -> None:
        """A time that the bucket has just given without rounding it. Its clock has reached that, whatever its dates."""
        if self.is_settled and _agree(stamp, self.latest_likely()):
            self._stamp, self._stamp_heard_at = stamp, self._env.now()

    def note_log(self, times: Sequence[float]) -> float:
        """Gives the seconds for which slots must wait for this machine's date, unless the log shows that to be behind.

        Of the last hour's times only the log's first counts, since the same wrong dates may have gone into them.
        """
        own, date = self._env.wall_time(), self.time()
        reached = max((time for time in times if time <= date - PROOF_S), default=min(times))
        if self.is_proven or date <= own or reached > own + _AGREEMENT_S:
            return 0.0
        self._disputed_until = min(self._steady_since, self._env.now()) + PROOF_S
        return max(0.0, self._disputed_until - self._env.now())

    @property
    def is_settled(self) -> bool:
        """Whether two sources agree. If one of this machine's own has jumped, the next reply shows which."""
        by_wall = self._env.wall_time() + self._wall_error_s
        return self._trust is not Trust.NONE and _agree(by_wall, self._env.now() + self._trusted_offset_s)

    @property
    def is_proven(self) -> bool:
        return self._trust is Trust.PROVEN and self.is_settled

    @property
    def has_heard(self) -> bool:
        return self._used_offset_s is not None

    def time(self) -> float:
        """The best guess, for what a mistake only slows or mislabels. It is this machine's until the first reply."""
        if self._used_offset_s is None:
            return self.bucket.time() or self._env.wall_time()
        return self._env.now() + self._used_offset_s

    def present(self) -> float:
        """Unlike `time`, it does not follow a jump that this machine contradicts."""
        return self.earliest() if self.is_settled else self.time() - _ROUNDING_S

    def delays_begin(self) -> float:
        """The later of the two dates, so that one which is behind cuts no delay short."""
        return max(self.present(), self._env.wall_time() - _ROUNDING_S)

    def delays_end(self) -> float:
        """The earlier of the two dates. A delay that is due by then is over."""
        return min(self.earliest(), self._env.wall_time())

    def earliest(self) -> float:
        """It is no earlier than this, unless the log disputes it."""
        dated, since_s = min(self._candidates()), self._env.now() - self._stamp_heard_at
        return max(dated - _ROUNDING_S, min(dated, self._stamp + since_s) if since_s < STAMP_KEPT_S else -math.inf)

    def due_time(self) -> float:
        """Slots that are due by then may start."""
        is_disputed = self._env.now() < self._disputed_until and not self.is_proven
        return min(self.earliest(), self._env.wall_time()) if is_disputed else self.earliest()

    def fine_time(self) -> float:
        """Rounding puts `time` up to a second out, either way. This machine's clock serves within that."""
        return self._refined(self.time())

    def job_time(self) -> float:
        """What jobs are dated by. It follows the same dates as `present`, but is as fine as `fine_time`."""
        return self._refined(self.latest_likely() if self.is_settled else self.time())

    def _refined(self, coarse: float) -> float:
        own = self._env.wall_time()
        return min(max(own, coarse - _ROUNDING_S), coarse + _ROUNDING_S) if _agree(own, coarse) else coarse

    def latest_likely(self) -> float:
        """It is no later than this, unless dates that have settled are wrong."""
        return max(self._candidates())

    def latest(self) -> float:
        """But for rounding it is no later than this, so what must be kept for a while is counted from here."""
        return self.job_time() if self.is_proven else max(self.latest_likely(), self._env.wall_time())

    def proven_bounds(self) -> tuple[float, float]:
        """The earliest and the latest, for steps that cannot be undone. Any source that is not disproved counts."""
        times = [self.time(), *self._candidates()]
        if self._trust is not Trust.PROVEN:
            times.append(self._env.wall_time())
        return min(times) - _ROUNDING_S, max(times)

    def widest_bounds(self) -> tuple[float, float]:
        """For ages. No source is ever overruled, however long the others have agreed.

        An age is the difference of two such bounds, so it does not matter which way the bucket rounds its dates.
        """
        dates, own = (self.time(), self.bucket.time() or self.time()), self._env.wall_time()
        return min(*dates, own), max(max(dates) + _ROUNDING_S, own)

    def credible(self, stored_time: float) -> float:
        """A time from the past, as the log gives it; or the latest it can be, if a wrong clock must have written it."""
        latest = self.proven_bounds()[1]
        return latest if stored_time > latest + MARGIN_S else stored_time

    def _candidates(self) -> list[float]:
        if self.is_settled:
            return [self._env.now() + self._trusted_offset_s]
        return [self.time(), self._env.wall_time()]


def _agree(one_s: float, other_s: float) -> bool:
    return abs(one_s - other_s) <= _AGREEMENT_S
