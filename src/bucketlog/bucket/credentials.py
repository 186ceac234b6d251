"""Keys to sign with, kept fresh, and the settings that go with them: read directly if plain, or else by botocore."""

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
from bucketlog.bucket.settings import Settings, parse_endpoint, plain_profile_keys, plain_settings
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
    route: tuple[str, str, str | None] | None = None  # the bucket's URL, the signing region and the CA bundle
    problem: str = ""
    code: str = "NoCredentials"
    is_transient: bool = False


class Resolver:
    """Holds the settings and the keys. It looks the keys up again before they expire, or once they are rejected."""

    def __init__(self, bucket: str, environ: Mapping[str, str], env: Environment, time: Callable[[], float]) -> None:
        self._bucket = bucket
        self._environ = environ
        self._env = env
        self._unix_time = time
        self.settings: Settings | None = None
        self._named_region: str | None = None
        self._held = _from_variables(environ)
        self.renewable = self._held is None
        self._were_rejected = False
        self._failure = Unknown(Hint.UNSENT, "still waiting for AWS credentials")
        self._looked_up_at = self._refresh_at = -math.inf
        self._expires_at = math.inf
        self._lookup: asyncio.Task[None] | None = None

    def twin(self, unix_time: Callable[[], float]) -> "Resolver":
        """For another event loop. It starts with these keys, and refreshes them by itself."""
        twin = copy.copy(self)
        twin._unix_time, twin._lookup = unix_time, None
        return twin

    async def get(self, timeout_s: float) -> tuple[Settings, Credentials] | Unknown:
        """Waits only when there are no settings or valid keys: a refresh runs beside the requests."""
        now = self._env.now()
        if now >= self._refresh_at and self._lookup is None:
            self._lookup = asyncio.create_task(self._refresh())
        if now >= self._expires_at:
            self._held = None
        if not (self.settings and self._held) and self._lookup is not None:
            await asyncio.wait([self._lookup], timeout=timeout_s)
        return (self.settings, self._held) if self.settings and self._held else self._failure

    def rejected(self) -> None:
        """The bucket refused the keys: their source may have newer ones."""
        if self.renewable:
            self._were_rejected = True
            self._refresh_at = min(self._refresh_at, self._looked_up_at + LOOKUP_GAP_S)

    def move_to(self, region: str) -> None:
        """The bucket has said where it is."""
        if region != self._named_region:
            self._named_region, self.settings, self._refresh_at = region, None, -math.inf

    async def close(self) -> None:
        await stop(self._lookup)

    async def _refresh(self) -> None:
        region = self._named_region
        try:
            found = await self._look_up()
            if found.route and region == self._named_region:
                self.settings = Settings(parse_endpoint(found.route[0], "The endpoint's URL"), *found.route[1:])
        except InvalidInput as error:
            found = _Found(problem=str(error), code="BadSettings")
        finally:
            self._lookup = None
        self._looked_up_at = now = self._env.now()
        if found.credentials is not None:
            self._held, self._were_rejected = found.credentials, False
            # Only the bucket can say that keys have expired, since this machine's clock may be wrong.
            life_s = found.credentials.expires - self._unix_time()
            self._expires_at = now + life_s if life_s > 0 else math.inf
        if found.problem:
            self._failure = Unknown(Hint.UNSENT if found.is_transient else Hint.DENIED, found.problem, code=found.code)
        wait_s = (self._expires_at - now) / 2 if self.settings and self._held else 0
        self._refresh_at = now + max(wait_s, LOOKUP_GAP_S)

    async def _look_up(self) -> _Found:
        """Starting botocore takes longer than a whole command, so it is asked only for what is not plain."""
        self.settings = self.settings or plain_settings(self._environ, self._bucket, self._named_region)
        credentials = None if self.renewable else self._held
        if credentials is None and (keys := plain_profile_keys(self._environ)):
            with suppress(InvalidInput):
                credentials = Credentials(*keys)
        found = _Found()
        if not (self.settings and credentials):
            found = await self._ask_botocore(wants_keys=credentials is None)
        found.credentials = found.credentials or credentials
        return found

    async def _ask_botocore(self, wants_keys: bool) -> _Found:
        """In a child, which takes its memory with it and can be stopped if it hangs."""
        question = self._bucket, self._named_region, self.settings is None, wants_keys, self._were_rejected
        script = os.path.join(os.path.dirname(__file__), "ask_botocore.py")
        command = [sys.executable, "-P", script, msgspec.json.encode(question).decode()]
        environ = with_python_path(self._environ)
        try:
            with subprocess.Popen(command, env=environ, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as child:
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
