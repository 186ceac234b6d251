"""Once its command has run, `lock` gives that command's status, whatever the command has removed."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import bucketlog
from bucketlog.errors import NotRestored
from bucketlog.leases.holding import held_lease


def lock(folder, script, **variables):
    command = [sys.executable, "-m", "bucketlog", "lock", "x", "--", "sh", "-c", script]
    return subprocess.run(command, cwd=folder, env=os.environ | variables, capture_output=True, text=True, timeout=100)


def test_a_command_that_removes_the_checkout_is_not_reported_as_unstarted(url, tmp_path):
    bucketlog.init(url, tmp_path)
    assert lock(tmp_path, "mv .bucketlog gone; exit 42").returncode in (42, bucketlog.LeaseLost.exit_code)


def test_a_command_that_removes_the_installation_keeps_its_status(url, tmp_path):
    bucketlog.init(url, tmp_path)
    shutil.copytree(Path(bucketlog.__file__).parent, tmp_path / "venv/bucketlog")
    done = lock(tmp_path, "mv venv gone; exit 42", PYTHONPATH=str(tmp_path / "venv"))
    assert done.returncode == 42 and "Traceback" not in done.stderr


def test_a_release_that_fails_for_any_reason_only_warns(url, tmp_path, monkeypatch, caplog):
    def gone(*_):
        raise NotRestored("There is no checkout here.")

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, db.lease("x"):
        monkeypatch.setattr(held_lease, "closing", gone)
    assert "could not release the lease 'x'" in caplog.text
