"""Each workload, small, through the command line. The figures are not judged: only the checks and the counts."""

import inspect
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest
from bench_runs import LAB, SMALL, figures, lab

import bucketlog.aio
from bucketlog_lab.bench.records import load_runs
from bucketlog_lab.bench.workloads import WORKLOADS

RUNS = {
    "everyday": "--checkouts 4 --runners 2 --seconds 2 --peak-s 0.3 --failing 0.05",
    "burst": "--checkouts 6 --commits 30",
    "sustained": "--writers 2 --seconds 1",
    "sustained --rate 40": "--writers 2 --seconds 1",
    "sustained --schema": "--writers 2 --seconds 1",
    "lone": "--seconds 1 --gap-s 0.02",
    "writers": "--writers 2 --seconds 1 --peers plain",
    "tasks": "--tasks 4 --seconds 1 --peers",
    "counter": "--writers 3 --seconds 1",
    "transact": "--writers 3 --seconds 1",
    "one-shot": "--writers 2 --commits 4",
    "big-commit": "--writers 2 --seconds 2 --big-records 3000",
    "big-commit --by transact": "--writers 2 --seconds 1 --rate 5 --big-records 300",
    "big-commit --by import": "--writers 2 --seconds 1 --rate 5 --big-records 300",
    "transfers": "--writers 3 --seconds 1 --accounts 4",
    "transfers --by guard": "--writers 3 --seconds 1 --accounts 4",
    "big-commit --by del-prefix": "--writers 2 --seconds 1 --rate 2 --big-records 300",
    "transact --adds-per-s 2": "--writers 1 --seconds 1 --think-s 0.01",
    "writers --head-writes-per-s 20": "--writers 3 --seconds 1 --peers",
    "lone --reopen": "--seconds 1 --peers",
    "one-shot --unclosed": "--writers 2 --commits 2",
    "relock": "--seconds 1",
    "guests --kind far": "--writers 2 --guests 1 --seconds 1 --gap-s 0.05",
    "guests --kind slow": "--writers 2 --guests 1 --seconds 1 --gap-s 0.05",
    "guests --kind exiting": "--writers 2 --guests 2 --seconds 1 --gap-s 0.05",
    "gathered": "--puts 300",
    "many-leases": "--leases 20 --hold-s 0.1",
    "idle-start": "--checkouts 4 --jobs 2 --lead-in-s 0.5",
    "pipeline": "--checkouts 4 --steps 1 --shards 2 --fan-ins 1 --shard-s 0.1 --lead-in-s 0.5",
    "midnight": "--checkouts 4 --jobs 3 --job-s 0.1 --lead-in-s 0.5 --notice-s 8",
    "held-leases": "--checkouts 3 --seconds 1 --lead-in-s 1",
    "herd": "--checkouts 3 --commits 100",
}
SLOW_READS = """
import asyncio

async def get(self, key, quick=Database.get):
    record = await quick(self, key)
    await asyncio.sleep(0.5)
    return record

Database.get = get
"""


@pytest.mark.parametrize("workload", RUNS)
def test_a_small_run_passes_its_checks(workload):
    assert workload.split()[0] in WORKLOADS
    if "guard" in workload and "at_least" not in inspect.signature(bucketlog.aio.Database.commit).parameters:
        pytest.skip("the product has no `at_least`")
    run = figures("bench", *workload.split(), *RUNS[workload].split(), *SMALL)
    assert run["passed"] and run["reads_checked"] > 0 and sum(run["requests"].values()) > 0
    assert workload == "herd" or run.get("saved", run.get("jobs_done")) > 0


def test_the_reference_fleet_is_the_default_and_its_figures_add_up_by_site():
    run = figures("bench", "everyday", "--checkouts=10", "--seconds=3", "--rate=10", "--records=500", "--seed=1")
    sites = "cloud", "office", "far"
    for figure in "saved", "bytes_out", "monthly_dollars":
        assert sum(run[f"{site}_{figure}"] for site in sites) == pytest.approx(run[figure], abs=0.05)
    assert run["far_saved_p50_s"] >= 0.2 and run["from_far_visible_p50_s"] >= 0.1
    assert run["cloud_monthly_transfer_dollars"] == 0
    laptops_gb_a_month = 3 * run["laptop_kb_per_s"] * 30 * 86_400 / 1e6
    upkeep_transfer = run["monthly_transfer_dollars"] - 0.09 * laptops_gb_a_month
    assert laptops_gb_a_month > 0 and -0.02 <= upkeep_transfer <= run["monthly_upkeep_dollars"] + 0.02
    assert run["monthly_upkeep_dollars"] > 0 and run["new_record_percent"] > 0
    assert all(run[f"{site}_machine_cpu_ms"] > 0 for site in sites)


def test_another_installation_is_measured_by_this_lab(tmp_path):
    """Its own lab is broken, so it cannot be the one that ran."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "venv"], check=True)
    [packages] = (tmp_path / "venv").glob("lib/*/site-packages")
    shutil.copytree(Path(bucketlog.__file__).parent, packages / "bucketlog")
    (packages / "bucketlog_lab.py").write_text("raise SystemExit('the wrong lab')")
    (packages / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    run = figures("bench", "burst", "--checkouts=3", f"--python={tmp_path}/venv/bin/python", *SMALL)
    assert run["passed"] and run["product"] == str(packages / "bucketlog")


def test_another_source_tree_is_measured_by_members_and_by_commands(tmp_path):
    package = shutil.copytree(Path(bucketlog.__file__).parent, tmp_path / "src" / "bucketlog")
    with (package / "cli" / "__init__.py").open("a") as source:
        source.write(f"open({str(tmp_path / 'ran')!r}, 'w').close()\n")
    run = figures("bench", "one-shot", "--writers=1", "--commits=1", f"--product={tmp_path}", *SMALL)
    assert run["passed"] and run["product"] == str(package) and (tmp_path / "ran").exists()
    assert "must be a copy of the repository" in lab("bench", "burst", f"--product={tmp_path / 'src'}").stderr


def test_a_commit_is_not_visible_until_a_read_gives_its_record(tmp_path):
    package = shutil.copytree(Path(bucketlog.__file__).parent, tmp_path / "bucketlog")
    with (package / "aio.py").open("a") as source:
        source.write(SLOW_READS)
    run = figures("bench", "burst", "--checkouts=3", "--commits=30", f"--product={package}", *SMALL)
    assert run["passed"] and run["visible_p50_s"] >= 0.5


def test_a_burst_is_reported_beside_its_floor():
    done = lab("bench", "burst", "--checkouts=4", "--records=500", "--profile=harsh")
    assert re.search(r"all saved .* \[floor [\d.]+ s\]", done.stdout) and "floor_all_saved_s=" in done.stdout


def test_idle_runners_are_counted_by_machine():
    run = figures("bench", "idle-runners", "--runners=2", "--seconds=3", "--settle-s=1", *SMALL)
    assert run["passed"] and run["shared_cpu_percent"] > 0 and run["reads_checked"] > 500


def test_readers_see_every_commit_with_its_value():
    run = figures("bench", "reader-lag", "--readers=2", "--commits=3", "--intervals", "--profile=none")
    assert run["passed"] and run["bucketlog_default_p99_s"] > 0


def test_a_run_that_gives_up_says_so_and_is_still_checked():
    done = lab("bench", "burst", "--checkouts", 4, "--commits", 100_000, "--give-up-s", 2, "--records", 500)
    assert re.match(r"PASSED burst saved=\d+ .*all_saved_s=inf", done.stdout.splitlines()[-1]), done.stderr


def test_a_store_that_was_seeded_in_a_folder_takes_the_next_runs_writes(tmp_path):
    assert lab("bench", "seed", "--folder", tmp_path, *SMALL).returncode == 0
    assert figures("bench", "burst", "--checkouts=2", "--commits=4", "--folder", tmp_path, *SMALL)["saved"] == 4


def test_hosts_reuse_a_seeded_store_and_their_records_merge(store, url, tmp_path):
    common = ["--endpoint", store.endpoint, "--url", url, *SMALL]
    assert lab("bench", "seed", *common).returncode == 0
    for run in "first", "second":
        command = [*LAB, "bench", "burst", "--checkouts=5", "--commits=20", "--hosts=2", f"--run={run}", *common]
        hosts = [
            subprocess.Popen([*command, f"--host-index={i}", f"--folder={tmp_path}/{i}", f"--out={tmp_path}/{run}/{i}"])
            for i in range(2)
        ]
        assert [host.wait() for host in hosts] == [0, 0]
        merged = figures("bench", "report", tmp_path / run)
        assert merged["passed"] and merged["saved"] == 20
    half = lab("bench", "report", tmp_path / "first" / "1")
    assert half.returncode == 1 and "had 2 hosts" in half.stderr


def test_with_real_links_each_host_runs_one_site(store, url, tmp_path):
    command = [*LAB, "bench", "burst", "--checkouts=10", "--hosts=3", "--real-links", "--run=real", *SMALL]
    command += ["--endpoint", store.endpoint, "--url", url, f"--out={tmp_path}/out"]
    hosts = [subprocess.Popen([*command, f"--host-index={index}"]) for index in range(3)]
    assert [host.wait() for host in hosts] == [0, 0, 0]
    [results] = load_runs([tmp_path / "out"])
    assert [[trace.member for trace in host.traces] for host in results.hosts] == [[*range(7)], [7, 8], [9]]
    assert figures("bench", "report", tmp_path / "out")["saved"] == 25


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_run_leaves_nothing(ending, tmp_path):
    def processes():
        found = []
        for path in Path("/proc").glob("[0-9]*/environ"):
            try:
                found += [path] * (f"TMPDIR={tmp_path}\0".encode() in path.read_bytes())
            except OSError:
                continue
        return found

    command = [*LAB, "bench", "everyday", "--checkouts=3", "--run=seeded", *SMALL]
    with subprocess.Popen(command, stderr=subprocess.PIPE, env=os.environ | {"TMPDIR": str(tmp_path)}) as run:
        assert any(b"running" in line for line in run.stderr)
        assert len(processes()) > 3
        run.send_signal(ending)
        assert run.wait() == 130
    assert processes() == [] and list(tmp_path.glob("bucketlog-*")) == []


def test_the_demo_passes():
    run = figures("demo", "--checkouts", 5, "--records", 2000)
    assert run["passed"] and run["jobs_done"] == run["jobs"] == 16
    assert run["starts"] in (17, 18)  # the killed runner's job starts again, and the paused one's only if it was taken


def test_commands_and_a_shell_job_run_over_tls_with_a_role():
    run = figures("bench", "shell", "--repeats=1", "--only", "get", "job", *SMALL)
    assert run["passed"] and run["far_job_s"] > 0 and run["cloud_get_cpu_s"] > 0


def test_a_shell_job_can_take_its_keys_from_a_credential_process():
    run = figures("bench", "shell", "--repeats=1", "--only", "job", "--credential-process", "--quiet-store", *SMALL)
    assert run["passed"] and run["cloud_job_s"] > 0
