"""One write from start to finish: it ends saved, refused or unknown."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import Action, BucketClient, DamagedObject, Denials
from bucketlog.errors import (
    CLOSED,
    Conflict,
    Corrupt,
    Error,
    HistoryGone,
    OutcomeUnknown,
    Unavailable,
)
from bucketlog.job_clock import current_clock
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol.frames import Decision, Verdict, inline_writes
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM
from bucketlog.protocol.write_state import in_doubt
from bucketlog.replica.log import Log
from bucketlog.tasks import Children, retrieve_failure
from bucketlog.writer.call.calls import OpenCommit
from bucketlog.writer.call.fencing import Fence, require_fences
from bucketlog.writer.call.large import LargeWrite, Overtaken, PatchedAhead, Untouched
from bucketlog.writer.call.line import Line, Place
from bucketlog.writer.call.naming import enlist, internal_writes, name_in, name_in_current_error, naming_writes
from bucketlog.writer.call.packing import Packed, Packer, Route
from bucketlog.writer.call.pending import Write
from bucketlog.writer.call.unsettled import UnsettledWrites
from bucketlog.writer.call.verdicts import lineage_ended, with_effects
from bucketlog.writer.driver import Writer
from bucketlog.writer.policy.backlog import Backlog
from bucketlog.writer.policy.timing import most_posted
from bucketlog.writer.settling import Settler

_HINDERED_TIMEOUTS = 10  # then a job's write gives up, since its runner alone may be in trouble
_LONGEST_WITHDRAWAL_S = 3.0
_DENIAL_CHECK_S = 0.7
_ANNOUNCING_S, _LONGEST_LEAD_S = 5.0, 20.0
_LONGEST_LOOK_S = 1.5  # at the log, by a write that can do without it
_MOST_UNDER_WAY, _MOST_LARGE_UNDER_WAY = 2000, 4
_PREPARATIONS = 4
_MOST_WAIT = 0.6  # of a write's timeout, since the log's rate varies, and the last part goes to withdrawing it
_GO_AGAIN = Verdict.COLLECTED, Verdict.RULES_CHANGED, Verdict.CANCELLED  # the last as by a copy of this checkout

BEHIND_EARLIER = "finish an earlier write, which must not land after this one"


class Committer:
    """Gives each write its time limit, and keeps it behind its line and the writes that this checkout abandoned."""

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
        self._room_to_lead, self._room_to_follow = (asyncio.Semaphore(_MOST_UNDER_WAY) for _ in range(2))
        self._large_room = asyncio.Semaphore(_MOST_LARGE_UNDER_WAY)  # each waits for the others' rounds
        self._under_way = 0
        self._backlog = Backlog()
        self._lingering: list[Place] = []
        self._children = Children()
        self._decided, self._decided_at = 0, -math.inf
        self.is_closed = False

    async def commit(self, request: Request, commit: OpenCommit) -> Decision:
        """Its last decision, which may be a refusal."""
        place, fences, large, left_s = commit.place, commit.fences, commit.large, commit.timeout_s
        place.require_turn()
        room, is_large, is_counted = None, self._is_large(request), False
        if is_unordered := not (place.ahead or place.number):
            self._require_time(request, commit)
        self._under_way += 1
        try:
            if not place.number:  # one that goes again takes no room, since those behind it may have all
                if place.is_linked:
                    if not place.may_open:
                        left_s = await self._left_after(
                            self.wait_in_line(place, place.wait_to_open, left_s), left_s, commit
                        )
                    place.linger, place.on_passing = self._linger, self.writer.attend_to
                    place.open()
                room = await self._take_room(place, large is None and is_large, commit.timeout_s)
            self._backlog.waiting += (is_counted := is_unordered)  # a wait for room costs no write its time
            if self.is_closed:  # while it waited
                raise Error(CLOSED)
            require_fences(fences)
            if self._settler.has_work(commit.number):
                left_s = await self._left_after(self._settler.settle_in_a_pass(left_s), left_s, commit)
            if fences:
                request = replace(request, fences=request.fences + [(fence.key, fence.generation) for fence in fences])
            if isinstance(large, LargeWrite):
                return await self._commit_prepared(request, commit, left_s, large)
            return await self._commit(
                request, commit, left_s, large, Route.FOREJUDGED if is_large or large else Route.PLAIN
            )
        finally:
            self._under_way -= 1
            self._backlog.waiting -= is_counted
            if room:
                room.release()

    def _require_time(self, request: Request, commit: OpenCommit) -> None:
        """Leases, jobs, what is written under them, and upkeep are never refused for the others."""
        if (wait_s := self._backlog.wait_s(self._env.now())) > _MOST_WAIT * commit.timeout_s and not (
            commit.fences or request.edit or any(key.startswith(SYSTEM) for key in request.writes.keys)
        ):
            raise Unavailable(
                f"Nothing was written. This process has more writes than the log is taking: the "
                f"{self._backlog.waiting:,} that are waiting will need {wait_s:.0f} s",
                advice="Try again later, or put more changes in each commit.",
            )

    async def _left_after(self, waiting: Awaitable[None], timeout_s: float, commit: OpenCommit) -> float:
        """The time that a wait for earlier writes leaves it. None is sent when it would be time to withdraw it."""
        left_s, is_moving = self._env.patience(timeout_s), self._is_moving(commit.place.line)
        await waiting
        # It can have outlasted its timeout only by moving, or by a pause. A job must not fail for others' writes.
        if not left_s() or is_moving() or current_clock():
            return commit.timeout_s
        if left_s() <= _withdrawal_s(commit.timeout_s):
            raise self._client.nothing_written(BEHIND_EARLIER)
        return left_s()

    async def wait_in_line(self, place: Place, wait: Callable[[], Awaitable[None]], timeout_s: float) -> None:
        """It goes on past the timeout only while the line or a transfer is moving."""
        try:
            async with self._env.timeout(timeout_s, unless=self._is_moving(place.line)):
                await wait()
        except TimeoutError:
            raise self._client.nothing_written(BEHIND_EARLIER) from None

    def _is_moving(self, line: Line | None) -> Callable[[], bool]:
        """Gives whether it has moved since last asked, or a transfer has: a slow link may carry others' first."""
        headway, moves = self._client.headway(lambda: self._decided), line and line.moves
        jobs_line = line if current_clock() else None
        was_hindered = self._was_hindered() if current_clock() else bool

        def is_moving() -> bool:
            nonlocal moves
            before, moves = moves, line and line.moves
            is_behind = bool(jobs_line and jobs_line.is_behind_a_long_call)
            return headway.was_made() or moves != before or is_behind or was_hindered()

        return is_moving

    def _was_hindered(self) -> Callable[[], bool]:
        """Gives whether a request has failed since last asked. A job's renewals do not prove that commits work."""
        failures, timeouts = self._client.other_failures, 0

        def was_hindered() -> bool:
            nonlocal failures, timeouts
            before, failures, timeouts = failures, self._client.other_failures, timeouts + 1
            return failures != before and timeouts < _HINDERED_TIMEOUTS

        return was_hindered

    async def _take_room(self, place: Place, is_large: bool, timeout_s: float) -> asyncio.Semaphore:
        """Calls ask in their lines' order, so none waits for room that one behind it has.

        Waiting does not count against a write's time, for as long as others are being decided.
        """
        room = (
            self._large_room
            if is_large
            else self._room_to_follow
            if place.number and place.ahead
            else self._room_to_lead
        )
        left_s = self._env.patience(timeout_s / 2) if room.locked() else None
        await room.acquire()
        is_stuck = left_s and not left_s() and self._env.now() - self._decided_at > timeout_s / 2
        if is_stuck and not self._client.bucket.traffic.under_way:
            room.release()
            raise self._client.nothing_written()
        return room

    def _linger(self, place: Place) -> None:
        """Its call has ended, but its write may yet land. Those behind it have already settled the earlier ones."""
        if self.is_closed:
            return place.leave()
        self._lingering.append(place)
        self._children.ensure(self._settle_lingering)

    async def _settle_lingering(self) -> None:
        while places := self._lingering.copy():
            try:
                await self.settle_abandoned_writes(self._client.patience_s)
            except Error:
                await asyncio.sleep(_DENIAL_CHECK_S)
                for place in reversed(places):
                    if not place.behind:  # any later call settles it for itself
                        place.leave()
            else:
                for place in places:
                    place.leave()
            self._lingering = [place for place in self._lingering if place.is_in_line]

    async def conclusion(
        self, doubt: OutcomeUnknown, write: Write | None, request: Request, timeout_s: float
    ) -> Decision | None:
        """As `commit` would have given it, or None if the request may go again. Raises the doubt if that remains."""
        try:
            decision = await self.outcome(bytes.fromhex(doubt.id), timeout_s)
        except Error:  # which might pass for "nothing was written"
            raise doubt from None
        if decision and decision.verdict <= Verdict.EDITED:
            return await self._with_logged_effects(decision, request, doubt)
        return decision if decision and write and write.is_last_with(decision) else None  # later ones may have landed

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

    async def close(self) -> None:
        self.is_closed = True
        name_in_current_error(self._unsettled.under_way.callers_writes)
        await self.writer.close()
        await self._children.close()
        for place in self._lingering:
            place.leave()
        await self._settler.close()
        self._unsettled.under_way.close()

    def _is_large(self, request: Request) -> bool:
        return request.key_count() > self._env.tuning.large_keys or request.size() > self._env.tuning.large_bytes

    async def _commit_prepared(
        self, request: Request, commit: OpenCommit, timeout_s: float, large: LargeWrite
    ) -> Decision:
        commit.check()
        await self._sleep_until(await self._announce(*large.download))
        left_s = self._env.patience(timeout_s)
        while True:
            commit.attach(write := Write(request, commit.fences, self._replica.requests.count, large))
            decision = await self._decide(write, timeout_s, commit.place.line)
            if decision.verdict is not Verdict.CANCELLED or not left_s():  # by a write that blocked its loop
                return decision

    async def _commit(
        self, request: Request, commit: OpenCommit, timeout_s: float, untouched: Untouched | None, route: Route
    ) -> Decision:
        tuning, fences, preparations = self._env.tuning, commit.fences, 0
        patched, size = PatchedAhead(tuning), request.writes.size()
        write: Write | None = None
        while True:
            commit.check()
            packed = None
            try:
                if route is not Route.PLAIN or size >= tuning.attachment_bytes:
                    at = await self._synced(timeout_s, may_be_outrun=not (write or preparations))
                    if request.lineage != at.lineage:
                        raise lineage_ended()
                    packed = await self._packer.pack(request, at, route, patched, untouched)
                    await self._sleep_until(packed.fetched_at)
                    if packed.large and not packed.request.forejudged:
                        await packed.large.advance(self._log, await self._synced(timeout_s))
                elif size >= tuning.hefty_bytes and (in_series := await self._place_in_series(timeout_s)):
                    packed = await self._packer.attach(request, request.writes, in_series)
                commit.attach(write := self._write(request, packed, fences))
                if patched.guessed:
                    write.may_be_replanned, write.stands_at = True, None
                write.has_prefixes = bool(request.prefixes)  # a packed request has them only in its findings
                try:
                    decision = await self._decide(write, timeout_s, commit.place.line)
                except OutcomeUnknown as doubt:
                    found = await self._found_in_collected_round(write, request, doubt, timeout_s)
                    if not found or found.verdict > Verdict.EDITED:
                        await self._packer.take_back(packed)
                    if found:
                        return found
                    if write.request is None:
                        raise write.lost_lease() or self._client.nothing_written() from None
                    continue
                finally:
                    if packed:
                        self.writer.rounds.builder.preparations.own.remove(packed)
            except (Overtaken, Corrupt) as error:
                await self._packer.take_back(packed)
                if untouched and isinstance(error, Overtaken):
                    raise Conflict(str(error)) from error
                if (preparations := preparations + 1) == _PREPARATIONS or isinstance(error, DamagedObject):
                    raise
                if isinstance(error, Corrupt):
                    self._replica.note_damage()
                continue
            if decision.verdict > Verdict.EDITED:
                await self._packer.take_back(packed)
            if decision.verdict is Verdict.TOO_COSTLY and route is not Route.OWN_ROUND:
                route = Route.FOREJUDGED if route is Route.PLAIN else Route.OWN_ROUND
            elif decision.verdict is Verdict.CONFLICT and decision.key in patched.guessed:
                continue
            elif decision.verdict is Verdict.COMMITTED and write.written and (request.adds or request.prefixes):
                return with_effects(decision, request, write.written())
            elif decision.verdict not in _GO_AGAIN:
                return decision

    async def _found_in_collected_round(
        self, write: Write, request: Request, doubt: OutcomeUnknown, timeout_s: float
    ) -> Decision | None:
        """None if it may go again. Raises the doubt if that has another cause, or the trail cannot end it."""
        if not isinstance(doubt.__cause__, HistoryGone):
            raise doubt
        with naming_writes(write):
            return await self.conclusion(doubt, write, request, timeout_s)

    async def _place_in_series(self, timeout_s: float) -> Position | None:
        """Where the log is, if a recent round is hefty, as this write is. Each swap would upload them all again.

        An attachment costs every machine a request instead. A counted fleet is short of those, and writes that share
        their rounds are uploaded only a few times.
        """
        tuning, replica = self._env.tuning, self._replica
        if self._under_way > 1 or self.writer.is_behind:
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

    async def _decide(self, write: Write, timeout_s: float, line: Line | None = None) -> Decision:
        """The last part of the time goes to withdrawing the write, which turns "unknown" into "not written"."""
        withdrawal_s = _withdrawal_s(timeout_s)
        withdraw = partial(self._withdraw, write, withdrawal_s)
        is_moving = self._is_moving(line)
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
        if self._backlog.waiting:
            self._backlog.note_decided(self._decided_at, most_posted(self._replica.known.combining.crowd))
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


def _withdrawal_s(timeout_s: float) -> float:
    return min(_LONGEST_WITHDRAWAL_S, timeout_s / 5)
