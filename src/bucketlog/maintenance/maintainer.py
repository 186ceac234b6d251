"""Does the store's upkeep unasked. Every open database has a maintainer, and nearly all of them do nothing.

Whoever sealed the newest segment has just seen all of `head`, can write, and is the only one: it goes first.
The others step in only if a chore stays due through a random wait, which few draw short.
In a large store, one that is far from the bucket first gives the nearer ones time to take a snapshot.
One on demand does so for the full ones.
The leases only spare them duplicate work. Safety rests on the edits of the index, which any of them may propose.
"""

import asyncio
import math
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress

from bucketlog.bucket.client import Retry, logger
from bucketlog.checkout import Checkout, Fence
from bucketlog.errors import Error, LeaseHeld, Unavailable, Unfinished
from bucketlog.leases import grants
from bucketlog.maintenance.ages.noting import keep_noting_ages, note_ages_if_due
from bucketlog.maintenance.chores import Chore, chores_for, due_chores, is_sealer, owes_a_pass, prefixes_to_sweep
from bucketlog.maintenance.expiry.expirer import Expirer, sweep_if_due
from bucketlog.maintenance.merging import merge_segments
from bucketlog.maintenance.snapshots_due import calls_for_base, calls_for_layer, is_layer_due
from bucketlog.maintenance.under_way import upkeep_under_way
from bucketlog.maintenance.waiting import far_wait_s, on_demand_wait_s, rest_after, staggered_s
from bucketlog.protocol.head import Head, HeadHeader
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import version_of
from bucketlog.tasks import SHORTAGES, run_all, stop
from bucketlog.tuning import Tuning

_STAGGERS_WHILE_HELD = 15  # a holder is seldom dead, and nothing in the log says that it is alive
_LARGE_FLEET_POWER = 4
_CHECKOUTS_A_TURN = 10
_LOOK_AFTER_ROUNDS = 64
_LONGEST_BURST_S = 30.0


class Maintainer:
    """Looks at what its process has seen of `head` anyway, so it makes no request while nothing is due."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._tuning = checkout.env.tuning
        self._head: Head | None = None  # the newest whose index was read
        self._looked_at: HeadHeader | None = None
        self._look_after = self._env.random.uniform(1, 4)  # segments' worth of log
        self._served_segment = ""
        self._act_at: float | None = None
        self._crowded_since = math.inf
        self._waits_for_generation: int | None = None  # None while it waits only to look
        self._examined: dict[str, int] = {}  # of each lease, the last generation whose heartbeat it read
        self._examine_again_at = math.inf
        self._next_look_at = 0.0  # while it waits for a holder
        self._seen_due: dict[str, tuple[Position | None, float]] = {}  # the last of a kind, and when the next fell due
        self._expirer = Expirer(checkout)

    async def run(self) -> None:
        await run_all([self._do_chores(), keep_noting_ages(self._checkout, lambda: self._head)])

    async def _do_chores(self) -> None:
        retry = Retry(self._env)
        try:
            while True:
                await self._checkout.poller.rest(self._tuning.upkeep_check_s)
                try:
                    if await self._step():
                        retry.reset()
                except (Error, *SHORTAGES) as error:
                    await rest_after(error, self._checkout, retry)
        finally:
            await self._expirer.close()

    async def _step(self) -> bool:
        """Whether it did any chore."""
        health, now = self._checkout.health, self._env.now()
        if health.header is None or health.is_damaged or health.error or health.sections:
            return False
        self._expirer.look(health.header.position.commit)
        self._head = head = health.head or self._head
        if health.head or self._looked_at is None:
            self._looked_at = health.header
        if head and is_sealer(self._checkout, head) and head.index.segments[-1].key != self._served_segment:
            self._served_segment = head.index.segments[-1].key
            return bool(self._has_chores(head, is_sealer=True) and await self._keep_up())
        waits_for_calm = self._waits_for_calm(health.header)
        is_due = self._has_chores(head) if head else owes_a_pass(self._checkout)
        has_moved_far = self._has_moved_far(self._looked_at, health.header)
        has_room = not (health.is_awake and health.is_behind)  # on its link
        if not (is_due or has_moved_far):
            self._act_at, self._examine_again_at = None, math.inf
        elif self._act_at is None or (is_due and self._holder() != self._waits_for_generation):
            self._wait_for_others(is_due)
        elif has_room and now >= min(self._act_at, self._examine_again_at):
            self._act_at, self._examine_again_at = None, math.inf
            if is_due and self._waits_for_generation is not None:
                return await self._keep_up()
            if not waits_for_calm:
                await self._look()
        elif has_room and has_moved_far and not waits_for_calm and self._may_miss_a_layer():
            await self._look()
        return False

    def _may_miss_a_layer(self) -> bool:
        """One may fall due during its long wait for the holder of a lease."""
        takes_layers = self._head is not None and self._head.index.takes_layers(self._tuning)
        return takes_layers and bool(self._waits_for_generation) and self._env.now() >= self._next_look_at

    async def _look(self) -> None:
        self._head = await self._checkout.head(only_index=True)
        self._looked_at, self._next_look_at = self._head.header(), self._env.now() + self._tuning.upkeep_stagger_s

    def _waits_for_calm(self, header: HeadHeader) -> bool:
        """Only for so long, since a large fleet's everyday writers are a crowd too."""
        now, is_crowded = self._env.now(), header.is_crowded(self._checkout.clock.time(), self._tuning)
        self._crowded_since = min(self._crowded_since, now) if is_crowded else math.inf
        return is_crowded and now - self._crowded_since < _LONGEST_BURST_S

    def _has_chores(self, head: Head, *, is_sealer: bool = False) -> bool:
        return not all(self._leaves_to_others(it, head) for it in due_chores(self._checkout, head, is_sealer=is_sealer))

    def _leaves_to_others(self, chore: Chore, head: Head) -> bool:
        checkout, index, now = self._checkout, head.index, self._env.now()
        if chore is Chore.MERGE or not index.takes_layers(self._tuning):
            return False
        if chore is Chore.COLLECT:
            kind, last, wait_s = "collection", index.collected, 0.0
        elif not checkout.is_whole and calls_for_base(checkout, head):  # its layers go first, and must not put it off
            kind, last, wait_s = "base", index.base.position, far_wait_s(checkout)
        else:
            kind, last, wait_s = "snapshot", index.snapshots[-1].position, far_wait_s(checkout)
        if kind not in self._seen_due or self._seen_due[kind][0] != last:
            self._seen_due[kind] = last, now
        return now - self._seen_due[kind][1] < wait_s + on_demand_wait_s(checkout)

    def _has_moved_far(self, before: HeadHeader, now: HeadHeader) -> bool:
        """Polls read only the end of `head`, which does not show what is due."""
        segments = (now.position.log_bytes - before.position.log_bytes) / self._tuning.seal_bytes
        layers = (now.attached_bytes - before.attached_bytes) / self._tuning.layer_log_bytes
        rounds = now.position.round - before.position.round
        moved = max(segments, layers, rounds / _LOOK_AFTER_ROUNDS / 2)
        if self._checkout.health.pace_s <= self._tuning.quickest_poll_s:
            return moved >= self._look_after
        # A few of a large fleet are enough to look, and fewer still of those on demand, which seldom act.
        return moved >= self._look_after**_LARGE_FLEET_POWER and (self._checkout.is_whole or moved >= self._turn())

    def _turn(self) -> float:
        return (self._look_after - 1) * Polling.of(self._checkout.local.view()).checkouts / _CHECKOUTS_A_TURN

    def _wait_for_others(self, is_due: bool) -> None:
        longest_s = self._tuning.upkeep_stagger_s
        self._waits_for_generation = self._holder() if is_due else None
        if self._waits_for_generation:
            self._next_look_at = self._env.now() + longest_s
            longest_s *= _STAGGERS_WHILE_HELD
        wait_s = staggered_s(self._env, longest_s) if is_due else self._env.random.uniform(0.25, 1) * longest_s
        self._act_at = self._env.now() + wait_s

    def _holder(self) -> int:
        """The generation of the lease that it needs next, or of the wait after a recovery; 0 if it is free."""
        head = self._head
        is_layer = head and calls_for_layer(self._checkout, head) and not self._leaves_to_others(Chore.SNAPSHOT, head)
        return self._generation(grants.LAYERS if is_layer else grants.MAINTENANCE)

    def _generation(self, lease: str) -> int:
        view = self._checkout.local.view()
        return version_of(view, grants.lease_key(lease)) or version_of(view, grants.RECOVERY)

    async def _keep_up(self) -> bool:
        generations = {lease: self._generation(lease) for lease in grants.UPKEEP_LEASES}
        await self._checkout.require_home()
        if not self._checkout.health.swapped_round:  # a whole fleet sees a chore fall due, but not that it was done
            self._head = await self._checkout.head(only_index=True)
            if not self._has_chores(self._head):
                return False
            await self._checkout.require_write_access()  # cheaper for a read-only checkout than asking for the lease
        with upkeep_under_way(self._checkout):
            done = await keep_up(self._checkout, leaves=self._leaves_to_others)
        self._head = self._checkout.health.head or self._head
        for lease, generation in generations.items():
            if generation and generation == self._generation(lease) != self._examined.get(lease):
                # It has now seen the heartbeat, so one more look after the TTL can take over from a dead holder.
                self._examined[lease] = generation
                self._examine_again_at = self._env.now() + _ttl_s(self._tuning) * 1.1
        return bool(done)


async def keep_up(
    checkout: Checkout,
    *,
    only_overdue: bool = False,
    eager: bool = False,
    wait_s: float = 0.0,
    fences: Sequence[Fence] = (),
    leaves: Callable[[Chore, Head], bool] = lambda *_: False,
) -> list[Chore]:
    """Do what is due, and say what was done. A chore is left if another process holds its lease for `wait_s`."""
    from bucketlog.leases.acquire import acquire

    done: list[Chore] = []

    def own_chores(head: Head) -> list[Chore]:
        return [chore for chore in chores_for(checkout, head, only_overdue, eager) if not leaves(chore, head)]

    def is_only_layer(head: Head) -> bool:
        is_due = is_layer_due(head, checkout.clock.time(), checkout.env.tuning, only_overdue)
        return is_due and not calls_for_base(checkout, head, only_overdue, eager)

    def wants_layer(head: Head) -> bool:
        return Chore.SNAPSHOT in own_chores(head) and calls_for_layer(checkout, head, only_overdue, eager)

    async def make_layer() -> None:
        if wants_layer(head := await checkout.head()):
            done.append(await _do(checkout, head, Chore.SNAPSHOT, False, fences))

    async def do_the_rest() -> None:
        for chore in Chore:  # each may make the next due, and the last holder may just have done them all
            if chore not in left and chore in own_chores(head := await checkout.head()):
                as_base = calls_for_base(checkout, head, only_overdue, eager)
                done.append(await _do(checkout, head, chore, as_base, fences))

    async def holding(name: str, work: Callable[[], Coroutine[None, None, None]]) -> None:
        with suppress(LeaseHeld):
            lease = await acquire(checkout, name, _ttl_s(checkout.env.tuning), wait_s)
            working, lost = asyncio.create_task(work()), asyncio.create_task(lease.lost())
            try:
                if working in (await asyncio.wait([working, lost], return_when=asyncio.FIRST_COMPLETED))[0]:
                    working.result()
            finally:
                await stop(working, lost)
                await lease.abandon()

    try:
        head = await checkout.head()
        chores, left = own_chores(head), {Chore.SNAPSHOT} if is_only_layer(head) else set()
        if Chore.MERGE in chores and is_sealer(checkout, head):  # a lease would triple its rounds, and spare nobody
            done.append(await _do(checkout, head, chores.pop(0), False, fences))
        if wants_layer(head):
            await holding(grants.LAYERS, make_layer)
        if set(chores) - left:
            await holding(grants.MAINTENANCE, do_the_rest)
    except Unavailable as error:
        if not done:
            raise
        raise Unfinished(f"Upkeep did the {' and '.join(done)}, and then failed{checkout.client.reason()}.") from error
    return list(dict.fromkeys(done))


def _ttl_s(tuning: Tuning) -> float:
    return min(grants.DEFAULT_TTL_S, tuning.max_ttl_s)


async def _do(checkout: Checkout, head: Head, chore: Chore, as_base: bool, fences: Sequence[Fence]) -> Chore:
    from bucketlog.history.reading import replanning
    from bucketlog.maintenance.collection import collect
    from bucketlog.maintenance.snapshots import take_snapshot

    logger.info("upkeep: %s", chore)
    match chore:
        case Chore.MERGE:
            await replanning(checkout, lambda head: merge_segments(checkout, head, fences), checkout.health.head)
        case Chore.SNAPSHOT:
            await take_snapshot(checkout, as_base=as_base, fences=fences)
        case Chore.COLLECT:
            await collect(checkout, fences=fences)
    return chore


async def keep_up_once(
    checkout: Checkout,
    only_overdue: bool,
    fences: Sequence[Fence] = (),
    leaves: Callable[[Chore, Head], bool] = lambda *_: False,
) -> list[str]:
    """With expiry, for a caller that has no `Maintainer`, or will not wait for it."""
    chores = await keep_up(checkout, only_overdue=only_overdue, eager=not only_overdue, fences=fences, leaves=leaves)
    prefixes = prefixes_to_sweep(checkout, only_overdue, has_time=not only_overdue)
    swept = [await sweep_if_due(checkout, prefix, fences, has_time=not only_overdue) for prefix in prefixes]
    if head := checkout.health.head:
        await note_ages_if_due(checkout, head, fences)
    return [*map(str, chores), *["expire"] * any(swept)]
