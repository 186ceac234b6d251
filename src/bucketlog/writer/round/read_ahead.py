"""Reads the records that a crowd's proposals replace while the round before is being swapped, and keeps them."""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from bucketlog.errors import Error
from bucketlog.local.copy import LocalView
from bucketlog.protocol.records import Entry, Row

_MOST_KEPT = 100_000
_MOST_KEPT_BYTES = 1024  # of a value


class ReadAhead:
    """The records at `chain`: one view, under what this process's own rounds have written since."""

    def __init__(self, view: LocalView) -> None:
        self._base = self.view = view
        self.chain = view.position.chain
        self.entries: dict[bytes, Entry | None] = {}
        self._is_bulky = False

    def fetch(self, keys: Iterable[bytes]) -> None:
        with suppress(Error):  # the judge will meet it too
            for key in keys:
                self.get(key)

    def advance(self, chain: bytes, written: dict[bytes, Entry | None]) -> None:
        self.chain = chain
        self.entries |= written
        self._is_bulky |= any(len(entry[0]) > _MOST_KEPT_BYTES for entry in written.values() if entry)

    def serves(self, view: LocalView) -> bool:
        """False once the copy has other files: the old ones may be damaged, or hold what must be erased."""
        is_small = not self._is_bulky and len(self.entries) <= _MOST_KEPT
        return is_small and view.position.chain == self.chain and view.tables is self._base.tables

    def get(self, key: bytes) -> Entry | None:
        if key in self.entries:
            return self.entries[key]
        if (entry := self._base.get(key)) is None or len(entry[0]) <= _MOST_KEPT_BYTES:
            self.entries[key] = entry
        return entry

    def scan(self, start: bytes, end: bytes) -> Iterator[Row]:
        return self.view.scan(start, end)
