"""An open bug of runners under gevent."""

import sys

import pytest
from open_bugs import comes_true, expect, open_bug

RUNNER = """
from gevent import monkey
monkey.patch_all()
import bucketlog
with bucketlog.open() as db:
    db.work()
"""


@open_bug("shift-02", always_shows=False)
def test_a_runner_under_gevent_runs_a_command(cli):
    pytest.importorskip("gevent")
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\ncommand = ["touch", "ran"]\n')
    cli("job", "submit", "job")
    runner = cli.start(command=[sys.executable, "-c", RUNNER])
    has_run = comes_true(20, (cli.folder / "ran").exists)
    assert runner.poll() is None
    expect(has_run, "it cannot start a watchdog")
