"""Which place holds the live store, and what `head` is at the others.

A store's bytes can be at several places, and at most one may take writes. So `head` names its home, which a copy's
does not match. A backup's `head` and a closed place's begin with an envelope of their own kind.
"""

import re
from collections.abc import Sequence
from typing import Final

from msgspec import Struct, field
from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.protocol.encoding import ENVELOPE_BYTES, NO_LINEAGE, Kind, kind_of, pack, unpack, unwrap_first, wrap
from bucketlog.protocol.records import SYSTEM

STOP_NOTICE: Final = b"bucketlog: round "  # how the line starts that stands in for `head` after a double swap
RECOVERING_NOTICE: Final = STOP_NOTICE + b"0 is missing, and is being recovered by "
OVERTAKEN: Final = "was a recovery's, which a write overtook"  # a cause in a stop notice
FIRST_ANCHOR: Final = b"bucketlog: every store has this object\n"  # until a collection replaces it
CLEARED_ANCHOR: Final = b"bucketlog: this anchor had rotted\n"  # it reads as damaged, so is harmless if it lands late
FORWARD_BYTES: Final = 4096  # this much of a closed place's `head` holds its forwarding address
HOME_KEY: Final = SYSTEM + b"home"  # the record that has a copy of the home
AMAZON: Final = "AWS"  # how the empty endpoint is shown and given

_SEPARATOR: Final = ", "
_REGION: Final = r"[a-z]{2}(-[a-z]+){1,2}-[0-9]+"
# Not all of amazonaws.com, where anyone's machine or load balancer has a name.
_AMAZON_S3: Final = (
    rf"https?://(s3(-fips|-accelerate|-external-1)?(\.dualstack)?([.-]{_REGION})?"
    rf"|bucket\.vpce-[0-9a-z-]+\.s3(-fips)?\.{_REGION}\.vpce)\.amazonaws\.com(\.cn)?"
)


class Home(Struct, frozen=True, omit_defaults=True):
    """Where the store takes writes."""

    url: str
    joined_endpoints: str = field(name="endpoint")  # the names of its server; an empty one is Amazon S3
    id: float = field(name="anchored_at")  # it stays when the endpoints are changed
    is_backup: bool = False  # this `head` is a backup's, wherever it is found

    @property
    def endpoints(self) -> list[str]:
        return self.joined_endpoints.split(_SEPARATOR)

    @property
    def shown_endpoints(self) -> str:
        return _SEPARATOR.join(map(show_endpoint, self.endpoints))

    def lists(self, endpoint: str) -> bool:
        return endpoint == self.joined_endpoints or any(is_same_endpoint(endpoint, name) for name in self.endpoints)

    def listing(self, endpoints: Sequence[str]) -> "Home":
        """With these endpoints, of which there is at least one, in place of its own."""
        return replace(self, joined_endpoints=_SEPARATOR.join(dict.fromkeys(endpoints)))

    def is_live_at(self, url: str) -> bool:
        return not self.is_backup and self.url == url


def is_same_endpoint(one: str, other: str) -> bool:
    return one == other or _partition(one) == _partition(other) is not None


def is_amazon(endpoint: str) -> bool:
    return _partition(endpoint) is not None


def show_endpoint(endpoint: str) -> str:
    return endpoint or AMAZON


def _partition(endpoint: str) -> str | None:
    """Within each of Amazon's partitions, a bucket's name means one bucket at every endpoint."""
    if not endpoint:
        return "aws"
    if not re.fullmatch(_AMAZON_S3, endpoint):
        return None
    return "aws-cn" if endpoint.endswith(".cn") else "aws-us-gov" if "us-gov-" in endpoint else "aws"


class Forward(Struct, frozen=True, array_like=True):
    """Where a store went from a place that is closed."""

    url: str
    endpoint: str | None  # None if it is on the same server
    round: int  # it is live there once that place is past this round

    def __str__(self) -> str:
        return f"the store is moving to {self.url}; if that was interrupted, run {self.again}"

    @property
    def again(self) -> str:
        server = ", with its --endpoint or --profile" if self.endpoint is not None else ""
        return f"`bucketlog move {self.url}` again{server}"


class Handover(Struct, frozen=True, array_like=True):
    """All that is needed to finish a move. A recovery leaves it empty."""

    head: bytes = b""  # the last at this place
    heartbeats: list[str] = []  # of the grants that were open then
    last: bytes = b""  # a retired place's last `head`, which no move may finish, until its commits are exported


class Closed(Corrupt):
    """The place is closed. To a caller that does not follow moves, that is a failed read like any other."""

    def __init__(self, store_id: bytes, forward: Forward) -> None:
        super().__init__(str(forward))
        self.store_id = store_id
        self.forward = forward


def closed_head(store_id: bytes, forward: Forward, handover: Handover) -> bytes:
    return b"".join(wrap(Kind.CLOSED, store_id, NO_LINEAGE, pack(part)) for part in (forward, handover))


def forward_in(data: bytes) -> Forward | None:
    return unpack(unwrap_first(Kind.CLOSED, data).payload, Forward) if kind_of(data) == Kind.CLOSED else None


def stop_notice(round: int, cause: str) -> bytes:
    return STOP_NOTICE + f"{round} {cause}. Run `bucketlog recover`.\n".encode()


def unsaved_notice(round: int, spare: str) -> bytes:
    """From the maker of a round on a `head` that was put back. A recovery passes over that spare."""
    return stop_notice(round, f"({spare}) came after later ones, and was not saved")


def recovering_notice(id: bytes) -> bytes:
    """It stands where `head` was missing, until the recovery with that id replaces it."""
    return RECOVERING_NOTICE + f"{id.hex()}. If that has ended, run `bucketlog recover`.\n".encode()


def recovery_mark(round: int) -> bytes:
    """The end mark of the log that was recovered, given the round from which the recovery starts."""
    return stop_notice(round, "began a recovery, and `head` went back")


def is_end_mark(data: bytes) -> bool:
    """Under a spare's name, it says that a place makes no such round, and is what its `head` should be instead."""
    return data.startswith(STOP_NOTICE) or forward_in(data) is not None


def handover_in(data: bytes) -> Handover:
    after_forward = data[ENVELOPE_BYTES + len(unwrap_first(Kind.CLOSED, data).payload) :]
    return unpack(unwrap_first(Kind.CLOSED, after_forward).payload, Handover)


def backup_head(store_id: bytes, head: bytes = b"") -> bytes:
    """Without `head`, it reserves the place for a first backup."""
    return wrap(Kind.BACKUP, store_id, NO_LINEAGE, b"") + head


def recovery_reservation(store_id: bytes) -> bytes:
    """Like a first backup's, but a recovery may go on among the objects there, and a backup may not."""
    return wrap(Kind.BACKUP, store_id, b"recovery", b"")


def is_reservation(data: bytes) -> bool:
    return kind_of(data) == Kind.BACKUP and len(data) == ENVELOPE_BYTES


def plain_head(data: bytes) -> bytes:
    """A live store's `head`, or a backup's without the envelope before it."""
    if forward := forward_in(data):
        raise Closed(unwrap_first(Kind.CLOSED, data).store_id, forward)
    if data.startswith(STOP_NOTICE):
        raise Corrupt("the store was stopped because it may lack saved writes, and needs `bucketlog recover`")
    if kind_of(data) != Kind.BACKUP:
        return data
    unwrap_first(Kind.BACKUP, data)
    if len(data) == ENVELOPE_BYTES:
        raise Corrupt("a first backup to this place has not finished, or else a recovery")
    return data[ENVELOPE_BYTES:]
