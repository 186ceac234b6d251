"""Lets one process confirm a round for its whole machine. A crowd's own checks would pass the bucket's read limit."""

from typing import Final, NamedTuple

from bucketlog.environment import Environment
from bucketlog.protocol.frames import Frame
from bucketlog.replica.replica import Replica

_TOPIC: Final = "check"
_PATIENCE_S: Final = 0.3  # for a neighbour, which may have been stopped


class _Check(NamedTuple):
    """The last that any process of the machine began or ended."""

    round: int
    chain: bytes
    is_confirmed: bool
    at: float


class SharedChecks:
    """Only a whole check's result is shared, so nothing rests on two processes' clocks or on half of a check."""

    def __init__(self, env: Environment, replica: Replica) -> None:
        self._env, self._replica = env, replica

    async def leave_to_a_neighbour(self, frame: Frame) -> bool:
        """Whether the round is now confirmed. If not, the neighbours will leave it to this process."""
        if not ((bulletin := self._replica.bulletin) and bulletin.has_neighbours):
            return False
        until = self._env.now() + _PATIENCE_S
        while (check := bulletin.read(_TOPIC, _Check)) and check.round >= frame.round:
            if check.is_confirmed and check.chain == frame.chain:
                return True
            await self._replica.take_news(may_wait=False)
            if self._replica.has_seen_successor(frame):
                return True
            if check.is_confirmed or (left_s := min(until, check.at + _PATIENCE_S) - self._env.now()) <= 0:
                break
            await bulletin.woken.wait(left_s)
        bulletin.write(_TOPIC, _Check(frame.round, frame.chain, False, self._env.now()))
        return False

    def tell_confirmed(self, frame: Frame, is_own: bool) -> None:
        """The news of a process's own round follows, and wakes its writers."""
        if (bulletin := self._replica.bulletin) and bulletin.has_neighbours:
            bulletin.write(_TOPIC, _Check(frame.round, frame.chain, True, self._env.now()))
            if not is_own:
                bulletin.wake_writers_of(frame)
