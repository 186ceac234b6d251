"""Keeps a runner from the jobs that the store says its machine should not take: it is paused, or keeps failing."""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import Any, Final

from bucketlog.checkout import Checkout
from bucketlog.jobs.ledger import keys
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.model import Aside
from bucketlog.jobs.runner.board import Board
from bucketlog.jobs.runner.readiness import Readiness
from bucketlog.jobs.runner.reporter import Reporter

_LOOK_S: Final = 1.0  # others' states change far more often in a large fleet


class Standing:
    """One runner's. It reads nothing while its machine is sound."""

    def __init__(self, checkout: Checkout, board: Board, readiness: Readiness, reporter: Reporter, runner: str) -> None:
        self._checkout, self._board, self._readiness, self._reporter = checkout, board, readiness, reporter
        self._machine = keys.machine_of(runner)
        self._grounds: tuple[object, Mapping[Any, list[int]]] = None, {}  # of the last review
        self._asides: dict[str | None, Aside] = {}
        self.look_again_at = math.inf

    def review(self, now: float, busy_with: Collection[str]) -> None:
        """Once a wait is over it tries one job, so it stands aside again while it is `busy_with` that name."""
        time = self._checkout.clock.fine_time()
        pause = self._board.holds.orders.get(keys.halt_key(self._machine))
        streaks = self._board.tracks.suspects(time, self._machine)
        if not (pause or streaks or self._asides):
            self.look_again_at = math.inf
            return
        if (pause, streaks) != self._grounds or now >= self.look_again_at:
            self._tell({it.job: it for it in Survey(self._checkout.local.view(), time).asides(self._machine)})
            self._grounds, self.look_again_at = (pause, streaks), now + _LOOK_S if streaks else math.inf
        names = {it.job for it in self._asides.values() if it.job and (time < (it.until or 0) or it.job in busy_with)}
        self._readiness.withhold(names, is_paused=None in self._asides)

    def allows(self, name: str, busy_with: Iterable[str]) -> bool:
        """Not before a review has seen its latest failures, which may have to wait for a fetch."""
        streaks = self._board.tracks.suspects(self._checkout.clock.fine_time(), self._machine)
        if any(place[0][0] == name and self._grounds[1].get(place) != it for place, it in streaks.items()):
            return False
        return not (name in self._asides and name in busy_with)

    def _tell(self, asides: dict[str | None, Aside]) -> None:
        for name, aside in (self._asides | asides).items():
            jobs = f"{name!r} jobs" if name else "jobs"
            if name not in self._asides:
                self._reporter.warn(f"This runner leaves {jobs} to others. {aside.reason}")
            elif name not in asides:
                self._reporter.warn(f"This runner takes {jobs} again.")
        self._asides = asides
