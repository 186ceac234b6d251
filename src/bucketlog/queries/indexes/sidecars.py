"""A sidecar holds one index's entries for one table. It is itself a table, with its own reference at its end.

It lies in its table's folder, so it goes when that does, and erasure needs to know nothing of it. The machine's cache
links it as it links parts. Its name is a hash of all that it depends on, and its checksums cover its name.
"""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from itertools import compress
from pathlib import Path
from typing import Final, cast
from weakref import WeakKeyDictionary

from msgspec import Struct
from xxhash import xxh3_128_hexdigest

from bucketlog.environment import Environment
from bucketlog.errors import Error
from bucketlog.local.disk import Descriptor, disk_errors, link
from bucketlog.local.machine_cache import machine_cache
from bucketlog.local.merge import Stream, merge
from bucketlog.local.table import Kept, Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import write_run
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import END, Changes, prefix_end
from bucketlog.queries.indexes.definitions import Index
from bucketlog.queries.indexes.entries import Entries, Spans
from bucketlog.queries.slices import KeyRange, TableFile

_LAYOUT: Final = 3  # raise it with any change to the entries
_PLACE: Final = struct.Struct(">IHH")  # the numbers of a page, of a block in that, and of a record in that
_TRAILER_SIZE: Final = struct.Struct(">I")
_BATCH_ENTRIES: Final = 4096

Place = tuple[int, int, int]


class _Trailer(Struct, array_like=True):
    ref: PartRef | None  # None if there are no entries
    types: dict[str, list[str]]  # that each field has in the table
    spans: Spans


class Sidecar:
    """Raises `Error` or `OSError` if the file is missing, damaged or another's."""

    def __init__(self, path: Path) -> None:
        file = Descriptor(path)
        end = max(0, os.fstat(file.number).st_size - _TRAILER_SIZE.size)
        size = min(end, int.from_bytes(os.pread(file.number, _TRAILER_SIZE.size, end)))
        data = os.pread(file.number, size, end - size)
        trailer = unpack(unwrap(Kind.LOCAL_STATE, bytes.fromhex(path.stem), data), _Trailer)
        self.types = trailer.types
        self._spans = trailer.spans
        self._entries = TableFile(path, trailer.ref).open() if trailer.ref else None

    def may_reach(self, wanted: Spans) -> bool:
        """False spares a search. It is usual when a field, such as a time, grows with the keys."""
        for field, (least, greatest) in self._spans.items():
            if (span := wanted.get(field)) and (greatest < span[0] or least > span[1]):
                return False
        return True

    def places(self, entries: KeyRange) -> Iterator[Place]:
        for batch in self._entries.stream(*entries) if self._entries else ():
            yield from _PLACE.iter_unpack(b"".join(entry[-_PLACE.size :] for entry in batch.keys))


_opened: WeakKeyDictionary[Table, dict[Index, Sidecar]] = WeakKeyDictionary()


def find_sidecar(table: Table, index: Index, env: Environment) -> Sidecar | None:
    """This checkout's, or else its machine's. None if it must be built."""
    opened = _opened.setdefault(table, {})
    if index not in opened:
        path = _path_of(table, index)
        try:
            if not path.exists() and (cache := machine_cache(env, path.parent)):
                with suppress(FileExistsError):
                    link(cache.folder / path.name, path)
            opened[index] = Sidecar(path)
        except Error:
            discard_sidecar(table, index, env)
        except OSError:
            return None
    return opened.get(index)


def discard_sidecar(table: Table, index: Index, env: Environment) -> None:
    _opened.get(table, {}).pop(index, None)
    path = _path_of(table, index)
    cache = machine_cache(env, path.parent)
    for each in [path, cache.folder / path.name] if cache else [path]:
        with suppress(OSError):
            each.unlink()


def build_sidecar(table: Table, index: Index, env: Environment) -> None:
    """It is not synced, since whatever a power cut leaves of it fails a checksum."""
    path, gathered = _path_of(table, index), Entries(index.fields)
    scratch, spilled = TableSet.create(path.parents[2], env), list[Table]()
    for values, places in _pages_of(table, index.prefix.encode()):
        gathered.add(values, places)
        if len(gathered.entries) >= 2 * env.tuning.part_records:  # a run may be far larger than a part
            spilled.append(cast(Table, write_run(scratch, _drained(gathered.entries))))
    run = write_run(scratch, merge([*(each.stream(b"", END) for each in spilled), _drained(gathered.entries)]))
    types = {field: sorted(met) for field, met in gathered.types.items()}
    trailer = _Trailer(run.ref if run else None, types, gathered.spans)
    data = wrap(Kind.LOCAL_STATE, bytes.fromhex(path.stem), NO_LINEAGE, pack(trailer))
    with disk_errors(path):
        with (draft := run.path if run else scratch.path / path.name).open("ab") as file:
            file.write(data + _TRAILER_SIZE.pack(len(data)))
        draft.replace(path)
    if cache := machine_cache(env, path.parent):
        with suppress(OSError):
            os.link(path, cache.folder / path.name)


def _path_of(table: Table, index: Index) -> Path:
    return table.path.with_name(xxh3_128_hexdigest(pack([_LAYOUT, table.ref.checksum, index])) + ".index")


def _drained(entries: list[bytes]) -> Stream:
    entries.sort()
    for at in range(0, len(entries), _BATCH_ENTRIES):
        yield Changes(keys := entries[at : at + _BATCH_ENTRIES], [None] * len(keys), [0] * len(keys))
    entries.clear()


def _pages_of(table: Table, start: bytes) -> Iterator[tuple[list[bytes], list[bytes]]]:
    """The values and the places of the records whose keys start so."""
    end, kept = prefix_end(start), Kept()
    for page_number in table.root.children(start, end):
        page, values, places = kept.page(table, page_number), list[bytes](), list[bytes]()
        for block_number in page.children(start, end):
            block = cast(Changes, table.block_for(page.last_keys[block_number], kept))
            wanted = [value and start <= key < end for key, value in zip(block.keys, block.values, strict=True)]
            values += compress(cast(list[bytes], block.values), wanted)
            places += [_PLACE.pack(page_number, block_number, at) for at in compress(range(len(wanted)), wanted)]
        yield values, places
