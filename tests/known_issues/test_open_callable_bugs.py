"""Open bugs of jobs whose Python code blocks its runner, or works as it is imported."""

import sys

import pytest
from cli.shell import until
from open_bugs import comes_true, expect, open_bug

import bucketlog

RUNNER = """
import asyncio, ctypes, pathlib, sys, time
import bucketlog

def keeps_the_gil(job):
    pathlib.Path("started").touch()
    while True:
        ctypes.PyDLL(None).sleep(job.args)  # as a long sort or regular expression does

async def blocks_the_loop(job):
    pathlib.Path("started").touch()
    time.sleep(job.args)

async def main():
    async with bucketlog.aio.open() as db:
        async def neighbour(job):
            await db.jobs.submit("job", id="x", args=300)
            await asyncio.sleep(300)

        job = bucketlog.JobDefinition(function=globals()[sys.argv[1]], timeout=int(sys.argv[2]))
        await db.work({"job": job, "neighbour": neighbour}, ttl=int(sys.argv[3]), concurrency=2)

asyncio.run(main())
"""


@pytest.fixture
def db(cli):
    with bucketlog.open(cli.folder) as db:
        yield db


def start_runners(cli, function, timeout_s, ttl_s=3):
    cli.start(command=[sys.executable, "-c", RUNNER, function, str(timeout_s), str(ttl_s)])
    until((cli.folder / "started").exists)
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\ncommand = ["touch", "again"]\n')
    cli.start("work")


def expect_one_start(cli):
    expect(not comes_true(90, (cli.folder / "again").exists), "the job started again beside its first run")


@open_bug("job-10", always_shows=False)
def test_a_call_that_keeps_the_gil_beside_another_callable_costs_no_lease(cli, db):
    db.jobs.submit("neighbour")
    start_runners(cli, "keeps_the_gil", timeout_s=3600)
    expect_one_start(cli)


@open_bug("standin-01", always_shows=False)
def test_a_series_of_calls_that_keep_the_gil_costs_no_lease(cli, db):
    db.jobs.submit("job", args=2)
    start_runners(cli, "keeps_the_gil", timeout_s=3600, ttl_s=30)
    expect_one_start(cli)


@open_bug("standin-03", always_shows=False)
def test_a_job_that_keeps_the_gil_past_its_timeout_is_not_started_beside_itself(cli, db):
    db.jobs.submit("job", args=300)
    start_runners(cli, "keeps_the_gil", timeout_s=2)
    expect_one_start(cli)


@open_bug("hang-17", always_shows=False)
def test_an_async_job_that_blocks_its_loop_beside_another_callable_times_out(cli, db):
    db.jobs.submit("neighbour")
    start_runners(cli, "blocks_the_loop", timeout_s=1)
    expect(comes_true(20, lambda: db.jobs.show("x").has_ended), "20 s into a timeout of 1 s, it is still running")


@open_bug("job-11", always_shows=False)
def test_a_module_that_acts_and_then_fails_at_an_import_has_had_its_start(cli):
    (cli.folder / "mailer.py").write_text("open('sent', 'a').write('mail\\n')\nimport nowhere\n")
    (cli.folder / "bucketlog.toml").write_text('[jobs.job]\nfunction = "mailer:main"\nattempts = 1\n')
    cli("job", "submit", "job")
    for _ in range(2):
        cli.start("work", "--until-idle").communicate(timeout=120)
    runs = len((cli.folder / "sent").read_text().split())
    expect(runs == 1, f"at attempts = 1 the module ran {runs} times")
