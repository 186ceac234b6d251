"""Single stories of a checkout whose copy lags behind a busy log, of erasure, and of a runner that is struck."""

import collections
import contextlib
import os
import random
import signal
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from promise_check.job_files import define, lines_in, outcomes
from promise_check.marks import pytestmark as pytestmark
from promise_check.world import COMMAND, SEED, send, until

import bucketlog
from bucketlog_lab.store import Fault

SLOW = Fault("drip_body", "GET", client="far", per_second=4000)
LOAD = """
import os, sys, time, bucketlog
with bucketlog.open(sys.argv[1]) as db:
    while True:
        db.put(sys.argv[1], os.urandom(4000).hex())
        time.sleep(0.05)
"""
BUSY_READER = """
import pathlib, sys, bucketlog
path, told, missed = map(pathlib.Path, sys.argv[1:])
with bucketlog.open(path, max_staleness=None) as db:
    while True:
        saved = int(told.read_text())
        if (shown := min(db.get("warm").commit for _ in range(100))) < saved:
            missed.write_text(f"{shown} < {saved}\\n")
"""


@pytest.fixture
def load(world, monkeypatch):
    """Three near processes keep the log busy. Databases that the test opens are far."""
    world.store.set_profile("s3")
    for name in "far", "b", "c", "d":
        world.run(name, "join", world.url)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "far")
    monkeypatch.setenv("BUCKETLOG_CACHE", "off")
    return [world.start([sys.executable, "-c", LOAD, world.folder / name]) for name in "bcd"]


def fall_behind(world, db, tell=lambda commit: None):
    def is_ahead():
        tell(commit := db.put("warm", 1).commit)
        return commit > db.position.commit

    db.put("warm", 1)
    time.sleep(2)
    world.store.set_faults([SLOW])
    time.sleep(3)
    until(is_ahead)


def holders_of(secret, *folders):
    files = [path for folder in folders for path in folder.rglob("*") if path.is_file()]
    return [str(path) for path in files if secret.encode() in path.read_bytes()]


def test_every_way_of_reading_shows_an_answered_write_or_refuses(world, load):
    path = world.folder / "far"
    with bucketlog.open(path, max_staleness=None) as db, bucketlog.open(path, max_staleness=None) as other:
        db.put("warm", 1)
        time.sleep(2)
        db.sync()
        world.store.set_faults([SLOW])
        time.sleep(4)  # with no write, or the submission would wait to read it
        saved = db.commit(put={"k": "new"}, submit=[{"name": "task", "id": "one"}])
        assert db.position.commit < saved.commit

        def command(*words):
            done = world.run("far", *words, code=(0, 7), AWS_ACCESS_KEY_ID="far")
            return done.returncode == 7 or "new" in done.stdout or "one" in done.stdout

        reads = [
            lambda: other.get("k").value == "new",
            lambda: [record.value for record in other.scan("k")] == ["new"],
            lambda: other.transact(lambda tx: tx.get("k")).value.value == "new",
            lambda: other.jobs.show("one") is not None,
            lambda: [job.id for job in other.jobs.list()] == ["one"],
            lambda: other.get_at("k", saved.commit).value == "new",
            lambda: [it.commit for it in other.log(key="k")] == [saved.commit],
            lambda: [it.key for it in other.show(saved.commit)] == ["k"],
            lambda: next(iter(other.follow())).commit >= saved.commit,
            lambda: other.status(offline=True).commit >= saved.commit,
            lambda: other.export(world.folder / "out", "k").commit >= saved.commit,
            lambda: command("get", "k", "--offline"),
            lambda: command("scan", "k", "--offline"),
            lambda: command("export", "--offline"),
            lambda: command("get", "k"),
            lambda: command("job", "show", "one"),
        ]
        with ThreadPoolExecutor(len(reads)) as pool:
            reading = [pool.submit(read) for read in reads]
            time.sleep(4)
            world.store.clear_faults()
        assert [number for number, each in enumerate(reading) if not each.result()] == []


def test_a_busy_reader_in_another_process_never_misses_an_answered_write(world, load):
    path, told, missed = world.folder / "far", world.folder / "told", world.folder / "missed"

    def tell(commit):
        told.with_name("new").write_text(str(commit))
        told.with_name("new").replace(told)

    tell(0)
    with bucketlog.open(path, max_staleness=None) as db:
        for _ in range(2):
            world.start([sys.executable, "-c", BUSY_READER, path, told, missed], {"AWS_ACCESS_KEY_ID": "far"})
        for _ in range(8):
            fall_behind(world, db, tell)
            time.sleep(1)
            world.store.clear_faults()
            db.sync()
    assert lines_in(missed) == 0


def test_a_lagging_holder_keeps_its_lease_and_saves_nothing_once_it_is_broken(world, load):
    with bucketlog.open(world.folder / "far") as db:
        fall_behind(world, db)
        world.store.clear_faults()
        with pytest.raises(bucketlog.LeaseLost), db.lease("deploy", ttl=6):
            fall_behind(world, db)
            for _ in range(4):
                world.run("a", "lock", "deploy", "-w", 4, "--", "true", code=5)
                db.add("n")
            world.run("a", "leases", "--break", "deploy", "--yes")
            with pytest.raises(bucketlog.LeaseLost):
                db.add("n")
            world.store.clear_faults()
    assert world.one("a", "get", "n")["value"] == 4


@pytest.mark.parametrize("event", ["rewind", "move"])
def test_a_lagging_writer_is_told_the_truth_across_a(world, load, event):
    totals, is_over = {}, threading.Event()
    with bucketlog.open(world.folder / "far", timeout=10) as db:
        fall_behind(world, db)

        def count():
            while not is_over.is_set():
                message = uuid.uuid4().hex
                try:
                    saved = db.commit(add={"n": 1}, message=message)
                    totals[message] = saved.commit, saved.totals["n"]
                except bucketlog.OutcomeUnknown as doubt:
                    totals[message] = doubt.id
                except (bucketlog.Conflict, bucketlog.Unavailable):
                    pass

        with ThreadPoolExecutor(3) as pool:
            counting = [pool.submit(count) for _ in range(3)]
            try:
                until(lambda: len(totals) > 5)
                if event == "rewind":
                    world.run("a", "rewind", "--to", world.one("a", "get", "warm")["version"], "--yes")
                else:
                    world.run("a", "move", world.url + "-new", "--yes")
                time.sleep(12)
                world.store.clear_faults()
                before = len(totals)
                until(lambda: len(totals) > before + 5)
            finally:
                is_over.set()
        assert not any(each.result() for each in counting)
        logged = {it.message: (it.commit, it.changes[0].value) for it in db.log(key="n") if it.kind != "rewind"}
        for message, id in [item for item in totals.items() if isinstance(item[1], str)]:
            assert db.outcome(id).commit == logged.pop(message, [None])[0]
            del totals[message]
        assert logged == totals


def test_a_lagging_runner_starts_each_job_once(world, load):
    script = """echo $BUCKETLOG_JOB_ID >> ../starts; sleep 25; echo '{"add": {"n": 1}}' > $BUCKETLOG_RESULT"""
    for name in "runner", "rival":
        define(world, name, script)
    argv = [COMMAND, "-C", world.folder / "runner", "work", "-j", 3, "--ttl", 6]
    world.start(argv, {"AWS_ACCESS_KEY_ID": "far"})
    for id in "xyz":
        world.run("a", "job", "submit", "task", "--id", id)
    until(lambda: lines_in(world.folder / "starts") == 3)
    world.store.set_faults([SLOW])
    world.start_command("rival", "work", "--ttl", 6)
    time.sleep(40)
    world.store.clear_faults()
    for id in "xyz":
        world.run("a", "job", "wait", id)
        assert outcomes(world, id) == ["done"]
    assert (lines_in(world.folder / "starts"), world.one("a", "get", "n")["value"]) == (3, 3)


def test_erasure_reaches_answers_announced_uploads_and_kept_blocks(world, load, monkeypatch):
    secret, cache = uuid.uuid4().hex[:12] + "ÞQ~Z", world.folder / "cache"
    monkeypatch.setenv("BUCKETLOG_CACHE", str(cache))
    with bucketlog.open(world.folder / "far") as db:
        fall_behind(world, db)
        db.commit(put={"secret": secret}, add={"n": 1})
        answers = world.store.list(f"{world.url}/inbox/answers/")
        assert any(secret.encode() in world.store.read(key) for key in answers)
        world.store.clear_faults()
        huge = {f"huge/{n}": os.urandom(450_000).hex() for n in range(20)}
        with pytest.raises(bucketlog.Conflict):
            db.commit(put=huge, expect={"secret": 0})
        db.commit(put=huge)
        db.snapshot()
        assert db.get("secret").value == secret
        for process in load:
            send(process, signal.SIGKILL)
        db.commit(delete=["secret"], delete_prefix=["huge/"])
        world.run("a", "snapshot")
        world.run("a", "gc", "--keep-history", 0, "--yes")
        db.sync()
        assert not db.get("secret").exists
        world.run("far", "sync", BUCKETLOG_CACHE=str(cache))
        sizes = {key: len(world.store.read(key)) for key in world.store.list(f"{world.url}/")}
        assert [key for key in sizes if sizes[key] > 1e6 or secret.encode() in world.store.read(key)] == []
    world.run("far", "sync", BUCKETLOG_CACHE=str(cache))
    assert holders_of(secret, world.folder / "far", cache) == []
    assert [it for folder in (cache, world.folder / "far") for it in folder.rglob("*") if it.stat().st_size > 4e6] == []


def children_of(pid):
    with contextlib.suppress(OSError):
        return [
            int(it) for task in Path(f"/proc/{pid}/task").iterdir() for it in (task / "children").read_text().split()
        ]
    return []


def is_alive(pid, word):
    with contextlib.suppress(OSError):
        return word in Path(f"/proc/{pid}/cmdline").read_text()
    return False


@pytest.mark.parametrize("victim", ["nobody", "watchdog", "runner"])
def test_a_backlog_of_brief_jobs_starts_each_once_and_leaves_no_process(world, victim):
    """Each job leaves a process in a session of its own."""
    nap = f"987.{random.randrange(10**6)}"  # only a name, which no other run may share
    script = f"""setsid sleep {nap} & echo $BUCKETLOG_JOB_ID $BUCKETLOG_GENERATION $! >> ../starts
        echo '{{"add": {{"n": 1}}}}' > $BUCKETLOG_RESULT"""
    for name in "bc":
        define(world, name, script, attempts=20)
    with bucketlog.open(world.folder / "a") as db:
        db.commit(submit=[{"name": "task", "id": f"j{n}"} for n in range(1500)])

        def start(name):
            return world.start([COMMAND, "-C", world.folder / name, "work", "-j", 40, "--ttl", 10])

        runners, strikes, draw = {name: start(name) for name in "bc"}, 0, random.Random(SEED)
        while (db.get("n").value or 0) < 1500:
            time.sleep(0.2)
            assert [runner.poll() for runner in runners.values()] == [None, None]
            if victim != "nobody" and lines_in(world.folder / "starts") > 100 * (strikes + 1) and strikes < 8:
                strikes += 1
                for pid in children_of((runner := runners[name := draw.choice("bc")]).pid):
                    os.kill(pid, signal.SIGKILL if victim == "watchdog" else signal.SIGSTOP)
                    if victim == "runner":
                        time.sleep(0.05)
                        runner.kill()
                        runners[name] = start(name)
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(pid, signal.SIGCONT)
            assert not list(db.jobs.list(state="failed"))
        jobs = {job.id: job for job in db.jobs.list()}
        starts = [line.split() for line in (world.folder / "starts").read_text().splitlines()]
        print(len(starts), "starts;", collections.Counter(it.outcome for job in jobs.values() for it in job.attempts))
        assert db.get("n").value == 1500 and {job.state for job in jobs.values()} == {"done"}
    assert len({(id, generation) for id, generation, _ in starts}) == len(starts)
    assert all(int(generation) in [it.generation for it in jobs[id].attempts] for id, generation, _ in starts)
    assert victim == "runner" or len(starts) == 1500
    left = [int(pid) for *_, pid in starts if is_alive(pid, nap)]
    for pid in left:
        os.kill(pid, signal.SIGKILL)
    assert left == []
