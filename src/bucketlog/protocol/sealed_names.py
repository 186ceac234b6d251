"""A small post is also sealed into its own name, so that a listing is enough to read it.

Names reach access logs, which outlive any erasure. So they are encrypted, under a key that is only in `head`, and
that goes with the combiner's role or at the next collection. A name that cannot be opened costs only a GET of the post.
"""

import base64
from contextlib import suppress
from typing import Final

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bucketlog.protocol import names

_SEGMENT: Final = 240  # some servers make a file or a folder of each part of a name, and allow 255 bytes


class Seal:
    def __init__(self, key: bytes) -> None:
        self._cipher = AESGCM(key)

    def name(self, stem: str, payload: bytes) -> str:
        sealed = self._cipher.encrypt(_nonce(stem), payload, stem.encode())
        text = f"{stem}.{base64.urlsafe_b64encode(sealed).decode().rstrip('=')}"
        return "/".join([text[at : at + _SEGMENT] for at in range(0, len(text), _SEGMENT)])

    def open(self, name: str) -> bytes | None:
        stem, text = name[: names.POST_STEM], name[names.POST_STEM + 1 :].replace("/", "")
        with suppress(InvalidTag, ValueError):
            return self._cipher.decrypt(_nonce(stem), base64.urlsafe_b64decode(text + "=="), stem.encode())
        return None


def _nonce(stem: str) -> bytes:
    """The random half of its first id, and the random end of the stem."""
    return bytes.fromhex(stem[-25:-9] + stem[-8:])
