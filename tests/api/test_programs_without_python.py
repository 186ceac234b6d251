"""A packaged or embedded program is never started in Python's place, and no worker's death ends it."""

import io
import json
import os
import shutil
import signal
import subprocess
import sys

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST

import bucketlog
from bucketlog.api.database import checkout_of
from bucketlog.operating_system import find_python, with_python_path
from bucketlog.queries import parallel
from bucketlog.supervisor.commands import watchdog
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

EAGER = replace(ON_REQUEST, shared_pass_records=1, block_records=2, worker_records=1, import_worker_bytes=1)
LINES = "".join(json.dumps({"key": f"k/{n:03}", "value": {"n": n}}) + "\n" for n in range(400)).encode()


@pytest.fixture(params=["packaged", "embedded", "unknown"])
def no_python(request, monkeypatch):
    monkeypatch.setattr(parallel, "worker_count", lambda: 2)
    monkeypatch.setattr(subprocess.Popen, "__init__", lambda _, command, **__: pytest.fail(f"it started {command}"))
    if request.param == "packaged":
        monkeypatch.setattr(sys, "frozen", True, raising=False)
    else:
        monkeypatch.setattr(sys, "executable", "/usr/bin/uwsgi" if request.param == "embedded" else None)


@virtual
async def test_large_work_is_done_in_this_process(no_python):
    with World(tuning=EAGER) as world:
        db = (await world.start("a")).db
        await db.import_file(io.BytesIO(LINES))
        await db.commit(put={f"m/{n}": n for n in range(2 * EAGER.tail_changes)})
        checkout_of(db)._local.compact(aside_from=0)
        await db.snapshot()
        assert await db.scan("k/", where=[("n", "<", 300)]).count() == 300


def test_no_watchdog_is_started(no_python):
    watchdog.dismiss()
    with pytest.raises(OSError, match="no Python"):
        watchdog.start()


def test_a_link_to_python_may_have_any_name(tmp_path, monkeypatch):
    (link := tmp_path / "runner").symlink_to(sys.executable)
    monkeypatch.setattr(sys, "executable", str(link))
    assert find_python() == str(link)


def test_the_command_runs_under_a_python_of_any_name(url, tmp_path):
    bucketlog.init(url, tmp_path / "a")
    python = shutil.copy(sys.executable, tmp_path / "runner")
    home = {"PYTHONHOME": sys.base_prefix, "LD_LIBRARY_PATH": f"{sys.base_prefix}/lib"}
    command = [python, "-m", "bucketlog", "lock", "x", "--", "true"]
    subprocess.run(command, cwd=tmp_path / "a", env=with_python_path(os.environ) | home, check=True, timeout=100)


def test_botocore_is_asked_in_this_process(url, no_python, tmp_path, monkeypatch):
    keys = "".join(f"{name.lower()} = {os.environ[name]}\n" for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"))
    (tmp_path / "boto").write_text(f"[Credentials]\n{keys}")  # which only botocore reads
    monkeypatch.setenv("BOTO_CONFIG", str(tmp_path / "boto"))
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    before = dict(os.environ)
    bucketlog.init(url, tmp_path / "a")
    assert os.environ == before


@virtual
async def test_a_killed_worker_raises_no_sigpipe(monkeypatch):
    def start_and_kill(*arguments, start=parallel.start_worker):
        (worker := start(*arguments)).process.kill()
        worker.process.wait()
        return worker

    monkeypatch.setattr(parallel, "worker_count", lambda: 2)
    monkeypatch.setattr(parallel, "start_worker", start_and_kill)
    signals = []
    before = signal.signal(signal.SIGPIPE, lambda number, _: signals.append(number))
    try:
        with World(tuning=replace(ON_REQUEST, shared_pass_records=1, block_records=2)) as world:
            db = (await world.start("a")).db
            await db.import_file(io.BytesIO(LINES))
            assert await db.scan(where=[("n", "<", 300)]).count() == 300
    finally:
        signal.signal(signal.SIGPIPE, before)
    assert not signals
