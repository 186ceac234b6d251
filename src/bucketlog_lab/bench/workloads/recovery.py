"""Again and again, every request of a small fleet is refused for some seconds. How soon is it back afterwards?

The first member is spared, and commits all the time, so there is always news waiting. Of the rest, half only follow,
and half also call a commit during each fault. A waiting writer polls in its own way, so they are reported apart.
"""

import argparse
import math
import random
from functools import partial
from typing import Any

from bucketlog_lab.bench.actor import Actor, TimedStep
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Members, Scenario, run_trial
from bucketlog_lab.fleet import FleetError
from bucketlog_lab.fleet.harness import count
from bucketlog_lab.store import Fault
from bucketlog_lab.store.faults import REFUSALS

SPARED = 0
COMMITS_PER_S = 2
LEAD_IN_S = 1.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    kinds = ["slow_down", "expired_token"]
    parser.add_argument("--checkouts", type=count, default=17, help="with the one that is spared (%(default)s)")
    parser.add_argument("--faults", choices=REFUSALS, nargs="+", default=kinds, metavar="FAULT", help="(%(default)s)")
    parser.add_argument("--repeats", type=count, default=3, help="of each (%(default)s)")
    parser.add_argument("--fault-s", type=float, default=6.0, help="that each lasts (%(default)s)")
    parser.add_argument("--rest-s", type=float, default=24.0, help="after each (%(default)s)")
    parser.set_defaults(no_sharing=True)


def faults(options: dict[str, Any]) -> list[tuple[float, str]]:
    """When each begins, and its kind."""
    every_s = options["fault_s"] + options["rest_s"]
    return [(LEAD_IN_S + n * every_s, kind) for n, kind in enumerate(options["faults"] * options["repeats"])]


def length_s(options: dict[str, Any]) -> float:
    return float(faults(options)[-1][0] + options["fault_s"] + options["rest_s"])


def writes_in_faults(member: int) -> bool:
    return member != SPARED and member % 2 == 0


async def act(actor: Actor) -> None:
    options, steps, rng = actor.options, list[TimedStep](), random.Random(actor.random.random())
    if actor.index == SPARED:
        commit = partial(actor.commit_typical, "news", first_rank=1)
        steps += [(n / COMMITS_PER_S, commit) for n in range(math.ceil(length_s(options) * COMMITS_PER_S))]
    elif writes_in_faults(actor.index):
        for begins, kind in faults(options):
            steps.append((begins + rng.uniform(0.25, 0.75) * options["fault_s"], partial(actor.commit_typical, kind)))
    await actor.take_steps(steps)


def during(harness: BenchHarness, _: Members) -> None:
    options, start = harness.options, harness.record.start
    struck = [harness.client(member) for member in range(options["checkouts"]) if member != SPARED]
    for begins, kind in faults(options) if harness.hosts.leads else ():
        harness.hosts.sleep_until(start + begins)
        harness.store.set_faults([Fault(kind, client=client) for client in struck])
        harness.hosts.sleep_until(start + begins + options["fault_s"])
        refused, ended = sum(harness.store.fired()), harness.hosts.now()
        harness.store.clear_faults()
        harness.record.notes.setdefault("faults", []).append((kind, start + begins, ended, refused))


def measure(harness: BenchHarness) -> None:
    if harness.args.checkouts < 3:
        raise FleetError("--checkouts must be at least 3: one that is spared, a follower and a writer.")
    layout, give_up_s = Layout.reference(harness.args.checkouts), length_s(harness.options) + 60
    run_trial(harness, Scenario(layout=layout, act=act, during=during, give_up_s=give_up_s))


def report(results: Results) -> Report:
    options, start = results.options, results.lead.start
    title = f"{options['checkouts'] - 1} machines have every request refused for {options['fault_s']:g} s"
    report = Report(
        results, title, [f"{kind}_{what}_max_s" for kind in options["faults"] for what in ("news", "saved")]
    )
    followers = [trace for trace in results.traces if trace.member != SPARED and not writes_in_faults(trace.member)]
    for kind in options["faults"]:
        news_s, saved_s, refused = [], [], 0
        for _, began, ended, requests in (fault for fault in results.lead.notes["faults"] if fault[0] == kind):
            newest = max((write.commit for write in results.saved if write.returned < ended), default=0)
            news_s += [max(0.0, start + trace.shown_s(newest) - ended) for trace in followers]
            held_up = [write for write in results.writes if write.label == kind and began <= write.called < ended]
            saved_s += [max(0.0, write.called + write.wait_s - ended) for write in held_up]
            refused += requests
        rate = refused / (options["checkouts"] - 1) / options["repeats"] / options["fault_s"]
        report.add(kind, f"each machine was refused {rate:.1f} times a second", **{f"{kind}_refused_per_s": rate})
        report.add_spread("  from its end to the news", f"{kind}_news", news_s)
        report.add_spread("  to a held-up write's verdict", f"{kind}_saved", saved_s)
        if not refused:
            report.problems.append(f"no request met the fault {kind}, so it was not tested")
    report.add_outcomes()
    report.add_costs_and_checks()
    return report
