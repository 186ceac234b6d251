"""The system records that say what may be written: prefixes' schemas, jobs' `writes`, and freezes."""

from typing import Final

import msgspec
from msgspec import Struct
from xxhash import xxh3_128_hexdigest

from bucketlog.errors import Corrupt
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import WRITE_RULES_KEY, State, Writes, version_of

_SCHEMAS: Final = WRITE_RULES_KEY + b"/schema/"  # + hash: its text, which a round reads only to compile it


class SchemaRef(Struct, frozen=True):
    file: str  # for people
    hash: str

    @classmethod
    def of(cls, file: str, text: bytes) -> "SchemaRef":
        return cls(file, xxh3_128_hexdigest(text))

    @property
    def key(self) -> bytes:
        return _SCHEMAS + self.hash.encode()


class Leave(Struct, frozen=True):
    """All that the jobs of one name may do."""

    writes: tuple[str, ...]  # prefixes
    submits: tuple[str, ...] = ()  # jobs' names

    def covers(self, other: "Leave") -> bool:
        return all(prefix.startswith(self.writes) for prefix in other.writes) and set(other.submits) <= {*self.submits}


class Freeze(Struct, frozen=True):
    prefix: str
    author: str  # a whole name, user or host. Empty for everyone
    by: str = ""
    message: str = ""

    def binds(self, author: str) -> bool:
        return self.author in ("", author, *author.split("@"))

    @property
    def subject(self) -> str:
        return (f"the prefix {self.prefix!r}" if self.prefix else "the store") + f" for {self.author!r}" * bool(
            self.author
        )

    @property
    def origin(self) -> str:
        return f"{self.by} froze {self.subject}" + f": {self.message}" * bool(self.message)


class WriteRules(Struct, frozen=True, omit_defaults=True):
    """One record, so that a round needs one read to see that there are none."""

    schemas: dict[str, SchemaRef] = {}  # by prefix. The longest decides
    leaves: dict[str, Leave] = {}  # by jobs' name
    freezes: list[Freeze] = []

    @classmethod
    def of(cls, state: State) -> "WriteRules":
        return cls.decode(entry[0]) if (entry := state.get(WRITE_RULES_KEY)) else cls()

    @classmethod
    def decode(cls, value: bytes) -> "WriteRules":
        try:
            return msgspec.json.decode(value, type=cls)
        except msgspec.DecodeError as error:
            raise Corrupt(f"the store's rules are malformed: {error}") from error

    def replacing(self, state: State, texts: dict[SchemaRef, bytes], message: str = "") -> Request:
        """`texts` must have every schema that the store lacks."""
        old, new = ({ref.key: ref for ref in each.schemas.values()} for each in (WriteRules.of(state), self))
        changes: dict[bytes, bytes | None] = {key: None for key in old if key not in new}
        changes |= {key: texts[ref] for key, ref in new.items() if key not in old}
        changes[WRITE_RULES_KEY] = None if self == WriteRules() else msgspec.json.encode(self, order="sorted")
        expect = WRITE_RULES_KEY, version_of(state, WRITE_RULES_KEY)
        return Request(Writes(list(changes), list(changes.values())), [expect], message=message)
