"""A transaction reads one commit, and saves its writes only if all that it read is unchanged."""

from collections.abc import Iterator
from decimal import Decimal
from itertools import islice
from typing import TYPE_CHECKING, Any

from bucketlog.api.results import Record
from bucketlog.api.views import View
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict
from bucketlog.protocol import documents
from bucketlog.protocol.documents import decode_value, encode_key, encode_value
from bucketlog.protocol.json_text import merge_patch
from bucketlog.protocol.numbers import add_numbers
from bucketlog.protocol.proposals import RangeCheck, Request
from bucketlog.protocol.records import Writes

if TYPE_CHECKING:
    from bucketlog.jobs.submit import NewJobs


class Transaction:
    """Its reads see its own writes, and never wait."""

    def __init__(self, view: View, checkout: Checkout) -> None:
        self.commit = view.commit
        self.lineage = view.lineage
        self._view = view
        self._checkout = checkout
        self._jobs: NewJobs = {}
        self._expect: dict[bytes, int] = {}
        self._ranges: list[RangeCheck] = []
        self._writes: dict[bytes, bytes | None] = {}

    def get(self, key: str) -> Record:
        """A record that this transaction wrote has version -1, since its commit has no number yet."""
        encoded_key = encode_key(key)
        if encoded_key in self._writes:
            return self._own_record(encoded_key)
        record = self._view.get(key)
        self._expect[encoded_key] = record.version
        return record

    def scan(
        self,
        prefix: str = "",
        *,
        start: str | None = None,
        end: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> Iterator[Record]:
        """The transaction conflicts with any change in the range, up to the last record that `limit` lets in."""
        low, high = documents.key_range(prefix, start, end)
        reach = limit and limit + len(self._writes)  # own deletions may hide that many
        stored = list(self._view.scan(prefix, start=start, end=end, reverse=reverse, limit=reach))
        if stored and len(stored) == reach:
            last = stored[-1].key.encode()
            low, high = (last, high) if reverse else (low, last + b"\0")
        if low < high and limit != 0:
            self._ranges.append(RangeCheck(low, high, len(stored), self.commit))
        records = {record.key: record for record in stored}
        records.update({key.decode(): self._own_record(key) for key in self._writes if low <= key < high})
        # Code point order is UTF-8 byte order.
        return islice((records[key] for key in sorted(records, reverse=reverse) if records[key].exists), limit)

    def put(self, key: str, value: object) -> None:
        """Write a record when the transaction commits."""
        self._writes[encode_key(key)] = encode_value(value, key)

    def delete(self, key: str) -> None:
        """Delete a record, if there is one, when the transaction commits."""
        self._writes[encode_key(key)] = None

    def add(self, key: str, amount: float | Decimal) -> Any:
        """Add to a number, exactly, and give the total. An absent key counts as 0."""
        encoded, record = documents.encode_amount(key, amount), self.get(key)
        total = add_numbers(encode_value(record.value, key) if record.exists else b"0", encoded)
        if total is None:
            raise Conflict(f"{key!r} does not hold a number to add to, so nothing was written.", key)
        self._writes[encode_key(key)] = total
        return decode_value(total)

    def patch(self, key: str, fields: object) -> None:
        """Merge fields into a record, as `db.patch` does."""
        self.put(key, decode_value(merge_patch(encode_value(self.get(key).value, key), encode_value(fields, key))))

    def submit(
        self,
        name: str,
        id: str | None = None,
        args: Any = None,
        *,
        queue: str | None = None,
        priority: int | None = None,
        delay: float = 0,
    ) -> str:
        """Submit a job with this transaction's commit, and give its id. The options are those of `jobs.submit`."""
        from bucketlog.jobs.submit import add_submission

        return add_submission(
            self._checkout,
            self._jobs,
            {"name": name, "id": id, "args": args, "queue": queue, "priority": priority, "delay": delay},
        )

    def _own_record(self, key: bytes) -> Record:
        if (value := self._writes[key]) is None:
            return Record(key.decode(), None, 0, self.commit, self.lineage)
        return Record(key.decode(), decode_value(value), -1, self.commit, self.lineage)

    async def _request(self, message: str) -> Request:
        writes = Writes(list(self._writes), list(self._writes.values()))
        documents.require_commit_size(len(writes.keys) + len(self._expect), writes.size())
        documents.require_message(message)
        expect, lineage = list(self._expect.items()), bytes.fromhex(self.lineage)
        request = Request(writes, expect=expect, ranges=self._ranges, message=message, lineage=lineage)
        if not self._jobs:
            return request
        from bucketlog.jobs import ledger
        from bucketlog.jobs import submit as submissions

        await submissions.redate(self._checkout, self._jobs)
        return ledger.joined(request, submissions.adding(self._view._view, self._jobs))
