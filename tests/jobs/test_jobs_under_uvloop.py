"""uvloop makes a descriptor that it watches non-blocking."""

import subprocess
import sys

import bucketlog

WORK = """
import uvloop
from bucketlog import aio
async def main():
    async with aio.open() as db:
        await db.jobs.submit("j")
        print((await db.work(max_jobs=1)).done)
uvloop.run(main())
"""
# It goes on once the runner has echoed a line, and so has come to an empty pipe.
SCRIPT = "for n in 1 2 3 4 5; do echo line-$n; until grep -q line-$n echoed; do sleep 0.05; done; done"


def test_a_job_that_prints_now_and_then_runs_to_its_end(url, tmp_path):
    bucketlog.init(url, tmp_path)
    (tmp_path / "bucketlog.toml").write_text(f'[jobs.j]\ncommand = ["sh", "-c", "{SCRIPT}"]\ntimeout = 60\n')
    with open(tmp_path / "echoed", "wb") as echoed:
        assert subprocess.check_output([sys.executable, "-c", WORK], cwd=tmp_path, stderr=echoed) == b"1\n"
