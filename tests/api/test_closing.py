"""Calls that meet a closed database, a fork or the database's own thread end with an error, and never hang."""

import asyncio
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import bucketlog
from bucketlog import Error
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("call", ["watch", "follow", "sync", "lease", "work", "large put"])
@virtual
async def test_closing_ends_another_tasks_call_with_an_error(call):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")

        async def wait_for_lease():
            async with a.db.lease("held", wait=None):
                pass

        async def idle(job):
            pass

        async with b.db.lease("held"):
            held = world.bucket.inject("hold", "GET" if call == "sync" else "PUT", client="a")
            if call not in ("sync", "large put"):
                world.bucket.heal(held)
            work = {
                "watch": lambda: anext(a.db.watch()),
                "follow": lambda: _all_of(a.db.follow()),
                "sync": a.db.sync,
                "lease": wait_for_lease,
                "work": lambda: a.db.work({"idle": idle}),
                "large put": lambda: a.db.put("k", "x" * 100_000),
            }[call]
            waiting = asyncio.ensure_future(work())
            await asyncio.sleep(1)
            await a.db.close()
            world.bucket.heal(held)
            assert (await asyncio.wait([waiting], timeout=5))[0] and not waiting.cancelled()
            assert isinstance(waiting.exception(), Error) and "closed" in str(waiting.exception())
        await b.db.sync()
        assert not (await b.db.get("k")).exists


async def _all_of(items):
    return [item async for item in items]


@virtual
async def test_waiting_for_a_commit_polls_even_if_the_database_does_not_follow():
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b")
        waiting = asyncio.create_task(a.db.sync(to=1))
        await asyncio.sleep(2)
        await b.db.put("k", 1)
        assert (await waiting).commit == 1


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        yield db


def test_closing_ends_another_threads_calls_with_an_error(db):
    feed, inside, closed = db.watch(), threading.Event(), threading.Event()

    def slow(tx):
        tx.put("k", 1)
        inside.set()
        closed.wait()

    with ThreadPoolExecutor() as threads:
        calls = [threads.submit(next, feed), threads.submit(db.transact, slow)]
        inside.wait()
        closers = [threads.submit(db.close) for _ in range(3)]
        try:
            assert [closer.result(30) for closer in closers] == [None] * 3
        finally:
            closed.set()
        for call in calls:
            assert isinstance(call.exception(30), Error) and "closed" in str(call.exception())


def test_a_blocking_call_from_a_callback_is_refused_rather_than_deadlocked(url, tmp_path):
    bucketlog.init(url, tmp_path)
    db, errors = bucketlog.open(tmp_path), []
    db.put("k", 1)

    def snapshot():
        try:
            db.snapshot(progress=lambda done, total: db.put("progress", done))
        except Error as error:
            errors.append(str(error))

    (thread := threading.Thread(target=snapshot, daemon=True)).start()
    thread.join(30)
    assert len(errors) == 1 and "callback" in errors[0]
    db.close()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_child_does_not_read_through_its_parents_handle(db):
    db.put("k", 1)
    if (child := os.fork()) == 0:
        refused = 0
        try:
            for read in lambda: db.get("k"), lambda: db.position:
                try:
                    read()
                except Error as error:
                    refused += "fork" in str(error)
            db.close()
        finally:
            os._exit(refused)
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 2
    assert db.get("k").value == 1


COMBINER = """
import atexit, sys
atexit.register(lambda: (print(checkout.health.has_role), db.put("at exit", 1)))
import bucketlog
from bucketlog.api.database import checkout_of

db = bucketlog.open(sys.argv[1])
checkout = checkout_of(db._inner)
while not checkout.health.has_role:
    db.add("mine")
"""


def test_a_script_that_ends_as_the_combiner_gives_up_the_role_and_may_still_write(url, tmp_path):
    bucketlog.init(url, tmp_path / "mine")
    bucketlog.join(url, tmp_path / "theirs")
    command = [sys.executable, "-c", COMBINER, tmp_path / "mine"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        while process.poll() is None:
            with bucketlog.open(tmp_path / "theirs", follow=False) as teammate:
                teammate.add("theirs")
        assert process.stdout.read() == "False\n"
    with bucketlog.open(tmp_path / "theirs", max_staleness=0) as db:
        assert db.get("at exit").exists


LEFT_TO_THE_END = """
import contextlib, sys
import bucketlog

class Store:
    def __init__(self):
        self.db = bucketlog.open(sys.argv[1])
    def __del__(self):
        self.db.close()

class Saver(Store):
    def __del__(self):
        with contextlib.suppress(bucketlog.Error):
            self.db.put("too late", 1)

class Opener:
    def __del__(self, open=bucketlog.open, path=sys.argv[1]):
        with contextlib.suppress(bucketlog.Error):
            open(path)

class Holder(contextlib.ExitStack):
    def __del__(self):
        self.close()

def inside(block):
    with block:
        yield

def events():
    yield from db.watch(after=0)

db = bucketlog.open(sys.argv[1])
db.put("k", 1)
"""
LEFTOVERS = {
    "closed by __del__": "left = Store()",
    "written by __del__": "left = Saver()",
    "opened by __del__": "db.close(); left = Opener()",
    "database": "next(left := inside(db))",
    "lease": "next(left := inside(db.lease('etl')))",
    "lease ended by __del__": "(left := Holder()).enter_context(db.lease('etl'))",
    "feed": "next(left := events())",
    "closing feed": "next(left := inside(contextlib.closing(db.watch())))",
}


@pytest.mark.parametrize("leftover", LEFTOVERS.values(), ids=LEFTOVERS)
def test_a_script_ends_though_its_last_objects_call_the_database(url, tmp_path, leftover):
    bucketlog.init(url, tmp_path)
    command = [sys.executable, "-c", LEFT_TO_THE_END + leftover, tmp_path]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (ended.returncode, ended.stderr) == (0, "")


BROKEN_AND_LEFT = """
import subprocess
(left := Holder()).enter_context(db.lease("etl"))
late = "import sys, bucketlog; open(sys.argv[2]).read(); bucketlog.open(sys.argv[1]).put('k', 'late')"
subprocess.Popen([sys.executable, "-c", late, *sys.argv[1:]])
print("held", flush=True)
sys.stdin.read()
"""


def test_a_block_that_ends_with_its_script_does_not_let_its_programs_go(url, tmp_path):
    bucketlog.init(url, tmp_path / "mine")
    bucketlog.join(url, tmp_path / "other")
    os.mkfifo(gate := tmp_path / "gate")
    script = LEFT_TO_THE_END.replace("argv[1])", "argv[1], follow=False)") + BROKEN_AND_LEFT
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with (
        subprocess.Popen([sys.executable, "-c", script, tmp_path / "mine", gate], text=True, **pipes) as holder,
        bucketlog.open(tmp_path / "other", max_staleness=0) as other,
    ):
        assert holder.stdout.readline() == "held\n"
        other.break_lease("etl")
        holder.stdin.close()
        holder.wait(60)
        gate.write_text("")
        assert "LeaseLost" in holder.stderr.read()
        assert other.get("k").value == 1
