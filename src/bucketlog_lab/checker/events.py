"""A history is JSON Lines of these events, in any order and any number of files, each with its `type`.

Times are seconds on one clock. Where hosts cannot quite agree on it, `check` is told how far apart they may be.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec

Record = tuple[Any, int]  # value, version


class _Event(msgspec.Struct, kw_only=True, omit_defaults=True, tag=str.lower, gc=False):
    at: float
    # Its processes share a clock. A checkout that is given an older or empty disk takes a new name.
    checkout: str = ""
    process: str = ""


class Seen(msgspec.Struct, omit_defaults=True, gc=False):
    """All that there was under one key, or one prefix."""

    key: str
    records: dict[str, Record]
    is_prefix: bool = False


class Sent(_Event):
    """Recorded before a write starts. Sent again under its id, it is a transaction's next try."""

    id: str  # unique; also the commit's message, by which it is found in the log
    put: dict[str, Any] = {}
    delete: list[str] = []
    add: dict[str, int] = {}
    patch: dict[str, Any] = {}
    append: dict[str, dict[str, list[Any]]] = {}
    remove: dict[str, dict[str, list[Any]]] = {}
    where: dict[str, list[list[Any]]] = {}
    exists: list[str] = []
    delete_prefix: list[str] = []
    expect: dict[str, int] = {}
    at_least: dict[str, int] = {}
    at_most: dict[str, int] = {}
    submit: list[dict[str, Any]] = []  # jobs, each with an id
    seen: list[Seen] = []  # what a transaction read
    lease: str = ""
    generation: int = 0  # the grant that fences it; for a job, the one that its attempt started under
    rewinds_to: int | None = None
    reverts: int | None = None
    skips_changed: bool = False  # of a revert
    job: str = ""  # it is this job's result, which no reply need follow


class Reply(_Event):
    """How a write ended. If it is unknown, `outcome` may give further replies. A crash gives none."""

    id: str
    status: Literal["saved", "refused", "unknown"]
    commit: int = 0
    lineage: str = ""
    error: str = ""  # the exception's class
    totals: dict[str, Any] | None = None  # of its adds, if the call gave them
    deleted: int | None = None  # by its prefixes


class Read(_Event):
    """A get, scan or view; with nothing seen, a sync."""

    began: float
    commit: int
    lineage: str = ""
    seen: list[Seen] = []
    staleness_s: float | None = None  # 0 for a current read, None for an offline one
    is_past: bool = False  # it asked for that commit


class Watched(_Event):
    """A watch's every change in the commits (after, through]."""

    prefix: str
    after: int
    through: int
    changes: list[tuple[int, str, Any, bool]]  # commit, key, value, whether the record exists
    rewinds: list[int] = []  # the commits that it announced as starting a lineage


class Failed(_Event):
    """An operation other than a write gave an error."""

    began: float
    operation: str
    error: str


class Logged(_Event):
    """A commit as the store's log shows it. It places the writes whose senders never heard back."""

    commit: int
    lineage: str = ""
    message: str = ""
    author: str = ""
    put: dict[str, Any] | None = None  # None if its changes were not recorded
    delete: list[str] = []
    granted: list[str] = []  # leases, if known
    closed: list[str] = []
    jobs: dict[str, str] = {}  # the state that it stored for each job that it changed, if known
    hooks: dict[str, str] = {}  # of those, each that is a hook, with the job that it is about
    rules: dict[str, Any] | None = None  # the store's from then on, if it is known to have set them
    rewound_to: int | None = None
    recovered_from: int | None = None  # the commits between that one and this are lost


class Kept(_Event):
    """The store was given a rule of expiry, which it keeps from then on."""

    prefix: str
    seconds: float


class Started(_Event):
    """Work began under a grant."""

    began: float  # before the lease was asked for
    lease: str
    generation: int
    job: str = ""
    name: str = ""  # of the job's definition


class Stopped(_Event):
    """The work that began under that grant ended."""

    generation: int


class Renewed(_Event):
    """A job's runner asked for its grant at `at`, or sent a renewal then, and has had that confirmed."""

    lease: str
    generation: int
    lasts_s: float


class Offered(_Event):
    """A large write left for the log, in a swap of its own. Only such a write can lose a race."""

    id: str


class Raised(_Event):
    """The code of the job that started under that grant raised an exception."""

    generation: int
    error: str
    timeout_s: float = 0.0  # of its database's calls, if that is known


class Held(_Event):
    """At `at` or later, the holder was told that it could still act under the grant."""

    lease: str
    generation: int


class JobEnded(_Event):
    """A job's state once everything had finished."""

    job: str
    state: str
    attempts_allowed: int = 0


class Due(_Event):
    """The job must not start before `at`."""

    job: str


class Terms(_Event):
    """The job waits for those in `after`, and at most `limit` of its group run at once, unless that is 0."""

    job: str
    after: list[str]
    when: str
    queue: str
    group: str
    limit: int


class Scheduled(_Event):
    """From `began` to `at` a job had one slot a period. From `served_from` on, a runner was there for each."""

    name: str
    period_s: float
    began: float
    served_from: float


class Troubled(_Event):
    """From `began` to `at` the process was dead, told to stop, or less able to use the bucket than the others.

    With no process, it may have been any of its checkout, and with neither, any at all.
    An outage of the whole bucket is nobody's trouble.
    """

    began: float


class Frozen(_Event):
    """Both of the checkout's clocks stood still until `at`, which excuses its beliefs about time, and nothing else."""

    began: float


class Leapt(_Event):
    """The checkout's clock counted time that had not passed, so it may take a lease from a holder that is alive."""

    may_age_records: bool = False  # the bucket's date can be wrong as well, so no clock is sure to tell their age


class BucketLost(_Event):
    """The bucket lost `head` or was rolled back. The next recovery must keep at least commit `keeps`."""

    keeps: int = 0
    keeps_saved: bool = False  # and every write or grant that is called saved, since the bucket has another copy


class Calm(_Event):
    """Faults have stopped, and their effects have had time to pass: whatever begins now must finish."""


_Answer = Sent | Reply | Read | Watched | Failed | Logged | Started | Stopped | Renewed | Raised | Held | JobEnded
Event = _Answer | Kept | Offered | Due | Terms | Scheduled | Troubled | Frozen | Leapt | BucketLost | Calm

_decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)


def encode(event: Event) -> bytes:
    return msgspec.json.encode(event) + b"\n"


def load(paths: Iterable[Path]) -> list[Event]:
    events: list[Event] = []
    for path in paths:
        whole_lines = path.read_bytes().rpartition(b"\n")[0]  # a killed process may leave half of its last
        events += _decoder.decode_lines(whole_lines)
    return events
