"""Tells the combiner of a crowd that its host leaves it too little of a core, so that another would do better."""

import asyncio
from collections.abc import Callable
from contextlib import ExitStack

from bucketlog.environment import Environment
from bucketlog.interpreter import infrequent_gc

_SAMPLE_S = 0.05
_LEAST_SHARE = 0.25
_LONGEST_SAMPLE_S = 0.4  # one pause is not starvation


class Starvation:
    def __init__(self, env: Environment, is_crowded: Callable[[], bool]) -> None:
        self._env = env
        self._is_crowded = is_crowded
        self.starved_s = 0.0

    async def watch(self) -> None:
        """Counts the time starved. While its timer is prompt it has all the CPU that it wants, else what it used."""
        env = self._env
        with infrequent_gc(), ExitStack() as cleanup:
            cleanup.callback(setattr, self, "starved_s", 0.0)
            while self._is_crowded():
                began_at, cpu_s = env.now(), env.cpu_s()
                await asyncio.sleep(_SAMPLE_S)
                elapsed_s = env.now() - began_at
                had_s = elapsed_s if elapsed_s < 1.5 * _SAMPLE_S else env.cpu_s() - cpu_s
                self.starved_s = max(0, self.starved_s + min(_LONGEST_SAMPLE_S, elapsed_s - had_s / _LEAST_SHARE))
