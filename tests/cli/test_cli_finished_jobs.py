"""A finished job waits for its runner, with real processes and a renewer that passes the mark on."""

import os
import sys
import time

import pytest
from cli.runners import define, outcomes, script
from support.shell import PATIENCE_S, until

import bucketlog
from bucketlog_lab.store import Fault

TTL = 3
LARGE_RESULT = "import json, os; print(json.dumps({'put': {'large': os.urandom(100_000).hex()}, 'add': {'total': 1}}))"


def marked_version(store, url):
    """The bytes of the heartbeat that says that a job has finished."""
    return next((body for body in map(store.read, store.list(f"{url}/leases/")) if body and b"finished" in body), None)


@pytest.mark.parametrize("dies", [False, True])
def test_a_runner_is_cut_off_while_it_saves_a_large_result(cli, shells, teammate, store, url, dies):
    heir = shells("heir")
    bucketlog.join(url, heir.folder)
    define(heir, task=script("true"), busy=script("true"))
    finishing = f'until [ -e open ]; do sleep 0.05; done; {sys.executable} -c "{LARGE_RESULT}" > "$BUCKETLOG_RESULT"'
    define(cli, task=script(f"touch task; {finishing}"), busy=script("touch busy; sleep 300"))
    teammate.commit(submit=[{"name": name, "id": name} for name in ("task", "busy")])
    runner = cli.start("work", "-j", "2", "--ttl", str(TTL), env=os.environ | store.environ("holder"))
    until(lambda: (cli.folder / "task").exists() and (cli.folder / "busy").exists())
    store.set_faults([Fault("internal", "PUT", f"{url}/lineages/", client="holder")])
    (cli.folder / "open").touch()
    until(lambda: marked_version(store, url))
    first = marked_version(store, url)
    until(lambda: marked_version(store, url) not in (None, first))
    store.set_faults([Fault("outage", client="holder")])
    cut_off_at = time.monotonic()
    heir.start("work", "--ttl", str(TTL))
    assert outcomes(teammate.jobs.wait("busy", PATIENCE_S)) == ["lost", "done"]
    if dies:
        runner.kill()
        assert outcomes(teammate.jobs.wait("task", 12 * TTL + PATIENCE_S)) == ["lost", "done"]
        assert time.monotonic() - cut_off_at > 10 * TTL
    else:
        store.clear_faults()
        assert outcomes(teammate.jobs.wait("task", PATIENCE_S)) == ["done"]
        assert teammate.get("total").value == 1
