"""When commits were made, for those that the history has dropped. So a record's version always tells its age."""

import math
from typing import Final

from msgspec import json

from bucketlog.protocol.expiry import rules_in
from bucketlog.protocol.records import SYSTEM, State, Writes

DATES_KEY: Final = SYSTEM + b"dates"

Date = tuple[int, int]  # a commit, and a time by which it had been made

_ERROR_SHARE: Final = 1 / 40  # of a commit's age, by which thinning may make it seem younger
_SHORT_HISTORY_S: Final = 3600  # a shorter one is dropped too often to make commits for dates that no rule uses


def dates_in(state: State) -> list[Date]:
    return json.decode(entry[0], type=list[Date]) if (entry := state.get(DATES_KEY)) else []


class DateTable:
    """Keeps the last commit of each span of time. Spans double with age and nest, so thinning again adds no error."""

    def __init__(self, now: float) -> None:
        self._now = now
        self._by_span: dict[tuple[int, int], Date] = {}

    def add(self, commit: int, made_by: float) -> None:
        if made_by < math.inf:
            date, bits = (commit, math.ceil(made_by)), int(abs(self._now - made_by) * _ERROR_SHARE / 2).bit_length()
            span = bits, date[1] >> bits
            self._by_span[span] = max(date, self._by_span.get(span, date))

    def noting(self, state: State, costs_a_commit: bool) -> list[Writes]:
        """With those that are stored. It needs no precondition, since a lost date only makes records seem younger."""
        for date in (stored := dates_in(state)):
            self.add(*date)
        dates: list[Date] = []
        for commit, time in sorted(self._by_span.values(), key=lambda date: date[1]):
            if commit > (dates[-1][0] if dates else 0):
                dates.append((commit, time))
        if dates == stored or (costs_a_commit and self._now - dates[-1][1] < _SHORT_HISTORY_S and not rules_in(state)):
            return []
        return [Writes([DATES_KEY], [json.encode(dates)])]
