"""A program that prints botocore's endpoint and keys, as JSON. `credentials.py` runs it, and says which it needs."""

import json
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import botocore.session
from botocore import exceptions
from botocore.credentials import RefreshableCredentials
from botocore.utils import JSONFileCache

_NONE_FOUND = (
    "no AWS credentials found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or run `aws sso login`"
)
_TRANSIENT = (exceptions.ConnectionError, exceptions.HTTPClientError, exceptions.CredentialRetrievalError)
# STS sends these with HTTP 400.
_TRANSIENT_CODES = "Throttling", "ThrottlingException", "RequestLimitExceeded", "IDPCommunicationError"
_CACHED_PROVIDERS = "assume-role", "assume-role-with-web-identity", "sso"
_CACHE_FOLDER = os.path.expanduser("~/.aws/cli/cache")
_METADATA_TRIES = 3
_STAMP = "BucketlogIdentity"


class _Cache(JSONFileCache):  # type: ignore[misc]
    """The AWS CLI's own, whose files only the user can read. One MFA code then serves both programs.

    It names a file for the role, whoever assumed that. So each is stamped, and without MFA only its like may use it.
    """

    def __init__(self, identity: str, is_trusted: Callable[[object], bool]) -> None:
        super().__init__(_CACHE_FOLDER)
        self._identity, self._is_trusted = identity, is_trusted

    def __contains__(self, key: str) -> bool:
        with suppress(KeyError):  # also for a file that is half written
            return bool(entry := self[key]) and self._is_trusted(entry.get(_STAMP))
        return False

    def __setitem__(self, key: str, value: dict[str, object]) -> None:
        with suppress(OSError):  # a container often has ~/.aws read-only
            super().__setitem__(key, value | {_STAMP: self._identity})


class _Intercepted(BaseException):
    """Carries a request out of botocore, unsent."""


def look_up(
    bucket: str,
    region: str | None,
    wants_settings: bool,
    wants_keys: bool,
    were_rejected: bool,
    identity: str,
    profile: str | None,
) -> object:
    found: dict[str, object] = {}
    session = botocore.session.Session(profile=profile)
    if os.environ.get("AWS_REGION"):  # the CLI reads this variable, but botocore does not
        session.set_config_variable("region", os.environ["AWS_REGION"])
    try:
        if wants_settings:
            found["route"] = _route(session, bucket, region)
    except Exception as error:
        return {"problem": _explain(error), "code": "BadSettings"}
    failed_refreshes = _noting_failed_refreshes(session)
    try:
        if wants_keys:
            found["runs_a_program"] = runs_a_program = _chain_has(session, "credential_process")
            found |= _keys(session, were_rejected, identity, runs_a_program)
        return found
    except Exception as error:
        found["source"] = error.kwargs["provider"] if isinstance(error, exceptions.CredentialRetrievalError) else ""
        cause = next(filter(_is_transient, failed_refreshes[-1:]), error)
        return found | {"problem": f"no AWS credentials: {_explain(cause)}", "is_transient": _is_transient(cause)}


def _noting_failed_refreshes(session: Any) -> list[Exception]:
    """Of an SSO token. botocore reports each as an expired login, whatever its cause."""
    failures: list[Exception] = []

    def note_reply(parsed: Any, **_: object) -> None:
        failures[:] = [exceptions.ClientError(parsed, "CreateToken")] if "Error" in parsed else []

    session.register("after-call.sso-oidc.CreateToken", note_reply)
    session.register("after-call-error.sso-oidc.CreateToken", lambda exception, **_: failures.append(exception))
    return failures


def _route(session: Any, bucket: str, region: str | None) -> tuple[str, str, str | None]:
    """Has botocore make a request, and reads the URL and the signing region off it."""

    def intercept(request: Any, **_: object) -> None:
        raise _Intercepted(request)

    region = region or session.get_config_variable("region") or "us-east-1"
    client = session.create_client("s3", region, aws_access_key_id="none", aws_secret_access_key="none")
    client.meta.events.register_first("before-send.s3", intercept)
    try:
        client.list_objects_v2(Bucket=bucket)
    except _Intercepted as intercepted:
        [request] = intercepted.args
    scope = request.headers.get("Authorization", b"").decode().split("/")
    ca_bundle = session.get_config_variable("ca_bundle") or os.environ.get("REQUESTS_CA_BUNDLE")
    return request.url.partition("?")[0], scope[2] if len(scope) > 4 else region, ca_bundle


def _keys(session: Any, were_rejected: bool, identity: str, runs_a_program: bool) -> dict[str, object]:
    def is_trusted(stamp: object) -> bool:
        """An MFA device is part of the file's name, and is one person's."""
        is_own = stamp == identity != "" and not runs_a_program
        return not were_rejected and (is_own or _chain_has(session, "mfa_serial"))

    tries = "metadata_service_num_attempts"
    if tries not in session.get_scoped_config() and f"AWS_{tries.upper()}" not in os.environ:
        session.set_config_variable(tries, _METADATA_TRIES)  # one miss would look like no credentials
    for name in _CACHED_PROVIDERS if os.path.isabs(_CACHE_FOLDER) else ():  # with no home, it would be made here
        session.get_component("credential_provider").get_provider(name).cache = _Cache(identity, is_trusted)
    found = session.get_credentials()
    if found is None:
        return {"problem": _NONE_FOUND}
    keys = found.get_frozen_credentials()
    credentials = {"key_id": keys.access_key, "secret": keys.secret_key, "token": keys.token or ""}
    if expiry := getattr(found, "_expiry_time", None):  # botocore has no public name for it
        credentials["expires"] = expiry.timestamp()
    return {"credentials": credentials, "source": "custom-process" if runs_a_program else found.method}


def _chain_has(session: Any, setting: str) -> bool:
    """Whether the profile has it, or one that it takes its keys from."""
    profile, others = session.get_scoped_config(), dict(session.full_config["profiles"])
    while profile and setting not in profile:
        profile = others.pop(profile.get("source_profile"), None)
    return bool(profile)


def _explain(error: Exception) -> str:
    if isinstance(error, exceptions.CredentialRetrievalError):
        # Its text quotes the provider's output, which may hold a secret.
        return f"the {error.kwargs['provider']} provider failed; `aws sts get-caller-identity` shows why"
    if isinstance(error, EOFError):
        return "the profile needs an MFA code, and there is no terminal; run one command at a terminal first"
    if isinstance(error, exceptions.ProxyConnectionError) or type(error) is exceptions.HTTPClientError:
        # Its text quotes the proxy's address, whose password is masked only if that parses.
        return "a request for keys could not be sent; check HTTP_PROXY and HTTPS_PROXY, and escape any password in them"
    if isinstance(error, exceptions.BotoCoreError | exceptions.ClientError):
        return str(error)
    return f"a setting or the answer of a source is unusable ({type(error).__name__})"


def _is_transient(error: Exception) -> bool:
    if isinstance(error, exceptions.ClientError):
        status, code = error.response["ResponseMetadata"]["HTTPStatusCode"], error.response.get("Error", {}).get("Code")
        return status >= 500 or status in (408, 429) or code in _TRANSIENT_CODES
    return isinstance(error, _TRANSIENT)


def _main(*question: Any, python_path: str | None) -> None:
    """It changes what the whole process shares, which `look_up` must leave alone."""
    del os.environ["PYTHONPATH"]  # it was set for this program, and a `credential_process` is to have the user's
    if python_path is not None:
        os.environ["PYTHONPATH"] = python_path
    # Only the bucket can say that keys have expired, since this machine's clock may be wrong.
    RefreshableCredentials._is_expired = lambda _: False  # botocore has no setting for it
    print(json.dumps(look_up(*question)))


if __name__ == "__main__":
    *question, python_path = json.loads(sys.argv[1])
    _main(*question, python_path=python_path)
