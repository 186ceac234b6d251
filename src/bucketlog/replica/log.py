"""Patient reads of the log: they try until they have an answer, and the caller sets the time limit."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable, Sequence
from contextlib import aclosing, suppress
from functools import cached_property
from itertools import takewhile
from typing import TYPE_CHECKING, cast

from bucketlog.bucket.client import Action, BucketClient, Denials, Missing, Retry
from bucketlog.bucket.interface import Fetched, Hint, Unknown
from bucketlog.errors import Corrupt, Error, HistoryGone
from bucketlog.local.copy import LocalCopy, view_after
from bucketlog.local.holding import Outside
from bucketlog.local.tail import Rounds
from bucketlog.protocol import names
from bucketlog.protocol.encoding import pack
from bucketlog.protocol.frames import Decision, Frame
from bucketlog.protocol.head import HEADER_ROOM, Head, HeadBytes, HeadHeader
from bucketlog.protocol.position import Position
from bucketlog.protocol.receipts import Receipt
from bucketlog.protocol.records import Changes
from bucketlog.replica.confirmation import Confirmer
from bucketlog.replica.fetcher import Collected, Fetcher
from bucketlog.replica.mirror.choice import MirrorChoice
from bucketlog.replica.poller import Poller
from bucketlog.replica.replica import Replica
from bucketlog.stored_log.rounds import read_attachments, read_rounds

if TYPE_CHECKING:
    from bucketlog.local.thin_view import ThinView
    from bucketlog.replica.recent_keys import RecentKeys

_INDEX_GROWTH_BYTES = 512
_INDEX_MARGIN_BYTES = 8 << 10
_PAUSE_S = 0.5  # the longest between a read's tries, until the polls show an outage or an overload


class Log:
    """One process's hold on the log: its replica, the poller that feeds it, and the reads that rest on both."""

    def __init__(self, client: BucketClient, local: LocalCopy, store_id: bytes, interval_s: float | None) -> None:
        self._client = client
        self._local = local
        self.replica = Replica(client, local, store_id)
        self.poller = Poller(self.replica, local, client, interval_s)
        self.confirmer = Confirmer(client, self.replica, local.folder, self.whole_head)
        self.replica.before_showing = lambda found, etag, held: self.confirmer.before_showing(found, etag, held)
        self.mirror = MirrorChoice(
            client,
            local,
            self.replica,
            self._poll_in_passing,
            self.confirmer.confirm_last,
            self.poller.narrowing.follower,
        )
        self.fetcher = Fetcher(client, local, self.replica, self.whole_head, self.index_of_head)
        self.poller.mirror, self.poller.narrowing.index_by = self.mirror.current, self._index_by
        self._index_bytes = 0  # when it was last read by itself
        self._finders, self._reading_trail = 0, asyncio.Lock()
        self._receipts: tuple[int, dict[int, Receipt]] | None = None  # with the floor at which they were read

    async def sync(self, may_be_thin: bool = False) -> None:
        """Reach a head that was current after this call began."""
        replica, sent_before = self.replica, self.replica.requests.count

        def is_done() -> bool:
            return max(replica.known.confirmed_by, replica.narrowly_known.confirmed_by * may_be_thin) > sent_before

        await self._poll_until(is_done, whole=False, may_be_thin=may_be_thin)

    async def _poll_in_passing(self, *, whole: bool = False) -> bool:
        """A turn at checking the mirror is no reason to stay wide."""
        with self.poller.narrowing.staying_wide(lingers=False):
            return await self.poller.poll(whole=whole)

    @cached_property
    def _recent_keys(self) -> "RecentKeys":
        from bucketlog.replica.recent_keys import RecentKeys  # most checkouts are never narrow

        return RecentKeys(self._client, self.replica, self.fetcher, self.index_of_head, self.poller.narrowing)

    async def fetch_outside(self, miss: Outside) -> None:
        view = cast("ThinView", miss.view)
        if miss.key is None or not await self._recent_keys.look_up(view, miss.key):
            with self.poller.narrowing.staying_wide(lingers=miss.key is None):  # the next key may well be found
                await self._widen(view)

    async def _widen(self, view: "ThinView") -> None:
        """Give it the rest of the records at its position."""
        under, at = await self.fetcher.view_to_widen(view), view.position
        await self.sync()
        try:
            async with aclosing(self.rounds(under.position.round, at.round)) as batches:
                frames = [frame async for batch in batches for frame in batch]
            if not (frames and frames[0].follows(under.position) and frames[-1].chain == at.chain):
                raise Collected(at.chain.hex())
            keep = under.tables.holding.keep if under.tables.holding else None
            payloads = await read_attachments(self.replica.objects, at.store_id, frames, keep=keep)
        except (HistoryGone, Missing) as error:
            raise Collected(at.chain.hex()) from error
        view.wide = view_after(under, Rounds(frames, payloads))

    async def current_lineage(self) -> bytes:
        """One that was current after this call began. It reads only `head`'s header, unless that fails."""
        reply = await self._client.get_start(names.HEAD, HEADER_ROOM)
        with suppress(Error):
            return HeadBytes(reply.body if isinstance(reply, Fetched) else b"").header.position.lineage
        return (await self.whole_head()).position.lineage

    async def whole_head(self) -> Head:
        """Like `sync`, giving all of that head. The copy may have gone further."""
        replica, sent_before = self.replica, self.replica.requests.count
        await self._poll_until(lambda: (replica.last_whole or (0,))[0] > sent_before, whole=True)
        return replica.known.head or cast(tuple[int, Head], replica.last_whole)[1]

    async def index_of_head(self) -> Head:
        """A recent head, perhaps without its rounds, which are most of it. It confirms nothing."""
        head = await self._index_by(header) if (header := self.replica.newest_header) else None
        if head is None and header and header.sections_end:  # they may have grown, and all of `head` would widen it
            with suppress(Error):
                head = await self._index_by(HeadBytes(await self._part_of_head(0, HEADER_ROOM)).header)
        return head or await self.whole_head()

    async def _index_by(self, header: HeadHeader) -> Head | None:
        start = header.sections_end
        most = header.frames_at - start + _INDEX_GROWTH_BYTES  # with the zeros that a large round leaves behind
        for length in sorted({min(most, self._index_bytes + _INDEX_MARGIN_BYTES), most}) if header.origins else ():
            with suppress(Error):
                head = HeadBytes(await self._part_of_head(start, length), start).without_frames()
                self._index_bytes = len(pack(head.index))
                return head
        return None

    async def _part_of_head(self, start: int, length: int) -> bytes:
        """Empty after a failure. It waits out refusals, since asking for more would not help."""
        retry = Retry(self._client.env)
        while True:
            _, reply = await self.replica.requests.get(None, start, length)
            if not (isinstance(reply, Unknown) and reply.hint is Hint.THROTTLED):
                return reply.body if isinstance(reply, Fetched) else b""
            self._client.note_failure("read head", reply)
            await retry.pause(first_s=_PAUSE_S)

    def is_confirmed(self, at: Position) -> bool:
        """For a position that it has seen. False if only the bucket can tell."""
        frame = self._held_round(at)
        return at.round < self.replica.known.round or (frame is not None and not self.confirmer.must_wait_for(frame))

    async def confirm(self, at: Position) -> None:
        if self.is_confirmed(at):
            return
        if (frame := self._held_round(at)) and not frame.is_reset:
            await self.confirmer.confirm(frame, frame.lineage)
        else:
            await self.confirmer.confirm_last(self.replica.known.head or await self.whole_head())

    async def _poll_until(self, is_done: Callable[[], bool], whole: bool, may_be_thin: bool = False) -> None:
        retry, denials = Retry(self._client.env), Denials(self._client, Action.READ)
        while not is_done() or self.replica.is_damaged:
            if not await self.poller.poll(whole=whole, may_be_thin=may_be_thin):
                self._client.require_keys()
                if denials.are_lasting:
                    raise self._client.unavailable(f"read {self._client.bucket.url}")
                await retry.pause(first_s=0.1, longest_s=_PAUSE_S * self.poller.schedule.slowdown)

    async def rounds(self, after: int, through: int) -> AsyncGenerator[list[Frame], None]:
        """Batches of the rounds in (after, through], which must have been seen; from the bucket if not held."""
        retry = Retry(self._client.env)
        while after < through:
            if held := [frame for frame in self._held_rounds(after) if frame.round <= through]:
                after = held[-1].round
                yield held
                continue
            try:
                stored = read_rounds(self.replica.objects, await self.whole_head(), after, through)
                async with aclosing(stored) as batches:
                    async for frames in batches:
                        after = frames[-1].round
                        yield frames
                return
            except Missing:
                await retry.pause()

    async def changes_in(self, frame: Frame) -> Changes:
        """With those of its attachments, from the bucket if they are not held."""
        try:
            held = self._local.attachments([frame])
        except Corrupt:
            held = None
            self.replica.note_damage()
        if held is None:
            held = await read_attachments(self._client, self.replica.store_id, [frame])
        return frame.changes(held)

    async def find_decisions(self, ids: Iterable[bytes], after: int, through: int) -> dict[bytes, Decision]:
        """In one pass over the rounds. One whose round has been collected names no key."""
        self._finders += 1
        try:
            return await self._find_decisions(set(ids), after, through)
        finally:
            self._finders -= 1
            if not self._finders:
                self._receipts = None

    async def _find_decisions(self, sought: set[bytes], after: int, through: int) -> dict[bytes, Decision]:
        found: dict[bytes, Decision] = {}

        def read(rounds: Sequence[Frame | Receipt]) -> None:
            nonlocal after
            for each in rounds:
                for decision in each.decisions_on(sought):
                    found[decision.id] = decision
                    sought.remove(decision.id)
            after = rounds[-1].round

        while sought and after < through:
            try:
                async with aclosing(self.rounds(after, through)) as batches:
                    while sought and (frames := await anext(batches, None)):
                        read(frames)
                break
            except HistoryGone:
                if not (receipts := await self._receipts_of(after, through)):
                    raise
                read(receipts)
        return found

    async def _receipts_of(self, after: int, through: int) -> list[Receipt]:
        """Up to the first round that has none. Those who ask at once share one download."""
        from bucketlog.stored_log.trail import read_receipts

        head = await self.whole_head()
        async with self._reading_trail:
            if not self._receipts or self._receipts[0] < head.index.floor:
                self._receipts = head.index.floor, await read_receipts(self._client, head)
            by_round = self._receipts[1]
        return [by_round[round] for round in takewhile(by_round.__contains__, range(after + 1, through + 1))]

    async def close(self) -> None:
        try:
            await self.mirror.close()
        finally:
            await self.confirmer.close()
            await self.poller.close()
            self.replica.close()

    def _held_round(self, at: Position) -> Frame | None:
        frames = head.frames[-1:] if (head := self.replica.known.head) else self._held_rounds(at.round - 1)
        return next((frame for frame in frames if frame.chain == at.chain), None)

    def _held_rounds(self, after: int) -> list[Frame]:
        latest = self.replica.latest
        if latest and latest[0].round <= after + 1 <= latest[-1].round:
            return latest[after + 1 - latest[0].round :]
        try:
            return self._local.frames_after(after) or []
        except Corrupt:
            self.replica.note_damage()
            return []
