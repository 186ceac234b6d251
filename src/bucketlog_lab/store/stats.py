"""Counts of requests and their bytes, headers included, and what S3 Standard would charge for them."""

from collections import Counter
from collections.abc import Iterable
from typing import Final, NamedTuple

NO_REPLY: Final = 0  # in place of a status
DOLLARS_PER_MILLION: Final = {"GET": 0.40, "HEAD": 0.40, "PUT": 5.0, "LIST": 5.0, "POST": 5.0, "DELETE": 0.0}


class Row(NamedTuple):
    site: str
    kind: str
    status: int
    requests: int
    bytes_in: int
    bytes_out: int

    def dollars(self) -> float:
        """S3 does not bill for its own failures. Everything else is assumed billed, 304s and 412s too."""
        return 0.0 if self.status >= 500 else self.requests * DOLLARS_PER_MILLION[self.kind] / 1e6


class Stats:
    def __init__(self, rows: Iterable[Row]) -> None:
        sums: dict[tuple[str, str, int], tuple[int, int, int]] = {}
        for row in rows:
            requests, bytes_in, bytes_out = sums.get(row[:3], (0, 0, 0))
            sums[row[:3]] = (requests + row.requests, bytes_in + row.bytes_in, bytes_out + row.bytes_out)
        self.rows = [Row(*group, *counts) for group, counts in sorted(sums.items()) if counts[0]]

    def __sub__(self, earlier: "Stats") -> "Stats":
        return Stats(self.rows + [Row(*row[:3], -row.requests, -row.bytes_in, -row.bytes_out) for row in earlier.rows])

    def at(self, *sites: str) -> "Stats":
        return Stats(row for row in self.rows if row.site in sites)

    def requests(self, kind: str | None = None, status: int | None = None) -> int:
        return sum(row.requests for row in self._of(kind) if status in (None, row.status))

    def bytes_in(self, kind: str | None = None) -> int:
        return sum(row.bytes_in for row in self._of(kind))

    def bytes_out(self, kind: str | None = None) -> int:
        return sum(row.bytes_out for row in self._of(kind))

    def dollars(self) -> float:
        """For the requests alone."""
        return sum(row.dollars() for row in self.rows)

    def by_kind(self) -> dict[str, int]:
        return {row.kind: self.requests(row.kind) for row in self.rows}

    def by_status(self) -> dict[int, int]:
        counts: Counter[int] = Counter()
        for row in self.rows:
            counts[row.status] += row.requests
        return dict(sorted(counts.items()))

    def table(self) -> str:
        rows = Stats(row._replace(site="") for row in self.rows).rows
        line = "{:<7}{:>7}{:>13,}{:>17,}{:>17,}{:>12.6f}".format
        return "\n".join(
            [
                f"{'kind':<7}{'status':>7}{'requests':>13}{'bytes in':>17}{'bytes out':>17}{'dollars':>12}",
                *(line(row.kind, row.status or "none", *row[3:], row.dollars()) for row in rows),
                line("all", "", self.requests(), self.bytes_in(), self.bytes_out(), self.dollars()),
            ]
        )

    def _of(self, kind: str | None) -> list[Row]:
        return [row for row in self.rows if kind in (None, row.kind)]
