"""Work keeps the lease that it started under, in whichever thread, pool or process it runs."""

import asyncio
import multiprocessing
import os
import pickle
import shlex
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from multiprocessing.pool import ThreadPool
from pathlib import Path
from types import SimpleNamespace

import pytest

import bucketlog
from bucketlog import LeaseLost
from bucketlog.bucket.credentials import Resolver
from bucketlog.leases import block_notes
from bucketlog.leases.grants import closing

# It writes `key` once the file `go` exists, and leaves how that ended in a file of the key's name.
STEP = """
import os, pathlib, sys, time, bucketlog
folder, key = map(pathlib.Path, sys.argv[1:])
(folder / f"{key}.up").touch()
while not (folder / "go").exists():
    time.sleep(0.01)
try:
    with bucketlog.open(folder, follow=False) as db:
        said = db.put(str(key), 1) and "saved"
except bucketlog.Error as error:
    said = type(error).__name__
(folder / f"{key}.new").write_text(said)
(folder / f"{key}.new").rename(folder / key)
"""


def step(folder, key):
    exec(STEP.replace("sys.argv[1:]", "arguments"), {"arguments": [folder, key]})


def argv(folder, key):
    return [sys.executable, "-c", STEP, str(folder), key]


def wait_for(path):
    give_up_at = time.monotonic() + 120
    while not path.exists():
        assert time.monotonic() < give_up_at, f"{path.name} never came"
        time.sleep(0.01)
    return path.read_text()


def in_executor(pool, work):
    async def hand_on():
        asyncio.get_running_loop().run_in_executor(pool, work)

    asyncio.run(hand_on())


def started(worker):
    worker.start()
    return worker.join


def ways_to_hand_on(way, stack):
    """Pools are made first, and are shared by all blocks."""
    spawning = multiprocessing.get_context("spawn")
    if way.startswith("process pool"):
        pool = stack.enter_context(ProcessPoolExecutor(2, multiprocessing.get_context(way.split()[-1])))
    elif way == "multiprocessing pool":
        pool = stack.enter_context(spawning.Pool(2))
    else:
        pool = stack.enter_context((ThreadPool if way == "ThreadPool" else ThreadPoolExecutor)(2))

    def hand_on(folder, key):
        work, words = partial(step, folder, key), argv(folder, key)
        match way:
            case "run_in_executor":
                in_executor(pool, work)
            case "ThreadPool" | "multiprocessing pool":
                pool.apply_async(work)
            case "thread":
                stack.callback(started(threading.Thread(target=work)))
            case "spawned process":
                stack.callback(started(spawning.Process(target=work)))
            case "program":
                stack.enter_context(subprocess.Popen(words))
            case "program with its own variables":
                stack.enter_context(subprocess.Popen(words, env=dict(os.environ)))
            case "program that clears its child's variables":
                line = f"env -u BUCKETLOG_FENCES {shlex.join(words)}; true"
                stack.enter_context(subprocess.Popen(line, shell=True))
            case "program that clears its own variables":
                stack.enter_context(subprocess.Popen(["env", "-u", "BUCKETLOG_FENCES", *words]))
            case "os.system":
                os.system(f"{shlex.join(words)} &")
            case _:
                pool.submit(work)

    return hand_on


TOLD_APART = [
    "thread pool",
    "run_in_executor",
    "ThreadPool",
    "process pool by fork",
    "process pool by spawn",
    "multiprocessing pool",
    "spawned process",
    "program",
    "program with its own variables",
    *["program that clears its own variables", "program that clears its child's variables"] * (sys.platform == "linux"),
    "os.system",
]


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, max_staleness=0) as db:
        yield db


@pytest.fixture
def stack(tmp_path, db):
    with ExitStack() as stack:
        yield stack
        (tmp_path / "go").touch()


def close_behind_its_back(db, lease):
    db._thread.run(db._inner._checkout.commit(closing(lease._lease.grant)))


@pytest.mark.parametrize("way", TOLD_APART)
def test_ending_one_of_two_leases_refuses_its_work_and_no_other(db, stack, tmp_path, way):
    hand_on, leases = ways_to_hand_on(way, stack), {"lost": Future(), "kept": Future()}

    def hold(name):
        with suppress(LeaseLost), db.lease(name) as lease:
            hand_on(tmp_path, name)
            leases[name].set_result(lease)
            wait_for(tmp_path / "lost"), wait_for(tmp_path / "kept")

    for name in leases:
        stack.callback(started(threading.Thread(target=hold, args=[name])))
        wait_for(tmp_path / f"{name}.up")
    close_behind_its_back(db, leases["lost"].result())
    (tmp_path / "go").touch()
    assert [wait_for(tmp_path / name) for name in leases] == ["LeaseLost", "saved"]


@pytest.mark.parametrize("way", [*TOLD_APART, "thread"])
def test_work_that_outlasts_a_block_whose_lease_was_lost_saves_nothing(db, stack, tmp_path, way):
    hand_on = ways_to_hand_on(way, stack)
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        hand_on(tmp_path, "late")
        wait_for(tmp_path / "late.up")
        close_behind_its_back(db, lease)
        db.put("noticed", 1)
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "late") == "LeaseLost"
    hand_on(tmp_path, "unrelated")
    assert wait_for(tmp_path / "unrelated") == "saved"


@pytest.mark.parametrize("way", ["thread pool", "thread", "process pool by spawn", "program"])
@pytest.mark.parametrize("raises", [False, True])
def test_a_block_that_returns_lets_its_work_go_and_one_that_raises_only_threads(db, stack, tmp_path, way, raises):
    hand_on = ways_to_hand_on(way, stack)
    with suppress(KeyboardInterrupt), db.lease("x"):
        hand_on(tmp_path, "late")
        wait_for(tmp_path / "late.up")
        if raises:
            raise KeyboardInterrupt
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "late") == ("LeaseLost" if raises and way != "thread" else "saved")
    assert raises or not list(tmp_path.glob(".bucketlog/leases/block-*"))


@pytest.mark.parametrize("way", ["thread pool", "program"])
def test_work_that_is_started_unfenced_is_no_part_of_the_block(db, stack, tmp_path, way):
    hand_on = ways_to_hand_on(way, stack)
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        close_behind_its_back(db, lease)
        with db.unfenced():
            hand_on(tmp_path, "free")
        (tmp_path / "go").touch()
        assert wait_for(tmp_path / "free") == "saved"


def test_a_program_gets_no_lease_that_another_thread_holds(db, stack, tmp_path):
    def hold():
        with pytest.raises(LeaseLost), db.lease("x") as lease:
            (tmp_path / "held").touch()
            wait_for(tmp_path / "free.up")
            close_behind_its_back(db, lease)
            db.put("noticed", 1)

    join = started(threading.Thread(target=hold))
    wait_for(tmp_path / "held")
    stack.enter_context(subprocess.Popen(argv(tmp_path, "free")))
    join()
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "free") == "saved"


def test_the_look_up_of_credentials_gets_no_lease(db):
    resolver = SimpleNamespace(_env=db._inner._checkout.env)
    with db.lease("x"):
        assert asyncio.run(Resolver._output_of(resolver, ["/bin/sh", "-c", "echo $BUCKETLOG_FENCES"], {})) == b"\n"


def test_os_system_can_still_be_pickled(db):
    with db.lease("x"):
        assert pickle.loads(pickle.dumps(os.system)) is os.system


def test_a_block_that_returns_lets_go_the_program_of_a_forked_child(db, stack, tmp_path):
    with db.lease("x"):
        child = multiprocessing.get_context("fork").Process(target=subprocess.run, args=[argv(tmp_path, "late")])
        stack.callback(started(child))
        wait_for(tmp_path / "late.up")
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "late") == "saved"


def test_a_pool_outlasts_the_block_that_made_it_and_raised(db, stack, tmp_path):
    with suppress(ValueError), db.lease("x"):
        pool = stack.enter_context(multiprocessing.get_context("spawn").Pool(1))
        raise ValueError
    (tmp_path / "go").touch()
    with db.lease("y"):
        pool.apply(step, (tmp_path, "next"))
    assert wait_for(tmp_path / "next") == "saved"


@pytest.mark.parametrize("way", ["thread pool", "program"])
def test_a_loss_that_only_the_release_finds_still_fences_the_work(db, stack, tmp_path, monkeypatch, way):
    hand_on = ways_to_hand_on(way, stack)
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        hand_on(tmp_path, "late")
        wait_for(tmp_path / "late.up")
        held, finish = lease._lease, lease._lease.finish

        async def finish_after_a_break():
            await db._inner._checkout.commit(closing(held.grant))
            await finish()

        monkeypatch.setattr(held, "finish", finish_after_a_break)
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "late") == "LeaseLost"


def test_a_block_in_a_job_lets_its_work_go_if_it_returns_while_suspended(db, stack, tmp_path):
    hand_on = ways_to_hand_on("thread pool", stack)

    def job(_):
        with db.lease("x") as lease:
            hand_on(tmp_path, "late")
            lease._lease.lease.stop("it lapsed")

    db.jobs.submit("j")
    db.work({"j": job}, until_idle=True)
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "late") == "saved"


@pytest.mark.parametrize("way", ["add_done_callback", "apply_async", "a worker's program", "deleted notes"])
def test_a_lost_lease_fences_what_follows_from_its_work(db, stack, tmp_path, way):
    threads, begun = (
        stack.enter_context(ThreadPool(1) if way == "apply_async" else ThreadPoolExecutor()),
        tmp_path / "a",
    )
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        if way == "add_done_callback":
            threads.submit(wait_for, begun).add_done_callback(lambda _: step(tmp_path, "late"))
        elif way == "apply_async":
            threads.apply_async(wait_for, [begun], callback=lambda _: step(tmp_path, "late"))
        elif way == "a worker's program":
            pool = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
            pool.submit(subprocess.run, argv(tmp_path, "late"))
        else:
            stack.enter_context(subprocess.Popen(argv(tmp_path, "late")))
        begun.touch()
        wait_for(tmp_path / "late.up")
        close_behind_its_back(db, lease)
        db.put("noticed", 1)
    if way == "deleted notes":
        shutil.rmtree(tmp_path / ".bucketlog/leases")
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "late") == "LeaseLost"


def test_a_program_is_fenced_though_the_disk_takes_no_deadline_file(db, stack, tmp_path, monkeypatch):
    def full(*_):
        raise OSError("No space left on device")

    monkeypatch.setattr(block_notes, "write_note", full)
    (tmp_path / "go").touch()
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        subprocess.run(argv(tmp_path, "held"), check=True)
        close_behind_its_back(db, lease)
        subprocess.run(argv(tmp_path, "late"), check=True)
    assert [wait_for(tmp_path / key) for key in ("held", "late")] == ["saved", "LeaseLost"]


def test_a_program_follows_its_blocks_renewals(db, tmp_path):
    with db.lease("x", ttl=6):
        subprocess.run(["true"], check=True)
        [note] = tmp_path.glob(".bucketlog/leases/block-deadline-" + "*-" + "?" * 32)
        first = note.read_bytes()
        while note.read_bytes() == first:
            time.sleep(0.05)
        (tmp_path / "go").touch()
        subprocess.run(argv(tmp_path, "k"), check=True)
    assert wait_for(tmp_path / "k") == "saved"


@pytest.mark.skipif(sys.platform != "linux", reason="it needs /proc")
@pytest.mark.parametrize("route", ["own checkout", "another checkout", "handed off", "another user"])
def test_a_commands_step_is_fenced_though_its_environment_is_cleared(db, url, tmp_path, route):
    folder, ended = tmp_path, tmp_path / "ended"
    if route == "another checkout":
        (folder := tmp_path.parent / f"{tmp_path.name}-other").mkdir()
        bucketlog.join(url, folder)
    hide = "import pathlib; pathlib.Path.readlink = lambda _: open('');" * (route == "another user")
    command = [sys.executable, "-c", f"{hide}from bucketlog.cli import main; raise SystemExit(main())"]
    put = shlex.join([*command, "-C", str(folder), "put"])
    script = f"""trap '' TERM; {put} held 1; touch up; until [ -e go ]; do sleep 0.02; done
        {put} late 1; echo $? > said; mv said ended"""
    lock = [sys.executable, "-m", "bucketlog", "lock", "x", "--", "env", "-u", "BUCKETLOG_FENCES", "sh", "-c", script]
    with ExitStack() as stack:
        if route == "handed off":
            host = stack.enter_context(subprocess.Popen([sys.executable, "-m", "bucketlog", "follow"], cwd=folder))
            stack.callback(host.terminate)
            while "@bucketlog " not in (sockets := Path("/proc/net/unix").read_text()) or (
                f".{(folder / '.bucketlog').stat().st_ino:x} " not in sockets
            ):
                time.sleep(0.02)
        holder = stack.enter_context(subprocess.Popen([*lock[:4], "--ttl", "300", *lock[4:]], cwd=tmp_path))
        stack.callback(holder.kill)
        wait_for(tmp_path / "up")
        holder.send_signal(signal.SIGSTOP)  # so that only the fence stands in the way
        db.break_lease("x")
        (tmp_path / "go").touch()
        assert wait_for(ended) == "6\n"
    assert list(db.scan().keys()) == ["held"]


def test_a_listener_is_not_fenced_by_a_job_whose_thread_outlasts_its_timeout(db):
    heard, control = threading.Event(), bucketlog.WorkControl()

    def listen(event):
        try:
            db.put(f"events/{event.kind}", 1)
        finally:
            if event.kind != "started":
                heard.set()
                control.drain()

    db.jobs.submit("slow")
    slow = bucketlog.JobDefinition(function=lambda job: heard.wait(60) and None, timeout=1)
    db.work({"slow": slow}, on_event=listen, control=control)
    assert len(list(db.scan("events/"))) == 2
