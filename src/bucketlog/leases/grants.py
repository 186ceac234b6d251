"""Grants as records of the log. A record's version is its generation, and fences the writes made under it."""

from typing import Final

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

from bucketlog.errors import Conflict, Corrupt, InvalidInput, LeaseLost
from bucketlog.protocol.documents import encode_text, is_number
from bucketlog.protocol.names import HEARTBEATS
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Changes, State, Writes, prefix_end, version_of
from bucketlog.tuning import Tuning

DEFAULT_TTL_S: Final = 30.0
MIN_TTL_S: Final = 3.0
MAX_TTL_S: Final = Tuning().max_ttl_s
MAX_NAME_BYTES: Final = 1024

USER_LEASES: Final = "lock/"
JOB_LEASES: Final = "job/"
STRAGGLER_LEASES: Final = USER_LEASES + "code of job "  # locks, so that a person can wait for one or break it
MAINTENANCE: Final = "upkeep"
LAYERS: Final = MAINTENANCE + "/layers"  # apart, since a large base takes minutes
UPKEEP_LEASES: Final = LAYERS, MAINTENANCE
KINDS: Final = "lock", "job", MAINTENANCE

TOO_LATE: Final = "no renewal was confirmed in time"
BROKEN: Final = "it was broken, and `bucketlog log --system` shows by whom"

RECOVERY: Final = SYSTEM + b"lease-recovery"  # while this record exists, nothing is granted
_GRANTS: Final = SYSTEM + b"leases/"


class Recovering(Conflict):
    """No lease is granted so soon after `recover`."""


class Terms(Struct, frozen=True, gc=False, omit_defaults=True):
    """The value of a grant's record."""

    token: str
    last_round: int  # the grant is decided by this round or never
    ttl_s: float
    holder: str
    pid: int
    granted_at: float  # by the bucket's clock, for people
    broken_by: str | None = None
    is_in_job: bool = False  # a job took it for itself
    heartbeat_round: int = 0  # no grant that shares its heartbeat is decided later; 0 before format 3
    first_token: str = ""  # of the grant that began that heartbeat, if it was another
    first_generation: int = 0  # the one that its holder was told, if the lease has been regained or rewritten since

    @property
    def heartbeat(self) -> str:
        """The object's key. It is known before the grant is decided, and holds nothing of the lease's name."""
        return f"{HEARTBEATS}{self.heartbeat_round or self.last_round:015d}-{self.first_token or self.token}"


class Grant(Terms, frozen=True, gc=False):
    name: str = ""
    generation: int = 0

    @property
    def key(self) -> bytes:
        return lease_key(self.name)

    @property
    def holders_generation(self) -> int:
        """The one that its holder was told. A broken grant has its own, which nobody holds."""
        return self.first_generation if self.first_generation and self.broken_by is None else self.generation

    @property
    def may_be_regained(self) -> bool:
        """Whether its holder sits out an outage, and then comes back for it."""
        is_a_jobs_lock = self.is_in_job and self.name.startswith(USER_LEASES)
        return is_a_jobs_lock or self.name.startswith((JOB_LEASES, STRAGGLER_LEASES))

    def is_open(self, state: State) -> bool:
        return version_of(state, self.key) == self.generation

    def is_held(self, state: State) -> bool:
        """Open, or rewritten as it was: that refuses the holder's writes, and leaves it the lease to stop under."""
        found = read_grant(state, self.name)
        return found is not None and found.token == self.token and found.broken_by is None


_decode = msgspec.json.Decoder(Grant).decode


def user_lease(text: object) -> str:
    if not (name := encode_text(text, "lease name", MAX_NAME_BYTES)):
        raise InvalidInput("A lease name must not be empty.")
    return USER_LEASES + name.decode()


def job_lease(id: str) -> str:
    return JOB_LEASES + id


def lease_of_kind(kind: object, name: object) -> str:
    """By the words that `leases` shows."""
    if kind not in KINDS:
        raise InvalidInput(f"A lease's kind must be one of {', '.join(KINDS)}, not {kind!r}.")
    name = user_lease(name).removeprefix(USER_LEASES)
    return MAINTENANCE if kind == name == MAINTENANCE else f"{kind}/{name}"


def lease_key(name: str) -> bytes:
    return _GRANTS + name.encode()


def describe(name: str) -> str:
    """The lease, as messages call it."""
    if name.startswith(JOB_LEASES):
        return f"the lease of job {name.removeprefix(JOB_LEASES)!r}"
    return "the maintenance lease" if name in UPKEEP_LEASES else f"the lease {name.removeprefix(USER_LEASES)!r}"


def require_ttl(ttl_s: object, max_ttl_s: float = MAX_TTL_S) -> float:
    if not is_number(ttl_s) or not MIN_TTL_S <= ttl_s <= max_ttl_s:
        raise InvalidInput(
            f"A TTL must be from {MIN_TTL_S:g} to {max_ttl_s:g} seconds, not {ttl_s!r}. "
            "A lease is renewed for as long as it is held, so long work needs no long TTL."
        )
    return float(ttl_s)


def read_grant(state: State, name: str) -> Grant | None:
    entry = state.get(key := lease_key(name))
    return _grant(key, *entry) if entry else None


def open_grants(state: State, prefix: str = "") -> list[Grant]:
    return [_grant(*row) for row in state.scan(lease_key(prefix), prefix_end(lease_key(prefix)))]


def has_open_grants(state: State) -> bool:
    return next(state.scan(_GRANTS, prefix_end(_GRANTS)), None) is not None


def granting(grant: Grant, replaces: Grant | None, extra: Request | None = None) -> Request:
    request = _with_write(extra, grant.key, _encode(grant))
    expect = [(grant.key, replaces.generation if replaces else 0), *request.expect]
    return replace(request, expect=expect, last_round=grant.last_round)


def closing(grant: Grant, extra: Request | None = None) -> Request:
    """Refused as a lost lease unless the grant is open."""
    request = _with_write(extra, grant.key, None)
    return replace(request, fences=[*request.fences, (grant.key, grant.generation)])


def is_closing(request: Request, grant: Grant) -> bool:
    """Whether a holder's own request closes its grant. A large one's changes are in its attachment."""
    return (grant.key, grant.generation) in request.fences and bool(
        request.attachment or grant.key in request.writes.keys
    )


def breaking(grant: Grant, author: str, message: str) -> Request:
    """The grant stays, under a generation that nobody holds."""
    value = _encode(replace(grant, broken_by=author, is_in_job=False, first_generation=grant.holders_generation))
    return Request(Writes([grant.key], [value]), [(grant.key, grant.generation)], message=message)


def ends_by_break(changes: Changes, grant: Grant) -> bool | None:
    """None unless they end the grant, which no earlier changes have ended."""
    for key, value, version in zip(changes.keys, changes.values, changes.versions, strict=True):
        if key == grant.key and version > grant.generation:
            if not value or (found := _grant(key, value, version)).token != grant.token:
                return False
            if found.broken_by is not None:
                return True
    return None


def rewritten(value: bytes, first_generation: int) -> bytes:
    """A grant's value for a new generation, which refuses its holder's writes."""
    return msgspec.json.encode({**msgspec.json.decode(value), "first_generation": first_generation})


def recovery_writes(state: State) -> Writes:
    """Closes every grant in a recovery's commit. Holders of grants that it never heard of may still be working."""
    keys = [row[0] for row in state.scan(_GRANTS, prefix_end(_GRANTS))]
    values: list[bytes | None] = [None] * len(keys)
    return Writes([RECOVERY, *keys], [b"null", *values])


def is_recovering(state: State) -> bool:
    return state.get(RECOVERY) is not None


def ending_recovery(version: int) -> Request:
    return Request(Writes([RECOVERY], [None]), expect=[(RECOVERY, version)])


def _with_write(extra: Request | None, key: bytes, value: bytes | None) -> Request:
    request = extra or Request()
    return replace(request, writes=Writes([*request.writes.keys, key], [*request.writes.values, value]))


def _encode(grant: Grant) -> bytes:
    return msgspec.json.encode(Terms(*astuple(grant)[: len(Terms.__struct_fields__)]))


def _grant(key: bytes, value: bytes, version: int) -> Grant:
    try:
        return replace(_decode(value), name=key.removeprefix(_GRANTS).decode(), generation=version)
    except ValueError as error:
        raise Corrupt(f"the record of a lease is malformed: {error}") from error


def lease_lost(name: str, reason: str) -> LeaseLost:
    return LeaseLost(f"This process no longer holds {describe(name)}: {reason}. Stop the work done under it.")
