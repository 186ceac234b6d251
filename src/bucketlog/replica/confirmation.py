"""Decides when a round that `head` has shown is *confirmed*: only then are its writes called saved.

It takes three facts:

1. **The round owns its spare.** That is named for the round before, so only one successor can have it. This shows up a
   server that accepts two swaps of one version, as MinIO does if `head` is deleted between them.
2. **No rival lacks its spare.** The anchor shows that: it goes with the whole prefix, and says how far the log had come
   at the last collection, move, upgrade or recovery. It may have been put back with `head`, so if an old round lacks
   its spare, other traces of later rounds are looked for too. The anchor is read only once the round is in `head`.
   That read counts only for a spare that is found within `PROMPT_SPARE_S`, since a collection waits for longer.
   A spare vouches for it if a proposal of its round asked for the *anchor first*, and its write is no older than that.
3. **No recovery can have missed the spare.** A recovery lists well over `PROMPT_SPARE_S` after it has read `head`. So
   either the spare was stored within that time of sending a request that showed the round in `head`, or of the start
   of a write that it decides, or a read of `head` that is sent afterwards must still descend from the round.

With the first two it is *secured*, and may be built on. So a round that has a successor is confirmed: its spare was
stored while `head` could still be swapped.

Where the server may accept two swaps, a round needs both before it enters a copy, so no read shows a rival.
On any server, a recovery's round enters a copy only once that recovery counts.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, aclosing, suppress
from enum import Enum, auto
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

from bucketlog.bucket.client import HEAD_TIMEOUT_S, Action, BucketClient, logger
from bucketlog.bucket.interface import CREATE, Fetched, Hint, Stored, Unknown
from bucketlog.bucket.probe import may_swap_twice
from bucketlog.environment import Moment
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.local.copy import CopyStatus
from bucketlog.places.whereabouts import original_of, recall_whereabouts
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame, Verdict
from bucketlog.protocol.head import HEADER_ROOM, Head, HeadBytes
from bucketlog.protocol.head_read import Finding, Step
from bucketlog.protocol.places import is_end_mark, stop_notice, unsaved_notice
from bucketlog.protocol.segments import encode_segment
from bucketlog.replica.replica import Replica, RivalRound
from bucketlog.replica.shared_checks import SharedChecks
from bucketlog.replica.shortcuts import Looks, Shortcuts
from bucketlog.stored_log.anchor import (
    THROTTLES_TO_SUSPECT_ROT,
    Reached,
    find_reached,
    raise_anchor,
    read_anchor,
    went_back,
)
from bucketlog.stored_log.end_marks import PROMPT_SPARE_S, has_opened, overtaken_notice, settle_recovery
from bucketlog.stored_log.late_uploads import take_back_if_erased
from bucketlog.stored_log.spares import (
    START_BYTES,
    is_emptied,
    is_spare_listed,
    parent_lineage,
    read_rival,
    seems_absent,
    spare_of,
)
from bucketlog.tasks import stop

T = TypeVar("T")

_MAKERS_TIME_S, _LOOK_GAP_S = 0.1, 0.03  # in which a new round's maker will probably store its spare
_READERS_PATIENCE_S = 0.5  # longer, since readers are many
_OLD_ROUND_S = 60.0  # a younger one's spare is not suspected of having been collected, so a busy log pays nothing
_SLOWEST_BYTES_PER_S = 1000
_SLOW_LINK_S = 0.5  # a few such trips outlast a read of the anchor


class Unconfirmed(Unavailable):
    """The bucket did not answer. Writes that have time left may try again."""


class _HasSuccessor(Exception):
    """The round that was being checked needs no check any more."""


class _Role(Enum):
    """What a process is to the round that it checks."""

    MAKER = auto()  # the only one that may store the spare before it has checked the anchor
    VOUCHING_MAKER = auto()
    WRITER = auto()  # it will build on it, or report its writes
    READER = auto()

    @property
    def is_maker(self) -> bool:
        return self in (_Role.MAKER, _Role.VOUCHING_MAKER)


class Confirmer:
    def __init__(
        self, client: BucketClient, replica: Replica, folder: Path, whole_head: Callable[[], Awaitable[Head]]
    ) -> None:
        self._client = client
        self._replica = replica
        self._whole_head = whole_head
        self._folder = folder
        self._shared = SharedChecks(client.env, replica)
        self._shortcuts = Shortcuts(client, replica)
        self._secured = self._confirmed = self._anchored = b""  # the chains of the last rounds that were
        self._old_spare = ""  # of the round that it builds on, if that is old
        self._put_took_s = 0.0  # the last try to store a spare
        self._has_anchor_rotted = False  # as its last read suggested

    def must_wait_for(self, frame: Frame) -> bool:
        return frame.chain != self._confirmed and frame.round >= self._replica.known.round

    async def confirm(self, frame: Frame, lineage_before: bytes) -> None:
        """For a round of the log that this process has seen."""
        if not self.must_wait_for(frame):
            return
        known = self._replica.known
        if await self._shared.leave_to_a_neighbour(frame):
            self._confirmed = frame.chain
            return
        with suppress(_HasSuccessor):
            await self._confirm(frame, lineage_before, known.etag, known.when_shown(frame), _Role.WRITER)

    def ask_ahead(self) -> None:
        """Beside a poll that may show a write's round. Where readers wait for spares, that poll checks it."""
        if (header := self._replica.known.header) and not may_swap_twice(self._client.bucket):
            self._shortcuts.ask(names.spare_after(header.position))

    async def confirm_verdict(
        self, frame: Frame, lineage_before: bytes, began: Moment, looks: Looks | None, *, anchor_first: bool = False
    ) -> None:
        """For a round that must be waited for, and decides a write whose id was drawn after `began`."""
        known, shortcuts = self._replica.known, self._shortcuts
        is_open = frame.chain != self._secured and not frame.is_reset
        has_successor = is_open and looks and await shortcuts.finds_successor(frame, looks)
        if has_successor or await self._shared.leave_to_a_neighbour(frame):
            self._confirmed = frame.chain
            return
        is_open &= not (looks or known.is_tight or self._has_anchor_rotted or may_swap_twice(self._client.bucket))
        vouches = anchor_first and self._is_recent(began)
        anchor_read_after = began if vouches else self._client.env.moment()
        makers_until = known.advanced_at + _MAKERS_TIME_S
        if is_open and await shortcuts.is_secured(frame, makers_until, vouches) and self._is_recent(anchor_read_after):
            self._secured = frame.chain
        with suppress(_HasSuccessor):
            await self._confirm(frame, lineage_before, known.etag, max(began, known.when_shown(frame)), _Role.WRITER)

    async def close(self) -> None:
        await self._shortcuts.close()

    async def confirm_last(self, head: Head) -> None:
        if head.frames:
            await self.confirm(head.frames[-1], parent_lineage(head, head.frames[-1]))

    async def confirm_swap(self, head: Head, etag: str, sent: Moment, *, anchor_first: bool = False) -> None:
        """For a swap that has just succeeded."""
        frame, role = head.frames[-1], _Role.VOUCHING_MAKER if anchor_first else _Role.MAKER
        await self._confirm(frame, parent_lineage(head, frame), etag, sent, role)

    async def before_swap(self, head: Head, checks: AsyncExitStack) -> None:
        """Whoever made its last round may have died before securing it. The swap need not wait for the `checks`."""
        self._old_spare = spare_of(head, head.frames[-1]) if head.frames and self._is_old(head.frames[-1]) else ""
        if not head.frames:
            return
        if self.must_wait_for(frame := head.frames[-1]):
            with suppress(_HasSuccessor):
                await self._secure(frame, parent_lineage(head, frame), self._replica.known.etag, _Role.WRITER, checks)
        if head.is_opening and frame.chain != self._anchored:  # no spares here would show up an earlier `head`
            await _answered(raise_anchor(self._client, self._replica.store_id, Reached.by(head), self._current_head))
            self._anchored = frame.chain

    async def before_showing(self, found: Finding, etag: str, held: CopyStatus | None) -> None:
        """For a reply that is about to be applied."""
        client, head = self._client, found.head
        if head and head.recovered_end:  # its numbers are its own, so it has no rival
            return None if held and held.position == head.position else await self._require_counted(head, etag)
        frames = head.frames if head and found.step is Step.RESTORE else found.frames
        if not (frames and may_swap_twice(client.bucket)):
            return
        frame = frames[-1]
        if head:
            if not head.names_spares_ahead:
                return
            home, lineage_before = head.index.home, parent_lineage(head, frame)
        elif held:
            home = known.home_for(client.bucket) if (known := recall_whereabouts(self._folder)) else None
            lineage_before = frames[-2].lineage if len(frames) > 1 else held.position.lineage
        if home and not home.is_live_at(client.bucket.url):  # a copy takes no swaps
            return
        may_stop = not original_of(client.bucket, home, self._folder)
        makers_until = client.env.now() + _READERS_PATIENCE_S
        async with AsyncExitStack() as checks:
            await self._require_no_rival(frame, lineage_before, etag, checks, makers_until, _Role.READER, may_stop)

    async def _require_counted(self, head: Head, etag: str) -> None:
        client, home = self._client, head.index.home
        is_live = home and home.is_live_at(client.bucket.url)  # a backup is made only of one that counts
        if head.index.lineages[-1].number and is_live and not await has_opened(client, head):
            await self._settle_recovery(head, etag, may_stop=not original_of(client.bucket, home, self._folder))

    async def _confirm(self, frame: Frame, lineage_before: bytes, etag: str, shown: Moment, role: _Role) -> None:
        async with AsyncExitStack() as checks:
            await self._secure(frame, lineage_before, etag, role, checks)
            if not (self._is_recent(shown) or await _answered(self._is_still_in_log(frame))):
                raise Unavailable(
                    f"The store may have been recovered without round {frame.round}, whose spare came late"
                )
        self._confirmed = frame.chain
        self._shared.tell_confirmed(frame, role.is_maker)

    async def _secure(
        self, frame: Frame, lineage_before: bytes, etag: str, role: _Role, checks: AsyncExitStack
    ) -> None:
        """A spare that it stores is checked for an erasure while the caller goes on, and `checks` waits for that."""
        if frame.is_reset and not role.is_maker and frame.chain != self._secured:
            # Before its round has a spare, which would tell a later recovery that the store went on from it.
            known = self._replica.known
            seen_etag = known.etag
            await self._settle_recovery(known.head or await _answered(self._current_head()), seen_etag)
        makers_until = self._replica.known.advanced_at + _MAKERS_TIME_S
        await self._require_no_rival(frame, lineage_before, etag, checks, makers_until, role)

    async def _require_no_rival(
        self,
        frame: Frame,
        lineage_before: bytes,
        etag: str,
        checks: AsyncExitStack,
        makers_until: float,
        role: _Role,
        may_stop: bool = True,
    ) -> None:
        """Unless it `may_stop`, a rival leaves `head` as it is: the place may be a clone."""
        if frame.chain == self._secured:
            return
        client, at, is_own = self._client, frame.position(self._replica.store_id), role.is_maker
        key = names.spare(lineage_before, frame.round, frame.previous)

        def is_needless() -> bool:
            return role is _Role.WRITER and self._replica.has_seen_successor(frame)

        def read() -> asyncio.Task[Reached | None]:
            return asyncio.create_task(read_anchor(client, at.store_id, self._has_anchor_rotted, is_needless))

        anchor, asked, earlier = read(), client.env.moment(), []
        recheck = asyncio.create_task(seems_absent(client, self._old_spare)) if is_own and self._old_spare else None

        anchored: Moment | None = None  # when the anchor, or the traces that stand in for it, were asked for

        def read_again_after(age_s: float) -> None:
            nonlocal anchor, asked, anchored
            if client.env.age_s(asked) > age_s and not (anchor.done() and not anchor.result()):
                earlier.append(anchor)
                anchor, asked, anchored = read(), client.env.moment(), None

        async def require_anchored(has_spare: bool, may_be_collected: bool = False) -> None:
            if not (stated := await anchor) and is_needless():
                raise _HasSuccessor
            self._has_anchor_rotted = not stated
            if not (stated or (role is _Role.READER and has_spare)) and await _answered(self._is_emptied(role)):
                raise Unavailable(
                    f"The objects of {client.bucket.url} have been deleted, all but `head`",
                    advice="To bring the store back, run `bucketlog recover`.",
                )
            if not stated or may_be_collected or (recheck and await recheck):
                stated = await _answered(find_reached(client, at, stated))
            is_first_to_know = is_own and has_spare and not earlier  # or others may have built on its round by now
            await self._require_reached(stated, frame, key, etag, is_first_to_know, may_stop)

        async def before_storing() -> None:
            nonlocal anchored
            began = asked if await anchor else client.env.moment()
            await require_anchored(False, may_be_collected=not is_own and self._is_old(frame))
            anchored = began

        def before_each_try() -> None:
            """A slow link saves a trip by that. Retries after refusals must not add reads."""
            if client.distance_s > _SLOW_LINK_S:
                read_again_after(PROMPT_SPARE_S / 2)

        hooks = before_storing, before_each_try
        try:
            if other := await _answered(self._claim_spare(key, frame, checks, makers_until, role, *hooks)):
                await self._give_way(frame, other, etag, is_own, may_stop)
            read_again_after(PROMPT_SPARE_S)
            if anchored is None or not self._is_recent(anchored):
                await require_anchored(True)
        finally:
            await stop(recheck, anchor, *earlier)
        if anchor.result() or role is not _Role.READER:
            self._secured = frame.chain

    def _is_recent(self, moment: Moment) -> bool:
        return self._client.env.age_s(moment) <= PROMPT_SPARE_S

    def _is_old(self, frame: Frame) -> bool:
        """Its date may be wrong, so the time since this process first saw it counts too."""
        known = self._replica.known
        known_for_s = self._client.env.now() - known.advanced_at if frame.round <= known.round else 0.0
        return max(self._client.time() - frame.time, known_for_s) > _OLD_ROUND_S

    async def _require_reached(
        self, reached: Reached, frame: Frame, spare: str, etag: str, is_own: bool, may_stop: bool
    ) -> None:
        if reached.round <= frame.round or not await _answered(went_back(self._client, reached)):
            return
        is_unsaved = is_own and not self._may_be_reported_by_others(frame)
        notice = unsaved_notice(frame.round, spare) if is_unsaved else stop_notice(frame.round, "was put back")
        if may_stop and not await self._stop_store(frame, etag, is_unsaved, notice) and is_unsaved:
            await _answered(self._client.delete([spare]))  # or a recovery that lacks the notice would follow it
        raise RivalRound(
            f"The log had reached round {reached.round}, so `head` was put back, and lacks saved writes",
            advice="Run `bucketlog recover`, which finds them.",
        )

    def _may_be_reported_by_others(self, frame: Frame) -> bool:
        """They may have read the anchor just before it was raised."""
        saved = (id for id, verdict in zip(frame.ids(), frame.verdicts(), strict=True) if verdict <= Verdict.EDITED)
        return not frame.is_reset and any(self._replica.tag not in id for id in saved)

    async def _give_way(self, frame: Frame, other: bytes, etag: str, is_own: bool, may_stop: bool) -> NoReturn:
        """To the round or the end mark that has its spare's name."""
        is_round = not is_end_mark(other)
        notice = stop_notice(frame.round, f"({frame.chain.hex()}) had a rival") if is_round else other
        if may_stop and await self._stop_store(frame, etag, is_own, notice) and is_own and is_round:
            raise Unconfirmed(f"The log has gone on without round {frame.round}")
        raise RivalRound(
            f"The server has accepted two writes of round {frame.round}, as it may if `head` was deleted or "
            "put back, so `head` may lack saved writes",
            advice="Run `bucketlog recover`, which finds them.",
        )

    async def _settle_recovery(self, head: Head, etag: str, may_stop: bool = True) -> None:
        if not await _answered(settle_recovery(self._client, head)):
            if may_stop:
                with suppress(Unavailable):  # the next writer tries again
                    await self._client.swap(names.HEAD, await overtaken_notice(self._client, head), etag)
            raise RivalRound(
                "The store took a write or another recovery while it was being recovered, and `head` lacks it",
                advice="Run `bucketlog recover`, which finds it.",
            )

    async def _claim_spare(
        self,
        key: str,
        frame: Frame,
        checks: AsyncExitStack,
        makers_until: float,
        role: _Role,
        before_storing: Callable[[], Awaitable[None]],
        before_each_try: Callable[[], None],
    ) -> bytes:
        """Empty once it is the round's. Otherwise, the other round or the end mark that has its name.

        Any but the round's maker looks before it stores the spare. It also checks the anchor first, since the spare
        may vouch for that, or have been collected, which storing it again would hide.
        """
        client, store_id = self._client, self._replica.store_id
        gap_s, may_have_stored, throttles = _LOOK_GAP_S, False, 0
        may_store = is_absent = role.is_maker
        if role is _Role.VOUCHING_MAKER:
            await before_storing()

        async def attempt() -> bool | Unknown | None:
            """False if the spare seems to be another round's. None if it seems absent, and may not be stored yet."""
            nonlocal is_absent, gap_s, may_have_stored, throttles
            if role is _Role.WRITER and not may_have_stored and self._replica.has_seen_successor(frame):
                raise _HasSuccessor
            before_each_try()
            if not is_absent:
                if not isinstance(found := await looks.next(), Unknown):
                    return frame.chain in found.body
                if found.is_timeout:
                    self._put_took_s = min(self._put_took_s, HEAD_TIMEOUT_S)  # or it would outlast an outage
                    return found
                if found.hint is Hint.THROTTLED and (throttles := throttles + 1) <= THROTTLES_TO_SUSPECT_ROT:
                    return found
                if not found.may_be_missing and await is_spare_listed(client, key, store_id, frame):
                    return True
                if found.may_be_missing and client.env.now() < makers_until:  # or a whole crowd would store it
                    await asyncio.sleep(gap_s)
                    gap_s *= 1.5
                    return await attempt()
            if not may_store:
                return None
            stored = await self._put_spare(key, frame)
            may_have_stored |= isinstance(stored, Stored) or stored.hint not in (Hint.RACED, Hint.DENIED)
            if isinstance(stored, Stored):
                return True
            was_guessed, is_absent = is_absent, False
            return await attempt() if was_guessed and stored.hint is Hint.RACED else stored

        rival = None
        while rival is None:  # a reply that seemed to be another's was garbled, and there is no spare
            async with aclosing(client.tries_at_start(key, START_BYTES)) as looks:
                is_ours = await client.until_answered(Action.WRITE, f"store {key}", attempt, longest_pause_s=1.0)
            if is_ours is not None:
                rival = b"" if is_ours else await read_rival(client, key, store_id, frame)
            if rival is None and not role.is_maker:
                await before_storing()
            may_store = is_absent = True
        if may_have_stored and not rival:
            check = asyncio.create_task(take_back_if_erased(client, key, [frame]))
            checks.push_async_callback(stop, check)
            checks.push_async_exit(partial(_wait_unless_cancelled, check))
        return rival

    async def _put_spare(self, key: str, frame: Frame) -> Stored | Unknown:
        """A slow link may hide an upload's progress, so a try gets longer than the last, if its size needs that."""
        client, body = self._client, encode_segment(key, self._replica.store_id, [frame])[1]
        needed_s, began_at = min(3 * self._put_took_s, len(body) / _SLOWEST_BYTES_PER_S), client.env.now()
        timeout_s = max(client.short_timeout_s(HEAD_TIMEOUT_S), needed_s)
        reply = await client.bucket.put(key, body, replaces=CREATE, timeout_s=timeout_s)
        self._put_took_s = client.env.now() - began_at
        return reply

    async def _stop_store(self, frame: Frame, etag: str, is_own: bool, notice: bytes) -> bool:
        """So that nobody takes that `head` for the log. True if it has already been replaced."""
        client = self._client
        logger.warning("the server accepted two writes of round %d: run `bucketlog recover`", frame.round)
        with suppress(Unavailable):  # the next writer tries again
            if not is_own:  # that round may have been reported before its spare was lost
                key = names.new_object("heads", frame.position(self._replica.store_id), client.env.random)
                found = await client.until_answered(Action.READ, "read head", lambda: client.get(names.HEAD))
                if found.etag != etag:
                    return True
                await client.create(key, found.body)
            return await client.swap(names.HEAD, notice, etag) is not None
        return False

    async def _is_emptied(self, role: _Role) -> bool:
        client, head = self._client, self._replica.known.head
        if head is None and role is _Role.READER:  # it is within a poll, so it cannot wait for another
            if isinstance(reply := await client.get(names.HEAD), Fetched):
                with suppress(Corrupt):  # the next poll deals with it
                    head = HeadBytes(reply.body).whole()
            if head is None:
                raise client.unavailable("read head")
        return await is_emptied(client, head or await self._current_head())

    async def _is_still_in_log(self, frame: Frame) -> bool:
        if self._replica.has_seen_successor(frame):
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
    except RivalRound:
        raise
    except Unavailable as error:
        raise Unconfirmed(error.problem, advice=error.advice) from error


async def _wait_unless_cancelled(task: Awaitable[object], _: object, error: BaseException | None, __: object) -> None:
    if not isinstance(error, asyncio.CancelledError):
        await task
