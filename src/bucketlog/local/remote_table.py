"""A table that stays in the bucket, and is read from the pieces that have been fetched."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Final

from bucketlog.local.disk import disk_errors, link
from bucketlog.local.holding import Miss, Need, lost_piece
from bucketlog.local.lazy import lazy
from bucketlog.local.merge import Stream
from bucketlog.local.pieces import Piece, PieceCache, Span, write_at
from bucketlog.local.table import PASSES_ALL, Table
from bucketlog.local.table_set import TableSet
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM
from bucketlog.protocol.tables import Words, filter_bytes, passing

_REQUEST_BYTES: Final = 8 << 10  # what a small request counts for


class RemoteTable(Table):
    """A read raises `Miss` for a piece that is neither in the table set's own sparse file nor in the cache.

    What is fetched goes to the cache if it has one, and otherwise to that file.
    """

    def __init__(self, table_set: TableSet, ref: PartRef, cache: PieceCache | None = None, is_run: bool = False):
        super().__init__(table_set, ref)
        self.key = ref.key
        self._table_set = table_set
        self._cache = cache
        self._is_run = is_run
        self._stored_bytes = 0

    @property
    def path(self) -> Path:
        return super().path.with_suffix(".pieces")

    def listed_as(self, ref: PartRef) -> Table:
        return RemoteTable(self._table_set, ref, self._cache, self._is_run)

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        """It may be listed with fewer keys than its file has."""
        return super().stream(max(start, self.ref.first), min(end, self.ref.last + b"\0"), reverse)

    @lazy
    def filter(self) -> Words:
        """A large one is fetched only for many keys."""
        words = self.root.filter and self._held(self.root.filter)
        return memoryview(words).cast("I") if words else PASSES_ALL

    def _cached(self, piece: Piece) -> bytes | None:
        return self._cache.read(self.ref.checksum.hex(), piece) if self._cache else None

    @lazy
    def _may_have_file(self) -> bool:
        return self._cache is None or self.path.exists()

    def _held(self, pointers: bytes, number: int = 0) -> bytes | None:
        piece = Piece.at(pointers, number)
        return (self._may_have_file and self._in_own_file(piece)) or self._cached(piece)

    def _in_own_file(self, piece: Piece) -> bytes | None:
        try:
            return piece.read_from(self._file or self._open())
        except FileNotFoundError:
            return None
        except OSError as error:
            raise self.failure(error) from error

    def _follow(self, pointers: bytes, number: int = 0) -> bytes:
        if (data := self._held(pointers, number)) is None:
            raise Miss(self, Piece.at(pointers, number))
        return data

    def holds(self, piece: Piece) -> bool:
        return (piece.read([self.path]) or self._cached(piece)) is not None

    def verified(self, whole: bytes) -> bytes:
        return self.ref.verified(whole)

    def store(self, start: int, data: bytes) -> None:
        self._stored_bytes += max(len(data), _REQUEST_BYTES)
        if vars(self).get("filter") is PASSES_ALL:
            del self.filter
        if self._cache:
            self._cache.write(self.ref.checksum.hex(), start, data)
        else:
            write_at(self._table_set.env, self.path, start, data)

    def lacking(self, need: Need) -> list[Span]:
        ref, keys = self.ref, need.sorted_keys
        keys = keys[bisect_left(keys, ref.first) : bisect_right(keys, ref.last)]
        ranges = [(start, end) for start, end in need.ranges if start <= ref.last and ref.first < end]
        if not (keys or ranges):
            return []
        need = need._replace(ranges=ranges)
        if not self._held(ref.root):
            return self._first_spans(need)
        if not need.size:
            pages = [page for each in ranges for page in self._end_pages(*each)]
            return [span for page in pages for span in self._unheld(self.root.pointers, page)]
        lacks_filter = self.root.filter and self.filter is PASSES_ALL
        if lacks_filter and self._is_filter_worth(len(keys), need) and (spans := self._unheld(self.root.filter)):
            return spans
        return [*self._lacking_for(keys), *(span for each in ranges for span in self._lacking_in(*each, need))]

    def _unheld(self, pointers: bytes, number: int = 0) -> list[Span]:
        return [] if self._held(pointers, number) else [Piece.at(pointers, number).span()]

    def _first_spans(self, need: Need) -> list[Span]:
        """A file has its blocks in order, with a page after every few, then any filter, and last its root."""
        ref, root, cheap = self.ref, Piece.at(self.ref.root), self._table_set.env.tuning.fetch_ahead_bytes
        ends = [(start <= ref.first, ref.last < end) for start, end in need.ranges if need.size >= ref.size]
        # The kept system records lie on both sides of jobs' own, which a table of live records lacks.
        is_mostly_kept = ref.first >= SYSTEM and any(first for first, _ in ends) and any(last for _, last in ends)
        if ref.size <= (32 if is_mostly_kept else 4) * cheap or (True, True) in ends:
            return [root.span(ref.size)]
        filter_size = filter_bytes(ref.count) * self._is_run
        lead = 0 if filter_size > cheap else filter_size + cheap * ((False, True) in ends)
        return [root.span(lead)] + [Span(0, cheap)] * ((True, False) in ends)

    def _is_filter_worth(self, key_count: int, need: Need) -> bool:
        """Once doing without it has cost as much, or if much of the table is kept."""
        pages = [page for each in need.ranges if need.size == math.inf for page in self.root.children(*each)]
        read_bytes = sum(map(self._blocks_bytes, pages)) if len(set(pages)) > len(need.ranges) else 0
        read_bytes += key_count and self._stored_bytes + key_count * _REQUEST_BYTES
        cheap = self._table_set.env.tuning.fetch_ahead_bytes
        return Piece.at(self.root.filter).size <= max(cheap, read_bytes)

    def _blocks_bytes(self, page: int) -> int:
        pointers = self.root.pointers
        return Piece.at(pointers, page).offset - (Piece.at(pointers, page - 1).end if page else 0)

    def remote_bytes_within(self, start: bytes, end: bytes) -> int:
        if start <= self.ref.first and self.ref.last < end:
            return self.ref.size
        size = sum(map(self._blocks_bytes, self.root.children(start, end)[1:-1]))
        for page in map(self.page, self._end_pages(start, end)):
            size += sum(Piece.at(page.pointers, at).size for at in page.children(start, end))
        return size

    def _end_pages(self, start: bytes, end: bytes) -> list[int]:
        pages = self.root.children(start, end)
        return sorted({*pages[:1], *pages[-1:]})

    def _lacking_for(self, keys: Sequence[bytes]) -> Iterator[Span]:
        root, likely = self.root, [key for key in keys if passing([self.filter], key)]
        for number, some in groupby(likely, partial(bisect_left, root.last_keys)):
            try:
                page = self.page(number)
            except Miss:
                yield Piece.at(root.pointers, number).span()
            else:
                for at in sorted({bisect_left(page.last_keys, key) for key in some}):
                    yield from self._unheld(page.pointers, at)

    def _lacking_in(self, start: bytes, end: bytes, need: Need) -> Iterator[Span]:
        root, left = self.root, need.size
        for number in root.children(start, end, need.reverse):
            try:
                page = self.page(number)
            except Miss:
                low, size = root.last_keys[number - 1] if number else self.ref.first, self._blocks_bytes(number)
                is_all_needed = start <= low and root.last_keys[number] < end and size <= left
                yield Piece.at(root.pointers, number).span(size * is_all_needed)
                left -= size
            else:
                for at in page.children(start, end, need.reverse):
                    yield from self._unheld(page.pointers, at)
                    if (left := left - Piece.at(page.pointers, at).size) <= 0:
                        break
            if left <= 0:
                return


class KeptTable(RemoteTable):
    """It gathers pieces in its own file, where no trimming reaches them. It holds only those that are there."""

    def _held(self, pointers: bytes, number: int = 0) -> bytes | None:
        if data := self._in_own_file(piece := Piece.at(pointers, number)):
            return data
        if data := self._cached(piece):
            write_at(self._table_set.env, self.path, piece.offset, data)
        return data

    def store(self, start: int, data: bytes) -> None:
        write_at(self._table_set.env, self.path, start, data)
        super().store(start, data)  # for the machine's other checkouts, and for a join that has to resume


class _WithoutMisses(RemoteTable):
    """For reads within the kept ranges. Its object may have been collected."""

    def _follow(self, pointers: bytes, number: int = 0) -> bytes:
        if (data := self._held(pointers, number)) is None:
            raise lost_piece(self.key)
        return data


def without_misses(tables: Iterable[Table]) -> list[Table]:
    """The same tables, in which a piece that is not held is damage."""
    return [_WithoutMisses(it._table_set, it.ref, it._cache) if isinstance(it, RemoteTable) else it for it in tables]


def open_on_demand(table_set: TableSet, ref: PartRef, cache: PieceCache, is_run: bool) -> Table:
    """A table that names no object is a run that the copy has made."""
    return RemoteTable(table_set, ref, cache, is_run) if ref.key else Table(table_set, ref)


def seal_on_demand(table_set: TableSet, tables: Sequence[Table], base: Position | None = None) -> str:
    link_pieces(tables, table_set)
    return table_set.seal_list([table.ref for table in tables], base)


def link_pieces(tables: Iterable[Table], table_set: TableSet) -> None:
    """Give the set the own files of those that have one."""
    for table in tables:
        with disk_errors(table.path), suppress(FileNotFoundError, FileExistsError):
            link(table.path, table_set.path / table.path.name)
