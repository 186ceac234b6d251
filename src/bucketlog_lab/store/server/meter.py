"""One worker's counts."""

from collections import Counter, defaultdict

from bucketlog_lab.store.s3.messages import Request
from bucketlog_lab.store.settings import site_of
from bucketlog_lab.store.stats import Row, Stats


class Meter:
    def __init__(self) -> None:
        self._counts: defaultdict[tuple[str, str, int, bool], list[int]] = defaultdict(lambda: [0, 0, 0])
        self.lags_ms: Counter[int] = Counter()

    def note_lag(self, lag_s: float) -> None:
        self.lags_ms[max(0, round(lag_s * 1000))] += 1

    def count(self, request: Request, status: int, bytes_out: int) -> None:
        counts = self._counts[request.client, request.kind, status, request.is_express]
        counts[0] += 1
        counts[1] += request.head_bytes + len(request.body)
        counts[2] += bytes_out

    def rows(self, client: str | None) -> list[Row]:
        return Stats(row for name, row in self.rows_by_client() if client in (None, name)).rows

    def rows_by_client(self) -> list[tuple[str, Row]]:
        return [
            (name, Row(site_of(name), kind, status, counts[0], counts[1], counts[2], is_express))
            for (name, kind, status, is_express), counts in self._counts.items()
        ]

    def clear(self) -> None:
        self._counts.clear()
        self.lags_ms.clear()
