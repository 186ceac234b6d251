"""What a writer asks of the log, and the id under which it is decided at most once."""

from random import Random

from msgspec import Struct, field

from bucketlog.errors import Corrupt, InvalidInput
from bucketlog.protocol.encoding import Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.frames import ID_BYTES
from bucketlog.protocol.index import Edit
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import Writes

Expectation = tuple[bytes, int]  # a key and its version; 0 for absent


class RangeCheck(Struct, frozen=True, array_like=True):
    """The range is as it was at `commit`: an insert or update would be newer, and a delete would lower the count."""

    start: bytes
    end: bytes
    count: int
    commit: int


class Request(Struct, array_like=True):
    """Changes and their preconditions, which are accepted or refused together."""

    writes: Writes = field(default_factory=Writes)
    expect: list[Expectation] = []
    fences: list[Expectation] = []  # grants that must be open: like `expect`, but refused as a lost lease
    ranges: list[RangeCheck] = []
    adds: list[tuple[bytes, bytes]] = []  # a key that is not in `writes`, and a JSON number
    message: str = ""
    lineage: bytes | None = None  # None takes the one that is current when the write starts
    last_round: int | None = None  # refused in any later round
    edit: Edit | None = None  # changes the index instead of any record
    attachment: str = ""  # set by the writer, in place of large `writes`
    patches: list[tuple[bytes, bytes]] = []  # a key that is not in `writes` or `adds`, and a JSON Merge Patch
    at_least: list[tuple[bytes, bytes]] = []  # a key, and a JSON number that bounds its value after the changes
    at_most: list[tuple[bytes, bytes]] = []
    prefixes: list[bytes] = []  # whatever is under them is deleted, before the other changes

    def size(self) -> int:
        size = self.writes.size()
        for key, _ in self.expect:
            size += len(key)
        for key, operand in self.adds + self.patches + self.at_least + self.at_most:
            size += len(key) + len(operand)
        return size + sum(map(len, self.prefixes))

    def key_count(self) -> int:
        """How many records judging it reads, apart from its attachment's and those under its prefixes."""
        count = len(self.writes.keys) + len(self.expect) + len(self.adds) + len(self.patches)
        for check in self.ranges:
            count += 1 + check.count
        return count + len(self.at_least) + len(self.at_most)

    def has_preconditions(self) -> bool:
        return bool(self.expect or self.fences or self.ranges)

    def derives_changes(self) -> bool:
        """Whether its effect depends on the records at its place in the order."""
        return bool(self.adds or self.patches or self.at_least or self.at_most or self.prefixes)


class Proposal(Struct, array_like=True):
    id: bytes
    # The writer has read the log up to here and found no decision, so a judge need only look at later rounds.
    seen_round: int
    seen_chain: bytes
    author: str
    request: Request | None  # None cancels the id, unless it is decided already

    def __post_init__(self) -> None:
        if len(self.id) != ID_BYTES:
            raise ValueError("an id of the wrong length")


class Post(Struct, array_like=True):
    """An inbox object: one process's waiting proposals."""

    writer: bytes
    expires: float  # by the bucket's clock
    proposals: list[Proposal] = []
    # Release 0.1.0 would ignore a patch or a bound and save the rest, and it rounds sums. It never looks here.
    newer: list[Proposal] = []
    turn: Proposal | None = None  # asks for a round of its own, for the write with this id
    turn_ms: int = 0  # how long that round may take
    distance_ms: int = 0  # of its writer from the bucket
    key: str = ""  # in the bell: the post that this copies, or only names if that is large

    def all_proposals(self) -> list[Proposal]:
        return self.proposals + self.newer

    def encode(self, at: Position) -> bytes:
        return wrap(Kind.POST, at.store_id, at.lineage, pack(self))


def decode_post(store_id: bytes, data: bytes) -> Post:
    post = unpack(unwrap(Kind.POST, store_id, data), Post)
    if not (post.proposals or post.newer or post.turn or post.key):
        raise Corrupt("a post holds no proposal")
    return post


def new_id(round: int, window_rounds: int, random: Random) -> bytes:
    return round.to_bytes(6) + window_rounds.to_bytes(2) + random.randbytes(8)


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
