"""Open bugs in how a lease's block fences the work that it hands on, and in interrupted writes."""

import asyncio
import sys
from pathlib import Path

import pytest
from open_bugs import expect, open_bug

import bucketlog
from bucketlog_lab.simulation import virtual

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


@open_bug("fences-06")
@virtual
async def test_a_cancel_that_comes_as_a_tasks_write_ends_names_the_write(world):
    db, caller = (await world.start("a")).db, asyncio.current_task()
    adding = asyncio.create_task(db.add("n"))
    adding.add_done_callback(lambda _: caller.cancel())
    with pytest.raises(asyncio.CancelledError) as raised:
        await adding
    assert adding.result() == 1
    expect(bucketlog.write_ids(raised.value), "write_ids says that nothing was written")
