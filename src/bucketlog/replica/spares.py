"""Keeps a spare of each round outside `head`: a segment that no index names, and that a recovery finds by listing.

Here are the uploads. In a store that does not wait for its spares, nothing waits for one but the end of its process.
`confirmation.py` does the waiting for the others.
"""

import asyncio
import math
from collections.abc import Sequence

from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient, Retry
from bucketlog.bucket.interface import CREATE, Stored, Unknown
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import Position
from bucketlog.protocol.segments import encode_segment
from bucketlog.replica.exits import PARTING_WAIT_S, hold_exit_for, is_too_late_to_hold_exit
from bucketlog.stored_log.late_uploads import take_back_if_erased
from bucketlog.tasks import Signal, stop

_UPLOAD_TRIES = 1200  # an hour or more
_SLOWEST_BYTES_PER_S = 1000
_HURRIED_PAUSE_S = 0.5
_LOOK_S = 0.02


class Spares:
    def __init__(self, client: BucketClient, store_id: bytes) -> None:
        self._client = client
        self._store_id = store_id
        self._spared_through = 0
        self._put_took_s = 0.0
        self._unspared: Head | None = None
        self._upload: asyncio.Task[None] | None = None
        self._was_waited_for_in_vain = False  # since the last one was stored
        self._hurried, self._hurries_until = Signal(), -math.inf
        self._in_doubt: dict[bytes, Head] = {}  # by chain

    async def put(self, key: str, frames: list[Frame]) -> Stored | Unknown:
        """One try. If it is stored, `take_back_if_erased` must follow."""
        body = encode_segment(key, self._store_id, frames)[1]
        # A slow link may hide an upload's progress, so a try gets longer than the last took, if its size needs that.
        least_s = self._client.short_timeout_s(HEAD_TIMEOUT_S)
        timeout_s = max(least_s, min(3 * self._put_took_s, len(body) / _SLOWEST_BYTES_PER_S))
        began_at = self._client.env.now()
        reply = await self._client.bucket.put(key, body, replaces=CREATE, timeout_s=timeout_s)
        self._put_took_s = self._client.env.now() - began_at
        return reply

    def note_outage(self) -> None:
        """A long try would hold up every write once it was over."""
        self._put_took_s = min(self._put_took_s, HEAD_TIMEOUT_S)

    def note_made(self, head: Head) -> None:
        """Its spare is uploaded once the log shows the round, which it may before the swap has a reply."""
        if not head.frames[-1].waits_for_spare:
            self._in_doubt[head.position.chain] = head

    def note_seen(self, at: Position, frames: Sequence[Frame]) -> None:
        if self._in_doubt:
            for chain in (*(frame.chain for frame in frames), at.chain):
                if head := self._in_doubt.pop(chain, None):
                    self._upload_soon(head)
            self._in_doubt = {chain: head for chain, head in self._in_doubt.items() if head.position.round > at.round}

    async def wait_if_exit_will_not(self, round: int, left_s: float) -> None:
        """For the caller of a write that is decided, so that its time limit ends only the wait."""
        if not (upload := self._upload) or not is_too_late_to_hold_exit() or self._was_waited_for_in_vain:
            return
        self._hurry()
        give_up_at = min(self._hurries_until, self._client.env.now() + left_s)
        while not upload.done() and self._spared_through < round:  # later rounds may keep the task going
            if self._client.env.now() >= give_up_at:
                self._was_waited_for_in_vain = True
                return
            await asyncio.wait([upload], timeout=_LOOK_S)

    async def close(self) -> None:
        self._in_doubt.clear()
        self._hurry()
        try:
            if self._upload and not self._upload.done():
                await asyncio.wait([self._upload], timeout=PARTING_WAIT_S)
        finally:
            await stop(self._upload)

    def _hurry(self) -> None:
        self._hurries_until = self._client.env.now() + PARTING_WAIT_S
        self._hurried.notify()

    def _upload_soon(self, head: Head) -> None:
        self._unspared = head
        if self._upload is None or self._upload.done():
            self._upload = asyncio.create_task(self._upload_unspared())
        hold_exit_for(self._upload, self._hurry)

    async def _upload_unspared(self) -> None:
        """With the unsealed rounds of other processes, which may have been killed before they could."""
        retry = Retry(self._client.env)
        while (head := self._unspared) and retry.failures < _UPLOAD_TRIES:
            at, self._unspared = head.position, None
            after = max(self._spared_through, head.index.base.position.round)  # an erasure may be under way
            if frames := [frame for frame in head.unsealed() if frame.round > after]:
                reply = await self.put(key := names.spare(at.lineage, at.round, at.chain), frames)
                if isinstance(reply, Stored):
                    await take_back_if_erased(self._client, key, frames)
                if isinstance(reply, Unknown) and reply.status != 412:  # which means that an earlier try landed
                    self._unspared = self._unspared or head
                    longest_s = _HURRIED_PAUSE_S if self._client.env.now() < self._hurries_until else math.inf
                    await self._hurried.wait(min(longest_s, retry.next_pause_s()))
                else:
                    self._spared_through, self._was_waited_for_in_vain = at.round, False
                    retry.reset()
