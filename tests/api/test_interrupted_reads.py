"""Signals, cancellations and forks that arrive in the middle of a read lose nothing, and hang nothing."""

import asyncio
import subprocess
import sys
import textwrap
from contextlib import suppress

import pytest

import bucketlog
from bucketlog import Unavailable
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def run(url, tmp_path):
    """Runs a program in a process of its own, with `db` open, and gives what it printed."""
    bucketlog.init(url, tmp_path)

    def run(program):
        text = f"import os, signal, sys, threading, bucketlog\ndb = bucketlog.open()\n{textwrap.dedent(program)}"
        done = subprocess.run([sys.executable, "-c", text], cwd=tmp_path, capture_output=True, text=True, timeout=120)
        assert done.returncode == 0, done.stderr
        return done.stdout.split()

    return run


@pytest.mark.parametrize("stream", ["db.watch(after=0, through=200)", "db.log(oldest_first=True)"])
def test_an_interrupted_stream_skips_nothing(run, stream):
    printed = run(f"""
        for n in range(200):
            db.put("k", n)
        stream, commits, interruptions = {stream}, [], 0

        def interrupt(number, frame):
            while frame and frame.f_code.co_name != "__next__":
                frame = frame.f_back
            if frame:
                raise KeyboardInterrupt

        signal.signal(signal.SIGALRM, interrupt)
        delay_s = 0.0001
        while True:
            signal.setitimer(signal.ITIMER_REAL, delay_s, delay_s)
            try:
                commits.append(next(stream).commit)
                delay_s = 0.0001
            except KeyboardInterrupt:
                interruptions, delay_s = interruptions + 1, delay_s * 1.5
            except StopIteration:
                break
        signal.setitimer(signal.ITIMER_REAL, 0)
        print(interruptions, *commits)
    """)
    interruptions, *commits = map(int, printed)
    assert interruptions and commits == list(range(1, 201))


def test_a_database_stays_open_wherever_a_call_is_interrupted(run):
    """A signal's handler can run after any call into C, so each of those is interrupted in turn."""
    interruptions, last = run("""
        import itertools
        db.put("k", 1)

        def interrupt(frame, event, _):
            if event == "c_return" and next(returns) == chosen:
                raise KeyboardInterrupt

        for chosen in itertools.count():
            returns = itertools.count()
            try:
                sys.setprofile(interrupt)
                db.sync()
                sys.setprofile(None)
                break
            except KeyboardInterrupt:
                db.sync()
        print(chosen, db.put("k", 2).commit)
    """)
    assert int(interruptions) > 5 and last == "2"


@pytest.mark.parametrize("stream", ["watch", "oldest first", "newest first"])
@pytest.mark.parametrize("trouble", ["cancelled", "outage"])
@virtual
async def test_an_async_stream_goes_on_from_where_it_was_stopped(stream, trouble):
    tuning = Tuning(seal_bytes=600, inline_min_bytes=600, inline_max_bytes=600, upkeep_check_s=1e6)
    with World(tuning=tuning, bucket=VirtualBucket(0, profile="s3")) as world:
        a = await world.start("a", timeout=2)
        for n in range(60):
            await a.db.put("k", n)
        items = a.db.watch(after=0, through=60) if stream == "watch" else a.db.log(oldest_first="old" in stream)
        items, commits, stops = aiter(items), [], 0
        while len(commits) < 60:
            failing = [world.bucket.inject("outage")] if trouble == "outage" else []
            with suppress(TimeoutError, Unavailable):
                async with asyncio.timeout(10 if failing else 0.001):
                    while len(commits) < 60:
                        commits.append((await anext(items)).commit)
                break
            world.bucket.heal()
            stops += 1
            commits.append((await anext(items)).commit)
        assert stops and commits == sorted(range(1, 61), reverse=stream == "newest first")


def test_a_signal_handler_may_write_and_close_while_its_thread_reads(run):
    assert run("""
        db.put("n", 0)
        handled = 0

        def handle(*_):
            global handled
            handled += 1
            db.put("n", handled)
            if handled < 100:
                signal.setitimer(signal.ITIMER_REAL, 0.002)
            else:
                db.close()

        signal.signal(signal.SIGALRM, handle)
        signal.setitimer(signal.ITIMER_REAL, 0.002)
        try:
            while True:
                db.get("n")
        except bucketlog.Error as error:
            print("closed" in str(error), bucketlog.open().get("n").value)
    """) == ["True", "100"]


def test_a_signal_handler_may_close_while_its_thread_writes(run):
    assert run("""
        signal.signal(signal.SIGALRM, lambda *_: db.close())
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        try:
            while True:
                db.put("n", 1)
        except bucketlog.Error:
            print("ended")
    """) == ["ended"]


def test_a_forked_child_opens_the_checkout_while_its_parent_reads(run):
    assert run("""
        db.put("k", 7)

        def read():
            while True:
                db.position

        for _ in range(2):
            threading.Thread(target=read, daemon=True).start()
        for _ in range(200):
            if (child := os.fork()) == 0:
                signal.alarm(30)
                os._exit(bucketlog.open(max_staleness=None, follow=False).get("k").value)
            assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 7
        print("done")
    """) == ["done"]


@pytest.mark.parametrize("stream", [lambda db: db.watch(after=0), lambda db: db.log(), lambda db: db.show(1)])
@virtual
async def test_a_stream_gets_on_although_each_read_is_cut_short(stream):
    with World() as world:
        a = await world.start("a")
        await a.db.put("k", 1)
        world.bucket.distances_s["a"] = 0.1
        reading, items = stream(a.db), []
        for _ in range(40):
            with suppress(TimeoutError, StopAsyncIteration):
                items.append(await asyncio.wait_for(anext(reading), 0.05))
            await asyncio.sleep(0.2)
        assert len(items) == 1


@virtual
async def test_a_feed_that_is_left_alone_after_timeouts_misses_and_repeats_nothing():
    with World() as world:
        a = await world.start("a")
        feed = await a.db.watch()
        for number, pause_s in enumerate((0, 5, 9.99, 10, 60)):
            for _ in range(2):
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(anext(feed), 0.5)
            await asyncio.sleep(pause_s)
            saved = await a.db.put("k", number)
            await asyncio.sleep(pause_s)
            assert feed.commit < saved.commit
            assert (await anext(feed)).value == number


@virtual
async def test_a_feed_raises_although_each_read_is_cut_short():
    with World() as world:
        a = await world.start("a")
        for number in range(2):
            await a.db.put("k", number)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        world.bucket.distances_s["a"] = 0.1
        feed = a.db.watch(after=0)
        with pytest.raises(bucketlog.HistoryGone):
            for _ in range(20):
                with suppress(TimeoutError):
                    await asyncio.wait_for(anext(feed), 0.05)
                await asyncio.sleep(2)


@pytest.mark.parametrize("read", ["db.get('n').value", "db.sync().commit"])
def test_a_close_at_any_line_of_a_read_gives_the_record_or_says_so(run, read):
    assert run(f"""
        import itertools
        db.put("n", 1)
        db.close()
        endings = set()

        def close_at_a_line(frame, event, _):
            if event == "line" and next(lines) == struck_line:
                db.close()
            return close_at_a_line

        for struck_line in itertools.count():
            db, lines = bucketlog.open(max_staleness=None, follow=False), itertools.count()
            sys.settrace(close_at_a_line)
            try:
                endings.add(str({read}))
            except bucketlog.Error as error:
                endings.add("closed" if "closed" in str(error) else repr(error))
            sys.settrace(None)
            db.close()
            if next(lines) <= struck_line:
                break
        print(*sorted(endings))
    """) == ["1", "closed"]
