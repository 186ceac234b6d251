"""Open bugs in which a program crashes, or gets an error that is not bucketlog's or not true."""

import asyncio
import os
import signal
import subprocess
import sys

import pytest
from open_bugs import expect, expect_no, open_bug
from protocol.test_short_of_memory import PROGRAM as SHORT_OF_MEMORY

import bucketlog
from bucketlog import Unavailable, aio

INTERRUPTED_WITHIN = """
import asyncio
from bucketlog import aio
from bucketlog.stored_log import anchor

def interrupt(*_, decode=anchor._decode):
    anchor._decode = decode
    raise KeyboardInterrupt

async def opened():
    return await aio.open(follow=False, timeout=5)

run = asyncio.new_event_loop().run_until_complete
db = run(opened())
run(db.put("k", 0))
anchor._decode = interrupt
try:
    run(db.put("k", 1))
except KeyboardInterrupt:
    print("interrupted")
run(db.put("k", 2))
print("saved")
"""
WITH_NO_DESCRIPTOR = """
import contextlib, os, resource, bucketlog

db = bucketlog.open(timeout=3)
db.put("k", 1)
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
with contextlib.suppress(OSError):
    while True:
        os.open(os.devnull, os.O_RDONLY)
try:
    with contextlib.suppress(bucketlog.Error):
        db.jobs.submit("job")
    print("sound")
except OSError:
    print("raw")
"""


@open_bug("hang-46")
def test_a_call_with_no_free_descriptor_works_or_raises_an_error_of_bucketlogs(cli):
    said, errors = cli.start(command=[sys.executable, "-c", WITH_NO_DESCRIPTOR]).communicate()
    assert said, errors
    expect(said == b"sound\n", "it raised OSError")


@open_bug("apis-06")
@pytest.mark.skipif(sys.platform != "linux", reason="only there does the limit cover every allocation")
def test_the_ledgers_encoder_says_that_it_has_run_out_of_memory():
    program = "from bucketlog.jobs.ledger.ledger import encode" + SHORT_OF_MEMORY % "encode"
    status = subprocess.call([sys.executable, "-c", program])
    expect(status != -signal.SIGSEGV, "it died of SIGSEGV")
    assert status == 0


@open_bug("apis-07")
@pytest.mark.skipif(sys.version_info[:3] != (3, 13, 0), reason="seen only on that Python")
def test_a_loop_that_starts_tasks_eagerly_can_connect(url, tmp_path):
    async def init():
        asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
        await aio.init(url, tmp_path, timeout=5)

    with expect_no(Unavailable, "AssertionError"):
        asyncio.run(init())


@open_bug("loops-09")
def test_the_write_after_a_ctrl_c_inside_the_databases_own_task_is_saved(cli):
    said, errors = cli.start(command=[sys.executable, "-c", INTERRUPTED_WITHIN]).communicate()
    assert said.startswith(b"interrupted"), errors
    expect(b"KeyboardInterrupt" not in errors, "one Ctrl-C also ended the next write")
    assert b"saved" in said, errors


@open_bug("alarm-01")
def test_a_signal_handlers_timeout_error_comes_out_of_a_read_unchanged(cli, url, tmp_path, monkeypatch):
    def as_a_handler_may(*_):
        raise TimeoutError

    with bucketlog.open(cli.folder, follow=False) as db:
        db.put("k", 1)
        db.snapshot(full=True)
    bucketlog.join(url, tmp_path / "b")
    with bucketlog.open(tmp_path / "b", follow=False) as db, db.view() as view, monkeypatch.context() as patch:
        patch.setattr(os, "pread", as_a_handler_may)
        with pytest.raises(TimeoutError), expect_no(bucketlog.DiskError):
            view.get("k")
