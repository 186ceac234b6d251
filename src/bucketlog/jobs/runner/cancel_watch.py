"""Looks for a job's cancellation in the bucket's log, while its runner's disk keeps the local copy from following."""

import asyncio
from contextlib import aclosing, suppress
from typing import Final

from bucketlog.bucket.interface import Fetched
from bucketlog.checkout import Checkout
from bucketlog.errors import DiskError, Error
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.names import HEAD
from bucketlog.stored_log.rounds import read_attachments, read_rounds

_LOOK_S: Final = 2.0


class CancelWatch:
    """One runner's. It makes no request while the disk works."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._round = 0
        self._cancelled: dict[bytes, int] = {}  # the commits, by the keys of the jobs

    def was_cancelled(self, id: str, since: int) -> bool:
        return self._cancelled.get(keys.job_key(id), 0) > since

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_S)
            if isinstance(self._checkout.health.error, DiskError):
                with suppress(Error):  # the next look goes on from the same round
                    await self._read_log()
                self._checkout.changed.notify()

    async def _read_log(self) -> None:
        checkout, client = self._checkout, self._checkout.client
        if not isinstance(reply := await client.get(HEAD), Fetched):
            return
        head = HeadBytes(reply.body).whole()
        if checkout.position.round >= self._round:  # the copy shows all that was found before
            self._cancelled = {}
        after = max(self._round, checkout.position.round, head.index.first_round - 1)
        async with aclosing(read_rounds(client, head, after)) as batches:
            async for frames in batches:
                for frame in frames:
                    changes = frame.changes(await read_attachments(client, checkout.store_id, [frame]))
                    for key, value, commit in zip(changes.keys, changes.values, changes.versions, strict=True):
                        job = ledger.decode(value, ledger.JobRecord) if value and key.startswith(keys.JOB) else None
                        if job and job.state == "cancelled":
                            self._cancelled[key] = commit
                    self._round = frame.round
