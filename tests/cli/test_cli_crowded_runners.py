"""A runner with dozens of jobs to a core takes them all, and lowers only their commands' priority."""

import os
import sys

import pytest
from shell import COMMAND, PATIENCE_S
from test_cli_runners import define, outcomes, script

import bucketlog
from bucketlog.jobs.runner.priority import niceness_of_commands

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it needs `taskset` and /proc")


def on_one_core(*command):
    return ["taskset", "-c", str(max(os.sched_getaffinity(0))), *command]


def work_off(cli, jobs, concurrency):
    with bucketlog.open(cli.folder, max_staleness=0) as db:
        db.commit(submit=[{"name": "job", "id": str(n)} for n in range(jobs)])
        words = "work", "-j", str(concurrency), "--until-idle"
        assert cli.start(*words, command=on_one_core(*COMMAND), stdout=None, stderr=None).wait(PATIENCE_S) == 0
        assert [outcomes(db.jobs.show(str(n))) for n in range(jobs)] == [["done"]] * jobs


def test_jobs_that_wait_for_one_another_all_start_on_a_crowded_core(cli):
    jobs = 64
    define(cli, job=script(f"echo >> starts; until [ $(wc -l < starts) -ge {jobs} ]; do sleep 1; done"))
    for _ in range(6):
        cli.start(command=on_one_core("sh", "-c", "while :; do :; done"))
    work_off(cli, jobs, concurrency=jobs)


@pytest.mark.parametrize(("concurrency", "niceness"), [(4, 0), (64, 9)])
def test_only_the_commands_of_a_crowded_runner_yield_and_never_their_keepers(cli, concurrency, niceness):
    define(cli, job=script("cut -d ' ' -f 19 /proc/$$/stat /proc/$PPID/stat > seen"))
    work_off(cli, 1, concurrency)
    command, keeper = map(int, (cli.folder / "seen").read_text().split())
    assert (command, keeper) == (min(19, os.nice(0) + niceness), os.nice(0))


@pytest.mark.parametrize(("cores", "most"), [(1, 25), (4, 50), (16, 100)])
def test_commands_keep_their_priority_up_to_the_numbers_in_the_manual(cores, most):
    assert [niceness_of_commands(jobs, cores, ttl_s=30) for jobs in (1, most, most + 1, 1000)] == [0, 0, 1, 19]
