"""Each workload for large stores, small. The figures are not judged: only the checks and the counts."""

import json
import subprocess
import sys

import pytest

RUNS = [
    "import",
    "import --pipe",
    "join --repeats 1 --alone",
    "reads --changes 600 --gets 100",
    "snapshot --changes 600 --writers 2 --gap-s 0.02 --seconds 1",
    "rewind --changes 600",
    "scattered-import --changes 600",
    "behind --hours 2 --commits 20",
    "idle-follower --seconds 1 --only-awake",
    "ledger --jobs 3000",
]


@pytest.mark.parametrize("run", RUNS)
def test_a_small_run_checks_every_record(run):
    command = [
        sys.executable,
        "-m",
        "bucketlog_lab",
        "bench",
        *run.split(),
        "--records=500",
        "--profile=none",
        "--json",
    ]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = json.loads(done.stdout)
    assert figures["passed"] and figures["reads_checked"] >= 500
