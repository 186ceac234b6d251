"""What the writer's machine is told, and what it can ask its driver to do."""

import enum
import math
from collections.abc import Sequence
from typing import NamedTuple

from bucketlog.protocol.head import CombinerInfo
from bucketlog.replica.state import Known
from bucketlog.writer.policy.timing import ROUND_S, STORES_PACING, Pacing


class WaitingWrite:
    """One waiting write, as the machine sees it."""

    sent_at = -math.inf  # when its last post was stored; infinite while one is on its way
    may_be_at_mirror = False  # that post
    first_sent_at = math.inf
    uploaded_at = -math.inf  # when its first post was stored, if that is bulky; infinite until then
    sends = 0
    size = 0  # of what it adds to a post
    follows: "WaitingWrite | None" = None  # the one ahead of it in its line
    left_in_round: int | None = None  # if its last post was left with a carrier, which may never send it

    @property
    def is_large(self) -> bool:
        return False

    @property
    def is_guarded(self) -> bool:
        return False

    @property
    def is_urgent(self) -> bool:
        return False

    @property
    def is_new(self) -> bool:
        return self.first_sent_at == math.inf

    @property
    def is_withdrawn(self) -> bool:
        """Or for another reason to be posted anew."""
        return self.first_sent_at < math.inf and not self.sends

    def forget_posts(self) -> None:
        """They no longer say what is wanted, so the next is due at once."""
        self.sent_at, self.uploaded_at, self.sends, self.left_in_round = -math.inf, -math.inf, 0, None


class Heard(NamedTuple):
    """What the inbox holds."""

    others: int = 0  # proposals that are waiting
    turn: tuple[bytes, int] | None = None  # the next writer that wants a round of its own, and for how many ms
    crowd: int = 0
    last_post_at: float = -math.inf
    lone_posts: int = 0  # in a row from one writer
    is_unread: bool = False  # the first answers to its listening are still to come
    is_deaf: bool = False  # reads of the bell, the listing or posts keep failing
    is_fetching: bool = False  # a post that the bell or a listing has named
    carried_percent: int = 0
    stall: float = 0.0  # the time since a listing last ended, as a share of that after which they must be hanging
    volunteer: bytes = b""  # a writer that is waiting, and could be the deputy
    blocked: int = 0  # proposals that follow one which has not been found, so that only a listing can bring them on
    refused_percent: int = 0  # of its recent reads
    starved_share: float = 0.0  # of recent posts, whose writers are short of cores


class Facts(NamedTuple):
    known: Known
    writes: Sequence[WaitingWrite] = ()
    heard: Heard = Heard()
    time: float = 0.0  # by the bucket's clock
    distance_s: float = 0.0
    latency_s: float = 0.0
    slowdown: float = 1.0
    is_outdated: bool = False  # the copy is damaged, or is not where `known` says
    starved_s: float = 0.0  # for how long its host has kept it from serving a crowd
    download_s: float = 0.0  # how long polls take, if they are bringing much
    advance_gap_s: float = 0.0  # that its copy should leave, on a host that is short of cores
    is_whole: bool = True  # its copy has every record
    pacing: Pacing = STORES_PACING
    fetching_since: float = math.inf  # old records, without which it cannot judge some write
    fetched_at: float = -math.inf  # when such a fetch last succeeded
    batch_bytes: float = math.inf  # of writes, for one post
    giving_way_s: float = 0.0  # the pause that the bucket's recent refusals call for
    answer_s: float = 0.0  # from a post until it would know of its verdict, if that comes by an answer

    @property
    def serving_distance_s(self) -> float:
        """As a combiner. One on demand fetches old records before it swaps, so a full one beside it is the nearer."""
        return self.distance_s if self.is_whole else 2 * self.distance_s + ROUND_S / 2


class RequestResult(enum.Enum):
    """Of a swap, or a post."""

    DONE = enum.auto()
    HELD_BACK = enum.auto()  # nothing was ready to be decided
    OUTDATED = enum.auto()  # nothing was sent, since the head in hand is an old one
    LOST = enum.auto()  # a race
    CONTENDED = enum.auto()  # by rivals, and perhaps nobody won. Some stores also limit the writes of one object
    FAILED = enum.auto()


class InboxMode(enum.Enum):
    """How to listen for other writers."""

    OFF = enum.auto()
    BELL = enum.auto()  # read it once, while getting on with the next action
    LIST_ONCE = enum.auto()  # list the inbox once, and fetch the posts if they are few
    STAND_BY = enum.auto()  # read every post, but leave them all to the combiner
    SERVE = enum.auto()


class Send(NamedTuple):
    writes: Sequence[WaitingWrite]
    ahead: Known | None = None  # of the copy. If so the post is made there, and asks for an answer


class Peek(NamedTuple):
    """Read the header of `head`, and none of its rounds."""


class Ask(NamedTuple):
    """Fetch the answer that is named for this write."""

    write: WaitingWrite


class Look(NamedTuple):
    max_age_s: float
    is_of_head: bool = False  # even if a mirror serves


class Read(NamedTuple):
    whole: bool


class Swap(NamedTuple):
    info: CombinerInfo
    even_if_empty: bool = False
    may_be_last: bool = False  # of this process


class Wait(NamedTuple):
    until: float


Action = InboxMode | Send | Peek | Ask | Look | Read | Swap | Wait  # only the last of a step takes time
