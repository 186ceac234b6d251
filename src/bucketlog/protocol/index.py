"""The back of `head`: which snapshots and segments make up the log, and the edits that upkeep may propose.

The floor rule makes collection safe however long a collector is paused: a new head refers only to objects
that its predecessor refers to, or that are named at or above the floor.

History begins only at a base, and layers rest only on the newest. So the log under a layer is kept, in case the layer
is wrong, and nothing that was deleted before the history is left under one.
"""

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.protocol import files, names
from bucketlog.protocol.encoding import checksum_of
from bucketlog.protocol.features import Features
from bucketlog.protocol.manifest import Manifest, decode_manifest, root_pointer
from bucketlog.protocol.places import Home
from bucketlog.protocol.position import Position
from bucketlog.protocol.segments import SegmentRef
from bucketlog.tuning import Tuning

DEFAULT_HISTORY_S = 14 * 86400.0
_NEWEST_KEPT = 3  # snapshots, so that an upload which builds on one has time to land
_APPROACHED_BASES = 2  # the layers that lead up to so many stay, for checkouts that are catching up


class Lineage(Struct, frozen=True, array_like=True):
    id: bytes
    fork: Position | None  # the last position of its parent that it builds on; None for the first lineage
    cause: str  # "init", "rewind" or "recover"
    commit: int = 0  # the commit that started it
    went_back_to: int = 0  # the commit whose records it started from
    # After a rollback, the bucket may have given these rounds to commits that the recovery left out.
    disputed_rounds: tuple[int, int] | None = None  # first and last
    number: int = 0  # of a recovery, among those at its place; before format 4 they had none
    segments_seen: tuple[int, bytes] | None = None  # their number and digest, if another must stop the recovery
    is_failover: bool = False


class SnapshotRef(Struct, frozen=True, array_like=True):
    """Restoring means loading the manifest's parts and layers, then applying the frames that follow `position`."""

    key: str  # of the manifest; empty for the empty store that `init` makes
    position: Position
    size: int  # of its parts and layers
    # Set when the next frame is a reset, which must be applied before anything is shown.
    # It is that reset's commit number, which the records of an import take as their version.
    reset_commit: int = 0
    attached_bytes: int = 0  # the index's count at `position`
    time: float = 0.0  # when it was published, by the bucket's clock
    layer_bytes: int = 0
    checksum: bytes = b""  # of the manifest; older formats have none
    root: bytes = b""  # points to the manifest's root, if it is in pieces
    is_provisional: bool = False  # a layered one that was made during other upkeep, so a slow base may yet replace it
    has_files: bool = False  # only says when a base is due

    @property
    def commit(self) -> int:
        """The first commit that can be shown from it."""
        return self.reset_commit or self.position.commit

    @property
    def is_base(self) -> bool:
        """A base's records were checked against the digest, and none of them is covered by a later change."""
        return not self.layer_bytes

    @property
    def is_dispensable(self) -> bool:
        """The log gives the same records from an earlier snapshot, and the history cannot begin here."""
        return not (self.is_base or self.reset_commit)

    def decode_manifest(self, data: bytes) -> Manifest:
        manifest = decode_manifest(self.position.store_id, data)
        is_rooted = not self.root or self.root == root_pointer(self.position.store_id, data)
        if self.checksum not in (b"", checksum_of(data)) or not is_rooted:
            raise Corrupt("the manifest is not the one that head refers to")
        return manifest


class EarlierHistory(Struct, frozen=True, array_like=True):
    """What a backup held before its store dropped history early. The `head` of that time is an object of its own."""

    history_round: int
    last_round: int
    first_commit: int
    last_commit: int
    successor: SnapshotRef  # at which the store's history then began


class Index(Struct, frozen=True, array_like=True):
    lineages: list[Lineage]  # oldest first; never trimmed
    snapshots: list[SnapshotRef]  # oldest first; never empty
    segments: list[SegmentRef]  # consecutive, oldest first
    sealed_through: int  # later rounds exist only in `head`
    floor: int
    history_s: float = DEFAULT_HISTORY_S
    attached_bytes: int = 0  # the size of every attachment so far, which `log_bytes` leaves out
    collected: Position | None = None  # where the last collection began
    home: Home | None = None  # only a store of the first release has none, until it is upgraded
    waits_for_spares: bool = True  # only in format 3 may it be false
    layered_round: int = 0  # of the last layered snapshot, which a base that was begun before it may have replaced
    unused_1: int = 0  # format 3 had dates in these two
    unused_2: int = 0
    opened_round: int = 0  # of the last move or upgrade
    features: Features = Features()
    earlier: list[EarlierHistory] = []  # only in a backup; oldest first

    @property
    def first_round(self) -> int:
        """The oldest round that can still be read."""
        return self.segments[0].first_round if self.segments else self.sealed_through + 1

    @property
    def history_round(self) -> int:
        """The history is the rounds after this one."""
        return self.snapshots[0].position.round if self.snapshots else 0

    @property
    def file_floor(self) -> int:
        """Collection leaves alone the files that are named from this round on. So an upload may take that long."""
        return min(self.floor, self.history_round + 1)

    def keeps(self, commit: int) -> bool:
        return commit >= self.snapshots[0].commit

    def may_name(self, ids: list[str], held_at: int | None = None) -> bool:
        """Whether a commit may begin to name those files. One from before a move may lie at the old place."""
        if held_at is not None:
            return self.keeps(held_at)
        return min(map(files.round_of, ids)) >= max(self.file_floor, self.opened_round)

    @property
    def base(self) -> SnapshotRef:
        """The newest. History begins at one, so only an index that a recovery has pieced together may have none."""
        return next((snapshot for snapshot in reversed(self.snapshots) if snapshot.is_base), self.snapshots[0])

    def takes_layers(self, tuning: Tuning) -> bool:
        return self.base.size >= tuning.layered_least_bytes

    def with_sealed(self, segment: SegmentRef) -> "Index | None":
        if segment.first_round != self.sealed_through + 1 or not names.named_from(segment.key, self.floor):
            return None
        return replace(self, segments=[*self.segments, segment], sealed_through=segment.last_round)


class _Edit(Struct, frozen=True, array_like=True):
    """`apply` gives the edited index, or None if the edit no longer fits. Each one's tag is stored in posts."""


class AddSnapshot(_Edit, frozen=True, tag="AddSnapshot"):
    snapshot: SnapshotRef
    oldest_upload: int  # the lowest round in the names of its manifest and new parts
    borrows_from: list[str]  # the manifests whose parts it reuses

    def is_safe_from_collection(self, index: Index) -> bool:
        lenders = index.snapshots if self.snapshot.is_base else index.snapshots[index.snapshots.index(index.base) :]
        return self.oldest_upload >= index.floor and {ref.key for ref in lenders}.issuperset(self.borrows_from)

    def apply(self, index: Index, at: Position) -> Index | None:
        new, round, older = self.snapshot, self.snapshot.position.round, index.snapshots
        if new.is_base:  # it is slow to make, and frequent layers would overtake it every time
            older = [ref for ref in older if not ref.is_dispensable or ref.position.round < round]
        if not (older[-1].position.round < round <= at.round and self.is_safe_from_collection(index)):
            return None
        layered_round = index.layered_round if new.is_base else round
        return replace(index, snapshots=_without_replaced([*older, new]), layered_round=layered_round)


def _without_replaced(snapshots: list[SnapshotRef]) -> list[SnapshotRef]:
    bases = [at for at, ref in enumerate(snapshots) if ref.is_base][-_APPROACHED_BASES:]
    newest = len(snapshots) - _NEWEST_KEPT
    settled = max((at for at, ref in enumerate(snapshots) if not ref.is_provisional), default=0)
    kept = {settled, *(at - 1 for at in bases)}  # a base that is under way will follow the settled one
    return [ref for at, ref in enumerate(snapshots) if not ref.is_dispensable or at >= newest or at in kept]


class MergeSegments(_Edit, frozen=True, tag="MergeSegments"):
    merged: SegmentRef

    def apply(self, index: Index, at: Position) -> Index | None:
        merged = self.merged
        starts = any(segment.first_round == merged.first_round for segment in index.segments)
        is_cut = index.first_round < merged.first_round == index.history_round + 1  # to where the history begins
        ends = any(segment.last_chain == merged.last_chain for segment in index.segments)
        if not ((starts or is_cut) and ends and names.named_from(merged.key, index.floor)):
            return None
        before = [segment for segment in index.segments if segment.last_round < merged.first_round and not is_cut]
        after = [segment for segment in index.segments if segment.first_round > merged.last_round]
        return replace(index, segments=[*before, merged, *after])


class RaiseFloor(_Edit, frozen=True, tag="RaiseFloor"):
    """Also forgets snapshots, and the rounds that only they needed."""

    floor: int
    drop_snapshots: list[str]
    oldest_kept: str | None = None  # if another collection has dropped it, the history would begin too late

    def fits(self, index: Index) -> bool:
        return self.oldest_kept is None or any(snapshot.key == self.oldest_kept for snapshot in index.snapshots)

    def apply(self, index: Index, at: Position) -> Index | None:
        if not self.fits(index):
            return None
        *older, newest = index.snapshots
        snapshots = [snapshot for snapshot in older if snapshot.key not in self.drop_snapshots] + [newest]
        if not (snapshots[0].is_base and index.base in snapshots):
            return None
        segments = [segment for segment in index.segments if segment.last_round > snapshots[0].position.round]
        floor = max(index.floor, min(self.floor, at.round))
        sealed = max(index.sealed_through, snapshots[0].position.round)  # earlier rounds need no segment
        return replace(index, snapshots=snapshots, segments=segments, sealed_through=sealed, floor=floor, collected=at)


class Configure(_Edit, frozen=True, tag="Configure"):
    history_s: float | None = None

    def apply(self, index: Index, at: Position) -> Index | None:
        return index if self.history_s is None else replace(index, history_s=self.history_s)


Edit = AddSnapshot | MergeSegments | RaiseFloor | Configure
