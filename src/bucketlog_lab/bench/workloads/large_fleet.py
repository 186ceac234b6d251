"""A scale model of 10,000 checkouts: lasting runners, laptops, dashboards, and runners that come and go."""

import argparse
import tempfile
from pathlib import Path

from msgspec.structs import astuple

from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.polling import Polling
from bucketlog.tuning import Tuning
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.large_fleet import absent, members, practice, teams
from bucketlog_lab.bench.large_fleet.plan import FULL_SIZE_RECORDS, STAND_IN_SITES, Plan
from bucketlog_lab.bench.large_fleet.report import FleetReport
from bucketlog_lab.bench.large_fleet.throwaways import Throwaways
from bucketlog_lab.bench.layout import LINKS
from bucketlog_lab.bench.records import Results
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.fleet import FleetError, Link
from bucketlog_lab.fleet.harness import CORES, SET_UP_TIMEOUT_S, count
from bucketlog_lab.store.stats import Row, Stats

FINISH_S = 300.0
SET_UP_S = 190
WEIGHING_S = 2  # a sweeper lists this often


def add_arguments(parser: argparse.ArgumentParser) -> None:
    pair = "LEAST", "MOST"
    parser.add_argument("--share", type=float, default=0.05, help="of the checkouts that are run (%(default)s)")
    parser.add_argument("--seconds", type=count, default=300, help="that are timed (%(default)s)")
    parser.add_argument("--lead-in-s", type=float, default=120, help="of load before (%(default)s)")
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
    full.add_argument("--poll-budget", type=count, help="a second (the product's default)")
    full.add_argument("--arrivals", type=float, default=7.5, help="of throw-away runners, a second (%(default)s)")
    full.add_argument("--channel", action=argparse.BooleanOptionalAction, default=True, help="for the teams (it is on)")
    full.add_argument("--lose-machines", action="store_true", help="kill a third of the cloud's, in the peak")
    full.add_argument("--keep-all", action="store_true", help="laptops keep every team's prefix, the worst case")


def measure(harness: BenchHarness) -> None:
    if not 0 < harness.args.share <= 1:
        raise FleetError("--share must be over 0, and at most 1.")
    if harness.args.no_sharing or harness.args.real_links or harness.args.link_share != 1:
        raise FleetError("The model sets its own machines and links. Leave out the option for them.")
    harness.options["link_share"] = harness.args.share
    has_channel = harness.options["channel"] = harness.args.channel and not harness.args.keep_all
    plan = Plan(harness.options)
    if plan.share < 1 and plan.leaves > absent.MARKERS_LAST_S - SET_UP_S:
        raise FleetError(f"A scale model runs for {absent.MARKERS_LAST_S - SET_UP_S:.0f} s at most.")
    usual = Tuning()
    part_records = usual.part_records * harness.args.records // FULL_SIZE_RECORDS  # as many parts as at full size
    harness.seeding_sizes = {"part_records": max(usual.block_records, part_records)}

    def set_count(count: Polling) -> None:
        if harness.hosts.leads:
            harness.call(absent.set_count, (str(harness.checkout(harness.members[0])), astuple(count)))

    def kept_by(laptop: int) -> list[str]:
        return [practice.EVERY_TEAM] if harness.args.keep_all else teams.kept_prefixes(plan.teams_of(laptop))

    def join() -> int:
        laptops = list(filter(plan.is_laptop, harness.members))
        commit = harness.join(member for member in harness.members if member not in laptops)
        launches = [((harness.url, str(harness.checkout(n)), kept_by(n)), harness.environ("harness")) for n in laptops]
        commits = harness.fleet.map(_join_laptop, launches, 2 * CORES, SET_UP_TIMEOUT_S)
        if harness.hosts.leads:
            absent.leave_markers(harness, plan, has_channel)
        set_count(absent.full_count(harness.args.poll_budget, has_channel))
        return max([commit, *commits])

    def during(*_: object) -> None:
        throwaways.start()
        if harness.hosts.leads:
            _count_traffic(harness, plan)
            harness.store.set_links({})
        harness.record.traces += throwaways.wait_for_traces()

    harness.more_links = {STAND_IN_SITES[site]: link for site, link in LINKS.items()}
    harness.forget_earlier_fleets()
    with tempfile.TemporaryDirectory(dir=harness.folder, ignore_cleanup_errors=True) as disks:  # or it hides a failure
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
    harness.forget_earlier_fleets()
    set_count(Polling())


def _count_traffic(harness: BenchHarness, plan: Plan) -> None:
    store, start, serving = harness.store, harness.record.start, list[Row]()
    if plan.share < 1:
        serving = _weigh_reads(harness, plan)
    else:  # asking for each of 10,000 clients' counts would stall the store
        harness.mark("timed", start + plan.begins)
        harness.mark("billed", start + plan.peak_at)
        harness.hosts.sleep_until(start + plan.leaves)
    newest = HeadBytes(store.read(f"{harness.url}/head") or b"").whole().index.snapshots[-1]
    manifest_bytes = len(store.read(f"{harness.url}/{newest.key}") or b"")
    harness.record.notes |= {"serving": Stats(serving).rows, "manifest_bytes": manifest_bytes}


def _weigh_reads(harness: BenchHarness, plan: Plan) -> list[Row]:
    """A checkout that lists is combining or sweeping. A fleet of any size has few, so it stands only for itself.

    Returns the traffic of such checkouts in the time that is billed.
    """
    store, start, serving = harness.store, harness.record.start, list[Row]()
    before = store.stats_by_client()
    store.set_read_weights(plan.read_weights)
    for moment in sorted({*range(WEIGHING_S, int(plan.leaves), WEIGHING_S), plan.begins, plan.peak_at, plan.leaves}):
        harness.hosts.sleep_until(start + moment)
        if moment in (plan.begins, plan.peak_at):
            harness.mark("timed" if moment == plan.begins else "billed")
        after = store.stats_by_client()
        traffic = {client: own - before[client] for client, own in after.items()}
        listers = {client: own for client, own in traffic.items() if own.requests("LIST")}
        store.set_read_weights(plan.read_weights | dict.fromkeys(listers, 1.0))
        if plan.begins < moment <= plan.peak_at:
            serving += [row for own in listers.values() for row in own.rows]
        before = after
    store.set_read_weights({})
    return serving


async def _join_laptop(_: Link, task: tuple[str, str, list[str]]) -> int:
    return await practice.join_laptop(task[0], Path(task[1]), task[2])


def report(results: Results) -> Report:
    report = FleetReport(results)
    report.add_scale()
    report.add_commits()
    report.add_recovery()
    report.add_blind_spells()
    report.add_cold_starts()
    report.add_full_size_bill()
    report.add_memory_and_cpu()
    report.add_jobs_and_checks()
    return report
