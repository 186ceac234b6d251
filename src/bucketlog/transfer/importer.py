"""One import, from its first byte to its commit."""

import re
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from functools import partial
from itertools import chain, islice
from math import isqrt
from typing import Final, TypeVar

from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import DiskError, Forbidden, Frozen, InvalidInput
from bucketlog.local.disk import require_room
from bucketlog.local.imports import sweep_workspaces
from bucketlog.local.merge import concatenate, merge
from bucketlog.local.table import Table
from bucketlog.local.workers import Stopped, worker_count
from bucketlog.protocol.documents import MAX_COMMIT_BYTES, MAX_COMMIT_RECORDS
from bucketlog.protocol.encoding import pack
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import END, Writes
from bucketlog.snapshots.folding import in_thread
from bucketlog.transfer.csv_tables import CsvRows, read_header
from bucketlog.transfer.exported_csv import ExportedRows, is_exported, read_exported_header
from bucketlog.transfer.json_lines import JsonLines
from bucketlog.transfer.landing import Landing
from bucketlog.transfer.options import NAME_THE_KEY, Options
from bucketlog.transfer.sorting import Merge, Repeats, Run, Sort, do_jobs, largest_value, refs_of, tables_of, tallies
from bucketlog.transfer.source import Chunk, File, Source, opened
from bucketlog.transfer.workspace import Workspace, name_of

T = TypeVar("T")

_JSON_START: Final = re.compile(rb'\s*(\[\s*)?\{\s*"|\s*\[\s*$')  # no header starts so
_MERGED_VALUE_BYTES: Final = 48 << 20  # in one worker, if the largest value were next in every run
_BLOCKS_BYTES: Final = 768 << 20  # in all workers, if each were writing a block of nothing but the largest value

StepProgress = Callable[[str, int, int], None]  # the step, and its bytes done and in all (0 if unknown)


class Importer:
    """Sorts the file on a thread and in worker processes, then commits the runs."""

    def __init__(self, checkout: Checkout, file: File, options: Options, progress: StepProgress | None) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._file = file
        self._options = options
        self._progress = progress or (lambda step, done, total: None)
        self._workspace: Workspace | None = None
        self._chunk_ends: list[int] = []  # how much of the input had been read by each
        self.records = 0  # with distinct keys
        self.duplicates = 0

    async def run(self, message: str, fences: Sequence[Fence]) -> Decision | None:
        """None if the file holds no record. Finished work outlives any failure that running again may cure."""
        is_over = False
        try:
            await self._checkout.sync()  # an unusable store is found before the sorting, not after it
            workspace, runs = await in_thread(self._checkout, self._sort, self._file)
            decision = await self._commit(workspace, runs, message, fences) if runs else None
            is_over = True
            return decision
        except (InvalidInput, DiskError, Forbidden) as error:
            is_over = not isinstance(error, Frozen)
            raise
        finally:
            if self._workspace:
                if is_over:
                    await self._env.offload(self._workspace.discard)
                self._workspace.release()

    def _sort(self, stop: threading.Event) -> tuple[Workspace, list[Run]]:
        with opened(self._file, self._options.encoding, stop) as source:
            jobs = self._jobs(source)
            firsts = list(islice(jobs, 2))
            workspace = self._workspace = self._workspace_for(firsts)
            if stop.is_set():
                workspace.release()
                raise Stopped
            runs: list[Run] = []
            with closing(do_jobs(workspace, chain(_popped(firsts), jobs), worker_count(), stop)) as results:
                for run in results:
                    if not runs and run.ref:
                        # This shows how the input compresses. The parts will take as much room again as the runs.
                        needed = 2 * run.ref.size * source.size // self._chunk_ends[0]
                        require_room(self._env, workspace.table_set.path, needed - workspace.table_bytes())
                    self._progress("reading", self._chunk_ends[len(runs)], source.size)
                    runs.append(run)
        runs = self._few_enough(workspace, [run for run in runs if run.ref], stop)
        self._count(workspace, runs, stop)
        return workspace, runs

    def _count(self, workspace: Workspace, runs: list[Run], stop: threading.Event) -> None:
        jobs = tallies(workspace.table_set, runs, worker_count())
        with closing(do_jobs(workspace, jobs, self._merging_workers(runs), stop)) as results:
            repeats = Repeats.in_all(run.repeats for run in chain(runs, results))
        read = sum(run.records_read for run in runs)
        self.records, self.duplicates = read - repeats.count, repeats.count
        if self.duplicates and self._options.duplicates == "refuse":
            raise InvalidInput(
                f"The file has {read:,} records but only {self.records:,} distinct "
                f"{'key' if self.records == 1 else 'keys'}: {repeats.example.decode()[:80]!r}, for one, is repeated. "
                "Nothing was imported. Choose another --key, or pass --duplicates last to keep the last of each."
            )

    def _jobs(self, source: Source) -> Iterator[Sort]:
        tuning = self._env.tuning
        chunks = source.chunks(tuning.import_chunk_lines, tuning.import_chunk_bytes)
        self._progress("reading", 0, source.size)
        layout, chunks = self._layout(source, chunks)
        for chunk in chunks:
            self._chunk_ends.append(source.bytes_read)
            yield Sort(layout, chunk)

    def _layout(
        self, source: Source, chunks: Iterator[Chunk]
    ) -> tuple[JsonLines | CsvRows | ExportedRows, Iterator[Chunk]]:
        options, most_bytes = self._options, self._env.tuning.import_chunk_bytes
        firsts = list(islice((chunk for chunk in chunks if not chunk.data.isspace()), int(options.format != "jsonl")))
        if options.has_header and any(map(is_exported, firsts)):
            if not options.key:
                return read_exported_header(firsts.pop(), chunks, options.prefix, most_bytes, source.marks_returns)
            if not options.quoting:
                raise InvalidInput(
                    "This file begins as `export` would write it, so nothing was imported",
                    advice="If it is one, leave out --key or pass --quoting export. If not, pass --quoting double.",
                )
        seems_json = not options.key or any(_JSON_START.match(chunk.data) for chunk in firsts)
        if options.format == "jsonl" or (not options.format and seems_json):
            options.require_no_columns()
            return JsonLines(options.key, options.prefix), chain(_popped(firsts), chunks)
        if not options.key:
            raise InvalidInput(NAME_THE_KEY)
        return read_header(chain(_popped(firsts), chunks), options.key, options, most_bytes, source.marks_returns)

    def _workspace_for(self, firsts: list[Sort]) -> Workspace:
        """A short import has nothing worth resuming, and spares the workspace of a long one that was interrupted."""
        folder = self._checkout.folder
        if len(firsts) < 2:
            sweep_workspaces(folder, self._env)
            return Workspace(self._checkout.local.scratch())
        workspace = Workspace.open(folder, name_of(pack(firsts[0])), self._env)
        sweep_workspaces(folder, self._env, older_than_s=0)
        return workspace

    def _few_enough(self, workspace: Workspace, runs: list[Run], stop: threading.Event) -> list[Run]:
        """Building parts holds a batch of every run in memory, in each worker."""
        most = min(self._env.tuning.import_merged_runs, _MERGED_VALUE_BYTES // largest_value(runs))
        while len(runs) > most:
            width = max(2, min(most, isqrt(len(runs)) + 1))
            jobs = [Merge(runs[at : at + width]) for at in range(0, len(runs), width)]
            merged: list[Run] = []
            with closing(do_jobs(workspace, jobs, self._merging_workers(runs), stop)) as results:
                for run in results:
                    merged.append(run)
                    self._progress("merging", Merge(merged).size, Merge(runs).size)
            # Only a rerun still has a use for the smaller runs, so they go if the parts may need their room.
            if self._env.free_disk_bytes(workspace.table_set.path) < 2 * workspace.table_bytes():
                workspace.drop(ref for ref in refs_of(runs) if ref not in refs_of(merged))
            runs = merged
        return runs

    def _merging_workers(self, runs: list[Run]) -> int:
        return min(worker_count(), max(1, _BLOCKS_BYTES // (largest_value(runs) * self._env.tuning.block_records)))

    async def _commit(self, workspace: Workspace, runs: list[Run], message: str, fences: Sequence[Fence]) -> Decision:
        checkout, tables = self._checkout, tables_of(workspace.table_set, runs)
        if await self._is_small(runs, tables):
            records = await self._env.offload(lambda: concatenate(merge(table.stream(b"", END) for table in tables)))
            return await checkout.commit(Request(Writes(records.keys, records.values), message=message), fences)
        self._progress("merging", 0, 0)
        return await Landing(checkout, workspace, tables, partial(self._progress, "uploading")).commit(message, fences)

    async def _is_small(self, runs: list[Run], tables: list[Table]) -> bool:
        """Whether followers are better off applying the records than downloading the parts that they touch."""
        tuning, size = self._env.tuning, sum(run.record_bytes for run in runs)
        if size > MAX_COMMIT_BYTES or sum(table.ref.count for table in tables) > MAX_COMMIT_RECORDS:
            return False
        if size <= tuning.import_commit_bytes:
            return True
        snapshot = (await self._checkout.head()).index.snapshots[-1]
        return sum(table.ref.size for table in tables) <= tuning.import_commit_share * snapshot.size


def _popped(items: list[T]) -> Iterator[T]:
    """Without keeping their chunks in memory."""
    while items:
        yield items.pop(0)
