"""The system's errors come out as bucketlog's, and the program's own come out unchanged."""

import errno
import os
import subprocess
import sys

import pytest

import bucketlog

WITH_NO_DESCRIPTOR = """
import contextlib, os, resource, sys, bucketlog

db = bucketlog.open(timeout=3)
db.put("k", 1)
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
for call in sys.argv[1:]:
    with contextlib.suppress(OSError):
        while True:
            os.open(os.devnull, os.O_RDONLY)
    try:
        with contextlib.suppress(bucketlog.Error):
            eval(call)
    except OSError:
        print(call)
"""
CALLS = [
    "db.jobs.submit('job')",
    "list(db.log())",
    "db.get_at('k', 1)",
    "db.view(at=1)",
    "list(db.scan(where=[('n', '==', 1)]))",
    "list(db.scan(at=1))",
    "db.scan().sum('n')",
    "db.ls()",
    "next(db.watch(after=0))",
    "db.lease('x').__enter__()",
    "db.unfenced().__enter__()",
    "db.status()",
    "db.revert(1)",
    "bucketlog.open()",
]


def test_a_call_with_no_free_descriptor_works_or_raises_an_error_of_bucketlogs(url, tmp_path):
    bucketlog.init(url, tmp_path)
    program = [sys.executable, "-c", WITH_NO_DESCRIPTOR, *CALLS]
    assert subprocess.check_output(program, cwd=tmp_path, text=True, timeout=100) == ""


ENDS_WITH_NO_DESCRIPTOR = """
import os, resource, sys, threading, time, bucketlog

class WakesThread:
    def __del__(self, write=os.write, exists=os.access, sleep=time.sleep):
        write(self.pipe, b".")
        while exists(self.thread, 0):
            sleep(0.01)
        write(1, b"ended")

bucketlog.open().put("k", 1)
waker = sys.modules["waker"] = WakesThread()  # which is dropped once Python lets no other thread run
reading, waker.pipe = os.pipe()
(thread := threading.Thread(target=os.read, args=(reading, 1), daemon=True)).start()
waker.thread = f"/proc/self/task/{thread.native_id}"
del waker
resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
"""


@pytest.mark.skipif(sys.platform != "linux" or sys.version_info >= (3, 13, 8), reason="it needs glibc to end a thread")
def test_a_program_with_no_free_descriptor_does_not_abort_if_a_thread_wakes_as_it_exits(url, tmp_path):
    bucketlog.init(url, tmp_path)
    program = [sys.executable, "-c", ENDS_WITH_NO_DESCRIPTOR]
    assert subprocess.check_output(program, cwd=tmp_path, timeout=100) == b"ended"


def test_a_transactions_own_lack_of_descriptors_comes_out_unchanged(url, tmp_path):
    def plan(_):
        raise OSError(errno.EMFILE, "its own")

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, pytest.raises(OSError, match="its own"):
        db.transact(plan)


@pytest.mark.parametrize("on_demand", [False, True])
def test_a_signal_handlers_timeout_error_comes_out_of_a_read_unchanged(url, tmp_path, monkeypatch, on_demand):
    def as_a_handler_may(*_):
        raise TimeoutError

    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a", follow=False) as db:
        db.put("k", 1)
        db.snapshot(full=True)
    bucketlog.join(url, tmp_path / "b", on_demand=on_demand)
    with bucketlog.open(tmp_path / "b", follow=False) as db:
        db.get("k")
    with bucketlog.open(tmp_path / "b", follow=False) as db, db.view() as view, monkeypatch.context() as patch:
        patch.setattr(os, "pread", as_a_handler_may)
        with pytest.raises(TimeoutError):
            view.get("k")
