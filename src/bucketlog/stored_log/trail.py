"""What the bucket remembers of rounds that it no longer keeps: a few bytes of each one's chain, and no record.

It tells a checkout that is merely old from one that holds writes which a rolled-back bucket has lost. For the newest
of those rounds it also has receipts, which tell a writer that was held up how its write ended.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate
from typing import Final

from msgspec import Struct

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, BucketClient, DamagedObject, Missing, garbled
from bucketlog.bucket.interface import CREATE, Fetched, Stored, Unknown
from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import NO_LINEAGE, Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.head import Head
from bucketlog.protocol.names import TRAIL
from bucketlog.protocol.position import Position
from bucketlog.protocol.receipts import MARK_BYTES, MOST_RECEIPT_BYTES, Receipt

_MOST_BYTES: Final = 16 << 20


class Stretch(Struct, frozen=True, array_like=True):
    """Consecutive rounds of one history."""

    first_round: int
    marks: bytes

    @classmethod
    def ending_at(cls, last_round: int, chains: Sequence[bytes]) -> "Stretch":
        return cls(last_round + 1 - len(chains), b"".join(chain[:MARK_BYTES] for chain in chains))

    @property
    def last_round(self) -> int:
        return self.first_round + len(self.marks) // MARK_BYTES - 1

    def has(self, round: int, chain: bytes) -> bool:
        at = (round - self.first_round) * MARK_BYTES
        return at >= 0 and self.marks[at : at + MARK_BYTES] == chain[:MARK_BYTES]

    def then(self, later: "Stretch") -> "Stretch":
        """`later` must start at one of these rounds."""
        earlier = self.marks[: (later.first_round - self.first_round) * MARK_BYTES]
        return Stretch(self.first_round, earlier + later.marks)


class _Trail(Struct, array_like=True):
    stretches: list[Stretch]  # oldest first
    receipts: list[Receipt] = []  # newest first


async def is_on_trail(client: BucketClient, head: Head, held: Position) -> bool | None:
    """Whether the log passed through `held`; None if the trail does not say."""
    return await trail_has(client, head, held.round, held.chain)


async def trail_has(client: BucketClient, head: Head, round: int, chain: bytes) -> bool | None:
    return (await read_proven_rounds(client, head))(round, chain)


async def read_proven_rounds(client: BucketClient, head: Head) -> Callable[[int, bytes], bool | None]:
    """As `trail_has`, for many rounds."""
    return partial(_has, _proven(await _read(client, head.position.store_id), head))


async def read_receipts(client: BucketClient, head: Head) -> dict[int, Receipt]:
    """Those of that head's log, by round."""
    trail = await _read(client, head.position.store_id)
    proven = _proven(trail, head)
    return {each.round: each for each in trail.receipts if _has(proven, each.round, each.mark)}


async def read_stretches(client: BucketClient, store_id: bytes) -> list[Stretch]:
    """The trail's stretches, of any history that the bucket has had."""
    return (await _read(client, store_id)).stretches


async def read_collected_rounds(client: BucketClient, store_id: bytes) -> list[int]:
    """The newest that collections have let go, of any history. A recovery leaves no receipts."""
    return [receipt.round for receipt in (await _read(client, store_id)).receipts]


async def extend_trail(client: BucketClient, store_id: bytes, new: Stretch, receipts: Sequence[Receipt] = ()) -> None:
    async def attempt() -> Stored | Unknown:
        found = await client.bucket.get(TRAIL, timeout_s=REQUEST_TIMEOUT_S)
        replaces, old = CREATE, _Trail([])  # if it is there after all, the condition fails
        if isinstance(found, Fetched):
            replaces = found.etag
            try:
                old = decode_trail(store_id, found.body)
            except Corrupt as error:
                if not await client.is_stored(TRAIL, found):
                    return garbled(TRAIL, error)
        is_marked = any(each.has(new.last_round, new.marks[-MARK_BYTES:]) for each in old.stretches)
        stretches = old.stretches if is_marked else _newest(_joined(old.stretches, new))
        if (trail := _Trail(stretches, _newest_receipts([*old.receipts, *receipts]))) == old:
            return Stored(replaces)
        body = wrap(Kind.CENSUS, store_id, NO_LINEAGE, pack(trail))
        return await client.bucket.put(TRAIL, body, replaces=replaces, timeout_s=REQUEST_TIMEOUT_S)

    await client.until_answered(Action.WRITE, f"replace {TRAIL}", attempt)


async def _read(client: BucketClient, store_id: bytes) -> _Trail:
    try:
        return await client.read(TRAIL, lambda data: decode_trail(store_id, data))
    except (Missing, DamagedObject):
        return _Trail([])


def _proven(trail: _Trail, head: Head) -> list[tuple[Stretch, int]]:
    """A rollback may have left the trail of another history, so a stretch counts only up to a known round.

    That is one which `head` names, or with which a stretch that counts begins.
    """
    named = [ref.position for ref in head.index.snapshots] + [each.fork for each in head.index.lineages if each.fork]
    known, proven = [(at.round, at.chain) for at in named], []
    for round, chain in known:  # which grows
        for stretch in [stretch for stretch in trail.stretches if stretch.has(round, chain)]:
            proven.append((stretch, round))
            if (start := (stretch.first_round, stretch.marks[:MARK_BYTES])) not in known:
                known.append(start)
    return proven


def _has(proven: list[tuple[Stretch, int]], round: int, chain: bytes) -> bool | None:
    return next((stretch.has(round, chain) for stretch, last in proven if stretch.first_round <= round <= last), None)


def decode_trail(store_id: bytes, data: bytes) -> _Trail:
    return unpack(unwrap(Kind.CENSUS, store_id, data), _Trail)


def _joined(stretches: list[Stretch], new: Stretch) -> list[Stretch]:
    """Where two histories part, both stay, since a recovery adds its own before it knows that it will land."""
    for old in stretches:
        if old.has(new.first_round, new.marks) and (joined := old.then(new)).marks.startswith(old.marks):
            return [*(other for other in stretches if other is not old), joined]
    return [*stretches, new]


def _newest(stretches: list[Stretch]) -> list[Stretch]:
    kept, room = list[Stretch](), _MOST_BYTES
    for stretch in reversed(stretches):
        if marks := stretch.marks[max(0, len(stretch.marks) - room) :]:
            kept.append(Stretch(stretch.last_round + 1 - len(marks) // MARK_BYTES, marks))
            room -= len(marks)
    return kept[::-1]


def _newest_receipts(receipts: list[Receipt]) -> list[Receipt]:
    ordered = sorted(dict.fromkeys(receipts), key=lambda each: -each.round)
    sizes = accumulate(each.size for each in ordered)
    return [each for each, size in zip(ordered, sizes, strict=True) if size <= MOST_RECEIPT_BYTES]
