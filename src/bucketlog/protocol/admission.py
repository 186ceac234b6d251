"""Whether the store's rules let a writer give a key a value. Every path that writes users' keys asks `admit`."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from typing import Final, Literal

import msgspec
from msgspec import Struct
from xxhash import xxh3_128_digest

from bucketlog.errors import Forbidden, Frozen
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.manifest import JOB_RECORDS
from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import SYSTEM, WORK_RECORDS, WRITE_RULES_KEY, Entry, State, show_key
from bucketlog.protocol.schemas import Schema, compiled
from bucketlog.protocol.write_rules import Freeze, Leave, SchemaRef, WriteRules

Get = Callable[[bytes], Entry | None]

_JOB_GRANTS: Final = SYSTEM + b"leases/job/"
_ANY_JOBS_WORK: Final = *WORK_RECORDS, SYSTEM + b"reverts/"
# Among those: schedules, queues and hooks; triggers; limits; and orders to runners.
_JOB_SETTINGS: Final = tuple(SYSTEM + b"jobs/" + it for it in (b"mark/", b"trigger/", b"hold/limit/", b"hold/order/"))
_ADVICE: Final = {
    "schema": "Mend the value, or change the schema and run `bucketlog apply`.",
    "writes": "Change the job and run `bucketlog apply`. If this is no part of its work, use `db.unfenced()`.",
    "freeze": "Try again once that has ended. `bucketlog status` lists the freezes.",
}


class Breach(Struct, frozen=True, array_like=True):
    """Why a key is refused. It goes in the refusal's note, since the rule may be gone when its writer looks."""

    key: str
    rule: Literal["schema", "writes", "freeze"]
    reason: str
    field: str | None = None

    @property
    def verdict(self) -> Verdict:
        return Verdict.FROZEN if self.rule == "freeze" else Verdict.FORBIDDEN

    def refusal(self) -> tuple[Verdict, bytes]:
        return self.verdict, msgspec.json.encode(self)

    @classmethod
    def decode(cls, noted: bytes) -> "Breach":
        return msgspec.json.decode(noted, type=cls)

    def error(self) -> Forbidden:
        kind = Frozen if self.rule == "freeze" else Forbidden
        problem = f"Nothing was written, since {self.key!r} {self.reason.removesuffix('.')}"
        return kind(problem, self.key, self.rule, self.field, advice=_ADVICE[self.rule])


class Admission:
    """The rules as they bear on one writer. `spend` is told what each check will cost, and may raise."""

    def __init__(
        self,
        schemas: "_Schemas",
        freezes: Sequence[Freeze],
        leaves: dict[str, Leave],
        get: Get,
        spend: Callable[[int], object] = bool,
    ) -> None:
        self._schemas, self._get, self._spend = schemas, get, spend
        self._freezes = [(freeze.prefix.encode(), freeze) for freeze in freezes]
        self._leaves = [(name, it, tuple(map(str.encode, it.writes))) for name, it in leaves.items()]

    @property
    def fingerprint(self) -> bytes:
        """Two with the same admit the same. Empty if it admits all."""
        rules = self._schemas.refs, [prefix for prefix, _ in self._freezes], self._leaves
        return xxh3_128_digest(msgspec.msgpack.encode(rules)) if any(rules) else b""

    def admit(self, key: bytes, value: bytes | None) -> Breach | None:
        """`value` is the one that the commit leaves, or None for a deletion."""
        for name, _, prefixes in self._leaves:
            if key >= SYSTEM:
                if not key.startswith(_ANY_JOBS_WORK) or key.startswith(_JOB_SETTINGS):
                    return Breach(show_key(key), "writes", f"is a setting, and the job {name!r} has `writes`")
            elif not key.startswith(prefixes):
                return Breach(key.decode(), "writes", f"is outside the `writes` of the job {name!r}")
        if key >= SYSTEM:
            return None
        for prefix, freeze in self._freezes:
            if key.startswith(prefix):
                return Breach(key.decode(), "freeze", f"is frozen. {freeze.origin}")
        if value is None or (longest := self._schemas.longest_over(key)) is None:
            return None
        try:
            schema = self._schemas.ready.get(longest) or self._schemas.compile(longest, self._get)
        except ValueError as error:  # in this version of the validator, unlike that which `apply` had
            return self._misfit(key, longest, "", f"the schema cannot be used here ({error})")
        self._spend(len(value) * schema.cost)
        return (fault := schema.fault(value)) and self._misfit(key, longest, *fault)

    def _misfit(self, key: bytes, prefix: bytes, field: str, why: str) -> Breach:
        rule = f"the schema of {prefix.decode()!r} ({self._schemas.refs[prefix].file})"
        return Breach(key.decode(), "schema", f"would break {rule}{f' at {field!r}' * bool(field)}: {why}", field)

    def first_breach(
        self, keys: Iterable[bytes], values: Iterable[bytes | None], submits: Sequence[str] = ()
    ) -> Breach | None:
        for name, leave, _ in self._leaves:
            for other in submits:
                if other not in leave.submits:
                    return Breach(other, "writes", f"is not among the `submits` of the job {name!r}")
        return next(filter(None, map(self.admit, keys, values)), None)


class _Schemas:
    def __init__(self, refs: dict[str, SchemaRef]) -> None:
        self.refs = {prefix.encode(): ref for prefix, ref in refs.items()}
        self.ready: dict[bytes, Schema] = {}
        self._sorted: list[bytes] = []
        self._parents: dict[bytes, bytes | None] = {}
        for prefix in sorted(self.refs):
            self._parents[prefix] = self.longest_over(prefix)
            self._sorted.append(prefix)

    def longest_over(self, key: bytes) -> bytes | None:
        """It is a prefix of the last one that sorts before the key, or is that one."""
        prefix = self._sorted[at - 1] if (at := bisect_right(self._sorted, key)) else None
        while prefix and not key.startswith(prefix):
            prefix = self._parents[prefix]
        return prefix

    def compile(self, prefix: bytes, get: Get) -> Schema:
        if (entry := get(self.refs[prefix].key)) is None:
            raise ValueError("the store lacks its text")
        self.ready[prefix] = compiled(entry[0])
        return self.ready[prefix]


class Admissions:
    """The store's rules at one place in the order. `record` is theirs, and `get` gives the other records there."""

    def __init__(self, record: bytes, get: Get, spend: Callable[[int], object] = bool) -> None:
        self.record, self._get, self._spend = record, get, spend
        self._rules, self._schemas = _decoded(record)
        self._usual = Admission(self._schemas, self._rules.freezes, {}, get, spend)
        self._names_authors = any(freeze.author for freeze in self._rules.freezes)

    def of(self, author: str, request: Request) -> Admission:
        rules = self._rules
        if not (request.is_forced or self._names_authors or (request.fences and rules.leaves)):
            return self._usual
        entries = map(self._get, _job_records(request.fences) if rules.leaves else ())
        names = sorted({msgspec.json.decode(entry[0], type=_Named).name for entry in entries if entry})
        leaves = {name: rules.leaves[name] for name in names if name in rules.leaves}
        if request.is_forced:
            return Admission(_Schemas({}), [], leaves, self._get)
        freezes = [freeze for freeze in rules.freezes if freeze.binds(author)]
        return Admission(self._schemas, freezes, leaves, self._get, self._spend)


def admission_at(state: State, author: str, request: Request) -> Admission:
    record, _ = state.get(WRITE_RULES_KEY) or (b"{}", 0)
    return Admissions(record, state.get).of(author, request)


def records_needed(state: State, request: Request) -> Iterable[bytes]:
    """Those that `admission_at` reads, and a checkout on demand may lack."""
    entry = state.get(WRITE_RULES_KEY)
    return _job_records(request.fences) if entry and _decoded(entry[0])[0].leaves else ()


class _Named(Struct):
    name: str


def _job_records(fences: Iterable[Expectation]) -> Iterator[bytes]:
    return (JOB_RECORDS + key.removeprefix(_JOB_GRANTS) for key, _ in fences if key.startswith(_JOB_GRANTS))


@lru_cache(maxsize=4)
def _decoded(record: bytes) -> tuple[WriteRules, _Schemas]:
    return (rules := WriteRules.decode(record)), _Schemas(rules.schemas)
