"""An async job blocks its loop through an outage, though only that loop can regain the leases that the outage costs."""

import os
import sys
import time

import pytest
from shell import PATIENCE_S, until
from test_cli_runners import define, outcomes, script

from bucketlog_lab.store import Fault

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="a runner has a renewer only on Linux")

TTL_S = 3
RUNNER = """
import asyncio, concurrent.futures, contextlib, os, pathlib, subprocess, sys, time
import bucketlog

how, (timeout_s, retries, ttl_s) = sys.argv[1], map(int, sys.argv[2:])
if how == "call with no renewer":
    sys.executable = "a program that embeds Python"

def write(db):
    if how == "command":
        if subprocess.run([sys.executable, "-m", "bucketlog", "add", "n", "1"]).returncode:
            raise bucketlog.LeaseLost
    elif how == "pool":
        with concurrent.futures.ThreadPoolExecutor() as pool:
            pool.submit(db.add, "n").result()
    elif how == "call under a blocking lease":
        with db.lease("own", ttl=ttl_s, wait=60):
            db.add("n")
    else:
        db.add("n")

def block():
    with bucketlog.open() as db:
        while not os.path.exists("end"):
            pathlib.Path("started").touch()
            time.sleep(0.05)
            if how != "sleep" and os.path.exists("write"):
                write(db)
                with open("writes", "a") as writes:
                    writes.write("x")

async def main():
    async with bucketlog.aio.open() as db:
        async def blocker(job):
            async with db.lease("own", ttl=ttl_s) if how == "call under a lease" else contextlib.nullcontext():
                try:
                    block()
                except bucketlog.LeaseLost:
                    pathlib.Path("refused").touch()

        async def neighbour(job):
            async with db.lease("x", ttl=ttl_s):
                await db.jobs.submit("blocker", "blocker")
                while not os.path.exists("end"):
                    await asyncio.sleep(0.05)

        timed = bucketlog.JobDefinition(function=blocker, timeout=timeout_s or None, retries=retries)
        await db.work({"blocker": timed, "neighbour": neighbour}, ttl=ttl_s, concurrency=2)

asyncio.run(main())
"""


def start_blocked(cli, teammate, store, how, timeout_s=0, retries=0):
    teammate.jobs.submit("neighbour", "neighbour")
    command = [sys.executable, "-c", RUNNER, how, str(timeout_s), str(retries), str(TTL_S)]
    cli.start(command=command, env=os.environ | store.environ("runner"))
    until((cli.folder / "started").exists)


def outlast_the_leases(cli, store):
    """The job begins to write during the outage."""
    store.set_faults([Fault("outage")])
    (cli.folder / "write").touch()
    time.sleep(TTL_S + 1)
    store.clear_faults()


def writes(cli):
    return len((cli.folder / "writes").read_text()) if (cli.folder / "writes").exists() else 0


def test_an_outage_costs_no_job_beside_one_that_blocks_the_loop_for_ten_ttls(cli, teammate, store):
    start_blocked(cli, teammate, store, "sleep")
    outlast_the_leases(cli, store)
    define(cli, neighbour=script("true"))
    cli.start("work")
    assert outcomes(teammate.jobs.wait("neighbour", 13 * TTL_S)) == ["running"]


def test_of_several_jobs_the_one_that_blocks_the_loop_is_timed_out_after_an_outage(cli, teammate, store):
    start_blocked(cli, teammate, store, "sleep", timeout_s=8)
    outlast_the_leases(cli, store)
    assert outcomes(teammate.jobs.wait("blocker", 60)) == ["timeout"]


@pytest.mark.parametrize("how", ["call", "call under a lease", "call under a blocking lease", "pool", "command"])
def test_an_async_jobs_blocking_writes_go_on_after_an_outage(cli, teammate, store, how):
    start_blocked(cli, teammate, store, how, timeout_s=600, retries=1)
    outlast_the_leases(cli, store)
    until(lambda: writes(cli) >= 3)
    (cli.folder / "end").touch()
    assert [outcomes(teammate.jobs.wait(id, PATIENCE_S)) for id in ("blocker", "neighbour")] == [["done"]] * 2
    assert teammate.get("n").value == writes(cli) and not (cli.folder / "refused").exists()
    assert teammate.leases() == []


@pytest.mark.parametrize("how", ["call", "command"])
@pytest.mark.parametrize("ending", ["takeover", "cancel"])
def test_its_blocking_write_is_refused_if_the_job_has_ended_meanwhile(cli, teammate, store, how, ending):
    start_blocked(cli, teammate, store, how)
    store.set_faults([Fault("outage", client="runner")])
    if ending == "takeover":
        define(cli, blocker=script("true"))
        cli.start("work")
        assert outcomes(teammate.jobs.wait("blocker", PATIENCE_S)) == ["lost", "done"]
    else:
        teammate.jobs.cancel("blocker")
        time.sleep(TTL_S + 1)
    (cli.folder / "write").touch()
    store.clear_faults()
    until((cli.folder / "refused").exists)
    assert not teammate.get("n").exists


def test_with_no_renewer_it_is_refused_rather_than_wait_for_its_own_loop(cli, teammate, store):
    start_blocked(cli, teammate, store, "call with no renewer")
    outlast_the_leases(cli, store)
    until((cli.folder / "refused").exists)
    assert (teammate.get("n").value or 0) == writes(cli)
