"""`chaos load` on three hosts, which here are three commands, while an operator breaks them."""

import shutil
import subprocess
import sys
import time

import pytest

from bucketlog_lab.chaos.files import load_runs
from bucketlog_lab.chaos.timeline import timeline
from bucketlog_lab.chaos.verdict import judge
from bucketlog_lab.checker.events import Logged, Read, Reply, Sent
from bucketlog_lab.store import LocalStore

CHAOS = [sys.executable, "-m", "bucketlog_lab", "chaos"]


def saved_writes(out):
    return sum(reply.status == "saved" for run in load_runs([out]) for reply in run.all(Reply))


def wait_for_writes(out, count):
    wanted, give_up_at = saved_writes(out) + count, time.monotonic() + 120
    while saved_writes(out) < wanted:
        assert time.monotonic() < give_up_at, f"nothing more is saved in {out}"
        time.sleep(0.05)


@pytest.fixture(scope="module")
def gathered(tmp_path_factory):
    """Host 1 and the store lose power. Host 2 is fetched, works on, and is replaced by an empty one."""
    root = tmp_path_factory.mktemp("hosts")
    outs = [root / "gathered" / str(index) for index in range(3)]
    hosts = {}

    def start(index):
        line = [f"--endpoint={store.endpoint}", "--hosts=3", f"--host-index={index}", "--run=three", "--ttl=3"]
        line += [
            "--checkouts=9",
            "--writers=9",
            "--seconds=14",
            f"--folder={root / str(index)}",
            f"--out={outs[index]}",
        ]
        hosts[index] = subprocess.Popen([*CHAOS, "load", *line])

    def cut(index):
        hosts[index].kill()
        hosts[index].wait()
        time.sleep(0.3)  # for its members to follow

    with LocalStore(root / "store") as store:
        try:
            for index in range(3):
                start(index)
            wait_for_writes(outs[2], 3)
            shutil.copytree(outs[1], root / "gathered" / "1-early")
            shutil.copytree(outs[2], root / "gathered" / "2-early")
            wait_for_writes(outs[2], 3)
            cut(2)
            shutil.rmtree(outs[2])
            shutil.rmtree(root / "2")
            cut(1)
            store.kill()
            start(1)
            start(2)
            while len(list(outs[1].glob("*.life"))) < 2:  # it is back while the store is still down
                assert hosts[1].poll() is None
                time.sleep(0.05)
            store.restart()
            assert [host.wait(300) for host in hosts.values()] == [0, 0, 0]
        finally:
            for host in hosts.values():
                host.kill()
                host.wait()
    return root / "gathered"


def rules_broken(run):
    return {violation.rule for violation in judge(run).report.violations}


def test_the_report_passes_through_a_power_cut_and_a_replaced_host(gathered):
    result = subprocess.run([*CHAOS, "report", gathered, "--without=1,2"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    for text in (
        "9 compared with the store and checksummed, 9 verified thoroughly, 0 needed repair",
        "s, with its files",
        "s, without its files",
        "writes are taken from the log",
        "Without hosts [1, 2]",
        "did not finish: none",
    ):
        assert text in result.stdout


def test_the_timeline_counts_each_write_once_and_can_leave_hosts_out(gathered):
    [run] = load_runs([gathered])
    start = run.lives[0].start.at
    for without, prefix in ([], "h"), ([1, 2], "h0."):
        called = {sent.id: sent.at for sent in reversed(run.all(Sent)) if not sent.job and sent.id.startswith(prefix)}
        _, row = timeline(run, 14, without)
        counts = [int(count.replace(",", "")) for count in row.split()[1:5]]
        assert sum(counts) == sum(start <= at < start + 14 for at in called.values()) > 0


def test_a_host_whose_files_survived_is_not_trusted_for_a_write_that_it_never_recorded(gathered):
    [run] = load_runs([gathered])
    id = next(entry.message for entry in run.all(Logged) if entry.message.startswith("h1.") and entry.put)
    entries = run.entries[id.partition("#")[0]]
    entries[:] = [entry for entry in entries if getattr(entry, "id", None) != id]
    assert "invented write" in rules_broken(run)


def test_a_wrong_read_a_wrong_ending_and_a_missing_audit_each_fail(gathered):
    [run] = load_runs([gathered])
    next(seen for read in run.all(Read) for seen in read.seen if seen.records).records.clear()
    assert rules_broken(run) == {"wrong read"}
    run.lives[-1].endings[0].digest = "0"
    assert rules_broken(run) == {"wrong read", "wrong final state"}
    assert "did not finish" in rules_broken(load_runs([gathered / "1"])[0])


def test_waits_for_saved_are_finite(gathered):
    [run] = load_runs([gathered])
    assert "inf" not in timeline(run, 14)[1].split()[5:7]


def test_a_host_that_did_not_finish_fails_the_run_unless_it_was_destroyed(gathered):
    [run] = load_runs([gathered])
    for life in run.lives:
        life.is_complete &= life.host != 2
    assert "did not finish" in rules_broken(run)
    assert judge(run, destroyed=[2]).report.ok
