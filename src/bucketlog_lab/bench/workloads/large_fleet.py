"""A scale model of 10,000 checkouts: lasting runners, laptops, dashboards, and runners that come and go."""

import argparse
import tempfile
from pathlib import Path

from bucketlog import aio
from bucketlog.tuning import Tuning
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.large_fleet import members, practice
from bucketlog_lab.bench.large_fleet.plan import FULL_SIZE, STAND_IN_SITES, Plan
from bucketlog_lab.bench.large_fleet.report import FleetReport
from bucketlog_lab.bench.large_fleet.throwaways import Throwaways
from bucketlog_lab.bench.layout import LINKS
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.fleet import FleetError, Link
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S, count
from bucketlog_lab.store.settings import site_of

FINISH_S = 300.0
FEW_LISTINGS = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    pair = "LEAST", "MOST"
    parser.add_argument("--share", type=float, default=0.05, help="of the checkouts that are run (%(default)s)")
    parser.add_argument("--seconds", type=count, default=300, help="that are timed (%(default)s)")
    parser.add_argument("--lead-in-s", type=float, default=120, help="of load before, for the census (%(default)s)")
    parser.add_argument("--stand-ins", type=count, default=10, help="that write for all the others (%(default)s)")
    parser.add_argument("--keep-s", type=count, default=100, help="until a batch expires (%(default)s)")
    full = parser.add_argument_group("the fleet at full size")
    full.add_argument("--rate", type=count, default=50, help="small commits a second (%(default)s)")
    full.add_argument("--peak-rate", type=count, default=1000, help="in the run's one peak (%(default)s)")
    full.add_argument("--peak-s", type=float, default=2.0, help="(%(default)s)")
    full.add_argument("--records-a-day", type=count, default=25_000_000, help="in batches (%(default)s)")
    full.add_argument(
        "--batch-records", type=count, nargs=2, metavar=pair, default=[1000, 10_000], help="(%(default)s)"
    )
    full.add_argument("--jobs-a-day", type=count, default=500_000, help="(%(default)s)")
    full.add_argument("--life-s", type=count, nargs=2, metavar=pair, default=[300, 1200], help="of a throw-away runner")
    full.add_argument("--poll-budget", type=count, default=1875, help="a second (%(default)s, the product's default)")


def measure(harness: BenchHarness) -> None:
    if not 0 < harness.args.share <= 1:
        raise FleetError("--share must be over 0, and at most 1.")
    if harness.args.no_sharing or harness.args.real_links or harness.args.link_share != 1:
        raise FleetError("The model sets its own machines and links. Leave out the option for them.")
    harness.options["link_share"] = harness.args.share
    plan = Plan(harness.options)
    if harness.args.mirror:  # the model sets a budget, so its mirror would otherwise get less than by default
        usual = Tuning()
        harness.options["tuning"] = {
            "mirror_budget_factor": usual.most_mirror_polls_per_s / usual.most_polls_per_s,
            "mirror_checks_per_s": usual.mirror_checks_per_s * plan.share_of_machines,
        }

    def set_budget(polls_per_s: float | None) -> None:
        if harness.hosts.leads:
            harness.call(_set_budget, (str(harness.checkout(harness.members[0])), polls_per_s))

    def join() -> int:
        laptops = [n for n in harness.members if plan.lasting.site_of(n) in LINKS and n not in plan.dashboards]
        commit = harness.join(member for member in harness.members if member not in laptops)
        launches = [((harness.url, str(harness.checkout(n))), harness.environ("harness")) for n in laptops]
        commits = harness.fleet.map(_join_laptop, launches, 2 * CORES, SET_UP_TIMEOUT_S)
        set_budget(plan.polls_per_s)
        return max([commit, *commits])

    def during(*_: object) -> None:
        throwaways.start()
        if harness.hosts.leads:
            _count_traffic(harness, plan)
            harness.hosts.sleep_until(harness.record.start + plan.leaves)
            harness.store.set_links({})
        harness.record.traces += throwaways.wait_for_traces()

    harness.more_links = {STAND_IN_SITES[site]: link for site, link in LINKS.items()}
    harness.forget_earlier_fleets()
    with tempfile.TemporaryDirectory(dir=harness.folder) as disks:
        throwaways = Throwaways(harness, plan, Path(disks))
        scenario = Scenario(
            layout=plan.lasting,
            join=join,
            prepare=members.prepare,
            prepares_at_full_speed=True,
            act=members.act,
            before=throwaways.spawn,
            during=during,
            give_up_s=plan.leaves + FINISH_S,
        )
        run_trial(harness, scenario)
    set_budget(None)


def _count_traffic(harness: BenchHarness, plan: Plan) -> None:
    """A checkout that lists is combining or sweeping. A fleet of any size has few, so their traffic is noted apart."""
    harness.mark("timed", harness.record.start + plan.begins)
    before = harness.store.stats_by_client()
    harness.mark("billed", harness.record.start + plan.peak_at)
    after = harness.store.stats_by_client()
    traffic = [own - before[client] for client, own in after.items() if site_of(client) in FULL_SIZE.sizes]
    harness.record.notes["serving"] = [
        row for own in traffic if own.requests("LIST") > FEW_LISTINGS for row in own.rows
    ]


async def _join_laptop(_: Link, task: tuple[str, str]) -> int:
    return await practice.join_laptop(task[0], Path(task[1]))


async def _set_budget(_: Link, task: tuple[str, float | None]) -> None:
    async with aio.open(task[0], follow=False) as db:
        await db.set_poll_budget(task[1])


def report(results: Results) -> Report:
    report = FleetReport(results)
    report.add_scale()
    report.add_commits()
    report.add_cold_starts()
    report.add_full_size_bill()
    report.add_memory_and_cpu()
    report.add_jobs_and_checks()
    return report
