"""What runners do for the whole fleet: submit slots and triggers' jobs, requeue orphans, release held jobs, and tidy.

Any runner may do any of them, since each commit has preconditions. They take turns by their place in line.
"""

import math
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import suppress
from itertools import islice
from typing import Any, Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import hooks, keys, ledger, pruning
from bucketlog.jobs.ledger.holds import HoldsEdit
from bucketlog.jobs.ledger.ledger import Capabilities
from bucketlog.jobs.output import output
from bucketlog.jobs.runner.board import Board
from bucketlog.jobs.runner.matching import ClaimTiming
from bucketlog.jobs.runner.missed_turns import MissedTurns
from bucketlog.jobs.runner.reporter import Reporter
from bucketlog.jobs.runner.scheduler import Scheduler
from bucketlog.jobs.runner.triggering import Triggering
from bucketlog.jobs.schedules.schedules import mark_key
from bucketlog.leases.grants import is_recovering
from bucketlog.local.view import LocalView
from bucketlog.maintenance import leftovers
from bucketlog.maintenance.waiting import must_download
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import prefix_end

_BATCH_JOBS: Final = 2000
_LEDGER: Final = [(keys.JOB, prefix_end(keys.JOB))]
_READING_SLOWNESS: Final = 5.0  # of a chore that may have to read much history
_CLOCK_LAG_S: Final = 2.0  # by which a slot's time may have passed before the bucket's dates prove it


class JobChore(Struct, frozen=True):
    do: Callable[[], Coroutine[Any, Any, None]]
    due_at: float  # by this process's clock
    marks: list[bytes] = []  # of the names that a runner must define to do it
    notice_s: float = 0.0  # for so long before `due_at`, the need for it may be there already
    absent: frozenset[bytes] = frozenset()  # runners that have no turn at it
    slowness: float = 1.0  # by which each turn is longer

    def suits(self, capabilities: Capabilities) -> bool:
        return all(key.removeprefix(keys.MARK).decode() in capabilities.jobs for key in self.marks)


class Chores:
    """The chores that one runner sees coming."""

    def __init__(
        self,
        checkout: Checkout,
        board: Board,
        definitions: Mapping[str, JobDefinition],
        reporter: Reporter,
        name: str,
    ) -> None:
        self._checkout = checkout
        self._board = board
        self._started_at = checkout.env.now()
        self._turns = MissedTurns(board, keys.runner_of(keys.slot_key(name, 0)))
        self._late_slots: list[bytes] = []
        self._reporter = reporter
        self.triggers = Triggering(checkout, board, reporter)
        self.define(definitions)

    def define(self, definitions: Mapping[str, JobDefinition]) -> None:
        self._scheduler = Scheduler(self._checkout, self._board, definitions, self._reporter)
        self._board.marks_changed = True
        self.triggers.define(definitions)

    def upcoming(self, timing: ClaimTiming, is_parting: bool) -> Iterator[JobChore]:
        board, clock, now = self._board, self._checkout.clock, timing.now
        yield JobChore(self._scheduler.submit_slots, *self._scheduler.next_turn(now), notice_s=_CLOCK_LAG_S)
        for it, at in self.triggers.upcoming(now):
            slowness = _READING_SLOWNESS if it.lookout.may_read_long else 1.0
            yield JobChore(it.move_on, at, [mark_key(it.trigger.terms.job)], math.inf, slowness=slowness)
        if board.due_count and board.slots and self._is_recovering():  # so nobody can claim
            self._turns.start_again()
        elif (since := self._turns.first_since(now, must_look=is_parting)) < math.inf:
            self._late_slots = self._turns.paired_by(now - timing.patience_s)
            at, absent = max(since, timing.in_touch_since) + timing.patience_s, map(keys.runner_of, self._late_slots)
            yield JobChore(self.evict_slots, at, notice_s=at - since, absent=frozenset(absent))
        if board.orphans:
            yield JobChore(self.requeue_orphans, min(board.orphans.values()))
        if (holds := board.holds).ended or holds.open_gates:
            yield JobChore(self.undo_holds, min([*holds.ended.values(), *holds.open_gates.values()]))
        elif holds.delays:
            yield JobChore(self.undo_holds, now + holds.next_due_at - clock.delays_end())
        if (redate_at := holds.watch.next_redating_at(clock)) < math.inf:
            yield JobChore(self.redate_delays, redate_at)
        pruned_at = ledger.decode(board.marks[keys.PRUNED][0], float) if keys.PRUNED in board.marks else -math.inf
        if clock.credible(pruned_at) != pruned_at:
            pruned_at = -math.inf
        earliest, _ = clock.proven_bounds()
        interval_s = self._checkout.env.tuning.job_prune_interval_s
        prune_at = now + pruned_at + interval_s - earliest
        if prune_at <= now and must_download(self._checkout, _LEDGER):  # then it is for one that has stayed a while
            is_neglected = -math.inf < prune_at <= now - 2 * interval_s  # so none stays that long
            prune_at = max(prune_at + interval_s, self._started_at + (0 if is_neglected else interval_s / 60))
        yield JobChore(self.prune, prune_at)

    def _is_recovering(self) -> bool:
        with suppress(Error):  # the follower reports it
            return is_recovering(self._checkout.local.view())
        return False

    def first_mark(self) -> dict[bytes, bytes]:
        """If it leaves the first pruning to others, the next runner must be able to tell that they have not come."""
        checkout = self._checkout
        if keys.PRUNED in self._board.marks or not must_download(checkout, _LEDGER):
            return {}
        earliest, _ = checkout.clock.proven_bounds()
        return {keys.PRUNED: ledger.encode(int(earliest - 2 * checkout.env.tuning.job_prune_interval_s))}  # still due

    async def evict_slots(self) -> None:
        """A runner that was only slow puts its own back."""
        if slots := self._late_slots[:_BATCH_JOBS]:
            await self._checkout.commit(Request(ledger.writes_of(dict.fromkeys(slots)), message="runner is silent"))

    async def requeue_orphans(self) -> None:
        ids, now = list(islice(self._board.orphans, _BATCH_JOBS)), self._checkout.clock.latest()

        def settling(view: LocalView) -> Request:
            return hooks.taking_back(view, (job for job in ledger.load_all(view, ids) if not job.is_held), now)

        if (request := await self._checkout.read(settling, None)).writes.keys:
            await self._checkout.commit(request)

    async def undo_holds(self) -> None:
        """Those that no completion undid: a takeover or a rewind ended the job, or two commits crossed."""
        holds, clock = self._board.holds, self._checkout.clock

        def undoing(view: LocalView) -> Request:
            edit, now = HoldsEdit(view, clock.latest()), clock.delays_end()
            for key in islice((key for key in sorted(holds.delays) if keys.due_at_of(key) <= now), _BATCH_JOBS):
                edit.end_delay(key)
            for key in islice(holds.ended, _BATCH_JOBS):
                edit.follow_up(key.removeprefix(keys.JOB).decode())
            for gate in islice(holds.open_gates, _BATCH_JOBS):
                edit.open(gate)
            return replace(edit.request(), message="release held jobs")

        if (request := await self._checkout.read(undoing, None)).writes.keys:
            await self._checkout.commit(request)

    async def redate_delays(self) -> None:
        watch, clock = self._board.holds.watch, self._checkout.clock

        def redating(view: LocalView) -> Request:
            edit, now = HoldsEdit(view, clock.delays_begin()), self._checkout.env.now()
            for key, delay in islice(watch.to_redate(clock, now).items(), _BATCH_JOBS):
                edit.redate_delay(key, delay.due_at, delay.left_s(now))
            return replace(edit.request(), message="correct delays that a wrong clock dated")

        if (request := await self._checkout.read(redating, None)).writes.keys:
            await self._checkout.commit(request)

    async def prune(self) -> None:
        """The mark goes first, so that nobody else starts on the same long scan."""
        checkout, (now, _) = self._checkout, self._checkout.clock.proven_bounds()
        _, version = self._board.marks.get(keys.PRUNED, (b"", 0))
        mark = ledger.writes_of({keys.PRUNED: ledger.encode(int(now))})
        marking = Request(mark, expect=[(keys.PRUNED, version)], message="prune the job ledger")
        swept = await checkout.read(lambda view: leftovers.sweeping(view, [keys.IDLE, *leftovers.LINES], now), None)
        await checkout.commit(ledger.joined(marking, swept))
        unused = self._board.unused_capabilities()
        expired, lineage = await pruning.prunable(checkout)
        await pruning.prune(checkout, expired + unused, lineage)
        await output.delete_shared_of_pruned(checkout)
