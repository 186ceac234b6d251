"""The wrappers around the standard library, in programs that use it in their own ways."""

import inspect
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import bucketlog

MOCKED = """
from unittest import mock
import bucketlog
with bucketlog.open(follow=False) as db, mock.patch("subprocess.Popen"), db.lease("deploy"):
    print("True")
"""
FAKED = """
import subprocess, bucketlog

class Fake:
    def __init__(self, words, **options):
        print(not options)

subprocess.Popen = Fake
with bucketlog.open(follow=False) as db, db.lease("deploy"):
    subprocess.Popen(["deploy"])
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


@pytest.mark.parametrize(
    "program", [MOCKED, FAKED, IN_A_FORKED_WORKER], ids=["Popen is mocked", "Popen is faked", "in a forked worker"]
)
def test_a_lease_is_taken_and_handed_on(program, url, tmp_path):
    bucketlog.init(url, tmp_path)
    (tmp_path / "program.py").write_text(program)
    done = subprocess.run([sys.executable, "program.py"], cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert done.stdout == "True\n", done.stderr


FORBIDS_PROGRAMS = """
import sys
def forbid(event, _):
    assert event != "subprocess.Popen"
sys.addaudithook(forbid)
"""
OUTLASTS_ITS_TTL = """
import time, bucketlog
with bucketlog.open() as db, db.lease("x", ttl=5):
    time.sleep(6)
    db.put("k", 1)
"""


@pytest.mark.parametrize(
    "first",
    [
        "from gevent import monkey; monkey.patch_subprocess()",
        FORBIDS_PROGRAMS,
        "import time; time.time = lambda real=time.time: real() + 600",
    ],
    ids=["gevent's Popen with real threads", "an audit hook forbids programs", "its date is faked"],
)
def test_a_program_that_cannot_use_a_renewer_renews_for_itself(first, url, tmp_path):
    bucketlog.init(url, tmp_path)
    subprocess.run([sys.executable, "-c", first + OUTLASTS_ITS_TTL], cwd=tmp_path, check=True, timeout=120)


@pytest.fixture
def saves(url, tmp_path, monkeypatch):
    """Whether the work of that one of `fence_programs` is saved."""

    def run(program):
        command = [sys.executable, Path(__file__).with_name("fence_programs.py"), program]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=200)
        assert done.returncode == 0 and (tmp_path / "tried").exists(), done.stderr
        with bucketlog.open(tmp_path / "other", max_staleness=0, follow=False) as db:
            return db.get("k").exists

    monkeypatch.setenv("BUCKETLOG_CACHE", "off")
    bucketlog.init(url, tmp_path)
    bucketlog.join(url, tmp_path / "other")
    return run


@pytest.mark.parametrize(
    "program",
    [
        "system_bound_early",
        "system_was_mocked",
        "system_is_traced",
        "popen_is_a_partial",
        "deadline_file_deleted",
        "leases_folder_made_again",
        "holder_dies_as_it_releases",
        "forked_initializer",
        "spawned_by_a_thread",
        "system_in_a_spawned_worker",
        "generator_given_to_map",
        "generator_given_by_a_thread",
        "generator_given_to_imap",
        "lease_inside_unfenced",
        "task_of_a_dropped_generator",
        "submit_bound_early",
        "thread_pools_submit_bound_early",
        "map_bound_early",
        "thread_start_bound_early",
        "process_start_bound_early",
        "submit_was_mocked",
        "submit_was_faked",
        "submit_is_traced",
        "system_as_a_class_attribute",
        "thread_inside_an_inner_loss",
        "thread_around_an_inner_loss",
        "thread_of_a_job_around_an_inner_loss",
        "thread_of_an_inner_block_of_a_loss",
        "loss_whose_release_is_not_confirmed",
        "traced_submit_bound_early",
        "patched_submit_bound_early",
        "patched_map_bound_early",
    ],
)
def test_the_work_of_a_lost_lease_is_refused(saves, program):
    assert not saves(program)


@pytest.mark.skipif(sys.platform != "linux", reason="ancestors are found through /proc")
@pytest.mark.parametrize("holders_variable", [None, "[]"])
@pytest.mark.parametrize(
    "program",
    [
        "cleared_by_system",
        "cleared_by_system_for_another_checkout",
        "cleared_by_a_worker",
        "cleared_by_a_process",
        "cleared_by_a_forked_process",
        "cleared_by_a_forkservers_process",
        "cleared_by_a_holder_that_dies",
    ],
)
def test_a_program_without_the_variable_is_refused(saves, monkeypatch, program, holders_variable):
    if holders_variable:
        monkeypatch.setenv("BUCKETLOG_FENCES", holders_variable)
    assert not saves(program)


@pytest.mark.parametrize("padding", [0, 40_000], ids=["short", "too long to quote"])
def test_os_system_runs_its_command_as_without_a_lease(url, tmp_path, monkeypatch, padding):
    monkeypatch.chdir(tmp_path)
    bucketlog.init(url, tmp_path)
    command = f"""echo "$0" $# "$s" 'a  b' >said; kill $$ # {"'" * padding}"""
    plain = os.system(command), Path("said").read_text()
    with bucketlog.open(tmp_path) as db, db.lease("it's 100%\\n $x"):
        assert (os.system(command), Path("said").read_text()) == plain


@pytest.mark.parametrize("command", ["-e", "-x; exit", "+x; exit"])
def test_os_system_takes_no_command_for_the_shells_options(url, tmp_path, command):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, db.lease("x"):
        assert os.waitstatus_to_exitcode(os.system(command)) == 127  # not found


@pytest.mark.parametrize(
    "program",
    [
        "cleared_in_a_block_that_returns",
        "unfenced_in_a_worker",
        "unfenced_in_a_program",
        "thread_of_a_forked_child",
        "unfenced_pool_in_a_program",
        "unfenced_spawned_pool_in_a_program",
        "caller_of_a_dropped_generator",
    ],
)
def test_work_that_was_let_go_is_saved(saves, program):
    assert saves(program)


@pytest.mark.skipif(sys.version_info < (3, 14), reason="threads inherit no context")
def test_a_thread_that_inherits_the_context_is_let_go(saves, monkeypatch):
    monkeypatch.setenv("PYTHON_THREAD_INHERIT_CONTEXT", "1")
    assert saves("thread_that_inherits_the_context")


def test_a_wrapped_method_shows_a_tracer_no_parameter_of_its_own(url, tmp_path):
    """One that also wraps in place, as ddtrace does, passes on every parameter of the code."""
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, db.lease("deploy"):
        assert inspect.getfullargspec(ThreadPoolExecutor.submit).kwonlyargs == []


PLUG_IN = """
import sys, threading
import bucketlog
source = "class Traced(threading.Thread):\\n    def start(self): super().start()\\nthreading.Thread = Traced"
exec(source, {"__name__": "unregistered", "threading": threading})
with bucketlog.open(sys.argv[1]) as db, db.lease("deploy"):
    db.put("k", 1)
"""


def test_a_lease_is_taken_after_an_unregistered_module_has_replaced_threads(url, tmp_path):
    bucketlog.init(url, tmp_path)
    subprocess.run([sys.executable, "-c", PLUG_IN, tmp_path], check=True)
