"""A runner's part in the triggers of the jobs that it defines.

Each runner sifts the rounds that it follows anyway. Only the one whose turn it is reads the history, and it moves the
cursor whatever it finds, which tells the others. The cursor is also moved past each snapshot, so that a new runner
holds every round after it.
"""

import math
from collections.abc import Collection, Iterator
from typing import Final

from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.jobs.runner.board import Board
from bucketlog.jobs.runner.reporter import Reporter
from bucketlog.jobs.triggers.lookout import Lookout, sift_held_rounds
from bucketlog.jobs.triggers.triggers import TriggerEntry
from bucketlog.protocol.records import Entry

_GATHERING_S: Final = 1.0


class FollowedTrigger:
    """One version of one trigger."""

    def __init__(self, checkout: Checkout, trigger: TriggerEntry, reporter: Reporter) -> None:
        self._checkout, self._reporter = checkout, reporter
        self.trigger, self.lookout = trigger, Lookout(checkout, trigger)
        self._noticed_at = math.inf
        self._live_job: bytes | None = None

    @property
    def has_news(self) -> bool:
        return self._noticed_at == math.inf and (self.lookout.has_stopped or self.lookout.has_passed_upkeep)

    def due_at(self, now: float) -> float:
        """Never while its last job is under way, so that changes gather, and ranges are worked through in order."""
        if self.has_news:
            self._noticed_at = now
        if self._noticed_at == math.inf:
            return math.inf
        view = self._checkout.local.view()
        if not (self._live_job and view.get(self._live_job)):
            was_busy, self._live_job = self._live_job, self.trigger.live_job(view)
            if was_busy:  # turns count from here
                self._noticed_at = max(self._noticed_at, now - _GATHERING_S)
        return math.inf if self._live_job else self._noticed_at + _GATHERING_S

    async def move_on(self) -> None:
        checkout, trigger, span = self._checkout, self.trigger, await self.lookout.span()
        request = await checkout.read(lambda view: trigger.moving_on(view, span, checkout.clock.job_time()), None)
        await checkout.commit(request)
        if span.unlisted == "history_gone":
            self._reporter.warn(
                f"The bucket no longer keeps all the history after commit {trigger.cursor}, so the trigger "
                f"{trigger.name!r} cannot tell what changed. Its job is told so, and should read the whole prefix."
            )


class Triggering:
    """Follows the board's triggers."""

    def __init__(self, checkout: Checkout, board: Board, reporter: Reporter) -> None:
        self._checkout, self._board, self._reporter = checkout, board, reporter
        self._jobs: Collection[str] = ()
        self._stored: dict[bytes, Entry] = {}
        self._followed: list[FollowedTrigger] = []

    def __bool__(self) -> bool:
        return bool(self._followed)

    def define(self, jobs: Collection[str]) -> None:
        self._jobs, self._stored, self._followed = set(jobs), {}, []

    def may_have_news(self) -> bool:
        try:
            sift_held_rounds(self._checkout, (it.lookout for it in self._followed))
        except (Error, OSError):  # `upcoming` will meet it too
            return True
        return any(it.has_news for it in self._followed)

    def upcoming(self, now: float) -> Iterator[tuple[FollowedTrigger, float]]:
        """Each that has something to do, and when."""
        if self._board.triggers != self._stored:
            self._stored, before = dict(self._board.triggers), {it.trigger: it for it in self._followed}
            stored = (TriggerEntry.of(key, entry) for key, entry in self._stored.items())
            self._followed = [
                before.get(it) or FollowedTrigger(self._checkout, it, self._reporter)
                for it in stored
                if it.terms.job in self._jobs
            ]
        if self._followed:
            with self._checkout.noting_damage():
                sift_held_rounds(self._checkout, (it.lookout for it in self._followed))
                yield from ((it, at) for it in self._followed if (at := it.due_at(now)) < math.inf)
