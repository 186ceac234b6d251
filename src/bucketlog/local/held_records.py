"""The records that a copy on demand has without the bucket, which may have lost them."""

from collections.abc import Iterator
from itertools import chain

from msgspec.structs import replace

from bucketlog.local.holding import Holding, Miss, kept_ranges
from bucketlog.local.merge import Stream, select
from bucketlog.local.remote_attachments import OutlinedLayer
from bucketlog.local.table import Table
from bucketlog.local.view import LocalView, Tables


class HeldRecords(LocalView):
    """Those of its kept prefixes and its tail that are known to have stood at the commit. It is only for scanning."""

    def __init__(self, view: LocalView, holding: Holding, commit: int) -> None:
        outlined = [layer for layer in view.layers if isinstance(layer, OutlinedLayer)]
        layers = (it.without_attachments() if isinstance(it, OutlinedLayer) else [it] for it in view.layers)
        status = replace(view.status, position=replace(view.position, commit=commit))
        super().__init__(status, _KeptRanges(view.tables, holding), list(chain.from_iterable(layers)))
        self._keep, self._speaks_for = holding.keep, view.speaks_for
        self.unfetched = [each for layer in outlined for each in layer.attachments if each.commit <= commit]

    def _stream(self, start: bytes, end: bytes, reverse: bool) -> Stream:
        for batch in super()._stream(start, end, reverse):
            if any(known := list(map(self._is_known, batch.keys, batch.versions))):
                yield select(batch, known)

    def _is_known(self, key: bytes, version: int) -> bool:
        later = () if key.startswith(self._keep) else (each for each in self.unfetched if each.commit > version)
        try:
            is_told = version <= self.position.commit and self._speaks_for(key)
            return is_told and not any(each.find(key) for each in later)
        except Miss:
            return False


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
