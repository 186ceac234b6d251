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
        self._entered = b""  # the chain of the last version that it raced for

    def leave_to_a_neighbour(self, after: Position) -> bool:
        """Whether to count the race as lost. Each says only once that it races for a version, so the wait is short."""
        if after.chain == self._entered or not ((bulletin := self._replica.bulletin) and bulletin.has_neighbours):
            return False
        race, now = bulletin.read(_TOPIC, _Race), self._env.now()
        if race and race.chain == after.chain and 0 <= now - race.at < _RACE_S:
            return True
        self._entered = after.chain
        bulletin.write(_TOPIC, _Race(after.chain, now))
        return False
