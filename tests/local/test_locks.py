"""A forked child has a copy of every descriptor, and so a share in every lock."""

import os
import subprocess
import sys

from bucketlog.local.disk import try_lock

FORKS_WITH_A_LOCK = """
import os, pathlib, sys
from bucketlog.local.disk import try_lock

lock = try_lock(pathlib.Path("lock"), create=True)
if not os.fork():
    print("forked", flush=True)
sys.stdin.read()
"""


def test_a_lock_ends_when_its_taker_closes_it_though_a_forked_child_lives_on(tmp_path):
    lock = try_lock(path := tmp_path / "lock", create=True)
    inherited = os.dup(lock.number)
    lock.close()
    assert try_lock(path)
    os.close(inherited)


def test_a_forked_child_that_closes_its_copy_leaves_the_lock_held(tmp_path):
    lock = try_lock(path := tmp_path / "lock", create=True)
    if not (child := os.fork()):
        try:
            lock.close()
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    assert not try_lock(path)


def test_a_lock_ends_when_its_taker_is_killed_though_a_forked_child_lives_on(tmp_path):
    command = [sys.executable, "-c", FORKS_WITH_A_LOCK]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as taker:
        assert taker.stdout.readline() and not try_lock(tmp_path / "lock")
        taker.kill()
        taker.wait()
        assert try_lock(tmp_path / "lock")
