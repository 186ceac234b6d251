"""Commits a large import's runs as a layer or a new base, using the work that an interrupted try has left."""

import threading
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Final

from msgspec import Struct

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Conflict, DiskError
from bucketlog.local.fold import with_tail_as_run
from bucketlog.local.imported_layer import imported_layer
from bucketlog.local.merge import Stream, merge
from bucketlog.local.table import Table
from bucketlog.local.view import LocalView
from bucketlog.protocol import names
from bucketlog.protocol.files import copied_record
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.index import Index
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import END
from bucketlog.resets.replacement import LayeredReplacement, Replacement
from bucketlog.resets.reset import Reset, until_not_overtaken
from bucketlog.snapshots.folding import current_in_full, in_thread, parts_of
from bucketlog.tasks import Progress, unreported
from bucketlog.transfer.workspace import Workspace, name_of

_NOTE_EVERY_S: Final = 1.0
_UPLOADS: Final = name_of(b"uploads")


class _Built(Struct):
    parts: list[PartRef]
    at: Position


class _Uploads(Struct):
    keys: dict[bytes, str]  # by checksum


class Landing:
    """The last run wins. Their records have version 0, which becomes the commit's."""

    def __init__(
        self, checkout: Checkout, workspace: Workspace, runs: Sequence[Table], progress: Progress | None = None
    ) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._workspace = workspace
        self._runs = runs
        self._name = name_of(b"".join(run.ref.checksum for run in runs))
        self._progress = progress or unreported
        self._uploads = _Uploads({})
        self._noted_at = self._env.now()

    async def commit(self, message: str = "", fences: Sequence[Fence] = ()) -> Decision:
        if any(run.ref.files for run in self._runs):
            raise copied_record("One of the values")
        checkout, builds = self._checkout, 0
        lineage = await checkout.current_lineage()
        await self._recall_uploads(lineage)

        async def attempt() -> Decision:
            nonlocal builds
            head, view = await current_in_full(checkout)
            if view.position.lineage != lineage:
                raise Conflict("The store was rewound or recovered, so nothing was imported. Run the import again.")
            try:
                records = None if builds else await self._env.offload(partial(self._recall_parts, view.position))
                builds += 1
                records = records or await self._build(view, head.index)
                reset = Reset(checkout, records, self._changes, message, self._note_progress, self._uploads.keys)
                return await reset.commit(fences)
            finally:
                self._note_uploads()

        return await until_not_overtaken(checkout, attempt)

    def _changes(self) -> Stream:
        return merge(run.stream(b"", END) for run in self._runs)

    async def _build(self, view: LocalView, index: Index) -> Replacement:
        tuning, size = self._env.tuning, sum(run.ref.size for run in self._runs)
        newest = index.snapshots[-1]
        # Each import makes upkeep begin its base again, so frequent ones must make their own.
        is_base_overdue = newest.layer_bytes >= 2 * tuning.layers_share * index.base.size
        if index.takes_layers(tuning) and size < tuning.layers_share * newest.size and not is_base_overdue:
            return await in_thread(self._checkout, partial(self._build_layer, view))
        parts = await parts_of(self._checkout, view, self._runs)
        await self._env.offload(partial(self._keep, parts, view.position))
        return Replacement(parts, view.position)

    def _build_layer(self, view: LocalView, stop: threading.Event) -> Replacement:
        """Its files depend only on the runs, so a second try finds them uploaded."""
        beneath = with_tail_as_run(scratch := self._checkout.local.scratch(), view)
        return LayeredReplacement(beneath, imported_layer(scratch, beneath, self._runs, stop), view.position)

    def _keep(self, parts: list[Table], at: Position) -> None:
        if older := self._workspace.recall(self._name, _Built):
            runs = {run.ref.checksum for run in self._runs}
            self._workspace.drop(ref for ref in older.parts if ref.checksum not in runs)
        self._workspace.table_set.take(parts)
        self._workspace.remember(self._name, _Built([part.ref for part in parts], at))

    def _recall_parts(self, now: Position) -> Replacement | None:
        """The reset carries what others have written since, so they serve while that is little."""
        built = self._workspace.recall(self._name, _Built)
        if built is None or built.at.lineage != now.lineage:
            return None
        is_recent = 0 <= now.log_bytes - built.at.log_bytes <= self._env.tuning.carried_bytes
        if not (is_recent and self._workspace.holds(built.parts)):
            return None
        # In a table set of the checkout's, where its restore after the commit will find them.
        parts = self._checkout.local.scratch().take(Table(self._workspace.table_set, ref) for ref in built.parts)
        return Replacement(parts, built.at)

    async def _recall_uploads(self, lineage: bytes) -> None:
        """Only those that the bucket still lists: it may have been put back from a backup."""
        if (earlier := self._workspace.recall(_UPLOADS, _Uploads)) and earlier.keys:
            listed = await self._checkout.client.listing(f"{names.LINEAGES}{lineage.hex()}/parts/")
            present = {entry.key for entry in listed}
            self._uploads.keys |= {checksum: key for checksum, key in earlier.keys.items() if key in present}

    def _note_progress(self, done: int, total: int) -> None:
        if self._env.now() - self._noted_at >= _NOTE_EVERY_S:
            self._note_uploads()
        self._progress(done, total)

    def _note_uploads(self) -> None:
        self._noted_at = self._env.now()
        with suppress(DiskError):  # it is only a saving, and the commit may be made already
            self._workspace.remember(_UPLOADS, self._uploads)
