"""The bucket loses `head` or is rolled back, and an operator recovers it from some checkout's disk."""

import asyncio
from contextlib import suppress
from random import Random

from bucketlog.api.database import checkout_of
from bucketlog.api.opening import recover_async
from bucketlog.errors import Conflict, NotRestored
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog_lab.checker.events import BucketLost, Troubled
from bucketlog_lab.simulation.client import Stage
from bucketlog_lab.simulation.fleet import CALM_TIMEOUT_S, Fleet, Member, ends
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.plan import Plan
from bucketlog_lab.simulation.request_faults import Fault
from bucketlog_lab.simulation.world import Node

_LONGEST_HOLD_S = 10.0


async def lose_and_recover(stage: Stage, plan: Plan, fleet: Fleet) -> None:
    rng, bucket = Random(f"disaster {stage.world.seed}"), stage.world.bucket
    await asyncio.sleep(rng.uniform(0, plan.fault_phase_s / 3))
    backup = dict(bucket.objects)
    await asyncio.sleep(rng.uniform(0, plan.fault_phase_s / 3))
    sound = [each for each in fleet.members if not each.must_join and each.machine.name not in stage.damaged]
    if not (sound := [each for each in sound if each.keep is None]):
        return
    operator = Member("operator", rng.choice(sound).machine.clone("operator"))
    try:
        async with await operator.machine.new_node().open(follow=False) as db:
            keeps = db.position.commit
            checkout_of(db).require_whole("A recovery")
    except NotRestored:  # it was cloned from a disk that was still joining, or had joined on demand
        return
    # A rollback that no checkout in hand is ahead of cannot be told from a healthy bucket.
    is_rolled_back = rng.random() < 0.6 and HeadBytes(backup[names.HEAD].body).header.position.commit < keeps
    stale_swap = await _hold_a_swap_until_stale(stage) if plan.holds_a_swap else None
    is_rolled_back &= not stale_swap
    if is_rolled_back:
        stage.note("the bucket is rolled back")
        stage.lost_outputs = {key: bucket.objects[key] for key in bucket.keys(names.OUTPUTS) if key not in backup}
        stage.lost_outputs |= {key: piece for key, piece in stage.pieces.items() if key not in backup}
        bucket.objects = backup
        # Until the recovery, a checkout that is behind could give old commit numbers new contents. Nothing can
        # prevent that but shutting writers out, as the operator does here.
        bucket.may_write = lambda client, key: key != names.HEAD or client.startswith("operator")
    else:
        stage.note("the bucket loses head")
        del bucket.objects[names.HEAD]
    stage.is_bucket_lost = stage.was_bucket_lost = True
    stage.events.append(BucketLost(at=true_time(), keeps=keeps, keeps_saved=not is_rolled_back))
    lost_at = true_time()
    if stale_swap:
        bucket.heal(stale_swap)
    await asyncio.sleep(rng.uniform(0, 5))
    while stage.is_bucket_lost:  # until the witness sees the new head
        node = operator.machine.new_node()
        # An upload that lands after a rollback may hold commits to which nothing leads any more. So may a rival round.
        discard = is_rolled_back or bool(stage.reached["rival made"])
        await ends(node, node.spawn(_recover(fleet, operator, node, discard=discard)))
        await asyncio.sleep(1)
    stage.events.append(Troubled(began=lost_at, at=true_time()))


async def _hold_a_swap_until_stale(stage: Stage) -> Fault:
    bucket, give_up_at = stage.world.bucket, true_time() + _LONGEST_HOLD_S
    swap = bucket.inject("hold", "PUT", names.HEAD, count=1)
    with suppress(TimeoutError):
        await asyncio.wait_for(swap.reached(), _LONGEST_HOLD_S)
    round = stage.round
    while stage.round == round and true_time() < give_up_at:
        await asyncio.sleep(0.01)
    return swap


async def _recover(fleet: Fleet, operator: Member, node: Node, *, discard: bool) -> None:
    with fleet.tolerating_errors(operator, node):
        try:
            await recover_async(
                node.machine.path, discard=discard, environment=node.env, bucket=node.bucket, timeout=CALM_TIMEOUT_S
            )
        except Conflict:  # it advises a sync, which decides between two rounds whose makers both died
            async with await node.open(follow=False) as db:
                await db.sync()
