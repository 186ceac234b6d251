"""The large fleet, cold starts and recovery from faults, small. Each must fail a product that answers wrongly."""

import random

import pytest
from bench_runs import SMALL, figures, problems_with

from bucketlog_lab.bench.large_fleet import teams
from bucketlog_lab.bench.large_fleet.plan import FULL_SIZE, Plan
from bucketlog_lab.bench.layout import THROWAWAY

SIZES = """
--share 0.0005 --stand-ins 1 --lead-in-s 0 --seconds 3 --life-s 2 3 --poll-budget 20000 --rate 5 --peak-rate 20
--peak-s 0.3 --batch-records 20 40 --records-a-day 2000000 --jobs-a-day 2000 --arrivals 2 --seed 1
"""
LARGE_FLEET = ["bench", "large-fleet", *SIZES.split()]
COLD_START = ["bench", "cold-start", "--hours=1", "--commits=5", "--repeats=1", *SMALL]
RECOVERY = ["bench", "recovery", "--checkouts=3", "--repeats=1", "--fault-s=1.5", "--rest-s=0.5", *SMALL]
READS_ANOTHER_KEY = """
async def get(self, key, honest=AsyncDatabase.get):
    record = await honest(self, key)
    return record if record.exists else await honest(self, next((await self.scan(limit=1)).keys()))

AsyncDatabase.get = get
"""
COUNTS_ONE_MORE = """
from bucketlog.api.scans import Scan

Scan.count = lambda self, honest=Scan.count: honest(self) + 1
"""
SAVES_ANOTHER_VALUE = """
async def put(self, key, value, honest=AsyncDatabase.put, **options):
    return await honest(self, key, "another", **options)

AsyncDatabase.put = put
"""


def test_the_large_fleet_has_every_figure_beside_its_floor():
    run = figures(*LARGE_FLEET, "--records=500")
    assert run["passed"] and run["jobs_done"] > 0 and run["results_counts"] > 0 and run["seeded_counts"] > 0
    for name in "visible_p99_s", "far_visible_p99_s", "together_p50_s", "monthly_dollars", "far_peak_mb":
        assert run[name] > 0 and run[f"floor_{name}"] > 0
    assert run["pace_ms"] > 0 and run["reads_per_s"] > 0 and run["manifest_kb"] > 0
    parts = [run[f"monthly_{part}_dollars"] for part in ("reads", "writes", "listings", "transfer")]
    assert sum(parts) == pytest.approx(run["monthly_dollars"], abs=3)


def test_the_large_fleet_loses_whole_machines_and_still_checks_their_answers():
    run = figures(*LARGE_FLEET, "--lose-machines", "--life-s", "1000", "2000", "--share=0.0015", *SMALL)
    assert run["passed"] and run["lost"] >= 3


def test_the_large_fleet_fails_a_record_for_an_absent_key(tmp_path):
    problems = problems_with(READS_ANOTHER_KEY, tmp_path, *LARGE_FLEET, *SMALL)
    assert any(".absent = " in problem for problem in problems)


def test_the_large_fleet_fails_a_wrong_count(tmp_path):
    problems = problems_with(COUNTS_ONE_MORE, tmp_path, *LARGE_FLEET, *SMALL)
    assert any("a dashboard was given Answer(prefix='tests/'" in problem for problem in problems)
    assert any("a dashboard was given Answer(prefix='builds/" in problem for problem in problems)


def test_the_plan_scales_the_checkouts_and_not_the_log():
    options = {"share": 0.1, "seed": 1, "lead_in_s": 0, "seconds": 3000, "stand_ins": 10, "poll_budget": 1875}
    options |= {"rate": 50, "peak_rate": 50, "peak_s": 2, "jobs_a_day": 500_000, "life_s": [300, 1200]}
    plan = Plan(options | {"records_a_day": 25_000_000, "batch_records": [1000, 10_000]})
    assert all(plan.share_of(site) == pytest.approx(0.1, rel=0.1) for site in FULL_SIZE.sizes)
    assert len(plan.commits) == pytest.approx(50 * 3000, rel=0.05)
    assert sum(job.moment is not None for job in plan.jobs) == pytest.approx(500_000 * 3000 / 86_400, rel=0.05)
    assert sum(batch.records for batch in plan.batches) == pytest.approx(25e6 * 3000 / 86_400, rel=0.05)
    assert {len(machine) for machine in plan.layout.machines(THROWAWAY)} == {3}


def test_cold_starts_are_timed_near_and_far():
    run = figures(*COLD_START, "--ended-jobs=10")
    assert run["passed"] and run["reads_checked"] > 500
    assert all(run[f"far_{case}_mb"] > 0 for case in ("read", "write", "commands", "job"))


def test_a_cold_start_fails_a_write_that_saved_something_else(tmp_path):
    [problem] = problems_with(SAVES_ANOTHER_VALUE, tmp_path, *COLD_START, "--only", "write")
    assert "than this run wrote" in problem


def test_a_follower_on_demand_is_measured_beside_a_full_one():
    run = figures("bench", "on-demand", "--batches=2", "--records-a-day=1000000000", *SMALL)
    assert run["passed"] and run["reads_checked"] == 2500 and run["on_demand_mb"] > 0 and run["full_reread_us"] > 0


def test_recovery_is_timed_from_the_end_of_each_fault():
    run = figures(*RECOVERY)
    assert run["passed"] and run["slow_down_refused_per_s"] > 0 and run["expired_token_refused_per_s"] > 0
    assert run["slow_down_news_max_s"] >= 0 and run["expired_token_saved_max_s"] >= 0


def test_recovery_fails_a_wrong_read(tmp_path):
    problems = problems_with(READS_ANOTHER_KEY, tmp_path, *RECOVERY, "--faults", "slow_down", "--seed=1")
    assert any(" read " in problem for problem in problems)


def test_everyday_requests_can_fail_with_503():
    options = "--checkouts=3", "--runners=0", "--seconds=2", "--peak-s=0.3", "--failing=0.2", "--failing-with=slow_down"
    run = figures("bench", "everyday", *options, *SMALL)
    assert run["passed"] and run["throttled"] > 0


def test_laptops_keep_the_share_of_the_commits_that_the_floor_assumes():
    rng = random.Random(0)
    kept = [teams.draw_area(rng, []) in {*teams.laptops_teams(rng), teams.SHARED} for _ in range(50_000)]
    assert sum(kept) / len(kept) == pytest.approx(teams.KEPT_SHARE, rel=0.1)
