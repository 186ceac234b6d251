"""Keys to sign with: from the environment, or from botocore's chain and kept fresh."""

import asyncio
import copy
import math
import os
import re
import subprocess
import sys
from collections.abc import Callable, Mapping
from contextlib import suppress

import msgspec

from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.bucket.settings import plain_profile_keys
from bucketlog.environment import Environment, with_python_path
from bucketlog.errors import InvalidInput
from bucketlog.tasks import stop

LOOKUP_TIMEOUT_S = 60.0
LOOKUP_GAP_S = 2.0  # the least time between two look-ups


class Credentials(msgspec.Struct, frozen=True):
    key_id: str
    secret: str
    token: str = ""
    expires: float = math.inf  # Unix seconds

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[!-~]+", self.key_id + self.token) or not self.secret.isprintable():
            raise InvalidInput("The AWS access key, secret or session token has stray characters in it. Set it again.")

    def __repr__(self) -> str:
        return "Credentials(...)"

    def redact(self, text: str) -> str:
        for secret in filter(None, (self.secret, self.token)):
            text = text.replace(secret, "[secret]")
        return text


class _Found(msgspec.Struct):
    credentials: Credentials | None = None
    problem: str = ""
    is_transient: bool = False


class CredentialSource:
    """Holds the keys, and looks them up again before they expire or once they are rejected."""

    def __init__(self, environ: Mapping[str, str], env: Environment, unix_time: Callable[[], float]) -> None:
        self._environ = environ
        self._env = env
        self._unix_time = unix_time
        self._held = _from_variables(environ)
        self.renewable = self._held is None
        self._failure = Unknown(Hint.UNSENT, "still waiting for AWS credentials")
        self._looked_up_at = -math.inf
        self._refresh_at = -math.inf if self.renewable else math.inf
        self._expires_at = math.inf
        self._lookup: asyncio.Task[None] | None = None

    def twin(self, unix_time: Callable[[], float]) -> "CredentialSource":
        """For another event loop. It starts with these keys, and refreshes them by itself."""
        twin = copy.copy(self)
        twin._unix_time, twin._lookup = unix_time, None
        return twin

    async def get(self, timeout_s: float) -> Credentials | Unknown:
        """Waits only when there are no valid keys: a refresh runs beside the requests."""
        now = self._env.now()
        if now >= self._refresh_at and self._lookup is None:
            self._lookup = asyncio.create_task(self._refresh())
        if now >= self._expires_at:
            self._held = None
        if self._held is None and self._lookup is not None:
            await asyncio.wait([self._lookup], timeout=timeout_s)
        return self._failure if self._held is None else self._held

    def rejected(self) -> None:
        """The bucket refused the keys: their source may have newer ones."""
        if self.renewable:
            self._refresh_at = min(self._refresh_at, self._looked_up_at + LOOKUP_GAP_S)

    async def close(self) -> None:
        await stop(self._lookup)

    async def _refresh(self) -> None:
        try:
            result = await self._look_up()
        finally:
            self._lookup = None
        self._looked_up_at = now = self._env.now()
        if result.credentials is not None:
            self._held = result.credentials
            # Only the bucket can say that keys have expired, since this machine's clock may be wrong.
            life_s = result.credentials.expires - self._unix_time()
            self._expires_at = now + life_s if life_s > 0 else math.inf
        else:
            hint = Hint.UNSENT if result.is_transient else Hint.DENIED
            self._failure = Unknown(hint, result.problem, code="NoCredentials")
        wait_s = (self._expires_at - now) / 2 if self._held is not None else 0
        self._refresh_at = now + max(wait_s, LOOKUP_GAP_S)

    async def _look_up(self) -> _Found:
        """Runs botocore in a child, which takes its memory with it and can be stopped if it hangs."""
        if keys := plain_profile_keys(self._environ):  # starting botocore would take longer than a whole command
            with suppress(InvalidInput):
                return _Found(Credentials(*keys))
        script = os.path.join(os.path.dirname(__file__), "credential_chain.py")
        environ = with_python_path(self._environ)
        try:
            with subprocess.Popen(
                [sys.executable, "-P", script], env=environ, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
            ) as child:
                try:
                    output, _ = await self._env.offload(lambda: child.communicate(timeout=LOOKUP_TIMEOUT_S))
                finally:
                    child.kill()
            return msgspec.json.decode(output, type=_Found)
        except (OSError, subprocess.TimeoutExpired, msgspec.DecodeError) as error:
            problem = f"the look-up of AWS credentials failed ({type(error).__name__}); try `aws configure list`"
            return _Found(problem=problem, is_transient=True)


def _from_variables(environ: Mapping[str, str]) -> Credentials | None:
    key_id = environ.get("AWS_ACCESS_KEY_ID", "").strip()
    secret = environ.get("AWS_SECRET_ACCESS_KEY", "").strip()
    if bool(key_id) != bool(secret):
        raise InvalidInput("Only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set. Set both, or neither.")
    return Credentials(key_id, secret, environ.get("AWS_SESSION_TOKEN", "").strip()) if key_id else None
