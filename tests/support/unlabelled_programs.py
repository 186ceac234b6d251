"""Real programs that are started under a lease with nothing to label them."""

import sys
import textwrap

import pytest
from support.shell import Shell

import bucketlog

# `put` tries to put `k`, and prints how that ended.
PROGRAM = """
import asyncio, contextlib, functools, gc, multiprocessing.pool, os, posix, shlex, subprocess, sys, threading
import bucketlog, bucketlog.aio

PUT = [sys.executable, os.path.abspath("program.py"), "put"]
CLEARED = ["env", "-u", "BUCKETLOG_FENCES", "-u", "BUCKETLOG_HOLDERS"]

def put(_=None):
    try:
        with bucketlog.open(follow=False) as db:
            db.put("k", 1)
        print("saved", flush=True)
    except bucketlog.LeaseLost as error:
        print("refused", flush=True)
        print(error, file=sys.stderr)

def unlabelled(words=PUT):
    "As a C library starts it."
    posix.system(shlex.join(words))

@contextlib.contextmanager
def lost_block(name="x"):
    with contextlib.suppress(bucketlog.LeaseLost), db.lease(name):
        with db.unfenced():
            db.break_lease(name)
        yield

if sys.argv[1:] == ["put"]:
    put()
elif sys.argv[1:] == ["serve"]:
    for _ in sys.stdin:
        put()
elif __name__ == "__main__":
"""
OPEN = "db = bucketlog.open()\n"
ON_LINUX = pytest.mark.skipif(sys.platform != "linux", reason="elsewhere only the variable leads to the holder")


@pytest.fixture
def cli(url, tmp_path):
    shell = Shell(tmp_path / "mine")
    bucketlog.init(url, shell.folder)
    yield shell
    shell.close()


@pytest.fixture
def outcomes(cli):
    def run(main, opening=OPEN):
        (cli.folder / "program.py").write_text(PROGRAM + textwrap.indent(opening + textwrap.dedent(main), "    "))
        printed, errors = cli.start("program.py", command=[sys.executable]).communicate(timeout=200)
        run.errors = errors.decode()
        assert "Traceback" not in run.errors, run.errors
        return printed.decode().split()

    return run
