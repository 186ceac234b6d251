"""Several workers, crashes, and the command."""

import http.client
import json
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from signed_http import ask

from bucketlog_lab.store import Fault, LocalStore, StoreControl, StoreError

STORE_COMMAND = [sys.executable, "-m", "bucketlog_lab", "store"]


def command(*arguments):
    return subprocess.run([*STORE_COMMAND, *arguments], capture_output=True, text=True, timeout=120)


def increment(store, key, padding):
    """Add one by compare-and-swap. True if the store said it was saved."""
    current = ask(store, "GET", key)
    body = b"%d" % (int(current.body) + 1) + b" " * padding
    answer = ask(store, "PUT", key, body, {"If-Match": current.headers["ETag"]})
    assert answer.status in (200, 412)
    return answer.status == 200


@pytest.mark.parametrize("padding", [0, 100_000])
def test_swaps_are_atomic_across_workers_and_leave_no_stray_files(tmp_path, padding):
    with LocalStore(tmp_path, workers=3) as store, ThreadPoolExecutor(8) as pool:
        store.write(key := store.url("counter"), b"0")
        saved = sum(pool.map(lambda _: increment(store, key, padding), range(300)))
        assert int(store.read(key)) == saved > 0
        assert store.stats().requests("PUT") == 300
        deadline = time.monotonic() + 60
        while len(os.listdir(tmp_path / "bodies")) != bool(padding):
            assert time.monotonic() < deadline
            time.sleep(0.01)


def test_every_confirmed_write_survives_being_killed_mid_stream(tmp_path):
    confirmed, progress = {}, threading.Semaphore(0)

    def write_until_cut_off(size):
        try:
            while True:
                key, body = store.url(os.urandom(8).hex()), os.urandom(size)
                assert ask(store, "PUT", key, body).status == 200
                confirmed[key] = body
                progress.release()
        except (ConnectionError, http.client.HTTPException):
            pass

    with LocalStore(tmp_path, workers=2) as store, ThreadPoolExecutor(4) as pool:
        for _ in range(3):
            writers = pool.map(write_until_cut_off, [100, 100, 50_000, 300_000])
            assert all(progress.acquire(timeout=60) for _ in range(40))
            store.kill()
            list(writers)
            with pytest.raises(StoreError, match="no test store answers"):
                store.stats()
            store.restart()
            assert {key: store.read(key) for key in confirmed} == confirmed
        large = [key for key in store.list() if len(store.read(key)) > 100]
        assert len(os.listdir(tmp_path / "bodies")) == len(large)


def test_a_second_store_can_take_neither_the_folder_nor_the_port(store, tmp_path):
    same_folder = command("--folder", store.folder, "--port", "0")
    assert same_folder.returncode == 1 and "another store is serving" in same_folder.stderr
    same_port = command("--folder", str(tmp_path), "--port", str(store.port))
    assert same_port.returncode == 1 and "choose another host or port" in same_port.stderr


@pytest.fixture
def served(tmp_path):
    """The command as a user starts it, and the variables it printed."""
    arguments = [*STORE_COMMAND, "--port", "0", "--workers", "2", "--exit-with-stdin"]
    environ = os.environ | {"TMPDIR": str(tmp_path)}
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(arguments, env=environ, text=True, **pipes) as process:
        assert process.stdout.readline().startswith("#")
        exports = [process.stdout.readline().strip().removeprefix("export ") for _ in StoreControl("").environ()]
        yield process, dict(line.split("=") for line in exports)


def test_the_command_serves_takes_faults_prints_counts_and_cleans_up(served, tmp_path):
    process, environ = served
    store = StoreControl(environ["AWS_ENDPOINT_URL"])
    assert environ == store.environ() and store.endpoint.startswith("http://127.0.0.1:")
    changed = command("faults", "--endpoint", store.endpoint, "-f", "internal method=PUT count=1")
    assert changed.stdout.strip() == repr(Fault("internal", method="PUT", count=1))
    assert [ask(store, "PUT", store.url("key")).status for _ in range(2)] == [500, 200]
    assert json.loads(command("stats", "--endpoint", store.endpoint, "--json").stdout)["dollars"] == 5e-6
    assert command("stats", "--endpoint", store.endpoint).stdout.splitlines()[-1].split()[:2] == ["all", "2"]
    assert command("faults", "--endpoint", store.endpoint, "-f", "gremlin").returncode == 2

    process.send_signal(signal.SIGINT)
    assert (process.wait(60), process.stderr.read()) == (0, "")
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize("victim", [0, 1], ids=["coordinator", "worker"])
def test_when_one_process_dies_the_rest_follow(served, victim):
    process, environ = served
    os.kill(StoreControl(environ["AWS_ENDPOINT_URL"]).pids()[victim], signal.SIGKILL)
    assert process.stdout.read() == ""  # every process of the store holds this pipe
    assert process.wait(60) != 0


def test_a_stalled_worker_shows_as_lag(store):
    worker = store.pids()[1]
    os.kill(worker, signal.SIGSTOP)
    time.sleep(0.3)
    os.kill(worker, signal.SIGCONT)
    deadline = time.monotonic() + 60
    while store.lag_s(1.0) < 0.2:
        assert time.monotonic() < deadline
