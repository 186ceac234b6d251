"""What a local copy says about itself. Each change replaces the whole of it, in one step."""

import math

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.environment import Environment, Moment
from bucketlog.local.holding import Keep
from bucketlog.protocol.features import Features
from bucketlog.protocol.head import HeadHeader, Origins
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.position import Position

THIN_FOLDER = "thin"

_DIVERGED_IN = "diverged in "  # before a boot's id, so that no release takes the time beside it for a stamp


class Confirmation(Struct, frozen=True):
    """The bucket's word that `head` was at this position, in reply to a request sent at `sent_at`."""

    position: Position
    etag: str
    sent_at: float
    sent_wall: float = 0.0  # the same moment by the wall clock, which goes on where the other stops in sleep
    history_round: int = 0  # where that head's history begins, if the reply said,
    origins: Origins | None = None  # and where its rounds lie
    vouched: Moment | None = None  # for the mirror's word, which is only that it holds all that was saved before then
    sections_end: int = 0  # of that head, if `origins` is given

    @classmethod
    def of(
        cls, header: HeadHeader, etag: str, sent_at: float, sent_wall: float, vouched: Moment | None = None
    ) -> "Confirmation":
        layout = header.history_round, header.origins, vouched, header.sections_end
        return cls(header.position, etag, sent_at, sent_wall, *layout)


class CopyStatus(Struct, frozen=True):
    position: Position
    etag: str  # empty unless `head` had this ETag at this position
    confirmed_at: float | None  # the copy holds all that was saved before then; None unless stamped in this boot
    confirmed_wall: float = 0.0
    origins: Origins | None = None  # of the last head that was read
    is_diverged: bool = False  # by the bucket's last answer
    history_round: int = 0  # where the store's history was last known to begin
    vouched: Moment | None = None  # like `confirmed_at`, on a mirror's word
    keep: Keep | None = None  # None for a full copy
    features: Features = Features()
    sections_end: int = 0  # like `origins`

    def age_s(self, env: Environment) -> float:
        """How far behind the log it may be."""
        return min(self.confirmed_age_s(env), _age_s(self.vouched, env))

    def confirmed_age_s(self, env: Environment) -> float:
        """The same by `head` alone."""
        return math.inf if self.confirmed_at is None else _age_s(Moment(self.confirmed_at, self.confirmed_wall), env)


def _age_s(moment: Moment | None, env: Environment) -> float:
    return math.inf if moment is None or moment.uptime > env.now() else env.age_s(moment)


class ManifestRef(Struct, frozen=True, array_like=True, gc=False):
    """What `head` said of a snapshot whose manifest need not have been fetched."""

    checksum: bytes
    tables_bytes: int
    root: bytes = b""

    @classmethod
    def of(cls, snapshot: SnapshotRef) -> "ManifestRef":
        return cls(snapshot.checksum, snapshot.size, snapshot.root)

    def snapshot(self, key: str, position: Position) -> SnapshotRef:
        return SnapshotRef(key, position, self.tables_bytes, checksum=self.checksum, root=self.root)


class CopyState(Struct, frozen=True, array_like=True, gc=False):
    """The copy's position, the tables that hold its records, and when it was last confirmed."""

    position: Position
    parts: str  # the names of two table sets
    runs: str
    base: Position  # where those tables stand; the rounds after it are the tail
    tail_changes: int = 0
    tail_bytes: int = 0
    etag: str = ""
    boot_id: str = ""
    confirmed_at: float = 0.0
    confirmed_wall: float = 0.0
    folded_round: int = 0  # the parts hold nothing that was deleted or replaced up to this round,
    purged_round: int = 0  # and up to this one, nor does any other file
    history_round: int = 0  # how far they should reach: where the store's history begins
    origins: Origins | None = None
    is_diverged: bool = False
    vouched: Moment | None = None
    keep: Keep | None = None  # None for a full copy. One on demand holds these prefixes,
    snapshot: str = ""  # and its tables are those of this manifest
    manifest: ManifestRef | None = None  # set once its table sets serve only the kept ranges, and that the rest
    began: tuple[str, float] | None = None  # the boot, and when the request that brought its first position was sent
    unused: tuple[object, ...] = ()  # 0.4.0 had leaps of the date here
    features: Features = Features()  # as of `position`
    sections_end: int = 0
    has_thin: bool = False  # it has been narrow, so thin rounds may lie on it

    @property
    def table_sets(self) -> tuple[str, str]:
        return self.parts, self.runs

    @property
    def rests_on_erased(self) -> bool:
        """Whether it is a copy on demand whose snapshot is from before the store's history."""
        return self.keep is not None and self.folded_round < self.history_round

    def with_tables_of(self, other: "CopyState") -> "CopyState":
        named = replace(self, parts=other.parts, runs=other.runs, base=other.base, folded_round=other.folded_round)
        return replace(named, keep=other.keep, snapshot=other.snapshot, manifest=other.manifest)

    def status(self, boot_id: str) -> CopyStatus:
        confirmed_at = self.confirmed_at if self.boot_id == boot_id else None
        rest = self.confirmed_wall, self.origins, self.is_diverged, self.history_round
        vouched = None if confirmed_at is None else self.vouched
        more = vouched, self.keep, self.features, self.sections_end
        return CopyStatus(self.position, self.etag, confirmed_at, *rest, *more)

    def began_after(self, confirmation: Confirmation | None, boot_id: str) -> bool:
        """Then the reply may hold commits that the bucket has lost since, and for which a copy was set aside."""
        return bool(confirmation and self.began and self.began[0] == boot_id and confirmation.sent_at < self.began[1])

    def diverged(self, now: float, boot_id: str) -> "CopyState":
        mark = _DIVERGED_IN + boot_id
        return replace(self, etag="", boot_id=mark, confirmed_at=now, confirmed_wall=0.0, is_diverged=True)

    def is_diverged_since(self, confirmation: Confirmation, boot_id: str) -> bool:
        """Then the reply may be from before the bucket went back."""
        return self.boot_id == _DIVERGED_IN + boot_id and confirmation.sent_at < self.confirmed_at

    def confirmed(self, confirmation: Confirmation | None, boot_id: str) -> "CopyState":
        """A copy that is behind the confirmed position learns nothing from it."""
        if confirmation is None or confirmation.position.round > self.position.round:
            return self
        if self.is_diverged_since(confirmation, boot_id):
            return self
        is_stamped = self.boot_id == boot_id
        if confirmation.vouched and not is_stamped:
            return self  # only `head` can say that the copy is a prefix of the log
        is_newest = not is_stamped or (confirmation.sent_at >= self.confirmed_at and not confirmation.vouched)
        takes_etag = confirmation.position == self.position and (is_newest or not self.etag)
        return replace(
            self,
            history_round=max(self.history_round, confirmation.history_round),
            etag=confirmation.etag if takes_etag else self.etag,
            origins=(takes_etag and confirmation.origins) or self.origins,
            sections_end=confirmation.sections_end if takes_etag and confirmation.origins else self.sections_end,
            boot_id=boot_id,
            is_diverged=False,
            confirmed_at=confirmation.sent_at if is_newest else self.confirmed_at,
            confirmed_wall=confirmation.sent_wall if is_newest else self.confirmed_wall,
            vouched=max(filter(None, (self.vouched, confirmation.vouched)), default=None) if is_stamped else None,
        )
