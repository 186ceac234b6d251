"""Each job workload, small. The figures are not judged: only the checks and the counts."""

import pytest
from bench_runs import figures

SMALL = "--checkouts 6 --runners 4 --records 500 --profile none --ttl 5 --lead-in-s 3"


@pytest.mark.parametrize(
    ("workload", "jobs"),
    [
        ("jobs --jobs 30", 30),
        ("jobs --jobs 100 --faults", 100),  # enough that the two runners to be struck each win one, though polls fail
        ("jobs --jobs 30 --children --concurrency 2", 30),
        ("idle-start --jobs 2", 2),
        ("pipeline --steps 2 --shards 6 --fan-ins 1 --shard-s 0.1", 10),
        ("midnight --jobs 6 --job-s 0.1 --notice-s 6", 6),
        ("takeover", 2),
        ("held-leases --seconds 2 --share 0.1", 4),
        ("outage --past-ttl-s 1", 4),
    ],
)
def test_a_small_run_passes_its_checks(workload, jobs):
    assert figures("bench", *workload.split(), *SMALL.split())["jobs_done"] == jobs
