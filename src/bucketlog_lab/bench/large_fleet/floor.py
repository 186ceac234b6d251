"""The large fleet at full size, if CPU were free and each checkout fetched only what it uses."""

import random
from collections import defaultdict

from bucketlog_lab.bench import everyday_jobs
from bucketlog_lab.bench.actor import RECORDS_A_COMMIT
from bucketlog_lab.bench.dataset import LARGE_NOISE_BYTES
from bucketlog_lab.bench.floors.cold_start import READS_TO_A_RECORD
from bucketlog_lab.bench.floors.everyday import (
    GET_DOLLARS,
    MIRRORS_DOLLARS,
    POLL_BYTES,
    PUT_DOLLARS,
    Load,
    sightings_of,
)
from bucketlog_lab.bench.floors.setting import COMMIT_BYTES, Setting
from bucketlog_lab.bench.large_fleet.plan import DASHBOARDS, DAY_S, FULL_SIZE, Plan
from bucketlog_lab.bench.layout import LINKS, MONTH_S, THROWAWAY, TRANSFER_DOLLARS_A_GB
from bucketlog_lab.bench.report import quantile

ROUNDS_PER_S = 5  # each is a listing, a swap and a spare
COMMITS_A_JOB = 3  # its submission, its claim and its result
HEARTBEAT_EVERY_S = 10


def visible_p99_s(setting: Setting, plan: Plan) -> dict[str, float]:
    """By site, and for the whole fleet under "". Every machine polls at one pace, which spends the budget."""
    rng, everyone = random.Random(0), list(range(sum(FULL_SIZE.sizes.values())))
    rate, interval_s = plan.options["rate"], FULL_SIZE.machine_count / plan.full_size_polls_per_s
    load = Load(everyone, [(n / rate, rng.choice(everyone), 0.0) for n in range(1000)], 1000 / rate, 0.0, 0.0)
    waits = defaultdict(list)
    for sighting in sightings_of(Setting(setting.profile, FULL_SIZE, setting.links, setting.mirror), load)[0]:
        for site in "", sighting.site:
            waits[site].append(sighting.fixed_s + sighting.phase * interval_s)
    return {site: quantile(seconds, 0.99) for site, seconds in waits.items()}


def peak_backlog_s(plan: Plan, site: str) -> float:
    """How far the site's link has fallen behind at the end of a peak, with the small commits alone."""
    size = FULL_SIZE.sizes[site] * plan.options["peak_rate"] * plan.options["peak_s"] * _commit_bytes(plan)
    return float(max(0.0, size * plan.kept_share / LINKS[site].bytes_per_s - plan.options["peak_s"]))


def monthly_dollars(plan: Plan, has_links: bool) -> dict[str, float]:
    """By the bill's parts. Laptops get the commits that they keep, dashboards all, and nobody far the jobs."""
    options, laptops = plan.options, sum(FULL_SIZE.sizes[site] for site in LINKS)
    commits = options["rate"] + COMMITS_A_JOB * plan.jobs_per_s
    cold_starts = FULL_SIZE.sizes[THROWAWAY] / (sum(options["life_s"]) / 2)
    sent = laptops * POLL_BYTES * plan.full_size_polls_per_s / FULL_SIZE.machine_count
    sent += (DASHBOARDS + (laptops - DASHBOARDS) * plan.kept_share) * options["rate"] * _commit_bytes(plan)
    sent += DASHBOARDS * options["records_a_day"] / DAY_S * _commit_bytes(plan) / RECORDS_A_COMMIT
    get_dollars, put_dollars = MIRRORS_DOLLARS if options["mirror"] else (GET_DOLLARS, PUT_DOLLARS)
    copies = ROUNDS_PER_S * options["mirror"]
    each_second = {
        "reads": get_dollars * (plan.full_size_polls_per_s + commits) + GET_DOLLARS * READS_TO_A_RECORD * cold_starts,
        "writes": put_dollars * (commits + copies) + PUT_DOLLARS * 2 * ROUNDS_PER_S + heartbeats_dollars_per_s(plan),
        "listings": put_dollars * ROUNDS_PER_S,
        "transfer": TRANSFER_DOLLARS_A_GB / 1e9 * sent * has_links,
    }
    return {part: MONTH_S * dollars for part, dollars in each_second.items()}


def heartbeats_dollars_per_s(plan: Plan) -> float:
    """With one job to a runner, so that none is shared."""
    return float(PUT_DOLLARS * plan.jobs_per_s * everyday_jobs.MEAN_S / HEARTBEAT_EVERY_S)


def _commit_bytes(plan: Plan) -> int:
    return COMMIT_BYTES + (RECORDS_A_COMMIT * LARGE_NOISE_BYTES if plan.options["large_records"] else 0)
