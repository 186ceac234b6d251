"""Finds a runner's renewer, and watches what it renews."""

import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from support.shell import PATIENCE_S, until

from bucketlog_lab.store import Fault

# Its commands end once `hog` has begun to read a named pipe, on the loop.
HUNG_AFTER_ITS_COMMANDS = """
import asyncio, ctypes, glob, os, sys
import bucketlog

async def hog(job):
    while len(glob.glob("started-*")) < 3:
        await asyncio.sleep(0.05)
    pipe, libc = os.open("gate", os.O_RDWR), getattr(ctypes, sys.argv[1])(None)
    libc.creat(b"hogging", 0o600)
    libc.read(pipe, ctypes.create_string_buffer(1), 1)

async def main():
    script = 'touch started-$$; until [ -e hogging ]; do sleep 0.05; done; '
    script += 'echo "$BUCKETLOG_JOB_ARGS" > "$BUCKETLOG_RESULT"'
    small = bucketlog.JobDefinition(command=["sh", "-c", script])
    async with bucketlog.aio.open() as db:
        print(await db.work({"hog": hog, "small": small}, ttl=4, concurrency=4, max_jobs=4))

os.environ["MY_TOKEN"] = "swordfish"
asyncio.run(main())
"""


def renewers(cli):
    def words(process):
        try:
            return (process / "cmdline").read_bytes() if (process / "cwd").samefile(cli.folder) else b""
        except OSError:
            return b""

    return [process for process in Path("/proc").glob("[0-9]*") if b"renewer.serving" in words(process)]


def lapse_leases(store, ttl_s, client=None):
    store.set_faults([Fault("outage", client=client)])
    time.sleep(ttl_s + 1)
    store.clear_faults()


def await_exit(runner, db):
    """For as long as it goes on committing, since a crowded core may take minutes to start dozens of jobs."""
    while True:
        commit = db.sync().commit
        with suppress(subprocess.TimeoutExpired):
            return runner.wait(PATIENCE_S)
        assert db.sync().commit > commit, "the runner has stopped making progress"


def await_renewals(store, url, count=5):
    """Of whichever heartbeat is quickest. Five take longer than the TTL."""
    seen = set()

    def has_seen_enough():
        time.sleep(0.2)  # each look costs the store two requests
        seen.update((key, store.read(key)) for key in store.list(f"{url}/leases/"))
        return max(Counter(key for key, _ in seen).values(), default=0) >= count

    until(has_seen_enough)


def grants(db):
    changes = (change for commit in db.log(system=True) for change in commit.system_changes)
    return Counter(it.key for it in changes if it.key.startswith(("leases/job/", "leases/lock/")) and not it.deleted)


def renewer_of(cli):
    until(lambda: len(renewers(cli)) == 1)
    return int(renewers(cli)[0].name)
