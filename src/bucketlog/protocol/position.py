"""A place in the one global order."""

from hashlib import sha256

from msgspec import Struct

# A recovery skips at least this many rounds, so that numbers which were lost are never given again.
RECOVERY_GAP = 1_000_000_000


class Position(Struct, frozen=True, array_like=True, gc=False):
    store_id: bytes
    lineage: bytes
    round: int  # replacements of `head` so far
    commit: int
    chain: bytes  # a hash of every round up to here
    digest: bytes  # the sum of the hashes of every record here
    log_bytes: int  # the size of every round up to here, which tells a reader how much it lacks
    time: float  # when the round was built, by the bucket's clock


def genesis(store_id: bytes, lineage: bytes, time: float) -> Position:
    return Position(store_id, lineage, 0, 0, sha256(store_id + lineage).digest()[:16], bytes(16), 0, time)
