"""A manifest lists the tables of one snapshot: the parts of a base, and the layers of changes over them."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Final

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_128_digest

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import Kind, compress, expand, pack, unpack, unwrap, wrap
from bucketlog.protocol.features import require_readable
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import END, SYSTEM, digest_bytes, prefix_end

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
        """All that it refers to."""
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

    def encode(self) -> bytes:
        return wrap(Kind.MANIFEST, self.position.store_id, self.position.lineage, compress(pack(self)))


def decode_manifest(store_id: bytes, data: bytes) -> Manifest:
    manifest = unpack(expand(unwrap(Kind.MANIFEST, store_id, data)), Manifest)
    require_readable(manifest.uses)
    in_order = all(
        map(_is_in_order, [manifest.parts, manifest.live or [], *(layer.tables for layer in manifest.layers)])
    )
    if not in_order or any(part.first < SYSTEM <= part.last for part in manifest.parts):
        raise Corrupt("the manifest's parts overlap")
    return manifest


def _is_in_order(tables: list[PartRef]) -> bool:
    are_apart = all(before.last < after.first for before, after in pairwise(tables))
    return are_apart and all(table.first <= table.last for table in tables)
