"""Reads each snapshot that `head` lists, record by record, without the product's merging."""

import json
from collections.abc import Iterable, Iterator, Mapping

from bucketlog.protocol.encoding import expand, unpack
from bucketlog.protocol.files import piece_keys
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import LIVE_RANGES, PartRef
from bucketlog.protocol.records import Changes, digest_bytes, record_hash
from bucketlog.protocol.tables import POINTER, IndexPage
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.client import Stage

_Row = tuple[bytes, bytes | None, int]


class SnapshotAudit:
    """A reset's snapshot is whole only with its round, so it is audited through those that build on it."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._covered: dict[str, list[bytes]] = {"": []}  # by manifest: the keys that have a value under a later change
        self.pieces: dict[str, set[str]] = {"": set()}  # likewise: those of the files that its records name

    def check(self, place: VirtualBucket, head: Head) -> None:
        for snapshot in head.index.snapshots:
            if snapshot.key not in self._covered:
                self._covered[snapshot.key] = self._read(place, snapshot)
        if covered := self._covered[head.index.snapshots[0].key]:
            self._stage.fail("erased value kept", f"the history begins with the old values of {covered} still stored")

    def _read(self, place: VirtualBucket, snapshot: SnapshotRef) -> list[bytes]:
        manifest = snapshot.decode_manifest(place.objects[snapshot.key].body).at_version(snapshot.reset_commit)
        rows = [row for ref in manifest.tables for row in _rows(ref, place.objects[ref.key].body)]
        newest = {row[0]: row for row in rows}
        self.pieces[snapshot.key] = pieces_named(row[1] for row in rows)
        if not snapshot.reset_commit and _digest(newest) != snapshot.position.digest:
            self._stage.fail("wrong snapshot", f"the records of {snapshot.key} are not those of the log")
        if manifest.live is not None:
            self._stage.reached["layer: live records listed"] += 1
            live = sorted(row for row in newest.values() if row[1] and any(a <= row[0] < z for a, z in LIVE_RANGES))
            if live != [row for ref in manifest.live for row in _rows(ref, place.objects[ref.key].body)]:
                self._stage.fail("wrong snapshot", f"the live records of {snapshot.key} are not those of its tables")
        if manifest.layers:
            kind = "a reset's" if snapshot.reset_commit else "merged" if manifest.layers[-1].merges else "added"
            self._stage.reached[f"layer: {kind}"] += 1
        return [row[0] for row in rows if row[1] and row != newest[row[0]]]


def pieces_named(values: Iterable[bytes | None]) -> set[str]:
    """From the records themselves, and none of the product's lists."""
    ids = [json.loads(value)["$file"]["id"] for value in values if value and b'"$file"' in value]
    return {key for id in ids for key in piece_keys(id)}


def _digest(newest: Mapping[bytes, _Row]) -> bytes:
    return digest_bytes(sum(record_hash(key, value, version) for key, value, version in newest.values() if value))


def _rows(ref: PartRef, file: bytes) -> Iterator[_Row]:
    def children(pointers: bytes) -> list[bytes]:
        return [file[offset : offset + size] for offset, size, _ in POINTER.iter_unpack(pointers)]

    for page in children(unpack(children(ref.root)[0], IndexPage).pointers):
        for data in children(unpack(page, IndexPage).pointers):
            block = unpack(expand(data), Changes)
            yield from zip(
                block.keys, block.values, [version or ref.version for version in block.versions], strict=True
            )
