"""Sweeps each prefix when it is due. That can take an hour, so it runs beside other upkeep, and not under its lease."""

import asyncio
from collections.abc import Callable, Sequence
from typing import Final

from bucketlog.bucket.client import Retry, logger
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Error
from bucketlog.maintenance.ages.awaited import has_records
from bucketlog.maintenance.expiry.due import due_prefixes, interval_s, longest_wait_s, seconds_until_due
from bucketlog.maintenance.under_way import upkeep_under_way
from bucketlog.maintenance.waiting import (
    far_wait_s,
    must_download,
    on_demand_wait_s,
    proves_costly,
    rest_after,
    staggered_s,
)
from bucketlog.protocol.expiry import due_at, ranges_of, rules_in, timed_rules
from bucketlog.tasks import SHORTAGES, Children

_LOOK_S: Final = 5.0  # for changes to the rules: half of the shortest `keep`


async def sweep_if_due(checkout: Checkout, prefix: str, fences: Sequence[Fence] = (), *, has_time: bool = True) -> bool:
    """It makes no request for an empty prefix, so a store that is idle stays so."""
    from bucketlog.maintenance.expiry.sweep import Sweep

    ranges = await checkout.read_as_is(lambda view: ranges_of(rules_in(view), prefix))

    may_be_costly = must_download(checkout, ranges)
    if may_be_costly and not has_time and await proves_costly(checkout, ranges):
        return False
    # One that had to download a prefix to find it empty moves the due time too, or the next would do the same.
    if not (may_be_costly or await has_records(checkout, prefix)):
        return False
    await checkout.sync(may_be_thin=True)  # mostly another has done it, so this must not keep a laptop wide
    if checkout.health.sections:  # then its copy has not heard
        return False
    if prefix not in await checkout.read_as_is(lambda view: due_prefixes(view, checkout.clock.time())):
        return False
    await checkout.require_home()
    if not checkout.health.swapped_round:
        await checkout.require_write_access()
    logger.debug("upkeep: expire under %r", prefix)
    with upkeep_under_way(checkout):
        await Sweep(checkout, prefix, fences, takes_turns=True).run()
    return True


class Expirer:
    """One process's part. It has a task for each rule, and none in a store without rules."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout, self._env = checkout, checkout.env
        self._children = Children()
        self._cancels: dict[tuple[str, float], Callable[[], object]] = {}
        self._look_at, self._looked_at_commit = 0.0, -1

    def look(self, commit: int) -> None:
        """Call it often, with the newest commit that this process has heard of."""
        if commit == self._looked_at_commit or self._env.now() < self._look_at:
            return
        self._look_at = self._env.now() + _LOOK_S
        with self._checkout.noting_damage():
            view = self._checkout.local.view()
            rules, self._looked_at_commit = timed_rules(rules_in(view)), view.position.commit
            for rule in [rule for rule in self._cancels if rule not in rules]:
                self._cancels.pop(rule)()
            for rule in rules:
                if rule not in self._cancels:
                    self._cancels[rule] = self._children.start(self._enforce(*rule)).cancel

    async def close(self) -> None:
        await self._children.close()

    async def _enforce(self, prefix: str, keep_s: float) -> None:
        checkout, retry = self._checkout, Retry(self._env)

        async def left_s() -> float:  # `read` would wake a checkout that is idle
            return await checkout.read_as_is(lambda at: seconds_until_due(at, prefix, keep_s, checkout.clock.time()))

        async def is_left_undone() -> bool:
            """A short `keep` may fall due again during the wait, which must then start afresh."""
            before = await checkout.read_as_is(lambda at: due_at(at, prefix))
            await asyncio.sleep(self._wait_s(keep_s))
            may_have_missed_it = (health := checkout.health).sections or (health.is_awake and health.is_behind)
            return before == await checkout.read_as_is(lambda at: due_at(at, prefix)) and not may_have_missed_it

        while True:
            try:
                if await left_s() <= 0:
                    if await is_left_undone() and not await sweep_if_due(checkout, prefix):
                        await asyncio.sleep(interval_s(keep_s))
                    retry.reset()
                await asyncio.sleep(max(await left_s(), self._env.tuning.upkeep_check_s / 10))
            except (Error, *SHORTAGES) as error:
                await rest_after(error, checkout, retry, longest_wait_s(keep_s))

    def _wait_s(self, keep_s: float) -> float:
        """A whole fleet sees it fall due at once. Those that must download the records or the log go last."""
        checkout, tuning, most_s = self._checkout, self._env.tuning, longest_wait_s(keep_s) / 2
        if checkout.health.pace_s > tuning.quickest_poll_s:  # a large fleet takes longer to hear of another's sweep
            most_s = max(most_s, tuning.upkeep_stagger_s)
        yielding_s = far_wait_s(checkout) + on_demand_wait_s(checkout)
        return staggered_s(self._env, min(tuning.upkeep_stagger_s, most_s)) + min(yielding_s, most_s)
