"""A runner shares its core with its own jobs."""

import os
import shutil
from collections import Counter

import pytest
from cli.shell import COMMAND
from open_bugs import comes_true, expect, open_bug

import bucketlog

JOBS = 64


@pytest.mark.skipif(not shutil.which("taskset"), reason="it takes taskset")
@open_bug("ledger-04", always_shows=False)
def test_a_runner_whose_jobs_fill_its_core_keeps_their_leases(cli):
    """A short TTL stands in for a far bucket."""
    (cli.folder / "bucketlog.toml").write_text(
        '[jobs.spin]\ncommand = ["sh", "-c", "timeout 10 sha1sum /dev/zero; true"]\n'
    )
    with bucketlog.open(cli.folder) as db:
        db.commit(submit=[{"name": "spin", "id": str(n)} for n in range(JOBS)])
        one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0))), *COMMAND]
        with (cli.folder / "log").open("w") as log:
            runner = cli.start(
                "work", "-j", str(JOBS), "--ttl", "3", "--until-idle", command=one_core, stdout=log, stderr=log
            )

        def grants():
            changes = (change for commit in db.log(system=True) for change in commit.system_changes)
            return Counter(it.key for it in changes if it.key.startswith("leases/job/") and not it.deleted)

        comes_true(60, lambda: runner.poll() is not None or max(grants().values(), default=0) > 1)
        runner.terminate()
        runner.wait(120)
        assert grants()
        expect(max(grants().values()) == 1, "a job's lease lapsed though its runner lived")
