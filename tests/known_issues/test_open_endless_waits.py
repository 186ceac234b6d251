"""Open bugs in which a process or a job does not end when it should."""

import os
import signal
import sys
import threading

from open_bugs import comes_true, expect, open_bug
from support.namespaces import in_namespaces
from support.shell import PATIENCE_S

from bucketlog.supervisor.watchdog import family

IMPORTS_GZIP = """
import gzip, os, bucketlog

class Announced(gzip.GzipFile):
    def read(self, size):
        print("reading", flush=True)
        return super().read(size)

with bucketlog.open() as db, open(os.pipe()[0], "rb") as pipe:
    db.import_file(Announced(fileobj=pipe), format="jsonl")
"""
WAITS_FOR_ALL_CHILDREN = """
import os, time, bucketlog

def task(job):
    time.sleep(2)
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
        print("would wait")
    except ChildProcessError:
        print("childless")

with bucketlog.open() as db:
    db.jobs.submit("task")
    db.work({"task": task}, until_idle=True)
"""


@open_bug("lead-30")
@open_bug("hang-44")
def test_ctrl_c_ends_a_program_that_closes_the_idle_stream_of_its_import(cli):
    program = cli.start(command=[sys.executable, "-c", IMPORTS_GZIP])
    assert program.stdout.readline()
    program.send_signal(signal.SIGINT)
    expect(comes_true(5, lambda: program.poll() is not None), "it outlived Ctrl-C")


@open_bug("relief-04")
def test_a_job_in_process_1_has_no_child_that_it_did_not_start(cli):
    command = [*in_namespaces("--pid", "--kill-child"), sys.executable, "-c", WAITS_FOR_ALL_CHILDREN]
    said, errors = cli.start(command=command).communicate(timeout=PATIENCE_S)
    assert said, errors
    expect(b"childless" in said, "`os.wait` would wait for the renewer")


@open_bug("runners-05")
def test_a_keepers_look_at_a_leftovers_input_does_not_wait_for_a_hung_mount(monkeypatch):
    def stat(path, *, stat=os.stat, **options):
        if path == f"/proc/{os.getpid()}/fd/0":
            is_mended.wait()
        return stat(path, **options)

    is_mended = threading.Event()
    monkeypatch.setattr(os, "stat", stat)
    (looking := threading.Thread(target=family._reads_pipe, args=[family.read_process(os.getpid())])).start()
    has_ended = comes_true(3, lambda: not looking.is_alive())
    is_mended.set()
    expect(has_ended, "the keeper waits for the mount")
