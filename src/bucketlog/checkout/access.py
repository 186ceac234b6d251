"""Whether a checkout's credentials may write, and whether the server that it reaches enforces their conditions."""

import asyncio
import os
from contextlib import suppress
from functools import partial
from pathlib import Path

from bucketlog.bucket.client import Action, BucketClient, Deadline
from bucketlog.bucket.interface import CREATE, Hint, Stored, Unknown
from bucketlog.errors import JoinRefused, Unavailable
from bucketlog.local.disk import disk_errors
from bucketlog.protocol import names
from bucketlog.tasks import run_all

_NO_ETAG = f'"{"0" * 32}"'
_BRIEF_S = 2.0


class _Denied(Unavailable):
    """Again and again, as for credentials that may only read."""


class WriteAccess:
    """Spares a read-only checkout from sending writes. Once one is sent, even a 403 leaves its outcome unknown.

    `init` gave the bucket a full test, but this checkout may reach it through a different server. A denial leaves
    that server untested, so a checkout that has been denied sends no write until it passes.
    """

    def __init__(self, folder: Path, client: BucketClient) -> None:
        self._note = folder / "write-denied"
        self._client = client

    @property
    def is_doubted(self) -> bool:
        return os.access(self._note, os.F_OK)

    def doubt(self) -> None:
        with disk_errors(self._note):
            self._note.touch()

    async def is_granted(self) -> bool:
        """Like `require`, but a denial is an answer."""
        try:
            await self.require()
        except _Denied:
            return False
        return True

    async def is_granted_soon(self) -> bool:
        """Like `require`, for a caller that can leave the test to the next write."""
        try:
            await self.require(min(self._client.patience_s, _BRIEF_S))
        except Unavailable:
            return False
        return True

    async def require(self, patience_s: float | None = None) -> None:
        """Tests with an object that nothing depends on. Raises `Unavailable` unless the server passes or fails."""
        is_refused = partial(self._is_refused, patience_s=patience_s or self._client.patience_s)
        first_tries = [asyncio.create_task(is_refused(each, may_be_absent=True)) for each in (CREATE, _NO_ETAG)]
        await run_all(first_tries)
        # While the object is absent, one lands fairly and the other proves nothing.
        refuses_create = first_tries[0].result() or await is_refused(CREATE)
        if not (refuses_create and (first_tries[1].result() or await is_refused(_NO_ETAG))):
            with suppress(OSError):
                self._note.touch()
            raise JoinRefused(
                f"The server for {self._client.bucket.url} ignores conditional writes, so writers would overwrite one "
                "another. Nothing was joined or written. Use S3, or a server that enforces If-Match and If-None-Match."
            )
        with suppress(OSError):
            self._note.unlink()

    async def _is_refused(self, replaces: str, patience_s: float, may_be_absent: bool = False) -> bool:
        def is_answer(failure: Unknown) -> bool:
            return failure.status == 412 or (may_be_absent and replaces != CREATE and failure.hint is Hint.MISSING)

        client = self._client
        reply = await client.ask(
            Action.PROBE,
            lambda wait_s: client.bucket.put(names.SPOT_CHECK, b"probe", replaces=replaces, timeout_s=wait_s),
            Deadline(client.env, patience_s),
            accept=is_answer,
            what="test conditional writes",
        )
        if isinstance(reply, Stored) or is_answer(reply):
            return not isinstance(reply, Stored) and reply.status == 412
        error = client.nothing_written(f"write to {client.bucket.url}")
        raise _Denied(error.problem, advice=error.advice) if reply.hint is Hint.DENIED else error
