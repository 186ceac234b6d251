"""A trigger as the file and the store hold it, and the commits that set it and move its cursor. No I/O."""

import re
from collections.abc import Collection
from pathlib import Path
from typing import Final, Literal

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.config_file import read_tables
from bucketlog.errors import InvalidInput
from bucketlog.jobs.ledger import keys, ledger, listing, submit
from bucketlog.jobs.ledger.ledger import JobRecord
from bucketlog.jobs.model import require_label
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import encode_text
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Entry, prefix_end

_MOST_TRIGGERS: Final = 1000

Unlisted = Literal["many", "rewind", "recover", "history_gone"]


class TriggerTerms(Struct, frozen=True):
    """A change under `prefix` starts a job named `job`."""

    prefix: str
    job: str


class Span(Struct, frozen=True):
    """What the commits after a cursor did under its prefix."""

    through: Position
    keys: list[str] | None  # None if they are not all known, or are too many
    unlisted: Unlisted | None = None  # and why


class TriggerEntry(Struct, frozen=True):
    """One trigger at one position. Its cursor is a commit: each change up to there is in some job's range."""

    name: str
    terms: TriggerTerms
    cursor: int
    round: int  # of the cursor
    version: int

    @classmethod
    def of(cls, key: bytes, entry: Entry) -> "TriggerEntry":
        prefix, job, cursor, round = ledger.decode(entry[0], tuple[str, str, int, int])
        return cls(key.removeprefix(keys.TRIGGERS).decode(), TriggerTerms(prefix, job), cursor, round, entry[1])

    @property
    def id_prefix(self) -> str:
        return f"{self.terms.job}@{self.name}/"

    def has_shape_of_own(self, id: str) -> bool:
        """Whether some trigger of the same job gave that id. It outlasts the job's record."""
        return re.fullmatch(rf"{re.escape(self.terms.job)}@[^@/]+/\d+-\d+", id) is not None

    def live_job(self, view: LocalView) -> bytes | None:
        """A key that stays for as long as one of its jobs is waiting, or running."""
        return next(listing.live_keys(view, self.terms.job, self.id_prefix), (None,))[0]

    def moving_on(self, view: LocalView, span: Span, submitted_at: float) -> Request:
        """The cursor and the job move in one commit, which expects the cursor, so no range is given twice."""
        moved = replace(self, cursor=span.through.commit, round=span.through.round)
        request = replace(moved.saving(), message=f"trigger {self.name}")
        if span.keys == []:
            return request
        args = {"trigger": self.name, "prefix": self.terms.prefix, "after": self.cursor, "through": moved.cursor}
        args |= {"keys": span.keys, "unlisted": span.unlisted}
        job = JobRecord(self.terms.job, round(submitted_at, 3), ledger.encode_args(args))
        id = f"{self.id_prefix}{self.cursor + 1}-{moved.cursor}"
        return ledger.joined(request, submit.adding(view, {id: job}, submitted_at))

    def saving(self) -> Request:
        return self._writing(ledger.encode((self.terms.prefix, self.terms.job, self.cursor, self.round)))

    def removing(self) -> Request:
        return self._writing(None)

    def _writing(self, value: bytes | None) -> Request:
        key = keys.TRIGGERS + self.name.encode()
        return Request(ledger.writes_of({key: value}), expect=[(key, self.version)])


def stored_triggers(view: LocalView) -> dict[str, TriggerEntry]:
    rows = view.scan(keys.TRIGGERS, prefix_end(keys.TRIGGERS))
    return {it.name: it for it in (TriggerEntry.of(key, (value, version)) for key, value, version in rows)}


def setting(view: LocalView, name: str, before: TriggerEntry | None, terms: TriggerTerms | None) -> Request | None:
    """A new one owes nothing for earlier commits. One that is changed keeps its cursor."""
    if before is None:
        return TriggerEntry(name, terms, view.position.commit, view.position.round, 0).saving() if terms else None
    if terms == before.terms:
        return None
    return replace(before, terms=terms).saving() if terms else before.removing()


def read_triggers(path: Path, jobs: Collection[str]) -> dict[str, TriggerTerms]:
    if len(tables := read_tables(path, "triggers")) > _MOST_TRIGGERS:
        raise InvalidInput(f"{path} has over {_MOST_TRIGGERS:,} triggers. Give some of them a shorter prefix to share.")
    return {name: _terms(path, name, table, jobs) for name, table in tables.items()}


def _terms(path: Path, name: str, table: object, jobs: Collection[str]) -> TriggerTerms:
    try:
        if {"/", "@"} & set(require_label(name, "trigger's name")):
            raise InvalidInput("A trigger's name cannot hold a slash or an @, which mark it off in its jobs' ids.")
        if not isinstance(table, dict) or table.keys() != {"prefix", "job"}:
            raise InvalidInput('It has two settings, as in `prefix = "issues/"` and `job = "reindex"`.')
        encode_text(table["prefix"], "prefix")
        if require_label(table["job"], "job name") not in jobs:
            raise InvalidInput(f"No job is named {table['job']!r}. Define it under [jobs].")
        return TriggerTerms(**table)
    except InvalidInput as error:
        raise InvalidInput(f"{path}, [triggers.{name[:200]}]: {error}") from None
