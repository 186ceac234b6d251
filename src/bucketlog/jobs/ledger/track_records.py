"""Which machines keep failing at which jobs. A fleet in which nothing fails writes none of this.

It is kept by machine, so that it outlasts a runner. It is only advice: it never makes a completion conflict, and a
wrong date costs at most a wait.
"""

from collections.abc import Iterable
from itertools import pairwise
from typing import Final

from xxhash import xxh32_hexdigest

from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.model import Outcome
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import State, prefix_end

Work = tuple[str, str]  # a name, and the queue that its jobs came from
Dates = dict[str, int]

STREAK: Final = 3  # different jobs that fail in a row
_KEPT_S: Final = 3600
_WITNESSES: Final = 4  # machines whose successes are noted
_RECENT_S: Final = 600
_FIRST_WAIT_S, _LONGEST_WAIT_S = 60, 600
_MOST_FAILURES: Final = STREAK + 4  # enough tries to reach the longest wait


class TrackRecords:
    """For each kind of work: each machine's failures since its last success, and some successes beside those."""

    def __init__(self) -> None:
        self._failures: dict[Work, dict[str, Dates]] = {}  # by machine, and then by a hash of the job's id
        self._successes: dict[Work, Dates] = {}  # by machine

    @classmethod
    def of(cls, state: State) -> "TrackRecords":
        records = cls()
        for key, value, _ in state.scan(keys.TRACKS, prefix_end(keys.TRACKS)):
            records.apply(key, value)
        return records

    def apply(self, key: bytes, value: bytes | None) -> None:
        work, machine = keys.parse_track(key)
        dates = ledger.decode(value, Dates) if value else {}
        if not machine:
            self._successes[work] = dates
        elif dates:
            self._failures.setdefault(work, {})[machine] = dates
        elif self._failures.get(work, {}).pop(machine, None) and not self._failures[work]:
            del self._failures[work]

    def streak(self, work: Work, machine: str, now: float) -> list[int]:
        """The dates of its last few failures in a row, oldest first."""
        dates = self._failures.get(work, {}).get(machine, {}).values()
        return sorted(at for at in dates if abs(now - at) < _KEPT_S)

    def suspects(self, now: float, machine: str | None = None) -> dict[tuple[Work, str], list[int]]:
        """The full streaks, of that machine or of all."""
        places = ((work, it) for work, failed in self._failures.items() for it in ([machine] if machine else failed))
        return {place: streak for place in places if len(streak := self.streak(*place, now)) >= STREAK}

    def failing(self, work: Work, now: float) -> set[str]:
        """The machines with a full streak, other than those that have not tried for long."""
        streaks = ((machine, self.streak(work, machine, now)) for machine in self._failures.get(work, ()))
        return {machine for machine, it in streaks if len(it) >= STREAK and now - it[-1] < 2 * _LONGEST_WAIT_S}

    def succeeded(self, work: Work, now: float, since: float | None = None) -> set[str]:
        """Some of the machines that have done that work since then, or lately."""
        since = now - _RECENT_S if since is None else since
        return {machine for machine, at in self._successes.get(work, {}).items() if since <= at < now + _RECENT_S}

    def noting(self, work: Work, machine: str, id: str, outcome: Outcome, now: float) -> Request:
        """For an attempt's completion. They are patches, since a machine's attempts may end together."""
        failed, key = self._failures.get(work, {}), keys.track_key(work, machine)
        if outcome in ("failed", "timeout"):
            return _adding(key, failed.get(machine, {}), xxh32_hexdigest(id.encode()), now, _MOST_FAILURES)
        if outcome != "done" or not failed:
            return Request()
        clearing = Request(ledger.writes_of({key: None} if machine in failed else {}))
        starts = [
            began_at(streak) for other in failed if other != machine and (streak := self.streak(work, other, now))
        ]
        if not starts or machine in (noted := self.succeeded(work, now, max(starts))) or len(noted) >= _WITNESSES:
            return clearing
        successes = self._successes.get(work, {})
        return ledger.joined(clearing, _adding(keys.track_key(work, ""), successes, machine, now, _WITNESSES))


def next_try_at(streak: list[int]) -> int:
    """Each failed try doubles the wait. Jobs that were running together are no tries."""
    tries = sum(later - earlier >= _FIRST_WAIT_S for earlier, later in pairwise(streak[STREAK - 1 :]))
    return streak[-1] + min(_FIRST_WAIT_S << tries, _LONGEST_WAIT_S)


def began_at(streak: list[int]) -> int:
    """Another's earlier success or failure says nothing of the jobs that it is failing now."""
    return streak[-STREAK:][0]


def outdated(state: State, now: float) -> Iterable[Expectation]:
    for key, value, version in state.scan(keys.TRACKS, prefix_end(keys.TRACKS)):
        if all(abs(now - at) >= _KEPT_S for at in ledger.decode(value, Dates).values()):
            yield key, version


def _adding(key: bytes, dates: Dates, name: str, now: float, most: int) -> Request:
    others = sorted(dates.keys() - {name}, key=lambda it: (abs(now - dates[it]), it))
    return Request(patches=[(key, ledger.encode(dict.fromkeys(others[most - 1 :]) | {name: int(now)}))])
