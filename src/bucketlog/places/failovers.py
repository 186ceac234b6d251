"""The homes that a failover left open. Each stays among the records until `retire` has closed it."""

import shlex
from collections.abc import Iterable
from typing import Final

from msgspec import Struct, json
from xxhash import xxh3_64_hexdigest

from bucketlog.protocol.places import Home
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, State, Writes, prefix_end

FORMER_HOMES: Final = SYSTEM + b"former-homes/"


class FormerHome(Struct, frozen=True):
    home: Home  # its id is 0 if only a forwarding address named it
    held: Position  # from which the failover went on
    lineage: bytes  # that the failover started
    round: int  # from which it started, which no other history has

    @property
    def name(self) -> str:
        return f"{self.round:015d}-{xxh3_64_hexdigest(json.encode([self.home.url, self.home.joined_endpoints]))}"

    @property
    def key(self) -> bytes:
        return FORMER_HOMES + self.name.encode()


def retiring(home: Home, own_endpoint: str) -> str:
    """The command. No request goes to a server that the user has not named."""
    server = ["--endpoint", home.endpoints[0]] if home.endpoints[0] else ["--profile", "NAME"]
    return shlex.join(["bucketlog", "retire", home.url, *server * (not home.lists(own_endpoint))])


def former_homes(state: State) -> list[FormerHome]:
    """Oldest first."""
    return [json.decode(value, type=FormerHome) for _, value, _ in state.scan(FORMER_HOMES, prefix_end(FORMER_HOMES))]


def unretired(state: State, own_endpoint: str) -> dict[str, str]:
    return {each.home.url: retiring(each.home, own_endpoint) for each in former_homes(state)}


def noting_open(homes: Iterable[FormerHome]) -> Writes:
    records = {each.key: json.encode(each) for each in sorted(homes, key=lambda each: each.key)}
    return Writes(list(records), [*records.values()])


def dropping(homes: Iterable[FormerHome]) -> Writes:
    keys = [each.key for each in homes]
    return Writes(keys, [None] * len(keys))
