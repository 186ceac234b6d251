"""Keeps a spare of each round outside `head`: a segment that no index names, and that a recovery finds by listing.

Some servers can accept two swaps of one version. MinIO does if `head` is deleted between them. There a round's spare
is named for the round before, so only one successor can have it, and it is *secured* before any write of that round is
reported or another round is built on it. On other servers nothing waits for a spare but the end of its process.
"""

import asyncio
import math
from collections.abc import Sequence
from contextlib import suppress

from bucketlog.bucket.checksums import is_etag_of
from bucketlog.bucket.client import Action, BucketClient, DamagedObject, Missing, Retry, logger
from bucketlog.bucket.interface import CREATE, Hint, Listed, Stored, Unknown
from bucketlog.errors import Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, unwrap
from bucketlog.protocol.frames import Frame, decode_frames
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import is_end_mark, stop_notice
from bucketlog.protocol.position import Position
from bucketlog.protocol.segments import encode_segment
from bucketlog.replica.exits import PARTING_WAIT_S, hold_exit_for, is_too_late_to_hold_exit
from bucketlog.replica.late_uploads import get_start, take_back_if_erased
from bucketlog.replica.reader import HEAD_TIMEOUT_S
from bucketlog.tasks import Signal, stop

_START_BYTES = 64  # of a segment, which reach past its first frame's chain
_UPLOAD_TRIES = 1200  # an hour or more
_SLOWEST_BYTES_PER_S = 1000
_HURRIED_PAUSE_S = 0.5
_LOOK_S = 0.02


class Unsecured(Unavailable):
    """The bucket did not answer for a spare. Writes that have time left may try again."""


class Spares:
    def __init__(self, client: BucketClient, store_id: bytes) -> None:
        self._client = client
        self._store_id = store_id
        self._secured = b""  # the chain of the last round that was
        self._spared_through = self._floor = 0
        self._put_took_s = 0.0
        self._unspared: Head | None = None
        self._upload: asyncio.Task[None] | None = None
        self._was_waited_for_in_vain = False  # since the last one was stored
        self._hurried, self._hurries_until = Signal(), -math.inf
        self._in_doubt: dict[bytes, Head] = {}  # by chain

    def note_sending(self, head: Head) -> None:
        """Its writes may be reported on the word of the log, which can show them before the swap has a reply."""
        if not self._client.bucket.may_swap_twice:
            self._in_doubt[head.position.chain] = head

    def note_seen(self, at: Position, frames: Sequence[Frame]) -> None:
        if self._in_doubt:
            for chain in (*(frame.chain for frame in frames), at.chain):
                if head := self._in_doubt.pop(chain, None):
                    self._upload_soon(head)
            self._in_doubt = {chain: head for chain, head in self._in_doubt.items() if head.position.round > at.round}

    async def after_swap(self, head: Head, etag: str) -> None:
        """Raises `Unavailable` unless the round may be reported."""
        if not self._client.bucket.may_swap_twice:
            return self._upload_soon(head)
        looking = asyncio.create_task(get_start(self._client, names.ANCHOR, _START_BYTES))
        try:
            await self._secure(head.frames[-1], _lineage_before(head, head.frames[-1]), etag, is_own=True)
            if isinstance(anchor := await looking, Unknown) and anchor.may_be_missing:
                await self._require_not_emptied(head)
        finally:
            await stop(looking)

    async def before_swap(self, head: Head, etag: str) -> None:
        """Whoever made its last round may have died before securing it."""
        if head.frames:
            await self.secure(head.frames[-1], _lineage_before(head, head.frames[-1]), etag)

    def is_needed_for(self, frame: Frame) -> bool:
        return self._client.bucket.may_swap_twice and frame.chain != self._secured

    async def secure(self, frame: Frame, lineage_before: bytes, etag: str) -> None:
        """For the last round of the `head` with that ETag. Raises `Unavailable` unless it is secured."""
        if self.is_needed_for(frame):
            await self._secure(frame, lineage_before, etag, is_own=False)

    async def wait_if_exit_will_not(self, round: int) -> None:
        """For the caller of a write that is decided, so that neither its time limit nor other writes are involved."""
        if not (upload := self._upload) or not is_too_late_to_hold_exit() or self._was_waited_for_in_vain:
            return
        self._hurry()
        give_up_at = self._hurries_until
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
            if head.index.floor != self._floor:  # the earlier ones are about to be collected
                self._spared_through, self._floor = 0, head.index.floor
            after = max(self._spared_through, head.index.snapshots[-1].position.round)  # an erasure may be under way
            if frames := [frame for frame in head.unsealed() if frame.round > after]:
                reply = await self._put(names.spare(at.lineage, at.round, at.chain), frames)
                if isinstance(reply, Unknown) and reply.status != 412:  # which means that an earlier try landed
                    self._unspared = self._unspared or head
                    longest_s = _HURRIED_PAUSE_S if self._client.env.now() < self._hurries_until else math.inf
                    await self._hurried.wait(min(longest_s, retry.next_pause_s()))
                else:
                    self._spared_through, self._was_waited_for_in_vain = at.round, False
                    retry.reset()

    async def _secure(self, frame: Frame, lineage_before: bytes, etag: str, is_own: bool) -> None:
        key, is_absent = names.spare(lineage_before, frame.round, frame.previous), is_own

        async def attempt() -> bool | Unknown:
            """False if the spare seems to be another round's."""
            nonlocal is_absent
            if not is_absent:
                if not isinstance(found := await get_start(self._client, key, _START_BYTES), Unknown):
                    return frame.chain in found.body
                if found.is_timeout:  # in an outage, a long try would hold up every write once it was over
                    self._put_took_s = min(self._put_took_s, HEAD_TIMEOUT_S)
                    return found
                if not found.may_be_missing and await self._is_listed(key, frame):
                    return True
            if isinstance(stored := await self._put(key, [frame]), Stored):
                return True
            was_guessed, is_absent = is_absent, False
            return await attempt() if was_guessed and stored.hint is Hint.RACED else stored

        try:
            is_ours = await self._client.until_answered(Action.WRITE, f"store {key}", attempt, longest_pause_s=1.0)
            notice = None if is_ours else await self._notice_if_rivalled(key, frame)
        except Unavailable as error:
            raise Unsecured(error.problem, advice=error.advice) from error
        if notice:
            await self._condemn(frame, etag, is_own, notice)
            raise Unavailable(
                f"The server has accepted two writes of round {frame.round}, as it may if `head` was deleted or put "
                "back, so `head` may lack saved writes",
                advice="Run `bucketlog recover`, which finds them.",
            )
        self._secured = frame.chain

    async def _is_listed(self, key: str, frame: Frame) -> bool:
        """MinIO fails every read of an object that has rotted, but still lists its ETag."""
        entry = await self._client.look_up(key)
        return isinstance(entry, Listed) and is_etag_of(encode_segment(key, self._store_id, [frame])[1], entry.etag)

    async def _notice_if_rivalled(self, key: str, frame: Frame) -> bytes | None:
        """A spare that has rotted, or has just been collected, must not stop the log."""

        def judge(data: bytes) -> bytes | None:
            if is_end_mark(data):
                return data
            theirs = decode_frames(unwrap(Kind.SEGMENT, self._store_id, data))[0]
            is_rival = theirs.previous == frame.previous and theirs.chain != frame.chain
            return stop_notice(frame.round, f"({frame.chain.hex()}) had a rival") if is_rival else None

        with suppress(DamagedObject, Missing):
            return await self._client.read(key, judge)
        return None

    async def _condemn(self, frame: Frame, etag: str, is_own: bool, notice: bytes) -> None:
        """Readers would take that `head` for the log, and a recovery would call the store healthy."""
        logger.warning("the server accepted two writes of round %d: run `bucketlog recover`", frame.round)
        with suppress(Unavailable):  # the next writer tries again
            if not is_own:  # an older release may have reported that round
                key = names.new_object("heads", frame.position(self._store_id), self._client.env.random)
                found = await self._client.until_answered(
                    Action.READ, "read head", lambda: self._client.get(names.HEAD)
                )
                if found.etag != etag:
                    return
                await self._client.create(key, found.body)
            await self._client.swap(names.HEAD, notice, etag)

    async def _require_not_emptied(self, head: Head) -> None:
        """The spares may have been deleted along with `head`, and all else."""
        client, index = self._client, head.index
        needed = index.snapshots[-1].key or next((segment.key for segment in index.segments), "")
        try:
            if not needed or await client.listed(names.ANCHOR) or await client.listed(needed):
                return
        except Unavailable:
            return
        raise Unavailable(
            f"The objects of {client.bucket.url} have been deleted, all but `head`",
            advice="To bring the store back, delete `head` too, and run `bucketlog recover`.",
        )

    async def _put(self, key: str, frames: list[Frame]) -> Stored | Unknown:
        body = encode_segment(key, self._store_id, frames)[1]
        # A slow link may hide an upload's progress, so a try gets longer than the last took, if its size needs that.
        least_s = self._client.short_timeout_s(HEAD_TIMEOUT_S)
        timeout_s = max(least_s, min(3 * self._put_took_s, len(body) / _SLOWEST_BYTES_PER_S))
        began_at = self._client.env.now()
        reply = await self._client.bucket.put(key, body, replaces=CREATE, timeout_s=timeout_s)
        self._put_took_s = self._client.env.now() - began_at
        if isinstance(reply, Stored):
            await take_back_if_erased(self._client, key, frames)
        return reply


async def mark_end(client: BucketClient, last: Position, mark: bytes) -> None:
    """No spare follows a place's last round, so that `head` could be put back and take writes. This takes the name."""
    if client.bucket.may_swap_twice:
        with suppress(Unavailable):
            await client.swap(names.spare_after(last), mark, CREATE)


def spares_of_unsealed(head: Head) -> set[str]:
    """Those that hold one round each, which no segment has yet."""
    return {names.spare(_lineage_before(head, frame), frame.round, frame.previous) for frame in head.unsealed()}


def _lineage_before(head: Head, frame: Frame) -> bytes:
    """A rewind's round has a new lineage, which a rival of it would not."""
    forks = (lineage.fork for lineage in head.index.lineages if lineage.id == frame.lineage)
    return next((fork.lineage for fork in forks if fork and fork.round == frame.round - 1), frame.lineage)
