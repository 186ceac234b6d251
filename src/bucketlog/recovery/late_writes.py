"""Keeps a recovery from passing over a write that is saved after its survey, as one may be if `head` comes back."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing
from bucketlog.bucket.interface import CREATE
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import forward_in
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.segments import encode_segment
from bucketlog.recovery.head_status import HeadStatus, keep_head
from bucketlog.recovery.noted_home import remembered_home
from bucketlog.recovery.old_heads import last_replaced_head
from bucketlog.recovery.survey import RecoverySurvey, late_write_message
from bucketlog.resets.noted_lineages import last_noted_in
from bucketlog.stored_log.anchor import Reached, raise_anchor
from bucketlog.stored_log.end_marks import LATE_SPARE_WAIT_S, has_round_after, rounds_in


class LateWrites:
    def __init__(self, checkout: Checkout, survey: RecoverySurvey) -> None:
        self._checkout, self._survey = checkout, survey
        self.spares: list[str] = []  # that it may have stored
        self.segments: list[str] | None = None  # at its own place, all accounted for; None if no new one matters

    async def require_none_after(self, client: BucketClient, found: HeadStatus, last: Position) -> bool:
        """It may be saved, if `head` has come back since the survey, or if its spare could not be listed.

        True if it found the name of the next round's spare free, and not by a collection.
        """
        by_name = not self._survey.salvage.has_met(client.bucket, names.spare_after(last))
        by_listing = self._survey.was_old_format and not (found.head or found.forward)
        try:
            is_late = by_name and await has_round_after(client, last)
        except Unavailable as error:
            self._survey.waivers.do_without(client, names.spare_after(last), error)
            is_late = by_name = False
        # A collection may have deleted that spare since.
        stated = await self._survey.salvage.stated_round(client, last.round + RECOVERY_GAP)
        is_late |= stated > max(
            last.round, self._survey.salvage.stated_rounds[client.bucket.url, client.bucket.endpoint]
        )
        if is_late or (by_listing and await self._has_new_remains(client, last)):
            raise Conflict(late_write_message(client.bucket.url))
        return by_name and stated <= last.round

    async def _has_new_remains(self, client: BucketClient, last: Position) -> bool:
        """Of later rounds, in an older format: there a spare's name cannot be foretold."""
        first = names.spare(last.lineage, last.round + 1, b"")
        for entry in await client.listing(first[: first.rindex("/") + 1], first):
            if entry.key == names.spare_after(last):
                continue  # it may be an end mark, so it is read by name
            if not self._survey.salvage.has_met(client.bucket, entry.key) and await client.listed(entry.key):
                return True
        if (surveyed := self._survey.old_heads.get((client.bucket.url, client.bucket.endpoint))) is None:
            return False
        body = await last_replaced_head(client, last.store_id, self._survey.history_round, self._survey.waivers)
        if body in (b"", surveyed) or HeadBytes(body).header.position == last:
            return False
        await keep_head(client, self._survey.held, body)  # a closed place's old versions are not read
        return True

    async def require_none_at_closed(self, client: BucketClient, found: HeadStatus, address: bytes) -> None:
        await self.require_none_after(client, found, self._survey.held)  # that swap may have been held up
        await asyncio.sleep(LATE_SPARE_WAIT_S)  # for the spare of a round that it has replaced unseen
        await self.shut_out_rivals(client, address)

    def may_have_rivals(self, client: BucketClient) -> bool:
        """Whether the checkout's end mark would not stop every write at that place, and more can be done."""
        survey = self._survey
        if survey.waivers.discard or survey.was_old_format:
            return False
        return self._is_ahead_of_spares(client) or bool(self._rival_ends(client))

    def _is_ahead_of_spares(self, client: BucketClient) -> bool:
        survey = self._survey
        stated = survey.salvage.stated_rounds[client.bucket.url, client.bucket.endpoint]
        if (spare := self._last_spare()) is None:
            return stated < survey.held.round
        return stated <= survey.held.round and not survey.salvage.has_met(client.bucket, spare[0])

    def _rival_ends(self, client: BucketClient) -> list[Position]:
        """The rounds there that the recovery does not keep, and after which a write could be saved."""
        salvage, held = self._survey.salvage, self._survey.held
        return [
            end
            for end in salvage.ends.get((client.bucket.url, client.bucket.endpoint), ())
            if end.round > held.round or salvage.ancestry.has(end.round, end.chain) is False
            if not salvage.has_met(client.bucket, names.spare_after(end))
        ]

    async def shut_out_rivals(self, client: BucketClient, mark: bytes) -> None:
        """Then it lists any that came first. `mark` is the recovery's end mark there."""
        await self.require_no_new_rival(client, await self._fence(client, mark) if self.may_have_rivals(client) else [])

    async def require_no_new_rival(self, client: BucketClient, taken: Sequence[str] = ()) -> None:
        """Among the listed segments, and those whose names are known to be `taken`."""
        if self._survey.waivers.discard:
            return
        salvage = self._survey.salvage
        listed = [entry.key for entry in await client.whole_listing(names.LINEAGES) if names.is_segment(entry.key)]
        for key in dict.fromkeys([*taken, *listed]):
            if not salvage.has_met(client.bucket, key):
                with self._survey.waivers.needing(client, key), suppress(Missing, DamagedObject):
                    frames = await client.read(key, partial(rounds_in, self._checkout.store_id))
                    if frames and not salvage.ancestry.has(frames[-1].round, frames[-1].chain):
                        raise Conflict(late_write_message(client.bucket.url))
        if client is self._checkout.client:
            self.segments = listed

    async def _fence(self, client: BucketClient, mark: bytes) -> list[str]:
        """Gives the names that others had taken.

        The anchor stops a rival of any earlier round, the spare one of the last, and a mark what follows a rival.
        A closed place gets its mark in place of the spare too, since no erasure would reach that.
        """
        held, home, taken = self._survey.held, remembered_home(self._checkout), []
        claims = dict.fromkeys(sorted(map(names.spare_after, self._rival_ends(client))), mark)
        if self._is_ahead_of_spares(client):
            with self._survey.waivers.needing(client, names.ANCHOR):
                await raise_anchor(client, held.store_id, Reached(held.round, home.id if home else 0))
            if (spare := self._last_spare()) and forward_in(mark):
                claims[spare[0]] = mark
            elif spare:
                self.spares.append(key := spare[0])
                claims[key] = encode_segment(key, held.store_id, [spare[1]])[1]
        for key, body in claims.items():
            with self._survey.waivers.needing(client, key):
                if await client.swap(key, body, CREATE):
                    taken.append(key)
        return taken

    def _last_spare(self) -> tuple[str, Frame] | None:
        """Its key, and the round. None if the copy lacks that, or if it is a recovery's, which has no rival."""
        held, local = self._survey.held, self._checkout.local
        if not (frame := next((each for each in local.recent_frames() if each.chain == held.chain), None)):
            return None
        lineage = frame.lineage
        for began in (each for each in last_noted_in(local.view()) if frame.is_reset and each.commit == frame.commit):
            if began.cause == "recover" or not began.fork:
                return None
            lineage = began.fork.lineage
        return names.spare(lineage, frame.round, frame.previous), frame
