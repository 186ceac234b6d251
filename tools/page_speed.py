"""Times each view of `bucketlog ui`, and `status`, on a large ledger that is written directly.

usage: python tools/page_speed.py [ENDED_JOBS [PENDING_JOBS]] [--on-demand]

Every job is of the last hour, which is the worst case for the plots. A commit lands before each request.
"""

import asyncio
import os
import random
import subprocess
import sys
import tempfile
import time
from itertools import count
from pathlib import Path
from statistics import median
from urllib.request import urlopen

import bucketlog
from bucketlog import Attempt, aio
from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import JobRecord
from bucketlog.protocol.proposals import Request
from bucketlog_lab.store import LocalStore

VIEWS = """health jobs jobs?window=7d jobs?state=failed jobs?state=pending jobs?name=test jobs?runner=runner-7
jobs?id=77/ job?id=late-0 pipelines pipeline?prefix=run-77/ records log?system=1 leases"""


async def fill(workspace, ended, pending):
    rng, began, total = random.Random(0), time.time() - 3000, ended + pending
    async with aio.open(workspace, follow=False) as db:
        for first in range(0, total, 5000):
            changes = {}
            for number in range(first, min(total, first + 5000)):
                name, at = rng.choice(["build", "test", "deploy", "report"]), round(began + number / total * 2900, 3)
                id = f"run-{number // 20}/{name}-{rng.randbytes(4).hex()}"
                job = JobRecord(name, at, submitted_by=f"user-{int(rng.paretovariate(1)) % 600}")
                if number < ended:
                    state, start = "failed" if rng.random() < 0.01 else "done", round(at + rng.random() * 30, 3)
                    attempt = Attempt(f"runner-{rng.randrange(1400)}/a", number, start, start + 60, state)
                    job = job.with_attempt(attempt).ended(state, start + 60)
                    changes |= dict.fromkeys([keys.waiting_key(job.lane, id), keys.running_key(id), keys.grant_key(id)])
                changes |= ledger.store(id, job)
            await checkout_of(db).commit(Request(ledger.writes_of(changes)))
        await db.snapshot()


def time_until_shown(address, commit):
    began = time.monotonic()
    while f"commit {commit}, confirmed" not in urlopen(address).read().decode():
        time.sleep(0.01)
    return time.monotonic() - began


def measure(folder, url, ended=1_000_000, pending=0):
    bucketlog.init(url, folder / "writer")
    asyncio.run(fill(folder / "writer", ended, pending))
    os.environ["XDG_CACHE_HOME"] = str(folder / "another machine")
    newest = bucketlog.join(url, folder / "viewer", on_demand="--on-demand" in sys.argv).commit
    command = [sys.executable, "-m", "bucketlog", "-C", folder / "viewer"]
    for _ in range(2):
        began = time.monotonic()
        subprocess.check_output([*command, "status"])
        print(f"{'the status command':28}{time.monotonic() - began:6.2f} s")
    with (
        subprocess.Popen([*command, "-q", "ui", "--port", "0"], stdout=subprocess.PIPE, text=True) as server,
        bucketlog.open(folder / "writer", follow=False) as db,
        bucketlog.open(folder / "viewer", follow=False) as viewer,
    ):
        try:
            base = server.stdout.readline().strip().removesuffix("health")
            print(f"{'records, as it reads jobs':28}{time_until_shown(base + 'records', newest):6.2f} s")
            print(f"{'the first view of jobs':28}{time_until_shown(base + 'health', newest):6.2f} s")
            numbers = count()
            for view in VIEWS.split():
                times = []
                for number in range(5):
                    db.jobs.submit("test", f"late-{next(numbers)}")
                    commit = db.put("k", number).commit
                    viewer.sync(commit)
                    times.append(time_until_shown(f"{base}{view}{'&' if '?' in view else '?'}n={number}", commit))
                print(f"{view:28}{median(times):6.2f} s, and {max(times):.2f} s at most")
            print(*(line for line in Path(f"/proc/{server.pid}/status").read_text().splitlines() if "VmHWM" in line))
        finally:
            server.terminate()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, LocalStore(Path(scratch, "store")) as store:
        os.environ |= store.environ("test") | {"XDG_CACHE_HOME": f"{scratch}/cache"}
        measure(Path(scratch), store.url("page"), *(int(word) for word in sys.argv[1:] if word.isdigit()))
