"""Open bugs in which a program crashes, or gets an error that is not bucketlog's or not true."""

import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest
from open_bugs import expect, open_bug
from support.short_of_memory import PROGRAM as SHORT_OF_MEMORY

import bucketlog

INTERRUPTED_WITHIN = """
import asyncio
from bucketlog import aio
from bucketlog.stored_log import anchor

def interrupt(*_, decode=anchor.decode_anchor):
    anchor.decode_anchor = decode
    raise KeyboardInterrupt

async def opened():
    return await aio.open(follow=False, timeout=5)

run = asyncio.new_event_loop().run_until_complete
db = run(opened())
run(db.put("k", 0))
anchor.decode_anchor = interrupt
try:
    run(db.put("k", 1))
except KeyboardInterrupt:
    print("interrupted")
run(db.put("k", 2))
print("saved")
"""


@open_bug("apis-06")
@pytest.mark.skipif(sys.platform != "linux", reason="only there does the limit cover every allocation")
def test_the_ledgers_encoder_says_that_it_has_run_out_of_memory():
    program = "from bucketlog.jobs.ledger.ledger import encode" + SHORT_OF_MEMORY % "encode"
    status = subprocess.call([sys.executable, "-c", program])
    expect(status != -signal.SIGSEGV, "it died of SIGSEGV")
    assert status == 0


@open_bug("loops-09")
def test_the_write_after_a_ctrl_c_inside_the_databases_own_task_is_saved(cli):
    said, errors = cli.start(command=[sys.executable, "-c", INTERRUPTED_WITHIN]).communicate()
    assert said.startswith(b"interrupted"), errors
    expect(b"KeyboardInterrupt" not in errors, "one Ctrl-C also ended the next write")
    assert b"saved" in said, errors


@open_bug("alarm-01")
def test_a_signal_handlers_timeout_error_is_not_lost_as_a_scan_looks_for_indexes(cli, monkeypatch):
    def as_a_handler_may(path, *arguments, stat=os.stat, **options):
        if str(path).endswith("bucketlog.toml"):
            struck.append(path)
            raise TimeoutError
        return stat(path, *arguments, **options)

    struck, is_lost = [], False
    with bucketlog.open(cli.folder, follow=False) as db, db.view() as view, monkeypatch.context() as patch:
        patch.setattr(os, "stat", as_a_handler_may)
        with suppress(TimeoutError):
            is_lost = list(view.scan(where=[("n", "==", 1)])) == []
    assert struck
    expect(not is_lost, "the scan went on")
