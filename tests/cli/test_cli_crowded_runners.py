"""A runner with dozens of jobs to a core takes them all, and does nothing for each at a renewal."""

import os
import sys

import pytest
from cli.renewers import await_exit, await_renewals, grants
from cli.runners import define, outcomes, script
from support.shell import COMMAND, PATIENCE_S, until

import bucketlog

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it needs `taskset` and /proc")


def on_one_core(*command):
    return ["taskset", "-c", str(max(os.sched_getaffinity(0))), *command]


def work_off(cli, jobs, concurrency):
    with bucketlog.open(cli.folder, max_staleness=0) as db:
        db.commit(submit=[{"name": "job", "id": str(n)} for n in range(jobs)])
        words = "work", "-j", str(concurrency), "--until-idle"
        assert await_exit(cli.start(*words, command=on_one_core(*COMMAND), stdout=None, stderr=None), db) == 0
        assert [outcomes(db.jobs.show(str(n))) for n in range(jobs)] == [["done"]] * jobs


def test_jobs_that_wait_for_one_another_all_start_on_a_crowded_core(cli):
    jobs = 64
    define(cli, job=script(f"echo >> starts; until [ $(wc -l < starts) -ge {jobs} ]; do sleep 1; done"))
    for _ in range(6):
        cli.start(command=on_one_core("sh", "-c", "while :; do :; done"))
    work_off(cli, jobs, concurrency=jobs)


def test_renewals_rewrite_no_commands_own_files_and_yet_each_runs_on_and_writes(cli, teammate, store, url):
    def own_files():
        return {it.name: it.read_bytes() for it in notes.iterdir() if it.name.startswith(("deadline-", "command-"))}

    notes, program = cli.folder / ".bucketlog/leases", " ".join(COMMAND)
    waiting = "touch $BUCKETLOG_JOB_ID; until [ -e go ]; do sleep 0.1; done"
    define(cli, job=script(f"{waiting}; {program} put $BUCKETLOG_JOB_ID 1"))
    teammate.commit(submit=[{"name": "job", "id": id} for id in "ab"])
    runner = cli.start("work", "-j", "2", "--ttl", "6", "--until-idle")
    until(lambda: all((cli.folder / id).exists() for id in "ab"))
    before = own_files()
    await_renewals(store, url)
    after = own_files()
    (cli.folder / "go").touch()
    assert runner.wait(PATIENCE_S) == 0
    assert [outcomes(teammate.jobs.wait(id, PATIENCE_S)) for id in "ab"] == [["done"]] * 2
    has_lapsed = max(grants(teammate).values()) > 1  # as on a machine that stalls for a TTL
    assert len(before) == 4 and (after == before or has_lapsed)
    assert not list(notes.glob("deadline*"))
