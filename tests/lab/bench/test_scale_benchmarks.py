"""Each workload for large stores, small. The figures are not judged: only the checks and the counts."""

import pytest
from bench_runs import SMALL, figures, lab, problems_with

RUNS = [
    "import",
    "import --pipe",
    "join --repeats 1 --alone",
    "reads --changes 600 --gets 100",
    "questions --repeats 1",
    "snapshot --changes 600 --writers 2 --gap-s 0.02 --seconds 1",
    "lifetime --changes 600 --expiring tests/ --writers 2 --seconds 1",
    "rewind --changes 600",
    "scattered-import --changes 600",
    "uploads --hours 1 --commits 20 --single-commits 5 --alone",
    "behind --hours 2 --commits 20",
    "idle-follower --seconds 1 --only-awake",
    "ledger --jobs 3000",
]
AGING = ["bench", "aging", "--checkouts=2", "--gets=100", *SMALL]
DROPS_A_RECORD = """
async def commit(self, honest=AsyncDatabase.commit, *, put):
    return await honest(self, put=dict(list(put.items())[1:]) or put)

AsyncDatabase.commit = commit
"""


@pytest.mark.parametrize("run", RUNS)
def test_a_small_run_checks_every_record(run):
    found = figures("bench", *run.split(), *SMALL)
    assert found["passed"] and found["reads_checked"] >= 500


@pytest.mark.parametrize("run", ["import", "reads --changes 600 --gets 100", "burst --checkouts 3 --commits 10"])
def test_large_records_are_checked_like_the_usual_ones(run):
    assert figures("bench", *run.split(), "--large-records", *SMALL)["passed"]


def test_large_records_take_about_75_bytes_each_in_a_snapshot():
    run = figures("bench", "join", "--repeats=1", "--alone", "--large-records", "--records=50000", "--profile=none")
    assert 72 < run["uncached_bytes"] / 50_000 < 85


def test_a_store_is_not_reused_with_another_size_of_record(tmp_path):
    assert lab("bench", "seed", f"--folder={tmp_path}", *SMALL).returncode == 0
    done = lab("bench", "burst", f"--folder={tmp_path}", "--large-records", *SMALL)
    assert done.returncode == 1 and "seeded without --large-records" in done.stderr


def test_aging_measures_every_row():
    run = figures(*AGING, "--hours=2", "--commits=20", "--large-records")
    assert run["passed"] and run["reads_checked"] > 5 * 500
    assert all(run[name] > 0 for name in ("snapshot_mb", "sync_mb", "join_mb", "shared_disk_mb", "get_p50_us"))


def test_aging_fails_a_product_that_drops_records(tmp_path):
    """About one random get in thirty is of a dropped record, so a hundred could miss them all."""
    problems = problems_with(DROPS_A_RECORD, tmp_path, *AGING, "--hours=1", "--commits=20", "--gets=2000")
    assert any("gets gave a wrong answer" in problem for problem in problems)
    assert any("than this run wrote" in problem for problem in problems)
