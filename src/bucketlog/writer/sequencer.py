"""Keeps a commit in its caller's order, whatever the caller's event loop does.

A write deals first with each earlier call whose caller may have been interrupted without its hearing so.

- A call from an earlier run of the same loop is running again, so the write waits for it. If the oldest has not ended
  within the write's timeout, it is withdrawn, since it might hold up every later write for ever.
  A plain commit need wait only until each such call has sent its own. It then names their ids, and the judge keeps the
  order. So a line of them shares rounds.
- If the call's loop stands still, the write takes its commit over: it settles the id, and sends the commit if need be.
- A reset cannot be taken over, nor can a call that has no commit yet. The write cancels any id, and goes ahead. That
  call then goes on only if its loop has not stopped since it began, which shows that Ctrl-C has not passed it by.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import takewhile

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Conflict, Error, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.write_state import in_doubt
from bucketlog.replica.log import Log
from bucketlog.tasks import run_all
from bucketlog.writer.calls import (
    Call,
    Claim,
    OpenCommit,
    Sender,
    current_call,
    earlier_runs,
    forget_if_closed,
    lineage_of_current_call,
)
from bucketlog.writer.commit import Committer
from bucketlog.writer.fencing import Fence, may_write_again
from bucketlog.writer.large import LargeWrite, Untouched
from bucketlog.writer.lineage import CallLineage
from bucketlog.writer.naming import enlist, internal_writes, naming_writes
from bucketlog.writer.order import CHECK_S, in_callers_order
from bucketlog.writer.pending import OutOfOrder, Write
from bucketlog.writer.unsettled import UnsettledWrites

_MOST_FOLLOWED = 64  # ids in one proposal


class Sequencer:
    """Decides when one database's commits go to its `Committer`, and whether they go again."""

    def __init__(
        self,
        client: BucketClient,
        committer: Committer,
        unsettled: UnsettledWrites,
        log: Log,
        require_writable: Callable[[], Awaitable[None]],
    ) -> None:
        self._client = client
        self._committer = committer
        self._unsettled = unsettled
        self._log = log
        self._require_writable = require_writable
        self._senders: dict[Call, Sender] = {}  # of the calls that are one commit, while they send it themselves
        self._pause: asyncio.Future[None] | None = None

    async def commit(
        self,
        request: Request,
        lineage: CallLineage,
        fences: Sequence[Fence],
        timeout_s: float,
        large: LargeWrite | Untouched | None,
    ) -> Decision:
        """The decision if the request was accepted; otherwise it raises.

        Under work that is suspended for an outage, it waits, and goes on under that work's next lease.
        """
        with naming_writes():
            decision = await self._commit_through_outages(
                partial(OpenCommit, request, lineage, fences, large), timeout_s
            )
            if request.lineage and request.lineage != decision.lineage and (call := current_call()):
                call.rewound = request.lineage, decision.lineage
            return decision

    async def behind_earlier_calls(self, timeout_s: float, may_follow: bool = False) -> Sequence[Write]:
        """Afterwards no call that the caller may have abandoned can land, unless its id is noted as unsettled.

        With `may_follow`, that holds only once the writes that it gives are committed.
        """
        if not (runs := earlier_runs()):
            return ()
        calls = oldest = next((calls for _, calls in runs if any(call.is_running_here for call in calls)), [])
        await self._require_writable()
        try:
            async with self._client.env.timeout(timeout_s, unless=self._client.headway().was_made):
                if may_follow and (writes := await self._last_writes([call for _, each in runs for call in each])):
                    return writes
                for run, calls in runs:
                    while any(call.is_running_here for call in calls):
                        await asyncio.sleep(CHECK_S)
                    self._follow_rewinds(calls)
                    await self._overtake(calls, timeout_s)
                    forget_if_closed(run)
        except TimeoutError:
            if calls is oldest and (stuck := [call for call in calls if call.is_running_here]):
                for call in stuck:
                    call.is_withdrawn = True
                return await self.behind_earlier_calls(timeout_s, may_follow)
            raise self._client.nothing_written("finish an earlier write, which must not land after this one") from None
        return ()

    def _follow_rewinds(self, calls: Sequence[Call]) -> None:
        for call in calls:
            if call.rewound and (lineage := lineage_of_current_call(call.run.folder)):
                lineage.follow_rewind(*call.rewound)

    async def _last_writes(self, calls: Sequence[Call]) -> Sequence[Write]:
        """Those whose commits would show that all these calls have written their last. Empty if there are none such."""
        while True:
            if not any(call.is_running_here and not self._write_of(call) for call in reversed(calls)):
                writes = [self._write_of(call) for call in calls if call.depth]
                followed = {earlier for write in writes if write for earlier in write.follows}
                last = [write for write in writes if write and write not in followed] if all(writes) else []
                if len(last) <= _MOST_FOLLOWED:
                    return last
            await self._pause_together()

    def _write_of(self, call: Call) -> Write | None:
        write = sender.write if call.is_running_here and (sender := self._senders.get(call)) else None
        return write if write and write.can_be_followed else None

    async def _pause_together(self) -> None:
        """Those that wait wake in their order, in one turn of the loop. So each finds the write of the one before."""
        if self._pause is None or self._pause.done():
            self._pause = (loop := asyncio.get_running_loop()).create_future()
            loop.call_later(CHECK_S, self._pause.set_result, None)
        await asyncio.shield(self._pause)

    async def _overtake(self, calls: Sequence[Call], timeout_s: float) -> None:
        for call in calls:
            call.is_overtaken = True
        commits = [commit for call in calls for commit in list(call.commits)]
        sent = {commit: None for commit in commits if any(sender.write for sender in commit.senders)}
        with internal_writes():
            # One that was sent may have a cancellation on its way, behind which the others were waiting.
            for group in sent, [commit for commit in commits if commit not in sent]:
                await run_all(self._take_over(commit, timeout_s) for commit in group)
                await self._committer.settle_abandoned_writes(timeout_s)

    async def _take_over(self, commit: OpenCommit, timeout_s: float) -> None:
        if commit.can_be_taken_over:
            await self._conclude(commit, timeout_s)
            return
        for write in (sender.write for sender in commit.senders):
            if write and not write.has_ended and (id := write.id) not in (b"", write.cancelled_id):
                write.cancelled_id = id
                self._unsettled.add(id)

    async def _commit_through_outages(self, new_commit: Callable[[], OpenCommit], timeout_s: float) -> Decision:
        while True:
            commit = new_commit()
            request, generations = commit.request, [fence.generation for fence in commit.fences]
            try:
                return await self._commit_as_caller(commit, timeout_s)
            except (LeaseLost, Unavailable, OutcomeUnknown) as error:
                if not await may_write_again(commit.fences, generations, error):
                    raise
                saved = isinstance(error, OutcomeUnknown) and await self._committer.saved(error, request, timeout_s)
                if saved:
                    return saved

    async def _commit_as_caller(self, commit: OpenCommit, timeout_s: float) -> Decision:
        try:
            with commit:
                outcome = await self._conclude(commit, timeout_s)
        finally:
            for sender in commit.senders:
                if sender.loop is not asyncio.get_running_loop() and (write := sender.exposed_write()):
                    enlist(write)
                    if write.may_land:
                        self._unsettled.add(write.id)
        if isinstance(outcome, Error):
            raise outcome
        return outcome

    async def _conclude(self, commit: OpenCommit, timeout_s: float) -> Decision | Error:
        """Sends it, unless another does. Only a sender that has not been replaced can say how it ended."""
        while (outcome := commit.outcome) is None:
            if (claim := commit.claim()) is None:
                await asyncio.sleep(CHECK_S)
                continue
            try:
                claim.end(await self._send(claim, timeout_s))
            except Error as error:
                claim.end(error)
            finally:
                claim.end(None)
        return outcome

    async def _send(self, claim: Claim, timeout_s: float) -> Decision:
        request = claim.commit.request
        for earlier in takewhile(lambda sender: sender is not claim.sender, claim.commit.senders):
            write = earlier.write
            if write and write.id and (saved := await self._saved_under(write.id, request, timeout_s)):
                return saved
        await self._require_writable()
        with await in_callers_order(self._client, self._unsettled.checkout_folder, timeout_s):
            if (call := current_call()) and call is claim.commit.call and call.is_one_commit:
                return await self._send_in_line(request, claim, call, timeout_s)
            await self.behind_earlier_calls(timeout_s)
            return await self._commit_in_lineage(request, claim, timeout_s)

    async def _send_in_line(self, request: Request, claim: Claim, call: Call, timeout_s: float) -> Decision:
        self._senders[call], began_at = claim.sender, self._client.env.work_time()
        try:
            while True:
                claim.sender.follows = await self.behind_earlier_calls(timeout_s, may_follow=True)
                try:
                    return await self._commit_in_lineage(request, claim, timeout_s)
                except OutOfOrder:
                    if self._client.env.work_time() - began_at > timeout_s / 2 and self._committer.is_stuck(timeout_s):
                        raise self._client.nothing_written() from None
        finally:
            claim.sender.follows = ()
            del self._senders[call]

    async def _commit_in_lineage(self, request: Request, claim: Claim, timeout_s: float) -> Decision:
        """In its call's, unless it names the one that it was planned in."""
        if request.lineage:
            return await self._committer.commit(request, claim, timeout_s)
        lineage = claim.commit.lineage
        while True:
            tried = await lineage.to_send_in(self._client, self._log, timeout_s)
            try:
                decision = await self._committer.commit(replace(request, lineage=tried), claim, timeout_s)
            except Conflict as conflict:
                if not conflict.ends_call or await lineage.settle(self._client, self._log, timeout_s) == tried:
                    raise
            else:
                lineage.settle_as(tried)
                return decision

    async def _saved_under(self, id: bytes, request: Request, timeout_s: float) -> Decision | None:
        doubt = in_doubt(id, Error("Its event loop stood still, and the log could not be read afterwards."))
        try:
            await self._require_writable()  # a copy cannot tell
            return await self._committer.saved(doubt, request, timeout_s)
        except Error:
            self._unsettled.add(id)
            raise doubt from None
