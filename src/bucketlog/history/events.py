"""What the change feed and the log of commits yield."""

from typing import Any, Literal

from msgspec import Struct


class Change(Struct, frozen=True, gc=False):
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
    commit: int
    lineage: str
    time: float  # Unix seconds, by the bucket's clock
    author: str
    message: str
    kind: Literal["commit", "import", "rewind", "recover"]
    changes: list[Change]
    system_changes: list[Change] = []  # to leases and jobs; their values are not shown
    went_back_to: int | None = None
    is_partial: bool = False  # an import with more records than are listed
