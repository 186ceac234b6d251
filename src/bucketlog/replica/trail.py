"""What the bucket remembers of rounds that it no longer keeps: a few bytes of each one's chain, and no record.

It tells a checkout that is merely old from one that holds writes which a rolled-back bucket has lost.
"""

from collections.abc import Sequence
from typing import Final

from msgspec import Struct

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, DamagedObject, Missing
from bucketlog.bucket.interface import CREATE, Fetched, Hint, Stored, Unknown
from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.head import Head
from bucketlog.protocol.names import TRAIL
from bucketlog.protocol.position import Position

_MARK_BYTES: Final = 4
_MOST_BYTES: Final = 16 << 20


class Stretch(Struct, frozen=True, array_like=True):
    """Consecutive rounds of one history."""

    first_round: int
    marks: bytes

    @classmethod
    def ending_at(cls, last_round: int, chains: Sequence[bytes]) -> "Stretch":
        return cls(last_round + 1 - len(chains), b"".join(chain[:_MARK_BYTES] for chain in chains))

    @property
    def last_round(self) -> int:
        return self.first_round + len(self.marks) // _MARK_BYTES - 1

    def has(self, round: int, chain: bytes) -> bool:
        at = (round - self.first_round) * _MARK_BYTES
        return at >= 0 and self.marks[at : at + _MARK_BYTES] == chain[:_MARK_BYTES]

    def then(self, later: "Stretch") -> "Stretch":
        """`later` must start at one of these rounds."""
        earlier = self.marks[: (later.first_round - self.first_round) * _MARK_BYTES]
        return Stretch(self.first_round, earlier + later.marks)


class _Trail(Struct, array_like=True):
    stretches: list[Stretch]  # oldest first


async def is_on_trail(client: BucketClient, head: Head, held: Position) -> bool | None:
    """Whether the log passed through `held`; None if the trail does not say."""
    try:
        trail = await client.read(TRAIL, lambda data: _decode(held.store_id, data))
    except (Missing, DamagedObject):
        return None
    # A rollback may have left the trail of another history, so a stretch counts only up to a place that `head` names.
    anchors = [ref.position for ref in head.index.snapshots] + [each.fork for each in head.index.lineages if each.fork]
    for stretch in trail.stretches:
        if any(stretch.first_round <= held.round <= at.round and stretch.has(at.round, at.chain) for at in anchors):
            return stretch.has(held.round, held.chain)
    return None


async def extend_trail(client: BucketClient, store_id: bytes, new: Stretch) -> None:
    async def attempt() -> Stored | Unknown:
        found = await client.bucket.get(TRAIL, timeout_s=REQUEST_TIMEOUT_S)
        replaces, stretches = CREATE, []  # if it is there after all, the condition fails
        if isinstance(found, Fetched):
            replaces = found.etag
            try:
                stretches = _decode(store_id, found.body).stretches
            except Corrupt as error:
                if not await client.is_the_object(TRAIL, found):
                    return Unknown(Hint.FAILED, f"{TRAIL}: {error}")
        if any(old.has(new.last_round, new.marks[-_MARK_BYTES:]) for old in stretches):
            return Stored(replaces)
        body = wrap(Kind.CENSUS, store_id, NO_LINEAGE, pack(_Trail(_newest(_joined(stretches, new)))))
        return await client.bucket.put(TRAIL, body, replaces=replaces, timeout_s=REQUEST_TIMEOUT_S)

    await client.until_answered(Action.WRITE, f"replace {TRAIL}", attempt)


def _decode(store_id: bytes, data: bytes) -> _Trail:
    return unpack(unwrap(Kind.CENSUS, store_id, data), _Trail)


def _joined(stretches: list[Stretch], new: Stretch) -> list[Stretch]:
    for old in stretches:
        if old.has(new.first_round, new.marks):
            return [*(other for other in stretches if other is not old), old.then(new)]
    return [*stretches, new]


def _newest(stretches: list[Stretch]) -> list[Stretch]:
    kept, room = list[Stretch](), _MOST_BYTES
    for stretch in reversed(stretches):
        if marks := stretch.marks[max(0, len(stretch.marks) - room) :]:
            kept.append(Stretch(stretch.last_round + 1 - len(marks) // _MARK_BYTES, marks))
            room -= len(marks)
    return kept[::-1]
