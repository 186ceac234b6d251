"""Object keys. An immutable object's name is unique and carries the round at which its upload began."""

import re
from random import Random
from typing import Final, Literal

from bucketlog.protocol.position import Position

HEAD: Final = "head"
LINEAGES: Final = "lineages/"
TRAIL: Final = LINEAGES + "trail"  # where every writer's policy lets it write
ANCHOR: Final = LINEAGES + "anchor"
OUTPUTS: Final = "output/"
INBOX: Final = "inbox/"
BELL: Final = INBOX + "bell"
HEARTBEATS: Final = "leases/"
PROBES: Final = "probe/"
SPOT_CHECK: Final = PROBES + "join"  # anyone may write it, to see how the bucket answers
INBOX_SHARDS: Final = 4

Folder = Literal["segments", "attachments", "snapshots", "parts"]
# The whole key must fit: another store may have a prefix such as `leases/` under ours, and names its objects as we do.
_NAMED_BY_ROUND: Final = re.compile(rf"(?:{LINEAGES}[0-9a-f]+/[a-z]+/|{INBOX}[0-9]/|{HEARTBEATS})([0-9]{{15}})-[^/]*")


def new_object(folder: Folder | Literal["heads"], began: Position, random: Random) -> str:
    return f"{LINEAGES}{began.lineage.hex()}/{folder}/{began.round:015d}-{random.randbytes(8).hex()}"


def outline_of(segment: str) -> str:
    return segment + ".outline"


def inbox_shard(shard: int) -> str:
    return f"{INBOX}{shard}/"


def inbox_round(shard: int, round: int) -> str:
    """Sorts just before the posts made at `round`."""
    return f"{inbox_shard(shard)}{round:015d}"


def new_post(round: int, first_id: bytes, shards: int, random: Random) -> str:
    token = random.randbytes(4)
    return f"{inbox_round(token[0] % shards, round)}-{first_id.hex()}-{token.hex()}"


def first_id_of_post(key: str) -> bytes | None:
    """It lets a combiner skip a decided post without fetching it. None for a name that bucketlog did not make."""
    try:
        return bytes.fromhex(key[-41:-9])
    except ValueError:
        return None


def round_of(key: str) -> int | None:
    """The round in an object's name; None for a name that bucketlog did not make."""
    found = _NAMED_BY_ROUND.fullmatch(key)
    return int(found[1]) if found else None


def named_from(key: str, floor: int) -> bool:
    """Whether collection under `floor` leaves this object alone, so that a head may begin to refer to it."""
    round = round_of(key)
    return round is not None and round >= floor
