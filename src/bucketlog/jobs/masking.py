"""Replaces the values of secret variables in a job's output, wherever the stream happens to be cut."""

import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Final

MASK: Final = b"***"
_SECRET_NAME: Final = re.compile(r"SECRET|TOKEN|PASSW|PASSPHRASE|CREDENTIAL|PRIVATE|APIKEY|(^|_)(KEY|PASS)(_|$)", re.I)
_LEAST_GUESSED_BYTES: Final = 6  # or a setting such as USE_TOKEN=1 would mask every 1


def secrets_in(variables: Mapping[str, str], names: Collection[str]) -> set[bytes]:
    """The values of those names and of any that suggests a secret. Tools may indent each line of a long one."""
    found = set()
    for name, text in variables.items():
        if name in names or _SECRET_NAME.search(name):
            value = os.fsencode(text)
            parts = [value.strip(), *map(bytes.strip, value.splitlines())]
            found |= {part for part in parts if len(part) >= _LEAST_GUESSED_BYTES}
            found |= {parts[0]} if name in names and parts[0] else set()
    return found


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
