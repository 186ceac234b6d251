"""Runners that join on a new machine, take a job or two, and are thrown away with their disks, often within a TTL."""

import asyncio
import itertools
from random import Random

from bucketlog.jobs.model import WorkControl
from bucketlog_lab.simulation import holding
from bucketlog_lab.simulation.client import Stage
from bucketlog_lab.simulation.fleet import Fleet, Member, ends
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.plan import Plan
from bucketlog_lab.simulation.world import Node


async def run_throwaways(stage: Stage, plan: Plan, fleet: Fleet) -> None:
    rng, numbers = Random(f"throwaways {stage.world.seed}"), itertools.count(1)

    async def live(member: Member, node: Node) -> None:
        if client := await fleet.open(member, node, rng.choice(plan.timeouts_s), 0, follow=True):
            running_loop().call_later(rng.uniform(1, 6), (control := WorkControl()).drain)
            with fleet.tolerating_errors(member, node):
                await holding.submit(client)
                with client.operation("work"):
                    await node.db.work(holding.definitions(client), ttl=3, max_jobs=rng.randint(1, 2), control=control)
                await node.db.close()
                stage.reached["throw-away runner finished"] += 1

    while stage.is_fault_phase:
        member = Member(name := f"spot{next(numbers)}", stage.world.machine(name))
        member.keep, node = rng.choice(plan.keeps), fleet.new_node(member)
        running_loop().call_outside(rng.choice((3, 15)) * rng.uniform(0.3, 1), node.crash)
        await ends(node, node.spawn(live(member, node)))
        node.crash()
        await asyncio.sleep(rng.uniform(0, 2))
