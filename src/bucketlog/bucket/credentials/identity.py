"""Digests of all that decides whose keys a process gets, so that keys are shared only with one that would get them."""

import hashlib
import os
import stat
import sys
from collections.abc import Iterator, Mapping
from contextlib import suppress

from bucketlog.bucket.settings import FILES, NAMED_PROFILE, aws_path, read_file
from bucketlog.errors import InvalidInput

_LOGIN_FILES = (
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
    "AWS_CREDENTIAL_FILE",
    "BOTO_CONFIG",
)


def settings_digest(environ: Mapping[str, str], cwd: str, *more: object) -> str:
    """Two processes of one user for which this is the same would reach the same server, and ask the same for keys."""
    files = []
    for name in FILES:
        if os.path.isfile(path := os.path.join(cwd, aws_path(environ, name))):
            with suppress(OSError), open(path, "rb") as file:
                files.append((name, file.read()))
    variables = sorted((name, environ[name]) for name in filter(_counts, environ))
    has_relative_path = any(name.endswith(("_FILE", "_BUNDLE")) and value[:1] != "/" for name, value in variables)
    place = cwd if has_relative_path else ""
    return hashlib.sha256(ascii((variables, files, place, more)).encode()).hexdigest()


def identity_digest(environ: Mapping[str, str]) -> str:
    """A digest of this process's settings, and of the tokens that it would show now. Empty if it cannot tell."""
    try:
        network = sys.platform == "linux" and os.readlink("/proc/self/ns/net")  # another may lack the metadata service
        return settings_digest(environ, os.getcwd(), network, [*map(_version_of, _logins(environ))])
    except (OSError, InvalidInput):
        return ""


def _counts(name: str) -> bool:
    is_named = name in ("HOME", "REQUESTS_CA_BUNDLE", NAMED_PROFILE) or name.lower().endswith("_proxy")
    return is_named or name.startswith(("AWS_", "BOTO_", "SSL_CERT_"))


def _logins(environ: Mapping[str, str]) -> Iterator[str]:
    yield from (environ[name] for name in _LOGIN_FILES if environ.get(name))
    yield from (os.path.expanduser(f"{environ.get('HOME') or '~'}/.boto"), "/etc/boto.cfg")
    for name in FILES:
        yield from filter(None, (it.get("web_identity_token_file") for it in read_file(environ, name).values()))
    console_logins = environ.get("AWS_LOGIN_CACHE_DIRECTORY") or aws_path(environ, "login/cache")
    for folder in aws_path(environ, "sso/cache"), console_logins:
        with suppress(FileNotFoundError, NotADirectoryError):
            yield from (os.path.join(folder, name) for name in sorted(os.listdir(folder)))


def _version_of(path: str) -> object:
    """With its date, or a token that was swapped during a look-up and then put back would pass for the one shown."""
    try:
        found = os.stat(path)
        if stat.S_ISREG(found.st_mode):
            with open(path, "rb") as file:
                return path, found.st_ctime_ns, file.read()
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return None
    if stat.S_ISFIFO(found.st_mode):
        raise OSError("reading it would take the token away")
    return None
