"""One write from start to finish: it ends saved, refused or unknown."""

import asyncio
import math
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import Action, BucketClient, DamagedObject, Denials
from bucketlog.errors import (
    Conflict,
    Corrupt,
    Error,
    HistoryGone,
    OutcomeUnknown,
    Unavailable,
)
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.frames import Decision, Verdict, inline_writes
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.write_state import in_doubt
from bucketlog.replica.log import Log
from bucketlog.tasks import retrieve_failure
from bucketlog.writer.calls import Claim
from bucketlog.writer.driver import Writer
from bucketlog.writer.fencing import Fence, require_fences
from bucketlog.writer.key_order import KeyOrder, Place, changed_keys
from bucketlog.writer.large import LargeWrite, Overtaken, PatchedAhead, Untouched
from bucketlog.writer.naming import enlist, internal_writes, name_in, name_in_current_error, naming_writes
from bucketlog.writer.packing import Packed, Packer, Route
from bucketlog.writer.pending import CLOSED, Write
from bucketlog.writer.settling import Settler
from bucketlog.writer.unsettled import UnsettledWrites
from bucketlog.writer.verdicts import lineage_ended, refusal, with_effects

_LONGEST_WITHDRAWAL_S = 3.0
_DENIAL_CHECK_S = 0.7
_ANNOUNCING_S, _LONGEST_LEAD_S = 5.0, 20.0
_LONGEST_LOOK_S = 1.5  # at the log, by a write that can do without it
_MOST_UNDER_WAY, _MOST_LARGE_UNDER_WAY = 2000, 4
_PREPARATIONS = 4


class Committer:
    """Gives each write its time limit, and keeps it behind those that this checkout abandoned earlier."""

    def __init__(self, client: BucketClient, local: LocalCopy, log: Log, unsettled: UnsettledWrites) -> None:
        self._client = client
        self._env = client.env
        self._local = local
        self._log, self._replica = log, log.replica
        self.writer = Writer(client, local, log, partial(unsettled.under_way.sync, self._env))
        self._packer = Packer(client, local, log, self._announce)
        self._unsettled = unsettled
        self._settler = Settler(client, log, self.writer, unsettled, self._decide)
        self._has_written = False
        self._places = asyncio.Semaphore(_MOST_UNDER_WAY)
        self._large_places = asyncio.Semaphore(_MOST_LARGE_UNDER_WAY)  # each waits for the others' rounds
        self._under_way = 0
        self._key_order = KeyOrder()
        self._decided, self._decided_at = 0, -math.inf
        self.is_closed = False

    async def commit(self, request: Request, claim: Claim, timeout_s: float) -> Decision:
        """The decision if the request was accepted; otherwise it raises."""
        self._under_way += 1
        try:
            return await self._commit_in_line(request, claim.commit.fences, timeout_s, claim)
        finally:
            self._under_way -= 1

    async def saved(self, doubt: OutcomeUnknown, request: Request, timeout_s: float) -> Decision | None:
        """As `commit` would have given it, or None if it never will be saved. Raises the doubt if that remains."""
        try:
            decision = await self.outcome(bytes.fromhex(doubt.id), timeout_s)
        except Error:  # which might pass for "nothing was written"
            raise doubt from None
        is_saved = decision and decision.verdict <= Verdict.EDITED
        return await self._with_logged_effects(decision, request, doubt) if decision and is_saved else None

    async def adopt(self, decision: Decision, request: Request) -> Decision:
        """As `commit` would have given it, had this process sent the request."""
        return await self._with_logged_effects(decision, request, in_doubt(decision.id, Error("Its round is unread.")))

    async def _with_logged_effects(self, decision: Decision, request: Request, doubt: OutcomeUnknown) -> Decision:
        if not (request.adds or request.prefixes):
            return decision
        try:
            [[frame]] = [frames async for frames in self._log.rounds(decision.round - 1, decision.round)]
        except Error:  # which would pass for "nothing was written"
            raise doubt from None
        return with_effects(decision, request, inline_writes(frame, decision.commit))

    async def outcome(self, id: bytes, timeout_s: float) -> Decision | None:
        return await self._settler.outcome(id, timeout_s)

    async def settle_abandoned_writes(self, timeout_s: float) -> None:
        await self._settler.settle_abandoned(timeout_s)

    def is_stuck(self, timeout_s: float) -> bool:
        """Whether a write that has waited in line for half its time should give up, since the line is not moving."""
        return self._env.now() - self._decided_at > timeout_s / 2 and not self._client.bucket.traffic.under_way

    async def close(self) -> None:
        self.is_closed = True
        name_in_current_error(self._unsettled.under_way.callers_writes)
        await self.writer.close()
        await self._settler.close()
        self._unsettled.under_way.close()

    async def _commit_in_line(
        self, request: Request, fences: Sequence[Fence], timeout_s: float, claim: Claim
    ) -> Decision:
        large = claim.commit.large
        takes_a_round = large is None and self._is_large(request)
        async with AsyncExitStack() as held:
            # In this order, no write holds anything that an earlier one of its keys still needs.
            await held.enter_async_context(self._in_line(self._places, timeout_s))
            place = held.enter_context(self._key_order.place(request, bool(large or takes_a_round or request.prefixes)))
            if place.is_wide:
                timeout_s = await self._in_key_order(place, timeout_s)
            if takes_a_round:
                await held.enter_async_context(self._in_line(self._large_places, timeout_s))
            if self.is_closed:  # while it waited
                raise Error(CLOSED)
            require_fences(fences)
            began_at = self._env.work_time()
            await self.settle_abandoned_writes(timeout_s)
            timeout_s = max(timeout_s / 2, timeout_s - (self._env.work_time() - began_at))
            if fences:
                request = replace(request, fences=request.fences + [(fence.key, fence.generation) for fence in fences])
            if isinstance(large, LargeWrite):
                decision = await self._commit_prepared(request, claim, timeout_s, large)
            else:
                decision = await self._commit(request, claim, timeout_s, large, place)
        if decision.verdict > Verdict.EDITED:
            raise refusal(decision, request)
        return decision

    @asynccontextmanager
    async def _in_line(self, places: asyncio.Semaphore, timeout_s: float) -> AsyncIterator[None]:
        """Waiting does not count against a write's time, for as long as those ahead are being decided."""
        left_s = self._env.patience(timeout_s / 2) if places.locked() else None
        async with places:
            if left_s and not left_s() and self.is_stuck(timeout_s):
                raise self._client.nothing_written()
            yield

    async def _in_key_order(self, place: Place, timeout_s: float) -> float:
        """Gives the time that is left. It waits on while writes are being decided, unless those ahead are failing."""
        if self._key_order.take_turn(place):
            return timeout_s
        began_at, decided, headway = self._env.work_time(), self._decided, self._client.headway()

        def is_moving() -> bool:
            nonlocal decided
            before, decided = decided, self._decided
            return headway.was_made() or (decided != before and place.failures_ahead < 2)

        try:
            async with self._env.timeout(timeout_s, unless=is_moving):
                await self._key_order.wait_for_turn(place)
        except TimeoutError:
            raise self._client.nothing_written("finish an earlier write of the same key") from None
        return max(timeout_s / 2, timeout_s - (self._env.work_time() - began_at))

    def _is_large(self, request: Request) -> bool:
        return request.key_count() > self._env.tuning.large_keys or request.size() > self._env.tuning.large_bytes

    async def _commit_prepared(self, request: Request, claim: Claim, timeout_s: float, large: LargeWrite) -> Decision:
        claim.check()
        await self._sleep_until(await self._announce(*large.download))
        left_s = self._env.patience(timeout_s)
        while True:
            claim.attach(write := Write(request, claim.commit.fences, self._replica.requests.count, large))
            decision = await self._decide(write, timeout_s)
            if decision.verdict is not Verdict.CANCELLED or not left_s():  # by a write that blocked its loop
                return decision

    async def _commit(
        self, request: Request, claim: Claim, timeout_s: float, untouched: Untouched | None, place: Place
    ) -> Decision:
        tuning, fences, preparations = self._env.tuning, claim.commit.fences, 0
        route = Route.FOREJUDGED if self._is_large(request) or untouched else Route.PLAIN
        patched = PatchedAhead(tuning)
        write: Write | None = None
        while True:
            claim.check()
            try:
                if route is not Route.PLAIN or request.writes.size() >= tuning.attachment_bytes:
                    at = await self._synced(timeout_s, may_be_outrun=not (write or preparations))
                    if request.lineage != at.lineage:
                        raise lineage_ended()
                    packed = await self._packer.pack(request, at, route, patched, untouched)
                    await self._sleep_until(packed.fetched_at)
                    if packed.large and not packed.request.forejudged:
                        await packed.large.advance(self._log, await self._synced(timeout_s))
                elif in_series := await self._place_in_series(request.writes.size(), timeout_s):
                    packed = await self._packer.attach(request, request.writes, in_series)
                else:
                    packed = None
                if not (place.is_wide or write):
                    timeout_s = await self._in_key_order(place, timeout_s)  # and nothing waits until it is in line
                claim.attach(write := self._write(request, packed, fences))
                if packed and route is Route.PLAIN:
                    write.changed_keys = changed_keys(request)  # with those of its attachment
                write.has_prefixes = bool(request.prefixes)  # a packed request has them only in its findings
                try:
                    decision = await self._decide(write, timeout_s)
                except OutcomeUnknown as doubt:
                    if saved := await self._saved_in_collected_round(write, request, doubt, timeout_s):
                        return saved
                    if write.request is None:
                        raise write.lost_lease() or self._client.nothing_written() from None
                    continue
                finally:
                    if packed:
                        self.writer.rounds.builder.preparations.own.remove(packed)
            except (Overtaken, Corrupt) as error:
                if untouched and isinstance(error, Overtaken):
                    raise Conflict(str(error)) from error
                if (preparations := preparations + 1) == _PREPARATIONS or isinstance(error, DamagedObject):
                    raise
                if isinstance(error, Corrupt):
                    self._replica.note_damage()
                continue
            if packed and decision.verdict > Verdict.EDITED:
                await self._packer.take_back(packed)
            if decision.verdict is Verdict.TOO_COSTLY and route is not Route.OWN_ROUND:
                route = Route.FOREJUDGED if route is Route.PLAIN else Route.OWN_ROUND
            elif decision.verdict is Verdict.CONFLICT and decision.key in patched.guessed:
                continue
            elif decision.verdict is Verdict.COMMITTED and write.written and (request.adds or request.prefixes):
                return with_effects(decision, request, write.written())
            elif decision.verdict not in (Verdict.COLLECTED, Verdict.CANCELLED):  # as by a copy of this checkout
                return decision

    async def _saved_in_collected_round(
        self, write: Write, request: Request, doubt: OutcomeUnknown, timeout_s: float
    ) -> Decision | None:
        """None if it never will be saved. Raises the doubt if that has another cause, or the trail cannot end it."""
        if not isinstance(doubt.__cause__, HistoryGone):
            raise doubt
        with naming_writes(write):
            return await self.saved(doubt, request, timeout_s)

    async def _place_in_series(self, size: int, timeout_s: float) -> Position | None:
        """Where the log is, if this write and a recent round are both hefty. Each swap would upload them all again.

        An attachment costs every machine a request instead. A counted fleet is short of those, and writes that share
        their rounds are uploaded only a few times.
        """
        tuning, replica = self._env.tuning, self._replica
        if size < tuning.hefty_bytes or self._under_way > 1 or self.writer.is_behind:
            return None
        if self._env.now() - replica.known.confirmed_at > tuning.inline_recent_s / 4:
            try:
                await asyncio.wait_for(self._synced(timeout_s), _LONGEST_LOOK_S)
            except TimeoutError:  # the choice is not worth waiting for a copy that cannot keep up
                return None
        if not (header := replica.known.header) or header.pace_ms or header.combining.is_shared:
            return None
        since = self._client.clock.fine_time() - tuning.inline_recent_s
        frames = replica.known.head.frames if replica.known.head else replica.latest
        return header.position if any(it.time > since and it.size >= tuning.hefty_bytes for it in frames) else None

    async def _announce(self, key: str, size: int) -> float:
        """Nobody can write past a commit without it. Gives the time by which those who are writing should have it."""
        tuning, replica = self._env.tuning, self._replica
        if size < tuning.announced_bytes or not replica.known.combining.combiner:
            return -math.inf
        with internal_writes(), suppress(Error):
            await self._decide(Write(Request(announces=key), [], replica.requests.count), _ANNOUNCING_S)
        return self._env.now() + tuning.quickest_poll_s + min(_LONGEST_LEAD_S, size / tuning.announced_bytes_per_s)

    async def _sleep_until(self, time: float) -> None:
        if (wait_s := time - self._env.now()) > 0:
            await asyncio.sleep(wait_s)

    def _write(self, request: Request, packed: Packed | None, fences: Sequence[Fence]) -> Write:
        if packed is None:
            return Write(request, fences, self._replica.requests.count)
        self.writer.rounds.builder.preparations.own.append(packed)
        large = None if packed.request.forejudged else packed.large
        return Write(packed.request, fences, self._replica.requests.count, large)

    async def _synced(self, timeout_s: float, may_be_outrun: bool = False) -> Position:
        """On a full link the copy may never be current. With `may_be_outrun`, being in the current lineage will do."""
        try:
            async with self._env.timeout(timeout_s, unless=self._client.headway().was_made):
                if may_be_outrun:
                    if not self._replica.known.confirmed_by:  # a read of the bell tells a full link from a long one
                        return await self.writer.read_ahead()
                    with suppress(TimeoutError):
                        async with asyncio.timeout(_LONGEST_LOOK_S + 3 * self._client.distance_s):
                            return (await self._log.whole_head()).position
                    lineage, header = await self._log.current_lineage(), self._replica.known.header
                    if header and header.position.lineage == lineage:
                        return header.position
                return (await self._log.whole_head()).position
        except (TimeoutError, Unavailable):
            raise self._client.nothing_written() from None

    async def _decide(self, write: Write, timeout_s: float) -> Decision:
        """The last part of the time goes to withdrawing the write, which turns "unknown" into "not written"."""
        withdrawal_s = min(_LONGEST_WITHDRAWAL_S, timeout_s / 5)
        withdraw = partial(self._withdraw, write, withdrawal_s)
        is_moving = self._client.headway(lambda: self._decided).was_made  # a slow link may carry others' first
        write.timers.append(self._env.call_later(timeout_s - withdrawal_s, withdraw, unless=is_moving))
        if not self._has_written:
            self._check_denials(write, Denials(self._client, Action.COMMIT))
        write.note_id = partial(self._unsettled.under_way.note, write)
        enlist(write)
        try:
            try:
                if self.is_closed:
                    write.give_up(Error(CLOSED))
                else:
                    self.writer.add(write)
                decision = await write.result
            finally:
                self._leave(write)
        except BaseException as error:
            name_in(error, [write])
            raise
        self._decided, self._decided_at = self._decided + 1, self._env.now()
        self._has_written |= decision.verdict <= Verdict.EDITED
        if decision.verdict is Verdict.CANCELLED and write.error:
            raise write.error
        return decision

    def _withdraw(self, write: Write, withdrawal_s: float) -> None:
        self.writer.withdraw(write, write.lost_lease() or self._client.nothing_written())
        # Counted from now, so that a process that was paused past its timeout still looks at the log.
        write.timers.append(
            self._env.call_later(withdrawal_s, lambda: write.give_up(self._client.unavailable("reach the log")))
        )

    def _check_denials(self, write: Write, denials: Denials) -> None:
        if denials.are_lasting and not self._has_written:
            self._withdraw(write, _DENIAL_CHECK_S)
        elif not self._has_written:
            loop = asyncio.get_running_loop()
            write.timers.append(loop.call_later(_DENIAL_CHECK_S, self._check_denials, write, denials))

    def _leave(self, write: Write) -> None:
        """However its caller stops waiting, a write that may still land is remembered."""
        while write.timers:  # they refer to it, and a cycle would leave each write to the garbage collector
            write.timers.pop().cancel()
        is_interrupted = write.may_land
        if not write.has_ended:
            write.give_up(Error("The write was interrupted."))
        retrieve_failure(write.result)
        write.note_id = write.check = None
        self._unsettled.note_end(write)
        if is_interrupted and not self.is_closed:
            self._settler.settle_unasked(write)
