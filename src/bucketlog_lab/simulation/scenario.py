"""One seed: a phase of work and faults, then a calm in which everything must finish, then the checks."""

import asyncio
import gc
import logging
import os
import signal
import traceback
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from hashlib import sha256
from random import Random
from typing import Any
from unittest import mock

from bucketlog.api.database import checkout_of
from bucketlog.errors import HistoryGone
from bucketlog.protocol.proposals import parse_id, window_of
from bucketlog.writer.policy import timing
from bucketlog_lab.checker import Violation, check
from bucketlog_lab.checker.events import Calm, JobEnded, Kept, encode
from bucketlog_lab.checker.offers import recording_offers
from bucketlog_lab.checker.renewals import recording_renewals
from bucketlog_lab.simulation import (
    files,
    holding,
    laptops,
    mirror,
    on_demand,
    pipelines,
    records,
    schedules,
    sections,
    upkeep,
)
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.client import SECRET, Client, Stage
from bucketlog_lab.simulation.disaster import lose_and_recover
from bucketlog_lab.simulation.faults import FAULTS, FaultPhase
from bucketlog_lab.simulation.fleet import CALM_TIMEOUT_S, Fleet, Member
from bucketlog_lab.simulation.loop import Stuck, run, running_loop, true_time
from bucketlog_lab.simulation.plan import KEEP_S, Plan
from bucketlog_lab.simulation.probes import counting
from bucketlog_lab.simulation.relocation import Relocator
from bucketlog_lab.simulation.rules import change_rules
from bucketlog_lab.simulation.throwaways import run_throwaways
from bucketlog_lab.simulation.witness import Witness
from bucketlog_lab.simulation.world import Node, World

ACTIVITIES = records.ACTIVITIES | holding.ACTIVITIES | pipelines.ACTIVITIES | schedules.ACTIVITIES | upkeep.ACTIVITIES

_BACKOFFS_END_S = 9.0
_TIME_LIMIT_S = 2000.0
_CPU_LIMIT_S = 600.0
_WARNING_HEEDED_S = 600.0


@dataclass
class Result:
    seed: int
    violations: list[Violation]
    endings: Counter[str]
    reached: Counter[str]
    fingerprint: str  # of every request and event, with their times
    trace: list[str]


def simulate(
    seed: int,
    *,
    verbose: bool = False,
    only: Collection[str] = (),
    has_mirror: bool = False,
    has_on_demand: bool = False,
    has_channels: bool = False,
    has_files: bool = False,
    is_mixed: bool = False,
    **settings: Any,
) -> Result:
    """`only` names the activities and faults, and `settings` any more of the plan, in place of what the seed draws."""
    plan = Plan.of(seed, ACTIVITIES, FAULTS, only)
    if is_mixed:
        plan = plan.mixed(seed)
        has_on_demand |= Random(f"has on demand {seed}").random() < 0.5
        has_mirror |= Random(f"has mirror {seed}").random() < 0.5
    plan = plan.with_channels(seed, sections.ACTIVITIES, only) if has_channels else plan
    plan = plan.with_files(files.ACTIVITIES, files.PIECE_BYTES, only) if has_files else plan
    plan = plan.with_on_demand(seed, on_demand.FAULTS, only) if has_on_demand else plan
    plan = (plan.with_mirror(seed, mirror.ACTIVITIES, mirror.FAULTS, only) if has_mirror else plan).fixing(**settings)
    bucket = VirtualBucket(seed, profile=None if plan.latency_s else "s3", latency_s=plan.latency_s or 0)
    bucket.page_keys, bucket.denies_missing = plan.page_keys, plan.denies_missing
    bucket.is_behind_proxy, bucket.is_versioned = plan.is_behind_proxy, plan.is_versioned
    bucket.is_like_minio = plan.is_like_minio
    with (
        without_cycle_collection(),
        _limiting_cpu(),
        mock.patch("bucketlog.maintenance.channels.SLOTS", sections.SLOTS),
        laptops.lasting_sections() if plan.has_lasting_sections else nullcontext(),
        World(seed, plan.tuning, bucket) as world,
        recording_renewals((stage := Stage(world)).events.append, true_time, lambda env: env.author()),
        recording_offers(stage.events.append, true_time),
        files.recording_files(stage),
    ):
        crowds = mock.patch.multiple(
            timing,
            _SHARDED_CROWD=plan.sharded_crowd,
            _CARRYING_CROWD=plan.ringing_crowd,
            _RINGING_CROWD=plan.ringing_crowd,
            _BACKLOG=plan.backlog,
            _LEAST_POSTED=1,
        )
        with _logging_to(stage), counting(stage.reached), crowds, mock.patch.dict(os.environ, JOB_TOKEN=SECRET):
            try:
                run(_faults_then_calm(stage, plan), limit_s=_TIME_LIMIT_S)
            except Stuck as error:
                stage.violations = stage.violations or [Violation("did not finish", str(error))]
            except Exception as error:
                stage.violations.append(Violation("unexpected exception", "".join(traceback.format_exception(error))))
    history = stage.events[: stage.recorded]
    requests = bucket.requests[: stage.requested]
    report = check(history, knows_troubles=True)
    fingerprint = sha256(b"".join([*map(encode, history), repr(requests).encode()])).hexdigest()[:16]
    lines = stage.notes + [(event.at, encode(event).decode().strip()) for event in history] if verbose else []
    lines += [(sent.time, f"    {' '.join(sent[1:])}") for sent in requests if verbose]
    trace = [f"{time:9.4f} {text}" for time, text in sorted(lines, key=lambda line: line[0])]
    return Result(
        seed, stage.violations + report.violations, report.endings, stage.reached, fingerprint, [repr(plan), *trace]
    )


async def _faults_then_calm(stage: Stage, plan: Plan) -> None:
    running_loop().before_close.append(stage.end)
    Witness(stage)
    fleet = Fleet(
        stage, plan, ACTIVITIES | mirror.ACTIVITIES | sections.ACTIVITIES | laptops.ACTIVITIES | files.ACTIVITIES
    )
    founder = fleet.members[0]
    await (node := founder.machine.new_node()).run(node.init())
    if plan.mirror_copies:
        await node.run(_set_mirror(stage, node, plan.mirror_copies))
    if plan.expiring:
        await node.run(_set_expiry(stage, node, plan.expiring))
    if plan.has_channels:
        await node.run(_set_channels(stage, node))
    node.crash()
    founder.must_join = False
    if founder.keep is not None:
        fleet.replace_disk(founder, None, must_join=True)
    working = [asyncio.create_task(fleet.run())]
    if plan.loses_bucket:
        working.append(asyncio.create_task(lose_and_recover(stage, plan, fleet)))
    if plan.relocates:
        working.append(asyncio.create_task(Relocator(stage, plan, fleet).run()))
    if plan.has_throwaways:
        working.append(asyncio.create_task(run_throwaways(stage, plan, fleet)))
    if plan.has_rules:
        working.append(asyncio.create_task(change_rules(stage, working.copy())))
    await FaultPhase(stage, plan, fleet).run(FAULTS | mirror.FAULTS | on_demand.FAULTS)
    stage.is_fault_phase = False
    stage.note("the fault phase is over")
    await asyncio.gather(*working)
    await asyncio.sleep(_BACKOFFS_END_S)
    clients = [(member, await _working_client(stage, fleet, member)) for member in fleet.members]
    stage.events.append(Calm(at=true_time()))
    for member, client in clients:
        await client.node.run(fleet.attempt(member, client, _finish(client)))
    if schedules.KEEP_SCHEDULE in plan.activities:
        await schedules.audit([client for _, client in clients])
    newcomer = Member("newcomer", stage.world.machine("newcomer"))
    client = await _working_client(stage, fleet, newcomer)
    await client.node.run(_audit(client))
    # The tiny tuning never lets upkeep rest, and `verify` would chase it.
    for machine in stage.world.machines.values():
        machine.reboot()
    stage.world.bucket.objects |= stage.lost_outputs  # from a backup, as `verify` would advise: no checkout has them
    await (node := newcomer.machine.new_node()).run(_verify(node))


async def _set_mirror(stage: Stage, node: Node, copies: int) -> None:
    async with await node.open(follow=False) as db:
        mirror.MirrorWitness(stage, checkout_of(db).store_id)
        await db.set_mirror(mirror.URLS[0], copies=copies)


async def _set_expiry(stage: Stage, node: Node, prefixes: Collection[str]) -> None:
    config = stage.world.folder / "expiry.toml"
    config.write_text("".join(f'[prefixes."{prefix}"]\nkeep = "{KEEP_S}s"\n' for prefix in prefixes))
    stage.events += [Kept(at=true_time(), prefix=prefix, seconds=KEEP_S) for prefix in prefixes]
    async with await node.open(follow=False) as db:
        await db.apply(config=config, allow_expiry=True)


async def _set_channels(stage: Stage, node: Node) -> None:
    async with await node.open(follow=False) as db:
        await sections.declare(stage, db, 0)


async def _verify(node: Node) -> None:
    async with await node.open(follow=False) as db:
        await db.verify(bucket=True)


async def _working_client(stage: Stage, fleet: Fleet, member: Member) -> Client:
    """A process that came through the fault phase, if any did: none may need a restart unless it was refused."""
    for _ in range(4):
        fleet.set_aside_if_refused(member)
        survivors = [client for client in member.clients if not client.node.crashed and not member.must_join]
        client = survivors[0] if survivors else await fleet.in_new_process(member, CALM_TIMEOUT_S, 0)
        if client:
            checkout_of(client.db).timeout_s = CALM_TIMEOUT_S  # a repair can outlast the fault phase's short timeouts
        is_suspect = member.machine.name in stage.damaged or stage.was_bucket_lost or not survivors
        if client and (is_suspect or checkout_of(client.db).local.status() is None):
            await client.node.run(fleet.attempt(member, client, _read_everything(client)))  # it may be refused
            await asyncio.sleep(0.1)
        if client and not (member.must_join or member.must_set_aside):
            return client
    raise Stuck(f"{member.machine.name} cannot be made a working checkout")


async def _read_everything(client: Client) -> None:
    await client.sync()
    await client.scan("")


async def _finish(client: Client) -> None:
    await records.add(client)
    await records.put_many(client)
    await _read_everything(client)


async def _audit(client: Client) -> None:
    """Nothing is wrong with this checkout or the bucket, so any error fails the run."""
    for id, store_id in client.in_doubt.items():
        try:
            await client.settle(id, store_id)
        except HistoryGone as error:
            if window_of(parse_id(store_id)).start >= (await checkout_of(client.db).head()).index.first_round:
                client.stage.fail("groundless error", f"the log holds every round that could decide {id}, yet: {error}")
    if client.stage.reached["granted: lock"]:
        for name in holding.LOCKS:
            async with client.lease(name, ttl=3, wait=None):
                await records.add(client)
    if jobs := await client.node.db.jobs.list():
        definitions = holding.definitions(client) | schedules.definitions(client)
        if any(job.name in pipelines.definitions(client) for job in jobs):
            definitions |= pipelines.definitions(client)
            await client.node.db.queues.resume(pipelines.QUEUE)
        queues = ["default", pipelines.QUEUE]
        running_loop().call_outside(_WARNING_HEEDED_S, _heed_a_warning_of_dates, client)
        await client.node.db.work(definitions, queues=queues, ttl=3, concurrency=4, until_idle=True)
        jobs = await client.node.db.jobs.list()
    for job in jobs:
        allowed = 0 if job.id in client.stage.retried_jobs else holding.ATTEMPTS.get(job.name, 0)
        client.record(JobEnded, job=job.id, state=job.state, attempts_allowed=allowed)
    await _read_log(client)
    await _read_everything(client)


def _heed_a_warning_of_dates(client: Client) -> None:
    """A runner that says so holds delayed jobs for up to an hour, or until its date and the bucket's agree."""
    clock, bucket = client.node.machine.clock, client.stage.world.bucket
    if (bucket.clock_error_s - clock.wall_error_s) / 2 <= _WARNING_HEEDED_S:  # its wait should have ended by itself
        return
    if any(text.startswith(f"{client.name} logs: The bucket's date is ahead") for _, text in client.stage.notes):
        clock.wall_error_s = bucket.clock_error_s


async def _read_log(client: Client) -> None:
    """Collection goes on meanwhile, and may overtake the reader."""
    while True:
        before = await checkout_of(client.db).head()
        try:
            await client.read_log()
            return
        except HistoryGone:
            if (await checkout_of(client.db).head()).index.snapshots[0] == before.index.snapshots[0]:
                raise


@contextmanager
def without_cycle_collection() -> Iterator[None]:
    """The collector runs when it likes, and what it frees holds file locks."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


@contextmanager
def _limiting_cpu() -> Iterator[None]:
    """Ends code that loops without an await, which virtual time cannot. A busy machine does not bring it nearer."""

    def give_up(*_: object) -> None:
        raise RuntimeError(f"One seed has used {_CPU_LIMIT_S:.0f} s of CPU.")

    earlier = signal.signal(signal.SIGPROF, give_up)
    signal.setitimer(signal.ITIMER_PROF, _CPU_LIMIT_S, 1)  # again and again, since a task may swallow it
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        signal.signal(signal.SIGPROF, earlier)


@contextmanager
def _logging_to(stage: Stage) -> Iterator[None]:
    def divert(record: logging.LogRecord) -> bool:
        if stage.recorded is None:
            stage.note(f"{running_loop().current.name} logs: {record.getMessage()}")
        return False

    logger = logging.getLogger("bucketlog")
    logger.addFilter(divert)
    try:
        yield
    finally:
        logger.removeFilter(divert)
