"""Spares a read-only checkout from sending writes. Once one is sent, even a 403 leaves its outcome unknown."""

import os
from contextlib import suppress
from pathlib import Path

from bucketlog.bucket.client import Action, BucketClient, Deadline
from bucketlog.bucket.interface import CREATE, Hint, Stored
from bucketlog.protocol import names


class WriteAccess:
    """Only a checkout that has been denied before pays for a test, and a test that passes ends that."""

    def __init__(self, folder: Path, client: BucketClient) -> None:
        self._note = folder / "write-denied"
        self._client = client

    @property
    def is_doubted(self) -> bool:
        return os.access(self._note, os.F_OK)

    def doubt(self) -> None:
        with suppress(OSError):
            self._note.touch()

    async def require(self) -> None:
        """Tests with an object that nothing depends on. Raises `Unavailable` if that is denied again and again."""
        client = self._client
        reply = await client.ask(
            Action.PROBE,
            lambda wait_s: client.bucket.put(names.SPOT_CHECK, b"probe", replaces=CREATE, timeout_s=wait_s),
            Deadline(client.env, client.patience_s),
            accept=lambda failure: failure.hint is not Hint.DENIED,
        )
        if isinstance(reply, Stored) or reply.hint is Hint.RACED:
            with suppress(OSError):
                self._note.unlink()
        elif reply.hint is Hint.DENIED:
            raise client.nothing_written(f"write to {client.bucket.url}")
