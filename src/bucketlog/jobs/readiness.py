"""Which of its jobs a runner offers to do. It stands aside from a name that it cannot start, and looks again later."""

import math
from collections import Counter
from collections.abc import Mapping
from typing import Final

from bucketlog.bucket.client import backoff_s
from bucketlog.checkout import Checkout
from bucketlog.errors import CannotStart
from bucketlog.jobs.capabilities import Capabilities
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.reporter import Reporter
from bucketlog.jobs.requirements import require_startable

_FIRST_LOOK_S: Final = 4.0
_LONGEST_LOOK_S: Final = 300.0


class Readiness:
    def __init__(
        self, checkout: Checkout, definitions: Mapping[str, JobDefinition], skills: Capabilities, reporter: Reporter
    ) -> None:
        self._checkout = checkout
        self._definitions = definitions
        self._reporter = reporter
        self._reasons = reporter.report.cannot_start
        self._failures = Counter[str]()
        self._aside_until: dict[str, float] = {}
        self._all_skills = self.skills = skills

    @property
    def look_again_at(self) -> float:
        return min(self._aside_until.values(), default=math.inf)

    async def allows(self, name: str) -> bool:
        """Asked before each claim, so that a job is seldom taken only to be handed back."""
        return name not in self._aside_until and await self._examine(name)

    def stand_aside(self, name: str, reason: str) -> None:
        if self._reasons.get(name) != reason:
            self._reporter.warn(f"This runner cannot start {name!r}, and leaves those jobs to others. {reason}")
        self._reasons[name] = reason
        self._failures[name] += 1
        env, was_aside = self._checkout.env, name in self._aside_until
        wait_s = backoff_s(env, self._failures[name], first_s=_FIRST_LOOK_S, longest_s=_LONGEST_LOOK_S)
        self._aside_until[name] = env.now() + wait_s
        if not was_aside:
            self._update_skills()

    def note_ran(self, name: str) -> None:
        if name not in self._aside_until:
            self._reasons.pop(name, None)
            del self._failures[name]

    async def look_again(self) -> None:
        for name, until in list(self._aside_until.items()):
            if until <= self._checkout.env.now() and await self._examine(name):
                del self._aside_until[name]
                self._update_skills()

    async def _examine(self, name: str) -> bool:
        try:
            await require_startable(self._checkout, self._definitions[name])
        except CannotStart as error:
            self.stand_aside(name, str(error))
            return False
        return True

    def _update_skills(self) -> None:
        jobs = {name: queue for name, queue in self._all_skills.jobs.items() if name not in self._aside_until}
        self.skills = Capabilities(jobs, self._all_skills.queues)
