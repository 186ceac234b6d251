"""Lets one of a machine's processes race for each version of `head`. Only one could win, and each would upload it."""

from typing import Final, NamedTuple

from bucketlog.environment import Environment
from bucketlog.protocol.position import Position
from bucketlog.replica.replica import Replica

_TOPIC: Final = "race"
_RACE_S: Final = 0.3  # after which that neighbour has failed, or been stopped


class _Race(NamedTuple):
    """The last that any process of the machine began."""

    chain: bytes
    at: float


class Races:
    def __init__(self, env: Environment, replica: Replica) -> None:
        self._env, self._replica = env, replica
        self._asked_about = b""

    def leave_to_a_neighbour(self, after: Position) -> bool:
        """Whether to count the race as lost. It is so only once for a version, so no neighbour can keep it out."""
        if after.chain == self._asked_about or not ((bulletin := self._replica.bulletin) and bulletin.has_neighbours):
            return False
        self._asked_about, race, now = after.chain, bulletin.read(_TOPIC, _Race), self._env.now()
        if race and race.chain == after.chain and now < race.at + _RACE_S:
            return True
        bulletin.write(_TOPIC, _Race(after.chain, now))
        return False
