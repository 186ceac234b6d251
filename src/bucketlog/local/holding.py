"""What a copy on demand always holds, and how a read says that it needs more."""

import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TYPE_CHECKING, NamedTuple, Protocol, TypeVar

from bucketlog.errors import Corrupt, NotFetched, NotRestored, Unavailable
from bucketlog.local.disk import LacksFile, damaged
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.manifest import LIVE_RANGES
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import END, SYSTEM, prefix_end

if TYPE_CHECKING:
    from bucketlog.local.pieces import Piece, PieceCache, Span

T = TypeVar("T")
Keep = tuple[bytes, ...]  # users' prefixes, sorted, of which none starts with another
KeyRange = tuple[bytes, bytes]


class Need(NamedTuple):
    """What a read is after: some keys, or the first `size` stored bytes of some ranges. With 0, only their index."""

    sorted_keys: Sequence[bytes] = ()
    ranges: Sequence[KeyRange] = ()
    reverse: bool = False
    size: float = math.inf
    filtered: KeyRange | None = None  # it also needs the filters of the attachments that reach there


class Remote(Protocol):
    """An object in the bucket, of which some pieces may be on this machine."""

    key: str

    def lacking(self, need: Need) -> list["Span"]:
        """What to fetch next, which may show that more is needed. Empty once the need is met."""

    def holds(self, piece: "Piece") -> bool: ...

    def store(self, start: int, data: bytes) -> None: ...

    def verified(self, whole: bytes) -> bytes:
        """What to store of the whole object. Raises `Corrupt` if it is not that."""


class Reader(Protocol):
    """The `LocalView` whose read missed."""

    @property
    def position(self) -> Position: ...


class Miss(NotFetched):
    """It says what to fetch. A view narrows that to its read, and adds the other objects that the read may need."""

    def __init__(self, source: Remote, piece: "Piece | None") -> None:
        super().__init__(
            "This checkout fetches records on demand, and does not hold those that the read needs",
            advice="Read them in a call that can wait for the bucket, or join again with --keep and their prefix.",
        )
        self.source, self.piece = source, piece
        self.sources: Sequence[Remote] = [source]
        self.need = Need(ranges=[(b"", END)])
        self.view: Reader | None = None
        self.snapshot = ""  # that the view rested on

    @property
    def what(self) -> object:
        return self.source.key, self.piece

    def __reduce__(self) -> tuple[object, ...]:
        return NotFetched(self.problem, advice=self.advice).__reduce__()


class Outside(Miss):
    """A narrow checkout's thin rounds say nothing of what the read needs."""

    def __init__(self, view: Reader, key: bytes | None = None, step: object = None) -> None:
        """Given a `key`, less than the whole log may do. `step` tells one miss of that key from the next."""
        problem = "This checkout has followed only its channel, and the read needs records outside it"
        NotFetched.__init__(self, problem, advice="Read them in a call that can wait for the bucket.")
        self.view, self.key, self._step = view, key, step

    @property
    def what(self) -> object:
        return self.view and self.view.position.chain, self.key, self._step


class Waiting(Protocol):
    """The two ways to wait for what a read misses."""

    def wait_for(self, miss: Miss) -> bool:
        """Blocks until it is fetched. False on a thread that must not."""

    async def run(self, work: Callable[[], Awaitable[T]]) -> T:
        """Run `work` again after each miss."""


class Holding(NamedTuple):
    """How a view of a copy on demand comes by its records."""

    keep: Keep
    snapshot: str
    snapshot_round: int
    cache: "PieceCache"
    waiting: Waiting | None  # None in a copy that no checkout has open

    def covers(self, start: bytes, end: bytes) -> bool:
        return any(low <= start and end <= high for low, high in kept_ranges(self.keep))


def outgrown() -> Unavailable:
    return Unavailable(
        "This needs more records at once than the cache of a checkout on demand holds",
        advice="Read fewer at a time, or join again with --keep and their prefix.",
    )


def lost_piece(key: str) -> Corrupt:
    return damaged(f"it has lost a piece of {key} that it keeps", LacksFile)


def not_whole(what: str) -> NotRestored:
    return NotRestored(
        f"{what} needs every record, and this checkout fetches them on demand",
        advice="Use a full checkout, or fetch the rest with `bucketlog join URL --fetch-only`. "
        "If the bucket has lost the rest, `bucketlog export --held` gives what this checkout holds.",
    )


def kept_ranges(keep: Keep) -> list[KeyRange]:
    return [(prefix, prefix_end(prefix)) for prefix in keep] + LIVE_RANGES


def spared_attachments(keep: Keep | None, frames: Iterable[Frame]) -> set[str]:
    """Those whose outlines show that they change nothing that is kept. A full copy is spared none."""
    if keep is None:
        return set()
    return {
        note.attachment
        for frame in frames
        if frame.has_attachments and not frame.may_attach_under(SYSTEM)
        for _, note in frame.commit_notes()
        if note.outline and not any(note.outline.keys.may_reach(prefix, prefix_end(prefix)) for prefix in keep)
    }
