"""Ends the doubt about writes that nobody is sending any more: it finds each in the log, or has it cancelled."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import CLOSED, Error, HistoryGone, InvalidInput, OutcomeUnknown, Unavailable
from bucketlog.protocol.frames import Decision, Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import window_of
from bucketlog.replica.log import Log
from bucketlog.tasks import retrieve_failure, start_lazily, stop
from bucketlog.writer.call.naming import internal_writes
from bucketlog.writer.call.pending import Write
from bucketlog.writer.call.unsettled import UnsettledWrites
from bucketlog.writer.driver import Writer

_RETRY_S = 0.7
_SERVED_WAIT_S, _SERVED_CHECK_S = 2.0, 0.005

Decide = Callable[[Write, float], Awaitable[Decision]]


class Settler:
    """A killed burst leaves thousands of ids, and thousands of writes may wait for them. All share one pass."""

    def __init__(
        self, client: BucketClient, log: Log, writer: Writer, unsettled: UnsettledWrites, decide: Decide
    ) -> None:
        self._client, self._env = client, client.env
        self._log, self._replica = log, log.replica
        self._writer = writer
        self._unsettled = unsettled
        self._decide = decide
        self._seen: dict[bytes, Position] = {}  # how far the interrupted writes of this process had read
        self._pass: asyncio.Task[None] | None = None
        self._begun = self._completed = 0  # the numbers of the last such passes
        self._unasked: set[asyncio.Task[None]] = set()

    async def outcome(self, id: bytes, timeout_s: float) -> Decision | None:
        """The decision on an id, cancelling it if it is still open. None if it was never decided and never can be.

        `OutcomeUnknown` means that it may be asked again, and `HistoryGone` that the log can no longer tell.
        """
        at, found, gone = await self._look_up([id], timeout_s)
        if not _may_have_been_drawn(id, at):
            raise InvalidInput(f"No write to this store has had the id {id.hex()}. Check the id and the store.")
        decision = await self._conclude(id, at, found.get(id), timeout_s)
        if gone and not (decision and decision.verdict <= Verdict.EDITED):
            raise HistoryGone(
                f"The bucket no longer keeps the part of the log that would show whether {id.hex()} was saved, so "
                "asking again will not help. Look at the records that it would have written."
            ) from gone
        return decision

    def has_work(self, since: float = math.inf) -> bool:
        return (self._pass is not None and not self._pass.done()) or self._unsettled.has_any(since)

    async def settle_abandoned(self, timeout_s: float) -> None:
        """Make sure that no write which was abandoned before now can land after the caller's next."""
        if self.has_work():
            await self.settle_in_a_pass(timeout_s)

    async def settle_in_a_pass(self, timeout_s: float) -> None:
        begun = self._begun  # a pass that has begun may lack some of the ids
        try:
            async with self._env.timeout(timeout_s, unless=self._client.headway().was_made):
                while self._completed <= begun:
                    if self._pass is None or self._pass.done():
                        self._pass = start_lazily(self._make_pass(min(_SERVED_WAIT_S, timeout_s / 4)))
                        self._pass.add_done_callback(retrieve_failure)
                    await asyncio.wait([shared := self._pass])
                    if shared.cancelled():
                        raise Error(CLOSED)
                    shared.result()
        except TimeoutError:
            raise self._client.nothing_written("settle an earlier write, which must not land after this one") from None

    def settle_unasked(self, write: Write) -> None:
        """For one that has just been interrupted, and noted as unsettled."""
        if write.seen:
            self._seen[write.id] = write.seen
        self._unasked.add(task := start_lazily(self.settle_abandoned(self._client.patience_s)))
        task.add_done_callback(retrieve_failure)
        task.add_done_callback(self._unasked.discard)

    async def close(self) -> None:
        await stop(*self._unasked, self._pass)

    async def _make_pass(self, wait_s: float) -> None:
        self._begun += 1
        try:
            await self._settle(await self._left_after_servers(self._unsettled.ids(), wait_s))
            self._completed = self._begun
        except OutcomeUnknown:
            await asyncio.sleep(_RETRY_S)

    async def _left_after_servers(self, ids: list[bytes], wait_s: float) -> list[bytes]:
        """A `serve` gets a moment to end its own, or to vouch for their clients. If they are cancelled, it sends a
        living client's again.

        Only its second vouch is sure to rest on a look that it took after this call began.
        """
        left_s, first = self._env.patience(wait_s), self._unsettled.served_elsewhere()
        served, vouched = first, set[bytes]()
        awaited = set(ids).difference(self._unsettled.ids(vouched=first)) if first else ()  # and not abandoned
        while left_s() and not (served.keys() - vouched).isdisjoint(awaited):
            await asyncio.sleep(_SERVED_CHECK_S)
            served = self._unsettled.served_elsewhere()
            vouched |= {id for id, count in served.items() if (count - first.get(id, count)) % 256 > 1}
        unsettled = set(self._unsettled.ids(vouched))
        return [id for id in ids if id in unsettled]

    async def _settle(self, ids: list[bytes]) -> None:
        timeout_s, seen, self._seen = self._client.patience_s, self._seen, {}
        if ids and not self._replica.known.header:  # their windows have often passed, which spares a search of the log
            with suppress(Unavailable):
                await self._writer.read_ahead()
        starts: dict[bytes, Position] = {}  # those to cancel, and how far the log holds no decision on each
        if self._writer.is_behind:  # their answers will come long before the log does
            starts = {id: seen[id] for id in ids if id in seen}
        # Once its window has passed one cannot land, and what became of it is only its caller's concern.
        if sought := [id for id in ids if id not in starts and self._replica.known.round < window_of(id).stop - 1]:
            at, found, _ = await self._look_up(sought, timeout_s)
            starts |= {id: at for id in sought if id not in found and _may_have_been_drawn(id, at)}
        for id in ids:
            if id not in starts:
                self._unsettled.remove(id)
        endings = (self._conclude(id, start, None, timeout_s) for id, start in starts.items())
        for ending in await asyncio.gather(*endings, return_exceptions=True):
            if isinstance(ending, BaseException):
                raise ending

    async def _look_up(
        self, ids: Sequence[bytes], timeout_s: float
    ) -> tuple[Position, dict[bytes, Decision], HistoryGone | None]:
        """Where the log is, its decisions on the ids up to there, and whether it has dropped any that matter."""
        try:
            async with self._env.timeout(timeout_s, unless=self._client.headway().was_made):
                at = (head := await self._log.whole_head()).position
                drawn = [id for id in ids if _may_have_been_drawn(id, at)]
                found, gone = await self._find(drawn, head)
                rests_on_newest = (
                    found[id].round == at.round if id in found else at.round >= window_of(id)[-1] for id in drawn
                )
                # Its maker may have been cut off. Whoever may not write needs another to have stored its spare.
                if any(rests_on_newest) and head.names_spares_ahead:
                    await self._log.confirmer.confirm_last(head)
                return at, found, gone
        except TimeoutError:
            raise OutcomeUnknown(str(self._client.unavailable("read the log")), ids[0].hex()) from None
        except (Unavailable, HistoryGone) as error:
            raise OutcomeUnknown(f"The outcome is not known yet. {error}", ids[0].hex()) from error

    async def _find(self, ids: list[bytes], head: Head) -> tuple[dict[bytes, Decision], HistoryGone | None]:
        ids, gone = [id for id in ids if not _was_left_out(id, head)], None
        while ids:
            after = min(window_of(id).start for id in ids) - 1
            through = min(head.position.round, max(window_of(id)[-1] for id in ids))
            try:
                return await self._log.find_decisions(ids, after, through), gone
            except HistoryGone as error:  # the oldest may be undecided, so they must still be cancelled
                ids, gone = [id for id in ids if window_of(id).start - 1 > after], error
        return {}, gone

    async def _conclude(self, id: bytes, at: Position, decision: Decision | None, timeout_s: float) -> Decision | None:
        """`decision` is what the log holds up to `at`. If none, whichever comes first after that, if any does."""
        if decision is None and at.round < (last_round := window_of(id)[-1]):
            write = Write(None, [], self._replica.requests.count)
            write.id, write.seen = id, at
            write.note_sent(last_round)
            write.withdraw(_NeverDecided())
            with internal_writes(), suppress(_NeverDecided):
                decision = await self._decide(write, timeout_s)
        self._unsettled.remove(id)
        return decision


def _may_have_been_drawn(id: bytes, at: Position) -> bool:
    return bool(window := window_of(id)) and at.round >= window.start - 1


def _was_left_out(id: bytes, head: Head) -> bool:
    """A recovery keeps nothing past its fork."""
    forks = (lineage.fork for lineage in head.index.lineages if lineage.cause == "recover")
    return any(fork and fork.round <= window_of(id).start - 1 < fork.round + RECOVERY_GAP for fork in forks)


class _NeverDecided(Error):
    pass
