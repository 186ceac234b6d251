"""Work keeps the lease that it started under, in whichever thread, pool or process it runs."""

import asyncio
import multiprocessing
import os
import pickle
import queue
import shlex
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, nullcontext, suppress
from functools import partial
from multiprocessing.pool import ThreadPool
from os import system as imported_system
from pathlib import Path
from types import SimpleNamespace

import pytest
import uvloop

import bucketlog
from bucketlog import LeaseLost
from bucketlog.bucket.credentials.keys import Resolver
from bucketlog.jobs.runner.attempt import LiveAttempt
from bucketlog.leases.fencing import block_notes
from bucketlog.leases.grants import closing
from bucketlog.protocol.documents import build_request

SPAWNING = multiprocessing.get_context("spawn")

# It writes `key` once the file `go` exists, and leaves how that ended in a file of the key's name.
STEP = """
import os, pathlib, sys, time, bucketlog
folder, key = map(pathlib.Path, sys.argv[1:])
(folder / f"{key}.up").touch()
while not (folder / "go").exists():
    time.sleep(0.01)
try:
    with bucketlog.open(folder, follow=False) as db:
        (folder / f"{key}.sending").touch()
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


def run_without_the_variable(words):
    subprocess.run(words, env={name: value for name, value in os.environ.items() if name != "BUCKETLOG_FENCES"})


def running_loop(stack, make=asyncio.new_event_loop):
    stack.callback((loop := make()).close)
    stack.callback(started(threading.Thread(target=loop.run_forever)))
    stack.callback(loop.call_soon_threadsafe, loop.stop)
    return loop


async def run_in_loop(words, **options):
    await (await asyncio.create_subprocess_exec(*words, **options)).wait()


def ways_to_hand_on(way, stack):
    """Pools are made first, and are shared by all blocks."""
    if way.startswith("process pool"):
        pool = stack.enter_context(ProcessPoolExecutor(2, multiprocessing.get_context(way.split()[-1])))
    elif "loop" in way:
        loop = running_loop(stack, uvloop.new_event_loop if "uvloop" in way else asyncio.new_event_loop)
    elif way in ("multiprocessing pool", "os.system in a new worker"):
        pool = stack.enter_context(SPAWNING.Pool(2))
    else:
        pool = stack.enter_context((ThreadPool if way == "ThreadPool" else ThreadPoolExecutor)(2))

    def in_loop(work):
        stack.callback(asyncio.run_coroutine_threadsafe(work, loop).result)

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
                stack.callback(started(SPAWNING.Process(target=work)))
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
            case "imported system":
                imported_system(f"{shlex.join(words)} &")
            case "os.system in a new worker":
                pool.apply_async(os.system, [shlex.join(words)])
            case "posix_spawn" | "posix_spawnp":
                stack.callback(os.waitpid, getattr(os, way)(words[0], words, os.environ), 0)
            case "spawnv":
                stack.callback(os.waitpid, os.spawnv(os.P_NOWAIT, words[0], words), 0)
            case "spawnvpe":
                stack.callback(os.waitpid, os.spawnvpe(os.P_NOWAIT, words[0], words, os.environ), 0)
            case "program that keeps descriptors":
                stack.enter_context(subprocess.Popen(words, close_fds=False))
            case "task in a loop":
                in_loop(asyncio.to_thread(work))
            case "program in a loop" | "program in uvloop":
                in_loop(run_in_loop(words))
            case "program in uvloop with its own variables":
                in_loop(run_in_loop(words, env=dict(os.environ)))
            case "process by fork" | "process by forkserver":
                stack.callback(started(multiprocessing.get_context(way.split()[-1]).Process(target=work)))
            case "process that a thread spawns":
                started(threading.Thread(target=(process := SPAWNING.Process(target=work)).start))()
                stack.callback(process.join)
            case "spawned process's program without the variable":
                stack.callback(started(SPAWNING.Process(target=run_without_the_variable, args=[words])))
            case "initializer by fork" | "initializer by spawn":
                context = multiprocessing.get_context(way.split()[-1])
                stack.enter_context(ProcessPoolExecutor(1, context, work)).submit(int)
            case "initializer of a multiprocessing pool":
                stack.enter_context(SPAWNING.Pool(1, work))
            case "initializer of a thread pool":
                stack.enter_context(ThreadPoolExecutor(1, initializer=work)).submit(int)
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
    "os.system in a new worker",
    "posix_spawn",
    "posix_spawnp",
    "spawnv",
    "spawnvpe",
    "program that keeps descriptors",
    "task in a loop",
    "program in a loop",
    "program in uvloop",
    "program in uvloop with its own variables",
    "process pool by forkserver",
    "process by fork",
    "process by forkserver",
    "spawned process's program without the variable",
    "initializer by fork",
    "initializer by spawn",
    "initializer of a multiprocessing pool",
]
MAY_BE_ANYONES = ["thread", "initializer of a thread pool", "process that a thread spawns"]
UNLABELLED = ["imported system"]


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


@pytest.mark.parametrize("way", [*TOLD_APART, *MAY_BE_ANYONES, *UNLABELLED])
def test_work_that_outlasts_a_block_whose_lease_was_lost_saves_nothing(db, stack, tmp_path, way):
    hand_on = ways_to_hand_on(way, stack)
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        hand_on(tmp_path, "late")
        wait_for(tmp_path / "late.up")
        close_behind_its_back(db, lease)
        db.put("noticed", 1)
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "late") == "LeaseLost"
    if way in UNLABELLED:
        hand_on(tmp_path, "may be its work")
        assert wait_for(tmp_path / "may be its work") == "LeaseLost"
        return
    with db.lease("y"):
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


@pytest.mark.parametrize("way", ["thread pool", "program", "os.system", "spawnv", "program in uvloop"])
def test_work_that_is_started_unfenced_is_no_part_of_the_block(db, stack, tmp_path, way):
    hand_on = ways_to_hand_on(way, stack)
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        close_behind_its_back(db, lease)
        with db.unfenced():
            hand_on(tmp_path, "free")
        (tmp_path / "go").touch()
        assert wait_for(tmp_path / "free") == "saved"


@pytest.mark.parametrize("is_unfenced", [False, True])
def test_a_program_is_under_another_threads_lease_unless_it_is_started_unfenced(db, stack, tmp_path, is_unfenced):
    def hold():
        with pytest.raises(LeaseLost), db.lease("x") as lease:
            (tmp_path / "held").touch()
            wait_for(tmp_path / "free.up")
            close_behind_its_back(db, lease)
            db.put("noticed", 1)

    join = started(threading.Thread(target=hold))
    wait_for(tmp_path / "held")
    with db.unfenced() if is_unfenced else nullcontext():
        stack.enter_context(subprocess.Popen(argv(tmp_path, "free")))
    join()
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "free") == ("saved" if is_unfenced else "LeaseLost")


def test_the_look_up_of_credentials_gets_no_lease(db):
    resolver = SimpleNamespace(_env=db._inner._checkout.env)
    with db.lease("x"):
        assert asyncio.run(Resolver._output_of(resolver, ["/bin/sh", "-c", "echo $BUCKETLOG_FENCES"], {})) == b"\n"


def test_os_system_can_still_be_pickled(db):
    with db.lease("x"):
        assert pickle.loads(pickle.dumps(os.system)) is os.system


def test_a_blocks_program_gets_what_putenv_has_set(db):
    os.putenv("SET_BY_PUTENV", "1")
    try:
        with db.lease("x"):
            assert subprocess.check_output("echo $SET_BY_PUTENV", shell=True) == b"1\n"
    finally:
        os.unsetenv("SET_BY_PUTENV")


def test_a_program_starts_with_a_damaged_variable_and_saves_nothing(db, tmp_path):
    (tmp_path / "go").touch()
    with db.lease("x"):
        subprocess.run(argv(tmp_path, "k"), env=os.environ | {"BUCKETLOG_FENCES": "["}, check=True)
    assert wait_for(tmp_path / "k") == "LeaseLost"


def test_a_program_starts_inside_many_nested_leases_and_is_fenced(db, tmp_path):
    (tmp_path / "go").touch()
    with pytest.raises(LeaseLost), ExitStack() as stack:
        leases = [stack.enter_context(db.lease(f"{number:0200}", ttl=300)) for number in range(350)]
        subprocess.run(argv(tmp_path, "held"), check=True)
        close_behind_its_back(db, leases[0])
        subprocess.run(argv(tmp_path, "late"), check=True)
    assert [wait_for(tmp_path / key) for key in ("held", "late")] == ["saved", "LeaseLost"]


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_lost_block_does_not_refuse_the_initializer_of_a_later_worker(db, stack, tmp_path, method):
    with pytest.raises(LeaseLost), db.lease("x") as lease:
        context = multiprocessing.get_context(method)
        pool = stack.enter_context(ProcessPoolExecutor(1, context, step, (tmp_path, "later")))
        close_behind_its_back(db, lease)
    (tmp_path / "go").touch()
    with db.lease("y"):
        pool.submit(int).result()
    assert wait_for(tmp_path / "later") == "saved"


KEPT_THREAD = queue.Queue()


def start_a_kept_thread():
    def serve():
        while True:
            step(*KEPT_THREAD.get())

    threading.Thread(target=serve, daemon=True).start()


def use_the_kept_thread(folder, key):
    KEPT_THREAD.put((folder, key))
    return wait_for(folder / key)


def test_a_workers_thread_outlasts_the_block_that_raised_and_is_fenced_by_the_next(db, stack, tmp_path):
    pool = stack.enter_context(ProcessPoolExecutor(1, SPAWNING))
    (tmp_path / "go").touch()
    with suppress(ValueError), db.lease("x"):
        pool.submit(start_a_kept_thread).result()
        raise ValueError
    with pytest.raises(LeaseLost), db.lease("y") as lease:
        said = [pool.submit(use_the_kept_thread, tmp_path, "held").result()]
        close_behind_its_back(db, lease)
        said.append(pool.submit(use_the_kept_thread, tmp_path, "late").result())
    said.append(pool.submit(use_the_kept_thread, tmp_path, "later").result())
    assert said == ["saved", "LeaseLost", "LeaseLost"]


def test_a_program_that_a_cancelled_job_spawns_directly_saves_nothing(db, tmp_path):
    def job(_):
        with db.unfenced():
            db.jobs.cancel("x")
        os.waitpid(os.posix_spawn(sys.executable, argv(tmp_path, "late"), os.environ), 0)

    (tmp_path / "go").touch()
    db.jobs.submit("job", id="x")
    db.work({"job": job}, until_idle=True)
    assert wait_for(tmp_path / "late") == "LeaseLost"


@pytest.mark.parametrize("way", ["thread pool", "thread", "program", "process by fork"])
@pytest.mark.parametrize("is_broken", [False, True])
def test_a_write_during_the_release_is_saved_only_if_the_lease_was_held(db, stack, tmp_path, way, is_broken):
    hand_on, checkout = ways_to_hand_on(way, stack), db._inner._checkout
    with pytest.raises(LeaseLost) if is_broken else nullcontext(), db.lease("x") as lease:
        hand_on(tmp_path, "late")
        wait_for(tmp_path / "late.up")
        held, finish = lease._lease, lease._lease.finish

        async def finish_slowly():
            await (checkout.commit(closing(held.grant)) if is_broken else finish())
            (tmp_path / "go").touch()
            await asyncio.to_thread(wait_for, tmp_path / "late.sending")
            for _ in range(20):  # a write that does not wait for the release is over by then
                await checkout.commit(build_request(put={"pace": 1}))
            await finish()

        held.finish = finish_slowly
    assert wait_for(tmp_path / "late") == ("LeaseLost" if is_broken else "saved")


@pytest.mark.parametrize("way", ["thread pool", "thread", "program"])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_callables_work_is_let_go_only_if_its_result_is_taken(db, stack, tmp_path, monkeypatch, way, is_cancelled):
    hand_on = ways_to_hand_on(way, stack)

    async def before_saving(_):
        if is_cancelled:
            await db._inner.jobs.cancel("x")

    monkeypatch.setattr(LiveAttempt, "_keep_output", before_saving)
    db.jobs.submit("job", id="x")
    db.work({"job": lambda _: hand_on(tmp_path, "late")}, until_idle=True)
    (tmp_path / "go").touch()
    assert db.jobs.show("x").state == ("cancelled" if is_cancelled else "done")
    assert wait_for(tmp_path / "late") == ("LeaseLost" if is_cancelled else "saved")


def count_until_go(folder, key):
    with bucketlog.open(folder, follow=False) as db:
        count = db.add(key)
        (folder / f"{key}.up").touch()
        while not (folder / "go").exists():
            assert db.add(key) == (count := count + 1)


@pytest.mark.parametrize("pool_type", [ThreadPoolExecutor, partial(ProcessPoolExecutor, mp_context=SPAWNING)])
@pytest.mark.parametrize("form", ["lease", "job"])
def test_work_that_writes_through_its_blocks_return_saves_each_write_once(db, stack, tmp_path, pool_type, form):
    pool, counting = stack.enter_context(pool_type(2)), []

    def block(_=None):
        counting.extend(pool.submit(count_until_go, tmp_path, key) for key in "ab")
        wait_for(tmp_path / "a.up"), wait_for(tmp_path / "b.up")

    if form == "lease":
        with db.lease("x"):
            block()
    else:
        db.jobs.submit("job")
        db.work({"job": block}, until_idle=True)
    (tmp_path / "go").touch()
    assert [work.exception() for work in counting] == [None, None]


def test_a_block_that_raises_just_after_a_break_lets_no_thread_go(db, stack, tmp_path):
    with suppress(ValueError), db.lease("x") as lease:
        ways_to_hand_on("thread", stack)(tmp_path, "late")
        held, abandon = lease._lease, lease._lease.abandon

        async def abandon_after_a_break():
            await db._inner._checkout.commit(closing(held.grant))
            await abandon()

        held.abandon = abandon_after_a_break
        raise ValueError
    (tmp_path / "go").touch()
    assert wait_for(tmp_path / "late") == "LeaseLost"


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
            pool = stack.enter_context(ProcessPoolExecutor(1, SPAWNING))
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
@pytest.mark.parametrize("route", ["own checkout", "another checkout", "handed off", "another user", "after a block"])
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
    if route == "after a block":
        block = "import bucketlog, subprocess\nwith bucketlog.open() as db, db.lease('y'): subprocess.run('true')"
        lock[6:6] = "sh", "-c", f'{shlex.join([sys.executable, "-c", block])} && exec "$@"', "sh"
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
