"""Records as the log sees them: byte keys, JSON bytes for values, and a digest of the whole set."""

from collections.abc import Iterable, Iterator
from itertools import takewhile
from typing import Final, Protocol

from msgspec import Struct
from xxhash import xxh3_128_intdigest

# No UTF-8 text holds the byte 0xFF, so leases and jobs keep their records beyond any user's key.
SYSTEM: Final = b"\xff"
END: Final = b"\xff\xff"  # above every key
# The system records of jobs, leases and turns, which come and go all the time. The others are the store's settings.
_WORK: Final = b"jobs/ lease-waiters/ leases/ right-of-way/ sweeper-beacon turn-renewals/ turns/"
WORK_RECORDS: Final = tuple(SYSTEM + prefix for prefix in _WORK.split())
WRITE_RULES_KEY: Final = SYSTEM + b"write-rules"  # absent unless the store has some. See `write_rules.py`
DIGEST_MODULUS: Final = 1 << 128
MAX_VALUE_BYTES: Final = 4 << 20
MAX_NUMBER_BYTES: Final = 4300  # msgspec reads no longer integer, and counts its sign

Entry = tuple[bytes, int]  # value, version
Row = tuple[bytes, bytes, int]  # key, value, version


class State(Protocol):
    """The records at one position."""

    def get(self, key: bytes) -> Entry | None: ...

    def scan(self, start: bytes, end: bytes) -> Iterator[Row]: ...


def version_of(state: State, key: bytes) -> int:
    """0 for an absent key."""
    entry = state.get(key)
    return entry[1] if entry else 0


class Writes(Struct, array_like=True, gc=False):
    """Distinct keys, with None for a deletion."""

    keys: list[bytes] = []
    values: list[bytes | None] = []

    def __post_init__(self) -> None:
        if len(self.keys) != len(self.values):
            raise ValueError("columns differ in length")

    def size(self) -> int:
        return sum(map(len, self.keys)) + sum(map(len, filter(None, self.values)))


class Changes(Struct, array_like=True, gc=False):
    """Writes in the order that they apply, in columns so that followers need no loop over them."""

    keys: list[bytes] = []
    values: list[bytes | None] = []
    versions: list[int] = []

    def __post_init__(self) -> None:
        if not len(self.keys) == len(self.values) == len(self.versions):
            raise ValueError("columns differ in length")

    def extend(self, keys: list[bytes], values: list[bytes | None], versions: Iterable[int]) -> None:
        self.keys += keys
        self.values += values
        self.versions += versions

    def last_of(self, key: bytes) -> tuple[bytes | None, int] | None:
        """The value and version that the key's last change gives it; None if it has no change here."""
        if key not in self.keys:
            return None
        at = -1 - self.keys[::-1].index(key)
        return self.values[at], self.versions[at]


def content_hash(key: bytes, value: bytes) -> int:
    return xxh3_128_intdigest(key + value, len(key))


def record_hash(key: bytes, value: bytes, version: int) -> int:
    """A record's term in the state digest, which is their sum modulo `DIGEST_MODULUS`.

    The version is a factor, so a bulk import can hash its records before it knows its commit number.
    """
    return xxh3_128_intdigest(key + value, len(key)) * (2 * version + 1)


def digest_bytes(total: int) -> bytes:
    return (total % DIGEST_MODULUS).to_bytes(16)


def prefix_end(prefix: bytes) -> bytes:
    """The bound above the keys that start with `prefix`, given that text follows it."""
    return prefix + SYSTEM


def is_setting(key: bytes) -> bool:
    return key >= SYSTEM and not key.startswith(WORK_RECORDS)


def shared_prefix(one: bytes, other: bytes) -> bytes:
    return bytes(byte for byte, _ in takewhile(lambda pair: pair[0] == pair[1], zip(one, other, strict=False)))


def show_key(key: bytes) -> str:
    return key.removeprefix(SYSTEM).decode(errors="replace")
