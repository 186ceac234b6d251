"""Programs that hand work on from a lease's block. Each runs in a process of its own, in a checkout.

The work is to put `k`, once the block has ended.
"""

import multiprocessing
import shlex
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from os import system
from pathlib import Path

import bucketlog

STEP = [sys.executable, __file__, "write"]


def until(condition):
    give_up_at = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < give_up_at
        time.sleep(0.05)


def wait_for_the_end():
    Path("waiting").touch()
    until(Path("ended").exists)


def write(_=None):
    wait_for_the_end()
    with suppress(bucketlog.LeaseLost), bucketlog.open("other", follow=False) as db:
        db.put("k", 1)
    Path("tried").touch()


@contextmanager
def lost_block(db):
    with suppress(bucketlog.LeaseLost), db.lease("x") as lease:
        yield
        until(Path("waiting").exists)
        db.break_lease("x")
        until(lambda: lease.is_lost)


def system_bound_early(db):
    with lost_block(db):
        system(shlex.join(STEP) + " &")


def deadline_file_deleted(db):
    with lost_block(db):
        program = subprocess.Popen(STEP)
    for path in Path(".bucketlog/leases").glob("block-deadline-*"):
        path.unlink()
    return program


def start_an_unfenced_step():
    with bucketlog.open(follow=False) as db, db.unfenced():
        subprocess.run(STEP)


def unfenced_in_a_worker(db):
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with suppress(ValueError), db.lease("x"):
        pool.submit(start_an_unfenced_step)
        until(Path("waiting").exists)
        raise ValueError
    return pool


def forked_initializer(db):
    with lost_block(db):
        pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork"), initializer=write)
        pool.submit(int)
    return pool


def start_a_step_from_a_thread():
    (thread := threading.Thread(target=subprocess.run, args=[STEP])).start()
    thread.join()


def thread_of_a_forked_child(db):
    with db.lease("x"):
        multiprocessing.get_context("fork").Process(target=start_a_step_from_a_thread).start()
        until(Path("waiting").exists)


def spawned_by_a_thread(db):
    with lost_block(db):
        threading.Thread(target=multiprocessing.get_context("spawn").Process(target=write).start).start()


if __name__ == "__main__":
    if sys.argv[1] == "write":
        write()
    else:
        with bucketlog.open(poll_interval=5) as db:
            kept = globals()[sys.argv[1]](db)
            Path("ended").touch()
            until(Path("tried").exists)
