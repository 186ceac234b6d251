"""A store lists the features that it uses. A release that lacks one stops, and says which.

To add a feature, name it in `KNOWN`, and put that name in `Request.uses` of every commit that uses it. The first such
commit lists it, and ends its round. So only stores that use it stop older releases.

The system record is the list itself, and so goes wherever the records do. The index and each local copy repeat it,
since they must be heeded before any record is read.
"""

import enum
from collections.abc import Iterable
from typing import Final

import msgspec
from msgspec import Struct

from bucketlog.errors import Corrupt, Error, NeedsUpgrade
from bucketlog.protocol.frames import Frame, key_mark
from bucketlog.protocol.records import SYSTEM, State

FEATURES_KEY: Final = SYSTEM + b"features"
_MARK: Final = key_mark(FEATURES_KEY)
_ADVICE: Final = "Upgrade bucketlog."


class Needed(enum.Enum):
    TO_READ = enum.auto()  # a release without it could misread the store
    TO_WRITE = enum.auto()  # it could only write, combine, collect, copy or recover wrongly


KNOWN: Final[dict[str, Needed]] = {}  # all that format 4 began with needs no name


class Features(Struct, frozen=True, array_like=True, gc=False):
    """The list only grows. Whoever writes needs both kinds."""

    to_read: tuple[str, ...] = ()
    to_write: tuple[str, ...] = ()

    @classmethod
    def of(cls, state: State) -> "Features":
        return _decode(entry[0]) if (entry := state.get(FEATURES_KEY)) else cls()

    @property
    def names(self) -> tuple[str, ...]:
        return self.to_read + self.to_write

    def encode(self) -> bytes:
        return msgspec.json.encode(self)

    def using(self, names: Iterable[str]) -> "Features":
        """They must be `KNOWN`."""
        new = sorted(set(names).difference(self.names))
        to_read, to_write = (tuple(name for name in new if KNOWN[name] is needed) for needed in Needed)
        return Features(self.to_read + to_read, self.to_write + to_write)

    def after(self, frames: Iterable[Frame]) -> "Features":
        """The list that these rounds leave. Only one that may change it is decoded."""
        listed = self
        for frame in frames:
            if frame.may_change_system and frame.may_change(_MARK) and (new := frame.last_inline_change(FEATURES_KEY)):
                require_readable((listed := _decode(new[0] or b"")).to_read)
        return listed

    def require_writable(self) -> None:
        if lacking := unknown(self.names):
            raise cannot_write(lacking)


def unknown(names: Iterable[str], known: Iterable[str] | None = None) -> str:
    """Those that this release lacks, or one that has `known`, as a message gives them. Empty if there are none."""
    return ", ".join(repr(name) for name in names if name not in (KNOWN if known is None else known))


def require_readable(names: Iterable[str]) -> None:
    if lacking := unknown(names):
        raise Error(f"This store uses {lacking}, which this release cannot read", advice=_ADVICE)


def cannot_write(lacking: str) -> NeedsUpgrade:
    return NeedsUpgrade(f"This store uses {lacking}, without which this release only reads it", advice=_ADVICE)


def _decode(value: bytes) -> Features:
    try:
        return msgspec.json.decode(value, type=Features)
    except msgspec.DecodeError as error:
        raise Corrupt(f"malformed list of features: {error}") from error
