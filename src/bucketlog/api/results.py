"""What reads and writes return."""

from collections.abc import Generator, Iterable
from datetime import datetime
from typing import Any, Literal, Self

from msgspec import Struct

from bucketlog.errors import InvalidInput
from bucketlog.leases.grants import Grant
from bucketlog.protocol import position as log_position
from bucketlog.protocol.documents import decode_value, is_number
from bucketlog.protocol.frames import Decision, Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.records import SYSTEM
from bucketlog.snapshots.reports import MirrorStatus
from bucketlog.tuning import Tuning

_DOLLARS_A_MONTH_PER_POLL_PER_S = 30 * 86400 * 0.0004 / 1000

SyncState = Literal["current", "offline", "unreachable", "diverged"]


class Record(Struct, frozen=True, gc=False):
    """A key at one commit. An absent key is a confirmed answer too: it has version 0."""

    key: str
    value: Any
    version: int
    commit: int
    lineage: str

    @property
    def exists(self) -> bool:
        """False if no record had the key."""
        return self.version != 0

    def __bool__(self) -> bool:
        """Whether it exists, whatever its value."""
        return self.exists

    def __await__(self) -> Generator[None, None, Self]:
        """Reads from a view or a transaction never wait, so async code may `await` them or not."""
        yield from ()
        return self


class Group(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """The totals of the records that have the same values in some fields."""

    group: dict[str, Any] = {}  # those values, by field
    count: int
    sum: dict[str, Any] = {}
    commit: int
    lineage: str


class Names(list[str]):
    """The names that `ls` found, with the commit that it read."""

    def __init__(self, names: Iterable[str], commit: int, lineage: str) -> None:
        super().__init__(names)
        self.commit = commit
        self.lineage = lineage


class Saved(Struct, frozen=True, omit_defaults=True):
    """A write that is in the bucket."""

    commit: int
    lineage: str
    totals: dict[str, Any] = {}  # what each key in `add` came to
    deleted: int | None = None  # how many records were under `delete_prefix`, if it was given

    @classmethod
    def of(cls, decision: Decision, has_prefixes: bool = False) -> "Saved":
        """The result of a write that the log accepted."""
        totals = {key.decode(): decode_value(total) for key, total in decision.totals.items() if key < SYSTEM}
        return cls(decision.commit, decision.lineage.hex(), totals, decision.deleted if has_prefixes else None)

    def __hash__(self) -> int:
        return hash(self.commit)


class Transacted(Struct, frozen=True):
    """How a transaction ended."""

    commit: int | None  # None if it wrote nothing
    lineage: str
    value: Any  # what its function returned, on the run that counted
    read_at: int  # the commit that this run read


class Position(Struct, frozen=True):
    """A place in the log."""

    commit: int
    lineage: str
    digest: str  # of every record here, leases and jobs included

    @classmethod
    def of(cls, position: log_position.Position) -> "Position":
        """The log's own position, with its lineage and digest in hex."""
        return cls(position.commit, position.lineage.hex(), position.digest.hex())


class Outcome(Struct, frozen=True):
    """How a write ended. If it is not saved, it never will be."""

    saved: bool
    commit: int | None = None
    lineage: str | None = None
    reason: str | None = None  # why it was not saved

    @classmethod
    def of(cls, decision: Decision | None) -> "Outcome":
        """None stands for a write that was never decided, and never can be."""
        if decision and decision.verdict <= Verdict.EDITED:
            return cls(True, decision.commit, decision.lineage.hex())
        return cls(False, reason=decision.verdict.name.lower().replace("_", " ") if decision else "cancelled")

    def __bool__(self) -> bool:
        return self.saved


class Imported(Struct, frozen=True):
    """What an import wrote."""

    commit: int  # a file with no record makes no commit, and gives the current one
    lineage: str
    records: int  # written
    duplicates: int = 0  # left out, since a later one in the file had the same key


class Exported(Struct, frozen=True):
    """What an export read."""

    commit: int
    lineage: str
    records: int


class LeaseInfo(Struct, frozen=True):
    """An open grant."""

    name: str  # for a job, its id
    kind: str  # "lock", "job" or "upkeep"
    generation: int
    holder: str
    pid: int
    ttl: float
    granted_at: float  # Unix seconds, by the bucket's clock
    state: Literal["held", "abandoned", "broken", "unchecked"]  # abandoned once no renewal was seen for the TTL
    broken_by: str | None = None

    @classmethod
    def of(cls, grant: Grant, is_abandoned: bool | None = False) -> "LeaseInfo":
        kind, name = grant.name.split("/", 1)[0], grant.name.split("/", 1)[-1]
        terms = grant.holders_generation, grant.holder, grant.pid, grant.ttl_s, grant.granted_at
        if is_abandoned or grant.broken_by is not None:
            return cls(name, kind, *terms, "abandoned" if is_abandoned else "broken", grant.broken_by)
        return cls(name, kind, *terms, "unchecked" if is_abandoned is None else "held")


class Upgrade(Struct, frozen=True):
    """What an upgrade found. The two formats are equal if the store already had this one."""

    url: str
    from_format: int
    to_format: int
    commit: int  # that the store had reached at the end
    holders: list[LeaseInfo]  # whom it stopped, or in a dry run, would wait for
    stopped_schedules: list[str]  # the first release's, until `apply`
    dry_run: bool
    starts_waiting: bool = False  # for spares, which the store did not
    waits_needlessly: bool = False  # no store does, but a field of `--json` is never removed


class BucketStatus(Struct, frozen=True):
    """What `head` says of the store."""

    snapshot_commit: int  # of the newest snapshot
    snapshot_bytes: int
    log_bytes: int  # after that snapshot
    oldest_commit: int  # that `get_at` and `rewind` can reach
    combining: bool  # whether a combiner is landing the posts of several writers
    writers: int  # that the combiner has heard from lately
    poll_s: float  # how often a machine with an awake checkout asks for news
    history_s: float  # how much history the store keeps
    poll_budget: float  # polls a second, for all machines together
    is_default_budget: bool
    awake_machines: int | None  # roughly; None for a fleet that is too small to need counting
    poll_dollars: float  # what one awake machine's polls cost in a month, at S3's price
    waits_for_spares: bool  # only a store of format 3 may not
    format: int
    features_to_read: list[str]  # that a release must have
    features_to_write: list[str]  # besides those

    @classmethod
    def of(cls, head: Head, polling: Polling, tuning: Tuning) -> "BucketStatus":
        index, newest = head.index, head.index.snapshots[-1]
        mean_share = polling.shares / polling.machines if polling.shares else 1
        pace_s = max(head.pace_ms / 1000, tuning.quickest_poll_s) / mean_share
        return cls(
            snapshot_commit=newest.commit,
            snapshot_bytes=newest.size,
            log_bytes=head.replay_bytes(),
            oldest_commit=index.snapshots[0].commit,
            combining=head.combining.is_shared,
            writers=head.combining.crowd,
            poll_s=pace_s,
            history_s=index.history_s,
            poll_budget=polling.polls_per_s(tuning),
            is_default_budget=polling.budget is None,
            awake_machines=round(polling.machines) or None,
            poll_dollars=_DOLLARS_A_MONTH_PER_POLL_PER_S / pace_s,
            waits_for_spares=index.waits_for_spares,
            format=head.format,
            features_to_read=list(index.features.to_read),
            features_to_write=list(index.features.to_write),
        )


class OnDemandStatus(Struct, frozen=True):
    """What a checkout on demand holds."""

    keep: list[str]  # the prefixes that it holds in full
    cached_bytes: int  # of other records, which the machine's checkouts have fetched
    cache_limit_bytes: int
    is_narrow: bool = False  # it follows only its channel
    why_wide: str | None = None


class Problem(Struct, frozen=True):
    """Something that is wrong now, or that holds jobs back."""

    kind: str  # such as "paused queue"
    subject: str  # the name of the queue, job, runner, schedule or trigger, if it is about one
    message: str
    advice: str = ""
    commit: int | None = None  # that caused it, if one did


class Status(Struct, frozen=True):
    """A checkout's position and health."""

    commit: int
    lineage: str
    digest: str
    url: str
    path: str
    state: SyncState
    problem: str | None  # why it is unreachable or diverged
    confirmed_age_s: float | None  # since the bucket last confirmed the copy; None after a reboot or divergence
    changed_at: float  # Unix seconds, by the bucket's clock
    disk_bytes: int
    bucket: BucketStatus | None  # None unless the state is "current"
    kept_copies: list[str]  # of earlier states that were too old to compare with the log
    copy_of: str | None = None  # the store's URL, if this place is found to be only a copy or backup of it
    # These are as of the last confirmation.
    oldest_job: str | None = None  # the id of the one that has been running for longest
    oldest_job_s: float = 0.0
    oldest_lease: str | None = None  # other than a job's
    oldest_lease_s: float = 0.0
    overdue_schedules: dict[str, float] = {}  # for how long each has had a slot that no runner has submitted
    mirror: MirrorStatus | None = None  # None if the store has none, or the state is not "current"
    on_demand: OnDemandStatus | None = None  # None if it holds every record
    second_pass_at: float | None = None  # when upkeep is to look again for erased values, if it still must
    is_expiry_late: bool = False  # old records, history or jobs stay, since no machine has counted their age
    unretired: dict[str, str] = {}  # each URL that a failover may have left open, with the command that closes it
    problems: list[Problem] = []  # all that is wrong now, beginning with any `problem`


def epoch_seconds(moment: object, name: str, default: float) -> float:
    if moment is None or isinstance(moment, datetime):
        return moment.timestamp() if moment else default
    if not is_number(moment) or moment != moment:
        raise InvalidInput(f"`{name}` must be Unix seconds or a datetime, not {moment!r}.")
    return moment
