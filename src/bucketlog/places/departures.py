"""The places that a store has left. A rollback can open them again, so a recovery looks there.

The round that opens the next place records each. Older releases did not, so a checkout also notes those that it sees.
"""

from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec import Struct, json
from xxhash import xxh3_64_hexdigest

from bucketlog.environment import Environment
from bucketlog.local.disk import replace_file
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import Forward, is_same_endpoint
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import RangeCheck, Request
from bucketlog.protocol.records import SYSTEM, State, Writes, prefix_end

DEPARTURES: Final = SYSTEM + b"left/"
OLDER_MOVES: Final = SYSTEM + b"older-moves/"  # what older releases' commits said, which `upgrade` has yet to check
NOTED_PLACES: Final = "note the places that the store has left"
_NOTE = "departures"


class Departure(Struct, frozen=True):
    url: str
    went_to: str | None  # None if that is on another server
    round: int  # of its forwarding address
    chain: bytes  # of its last round; empty if a recovery closed it, whose round no other history has
    endpoints: list[str] = []  # the names that its server had

    @classmethod
    def of(cls, url: str, forward: Forward, last: Position, endpoints: Iterable[str]) -> "Departure":
        """`last` is where the store goes on from."""
        chain = last.chain if forward.round < last.round + RECOVERY_GAP else b""
        return cls(url, forward.url if forward.endpoint is None else None, forward.round, chain, sorted(set(endpoints)))

    def was_on(self, endpoint: str) -> bool:
        return any(is_same_endpoint(endpoint, name) for name in self.endpoints)

    @property
    def key(self) -> bytes:
        return DEPARTURES + f"{self.round:015d}-{xxh3_64_hexdigest(self.url.encode())}".encode()


def recording(departures: Iterable[Departure]) -> Writes:
    records = {each.key: json.encode(each) for each in sorted(departures, key=lambda each: each.key)}
    return Writes(list(records), [*records.values()])


def forgetting(state: State, only: Collection[str] | None) -> Writes:
    keys = [each.key for each in _recorded(state) if only is None or each.url in only]
    return Writes(keys, [None] * len(keys))


def has_left(state: State, url: str, forward: Forward, last: Head | None) -> bool:
    """Whether these very records went on from the place with that forwarding address and last `head`."""
    found = url, forward.round, last.position.chain if last else b""
    return any((each.url, each.round, each.chain) == found for each in _recorded(state))


def none_since(state: State, commit: int) -> RangeCheck:
    """The precondition that the store has left no place after that commit."""
    end = prefix_end(DEPARTURES)
    return RangeCheck(DEPARTURES, end, sum(version <= commit for _, _, version in state.scan(DEPARTURES, end)), commit)


def note_departure(folder: Path, env: Environment, left: str, went_to: str) -> None:
    """Only for a place that was closed. One that a rehearsal left is still the store's."""
    with suppress(OSError):
        replace_file(folder / _NOTE, json.encode(_recall(folder) | {left: went_to}), str(env.process_id()))


def recording_noted(state: State, folder: Path, found: dict[str, str]) -> Request | None:
    """For the unrecorded moves that this checkout has seen or `found`, so that later joiners know them too."""
    recorded, steps = recorded_places(state), found | _recall(folder)
    noted = [Departure(left, went_to, 0, b"") for left, went_to in steps.items() if left not in recorded]
    return Request(recording(noted), message=NOTED_PLACES) if noted else None


def recorded_places(state: State) -> set[str]:
    return {each.url for each in _recorded(state)}


def earlier_endpoints(state: State, url: str, round: int) -> list[str]:
    """The names of this server at each move that led to that place, back to a recovery or another server."""
    endpoints: list[str] = []
    for each in reversed(_recorded(state)):
        if each.went_to != url or round - each.round >= RECOVERY_GAP:
            break
        endpoints, url = endpoints + each.endpoints, each.url
    return endpoints


def last_round_at(state: State, url: str) -> int:
    """That of the forwarding address with which the store last left that place, or 0 if none is recorded."""
    return max((each.round for each in _recorded(state) if each.url == url), default=0)


def places_before(state: State, folder: Path, urls: Collection[str], endpoints: set[str]) -> list[str]:
    """The URLs that the store has left on the server with those names, where it has also been at `urls`.

    A server may have been renamed since, so the steps that led to those URLs count too.
    """
    recorded: dict[str, str] = {}
    for each in (departures := _recorded(state)):
        recorded = recorded | {each.url: each.went_to} if each.went_to else {}
    named = [each.url for each in departures if any(map(each.was_on, endpoints))]
    steps = dict.fromkeys([*recorded.items(), *_recall(folder).items()])
    return [place for place in _leading_to([*urls, *named], steps) if place not in urls]


def _leading_to(urls: Iterable[str], steps: Collection[tuple[str, str]]) -> list[str]:
    places = list(dict.fromkeys(urls))
    for place in places:
        places += [left for left, went_to in steps if went_to == place and left not in places]
    return places


def _recorded(state: State) -> list[Departure]:
    """Oldest first."""
    return [json.decode(value, type=Departure) for _, value, _ in state.scan(DEPARTURES, prefix_end(DEPARTURES))]


def _recall(folder: Path) -> dict[str, str]:
    with suppress(OSError, ValueError):
        return json.decode((folder / _NOTE).read_bytes(), type=dict[str, str])
    return {}
