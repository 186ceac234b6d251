"""What a writer asks of the log, and the id under which it is decided at most once."""

from random import Random
from typing import Annotated, Any, Final

from msgspec import Meta, Struct, field

from bucketlog.errors import Corrupt, InvalidInput
from bucketlog.protocol import features
from bucketlog.protocol.encoding import (
    ENVELOPE_BYTES,
    FORMAT_VERSION,
    Kind,
    pack,
    payload_of,
    unpack,
    unwrap_first,
    wrap,
)
from bucketlog.protocol.frames import ID_BYTES, Verdict
from bucketlog.protocol.index import Edit
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, Entry, Writes
from bucketlog.protocol.tables import POINTER

Expectation = tuple[bytes, int | bytes]  # a key, with its version (0 for absent) or what its value starts with

PRECONDITIONS: Final = "expect", "conditions"  # on the records as they were before the request
KEYED_TERMS: Final = *PRECONDITIONS, "adds", "patches", "at_least", "at_most"  # its lists of a key and an operand
TERMS: Final = *KEYED_TERMS, "ranges", "prefixes"  # its lists that make a judge read records, fences apart

_CONFLICTS: Final = Verdict.CONFLICT, Verdict.UNMET, Verdict.NOT_A_NUMBER, Verdict.NOT_A_LIST
BREACHES: Final = Verdict.FORBIDDEN, Verdict.FROZEN
JUDGED: Final = *_CONFLICTS, *BREACHES, Verdict.MALFORMED, Verdict.TOO_LATE  # refusals that stand
ENDED: Final = Verdict.LEASE_LOST, Verdict.OLD_LINEAGE  # which stand for the same fences and lineage
TAG_BYTES: Final = 5
LONGEST_WAIT_MS: Final = 20_000
_Wait = Annotated[int, Meta(ge=0, le=LONGEST_WAIT_MS)]  # `head` passes it on, and every writer then waits so long


def is_met(expected: int | bytes, entry: Entry | None) -> bool:
    if isinstance(expected, int):
        return expected == (entry[1] if entry else 0)
    return entry is not None and entry[0].startswith(expected)


class RangeCheck(Struct, frozen=True, array_like=True):
    """The range is as it was at `commit`: an insert or update would be newer, and a delete would lower the count."""

    start: bytes
    end: bytes
    count: int
    commit: int


class Forejudged(Struct, frozen=True, array_like=True):
    """Where a request was judged ahead, and what was found. See `forejudge.py`."""

    at: Position
    turn_ms: _Wait  # for its writer's own round, should those who hear of it not stay to fetch its objects
    findings: bytes  # encoded, unless they are so long that
    key: str = ""  # this object holds them


class Request(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """Changes and their preconditions, which are accepted or refused together."""

    writes: Writes = field(default_factory=Writes)
    expect: list[Expectation] = []
    fences: list[Expectation] = []  # grants that must be open: like `expect`, but refused as a lost lease
    ranges: list[RangeCheck] = []
    adds: list[tuple[bytes, bytes]] = []  # a key that is not in `writes`, and a JSON number
    message: str = ""
    lineage: bytes | None = None  # None takes its call's
    last_round: int | None = None  # refused in any later round
    edit: Edit | None = None  # changes the index instead of any record
    attachment: str = ""  # set by the writer, in place of large `writes`
    patches: list[tuple[bytes, bytes]] = []  # a key that is not in `writes` or `adds`, and what `patched` takes
    at_least: list[tuple[bytes, bytes]] = []  # a key, and a JSON number that bounds its value after the changes
    at_most: list[tuple[bytes, bytes]] = []
    prefixes: list[bytes] = []  # whatever is under them is deleted, before the other changes
    announces: str = ""  # an object that followers may fetch ahead, instead of any change
    attachment_index: Annotated[bytes, Meta(max_length=POINTER.size)] = b""  # for its outline
    forejudged: Forejudged | None = None  # set by the writer, in place of the terms that make a judge read records
    uses: list[str] = []  # features. The commit lists those that the store does not yet
    later_terms: dict[str, Any] | None = None  # where a later release of this format adds its own, by name
    conditions: list[tuple[bytes, bytes]] = []  # a key, and what its value must meet. See `conditions.py`
    is_forced: bool = False  # it passes freezes and schemas
    submits: list[str] = []  # the names of the jobs that its caller submits
    files: list[str] = []  # the ids of those that its writes name. See `files.py`
    files_held_at: int | None = None  # unless they are its own uploads: a commit at or after which records held them

    def changes(self) -> list[bytes]:
        """The keys that it changes, apart from its attachment's and those under its prefixes."""
        if not (self.adds or self.patches):
            return self.writes.keys
        return [*self.writes.keys, *(key for key, _ in self.adds + self.patches)]

    def reads(self) -> set[bytes]:
        """The keys that its judge reads, apart from its attachment's and those in its ranges or under its prefixes."""
        return {*self.writes.keys, *(key for name in ("fences", *KEYED_TERMS) for key, _ in getattr(self, name))}

    def objects(self) -> list[str]:
        """Those that its judge must fetch."""
        return [key for key in (self.attachment, self.forejudged.key if self.forejudged else "") if key]

    def size(self) -> int:
        return self.writes.size() + self.operand_size()

    def operand_size(self) -> int:
        size = sum(map(len, self.prefixes))
        for key, _ in self.expect:
            size += len(key)
        for key, operand in self.adds + self.patches + self.at_least + self.at_most + self.conditions:
            size += len(key) + len(operand)
        return size

    def key_count(self) -> int:
        """How many records judging it reads, apart from its attachment's and those under its prefixes."""
        count = len(self.writes.keys) + len(self.expect) + len(self.adds) + len(self.patches)
        for check in self.ranges:
            count += 1 + check.count
        return count + len(self.at_least) + len(self.at_most) + len(self.prefixes) + len(self.conditions)

    def is_guarded(self) -> bool:
        """Whether another's commit can make it a conflict."""
        return bool(self.expect or self.ranges)

    def has_preconditions(self) -> bool:
        return bool(self.fences) or self.is_guarded()

    def derives_changes(self) -> bool:
        """Whether its effect depends on the records at its place in the order."""
        return bool(self.adds or self.patches or self.at_least or self.at_most or self.prefixes)


class Proposal(Struct, array_like=True, gc=False, omit_defaults=True, tag=0):
    id: bytes
    # The writer has read the log up to here and found no decision, so a judge need only look at later rounds.
    seen_round: int
    seen_chain: bytes
    author: str
    request: Request | None  # None cancels the id, unless it is decided already
    writer: bytes = b""  # of the post that it came in, so that writers can take turns; empty for this process
    follows: bytes = b""  # it is not decided until this id has its last verdict
    ancestors: tuple[tuple[int, bytes], ...] = ()  # nor unless the log has these rounds, whose chains begin so
    endpoints: tuple[str, ...] = ()  # of the post that it came in
    knows: tuple[str, ...] = ()  # likewise
    needs_commit: bool = False  # of the id that it follows, whose writer may try again after a refusal
    stands_at: bytes | None = None  # if given, its own writer will not after one at this key, or at a user's
    anchor_first: bool = False  # its round's spare is stored only once the anchor has been checked

    def may_follow(self, verdict: int | None) -> bool:
        """Whether it may be decided once the id that it follows has that verdict."""
        return verdict == Verdict.COMMITTED or (not self.needs_commit and verdict in JUDGED + ENDED)

    def __post_init__(self) -> None:
        if len(self.id) != ID_BYTES:
            raise ValueError("an id of the wrong length")


class Turn(Struct, array_like=True, tag=1):
    """Asks for a round of its own, for as long as the write with this id is undecided."""

    id: bytes
    seen_round: int
    seen_chain: bytes
    ms: _Wait  # how long that round may take


class Post(Struct, array_like=True, gc=False):
    """One process's waiting proposals."""

    writer: Annotated[bytes, Meta(max_length=16)]
    expires: float  # by the bucket's clock
    entries: list[Proposal | Turn] = []
    key: str = ""  # in the bell: the post that this copies, or only names if that is large
    wants_answer: bool = False  # its writer's copy is behind
    can_deputise: bool = False  # its writer is staying, and is about as near the bucket as the combiner
    endpoints: tuple[str, ...] = ()  # its writer's names for the server. The store must list one, if there are any
    knows: tuple[str, ...] = field(default_factory=lambda: tuple(features.KNOWN))  # its writer's features
    lacks_cores: bool = False  # its writer's host

    def encode(self, at: Position, format: int = FORMAT_VERSION) -> bytes:
        return wrap(Kind.POST, at.store_id, at.lineage, pack(self), format)


def refusal_stands(stands_at: bytes | None, verdict: Verdict, key: bytes | None) -> bool:
    """For a write whose call may plan again, in the lineage that it was sent in."""
    if stands_at is None or verdict not in JUDGED or not key:
        return False
    return key == stands_at or not key.startswith(SYSTEM)


def decode_posts(store_id: bytes, data: bytes) -> list[Post]:
    """An inbox object has its sender's post, and then any that it carries for others."""
    posts = list[Post]()
    while data or not posts:
        envelope = unwrap_first(Kind.POST, data)
        if envelope.version != FORMAT_VERSION:  # its writer has been told that it cannot go on
            raise Corrupt("the post is of an older format")
        posts.append(unpack_post(payload := payload_of(Kind.POST, store_id, envelope)))
        data = data[ENVELOPE_BYTES + len(payload) :]
    return posts


def unpack_post(payload: bytes) -> Post:
    post = unpack(payload, Post)
    if not (post.entries or post.key):
        raise Corrupt("a post holds no proposal")
    for entry in post.entries:
        if isinstance(entry, Proposal):
            entry.writer, entry.endpoints, entry.knows = post.writer, post.endpoints, post.knows
    return post


def new_id(round: int, window_rounds: int, random: Random) -> bytes:
    return round.to_bytes(6) + window_rounds.to_bytes(2) + random.randbytes(8)


def tagged_id(round: int, window_rounds: int, tag: bytes, serial: int) -> bytes:
    """One of a series that a process draws. The tag is random, and so is the first serial number."""
    return round.to_bytes(6) + window_rounds.to_bytes(2) + tag + (serial % (1 << 24)).to_bytes(8 - TAG_BYTES)


def window_of(id: bytes) -> range:
    """The only rounds that may decide this id."""
    first = int.from_bytes(id[:6]) + 1
    return range(first, first + int.from_bytes(id[6:8]))


def parse_id(text: str) -> bytes:
    try:
        id = bytes.fromhex(text)
    except ValueError:
        id = b""
    if len(id) != ID_BYTES:
        raise InvalidInput(f"{text!r} is not a write's id. Give the 32 hex digits from the 'outcome unknown' error.")
    return id
