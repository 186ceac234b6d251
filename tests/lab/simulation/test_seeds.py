import os
import subprocess
import sys
from collections import Counter
from itertools import product

from support.plant_search import searches_seeds

from bucketlog_lab.checker import Report
from bucketlog_lab.simulation.command import simulate_all
from bucketlog_lab.simulation.scenario import simulate

SEEDS = range(1000 if os.environ.get("CI") == "true" else 60)
MIXED_SEEDS = range(100 if os.environ.get("CI") == "true" else 20)
CHANNEL_SEEDS = range(24 if os.environ.get("CI") == "true" else 8)
RULE_SEEDS = range(10)
MIXTURE = "log: records expired", "mirror: copied", "on demand: fetched", "throw-away runner finished"
UPHEAVALS = "log: rewind", "log: recover", "moved", "log: history dropped"

pytestmark = searches_seeds


def explain(result, flags):
    return f"bucketlog-lab simulate --seed {result.seed} {flags}\n{Report(result.violations, result.endings)}"


def test_no_seed_breaks_a_promise():
    results = list(simulate_all(SEEDS, len(os.sched_getaffinity(0))))
    assert [explain(result, "--verbose --plain") for result in results if result.violations] == []
    assert Report([], sum((result.endings for result in results), Counter())).refused_share < 0.2


def test_no_mixed_seed_breaks_a_promise():
    results = list(simulate_all(MIXED_SEEDS, len(os.sched_getaffinity(0)), is_mixed=True))
    assert [explain(result, "--verbose") for result in results if result.violations] == []
    assert Report([], sum((result.endings for result in results), Counter())).refused_share < 0.2
    wanted = product(MIXTURE, UPHEAVALS) if len(results) >= 100 else zip(MIXTURE + UPHEAVALS)
    assert [paths for paths in wanted if not any(set(paths) <= set(+result.reached) for result in results)] == []


def test_every_entry_of_every_section_is_right():
    results = list(simulate_all(CHANNEL_SEEDS, len(os.sched_getaffinity(0)), is_mixed=True, has_channels=True))
    assert [explain(result, "--verbose --channels") for result in results if result.violations] == []
    reached = sum((result.reached for result in results), Counter())
    assert all(reached[f"section: {path}"] for path in ("changes", "attachment", "left in the frame", "lacking"))
    assert reached["narrow: read"]


def test_no_write_passes_a_rule():
    results = list(simulate_all(RULE_SEEDS, len(os.sched_getaffinity(0)), is_mixed=True, has_rules=True))
    assert [explain(result, "--verbose --rules") for result in results if result.violations] == []
    reached = sum((result.reached for result in results), Counter())
    assert all(reached[f"verdict: {verdict}"] for verdict in ("forbidden", "frozen", "rules_changed"))


def test_no_file_is_lost():
    results = list(simulate_all(CHANNEL_SEEDS, len(os.sched_getaffinity(0)), is_mixed=True, has_files=True))
    assert [explain(result, "--verbose --files") for result in results if result.violations] == []
    reached = sum((result.reached for result in results), Counter())
    assert all(reached[path] for path in ("file fetched", "deleted: uploads", "log: rewind"))


def test_a_seed_replays_exactly_whatever_the_hash_seed_and_whatever_ran_before():
    seeds = [1, 2, 3, 4, 5, 6, 7]
    code = (
        "import sys; from bucketlog_lab.simulation.scenario import simulate\n"
        "print(*sorted(simulate(int(seed), is_mixed=int(seed) > 6).fingerprint for seed in sys.argv[1:]))"
    )
    runs = [
        subprocess.run(
            [sys.executable, "-c", code, *map(str, order)],
            env={**os.environ, "PYTHONHASHSEED": hash_seed},
            capture_output=True,
            text=True,
            check=True,
        ).stdout.split()
        for hash_seed, order in (("1", seeds), ("2", seeds[::-1]))
    ]
    assert runs[0] == runs[1]
    assert len(set(runs[0])) == len(seeds)


def test_the_command_runs_a_range_and_replays_a_seed():
    command = [sys.executable, "-m", "bucketlog_lab", "simulate"]
    many = subprocess.run([*command, "--seeds", "0:2", "--processes", "2"], capture_output=True, text=True, check=True)
    assert "2 seeds in" in many.stdout and "0 failed" in many.stdout
    one = subprocess.run([*command, "--seed", "0", "--verbose"], capture_output=True, text=True, check=True)
    assert "PUT head" in one.stdout and f"fingerprint {simulate(0, is_mixed=True).fingerprint}" in one.stdout
    assert subprocess.run([*command, "--seeds", "5:1"], capture_output=True).returncode == 2
