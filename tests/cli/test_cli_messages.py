"""A message names the cause, and the way on."""

import os
import resource
import subprocess
import sys

import pytest
from support.shell import COMMAND, PATIENCE_S

from bucketlog_lab.store import Fault


@pytest.mark.parametrize("words", [["get", "a"], ["scan"], ["export"]])
def test_a_read_that_cannot_reach_the_bucket_offers_the_local_copy(cli, store, words):
    store.set_faults([Fault("slow_down")])
    assert "--offline" in cli.error("--timeout", "0.5", *words, code=7)["message"]


def test_the_offer_comes_during_the_wait(cli, store):
    store.set_faults([Fault("slow_down")])
    waiting = cli.start("--timeout", "100", "get", "a")
    assert b"--offline" in waiting.stderr.readline()
    store.clear_faults()
    assert waiting.wait(PATIENCE_S) == 3


@pytest.mark.parametrize("words", [["get", "a", "--at", "0"], ["put", "a", "1"]])
def test_there_is_no_offer_where_the_local_copy_would_not_do(cli, store, words):
    store.set_faults([Fault("slow_down")])
    assert "--offline" not in cli("--timeout", "0.5", *words, code=7).err


def test_a_wait_that_runs_out_is_not_a_failed_job(cli):
    cli("job", "submit", "build", "--id", "one")
    error = cli.error("job", "wait", "one", "-w", "0.1", code=11)
    assert (error["error"], error["id"]) == ("TimedOut", "one") and "still pending" in error["message"]
    cli("job", "cancel", "one")
    cli("job", "wait", "one", "-w", "0.1", code=1)


def test_the_system_log_has_no_packed_keys(cli):
    cli("job", "submit", "build", "--id", "one")
    assert [change["key"] for change in cli.json("log", "--system")["system_changes"]] == ["jobs/id/one"]
    assert cli("log").out == ""


@pytest.mark.parametrize("flaw", ["NaN", "// one", "'text'"])
def test_bad_json_is_shown_by_its_line(cli, flaw):
    message = cli.error("txn", stdin=f'{{\n"put": {{"é":\n{flaw}\n}}}}', code=2)["message"]
    assert f"in line 3, at {flaw!r}" in message


def test_an_authors_name_has_a_limit(cli, nowhere, store, url):
    too_long = {"BUCKETLOG_AUTHOR": "é" * 257}
    assert "BUCKETLOG_AUTHOR" in cli("put", "a", "1", env=too_long, code=2).err
    nowhere("init", f"{url}-new", env=too_long, code=2)
    assert store.list(f"{url}-new/") == []
    cli("put", "a", "1", env={"BUCKETLOG_AUTHOR": "é" * 256})
    assert cli.json("log")["author"] == "é" * 256


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux enforces the cap")
def test_running_out_of_memory_is_no_bug(cli):
    value = b"[" + b"{}," * 1_000_000 + b"{}]"
    done = subprocess.run(
        [*COMMAND, "txn"],
        input=b'{"put": {%b}}' % b",".join(b'"%d": %b' % (key, value) for key in range(30)),
        cwd=cli.folder,
        env=os.environ | {"MALLOC_ARENA_MAX": "1"},
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30)),
        capture_output=True,
        timeout=PATIENCE_S,
    )
    assert (done.returncode, b"Traceback" in done.stderr) == (1, False)
    assert b"ran out of memory" in done.stderr
    assert cli("scan").out == ""
