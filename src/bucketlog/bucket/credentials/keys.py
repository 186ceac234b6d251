"""Keys to sign with, kept fresh, and the settings that go with them: read directly if plain, or else by botocore."""

import asyncio
import contextvars
import copy
import math
import os
import re
import shlex
import subprocess
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any, ClassVar, Literal

import msgspec
from msgspec.structs import astuple, replace

from bucketlog.bucket.credentials.early_keys import EarlyRun, take_early_run
from bucketlog.bucket.credentials.identity import identity_digest
from bucketlog.bucket.credentials.login_wait import LoginWait
from bucketlog.bucket.credentials.role_cache import RoleCache
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.bucket.settings import (
    NAMED_PROFILE,
    Settings,
    parse_endpoint,
    plain_credential_process,
    plain_profile_keys,
    plain_settings,
)
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput
from bucketlog.operating_system import find_python, with_python_path
from bucketlog.tasks import stop

AWAITING_KEYS = "AwaitingKeys"  # the code of a failure that is neither a denial nor evidence against one
LOOKUP_TIMEOUT_S = 60.0
_READ_STEP_S = 0.2
LOOKUP_GAP_S = 2.0  # the least time between two look-ups

_LEAST_RECALLED_LIFE_S = 300.0
_LASTING_DENIAL_S = 15.0  # a missing object may be denied too, and a look-up may ask for a code
_HICCUP_S = 1.0
_RECALLED = "cache"
_PROGRAM = "custom-process"  # it may go by anything, so its keys serve no other process


class Credentials(msgspec.Struct, frozen=True):
    key_id: str
    secret: str
    token: str = ""
    expires: float = math.inf  # Unix seconds
    token_header: ClassVar[str] = "x-amz-security-token"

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
    source: str = ""  # of the keys, by botocore's name for it
    runs_a_program: bool = False  # even if what failed was a later step, such as assuming a role with its keys

    def settings(self) -> Settings | None:
        return Settings(parse_endpoint(self.route[0], "The endpoint's URL"), *self.route[1:]) if self.route else None


class _ProgramKeys(msgspec.Struct, rename="pascal"):
    """What a `credential_process` prints."""

    version: Literal[1]
    access_key_id: str
    secret_access_key: str
    session_token: str | None = None
    expiration: str | None = None

    def credentials(self) -> Credentials:
        from dateutil.parser import parse  # type: ignore[import-untyped]  # botocore reads dates with it too

        expires = parse(self.expiration).timestamp() if self.expiration else math.inf
        return Credentials(self.access_key_id, self.secret_access_key, self.session_token or "", expires)


class _Held(msgspec.Struct, frozen=True):
    credentials: Credentials
    identity: str | None  # by which they were found. None if a program gave them
    expires_at: float
    refresh_at: float
    may_be_cached: bool


class _Shared(msgspec.Struct):
    """Between twins, on any thread."""

    login_wait: LoginWait
    newest: _Held | None = None
    have_worked: bool = False
    expired_since: float = math.inf  # with no request accepted since


class Resolver:
    """Holds the settings and the keys. It looks the keys up again before they expire, or once they are rejected."""

    def __init__(self, bucket: str, environ: Mapping[str, str], env: Environment, time: Callable[[], float]) -> None:
        self._bucket = bucket
        self._environ = environ
        self._env = env
        self._unix_time = time
        self.settings: Settings | None = None
        self._named_region: str | None = None
        self._of_other_buckets: dict[tuple[str, str], Settings] = {}  # by name and region
        self._held = None if NAMED_PROFILE in environ else _from_variables(environ)
        self.renewable = self._held is None  # a process's variables never change, but any other source may
        self._identity: str | None = ""  # by which the held keys were found. None if a program gave them
        self._were_rejected = self._may_be_cached = False
        self._shared = _Shared(LoginWait(environ, env))
        self._taken: _Held | None = None
        self._denied_since, self._compared_at = math.inf, -math.inf
        self._failure = Unknown(Hint.UNSENT, "still waiting for AWS credentials", code=AWAITING_KEYS)
        self._looked_up_at = self._refresh_at = -math.inf
        self._expires_at = math.inf
        self._lookup: asyncio.Task[None] | None = None

    def twin(self, unix_time: Callable[[], float]) -> "Resolver":
        """A copy for another event loop. Each refreshes keys by itself, and takes any that the other finds."""
        twin = copy.copy(self)
        twin._unix_time, twin._lookup = unix_time, None
        return twin

    async def get(self, timeout_s: float) -> tuple[Settings, Credentials] | Unknown:
        """Waits only when there are no settings or valid keys: a refresh runs beside the requests."""
        self._take_newest()
        self._refresh_if_due()
        if self._env.now() >= self._expires_at:
            self._held = None
        if not (self.settings and self._held) and self._lookup is not None:
            await asyncio.wait([self._lookup], timeout=timeout_s)
        return (self.settings, self._held) if self.settings and self._held else self._failure

    async def get_for(self, bucket: str, timeout_s: float) -> tuple[Settings, Credentials] | Unknown:
        """The same keys, with the settings for another bucket of this one's region. It may have to ask botocore."""
        if isinstance(own := await self.get(timeout_s), Unknown):
            return own
        place = bucket, own[0].region
        try:
            settings = self._of_other_buckets.get(place) or plain_settings(self._environ, *place)
            if settings is None:
                found = await self._recall_or_ask(identity_digest(self._environ), place, True, wants_keys=False)
                if (settings := found.settings()) is None:
                    return Unknown(Hint.UNSENT if found.is_transient else Hint.DENIED, found.problem, code=found.code)
        except InvalidInput as error:
            return Unknown(Hint.DENIED, str(error), code="BadSettings")
        self._of_other_buckets[place] = settings
        return settings, own[1]

    def has_current_keys(self, printed: bytes = b"") -> bool:
        """False if a new process might get another's, as after a new login. They are then looked up again."""
        self._take_newest()
        if printed and (held := self._held):
            with suppress(ValueError, OverflowError):
                theirs = msgspec.json.decode(printed, type=_ProgramKeys).credentials()
                return replace(theirs, expires=held.expires) == held
        if not self.renewable or self._identity == (identity := identity_digest(self._environ)) != "":
            return True
        if identity and self._identity is not None:
            self._refresh_at = min(self._refresh_at, self._looked_up_at + LOOKUP_GAP_S)
            self._refresh_if_due()
        return False

    @property
    def keys(self) -> Credentials | None:
        return newest.credentials if (newest := self._shared.newest) else self._held

    @property
    def may_be_renewed(self) -> bool:
        """Keys that have never worked are not waited for."""
        return self.renewable and self._shared.have_worked

    @property
    def login_wait(self) -> LoginWait:
        return self._shared.login_wait

    def accepted(self) -> None:
        self._shared.have_worked, self._denied_since = True, math.inf
        self._shared.expired_since = math.inf
        self._shared.login_wait.end()

    def expired(self) -> float:
        """The bucket says that the keys have expired. For how long it has, or 0 if anything could renew them."""
        self._shared.expired_since = min(self._shared.expired_since, now := self._env.now())
        return 0.0 if self.renewable else now - self._shared.expired_since

    def rejected(self) -> None:
        """The bucket refused the keys: their source may have newer ones."""
        if self.renewable:
            self._were_rejected = True
            self._refresh_at = min(self._refresh_at, self._looked_up_at + LOOKUP_GAP_S)
            if self._may_be_cached:
                self._ask_the_source()

    def denied(self) -> None:
        """The keys lack a right. They may have been revoked since they were found, or the login changed."""
        if not self.renewable:
            return
        now = self._env.now()
        self._denied_since = min(self._denied_since, now)
        if self._looked_up_at == -math.inf and self._may_be_cached:
            self._ask_the_source()
        elif now - self._denied_since > _LASTING_DENIAL_S:
            self._denied_since = now
            self.rejected()
        elif now - self._compared_at > LOOKUP_GAP_S:
            self._compared_at = now
            self.has_current_keys()

    def move_to(self, region: str) -> None:
        """The bucket has said where it is."""
        if region != self._named_region:
            self._named_region, self.settings, self._refresh_at = region, None, -math.inf

    async def close(self) -> None:
        await stop(self._lookup)

    def _ask_the_source(self) -> None:
        """Requests wait for it if the keys have never worked, since more refusals would end a command first."""
        self._refresh_at = -math.inf
        if not self._shared.have_worked:
            self._held = None

    def _take_newest(self) -> None:
        if (held := self._shared.newest) is not self._taken and held and self.settings:
            self._take(held)

    def _take(self, held: _Held) -> None:
        self._taken, self._were_rejected = held, False
        self._held, self._identity, self._expires_at, self._refresh_at, self._may_be_cached = astuple(held)

    def _refresh_if_due(self) -> None:
        if self._env.now() >= self._refresh_at and self._lookup is None and self._shared.login_wait.allows_a_run():
            self._lookup = asyncio.create_task(self._refresh())

    async def _refresh(self) -> None:
        region, identity, is_afresh = self._named_region, identity_digest(self._environ), self._were_rejected
        try:
            found = await self._look_up(identity)
            if found.problem and found.source == _PROGRAM and self._looked_up_at == -math.inf:
                await asyncio.sleep(_HICCUP_S)  # this failure would count as a denial
                found = await self._look_up(identity)
            if found.route and region == self._named_region:
                self.settings = found.settings()
        except InvalidInput as error:
            found = _Found(problem=str(error), code="BadSettings")
        finally:
            self._lookup = None
        now = self._env.now()
        if found.source != _RECALLED:  # if those are rejected, the source is asked at once
            self._looked_up_at = now
        self._pace_program(found)
        if found.credentials is not None:
            # Only the bucket can say that keys have expired, since this machine's clock may be wrong.
            life_s = found.credentials.expires - self._unix_time()
            life_s = life_s if life_s > 0 else math.inf
            found_by = None if found.source == _PROGRAM else identity
            may_be_cached = found.source not in ("", _PROGRAM) and not is_afresh
            held = _Held(found.credentials, found_by, now + life_s, now + max(life_s / 2, LOOKUP_GAP_S), may_be_cached)
            self._take(held)
            self._shared.newest = held
        if found.problem:
            may_pass = self.may_be_renewed or (found.is_transient and found.source != _PROGRAM)
            self._failure = Unknown(Hint.UNSENT if may_pass else Hint.DENIED, found.problem, code=found.code)
        wait_s = (self._expires_at - now) / 2 if self.settings and self._held else 0
        self._refresh_at = now + max(wait_s, LOOKUP_GAP_S)

    def _pace_program(self, found: _Found) -> None:
        """A look-up that timed out cannot say whether it ran one."""
        wait = self._shared.login_wait
        if found.source == _PROGRAM or found.runs_a_program or wait.is_under_way:
            wait.note_no_new_keys() if found.credentials in (None, self.keys) else wait.note_new_keys()

    async def _look_up(self, identity: str) -> _Found:
        """Starting botocore takes longer than a whole command, so it is asked only for what is not plain."""
        self.settings = self.settings or plain_settings(self._environ, self._bucket, self._named_region)
        credentials = None if self.renewable else self._held
        if credentials is None and (keys := plain_profile_keys(self._environ)):
            with suppress(InvalidInput):
                credentials = Credentials(*keys)
        source = ""
        if credentials is None and (command := plain_credential_process(self._environ)):
            if (found := await self._ask_program(command)).problem:
                return found
            credentials, source = found.credentials, _PROGRAM
        found = _Found()
        if not (self.settings and credentials):
            place = self._bucket, self._named_region
            found = await self._recall_or_ask(identity, place, self.settings is None, wants_keys=credentials is None)
        return replace(found, credentials=found.credentials or credentials, source=source or found.source)

    async def _recall_or_ask(
        self, identity: str, place: tuple[str, str | None], wants_settings: bool, wants_keys: bool
    ) -> _Found:
        """A refresh always asks. Only keys that expire are kept, and not a program's, which decides that itself."""
        question = *place, wants_settings, wants_keys
        cache = RoleCache(identity, self._env, msgspec.json.encode(question))
        if not (wants_keys and (self._held or self._expires_at < math.inf or self._were_rejected)):
            with suppress(msgspec.DecodeError):
                found = msgspec.json.decode(cache.read(), type=_Found)
                if not found.credentials or found.credentials.expires - self._unix_time() > _LEAST_RECALLED_LIFE_S:
                    return replace(found, source=_RECALLED)
        found = await self._ask_botocore(*question, self._were_rejected, identity)
        is_lasting = found.credentials and found.credentials.expires == math.inf
        if not (found.problem or is_lasting or found.source == _PROGRAM):
            cache.write(msgspec.json.encode(found))
        return found

    async def _ask_botocore(self, *question: object) -> _Found:
        """In a child, which takes its memory with it and can be stopped if it hangs."""
        script = os.path.join(os.path.dirname(__file__), "ask_botocore.py")
        question += (self._environ.get(NAMED_PROFILE),)
        try:
            if not (python := find_python()):
                return await self._ask_botocore_here(question)
            command = [python, "-P", script, msgspec.json.encode([*question, self._environ.get("PYTHONPATH")]).decode()]
            return msgspec.json.decode(await self._output_of(command, with_python_path(self._environ)), type=_Found)
        except (OSError, subprocess.SubprocessError, msgspec.DecodeError) as error:
            problem = f"the look-up of AWS credentials failed ({type(error).__name__}); try `aws configure list`"
            return _Found(problem=problem, is_transient=True)

    async def _ask_botocore_here(self, question: tuple[Any, ...]) -> _Found:
        """It reads the process's own variables, which must not give this database another identity."""

        def ask() -> object:
            from bucketlog.bucket.credentials.ask_botocore import look_up

            return look_up(*question)

        names = {name for name in (*os.environ, *self._environ) if name.startswith(("AWS_", "BOTO_", "HOME"))}
        if any(os.environ.get(name) != self._environ.get(name) for name in names):
            problem = "with no Python to start, they can be looked up only for the present AWS variables and profile"
            return _Found(problem=f"no AWS credentials: {problem}")
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            return msgspec.convert(await self._env.offload(lambda: contextvars.Context().run(ask)), _Found)

    async def _ask_program(self, command: str) -> _Found:
        """Nothing that it prints is quoted, since that may hold a secret."""
        try:
            run = take_early_run(words := shlex.split(command))
            output = await (self._finish(run) if run else self._output_of(words, self._environ, subprocess.DEVNULL))
            return _Found(msgspec.json.decode(output, type=_ProgramKeys).credentials())
        except (OSError, subprocess.SubprocessError, ValueError, OverflowError) as error:
            problem = "no AWS credentials: the custom-process provider failed; `aws sts get-caller-identity` shows why"
            return _Found(problem=problem, is_transient=isinstance(error, subprocess.SubprocessError), source=_PROGRAM)

    async def _finish(self, run: EarlyRun) -> bytes:
        try:
            for _ in range(round(LOOKUP_TIMEOUT_S / _READ_STEP_S)):
                if await self._env.offload(lambda: run.wait(_READ_STEP_S)):
                    break
        finally:
            run.kill()
        if run.exit_code != 0:
            raise subprocess.SubprocessError
        return run.output

    async def _output_of(self, command: list[str], environ: Mapping[str, str], stderr: int | None = None) -> bytes:
        stdin = None if os.isatty(0) else subprocess.DEVNULL  # a source may ask for a code, but not eat piped records
        child = contextvars.Context().run(  # an empty one, so that it is handed none of the caller's leases
            lambda: subprocess.Popen(command, env=environ, stdin=stdin, stdout=subprocess.PIPE, stderr=stderr)
        )
        is_wanted = True

        def read() -> bytes:
            """Reads its output in steps, since what a killed script has started may keep the pipe open."""
            for _ in range(round(LOOKUP_TIMEOUT_S / _READ_STEP_S)):
                with suppress(subprocess.TimeoutExpired):
                    return child.communicate(timeout=_READ_STEP_S)[0] if is_wanted else b""
            raise subprocess.TimeoutExpired(command[0], LOOKUP_TIMEOUT_S)

        with child:
            try:
                output = await self._env.offload(read)
            finally:
                is_wanted = False
                child.kill()
        if child.returncode:
            raise subprocess.CalledProcessError(child.returncode, command[0])
        return output


def _from_variables(environ: Mapping[str, str]) -> Credentials | None:
    key_id = environ.get("AWS_ACCESS_KEY_ID", "").strip()
    secret = environ.get("AWS_SECRET_ACCESS_KEY", "").strip()
    if bool(key_id) != bool(secret):
        raise InvalidInput("Only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set. Set both, or neither.")
    token = environ.get("AWS_SESSION_TOKEN") or environ.get("AWS_SECURITY_TOKEN", "")
    return Credentials(key_id, secret, token.strip()) if key_id else None
