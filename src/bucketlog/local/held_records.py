"""The records that a copy on demand has without the bucket, which may have lost them."""

from collections.abc import Iterator
from itertools import chain

from bucketlog.local.holding import Holding, kept_ranges
from bucketlog.local.merge import Stream
from bucketlog.local.remote_attachments import OutlinedLayer
from bucketlog.local.table import Table
from bucketlog.local.view import LocalView, Tables


def held_records(view: LocalView) -> LocalView:
    """Its kept prefixes, and the changes in its tail. Every other record looks absent."""
    if (holding := view.tables.holding) is None:
        return view
    layers = (it.without_attachments() if isinstance(it, OutlinedLayer) else [it] for it in view.layers)
    return LocalView(view.status, _KeptRanges(view.tables, holding), list(chain.from_iterable(layers)))


class _KeptRanges(Tables):
    def __init__(self, tables: Tables, holding: Holding) -> None:
        super().__init__([], holding=holding)
        self._tables, self._ranges = tables, sorted(kept_ranges(holding.keep))

    def _candidates(self, key: bytes) -> Iterator[Table]:
        if any(low <= key < high for low, high in self._ranges):
            yield from self._tables._candidates(key)

    def streams(self, start: bytes, end: bytes, reverse: bool = False) -> list[Stream]:
        ranges = [(max(low, start), min(high, end)) for low, high in self._ranges]
        return [self._tables.stream(low, high, reverse) for low, high in ranges if low < high]
