"""The wrappers around the standard library, in programs that use it in their own ways."""

import subprocess
import sys

import pytest

import bucketlog

MOCKED = """
from unittest import mock
import bucketlog
with bucketlog.open(follow=False) as db, mock.patch("subprocess.Popen"), db.lease("deploy"):
    print("True")
"""
IN_A_FORKED_WORKER = """
import multiprocessing, os, bucketlog
from concurrent.futures import ProcessPoolExecutor

def tell():
    print("inner" in os.environ.get("BUCKETLOG_FENCES", ""))

def work():
    with bucketlog.open(follow=False) as db, db.lease("inner"):
        (child := multiprocessing.get_context("spawn").Process(target=tell)).start()
        child.join()

if __name__ == "__main__":
    with bucketlog.open(follow=False) as db, db.lease("earlier"):
        pass
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        pool.submit(work).result()
"""


@pytest.mark.parametrize("program", [MOCKED, IN_A_FORKED_WORKER], ids=["Popen is mocked", "in a forked worker"])
def test_a_lease_is_taken_and_handed_on(program, url, tmp_path):
    bucketlog.init(url, tmp_path)
    (tmp_path / "program.py").write_text(program)
    done = subprocess.run([sys.executable, "program.py"], cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert done.stdout == "True\n", done.stderr
