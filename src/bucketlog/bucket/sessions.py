"""A directory bucket's sessions: keys for that bucket alone, which last five minutes."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import ClassVar, Final

from msgspec import Struct

from bucketlog.bucket.client import HEAD_TIMEOUT_S, Retry
from bucketlog.bucket.credentials.keys import Credentials
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.bucket.settings import Settings
from bucketlog.environment import Environment
from bucketlog.tasks import stop

NO_SESSION: Final = "NoSession"  # the code of a request that was not sent for want of one

_RENEWED_AT: Final = 0.5, 0.75  # of its life, so that machines which started together renew apart
_USED_UNTIL: Final = 0.98  # a request must arrive before the end
_LONGEST_PAUSE_S: Final = 1.0  # so the end of an outage is soon noticed
_DENIED_PAUSE_S: Final = 15.0  # rights seldom change
_WAITING: Final = Unknown(Hint.UNSENT, "still waiting for a session", code=NO_SESSION, is_timeout=True)


class SessionKeys(Credentials, frozen=True):
    token_header: ClassVar[str] = "x-amz-s3session-token"


class Session(Struct, frozen=True):
    settings: Settings
    keys: SessionKeys
    life_s: float


class Sessions:
    """Holds one session. Only requests prompt a new one, so a handle that is not in use sends nothing."""

    def __init__(self, create: Callable[[float], Awaitable[Session | Unknown]], env: Environment) -> None:
        self._create = create
        self._env = env
        self.held: Session | None = None
        self._made_at = self._renew_at = self._ends_at = self._paused_until = -math.inf
        self._retry = Retry(env)
        self._failure = _WAITING
        self._renewal: asyncio.Task[None] | None = None

    def copy_from(self, other: "Sessions") -> None:
        self.held, self._made_at = other.held, other._made_at
        self._renew_at, self._ends_at = other._renew_at, other._ends_at

    async def get(self, timeout_s: float) -> Session | Unknown:
        """Waits only when there is no valid one: a renewal runs beside the requests."""
        if (now := self._env.now()) >= self._ends_at:
            self.held = None
        if self._renewal and self._renewal.done():
            self._renewal = None
        if not self._renewal and now >= self._paused_until and (now >= self._renew_at or not self.held):
            self._renewal = asyncio.create_task(self._renew(max(timeout_s, HEAD_TIMEOUT_S)))
        if not self.held and self._renewal and (await asyncio.wait([self._renewal], timeout=timeout_s))[1]:
            return _WAITING
        return self.held or self._failure

    def rejected(self, keys: Credentials) -> None:
        """The bucket no longer knows them, as after this machine has slept."""
        if self.held and self.held.keys == keys:
            self.held = None

    def denied(self) -> None:
        """A session keeps the rights that it was made with, and its owner may have been given more since."""
        self._renew_at = min(self._renew_at, self._made_at + _DENIED_PAUSE_S)

    async def close(self) -> None:
        await stop(self._renewal)

    async def _renew(self, timeout_s: float) -> None:
        asked_at = self._env.now()
        if isinstance(made := await self._create(timeout_s), Unknown):
            # Its status and code are not about any object, and must not pass for a missing one or a lost race.
            hint = made.hint if made.hint in (Hint.DENIED, Hint.THROTTLED) else Hint.UNSENT
            self._failure = Unknown(hint, f"no session: {made.detail}", code=NO_SESSION, is_timeout=made.is_timeout)
            longest_s = _DENIED_PAUSE_S if hint is Hint.DENIED else _LONGEST_PAUSE_S
            self._paused_until = self._env.now() + self._retry.next_pause_s(longest_s=longest_s)
            return
        self._retry.reset()
        self.held, self._made_at, self._ends_at = made, asked_at, asked_at + _USED_UNTIL * made.life_s
        self._renew_at = asked_at + self._env.random.uniform(*_RENEWED_AT) * made.life_s
