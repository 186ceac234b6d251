"""Importing and exporting files."""

import os
import threading
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import IO

from msgspec import Struct

from bucketlog.api.base import AsyncBase, BlockingBase, blocking
from bucketlog.api.views import View
from bucketlog.checkout import naming_writes
from bucketlog.errors import Diverged
from bucketlog.leases.fences import ambient_fences
from bucketlog.protocol.documents import require_message


class Imported(Struct, frozen=True):
    commit: int  # a file with no record makes no commit, and gives the current one
    lineage: str
    records: int  # written
    duplicates: int = 0  # left out, since a later one in the file had the same key


class Exported(Struct, frozen=True):
    commit: int
    lineage: str
    records: int


class AsyncTransfer(AsyncBase):
    async def import_file(
        self,
        file: str | os.PathLike[str] | IO[bytes],
        format: str | None = None,
        *,
        key: str | None = None,
        types: Mapping[str, str] | None = None,
        prefix: str = "",
        encoding: str | None = None,
        quoting: str | None = None,
        duplicates: str = "refuse",
        message: str = "",
        progress: Callable[[str, int, int], None] | None = None,
    ) -> Imported:
        """Put every record of a JSON Lines, CSV or TSV file, in one commit. Other records stay.

        `key` names the column or field that holds the keys, and `prefix` goes before each. `types` makes columns
        "int", "float", "number", "bool" or "json". `encoding` is UTF-8 unless given, and `quoting` may be "double" or
        "none". A repeated key is refused, unless `duplicates` is "last", which keeps the last record of each.
        `progress(step, done, total)` may be called on any thread; a total of 0 is unknown.
        """
        from bucketlog.transfer.importer import Importer
        from bucketlog.transfer.options import Options, format_of

        require_message(message)
        format = format_of(file, key) if format is None else format
        options = Options(format, key, types or {}, prefix, encoding, quoting, duplicates)
        importer = Importer(self._checkout, file, options, progress)
        with naming_writes():  # it may be interrupted as it tidies up after its commit
            reached = await importer.run(message, ambient_fences(self._checkout)) or self._checkout.position
        return Imported(reached.commit, reached.lineage.hex(), importer.records, importer.duplicates)

    async def export(self, file: str | os.PathLike[str] | IO[bytes], prefix: str = "") -> Exported:
        """Write the records of one commit as JSON Lines, in key order. A path is replaced only once they all are."""
        from bucketlog.snapshots.folding import in_thread
        from bucketlog.transfer.exporting import replacing, write_lines
        from bucketlog.transfer.source import require_binary

        checkout = self._checkout
        try:
            scan = await checkout.read(lambda view: View(view, checkout.note_damage).scan(prefix), self._max_staleness)
        except Diverged:
            if self._max_staleness is not None:
                raise
            # The bucket has lost a write that this copy is waiting for. Export is the way out, so it does not wait.
            scan = View(checkout.view(), checkout.note_damage).scan(prefix)

        def write(stop: threading.Event) -> int:
            if isinstance(file, str | os.PathLike):
                with replacing(Path(file), checkout.env) as stream:
                    return write_lines(scan.raw_batches(), stream, stop)
            require_binary(file, "write")
            return write_lines(scan.raw_batches(), file, stop)

        return Exported(scan.commit, scan.lineage, await in_thread(checkout, write))


class Transfer(BlockingBase):
    import_file = blocking(AsyncTransfer.import_file)
    export = blocking(AsyncTransfer.export)
