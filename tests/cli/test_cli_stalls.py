"""Real processes, with their real limits, do not wait without end for a bucket or a disk."""

import errno
import time

import pytest
from support.shell import until

import bucketlog
from bucketlog import JobDefinition
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog.supervisor import deadline_relay
from bucketlog_lab.store import Fault


@pytest.mark.parametrize("words", ["job wait one -w 1", "lock x -w 1 -- true"])
def test_a_wait_keeps_to_its_limit_in_an_outage(cli, store, words):
    store.set_faults([Fault("outage")])
    waiting = cli.start("--timeout", "10", *words.split())
    until(lambda: store.fired() != [0])  # a busy machine may take seconds to start it
    began_at = time.monotonic()
    assert waiting.wait() == 7
    assert time.monotonic() - began_at < 6


def test_a_job_that_is_frozen_for_a_full_disk_gives_way_to_another_runner(cli, monkeypatch):
    def write_unless_full(path, content, write=deadline_relay.write_note):
        if (cli.folder / "started").exists() and not (cli.folder / "relieved").exists():
            if not refusals:
                cli.start("work")
            refusals.append(time.monotonic())
            if refusals[-1] < refusals[0] + 40 or has_let_go():
                raise OSError(errno.ENOSPC, "No space left on device")
            (cli.folder / "mended").touch()
        write(path, content)

    def has_let_go():
        return bool(stops) and stops[0] < refusals[0] + 35  # a TTL short of 40 s. The rest depends on the machine

    def note_stop(lease, reason, stop=HeldLease.stop):
        if refusals and lease.name.endswith("one"):
            stops.append(time.monotonic())
        stop(lease, reason)

    stops = []
    monkeypatch.setattr(HeldLease, "stop", note_stop)
    refusals, script = [], "touch started; until [ -e mended ]; do sleep 0.1; done"
    (cli.folder / "bucketlog.toml").write_text('[jobs.task]\ncommand = ["touch", "relieved"]\n')
    monkeypatch.setattr(deadline_relay, "write_note", write_unless_full)
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("task", "one")
        db.work({"task": JobDefinition(command=["sh", "-c", script], timeout=20)}, ttl=5, until_idle=True)
    assert (cli.folder / "relieved").exists()
