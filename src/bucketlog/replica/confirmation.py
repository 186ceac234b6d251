"""Decides when a round that `head` has shown is *confirmed*: only then are its writes called saved.

Each round says whether its store waits for spares, so every process holds it to the same rule. If not, `head` is
enough. If so, it also takes three facts:

1. **The round owns its spare.** That is named for the round before, so only one successor can have it. This shows up a
   server that accepts two swaps of one version, as MinIO does if `head` is deleted between them.
2. **The store is still there.** Such a swap also succeeds once the whole prefix, with the rival's spare, is deleted.
3. **No recovery can have missed the spare.** A recovery lists well over `PROMPT_SPARE_S` after it has read `head`. So
   either the spare was stored within that time of sending a request that showed the round in `head`, or a read of
   `head` that is sent afterwards must still descend from the round.

With the first two it is *secured*, and may be built on. So a round that has a successor is confirmed: its spare was
stored while `head` could still be swapped.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from functools import partial
from typing import TypeVar

from bucketlog.bucket.client import Action, BucketClient, logger
from bucketlog.bucket.interface import Fetched, Hint, Stored, Unknown
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HEADER_ROOM, Head, HeadBytes
from bucketlog.protocol.places import is_end_mark, stop_notice
from bucketlog.replica.replica import Replica
from bucketlog.stored_log.end_marks import PROMPT_SPARE_S, overtaken_notice, settle_recovery
from bucketlog.stored_log.late_uploads import spare_unsealed, take_back_if_erased
from bucketlog.stored_log.spares import is_emptied, is_spare_listed, parent_lineage, read_rival
from bucketlog.tasks import stop

T = TypeVar("T")

_MAKERS_TIME_S, _LOOK_GAP_S = 0.1, 0.03  # in which a new round's maker will probably store its spare
_START_BYTES = 64  # of a segment, which reach past its first frame's chain


class Unconfirmed(Unavailable):
    """The bucket did not answer. Writes that have time left may try again."""


class Confirmer:
    def __init__(self, client: BucketClient, replica: Replica, whole_head: Callable[[], Awaitable[Head]]) -> None:
        self._client = client
        self._replica = replica
        self._whole_head = whole_head
        self._secured = self._confirmed = b""  # the chains of the last rounds that were

    def must_wait_for(self, frame: Frame) -> bool:
        return frame.waits_for_spare and frame.chain != self._confirmed and frame.round >= self._replica.known.round

    async def confirm(self, frame: Frame, lineage_before: bytes) -> None:
        """For a round of the log that this process has seen."""
        if self.must_wait_for(frame):
            known = self._replica.known
            await self._confirm(frame, lineage_before, known.etag, known.confirmed, is_own=False)

    async def confirm_last(self, head: Head) -> None:
        if head.frames:
            await self.confirm(head.frames[-1], parent_lineage(head, head.frames[-1]))

    async def confirm_swap(self, head: Head, etag: str, sent: Moment) -> None:
        """For a swap that has just succeeded."""
        if (frame := head.frames[-1]).waits_for_spare:
            await self._confirm(frame, parent_lineage(head, frame), etag, sent, is_own=True)

    async def before_swap(self, head: Head) -> None:
        """Whoever made its last round may have died before securing it."""
        if not (head.frames and (frame := head.frames[-1]).waits_for_spare):
            return
        if self.must_wait_for(frame):
            async with AsyncExitStack() as checks:
                await self._secure(frame, parent_lineage(head, frame), self._replica.known.etag, False, checks)
        if not frame.follows_spares and len(head.unsealed()) > 1:  # a recovery cannot pass a gap
            await _answered(spare_unsealed(self._client, head))

    async def _confirm(self, frame: Frame, lineage_before: bytes, etag: str, shown: Moment, is_own: bool) -> None:
        async with AsyncExitStack() as checks:
            await self._secure(frame, lineage_before, etag, is_own, checks)
            if self._client.env.age_s(shown) > PROMPT_SPARE_S and not await _answered(self._is_still_in_log(frame)):
                raise Unavailable(
                    f"The store may have been recovered without round {frame.round}, whose spare came late"
                )
        self._confirmed = frame.chain

    async def _secure(
        self, frame: Frame, lineage_before: bytes, etag: str, is_own: bool, checks: AsyncExitStack
    ) -> None:
        """A spare that it stores is checked for an erasure while the caller goes on, and `checks` waits for that."""
        if frame.chain == self._secured:
            return
        if frame.is_reset and not is_own:
            await self._settle_recovery(frame)
        client, key = self._client, names.spare(lineage_before, frame.round, frame.previous)
        anchor = asyncio.create_task(client.get_start(names.ANCHOR, _START_BYTES))
        try:
            if notice := await _answered(self._claim_spare(key, frame, is_own, checks)):
                await self._stop_store(frame, etag, is_own, notice)
                raise Unavailable(
                    f"The server has accepted two writes of round {frame.round}, as it may if `head` was deleted or "
                    "put back, so `head` may lack saved writes",
                    advice="Run `bucketlog recover`, which finds them.",
                )
            if isinstance(await anchor, Unknown) and await _answered(self._is_emptied()):
                raise Unavailable(
                    f"The objects of {client.bucket.url} have been deleted, all but `head`",
                    advice="To bring the store back, run `bucketlog recover`.",
                )
        finally:
            await stop(anchor)
        self._secured = frame.chain

    async def _settle_recovery(self, frame: Frame) -> None:
        """Before its round has a spare, which would tell a later recovery that the store went on from it."""
        etag = (known := self._replica.known).etag
        head = known.head or await _answered(self._current_head())
        if not await _answered(settle_recovery(self._client, head)):
            with suppress(Unavailable):  # the next writer tries again
                await self._client.swap(names.HEAD, overtaken_notice(frame.round), etag)
            raise Unavailable(
                "The store took a write while it was being recovered, and `head` lacks it",
                advice="Run `bucketlog recover`, which finds it.",
            )

    async def _claim_spare(self, key: str, frame: Frame, is_absent: bool, checks: AsyncExitStack) -> bytes | None:
        """None once it is the round's. Otherwise, what `head` should be instead."""
        client, spares, store_id = self._client, self._replica.spares, self._replica.store_id
        makers_until = self._replica.known.advanced_at + _MAKERS_TIME_S

        async def attempt() -> bool | Unknown:
            """False if the spare seems to be another round's."""
            nonlocal is_absent
            if not is_absent:
                if not isinstance(found := await client.get_start(key, _START_BYTES), Unknown):
                    return frame.chain in found.body
                if found.is_timeout:
                    spares.note_outage()
                    return found
                if not found.may_be_missing and await is_spare_listed(client, key, store_id, frame):
                    return True
                if found.may_be_missing and client.env.now() < makers_until:  # or a whole crowd would store it
                    await asyncio.sleep(_LOOK_GAP_S)
                    return await attempt()
            if isinstance(stored := await spares.put(key, [frame]), Stored):
                check = asyncio.create_task(take_back_if_erased(client, key, [frame]))
                checks.push_async_callback(stop, check)
                checks.push_async_exit(partial(_wait_unless_cancelled, check))
                return True
            was_guessed, is_absent = is_absent, False
            return await attempt() if was_guessed and stored.hint is Hint.RACED else stored

        is_ours = await client.until_answered(Action.WRITE, f"store {key}", attempt, longest_pause_s=1.0)
        found = b"" if is_ours else await read_rival(client, key, store_id, frame)
        if not found or is_end_mark(found):
            return found or None
        return stop_notice(frame.round, f"({frame.chain.hex()}) had a rival")

    async def _stop_store(self, frame: Frame, etag: str, is_own: bool, notice: bytes) -> None:
        """Readers would take that `head` for the log."""
        client = self._client
        logger.warning("the server accepted two writes of round %d: run `bucketlog recover`", frame.round)
        with suppress(Unavailable):  # the next writer tries again
            if not is_own:  # an older release may have reported that round
                key = names.new_object("heads", frame.position(self._replica.store_id), client.env.random)
                found = await client.until_answered(Action.READ, "read head", lambda: client.get(names.HEAD))
                if found.etag != etag:
                    return
                await client.create(key, found.body)
            await client.swap(names.HEAD, notice, etag)

    async def _is_emptied(self) -> bool:
        return await is_emptied(self._client, self._replica.known.head or await self._current_head())

    async def _is_still_in_log(self, frame: Frame) -> bool:
        if any(later.follows(frame) for later in self._replica.latest):
            return True
        if isinstance(reply := await self._client.get_start(names.HEAD, HEADER_ROOM), Fetched):
            with suppress(Corrupt):
                if HeadBytes(reply.body).header.position.chain == frame.chain:
                    return True
        head = await self._current_head()
        return await self._replica.catch_up.is_proven_prefix(frame.position(self._replica.store_id), head)

    async def _current_head(self) -> Head:
        """Wherever the store has moved to."""
        try:
            async with self._client.env.timeout(self._client.patience_s, unless=self._client.headway().was_made):
                return await self._whole_head()
        except TimeoutError:
            raise self._client.unavailable("read head") from None


async def _answered(work: Awaitable[T]) -> T:
    try:
        return await work
    except Unavailable as error:
        raise Unconfirmed(error.problem, advice=error.advice) from error


async def _wait_unless_cancelled(task: Awaitable[object], _: object, error: BaseException | None, __: object) -> None:
    if not isinstance(error, asyncio.CancelledError):
        await task
