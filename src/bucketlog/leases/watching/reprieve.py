"""Delays the takeover of jobs' leases after an outage, until their holders have had time to come back."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Final

from bucketlog.bucket.client import Deadline
from bucketlog.checkout import Checkout
from bucketlog.errors import Error
from bucketlog.leases.grants import DEFAULT_TTL_S, Grant
from bucketlog.leases.watching.election import SweeperElection
from bucketlog.leases.watching.observations import Observations
from bucketlog.protocol.proposals import new_id
from bucketlog.tasks import run_all

_OVERDUE_SHARE: Final = 0.45  # of the TTL, a third of which passes between renewals
_TESTED_SHARE: Final = 0.3  # of the TTL, for which the bucket must have been tested before a takeover
_TROUBLE_SHARE: Final = 0.25  # of the TTL: holders outlast more than twice this
_SHORTEST_REPRIEVE_S: Final = 15.0
_AFTER_A_RETURN_S: Final = 10.0  # while holders are still coming back, the rest are waited for
_LONGEST_RETURN_S: Final = 300.0
_TICK_S: Final = 0.25
_TEST_PAUSE_S: Final = 0.05
_FAILURES_PER_SUCCESS: Final = 2.5
_MOST_OWED: Final = 12


class Reprieve:
    """Spares jobs from a watcher that has just been out of touch, for one spell of watching. It only delays a takeover.

    A holder that lost its lease to an outage takes its next one as soon as the bucket is back, so a heartbeat that
    stands still says that its holder is gone only if the bucket worked meanwhile. While one is overdue, the watcher
    therefore does what its holder must: it reads `head`, and writes under `leases/`.
    """

    def __init__(
        self, checkout: Checkout, observations: Observations, election: SweeperElection, was_blind: bool
    ) -> None:
        """A sweeper that `was_blind` has not seen that writes were working, so an outage may have just ended."""
        self._checkout = checkout
        self._env = checkout.env
        self._observations = observations
        self._election = election
        self._overdue: dict[str, tuple[Grant, float]] = {}  # by name, with when the first test for it began
        self._ticked_at = self._env.moment()
        self._testing_since = math.inf
        self._outages: list[tuple[float, float]] = []  # the end and length of each that no longer one has followed
        self._returned_at = -math.inf
        if was_blind or checkout.was_troubled() or election.was_failing:  # or it may have started during an outage
            self._note_outage(math.inf)

    async def notice_pauses(self) -> None:
        while True:
            await asyncio.sleep(_TICK_S)
            self._tick()

    @contextmanager
    def timing(self) -> Iterator[None]:
        """Wraps requests that are retried. Time that they take with failures is an outage."""
        client = self._checkout.client
        began_at, failures = self._env.now(), client.failures
        try:
            yield
        except Error:
            self._note_outage(math.inf)
            raise
        if client.failures > failures:
            self._note_outage(self._env.now() - began_at)

    def overdue_in_s(self, grant: Grant) -> float:
        if not grant.may_be_regained:
            return math.inf
        return self._observations.time_left_s(grant) - (1 - _OVERDUE_SHARE) * grant.ttl_s

    async def test(self, surveyed: Sequence[Grant]) -> None:
        """Tests the bucket, after each survey. It makes no request while every job's heartbeat is on time."""
        before, now = self._overdue, self._env.now()
        if any(_is_successor(grant, before[grant.name][0]) for grant in surveyed if grant.name in before):
            self._returned_at = now
        overdue = [grant for grant in surveyed if self.overdue_in_s(grant) <= 0]
        if overdue:
            self._testing_since = now
            try:
                with self.timing():
                    await self._use_bucket(any(map(self._may_need_commits, overdue)))
            finally:
                self._testing_since = math.inf
        self._overdue = {
            grant.name: kept if (kept := before.get(grant.name)) and kept[0].token == grant.token else (grant, now)
            for grant in overdue
        }

    def left_s(self, grant: Grant, is_revoked: bool) -> float:
        """The time until this watcher may end the grant."""
        if not grant.may_be_regained:
            return 0.0
        self._tick()
        now, left_s = self._env.now(), self._outage_left_s(grant)
        if left_s > -_LONGEST_RETURN_S:
            left_s = max(left_s, self._returned_at + _AFTER_A_RETURN_S - now)
        if now - self._testing_since > _trouble_s(grant):
            return math.inf
        if is_revoked:  # whoever revoked it has done the testing
            return left_s
        tested, since = self._overdue.get(grant.name, (None, now))
        if tested is None or tested.token != grant.token:
            return math.inf
        return max(left_s, since + _TESTED_SHARE * grant.ttl_s - now)

    def _may_need_commits(self, grant: Grant) -> bool:
        """A holder that has given a job up may have done so because nobody can commit."""
        is_given_up = self._observations.of(grant).exclusion is not None and not grant.broken_by
        return is_given_up or self._outage_left_s(grant) > 0

    async def _use_bucket(self, with_a_round: bool) -> None:
        checkout = self._checkout

        async def write() -> None:
            await self._until_reliable(self._election.can_read)
            await self._until_reliable(self._election.can_write)

        await run_all([write(), self._until_reliable(checkout.poller.poll)])
        if with_a_round:
            # Holders come back by a commit. Cancelling an unused id takes one round, anyone's, and changes nothing.
            await checkout.outcome(new_id((await checkout.sync()).round, 1, self._env.random))

    async def _until_reliable(self, works: Callable[[], Awaitable[bool]]) -> None:
        """Until successes have made up for the failures: soon if holders get through, and late if over 71% fail."""
        owed, deadline = 0.0, Deadline(self._env, self._checkout.timeout_s)
        while (owed := owed - _FAILURES_PER_SUCCESS if await works() else min(owed + 1, _MOST_OWED)) > 0:
            if not deadline.left_s():
                raise self._checkout.client.unavailable("test the bucket")
            await asyncio.sleep(self._env.random.uniform(0.5, 1) * _TEST_PAUSE_S)

    def _outage_left_s(self, grant: Grant) -> float:
        ended_at = max((end for end, length_s in self._outages if length_s > _trouble_s(grant)), default=-math.inf)
        return ended_at + max(_SHORTEST_REPRIEVE_S, min(grant.ttl_s, DEFAULT_TTL_S)) - self._env.now()

    def _tick(self) -> None:
        paused_s, self._ticked_at = self._env.age_s(self._ticked_at) - _TICK_S, self._env.moment()
        if paused_s > _TICK_S:
            self._note_outage(paused_s)

    def _note_outage(self, length_s: float) -> None:
        self._outages = [*(outage for outage in self._outages if outage[1] > length_s), (self._env.now(), length_s)]


def _trouble_s(grant: Grant) -> float:
    return _TROUBLE_SHARE * min(grant.ttl_s, DEFAULT_TTL_S)


def _is_successor(grant: Grant, old: Grant) -> bool:
    return grant.token != old.token and (grant.holder, grant.pid) == (old.holder, old.pid)
