"""Counts of requests and their bytes, headers included, and what S3 would charge for them."""

from collections import Counter
from collections.abc import Iterable
from typing import Final, NamedTuple

NO_REPLY: Final = 0  # in place of a status
DOLLARS_PER_MILLION: Final = {"GET": 0.40, "HEAD": 0.40, "PUT": 5.0, "LIST": 5.0, "POST": 5.0, "DELETE": 0.0}
EXPRESS_DOLLARS_PER_MILLION: Final = {
    **dict.fromkeys(("GET", "HEAD", "SESSION"), 0.03),
    **dict.fromkeys(("PUT", "LIST", "POST"), 1.13),
    "DELETE": 0.0,
}
EXPRESS_DOLLARS_PER_GB_IN: Final = 0.0032
EXPRESS_DOLLARS_PER_GB_OUT: Final = 0.0006


class Row(NamedTuple):
    site: str
    kind: str
    status: int
    requests: int
    bytes_in: int
    bytes_out: int
    is_express: bool = False

    def dollars(self) -> float:
        """S3 does not bill for its own failures. Everything else is assumed billed, 304s and 412s too."""
        if self.status >= 500:
            return 0.0
        if not self.is_express:
            return self.requests * DOLLARS_PER_MILLION[self.kind] / 1e6
        uploaded = self.bytes_in * EXPRESS_DOLLARS_PER_GB_IN if self.kind == "PUT" else 0.0
        retrieved = self.bytes_out * EXPRESS_DOLLARS_PER_GB_OUT if self.kind == "GET" else 0.0
        return self.requests * EXPRESS_DOLLARS_PER_MILLION[self.kind] / 1e6 + (uploaded + retrieved) / 1e9

    def label(self) -> str:
        return f"Express {self.kind}" if self.is_express else self.kind

    def plus(self, other: "Row") -> "Row":
        return self._replace(
            requests=self.requests + other.requests,
            bytes_in=self.bytes_in + other.bytes_in,
            bytes_out=self.bytes_out + other.bytes_out,
        )

    def negated(self) -> "Row":
        return self._replace(requests=-self.requests, bytes_in=-self.bytes_in, bytes_out=-self.bytes_out)


class Stats:
    def __init__(self, rows: Iterable[Row]) -> None:
        sums: dict[tuple[bool, str, str, int], Row] = {}
        for row in rows:
            group = row.is_express, row.site, row.kind, row.status
            sums[group] = sums[group].plus(row) if group in sums else row
        self.rows = [row for _, row in sorted(sums.items()) if row.requests]

    def __sub__(self, earlier: "Stats") -> "Stats":
        return Stats(self.rows + [row.negated() for row in earlier.rows])

    def express(self) -> "Stats":
        return Stats(row for row in self.rows if row.is_express)

    def standard(self) -> "Stats":
        return Stats(row for row in self.rows if not row.is_express)

    def at(self, *sites: str) -> "Stats":
        return Stats(row for row in self.rows if row.site in sites)

    def requests(self, kind: str | None = None, status: int | None = None) -> int:
        return sum(row.requests for row in self._of(kind) if status in (None, row.status))

    def bytes_in(self, kind: str | None = None) -> int:
        return sum(row.bytes_in for row in self._of(kind))

    def bytes_out(self, kind: str | None = None) -> int:
        return sum(row.bytes_out for row in self._of(kind))

    def dollars(self) -> float:
        """For the requests, and the bytes of directory buckets. Storage and transfer are left out."""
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
        line = "{:<16}{:>7}{:>13,}{:>17,}{:>17,}{:>12.6f}".format
        return "\n".join(
            [
                f"{'kind':<16}{'status':>7}{'requests':>13}{'bytes in':>17}{'bytes out':>17}{'dollars':>12}",
                *(line(row.label(), row.status or "none", *row[3:6], row.dollars()) for row in rows),
                line("all", "", self.requests(), self.bytes_in(), self.bytes_out(), self.dollars()),
            ]
        )

    def _of(self, kind: str | None) -> list[Row]:
        return [row for row in self.rows if kind in (None, row.kind)]
