"""Replaces the values of secret variables in what a job prints or says, wherever the stream happens to be cut."""

import html
import json
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import lru_cache, partial
from typing import Final
from urllib.parse import quote, quote_plus, unquote

import msgspec
from xxhash import xxh3_64_intdigest

MASK: Final = b"***"
_SECRET_NAME: Final = re.compile(
    r"SECRET|TOKEN|PASSW|PASSPHRASE|CREDENTIAL|PRIVATE|APIKEY|(^|_)(KEY|PASS)(_|$)|_PWD$", re.I
)
_SECRET_SETTING: Final = re.compile(r"(?i:^(pwd|sig|auth)$)|Key$")  # besides those
_LEAST_GUESSED_BYTES: Final = 6  # or a setting such as USE_TOKEN=1 would mask every 1
_LEAST_TOKEN_AS_USER: Final = 16  # as in https://TOKEN@host
_LEAST_FRAGMENT_BYTES: Final = 8
_USER_IN_URL: Final = re.compile(r"://([^\s/:]*)(?::((?:(?!://)\S)*))?@")
_PASSWORDS_BEFORE_HOSTS: Final = [
    re.compile(r"^[^\s:/]*:(\S{1,999})@(?:\w+\(|/)"),  # of Go's MySQL driver
    re.compile(r"jdbc:oracle:\w+:[^\s/@]+/(\S{1,999})@"),
    re.compile(r"^\w+/(\S{1,999})@//"),  # of Oracle's own tools
]
_SETTING: Final = re.compile(r"""(?<![\w-])([\w-]+)(?:[ \t]*=[ \t]*|["']\s*:\s*)""")
# Nothing says which kind of string it is, so a value is read as JSON, a URL, libpq, ADO.NET and ODBC each would.
_VALUES: Final = [
    re.compile(pattern)
    for pattern in (
        r'"((?:[^"\\]|\\.)*)"',
        r'"((?:[^"]|"")*)"',
        r"'((?:[^'\\]|\\.)*)'",
        r"'((?:[^']|'')*)'",
        r"\{((?:[^}]|}})*)}",
        r"\{\w+}(\S{1,999})",  # after the name of its encoding
        r"""([^\s;&"']{1,999})""",
        r"""(?!["'])(\S{1,999})""",
        r"""(?!["'])([^;\n]{1,999})""",
    )
]


def secrets_in(variables: Mapping[str, str], names: Collection[str]) -> set[bytes]:
    """The values of those names and of any that suggests a secret, and the passwords inside any value.

    Tools may indent each line of a long one.
    """
    found = set()
    for name, text in variables.items():
        parts = list(_passwords_in(text))
        if name in names or _SECRET_NAME.search(name):
            parts += text, *text.splitlines()
        found |= {value for part in parts if len(value := os.fsencode(part.strip())) >= _LEAST_GUESSED_BYTES}
        found |= {os.fsencode(text.strip())} if name in names and text.strip() else set()
    return found


def _passwords_in(text: str) -> list[str]:
    """In URLs, connection strings and JSON."""
    found = []
    for user, password in _USER_IN_URL.findall(text):
        if 0 < len(password) < _LEAST_GUESSED_BYTES:
            found.append(f"//{user}:{password}@")
        found += password, user if len(user) >= _LEAST_TOKEN_AS_USER else ""
    found += (password for pattern in _PASSWORDS_BEFORE_HOSTS for password in pattern.findall(text))
    for setting in _SETTING.finditer(text):
        if _SECRET_NAME.search(setting[1]) or _SECRET_SETTING.search(setting[1]):
            found += _values_at(text, setting.end())
    return found + list(map(unquote, found))


def _values_at(text: str, start: int) -> Iterator[str]:
    for value in (found[1] for pattern in _VALUES if (found := pattern.match(text, start))):
        yield from value.split("\\n")
        yield re.sub(r"""(["'}])\1""", r"\1", value)
        yield re.sub(r"\\(['\\])", r"\1", value)
        with suppress(ValueError):
            yield msgspec.json.decode(f'"{value}"', type=str)


def _backslashed(characters: str, text: str) -> str:
    return re.sub(f"([{characters}])", r"\\\1", text)


def _as_go_json(text: str) -> str:
    return re.sub("[<>&]", lambda found: f"\\u{ord(found[0]):04x}", json.dumps(text, ensure_ascii=False)[1:-1])


def _as_shell_bytes(text: str) -> str:
    """Inside $'...', in a locale without UTF-8."""
    return "".join(_backslashed(r"'\\", chr(byte)) if byte < 128 else f"\\{byte:o}" for byte in os.fsencode(text))


# Text that has been escaped is often quoted again, in one of these ways.
_QUOTINGS: Final[list[Callable[[str], str]]] = [
    str,
    lambda text: json.dumps(text)[1:-1],
    lambda text: json.dumps(text, ensure_ascii=False)[1:-1],
    lambda text: repr(text + "'\"")[1:-4],  # Python's, between single quotes
    lambda text: repr(text + "'\"")[1:-4].replace("\\'", "'"),  # and between double ones
    lambda text: text.replace("'", "'\\''"),  # a shell's trace
]
_ESCAPINGS: Final[list[Callable[[str], str]]] = [
    *_QUOTINGS,
    _as_go_json,
    lambda text: json.dumps(text)[1:-1].replace("/", "\\/"),  # PHP's
    lambda text: repr(os.fsencode(text) + b"'\"")[2:-4],
    lambda text: repr(os.fsencode(text) + b"'\"")[2:-4].replace("\\'", "'"),
    _as_shell_bytes,
    lambda text: text.replace("'", "'\"'\"'"),  # `shlex.quote`
    partial(_backslashed, r'"$`\\'),  # `export`
    partial(_backslashed, r""" !"$&'()*,;<>?\[\\\]^`{|}"""),  # `printf %q`
    lambda text: text.replace("'", "''"),  # SQL and YAML
    lambda text: text.replace('"', '""'),  # CSV
    html.escape,
    partial(html.escape, quote=False),
    lambda text: quote_plus(os.fsencode(text)),
    lambda text: quote(os.fsencode(text)),
    lambda text: quote(os.fsencode(text), safe=""),
    lambda text: quote(os.fsencode(text), safe="!'()*"),  # JavaScript's
]


def _spellings(secret: bytes) -> frozenset[bytes]:
    """Itself, and what shells, tracebacks, JSON, URLs and markup make of it."""
    escaped = {escape(os.fsdecode(secret)) for escape in _ESCAPINGS}
    return frozenset(os.fsencode(requote(text)) for text in escaped for requote in _QUOTINGS)


@lru_cache(maxsize=16)  # each attempt asks, and the variables seldom change
def _all_spellings(variables: tuple[tuple[str, str], ...], names: tuple[str, ...]) -> frozenset[bytes]:
    return frozenset(each for secret in secrets_in(dict(variables), names) for each in _spellings(secret))


class Secrets:
    """What one attempt must not give away."""

    def __init__(self, variables: Mapping[str, str], names: Collection[str]) -> None:
        self._spellings = _all_spellings(tuple(variables.items()), tuple(names))

    @property
    def fingerprint(self) -> int:
        """Shows another process whether it knows the same secrets. It is too short to give one away."""
        return xxh3_64_intdigest(b"\0".join(sorted(self._spellings))) & 0xFFFF

    def masker(self) -> "Masker":
        return Masker(self._spellings)

    def masked(self, text: str) -> str:
        return _masked(text.encode(errors="replace"), self._spellings)

    def masked_in_part(self, message: str) -> str:
        """Masks fragments of secrets too, for a message that quotes the job and may have cut one short."""
        data, size = message.encode(errors="replace"), _LEAST_FRAGMENT_BYTES
        fragments = {each[at : at + size] for each in self._spellings for at in range(len(each) - size + 1)}
        return _masked(data, self._spellings | {fragment for fragment in fragments if fragment in data})


def _masked(data: bytes, secrets: Iterable[bytes]) -> str:
    return Masker(secrets).feed(data, is_last=True).decode(errors="replace")


class Masker:
    """Holds back only an ending that could be the start of a secret. Secrets that touch become one mask."""

    def __init__(self, secrets: Iterable[bytes]) -> None:
        self._secrets = list(secrets)
        self._held = b""
        self._masked_to = -1  # how much of `_held` the last mask stands for, or -1 if other text has followed it

    def feed(self, data: bytes, *, is_last: bool = False) -> bytes:
        """The next part of the masked stream."""
        data, masked_to, parts = self._held + data, self._masked_to, list[bytes]()
        cut = len(data) if is_last else min((_unfinished_at(data, each) for each in self._secrets), default=len(data))
        for start, end in sorted(span for secret in self._secrets for span in _spans(data, secret)):
            if start >= cut:
                break
            if start > masked_to:
                parts += data[max(masked_to, 0) : start], MASK
            masked_to = max(masked_to, end)
        parts.append(data[max(masked_to, 0) : cut])
        self._held, self._masked_to = data[cut:], max(masked_to - cut, -1)
        return b"".join(parts)


def _spans(data: bytes, secret: bytes) -> Iterator[tuple[int, int]]:
    at = -1
    while (at := data.find(secret, at + 1)) >= 0:
        yield at, at + len(secret)


def _unfinished_at(data: bytes, secret: bytes) -> int:
    at = max(len(data) - len(secret), -1)
    while (at := data.find(secret[:1], at + 1)) >= 0:
        if secret.startswith(data[at:]):
            return at
    return len(data)
