"""A snapshot's manifest, of which a machine fetches only the root and the lists that it has not seen before."""

from bucketlog.errors import Corrupt
from bucketlog.local.holding import Miss, Need
from bucketlog.local.pieces import WHOLE, Piece, PieceCache, Span
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import Manifest, decode_root, total_digest


class RemoteManifest:
    """Each piece is cached under its checksum, where the next manifests find it. Not for a reset's snapshot."""

    def __init__(self, snapshot: SnapshotRef, cache: PieceCache) -> None:
        self.key = snapshot.key
        self.snapshot = snapshot
        self._cache = cache
        self._name = cache.name_of(snapshot.key)
        self._manifest: Manifest | None = None

    def read(self) -> Manifest:
        """It may lack `live_file`. Raises `Miss` unless every list is on this machine."""
        if self.lacking(Need()) or self._manifest is None:
            raise Miss(self, None)
        return self._manifest

    def lacking(self, need: Need) -> list[Span]:
        if self._manifest:
            return []
        try:
            if not self.snapshot.root:
                self._manifest = self._adding_up(self.snapshot.decode_manifest(self._whole()))
                return []
            pieces = self._pieces()
            if spans := [Piece.at(pointer).span() for pointer, data in pieces.items() if data is None]:
                return spans
            root = decode_root(pieces[self.snapshot.root] or b"")
            self._manifest = self._adding_up(root.filled(lambda pointer: pieces[pointer] or b""))
        except (Corrupt, Miss):
            return [WHOLE]  # only a read of all of it can show that it is damaged
        return []

    def holds(self, piece: Piece) -> bool:
        return False

    def verified(self, whole: bytes) -> bytes:
        self._manifest = self._adding_up(self.snapshot.decode_manifest(whole))
        return whole

    def store(self, start: int, data: bytes) -> None:
        if not self.snapshot.root:
            return self._cache.write(self._name, 0, self._cache.wrap_whole(self._name, data))
        for _ in "root", "lists":
            for piece in [Piece.at(pointer) for pointer, held in self._pieces().items() if held is None]:
                if start <= piece.offset and piece.end <= start + len(data):
                    self._cache.write(_name_of(piece), 0, data[piece.offset - start : piece.end - start])

    def _whole(self) -> bytes:
        if (data := self._cache.read_whole(self._name)) is None:
            raise Miss(self, None)
        return data

    def _pieces(self) -> dict[bytes, bytes | None]:
        """By pointer: the root, and once that is held, its lists."""
        root = self._held(self.snapshot.root)
        lists = decode_root(root).lists if root else []
        return {self.snapshot.root: root} | {pointer: self._held(pointer) for pointer in lists if pointer}

    def _held(self, pointer: bytes) -> bytes | None:
        piece = Piece.at(pointer)
        return self._cache.read(_name_of(piece), piece._replace(offset=0))

    def _adding_up(self, manifest: Manifest) -> Manifest:
        if total_digest(manifest.tables) != self.snapshot.position.digest:
            raise Corrupt("its tables do not add up to the log's digest")
        return manifest


def _name_of(piece: Piece) -> str:
    return f"{piece.checksum:016x}{piece.size:08x}"
