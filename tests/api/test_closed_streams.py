"""A program whose standard streams are closed never has one of the library's files take their place."""

import subprocess
import sys

import pytest

import bucketlog

BLOCKING = """
import os, bucketlog
with bucketlog.open() as db:
    db.work({"j": bucketlog.JobDefinition(command=["seq", "200000"])}, until_idle=True)
    db.put("streams", [os.path.samestat(os.fstat(number), os.stat(os.devnull)) for number in range(3)])
"""
# Its own event loop has taken the numbers before bucketlog is asked for anything.
ASYNC = """
import asyncio, socket
ours, theirs = socket.socketpair()
taken = theirs.dup()

async def main():
    import bucketlog
    async with bucketlog.aio.open() as db:
        await db.work({"j": bucketlog.JobDefinition(command=["echo", "output"])}, until_idle=True)
        theirs.shutdown(socket.SHUT_WR)
        await db.put("streams", [taken.fileno(), ours.recv(100).decode()])

asyncio.run(main())
"""


@pytest.mark.parametrize(("program", "streams"), [(BLOCKING, [True] * 3), (ASYNC, [2, ""])], ids=["blocking", "async"])
def test_a_runner_with_closed_streams_prints_into_no_other_file(url, tmp_path, program, streams):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, max_staleness=0) as db:
        db.jobs.submit("j", "one")
        closing = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", sys.executable, "-c", program]
        subprocess.run(closing, cwd=tmp_path, check=True, timeout=60)
        assert (db.jobs.show("one").state, db.get("streams").value) == ("done", streams)
