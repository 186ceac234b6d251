"""Kill, pause or starve the combiner. One at work says so. One that only stands by is known by its many reads."""

import argparse
import signal
import time
from collections.abc import Iterable

from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Members

WATCH_S, NOTICE_S = 1.5, 2.5  # for counting requests, and then for every host to hear the result
LEAST_REQUESTS_PER_S, LEAST_WITH_A_MIRROR = 12, 50  # more than any machine polls
_SLICE_S = 0.01


def add_arguments(parser: argparse.ArgumentParser, *others: str) -> None:
    parser.add_argument("--fault", choices=["kill-combiner", "pause-combiner", *others])
    parser.add_argument("--pause-s", type=float, default=3.0, help="that a pause or starvation lasts (%(default)s)")


async def strike_if_combining(actor: Actor, moment: float) -> None:
    await actor.sleep_until(moment)
    if actor.db.is_combining and actor.options["fault"] == "starve-combiner":
        actor.trace.notes["struck_s"] = actor.now() - actor.start
        _starve(actor.options["pause_s"])
    elif actor.db.is_combining:
        actor.strike(actor.options["fault"].removesuffix("-combiner"))


def _starve(seconds: float) -> None:
    """Leave this process a tenth of a core, as a container's limit would."""

    def stall(*_: object) -> None:
        if time.monotonic() < until:
            time.sleep(9 * _SLICE_S)
            signal.setitimer(signal.ITIMER_PROF, _SLICE_S)

    until = time.monotonic() + seconds
    signal.signal(signal.SIGPROF, stall)
    signal.setitimer(signal.ITIMER_PROF, _SLICE_S)


def strike_the_busiest(harness: BenchHarness, members: Members, moments: Iterable[float]) -> None:
    """Its writes must be noted as they are made: see `Actor.may_be_killed`."""
    hosts, start, clients = harness.hosts, harness.record.start, {harness.client(index): index for index in members}
    for moment in moments:
        busiest = hosts.exchange(_busiest_client(harness, start + moment - NOTICE_S) if hosts.leads else None)[0]
        if (index := clients.get(busiest)) is not None:
            hosts.sleep_until(start + moment)
            harness.struck[index] = fault = harness.args.fault.removesuffix("-combiner")
            (members[index].kill if fault == "kill" else members[index].pause)()
            harness.record.notes.setdefault("strikes", []).append((hosts.now() - start, index))
            resume_the_paused(harness, members, moment)


def _busiest_client(harness: BenchHarness, until: float) -> str | None:
    harness.hosts.sleep_until(until - WATCH_S)
    before = harness.store.requests_by_client()
    harness.hosts.sleep_until(until)
    made = harness.store.requests_by_client() - before
    least_per_s = LEAST_WITH_A_MIRROR if harness.args.mirror else LEAST_REQUESTS_PER_S
    return next((client for client, count in made.most_common(1) if count >= least_per_s * WATCH_S), None)


def resume_the_paused(harness: BenchHarness, members: Members, struck_s: float) -> None:
    if harness.args.fault == "pause-combiner":
        harness.hosts.sleep_until(harness.record.start + struck_s + harness.args.pause_s)
        for member in members.values():
            if member.paused:
                member.resume()


def add_strikes(report: Report) -> list[tuple[float, int]]:
    """Returns when each was, from the start, and of which member."""
    results = report.results
    strikes = [(trace.notes["struck_s"], trace.member) for trace in results.traces if "struck_s" in trace.notes]
    strikes += sorted((moment, member) for host in results.hosts for moment, member in host.notes.get("strikes", []))
    if fault := results.options["fault"]:
        text = ", ".join(f"member {member} at {moment:.2f} s" for moment, member in strikes)
        report.add(fault, text or "nobody", struck=len(strikes))
        if not strikes:
            report.problems.append("there was no combiner when the fault was due, so it was not tested")
    return strikes
