"""A manifest lists the tables of one snapshot: the parts of a base, and the layers of changes over them.

Its long lists seldom change, so each is a piece of the object by itself. A reader that has them needs only the root.
"""

from collections.abc import Callable, Iterable
from itertools import pairwise
from typing import Final

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import PAYLOAD_AT, Kind, compress, expand, pack, unpack, unwrap, wrap
from bucketlog.protocol.features import require_readable
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import END, SYSTEM, digest_bytes, prefix_end
from bucketlog.protocol.tables import POINTER
from bucketlog.tuning import Tuning

_IN_PIECES: Final = b"\0"  # no compressed payload starts so
JOB_RECORDS: Final = SYSTEM + b"jobs/id/"  # the only system records that pile up
LIVE_RANGES: Final = [(SYSTEM, JOB_RECORDS), (prefix_end(JOB_RECORDS), END)]  # the rest: settings, leases and queues


class PartRef(Struct, frozen=True, array_like=True, gc=False):
    """Names one immutable file of sorted records, and vouches for every byte of it."""

    checksum: bytes  # of the whole file
    size: int
    root: bytes  # the place and checksum of the top of its index, which covers the rest piece by piece
    first: bytes  # its lowest and highest keys
    last: bytes
    count: int
    digest: bytes  # what it adds to the state digest
    # An import writes version 0, which stands for `version`. This is the sum of those records' content hashes.
    imported: bytes = b""
    version: int = 0
    key: str = ""  # of the object in the bucket; set by whoever uploads it
    files: bytes = b""  # points to the list of the files that its records name, if there are any

    def at_version(self, version: int) -> "PartRef":
        """The part once the import that wrote it has its commit number. Other parts stay as they are."""
        if not self.imported or self.version:
            return self
        digest = int.from_bytes(self.digest) + 2 * version * int.from_bytes(self.imported)
        return replace(self, version=version, digest=digest_bytes(digest))

    def verified(self, data: bytes) -> bytes:
        if xxh3_128_digest(data) != self.checksum:  # a fifth of a millisecond: less than a trip to a thread
            raise Corrupt("the part fails its checksum")
        return data

    @property
    def content(self) -> tuple[bytes, int]:
        """Equal for parts that hold the same records, even if their files differ."""
        return self.digest, self.count


def total_digest(parts: Iterable[PartRef]) -> bytes:
    return digest_bytes(sum(int.from_bytes(part.digest) for part in parts))


def reaching(tables: Iterable[PartRef], start: bytes, end: bytes) -> list[PartRef]:
    """Those that reach into [start, end)."""
    return [ref for ref in tables if ref.first < end and ref.last >= start]


class Layer(Struct, frozen=True, array_like=True):
    """The last change to each key in a stretch of the log, deletions included.

    Its tables' digests add up to how far it moves the state digest, which the log says and its records do not prove.
    """

    tables: list[PartRef]  # in key order
    after_round: int  # a copy that has reached this needs no earlier layer
    end: Position | None  # None for a reset's own, which leads to a position only with the changes that it carries
    attached_bytes: int = 0  # the index's count at `end`
    merges: int = 0  # that its oldest changes have been through


class Manifest(Struct, frozen=True, array_like=True):
    """A key between two parts is absent. No part holds both user and system records."""

    position: Position  # where its builder stood; an import or rewind may land later
    parts: list[PartRef]  # in key order
    layers: list[Layer] = []  # oldest first
    live: list[PartRef] | None = None  # the records in `LIVE_RANGES` once more, without the layers' deletions
    live_file: bytes = b""  # a copy of the first of those, if it is small, which saves a join a round trip
    uses: tuple[str, ...] = ()  # features that its tables need, since a recovery may find it without an index

    @property
    def layer_tables(self) -> list[PartRef]:
        return [table for layer in self.layers for table in layer.tables]

    @property
    def tables(self) -> list[PartRef]:
        return self.parts + self.layer_tables

    @property
    def objects(self) -> list[PartRef]:
        """All that it keeps alive. Whatever collects, copies or checks a snapshot asks here."""
        return self.tables + (self.live or [])

    @property
    def size(self) -> int:
        return sum(table.size for table in self.tables)

    @property
    def layer_bytes(self) -> int:
        return sum(table.size for table in self.layer_tables)

    def at_version(self, version: int) -> "Manifest":
        """The manifest with the commit number of the import that wrote it. With 0 it stays as it is."""
        layers = [replace(layer, tables=[ref.at_version(version) for ref in layer.tables]) for layer in self.layers]
        return replace(self, parts=[ref.at_version(version) for ref in self.parts], layers=layers)

    def encode(self, inline_bytes: int = Tuning().inline_list_bytes) -> bytes:
        payload = bytearray(_IN_PIECES)

        def add(piece: bytes) -> bytes:
            payload.extend(piece)
            return POINTER.pack(PAYLOAD_AT + len(payload) - len(piece), len(piece), xxh3_64_intdigest(piece))

        def add_if_long(piece: bytes) -> bytes:
            return add(piece) if len(piece) > inline_bytes else b""

        live_file = add_if_long(self.live_file)
        pointers = [add_if_long(compress(pack(tables))) if tables else b"" for tables in self._lists]
        if not (live_file or any(pointers)):
            return wrap(Kind.MANIFEST, self.position.store_id, self.position.lineage, compress(pack(self)))
        short = self._with_lists([[] if at else tables for at, tables in zip(pointers, self._lists, strict=True)])
        root = ManifestRoot(replace(short, live_file=b"") if live_file else short, pointers, live_file)
        payload.extend(add(compress(pack(root))))
        return wrap(Kind.MANIFEST, self.position.store_id, self.position.lineage, bytes(payload))

    @property
    def _lists(self) -> list[list[PartRef]]:
        return [self.parts, *(layer.tables for layer in self.layers)]

    def _with_lists(self, lists: list[list[PartRef]]) -> "Manifest":
        layers = [replace(layer, tables=tables) for layer, tables in zip(self.layers, lists[1:], strict=True)]
        return replace(self, parts=lists[0], layers=layers)


class ManifestRoot(Struct, frozen=True, array_like=True):
    """A list that it points to is unknown until it is read, so take its manifest only from `filled`."""

    short: Manifest  # with those lists left out
    lists: list[bytes]  # a pointer for the parts, and one for each layer; empty where the list is in `short`
    live_file: bytes

    def __post_init__(self) -> None:
        sizes = {len(pointer) for pointer in (*self.lists, self.live_file)}
        if len(self.lists) != 1 + len(self.short.layers) or not sizes <= {0, POINTER.size}:
            raise ValueError("a manifest's root must have a pointer for each list")

    def filled(self, follow: Callable[[bytes], bytes]) -> Manifest:
        """Without a long `live_file`. `follow` gives the verified piece for a pointer, or raises."""
        pairs = zip(self.lists, self.short._lists, strict=True)
        lists = [unpack(expand(follow(pointer)), list[PartRef]) if pointer else tables for pointer, tables in pairs]
        return _checked(self.short._with_lists(lists))


def decode_root(piece: bytes) -> ManifestRoot:
    return unpack(expand(piece), ManifestRoot)


def root_pointer(store_id: bytes, data: bytes) -> bytes:
    """Empty for a manifest that is not in pieces."""
    payload = unwrap(Kind.MANIFEST, store_id, data)
    return payload[-POINTER.size :].rjust(POINTER.size, b"\0") if payload.startswith(_IN_PIECES) else b""


def decode_manifest(store_id: bytes, data: bytes) -> Manifest:
    def follow(pointer: bytes) -> bytes:
        offset, size, checksum = POINTER.unpack(pointer)
        if xxh3_64_intdigest(piece := data[offset : offset + size]) != checksum:
            raise Corrupt("a piece of the manifest fails its checksum")
        return piece

    if not (pointer := root_pointer(store_id, data)):
        return _checked(unpack(expand(unwrap(Kind.MANIFEST, store_id, data)), Manifest))
    manifest = (root := decode_root(follow(pointer))).filled(follow)
    return replace(manifest, live_file=follow(root.live_file)) if root.live_file else manifest


def _checked(manifest: Manifest) -> Manifest:
    require_readable(manifest.uses)
    in_order = all(map(_is_in_order, [*manifest._lists, manifest.live or []]))
    if not in_order or any(part.first < SYSTEM <= part.last for part in manifest.parts):
        raise Corrupt("the manifest's parts overlap")
    return manifest


def _is_in_order(tables: list[PartRef]) -> bool:
    are_apart = all(before.last < after.first for before, after in pairwise(tables))
    return are_apart and all(table.first <= table.last for table in tables)
