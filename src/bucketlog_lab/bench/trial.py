"""The harness's side of a trial: prepare a fleet, start it at an agreed time, let it settle, and audit the store."""

import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import msgspec

from bucketlog_lab.bench import audit
from bucketlog_lab.bench.actor import Actor, Role, open_and_follow, perform, trace_of_the_dead
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Trace
from bucketlog_lab.fleet import Member
from bucketlog_lab.fleet.harness import SET_UP_TIMEOUT_S
from bucketlog_lab.fleet.processes import name_of
from bucketlog_lab.store import Fault

Step = Callable[[Actor], Awaitable[None]]
Members = dict[int, Member]  # this host's, by their number in the whole fleet
ANSWER_TIMEOUT_S = 180.0
AGREEMENT_ATTEMPTS = 10
SETTLE_S = 30.0
PROBES = "bucketlog_lab.bench.timeline.probes"


class Scenario(msgspec.Struct, kw_only=True):
    layout: Layout
    act: Step  # each member runs this from the start time
    prepare: Step = open_and_follow  # and this before it
    during: Callable[[BenchHarness, Members], None] | None = None  # each host's harness runs this from the start time
    before: Callable[[], None] | None = None  # and this once every member is prepared,
    after: Callable[[], None] | None = None  # and this when the timed part is over
    join: Callable[[], int] | None = None  # in place of `Harness.join`, for this host's members
    prepares_at_full_speed: bool = False  # so that what `prepare` writes is not still on the links at the start
    faults: list[Fault] = []
    warm_up_s: float = 2.0  # between the last member opening and the start
    give_up_s: float = 600.0  # `act` is cancelled after this long
    settle_s: float = SETTLE_S  # a commit that has not shown by then never did


def run_trial(harness: BenchHarness, scenario: Scenario) -> None:
    """Fills `harness.record`, with the marks "start" and "end" around the timed part."""
    harness.place(scenario.layout)
    seed = harness.seed()
    joined_at = scenario.join() if scenario.join else harness.join(harness.members)
    harness.record.first_commit = max(harness.hosts.exchange(joined_at))
    harness.set_profile(timed=not scenario.prepares_at_full_speed)
    harness.hosts.measure_clock()
    harness.hosts.exchange()
    with tempfile.TemporaryDirectory(dir=harness.folder) as notes:
        members = {}
        for index in harness.members:
            role = role_of(harness, index, harness.checkout(index))
            role.prepare, role.act, role.writes_path = (
                name_of(scenario.prepare),
                name_of(scenario.act),
                f"{notes}/{index}",
            )
            role.give_up_s, role.settle_s = scenario.give_up_s, scenario.settle_s
            modules = [role.prepare, role.act, *[PROBES] * harness.args.timeline]
            members[index] = harness.fleet.spawn(perform, role, harness.member_environ(index), modules)
        harness.fleet.hear(members.values(), SET_UP_TIMEOUT_S)
        if harness.hosts.leads:
            harness.store.reset_stats()
        harness.hosts.exchange()
        if scenario.before:
            scenario.before()
        if scenario.prepares_at_full_speed:
            harness.set_profile(timed=True)
        alive = _timed_part(harness, scenario, members)
        if scenario.after:
            scenario.after()
        harness.say("checking")
        harness.set_profile(timed=False)
        traces = _bring_to_one_commit(harness, alive)
        harness.fleet.forget(members.values())
        harness.record.traces += [
            msgspec.convert(traces[member], Trace)
            if member in traces
            else trace_of_the_dead(index, Path(notes, str(index)))
            for index, member in members.items()
        ]
    for trace in harness.record.traces:
        if trace.member in harness.struck:
            trace.struck, trace.follows = harness.struck[trace.member], False
    audit.take(harness, seed)


def role_of(harness: BenchHarness, index: int, checkout: Path) -> Role:
    """With no steps yet. The store must have been seeded."""
    options, records = harness.options, harness.record.seed.records if harness.record.seed else 0
    role = Role(index, str(checkout), harness.run, records, options, "", "", 0.0, SETTLE_S, harness.hosts.clock, "")
    role.large_records = harness.args.large_records
    return role


def _timed_part(harness: BenchHarness, scenario: Scenario, members: Members) -> list[Member]:
    harness.mark("start")  # a harness that is late for the start then counts too many requests, and never too few
    record, warm_up_s = harness.record, max(scenario.warm_up_s, harness.args.warm_up_s)
    record.start = start = harness.hosts.agree_on_start(record.first_commit, warm_up_s).at
    record.clock_error_s = harness.hosts.clock.error_s
    harness.say(f"running {harness.record.workload}")
    if harness.hosts.leads:
        harness.store.set_faults(scenario.faults, seed=harness.options["seed"])
    harness.fleet.tell(members.values(), (start, harness.hosts.clock))
    with harness.sampling_cpu():
        harness.mark_again_before("start", start)
        if scenario.during:
            scenario.during(harness, members)
        commits = harness.fleet.hear(members.values(), scenario.give_up_s + ANSWER_TIMEOUT_S, may_die=True)
        of_leavers = [write.commit for trace in record.traces for write in trace.writes]  # which `during` has added
        last_commit = max(harness.hosts.exchange(max([*commits.values(), *of_leavers], default=0)))
        harness.mark("acted")
        harness.fleet.tell(commits, last_commit)
        settled = harness.fleet.hear(commits, scenario.settle_s + ANSWER_TIMEOUT_S, may_die=True)
        harness.hosts.exchange()
        harness.mark("end")
    record.clock_error_s += harness.hosts.drift_s()
    return list(settled)


def _bring_to_one_commit(harness: BenchHarness, members: list[Member]) -> dict[Member, Any]:
    """Upkeep, or a write that was given up, may commit while the fleet syncs, so one pass is not always enough."""
    for _ in range(AGREEMENT_ATTEMPTS):
        harness.fleet.tell(members, True)
        commits = sorted({commit for commit, _ in harness.fleet.hear(members, ANSWER_TIMEOUT_S).values()})
        if len({commit for host in harness.hosts.exchange(commits) for commit in host}) <= 1:
            break
    harness.fleet.tell(members, False)
    return harness.fleet.hear(members, ANSWER_TIMEOUT_S)
