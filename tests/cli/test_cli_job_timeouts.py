"""A job's commands, as real processes, through outages and pauses that outlast their timeouts."""

import os
import signal
import time

import pytest
from cli.runners import TIMEOUT_S, family_of, needs_proc, outcomes, start_gated
from support.shell import PATIENCE_S, until

from bucketlog_lab.store import Fault


@pytest.mark.parametrize(("words", "ttl"), [("put a 1", 60), ("sync", 60), ("gc", 8)])
def test_a_command_sits_out_an_outage_whether_or_not_it_is_frozen(cli, teammate, store, words, ttl):
    runner = start_gated(cli, teammate, words, ttl)
    store.set_faults([Fault("outage")])
    (cli.folder / "go").touch()
    time.sleep(TIMEOUT_S + 4)
    store.clear_faults()
    runner.communicate(timeout=PATIENCE_S)
    assert outcomes(teammate.jobs.show("one")) == ["done"]


@needs_proc
def test_a_command_does_not_count_a_pause_of_its_whole_service(cli, teammate):
    runner = start_gated(cli, teammate, "lock --wait 6 deploy -- true", 60)
    with teammate.lease("deploy"):
        (cli.folder / "go").touch()
        until((cli.folder / ".bucketlog/leases/observations").exists)
        for pid in (family := family_of(runner.pid)):
            os.kill(pid, signal.SIGSTOP)
        time.sleep(8)
        for pid in family:
            os.kill(pid, signal.SIGCONT)
        time.sleep(0.5)
    runner.communicate(timeout=PATIENCE_S)
    assert outcomes(teammate.jobs.show("one")) == ["done"]


def test_a_command_that_alone_cannot_reach_the_bucket_gives_up(cli, teammate, store, url):
    unused_by_the_runner = f"{teammate.position.lineage}/attachments/"
    runner = start_gated(cli, teammate, f"put a '\"{'x' * 70_000}\"'", 60)
    store.set_faults([Fault("outage", prefix=f"{url}/lineages/{unused_by_the_runner}")])
    (cli.folder / "go").touch()
    runner.communicate(timeout=PATIENCE_S)
    assert outcomes(teammate.jobs.show("one")) == ["failed"]
