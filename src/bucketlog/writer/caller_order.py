"""Keeps a commit in its caller's order, whatever the caller's event loop does.

A write deals first with each earlier call whose caller may have been interrupted without its hearing so.

- A call from an earlier run of the same loop is running again, so the write waits for it. If the oldest has not ended
  within the write's timeout, it is withdrawn, since it might hold up every later write for ever.
  A single commit in the write's own line is not waited for, since `line.py` keeps that order.
- If the call's loop stands still, the write takes its commit over: it settles the id, and sends the commit if need be.
- A reset cannot be taken over, nor can a call that has no commit yet, or those behind them in their line. The write
  cancels any id, and goes ahead. Such a call then goes on only if its loop has not stopped since it began, which shows
  that Ctrl-C has not passed it by.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient
from bucketlog.errors import Conflict, Error, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog.protocol.frames import Decision, Verdict
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.write_state import in_doubt
from bucketlog.replica.log import Log
from bucketlog.tasks import run_all
from bucketlog.writer.call.calls import Call, OpenCommit, current_call, current_place, earlier_runs, forget_if_closed
from bucketlog.writer.call.fencing import Fence, may_write_again
from bucketlog.writer.call.interruptions import CHECK_S, in_callers_order, numbers
from bucketlog.writer.call.large import LargeWrite, Untouched
from bucketlog.writer.call.line import Holds, Line, Place
from bucketlog.writer.call.naming import enlist, internal_writes, naming_writes
from bucketlog.writer.call.pending import Write
from bucketlog.writer.call.unsettled import UnsettledWrites
from bucketlog.writer.call.verdicts import refusal
from bucketlog.writer.commit import BEHIND_EARLIER, Committer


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
        self._passed_check = 0  # its number, drawn as it began

    async def commit(
        self,
        request: Request,
        place: Place,
        fences: Sequence[Fence],
        timeout_s: float,
        large: LargeWrite | Untouched | None,
    ) -> Decision:
        """The decision if the request was accepted; otherwise it raises.

        Under work that is suspended for an outage, it waits, and goes on under that work's next lease.
        """
        with naming_writes():
            while True:
                generations = [fence.generation for fence in fences]
                try:
                    decision = await self._commit_as_caller(OpenCommit(request, place, fences, timeout_s, large))
                    break
                except (LeaseLost, Unavailable, OutcomeUnknown) as error:
                    if not await may_write_again(fences, generations, error):
                        raise
                    if isinstance(error, OutcomeUnknown) and (
                        found := await self._committer.conclusion(error, place.write, request, timeout_s)
                    ):
                        decision = _accepted(found, request)
                        break
            old, new = request.lineage, decision.lineage
            rewound = (old, new) if old and old != new else None
            if rewound and (call := current_call()):
                call.rewound = rewound
            place.note_commit(rewound)
            return decision

    async def reach_front(self, place: Place, timeout_s: float) -> None:
        """Afterwards the calls that were ahead of it have ended, and any write that may still land is noted."""
        await self.behind_earlier_calls(timeout_s)
        await self._committer.wait_in_line(place, place.reach_front, timeout_s)

    async def behind_earlier_calls(self, timeout_s: float) -> None:
        """Afterwards no call that the caller may have abandoned can land, unless it is in its line or noted."""
        if not (runs := earlier_runs()):
            return
        place = current_place(self._unsettled.checkout_folder)
        line = place.line if place else None
        runs = [(run, left) for run, calls in runs if (left := [it for it in calls if not it.is_followed_in(line)])]
        calls = oldest = next((calls for _, calls in runs if any(call.is_running_here for call in calls)), [])
        await self._require_writable()
        try:
            async with self._client.env.timeout(timeout_s, unless=self._client.headway().was_made):
                for run, calls in runs:
                    while any(call.is_running_here for call in calls):
                        await asyncio.sleep(CHECK_S)
                    for call in calls:
                        if call.rewound and place:
                            place.lineage.follow_rewind(*call.rewound)
                    await self._overtake(calls, timeout_s)
                    forget_if_closed(run)
        except TimeoutError:
            if calls is oldest and (stuck := [call for call in calls if call.is_running_here]):
                for call in stuck:
                    call.is_withdrawn = True
                return await self.behind_earlier_calls(timeout_s)
            raise self._client.nothing_written(BEHIND_EARLIER) from None

    async def _overtake(self, calls: Sequence[Call], timeout_s: float) -> None:
        for call in calls:
            call.is_overtaken = True
        commits = [commit for call in calls for commit in list(call.commits)]
        taken = _to_take_over(commits)
        with internal_writes():
            for commit in commits:
                if commit not in taken:
                    self._cancel_ids(commit)
            await self._committer.settle_abandoned_writes(timeout_s)
            copies: dict[Line | None, Line] = {}
            await run_all(
                self._take_over(commit, copies.setdefault(commit.place.line, Line()), timeout_s) for commit in taken
            )
            await self._committer.settle_abandoned_writes(timeout_s)
        for call in calls:
            if call.is_withdrawn and call.place and call.run.loop is asyncio.get_running_loop():
                call.place.leave()

    async def _take_over(self, commit: OpenCommit, line: Line, timeout_s: float) -> None:
        holds = Holds.UNTIL_VERDICT if commit.place.holds is Holds.UNTIL_VERDICT else Holds.UNTIL_COMMIT
        place = Place(commit.place.lineage, line if commit.place.is_in_line else None, holds)
        place.stands_at = commit.place.stands_at
        try:
            outcome = await self._conclude(commit, place, timeout_s)
        except BaseException as error:
            place.end(error)
            raise
        place.end(outcome if isinstance(outcome, Error) else None)

    def _cancel_ids(self, commit: OpenCommit) -> None:
        for write in (each.write for each in (commit, *commit.copies())):
            if write and not write.has_ended and (id := write.id) not in (b"", write.cancelled_id):
                write.cancelled_id = id
                self._unsettled.add(id)

    async def _commit_as_caller(self, commit: OpenCommit) -> Decision:
        try:
            with commit:
                await self._send(commit)
                outcome = await self._conclude(commit, commit.place, commit.timeout_s)
        finally:
            for copy in commit.copies():
                if copy.loop is not commit.loop and (write := copy.exposed_write()):
                    enlist(write)
                    if write.may_land:
                        self._unsettled.add(write.id)
        if isinstance(outcome, Error):
            raise outcome
        return outcome

    async def _conclude(self, commit: OpenCommit, place: Place, timeout_s: float) -> Decision | Error:
        """Waits for its outcome, and takes it over whenever nobody is sending it."""
        while isinstance(state := commit.state(), OpenCommit):
            copy = state.taken_over(place, timeout_s)
            await (self._send(copy) if copy else asyncio.sleep(CHECK_S))
        return state

    async def _send(self, commit: OpenCommit) -> None:
        """Ends it, unless it is taken over meanwhile."""
        request, timeout_s = commit.request, commit.timeout_s
        try:
            for earlier in commit.earlier:
                write = earlier.write
                if write and write.id and (found := await self._conclusion_of(write, request, timeout_s)):
                    return commit.end(_accepted(found, request))
            with await in_callers_order(self._client, self._unsettled.checkout_folder, timeout_s):
                if self._passed_check < commit.number:
                    number = next(numbers)
                    await self._require_writable()
                    self._passed_check = number
                await self.behind_earlier_calls(timeout_s)
                if request.lineage:  # the one that it was planned in
                    decision = await self._committer.commit(request, commit)
                else:
                    decision = await self._commit_in_lineage(commit)
            commit.end(_accepted(decision, request))
        except Error as error:
            commit.end(error)
        finally:
            commit.is_dropped = True

    async def _commit_in_lineage(self, commit: OpenCommit) -> Decision:
        """A refusal in another lineage than it was sent in may have come before the writes ahead of it."""
        request, lineage, timeout_s = commit.request, commit.place.lineage, commit.timeout_s
        while True:
            tried = await lineage.to_send_in(self._client, self._log, timeout_s)
            try:
                decision = await self._committer.commit(replace(request, lineage=tried), commit)
            except Conflict as conflict:
                if not conflict.ends_call or await lineage.settle(self._client, self._log, timeout_s) == tried:
                    raise
                continue
            if decision.verdict <= Verdict.EDITED:
                lineage.settle_as(tried)
                return decision
            is_judged = decision.lineage == tried or decision.verdict is Verdict.LEASE_LOST
            if is_judged or await lineage.settle(self._client, self._log, timeout_s) == tried:
                return decision

    async def _conclusion_of(self, write: Write, request: Request, timeout_s: float) -> Decision | None:
        id = write.id
        doubt = in_doubt(id, Error("Its event loop stood still, and the log could not be read afterwards."))
        try:
            await self._require_writable()  # a copy cannot tell
            return await self._committer.conclusion(doubt, write, request, timeout_s)
        except Error:
            self._unsettled.add(id)
            raise doubt from None


def _accepted(decision: Decision, request: Request) -> Decision:
    if decision.verdict > Verdict.EDITED:
        raise refusal(decision, request)
    return decision


def _to_take_over(commits: Sequence[OpenCommit]) -> dict[OpenCommit, None]:
    """In their lines' order, and none that is behind a call which may write again once its loop runs."""
    by_place = {commit.place: commit for commit in commits if commit.can_be_taken_over}
    taken = [commit for place, commit in by_place.items() if not place.is_in_line]
    for line in filter(None, dict.fromkeys(place.line for place in by_place)):
        for place in line.places():
            taken += [by_place[place]] if place in by_place else []
            if place.holds is Holds.UNTIL_RETURN or (place.holds is Holds.UNTIL_COMMIT and not place.number):
                break
    return dict.fromkeys(taken)
