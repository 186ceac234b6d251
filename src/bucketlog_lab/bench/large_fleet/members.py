"""What each lasting checkout of the model does: the sample's runners, laptops and dashboards, and the stand-ins."""

import asyncio
import contextlib
from functools import partial
from typing import Any, NamedTuple

from bucketlog import LeaseHeld, LeaseLost, OutcomeUnknown, Unavailable
from bucketlog_lab.bench.actor import Actor, TimedStep, until_available
from bucketlog_lab.bench.dataset import FIRST_TS, TS_BITS
from bucketlog_lab.bench.everyday_jobs import Runner
from bucketlog_lab.bench.footprint import resident_mb
from bucketlog_lab.bench.large_fleet import absent, blind_spells, loss, practice, teams
from bucketlog_lab.bench.large_fleet.plan import (
    FULL_SIZE,
    SLOTS_A_STAND_IN,
    STAND_IN_SITES,
    Plan,
    batches_prefix,
    job_name,
)
from bucketlog_lab.bench.layout import CLOUD, LINKS

NARROWEST_SHARE = 0.001  # of the records' dates that a question covers. The narrow ones suit an index
QUESTION_EVERY_S = 5.0
SUBMIT_AGAIN_S = 1.0
LOCKED_SHARE = 0.02  # of a laptop's commits, which is assumed
LINKS_GONE_S = 1.0  # for the harness to remove them


class Answer(NamedTuple):
    prefix: str
    since: int
    commit: int
    failures: int
    seconds: float


def take_part(actor: Actor, site: str, own_teams: list[int]) -> None:
    actor.home_area = own_teams[0] if own_teams else teams.TEAMS[0]
    actor.draw_area = partial(teams.draw_area, actor.random, own_teams)
    absent.scale_the_line_of_sweepers(actor.options["share"])
    if site in FULL_SIZE.sizes:
        absent.scale_the_lookout(actor.options["share"])


async def prepare(actor: Actor) -> None:
    actor.trace.notes["unopened_mb"] = resident_mb()
    plan, runner, idle = Plan(actor.options), None, None
    site = plan.lasting.site_of(actor.index)
    take_part(actor, site, plan.teams_of(actor.index))
    await actor.open(follow=site in STAND_IN_SITES)
    commit = partial(_commit_from_a_laptop, actor) if plan.is_laptop(actor.index) else actor.commit_typical
    steps: list[TimedStep] = [(at, commit) for at, member in plan.commits if member == actor.index]
    if actor.index == plan.writers[0]:
        idle = absent.IdleRunners(actor.db, actor.random)
        await idle.come(plan.idle_runners)
        steps += [(at, idle.come) for at in plan.arrivals("come")] + [(at, idle.go) for at in plan.arrivals("go")]
    if actor.index in plan.writers:
        for number, job in list(enumerate(plan.jobs))[plan.writers.index(actor.index) :: len(plan.writers)]:
            if job.moment is not None:
                steps.append((job.moment, partial(_submit, actor, plan, [number])))
    elif actor.index == plan.publisher:
        keep_s = {batches_prefix(actor.run): actor.options["keep_s"]}
        await practice.set_expiry(actor.db, actor.checkout, keep_s, has_channel=actor.options["channel"])
        for number, (at, records) in enumerate(plan.batches):
            steps.append((at, partial(_publish, actor, number, records)))
        if under_way := [number for number, job in enumerate(plan.jobs) if job.moment is None]:
            await _submit(actor, plan, under_way)
    elif actor.index in plan.dashboards:
        steps.append((0.0, partial(_keep_asking, actor, plan)))
        practice.define_index(actor.checkout)
        await practice.count_failures(actor.db, practice.SEEDED_PREFIX, FIRST_TS + 2**TS_BITS)  # builds the index
    elif actor.index in plan.job_stand_ins:
        runner = Runner(actor, job_name(actor.run, is_for_sample=False), SLOTS_A_STAND_IN)
    elif site == CLOUD:
        runner = Runner(actor, job_name(actor.run, is_for_sample=True))
    actor.plan = steps, runner, idle, plan, site not in LINKS and plan.is_lost(actor.index)


async def act(actor: Actor) -> None:
    steps, runner, idle, plan, is_lost = actor.plan
    site = plan.lasting.site_of(actor.index)
    if site in STAND_IN_SITES:
        blind_spells.watch(actor, plan.leaves)
    if plan.loss_at is not None and site not in LINKS:
        loss.await_the_loss(actor, plan.loss_at, is_lost)
    stepping = asyncio.create_task(actor.take_steps(steps))
    await actor.sleep_until(plan.leaves)
    if site in LINKS:
        # On an overfull link it may be hours behind. The links are gone now, but not for a download under way.
        await asyncio.sleep(LINKS_GONE_S)
        stepping.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await stepping
        await until_available(lambda: actor.reopen(follow=True))
    else:
        await stepping
    if runner:
        await runner.finish()
    if idle:
        await idle.all_go()
    if actor.index == plan.dashboards[0]:  # which is never lost
        await _remove_the_rules(actor)
        await actor.save(actor.three_records())  # the audit reads the log only as far as the newest record


async def _remove_the_rules(actor: Actor) -> None:
    while True:  # it is safe to repeat
        with contextlib.suppress(Unavailable, OutcomeUnknown):
            await practice.set_expiry(actor.db, actor.checkout, {})
            return
        await asyncio.sleep(SUBMIT_AGAIN_S)


async def _commit_from_a_laptop(actor: Actor) -> None:
    if actor.random.random() >= LOCKED_SHARE:
        await actor.commit_typical()
        return
    with contextlib.suppress(Unavailable, OutcomeUnknown, LeaseHeld, LeaseLost):
        async with actor.db.lease(f"{actor.run}-{actor.index}-{actor.now()}"):
            await actor.commit_typical()


async def _submit(actor: Actor, plan: Plan, numbers: list[int]) -> None:
    jobs: list[Any] = [
        {"name": job_name(actor.run, job.is_for_sample), "id": f"{actor.run}-{number}", "args": job.length_s}
        for number, job in ((number, plan.jobs[number]) for number in numbers)
    ]
    while True:  # they have ids, so it is safe to repeat
        with contextlib.suppress(Unavailable, OutcomeUnknown):
            await actor.db.commit(submit=jobs)
            return
        await asyncio.sleep(SUBMIT_AGAIN_S)


async def _publish(actor: Actor, number: int, records: int) -> None:
    keys = (f"{batches_prefix(actor.run)}{number:06d}/test-{test:05d}" for test in range(records))
    await actor.commit({key: actor.value() for key in keys}, label="batch")


async def _keep_asking(actor: Actor, plan: Plan) -> None:
    answers = actor.trace.notes["answers"] = []
    while actor.now() < actor.start + plan.ends:
        for prefix in batches_prefix(actor.run), practice.SEEDED_PREFIX:
            share = NARROWEST_SHARE ** actor.random.random()
            since, began = FIRST_TS + round((1 - share) * 2**TS_BITS), actor.now()
            with contextlib.suppress(Unavailable):
                commit, failures = await practice.count_failures(actor.db, prefix, since)
                answers.append(Answer(prefix, since, commit, failures, actor.now() - began))
        await asyncio.sleep(min(QUESTION_EVERY_S, actor.start + plan.ends - actor.now()))
