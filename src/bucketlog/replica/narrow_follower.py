"""One poll of a narrow checkout: it takes what its sections say, or else reads `head` in the ordinary way.

Only verified entries for every round move it on. A section never shows that the log has forked or gone back: whatever
does not simply continue what the checkout shows is left to the ordinary read, and to its rules.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Final

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing, logger
from bucketlog.bucket.interface import Unknown
from bucketlog.errors import Corrupt, Diverged, Error, Unavailable
from bucketlog.local.copy import Confirmation, LocalCopy
from bucketlog.local.merge import concatenate, select
from bucketlog.local.thin import Reach, Stretch
from bucketlog.protocol.features import FEATURES_KEY
from bucketlog.protocol.frames import NO_WRITES, Frame, attachment_payload
from bucketlog.protocol.head import HeadHeader
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import prefix_end
from bucketlog.protocol.sections import MARK_BYTES, Attached, InFrame, Lacking, Listed, ThinRound, listed_in
from bucketlog.replica.mirror_trust import MirrorTrust
from bucketlog.replica.narrow_gap import Aside, IndexBy
from bucketlog.replica.narrow_reader import Heard, SectionReader, Source, fetch_frames
from bucketlog.replica.replica import Replica
from bucketlog.tasks import run_each, stop

_MOST_ATTACHED_BYTES: Final = 4 << 20  # the ordinary tail reads a larger commit by pages


class _NeedsHead(Exception):
    """The sections will not do for this poll."""


class SectionFollower:
    def __init__(
        self,
        client: BucketClient,
        local: LocalCopy,
        replica: Replica,
        reader: SectionReader,
        prefixes: Callable[[], Sequence[bytes]],
        index_by: IndexBy,
    ) -> None:
        """`prefixes` gives those that are kept or watched. Attachments that reach none of them are not fetched."""
        self._client, self._local, self._replica = client, local, replica
        self.reader = reader
        self._prefixes, self._index_by = prefixes, index_by
        self.is_lost = False  # `head` no longer has its sections, or it should not follow them

    async def poll(self) -> bool:
        """Like `Replica.read_head`."""
        replica = self._replica
        try:
            with suppress(_NeedsHead):
                return await self._poll()
        except Unavailable:
            return False
        except Corrupt as error:
            logger.warning("%s. It will be repaired from the bucket.", error.problem)
            replica.note_damage()
            return False
        return await replica.read_head(whole=False)

    async def _poll(self) -> bool:
        replica, copy = self._replica, self._replica.copy_to_extend()
        if copy is None or copy.position.round < replica.known.round:
            raise _NeedsHead
        owed = self._local.owed.highest()
        if (held := self._local.shown_position()).round < replica.narrowly_known.round:  # the copy has been replaced
            raise _NeedsHead
        heard = await self.reader.read(held)
        if isinstance(heard, Unknown):
            self._client.note_failure("read head", heard)
            return False
        if isinstance(heard, Lacking):
            self.is_lost = heard is not Lacking.HEAD
            raise _NeedsHead
        if heard.header.position.round < owed.round:
            raise _NeedsHead
        if heard.rounds is None:
            return await self._cross_gap(held, heard)
        await self._take(heard, heard.rounds)
        return True

    async def read_mirror(self, source: Source) -> Heard | Lacking | Unknown:
        with suppress(Error):
            if (copy := self._replica.copy_to_extend()) and copy.position.round >= self._replica.known.round:
                return await self.reader.read(self._local.shown_position(), source)
        return Lacking.HEAD

    async def take_mirrored(self, heard: Heard, trust: MirrorTrust) -> None:
        """Only a reply from `head` can fault the checkout, so this passes over whatever does not simply continue it."""
        with suppress(_NeedsHead, Error):
            await self._take(heard, heard.rounds or [], trust)

    async def _cross_gap(self, held: Position, gap: Heard) -> bool:
        aside = Aside(self._client, self.reader, self._index_by, gap.header)
        holding = asyncio.create_task(aside.keep_reading())
        try:
            try:
                await self._take(gap, await self._rounds_from_log(held, gap.header))
            except _NeedsHead:
                self.reader.received_bytes += self._client.env.tuning.layer_log_bytes
                if not await self._move_copy(aside):
                    return False
            await stop(holding)
            with suppress(_NeedsHead):  # the next poll meets it again
                for heard in aside.heard:
                    await self._take(heard, heard.rounds or [])
        finally:
            await stop(holding)
        return True

    async def _move_copy(self, aside: Aside) -> bool:
        """In the ordinary way if that is quick. On a link that is slower than the log, it might never end."""
        replica = self._replica
        reading = asyncio.create_task(replica.read_head(whole=False))
        try:
            await asyncio.wait([reading], timeout=self._client.env.tuning.section_keep_s / 2)
            if reading.done() or not await aside.is_layer_worth_a_wait() or reading.done():
                return await reading
        finally:
            await stop(reading)
        if head := await aside.next_layer(self._local.shown_position()):
            with suppress(Missing, DamagedObject, Diverged):  # only `head` can fault the checkout
                is_filled = self._local.shown_position().round >= head.index.snapshots[-1].position.round  # by another
                if is_filled or await replica.catch_up.leap_to_newest(head):
                    return True
        return await replica.read_head(whole=False)

    async def _rounds_from_log(self, held: Position, header: HeadHeader) -> list[ThinRound]:
        size = header.position.log_bytes - held.log_bytes
        if not 0 < size <= min(header.frames_bytes, self._client.env.tuning.layer_log_bytes):
            raise _NeedsHead
        frames = await self._frames(header, held.log_bytes, size, header.position.chain)
        if not frames[0].follows(held):
            raise _NeedsHead
        return [ThinRound(it.round, it.chain[:MARK_BYTES], it.previous[:MARK_BYTES], listed_in(it)) for it in frames]

    async def _frames(self, header: HeadHeader, start: int, size: int, last_chain: bytes) -> list[Frame]:
        if isinstance(frames := await fetch_frames(self._replica.requests, header, start, size, last_chain), Unknown):
            self._client.note_failure("read head", frames)
            raise self._client.unavailable("read head")
        self.reader.received_bytes += size
        if not frames:
            raise _NeedsHead
        return frames

    async def _take(self, heard: Heard, rounds: list[ThinRound], trust: MirrorTrust | None = None) -> None:
        header, sent = heard.header, heard.sent
        stretch = await self._stretch_of(header, rounds)
        copy = self._replica.copy_to_extend()
        if copy is None or header.history_round > copy.position.round or FEATURES_KEY in stretch.changes.keys:
            raise _NeedsHead
        if self._passes_over_a_saved_write(stretch):
            raise _NeedsHead
        confirmation = Confirmation.of(header, "", sent.at, sent.wall, trust.current_at if trust else None)
        try:
            if not self._local.append_thin(stretch, header, confirmation, self.reader.places):
                raise _NeedsHead
        except Diverged:
            raise _NeedsHead from None
        self._replica.note_thin(header, sent, trust)

    def _passes_over_a_saved_write(self, stretch: Stretch) -> bool:
        """Like the copy, thin rounds go beyond a round that the checkout has saved only by way of that very round."""
        if (owed := self._local.owed.highest()).round <= stretch.after_round:
            return not self._local.shows(owed)
        return owed.round <= stretch.position.round and owed.is_contradicted_by(stretch.mark_of(owed.round))

    async def _stretch_of(self, header: HeadHeader, rounds: list[ThinRound]) -> Stretch:
        bodies: list[Listed] = []
        for each in rounds:
            if isinstance(body := each.body, InFrame):
                body = listed_in((await self._frames(header, body.start, body.size, each.mark))[-1])
            bodies += [body] if isinstance(body, Listed) else []
        attached = [each for body in bodies for each in body.attached]
        payloads = await self._payloads(attached)
        unread = (it.outline for it in attached if payloads[it.key] is NO_WRITES and it.outline)
        changes, reach = concatenate(body.all_changes(payloads) for body in bodies), Reach((self.reader.scopes,))
        changes = select(changes, list(map(reach.holds, changes.keys)))
        reach = Reach(reach.followed, tuple(it.keys for it in unread if self._is_followed(it)))
        first = rounds[0].previous if rounds else header.position.chain[:MARK_BYTES]
        return Stretch(header.position, b"".join([first, *(each.mark for each in rounds)]), reach, changes)

    def _is_followed(self, outline: AttachmentOutline) -> bool:
        return any(scope.is_reached_by(outline) for scope in self.reader.scopes)

    async def _payloads(self, attached: list[Attached]) -> dict[str, bytes]:
        payloads, wanted = dict.fromkeys((each.key for each in attached), NO_WRITES), []
        ranges = [(prefix, prefix_end(prefix)) for prefix in self._prefixes()] if attached else []
        for each in attached:
            if not (outline := each.outline):
                raise _NeedsHead
            if outline.changes_settings or any(outline.keys.may_reach(*keys) for keys in ranges):
                wanted.append((each.key, outline.size))
        if sum(size for _, size in wanted) > _MOST_ATTACHED_BYTES:
            raise _NeedsHead
        decode = partial(attachment_payload, self._replica.store_id)

        async def read(key: str) -> None:
            payloads[key] = await self._replica.objects.read_of_log(key, decode)

        try:
            if wanted:
                await run_each([key for key, _ in wanted], read)
        except (Missing, DamagedObject):
            raise _NeedsHead from None
        return payloads
