"""What a short command has no time for is done by a process that outlives it."""

import os
import re
import signal
import sys
from random import Random

import pytest
from support.shell import PATIENCE_S, until
from support.waiting import readable

import bucketlog
from bucketlog.api.database import checkout_of
from bucketlog.cli.background_upkeep import start_background_upkeep
from bucketlog_lab.store import Fault


@pytest.fixture
def overdue(shells, store, url):
    """A shell in a checkout whose store has no snapshot of 9 MB of log. Each part takes longer than a command may."""
    store.set_clock_offset(-1000)  # a younger store would need 50 MB
    bucketlog.init(url, (shell := shells("mine")).folder)
    store.set_clock_offset(0)
    with bucketlog.open(shell.folder, follow=False) as db:
        for n in range(18):
            saved = db.put("large", Random(n).randbytes(500_000).hex())
    store.add_fault(Fault("latency", "PUT", f"{url}/lineages/{saved.lineage}/parts/", seconds=6))
    return shell


@pytest.mark.skipif(sys.platform != "linux", reason="it waits for a process that is not its child")
def test_short_commands_alone_get_a_snapshot_made_on_a_slow_link(overdue):
    [pid] = re.findall(r"process (\d+) goes on with it in the background", overdue("put", "k", "1").err)
    with open(os.pidfd_open(int(pid))) as process:
        assert "overdue" not in overdue("put", "k", "2").err
        assert readable([process], PATIENCE_S)
    assert overdue.json("status")["bucket"]["snapshot_commit"] > 18


@pytest.mark.skipif(sys.platform != "linux", reason="it waits for a process that is not its child")
def test_a_machine_has_one_process_and_that_ends_with_its_checkout(overdue, shells, store, url):
    lineage = bucketlog.join(url, (other := shells("other")).folder).lineage
    store.set_faults([Fault("hold", "PUT", f"{url}/lineages/{lineage}/parts/")])
    [pid] = map(int, re.findall(r"process (\d+) goes on", overdue("put", "k", "1").err))
    with open(os.pidfd_open(pid)) as process, bucketlog.open(other.folder, 0, follow=False) as db:
        until(lambda: pid in [lease.pid for lease in db.leases()])
        try:
            signal.pidfd_send_signal(process.fileno(), signal.SIGSTOP)  # so it lasts, however slow this test is
            assert not start_background_upkeep(checkout_of(db._inner))
            overdue.folder.rename(overdue.folder.with_name("thrown-away"))
        finally:
            signal.pidfd_send_signal(process.fileno(), signal.SIGCONT)
        assert readable([process], PATIENCE_S)


def test_a_command_under_a_lease_leaves_no_process(overdue):
    with bucketlog.open(overdue.folder, follow=False) as db, db.lease("deploy"):
        assert "run `bucketlog snapshot`" in overdue("put", "k", "1").err
