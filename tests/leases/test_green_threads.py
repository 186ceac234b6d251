import os
import subprocess
import sys

import pytest

import bucketlog

HOLDER = """
from gevent import monkey
monkey.patch_all()
import time, bucketlog
with bucketlog.open() as db, db.lease("deploy", ttl=5):
    time.sleep(6)
    db.put("k", 1)
"""


def test_a_lease_is_renewed_under_gevent(url, tmp_path):
    pytest.importorskip("gevent")
    bucketlog.init(url, tmp_path)
    holder = subprocess.run([sys.executable, "-c", HOLDER], cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert (holder.returncode, holder.stderr) == (0, "")


RUNNER = """
from gevent import monkey
monkey.patch_all()
import ctypes, bucketlog
with bucketlog.open() as db:
    jobs = {
        "talks": bucketlog.JobDefinition(command=["sh", "-c", "seq 100000; cat gate; echo last"]),
        "ping": lambda job: None,
        "never yields": lambda job: ctypes.CDLL(None).sleep(8) or None,
    }
    db.work(jobs, ttl=5, concurrency=2, max_jobs=3)
"""


def test_a_runner_under_gevent_runs_a_command_and_is_not_held_up_by_its_output(url, tmp_path):
    pytest.importorskip("gevent")
    bucketlog.init(url, tmp_path)
    os.mkfifo(tmp_path / "gate")
    runner = subprocess.Popen([sys.executable, "-c", RUNNER], cwd=tmp_path, stderr=subprocess.PIPE)
    with runner, bucketlog.open(tmp_path) as db:
        try:
            db.jobs.submit("talks", "talks")
            with open(tmp_path / "gate", "w"):  # it has filled the runner's standard error, and is silent
                for name in "ping", "never yields" if sys.platform == "linux" else "ping":
                    assert db.jobs.wait(db.jobs.submit(name).id, 60).state == "done"
            assert runner.communicate(timeout=60)[1].split()[-2:] == [b"100000", b"last"]
        finally:
            runner.kill()
        assert db.jobs.wait("talks", 60).state == "done"
        assert not [commit for commit in db.log(system=True) if commit.message.startswith("resume job")]
