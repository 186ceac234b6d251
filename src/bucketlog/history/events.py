"""What reading and undoing the past give."""

from typing import Any, Literal

from msgspec import Struct


class Change(Struct, frozen=True, gc=False):
    """A key's new value, or its deletion, in one commit."""

    key: str
    value: Any  # None for a deletion
    deleted: bool
    commit: int
    lineage: str


class LineageChanged(Struct, frozen=True):
    """Every record is now as it was at commit `went_back_to`, so whatever was built from the feed must be rebuilt."""

    commit: int
    lineage: str
    cause: str  # "rewind" or "recover"
    went_back_to: int


Event = Change | LineageChanged


class Commit(Struct, frozen=True):
    """One entry of the log: who made it, when, why, and what it changed."""

    commit: int
    lineage: str
    time: float  # Unix seconds, by the bucket's clock
    author: str
    message: str
    kind: Literal["commit", "import", "rewind", "recover"]
    changes: list[Change]
    system_changes: list[Change] = []  # to leases and jobs; their values are not shown
    went_back_to: int | None = None
    is_partial: bool = False  # only its first keys are listed, and unless it is an import, without values
    count: int | None = None  # of the users' records that it changed; None for a reset that is not listed whole
    job: str | None = None  # the id of the job that made it, as its result or while it ran


class Difference(Struct, frozen=True, gc=False):
    """What a commit did to one key."""

    key: str
    value: Any  # None for a deletion
    deleted: bool
    old_value: Any
    old_version: int  # 0 if the key was absent
    commit: int


class Reverted(Struct, frozen=True):
    """What a revert did, or would do."""

    commit: int | None  # the last that it made
    lineage: str
    restored: int  # records put back as they were
    deleted: int  # records that the commit had added
    skipped: list[str]  # keys that had been changed since
    commits: int  # that it made
    dry_run: bool
    jobs: list[str] = []  # the ids of those that the commit submitted, which are left as they are
    undone_commits: int = 1
    authors: list[str] = []  # of those, if they were chosen by author
