"""A transaction reads one commit, and saves its writes only if all that it read is unchanged."""

import heapq
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from copy import copy
from decimal import Decimal
from itertools import chain, islice, starmap
from operator import itemgetter
from typing import TYPE_CHECKING, Any

from bucketlog.api.records import record_of
from bucketlog.api.results import Record
from bucketlog.api.scans import Scan
from bucketlog.api.views import View, Where
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict
from bucketlog.local.tail import with_changes
from bucketlog.local.view import Columns
from bucketlog.protocol import documents
from bucketlog.protocol.documents import decode_value, encode_key, encode_value
from bucketlog.protocol.json_text import merge_patch
from bucketlog.protocol.numbers import add_numbers
from bucketlog.protocol.proposals import RangeCheck, Request
from bucketlog.protocol.records import Changes, Row, Writes

if TYPE_CHECKING:
    from bucketlog.jobs.ledger.submit import NewJobs
    from bucketlog.jobs.model import When


_ROWS_AT_ONCE = 256


def _in_batches(rows: Iterator[Row]) -> Iterator[Columns]:
    while batch := list(islice(rows, _ROWS_AT_ONCE)):
        keys, values, versions = zip(*batch, strict=True)
        yield list(keys), list(values), list(versions)


class Transaction:
    """Its reads see its own writes, and never wait."""

    def __init__(self, view: View, checkout: Checkout) -> None:
        self.commit = view.commit
        self.lineage = view.lineage
        self._view = view
        self._checkout = checkout
        self._jobs: NewJobs = {}
        self._expect: dict[bytes, int] = {}
        self._ranges: dict[tuple[bytes, bool], RangeCheck] = {}  # the furthest scan from each key, in each direction
        self._uncounted: set[tuple[bytes, bytes, bool]] = set()  # filters' ranges, counted only for a commit
        self._writes: dict[bytes, bytes | None] = {}
        self._puts: list[bytes] = []  # sorted, and up to date but for
        self._unsorted: set[bytes] = set()  # the keys that were written since the last scan
        # For each scan: what is left of its range after the stored records at its front that were written over, and
        # how many those are. So a loop that takes a queue's first record does not pass all the earlier ones again.
        self._fronts: dict[tuple[bytes, bytes, bool], tuple[bytes, bytes, int]] = {}

    def get(self, key: str, *, type: Any = None) -> Record:
        """A record that this transaction wrote has version -1, since its commit has no number yet."""
        encoded_key = encode_key(key)
        if encoded_key in self._writes:
            value = self._writes[encoded_key]
            return record_of(key, (value, -1) if value else None, self.commit, self.lineage, type)
        record = self._view.get(key)
        self._expect[encoded_key] = record.version  # also if it does not fit the type, which the caller may act on
        return record if type is None else self._view.get(key, type=type)

    def get_many(self, keys: Iterable[str], *, type: Any = None) -> list[Record]:
        """A record for each key, in their order."""
        return [self.get(record.key, type=type) for record in self._view.get_many(keys)]

    def scan(
        self,
        prefix: str = "",
        *,
        start: str | None = None,
        end: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
        where: Where | None = None,
        fields: Iterable[str] | None = None,
        sort: Iterable[str] | None = None,
        type: Any = None,
    ) -> Scan:
        """The transaction conflicts with any change in the range, up to the last that an unsorted `limit` lets in."""
        low, high = documents.key_range(prefix, start, end)
        documents.require_limit(limit)
        if where is not None or fields is not None or sort is not None:
            return self._search(low, high, reverse, limit, where, fields, sort, type)
        if low >= high or limit == 0:
            return Scan(iter(()), self.commit, self.lineage)
        unread, hidden, check = self._survey(low, high, reverse, limit)
        self._depend_on(check, reverse)
        stored = (row for row in self._rows(*unread, reverse) if row[0] not in hidden)
        rows = islice(heapq.merge(stored, self._own_rows(check, reverse, limit), reverse=reverse), limit)
        return Scan(_in_batches(rows), self.commit, self.lineage, type=type)

    def put(self, key: str, value: object) -> None:
        """Write a record when the transaction commits."""
        self._write(encode_key(key), encode_value(value, key))

    def delete(self, key: str) -> None:
        """Delete a record, if there is one, when the transaction commits."""
        self._write(encode_key(key), None)

    def add(self, key: str, amount: float | Decimal) -> Any:
        """Add to a number, exactly, and give the total. An absent key counts as 0."""
        encoded, record = documents.encode_amount(key, amount), self.get(key)
        total = add_numbers(encode_value(record.value, key) if record.exists else b"0", encoded)
        if total is None:
            raise Conflict(f"{key!r} does not hold a number, or the sum is too large, so nothing was written.", key)
        self._write(encode_key(key), total)
        return decode_value(total)

    def patch(self, key: str, fields: object) -> None:
        """Merge fields into a record, as `db.patch` does."""
        patch = documents.encode_patch(key, fields)
        self.put(key, decode_value(merge_patch(encode_value(self.get(key).value, key), patch)))

    def submit(
        self,
        name: str,
        id: str | None = None,
        args: Any = None,
        *,
        queue: str | None = None,
        priority: int | None = None,
        delay: float = 0,
        after: Iterable[str] = (),
        when: "When" = "done",
        group: str | None = None,
        supersede: bool = False,
    ) -> str:
        """Submit a job with this transaction's commit, and give its id. The options are those of `jobs.submit`."""
        from bucketlog.jobs.ledger.submit import add_submission

        job = {"name": name, "id": id, "args": args, "queue": queue, "priority": priority, "delay": delay}
        job |= {"after": after, "when": when, "group": group, "supersede": supersede}
        return add_submission(self._checkout, self._jobs, job)

    def _write(self, key: bytes, value: bytes | None) -> None:
        self._writes[key] = value
        self._unsorted.add(key)

    def _depend_on(self, check: RangeCheck, reverse: bool) -> None:
        anchor = check.end if reverse else check.start, reverse
        if (known := self._ranges.get(anchor)) is None or check.start < known.start or check.end > known.end:
            self._ranges[anchor] = check

    def _search(
        self,
        low: bytes,
        high: bytes,
        reverse: bool,
        limit: int | None,
        where: object,
        fields: object,
        sort: object,
        type: Any,
    ) -> Scan:
        """It depends on the records that do not match too, since a change could make one match."""
        view = self._with_own_writes(low, high)
        scan = view._scan_of(view._search((low, high), reverse, limit, where, fields, sort), type)
        if low >= high or limit == 0:
            return scan
        if limit and sort is None and len(keys := list(chain.from_iterable(scan._source.map(itemgetter(0))))) == limit:
            low, high = (keys[-1], high) if reverse else (low, keys[-1] + b"\0")
        self._uncounted.add((low, high, reverse))
        return scan

    def _with_own_writes(self, low: bytes, high: bytes) -> View:
        view, keys = copy(self._view), [key for key in self._writes if low <= key < high]
        view._view = copy(view._view)
        own = Changes(keys, [self._writes[key] for key in keys], [-1] * len(keys))
        view._view.layers = with_changes(view._view.layers, own)
        return view

    def _rows(self, low: bytes, high: bytes, reverse: bool) -> Iterator[Row]:
        return chain.from_iterable(starmap(zip, self._view._batches(low, high, reverse, None)))

    def _survey(
        self, low: bytes, high: bytes, reverse: bool, limit: int | None
    ) -> tuple[tuple[bytes, bytes], set[bytes], RangeCheck]:
        """The range of stored records that a scan must read, those in it that are written over, and its check."""
        scan, found, hidden = (low, high, reverse), 0, set()
        first, last, count = self._fronts.get(scan, (low, high, 0))
        for key, _, _ in self._rows(first, last, reverse):
            count += 1
            if key not in self._writes:
                if (found := found + 1) == limit:
                    first, last = (key, last) if reverse else (first, key + b"\0")
                    low, high = (first, high) if reverse else (low, last)
                    break
            elif found:
                hidden.add(key)
            else:
                first, last = (first, key) if reverse else (key + b"\0", last)
                self._fronts[scan] = first, last, count
        return (first, last), hidden, RangeCheck(low, high, count, self.commit)

    def _own_rows(self, check: RangeCheck, reverse: bool, limit: int | None) -> list[tuple[bytes, Any, int]]:
        puts = self._puts
        for key in sorted(self._unsorted):
            at = bisect_left(puts, key)
            puts[at : bisect_right(puts, key, at)] = [] if self._writes[key] is None else [key]
        self._unsorted.clear()
        places = range(bisect_left(puts, check.start), bisect_left(puts, check.end))
        return [(puts[at], self._writes[puts[at]], -1) for at in (places[::-1] if reverse else places)[:limit]]

    async def _request(self, message: str) -> Request:
        writes = Writes(list(self._writes), list(self._writes.values()))
        documents.require_commit_size(len(writes.keys) + len(self._expect), writes.size())
        message = documents.require_message(message)
        for low, high, reverse in sorted(self._uncounted) if writes.keys or self._jobs else ():
            stored = self._view._scan_of(self._view._search((low, high), False, None, None, None))
            [total] = await stored._group_by_aside((), ())
            self._depend_on(RangeCheck(low, high, total.count, self.commit), reverse)
        ranges, lineage = list(self._ranges.values()), bytes.fromhex(self.lineage)
        request = Request(writes, [*self._expect.items()], ranges=ranges, message=message, lineage=lineage)
        if not self._jobs:
            return request
        from bucketlog.jobs.ledger import ledger
        from bucketlog.jobs.ledger import submit as submissions

        await submissions.redate(self._checkout, self._jobs)
        latest = self._checkout.clock.latest()
        return ledger.joined(request, submissions.adding(self._view._view, self._jobs, latest))
