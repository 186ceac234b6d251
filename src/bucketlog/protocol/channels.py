"""Which sections a store has, and which of them a key or an attachment reaches. There is no I/O here.

A channel is a set of prefixes, and has one section. If any prefix is a pattern, such as `teams/*/`, the channel has
a section for each of its *slots*, into which the names are hashed. Every section also has the store's settings.
"""

from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, lru_cache
from typing import Final, NamedTuple

import msgspec
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from bucketlog.protocol.encoding import pack
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.records import END, SYSTEM, WORK_RECORDS, State, is_setting, prefix_end

CHANNELS_KEY: Final = SYSTEM + b"channels"
SLOTS: Final = 64  # a laptop then gets a 64th of other teams' commits, and each slot adds 3 kB to `head`


class Channel(msgspec.Struct, frozen=True, omit_defaults=True):
    """As the store keeps it, by name."""

    prefixes: list[str]
    slots: int = 1


class Pattern(NamedTuple):
    """`before`, a name, and the one byte that ends it."""

    before: bytes
    end: bytes

    @classmethod
    def of(cls, prefix: str) -> "Pattern | None":
        text = prefix.encode()
        return cls(text[:-2], text[-1:]) if text[-2:-1] == b"*" else None

    def slot_of(self, key: bytes, slots: int) -> int | None:
        """None unless the key, or the prefix, has a whole name."""
        if not key.startswith(self.before) or (at := key.find(self.end, len(self.before))) < 0:
            return None
        return xxh3_64_intdigest(key[len(self.before) : at]) % slots


class Scope(msgspec.Struct, frozen=True):
    """What one section holds."""

    id: bytes  # a hash of all that decides that
    channel: str
    prefixes: tuple[bytes, ...]
    patterns: tuple[Pattern, ...]
    slots: int
    slot: int

    def covers(self, prefix: bytes) -> bool:
        """Whether it has every user's key that starts so."""
        return prefix < SYSTEM and (
            prefix.startswith(self.prefixes) or any(it.slot_of(prefix, self.slots) == self.slot for it in self.patterns)
        )

    def holds(self, key: bytes) -> bool:
        return self.covers(key) or is_setting(key)

    def is_reached_by(self, outline: AttachmentOutline | None) -> bool:
        """False if the attachment certainly changes nothing that it holds."""
        return outline is None or outline.changes_settings or any(map(self._meets, outline.keys.prefixes))

    def _meets(self, prefix: bytes) -> bool:
        """An outline's prefix may end before or within a name, and then it reaches every slot."""
        if any(own.startswith(prefix) or prefix.startswith(own) for own in self.prefixes):
            return True
        return any(
            it.before.startswith(prefix)
            or (prefix.startswith(it.before) and it.slot_of(prefix, self.slots) in (None, self.slot))
            for it in self.patterns
        )


class _Stretch(NamedTuple):
    """Where the keys between two neighbouring bounds go."""

    numbers: tuple[int, ...]  # of the scopes that hold them all
    patterns: tuple[tuple[Pattern, int, int], ...]  # with the number of the channel's first scope, and its slots


class Channels:
    def __init__(self, declared: Mapping[str, Channel]) -> None:
        self.declared = declared
        by_id = {scopes[0].id: scopes for name in sorted(declared) if (scopes := _scopes(name, declared[name]))}
        self.scopes = [scope for scopes in by_id.values() for scope in scopes]

    @staticmethod
    def of(state: State) -> "Channels":
        return _decoded(entry[0] if (entry := state.get(CHANNELS_KEY)) else b"{}")

    def covering(self, keep: Iterable[bytes], weights: Mapping[bytes, float] | None = None) -> list[Scope] | None:
        """Few sections that have all those prefixes between them, or None. Of equals it picks the lightest, by id."""
        options = [{scope.id for scope in self.scopes if scope.covers(prefix)} for prefix in keep]
        options = sorted(options, key=len) or [{scope.id for scope in self.scopes}]
        if not options[0]:
            return None

        def rank(scope: Scope) -> tuple[int, float]:
            return -sum(scope.id in ids for ids in options), (weights or {}).get(scope.id, 0)

        chosen = []
        while options:
            chosen.append(best := min((scope for scope in self.scopes if scope.id in options[0]), key=rank))
            options = [ids for ids in options if best.id not in ids]
        return chosen

    def route(self, keys: Sequence[bytes]) -> list[list[int]]:
        """For each scope, the places in `keys` of those that it holds."""
        places: list[list[int]] = [[] for _ in self.scopes]
        bounds, stretches = self._routes
        for at, key in enumerate(keys):
            numbers, patterns = stretches[bisect_right(bounds, key) - 1]
            for number in numbers:
                places[number].append(at)
            for pattern, first, slots in patterns:
                if (slot := pattern.slot_of(key, slots)) is not None and at not in places[first + slot][-1:]:
                    places[first + slot].append(at)
        return places

    @cached_property
    def _routes(self) -> tuple[list[bytes], list[_Stretch]]:
        """So that a key costs one search, however many channels there are."""
        firsts = [(number, scope) for number, scope in enumerate(self.scopes) if scope.slot == 0]
        starts = {start for _, scope in firsts for start in (*scope.prefixes, *(it.before for it in scope.patterns))}
        ends = (*map(prefix_end, starts), *map(prefix_end, WORK_RECORDS))
        bounds, stretches = sorted({b"", SYSTEM, END, *starts, *WORK_RECORDS, *ends}), []
        for bound in bounds:
            numbers: list[int] = []
            patterns: list[tuple[Pattern, int, int]] = []
            for first, scope in firsts:
                if bound >= SYSTEM:
                    numbers += range(first, first + scope.slots) if not _is_under(bound, WORK_RECORDS) else ()
                elif bound.startswith(scope.prefixes) and _is_under(bound, scope.prefixes):
                    numbers += range(first, first + scope.slots)
                elif scope.patterns:
                    patterns += [(it, first, scope.slots) for it in scope.patterns if _is_under(bound, [it.before])]
            stretches.append(_Stretch(tuple(numbers), tuple(patterns)))
        return bounds, stretches


def _is_under(bound: bytes, prefixes: Iterable[bytes]) -> bool:
    return any(prefix <= bound < prefix_end(prefix) for prefix in prefixes)


def _scopes(name: str, channel: Channel) -> list[Scope]:
    texts, slots = sorted(set(channel.prefixes)), channel.slots
    prefixes = tuple(text.encode() for text in texts if not Pattern.of(text))
    patterns = tuple(filter(None, map(Pattern.of, texts)))
    ids = (xxh3_64_digest(pack((texts, slots, slot, WORK_RECORDS))) for slot in range(slots))
    return [Scope(id, name, prefixes, patterns, slots, slot) for slot, id in enumerate(ids)]


@lru_cache(maxsize=4)
def _decoded(value: bytes) -> Channels:
    try:
        return Channels(msgspec.json.decode(value, type=dict[str, Channel]))
    except msgspec.DecodeError:
        return Channels({})
