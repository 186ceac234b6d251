"""What reads and writes return."""

from collections.abc import Generator
from typing import Any, Self

from msgspec import Struct

from bucketlog.protocol import position as log_position
from bucketlog.protocol.frames import Decision


class Record(Struct, frozen=True, gc=False):
    """A key at one commit. An absent key is a confirmed answer too: it has version 0."""

    key: str
    value: Any
    version: int
    commit: int
    lineage: str

    @property
    def exists(self) -> bool:
        return self.version != 0

    def __await__(self) -> Generator[None, None, Self]:
        """Reads from a view or a transaction never wait, so async code may `await` them or not."""
        yield from ()
        return self


class Saved(Struct, frozen=True):
    commit: int
    lineage: str

    @classmethod
    def of(cls, decision: Decision) -> "Saved":
        return cls(decision.commit, decision.lineage.hex())


class Transacted(Struct, frozen=True):
    """How a transaction ended."""

    commit: int | None  # None if it wrote nothing
    lineage: str
    value: Any  # what its function returned, on the run that counted
    read_at: int  # the commit that this run read


class Position(Struct, frozen=True):
    commit: int
    lineage: str
    digest: str  # of every record here, leases and jobs included

    @classmethod
    def of(cls, position: log_position.Position) -> "Position":
        return cls(position.commit, position.lineage.hex(), position.digest.hex())


class Outcome(Struct, frozen=True):
    """How a write ended. If it is not saved, it never will be."""

    saved: bool
    commit: int | None = None
    lineage: str | None = None
    reason: str | None = None  # why it was not saved

    def __bool__(self) -> bool:
        return self.saved
