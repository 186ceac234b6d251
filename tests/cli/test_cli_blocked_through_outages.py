"""An async job blocks its loop through an outage, though only that loop can regain the leases that the outage costs."""

import os
import signal
import sys
import time

import pytest
from cli.renewers import await_renewals, renewer_of
from cli.runners import define, outcomes, script
from support.shell import PATIENCE_S, until

from bucketlog.protocol.names import round_of
from bucketlog_lab.store import Fault

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="a runner has a renewer only on Linux")

TTL_S = 3
RUNNER = """
import asyncio, concurrent.futures, contextlib, os, pathlib, subprocess, sys, time
import bucketlog

how, (timeout_s, retries, ttl_s) = sys.argv[1], map(int, sys.argv[2:])
if how == "call with no renewer":
    sys.executable = "a program that embeds Python"
if how == "call with a renewer that is cut off":
    from bucketlog.supervisor.renewer.shared_file import Place
    Place.of = lambda id, bucket, of=Place.of: of(id, bucket.at(bucket.url + "-elsewhere"))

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
BLOCKING_LATER = """
import asyncio, os, sys, time
import bucketlog

async def task(job):
    open(job.id, "w").close()
    while not os.path.exists("block"):
        await asyncio.sleep(0.05)
    while not os.path.exists("end"):
        time.sleep(0.05)

async def main():
    async with bucketlog.aio.open() as db:
        await db.work({"task": task}, ttl=float(sys.argv[1]), concurrency=4)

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


@pytest.mark.parametrize(
    "how",
    [
        "call",
        "call under a lease",
        "call under a blocking lease",
        "call with a renewer that is cut off",
        "pool",
        "command",
    ],
)
def test_an_async_jobs_blocking_writes_go_on_after_an_outage(cli, teammate, store, how):
    start_blocked(cli, teammate, store, how, timeout_s=600, retries=1)
    outlast_the_leases(cli, store)
    until(lambda: writes(cli) >= 3)
    (cli.folder / "end").touch()
    assert [outcomes(teammate.jobs.wait(id, PATIENCE_S)) for id in ("blocker", "neighbour")] == [["done"]] * 2
    assert teammate.get("n").value == writes(cli) and not (cli.folder / "refused").exists()
    assert teammate.leases() == []


def test_they_go_on_though_the_renewer_was_stopped_after_the_lapse(cli, teammate, store):
    start_blocked(cli, teammate, store, "call")
    store.set_faults([Fault("outage")])
    (cli.folder / "write").touch()
    time.sleep(TTL_S + 1)
    os.kill(renewer := renewer_of(cli), signal.SIGSTOP)
    try:
        before = writes(cli)
        store.clear_faults()
        until(lambda: writes(cli) >= before + 3)
    finally:
        os.kill(renewer, signal.SIGCONT)


def test_the_first_job_to_go_on_after_an_outage_may_block_the_loop_at_no_cost_to_the_others(cli, teammate, store, url):
    ids = "abcd"
    teammate.commit(submit=[{"name": "task", "id": id} for id in ids])
    runner = cli.start(command=[sys.executable, "-c", BLOCKING_LATER, str(2 * TTL_S)])
    until(lambda: all((cli.folder / id).exists() for id in ids))
    define(cli, task=script("true"))
    cli.start("work")
    store.set_faults([Fault("outage")])
    for _ in ids:
        assert any(b"is suspended" in line for line in runner.stderr)
    time.sleep(1)  # for the tick that drops the leases
    (cli.folder / "block").touch()
    store.clear_faults()
    await_renewals(store, url, 12)  # long enough for a takeover
    (cli.folder / "end").touch()
    assert [outcomes(teammate.jobs.wait(id, PATIENCE_S)) for id in ids] == [["done"]] * len(ids)


@pytest.mark.parametrize(
    ("how", "server"),
    [(how, server) for how in ("call", "command") for server in ("S3", "MinIO")]
    + [("call with a renewer that is cut off", "MinIO")],
)
@pytest.mark.parametrize("ending", ["takeover", "cancel"])
def test_its_blocking_write_is_refused_if_the_job_has_ended_meanwhile(cli, teammate, store, how, server, ending):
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
    store.set_faults([Fault("match_missing")] if server == "MinIO" else [])  # there a renewal undoes a deletion
    until((cli.folder / "refused").exists)
    assert not teammate.get("n").exists


@pytest.mark.parametrize(
    ("how", "status"), [("call", 404), ("command", 404), ("call with a renewer that is cut off", 404), ("call", 403)]
)
def test_it_is_refused_though_the_takeover_has_deleted_the_heartbeat_that_it_renewed(
    cli, teammate, store, url, how, status
):
    start_blocked(cli, teammate, store, how)
    await_renewals(store, url, 3)
    store.set_faults([Fault("outage", client="runner")])
    heartbeats = {key for key in store.list(f"{url}/leases/") if round_of(key.removeprefix(f"{url}/"))}
    assert heartbeats
    define(cli, blocker=script("true"))
    cli.start("work")
    assert outcomes(teammate.jobs.wait("blocker", PATIENCE_S)) == ["lost", "done"]
    until(lambda: heartbeats.isdisjoint(store.list(f"{url}/leases/")))
    (cli.folder / "write").touch()
    store.set_faults([Fault("denied_if_missing")] if status == 403 else [])
    until((cli.folder / "refused").exists)
    assert not teammate.get("n").exists


def test_with_no_renewer_it_is_refused_rather_than_wait_for_its_own_loop(cli, teammate, store):
    start_blocked(cli, teammate, store, "call with no renewer")
    outlast_the_leases(cli, store)
    until((cli.folder / "refused").exists)
    assert (teammate.get("n").value or 0) == writes(cli)
