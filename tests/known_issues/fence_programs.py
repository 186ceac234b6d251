"""Programs that hand work on from a lease's block. Each runs in a process of its own, in a checkout.

The work is to put `k`, once the block has ended.
"""

import shlex
import subprocess
import sys
import time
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


if __name__ == "__main__":
    if sys.argv[1] == "write":
        write()
    else:
        with bucketlog.open(poll_interval=5) as db:
            kept = globals()[sys.argv[1]](db)
            Path("ended").touch()
            until(Path("tried").exists)
