"""Open bugs in how a lease's block fences the work that it hands on, and in interrupted writes."""

import asyncio
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from open_bugs import expect, expect_no, open_bug

import bucketlog
from bucketlog.leases.grants import closing

OVERWROTE = "it saved a write after the lease was lost"


@pytest.fixture
def saves(cli, url, monkeypatch):
    """Whether the work of that one of `fence_programs` is saved."""

    def run(program):
        process = cli.start(program, command=[sys.executable, Path(__file__).with_name("fence_programs.py")])
        _, errors = process.communicate(timeout=200)
        assert process.returncode == 0, errors
        with bucketlog.open(cli.folder / "other", max_staleness=0, follow=False) as db:
            return db.get("k").exists

    monkeypatch.setenv("BUCKETLOG_CACHE", "off")
    bucketlog.join(url, cli.folder / "other")
    return run


@open_bug("fences-08")
def test_a_program_that_is_started_by_an_imported_system_is_fenced(saves):
    expect(not saves("system_bound_early"), OVERWROTE)


@open_bug("fences-09")
def test_a_program_is_fenced_though_its_deadline_file_is_deleted(saves):
    expect(not saves("deadline_file_deleted"), OVERWROTE)


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        yield db


@open_bug("fences-10")
def test_work_is_fenced_until_the_release_is_answered(db, monkeypatch):
    broken = threading.Event()
    with ThreadPoolExecutor() as pool, pytest.raises(bucketlog.LeaseLost), db.lease("x") as lease:
        work = pool.submit(lambda: broken.wait(120) and db.put("k", 1))
        held, finish = lease._lease, lease._lease.finish

        async def finish_after_a_break():
            await db._inner._checkout.commit(closing(held.grant))
            broken.set()
            await asyncio.to_thread(work.exception)
            await finish()

        monkeypatch.setattr(held, "finish", finish_after_a_break)
    expect(not db.get("k").exists, OVERWROTE)


@open_bug("fences-03")
def test_a_blocks_program_gets_what_putenv_has_set(db):
    os.putenv("SET_BY_PUTENV", "1")
    try:
        with db.lease("x"):
            said = subprocess.check_output("echo $SET_BY_PUTENV", shell=True)
    finally:
        os.unsetenv("SET_BY_PUTENV")
    expect(said == b"1\n", "the variable was dropped")


@open_bug("fences-05", always_shows=sys.platform == "linux")
def test_a_program_starts_inside_many_nested_leases(db):
    with ExitStack() as stack:
        for number in range(350):
            stack.enter_context(db.lease(f"{number:0200}", ttl=300))
        with expect_no(OSError, "Argument list too long"):
            subprocess.run(["true"], check=True)


@open_bug("again-02")
def test_a_worker_may_start_a_service_unfenced(saves):
    expect(saves("unfenced_in_a_worker"), "its write was refused")


@open_bug("again-05")
def test_a_forked_pools_initializer_is_fenced(saves):
    expect(not saves("forked_initializer"), OVERWROTE)


@open_bug("again-06")
def test_a_program_of_a_forked_childs_thread_is_let_go_when_the_block_returns(saves):
    expect(saves("thread_of_a_forked_child"), "its write was refused")


@open_bug("again-07")
def test_a_process_that_a_blocks_thread_spawns_is_fenced(saves):
    expect(not saves("spawned_by_a_thread"), OVERWROTE)
