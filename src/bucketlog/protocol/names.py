"""Object keys. An immutable object's name is unique and carries the round at which its upload began."""

import re
from random import Random
from typing import Final, Literal

from bucketlog.protocol.position import Position

HEAD: Final = "head"
LINEAGES: Final = "lineages/"
TRAIL: Final = LINEAGES + "trail"  # where every writer's policy lets it write
ANCHOR: Final = LINEAGES + "anchor"
# Older releases take this for the newest segment, so their `recover` stops at its format.
UPGRADE_GUARD: Final = LINEAGES + "0000000000000000/segments/999999999999999-0000000000000004"
GUARDS: Final = UPGRADE_GUARD, UPGRADE_GUARD[:-1] + "0", LINEAGES + "00/segments/999999999999999-upgraded"  # so far
# Files' pieces sort last, so a listing can stop at them. `round_of` takes none, so no other rule deletes one.
FILES: Final = LINEAGES + "uploads/"
OUTPUTS: Final = "output/"
INBOX: Final = "inbox/"
BELL: Final = INBOX + "bell"
ANSWERS: Final = INBOX + "answers/"
RENEWALS: Final = INBOX + "renewals/"
HEARTBEATS: Final = "leases/"
PROBES: Final = "probe/"
SPOT_CHECK: Final = PROBES + "join"  # anyone may write it, to see how the bucket answers
INBOX_SHARDS: Final = 8
POST_STEM: Final = 65  # the length of a post's name, less what is sealed into it
_ODD_DIGITS: Final = frozenset("13579bdf")

Folder = Literal["segments", "attachments", "snapshots", "parts"]
# Only a key that fits to its last character is ours to delete: people and other stores may share the prefix.
_ROUND: Final = "([0-9]{15})"
_NAMED_BY_ROUND: Final = re.compile(
    rf"{LINEAGES}[0-9a-f]{{16}}/(?:segments|attachments|snapshots|parts|heads)/{_ROUND}-[0-9a-f]{{16}}(?:\.outline)?"
    rf"|{INBOX}[0-9]/{_ROUND}-[0-9a-f]{{32}}-[0-9a-f]{{8}}(?:\.[0-9A-Za-z_/-]{{80,}})?"
    rf"|(?:{HEARTBEATS}|{RENEWALS}){_ROUND}-[0-9a-f]{{16}}"
    rf"|{ANSWERS}{_ROUND}-[0-9a-f]{{32}}"
)
RECOVERY_CLAIM: Final = re.compile(rf"{LINEAGES}recoveries/[0-9]+")
LINEAGE_NOTE: Final = re.compile(rf"{LINEAGES}[0-9a-f]{{16}}/(origin|opened)")
EARLIER_HEAD: Final = re.compile(rf"{LINEAGES}earlier/{_ROUND}")
SHARED_OUTPUT: Final = re.compile(rf"{OUTPUTS}([0-9a-f]{{32}})/([0-9]{{15}})/(end|[0-9]{{6}})")  # job and generation


def new_object(folder: Folder | Literal["heads"], began: Position, random: Random) -> str:
    return f"{LINEAGES}{began.lineage.hex()}/{folder}/{began.round:015d}-{random.randbytes(8).hex()}"


def earlier_head(round: int) -> str:
    return f"{LINEAGES}earlier/{round:015d}"


def origin(lineage: bytes) -> str:
    return f"{LINEAGES}{lineage.hex()}/origin"


def opened(lineage: bytes) -> str:
    return f"{LINEAGES}{lineage.hex()}/opened"


def recovery_claim(number: int) -> str:
    return f"{LINEAGES}recoveries/{number}"


def spare(lineage: bytes, round: int, chain: bytes) -> str:
    """Like a segment's name, so that every release collects it, and recovers from it."""
    return f"{LINEAGES}{lineage.hex()}/segments/{round:015d}-{chain[:8].hex()}"


def spare_after(last: Position) -> str:
    """The next round's, on a server that may swap twice."""
    return spare(last.lineage, last.round + 1, last.chain)


def outline_of(segment: str) -> str:
    return segment + ".outline"


def is_segment(key: str) -> bool:
    return "/segments/" in key and not key.endswith(outline_of(""))


def outputs_through(keys: list[str], generation: float) -> list[str]:
    """Those that hold the shared output of attempts up to that one."""
    return [found[0] for found in map(SHARED_OUTPUT.fullmatch, keys) if found and int(found[2]) <= generation]


def inbox_shard(shard: int) -> str:
    return f"{INBOX}{shard}/"


def inbox_round(shard: int, round: int) -> str:
    """Sorts just before the posts made at `round`."""
    return f"{inbox_shard(shard)}{round:015d}"


def new_post(round: int, first_id: bytes, shards: int, random: Random, must_be_read: bool = False) -> str:
    token = random.randbytes(4)
    return f"{inbox_round(token[0] % shards, round)}-{first_id.hex()}-{int.from_bytes(token) & ~1 | must_be_read:08x}"


def must_be_read(post: str) -> bool:
    """Whether the post must be fetched even if its first id is decided."""
    return post[POST_STEM - 1 : POST_STEM] in _ODD_DIGITS


def is_post_before(post: str, round: int) -> bool:
    return post[len(INBOX) + 2 :] < f"{round:015d}"


def answer(first_id: bytes) -> str:
    """Like a post's name, so that it is collected as one."""
    return f"{ANSWERS}{int.from_bytes(first_id[:6]):015d}-{first_id.hex()}"


def renewal(guest: bytes) -> str:
    """The key that renews a long turn. It is rewritten each second, so any collection may take it."""
    return f"{RENEWALS}{0:015d}-{guest.hex()}"


def first_id_of_post(key: str) -> bytes | None:
    """It lets a combiner skip a decided post without fetching it. None for a name that bucketlog did not make."""
    try:
        return bytes.fromhex(key.partition("-")[2][:32])
    except ValueError:
        return None


def round_of(key: str) -> int | None:
    """The round in an object's name; None for a name that bucketlog did not make."""
    found = _NAMED_BY_ROUND.fullmatch(key)
    return int(found[1] or found[2] or found[3] or found[4]) if found and key not in GUARDS else None


def lineage_of(key: str) -> bytes:
    """The lineage in whose folder that object lies."""
    return bytes.fromhex(key.split("/")[1])


def named_from(key: str, floor: int) -> bool:
    """Whether collection under `floor` leaves this object alone, so that a head may begin to refer to it."""
    round = round_of(key)
    return round is not None and round >= floor
