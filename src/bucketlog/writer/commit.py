"""One write from start to finish: it ends saved, refused or unknown."""

import asyncio
import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from bucketlog.bucket.client import Action, BucketClient, DamagedObject, Denials
from bucketlog.errors import Conflict, Corrupt, Error, HistoryGone, InvalidInput, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol import names
from bucketlog.protocol.frames import Decision, Verdict, attachment_payload, encode_attachment, inline_writes
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import Request, window_of
from bucketlog.protocol.records import MAX_VALUE_BYTES, Writes, show_key
from bucketlog.protocol.write_state import Stage, WriteState
from bucketlog.replica.replica import Replica
from bucketlog.tasks import retrieve_failure, run_all, stop
from bucketlog.writer.doubts import Doubts, as_errand, naming_writes
from bucketlog.writer.large import LargeCommit, LargeWrite, Overtaken, keys_under
from bucketlog.writer.pending import CLOSED, Fence, Write
from bucketlog.writer.writer import Writer

_LONGEST_WITHDRAWAL_S = 3.0
_DENIAL_CHECK_S = 0.7
_MOST_UNDER_WAY = 2000
_PREPARATIONS = 4


class Committer:
    """Gives each write its time limit, and keeps it behind those that this checkout abandoned earlier."""

    def __init__(self, client: BucketClient, local: LocalCopy, replica: Replica, doubts: Doubts) -> None:
        self._client = client
        self._env = client.env
        self._local = local
        self._replica = replica
        self.writer = Writer(client, local, replica)
        self._doubts = doubts
        self._settling: dict[bytes, asyncio.Task[None]] = {}
        self._has_written = False
        self._places = asyncio.Semaphore(_MOST_UNDER_WAY)
        self._decided_at = -math.inf
        self._large_in_doubt: WeakKeyDictionary[OutcomeUnknown, LargeWrite | None] = WeakKeyDictionary()
        self.is_closed = False

    async def commit(
        self, request: Request, fences: Sequence[Fence], timeout_s: float, large: LargeWrite | None = None
    ) -> Decision:
        """The decision if the request was accepted; otherwise it raises.

        Under work that is suspended for an outage, it waits, and goes on under that work's next lease.
        """
        while True:
            generations = [fence.generation for fence in fences]
            try:
                return await self._commit_in_line(request, fences, timeout_s, large)
            except (LeaseLost, Unavailable, OutcomeUnknown) as error:
                if not any([await fence.goes_on_after(old) for fence, old in zip(fences, generations, strict=True)]):
                    raise
                if isinstance(error, OutcomeUnknown):
                    try:
                        decision = await self.outcome(bytes.fromhex(error.id), timeout_s)
                    except HistoryGone:
                        raise error from None
                    if decision and decision.verdict <= Verdict.EDITED:
                        return await self._with_logged_effects(decision, request, error)

    async def _with_logged_effects(self, decision: Decision, request: Request, doubt: OutcomeUnknown) -> Decision:
        if not (request.adds or request.prefixes):
            return decision
        try:
            [[frame]] = [frames async for frames in self._replica.rounds(decision.round - 1, decision.round)]
        except Error:  # which would pass for "nothing was written"
            raise doubt from None
        return _with_effects(decision, request, inline_writes(frame, decision.commit), self._large_in_doubt.get(doubt))

    async def outcome(self, id: bytes, timeout_s: float) -> Decision | None:
        """The decision on an id, cancelling it if it is still open. None if it was never decided and never can be.

        `OutcomeUnknown` means that it may be asked again, and `HistoryGone` that the log can no longer tell.
        """
        window = window_of(id)
        try:
            async with asyncio.timeout(timeout_s):
                head = await self._replica.whole_head()
                if (at := head.position).round < window.start - 1 or not window:
                    raise InvalidInput(f"No write to this store has had the id {id.hex()}. Check the id and the store.")
                decision = await self._find_decision(id, head)
        except TimeoutError:
            raise OutcomeUnknown(str(self._client.unavailable("read the log")), id.hex()) from None
        except Unavailable as error:
            raise OutcomeUnknown(f"The outcome is not known yet. {error}", id.hex()) from error
        except HistoryGone as error:
            raise HistoryGone(
                f"The bucket no longer keeps the part of the log that would show whether {id.hex()} was saved, so "
                "asking again will not help. Look at the records that it would have written."
            ) from error
        if decision is None and at.round < window[-1]:
            write = Write(None, [], self._replica.last_sent)
            write.id, write.seen = id, at
            write.note_sent(window[-1])
            write.withdraw(_NeverDecided())
            with as_errand(), suppress(_NeverDecided):
                decision = await self._decide(write, timeout_s)
        self._doubts.remove(id)
        return decision

    async def settle_doubts(self, timeout_s: float) -> None:
        """Make sure that no write which was abandoned before now can land after the caller's next."""
        if not (ids := self._doubts.ids()):
            return
        try:
            async with asyncio.timeout(timeout_s):
                while ids:
                    with suppress(OutcomeUnknown):
                        await asyncio.gather(*(asyncio.shield(self._settle(id)) for id in ids))
                        return
                    await asyncio.sleep(_DENIAL_CHECK_S)
                    ids = [id for id in self._doubts.ids() if id in ids]
        except TimeoutError:
            raise self._client.nothing_written("settle an earlier write, which must not land after this one") from None

    @contextmanager
    def tracking(self, write: WriteState) -> Iterator[None]:
        """However the block ends, a write that may still land is remembered, and an interruption names it."""
        with naming_writes(write):
            try:
                yield
            finally:
                is_interrupted = write.may_land
                write.give_up(Error("The write was interrupted."))
                if write.stage is Stage.UNKNOWN:
                    self._doubts.add(write.id)
                if is_interrupted and not self.is_closed:
                    self._settle(write.id)

    async def close(self) -> None:
        self.is_closed = True
        await self.writer.close()
        await stop(*self._settling.values())

    def _settle(self, id: bytes) -> asyncio.Task[None]:
        async def settle() -> None:
            # Once its window has passed it cannot land, and what became of it is only its caller's concern.
            if self._replica.header is None or self._replica.header.position.round < window_of(id).stop - 1:
                with suppress(HistoryGone, InvalidInput):
                    await self.outcome(id, self._client.patience_s)
            self._doubts.remove(id)

        if id not in self._settling:
            task = self._settling[id] = asyncio.create_task(settle())
            task.add_done_callback(retrieve_failure)
            task.add_done_callback(lambda _: self._settling.pop(id))
        return self._settling[id]

    async def _find_decision(self, id: bytes, head: Head) -> Decision | None:
        window = window_of(id)
        after, through = window.start - 1, min(head.position.round, window[-1])
        forks = (lineage.fork for lineage in head.index.lineages if lineage.cause == "recover")
        if any(fork and fork.round <= after < fork.round + RECOVERY_GAP for fork in forks):
            return None  # the recovery kept nothing past its fork
        return await self._replica.find_decision(id, after, through)

    async def _commit_in_line(
        self, request: Request, fences: Sequence[Fence], timeout_s: float, large: LargeWrite | None
    ) -> Decision:
        """Waiting in line does not count against its time, for as long as those ahead are being decided."""
        called_at = self._env.now()
        async with self._places:
            if self._env.now() - max(called_at, self._decided_at) > timeout_s / 2:
                raise self._client.nothing_written()
            for fence in fences:
                fence.check()
            began_at = self._env.now()
            await self.settle_doubts(timeout_s)
            timeout_s = max(timeout_s / 2, timeout_s - (self._env.now() - began_at))
            if fences:
                request = replace(request, fences=request.fences + [(fence.key, fence.generation) for fence in fences])
            if large:
                decision = await self._decide(Write(request, fences, self._replica.last_sent, large), timeout_s)
            else:
                decision = await self._commit(request, fences, timeout_s)
        if decision.verdict > Verdict.EDITED:
            raise _refusal(decision, request)
        return decision

    async def _commit(self, request: Request, fences: Sequence[Fence], timeout_s: float) -> Decision:
        tuning, preparations = self._env.tuning, 0
        is_large = request.key_count() > tuning.large_keys
        is_first = True
        while True:
            try:
                if is_large or request.writes.size() >= tuning.attachment_bytes:
                    write = await self._prepare(request, fences, timeout_s, is_large)
                else:
                    write = Write(request, fences, self._replica.last_sent)
                attachment, large = write.request.attachment if write.request else "", write.large
                try:
                    decision = await self._decide(write, timeout_s)
                except OutcomeUnknown as doubt:
                    self._large_in_doubt[doubt] = large
                    raise
                finally:
                    self.writer.builder.preparations.own.pop(attachment, None)
            except (Overtaken, Corrupt) as error:
                if (preparations := preparations + 1) == _PREPARATIONS or isinstance(error, DamagedObject):
                    raise
                self._replica.is_damaged |= isinstance(error, Corrupt)
                continue
            if decision.verdict is Verdict.TOO_LATE and request.prefixes and not is_large:
                is_large = True
            elif decision.verdict is Verdict.OLD_LINEAGE and write.is_lineage_guessed and is_first:
                is_first = False  # the reset may have come before the call
            elif decision.verdict is Verdict.COMMITTED and write.decided_in and (request.adds or request.prefixes):
                return _with_effects(decision, request, inline_writes(write.decided_in, decision.commit), large)
            elif decision.verdict is not Verdict.COLLECTED:
                return decision

    async def _prepare(self, request: Request, fences: Sequence[Fence], timeout_s: float, is_large: bool) -> Write:
        """Upload its writes if they are many, and judge it ahead if it is large."""
        env, writes, large = self._env, request.writes, None
        at = await self._synced(timeout_s)
        view = self._local.view()
        request = replace(request, lineage=request.lineage or at.lineage)
        doomed = await env.offload(partial(keys_under, request, view)) if is_large and request.prefixes else []
        uploaded, payloads = Writes(), {}
        if doomed or writes.size() >= env.tuning.attachment_bytes or len(writes.keys) > env.tuning.large_keys:
            uploaded = Writes(writes.keys + doomed, writes.values + [None] * len(doomed))
            request = replace(request, writes=Writes(), attachment=names.new_object("attachments", at, env.random))

        async def upload() -> None:
            if request.attachment:
                data = await env.offload(partial(encode_attachment, uploaded, at))
                await self._client.create(request.attachment, data)
                payloads[request.attachment] = attachment_payload(at.store_id, data)

        async def judge_ahead() -> None:
            nonlocal large
            if is_large:
                large = await env.offload(partial(LargeCommit, request, uploaded, view, doomed))

        await run_all([upload(), judge_ahead()])
        if large:
            large.payloads = payloads
            await large.advance(self._replica, await self._synced(timeout_s))
        self.writer.builder.preparations.own |= payloads
        return Write(request, fences, self._replica.last_sent, large)

    async def _synced(self, timeout_s: float) -> Position:
        try:
            async with asyncio.timeout(timeout_s):
                return (await self._replica.whole_head()).position
        except (TimeoutError, Unavailable):
            raise self._client.nothing_written() from None

    async def _decide(self, write: Write, timeout_s: float) -> Decision:
        """The last part of the time goes to withdrawing the write, which turns "unknown" into "not written"."""
        loop = asyncio.get_running_loop()
        withdrawal_s = min(_LONGEST_WITHDRAWAL_S, timeout_s / 5)

        def withdraw(withdrawal_s: float) -> None:
            self.writer.withdraw(write, write.lost_lease() or self._client.nothing_written())
            # Counted from now, so that a process that was paused past its timeout still looks at the log.
            timers.append(
                loop.call_later(withdrawal_s, lambda: write.give_up(self._client.unavailable("reach the log")))
            )

        def check_denials(denials: Denials) -> None:
            if denials.are_lasting and not self._has_written:
                withdraw(_DENIAL_CHECK_S)
            elif not self._has_written:
                timers.append(loop.call_later(_DENIAL_CHECK_S, check_denials, denials))

        timers = [loop.call_later(timeout_s - withdrawal_s, withdraw, withdrawal_s)]
        check_denials(Denials(self._client, Action.COMMIT))
        write.result.add_done_callback(retrieve_failure)
        try:
            with self.tracking(write):
                if self.is_closed:
                    write.give_up(Error(CLOSED))
                else:
                    self.writer.add(write)
                decision = await write.result
        finally:
            for timer in timers:
                timer.cancel()
        self._decided_at = self._env.now()
        self._has_written |= decision.verdict <= Verdict.EDITED
        if decision.verdict is Verdict.CANCELLED and write.error:
            raise write.error
        return decision


class _NeverDecided(Error):
    pass


def _with_effects(
    decision: Decision, request: Request, written: dict[bytes, bytes | None], large: LargeWrite | None = None
) -> Decision:
    """Only the round says what an add came to, and what lay under a prefix."""
    named = set(request.writes.keys)
    deleted = sum(value is None and key not in named for key, value in written.items())
    deleted += large.deleted if isinstance(large, LargeCommit) else 0
    return replace(decision, totals={key: written[key] for key, _ in request.adds}, deleted=deleted)


def _refusal(decision: Decision, request: Request) -> Error:
    key = None if decision.key is None else show_key(decision.key)
    match decision.verdict:
        case Verdict.CONFLICT if decision.key and (faults := _faults(decision.key, request)):
            return Conflict(f"{key!r} {faults}, so nothing was written.", key)
        case Verdict.CONFLICT if key is not None:
            return Conflict(f"{key!r} is not as expected, so nothing was written. Read it again and retry.", key)
        case Verdict.CONFLICT:
            return Conflict("The log has moved on, so nothing was changed. Try again.")
        case Verdict.LEASE_LOST:
            return LeaseLost(f"The grant of {key!r} has closed, so nothing was written. Stop the work done under it.")
        case Verdict.OLD_LINEAGE:
            return Conflict("The store was rewound or recovered, so nothing was written. Read again and retry.")
        case Verdict.NOT_A_NUMBER:
            return Conflict(f"{key!r} does not hold a number to add to or bound, so nothing was written.", key)
        case _:
            return Unavailable("The write was withdrawn before it landed, so nothing was written. Try again.")


def _faults(key: bytes, request: Request) -> str:
    """The log names only the key, so this gives each rule on it that may have failed. Empty if it is only expected."""
    faults = [f"would be below {bound.decode()}" for bounded, bound in request.at_least if bounded == key]
    faults += [f"would be above {bound.decode()}" for bounded, bound in request.at_most if bounded == key]
    faults += [f"would have over {MAX_VALUE_BYTES:,} bytes" for patched, _ in request.patches if patched == key]
    expected = ["is not as expected" for expected, _ in request.expect if faults and expected == key]
    return " or ".join(expected + faults)
