"""Outages, divergence, interruptions and closed pipes."""

import json
import os
import re
import signal
import subprocess

import pytest
from support.shell import COMMAND, PATIENCE_S, until

import bucketlog
from bucketlog_lab.store import Fault

BRIEFLY = "--timeout", "0.5"


def test_an_outage_is_never_an_answer(cli, store):
    cli("put", "a", "1")
    store.set_faults([Fault("slow_down")])
    for words in ["get", "a"], ["get", "absent"], ["scan"], ["export"], ["put", "b", "1"], ["leases"], ["job", "list"]:
        assert cli(*BRIEFLY, *words, code=7).out == ""
    status = cli.json(*BRIEFLY, "status", code=7)
    assert (status["state"], status["commit"], status["bucket"]) == ("unreachable", 1, None)
    assert "UNREACHABLE" in cli(*BRIEFLY, "top", code=7).out
    assert "SlowDown" in cli(*BRIEFLY, "sync", "--verbose", code=7).err.splitlines()[0]


def test_top_does_not_take_unreadable_leases_for_none(cli, teammate, store):
    with teammate.lease("deploy"):
        cli("sync")
        store.set_faults([Fault("slow_down")])
        assert "Leases: 1" in cli(*BRIEFLY, "top", code=7).out
        store.clear_faults()


def test_offline_reads_make_no_request_and_say_so(cli, teammate, store):
    cli("put", "a", "1")
    teammate.put("a", 2)
    teammate.close()  # or its write's spare could be counted
    store.reset_stats()
    read = cli("get", "a", "--offline")
    assert read.out == "1\n" and "offline" in read.err
    assert cli.json("status", "--offline")["state"] == "offline"
    assert store.stats().requests() == 0
    assert cli("get", "a").out == "2\n"
    assert store.stats().requests() == 1


@pytest.fixture
def diverged(cli, store, url):
    cli("put", "a", "1")
    earlier = store.read(f"{url}/head")
    cli("put", "b", "2")
    store.write(f"{url}/head", earlier)
    return cli


def test_a_diverged_checkout_can_be_exported_and_set_aside(diverged, url):
    diverged("get", "a", code=10)
    diverged("follow", code=10)
    assert diverged.json("status", code=10)["state"] == "diverged"
    assert not diverged.json("doctor", code=1)["ok"]
    assert "export --offline" in diverged("get", "b", "--offline", code=10).err
    assert diverged("scan", "--keys", "--offline", code=10).out == ""
    assert diverged.json("status", "--offline")["commit"] == 2
    assert diverged.json("top", code=10)["status"]["state"] == "diverged"
    assert diverged("export", "--offline").out == '{"key":"a","value":1}\n{"key":"b","value":2}\n'
    diverged("join", url, code=10)
    assert ".bucketlog.aside-1" in diverged("join", url, "--set-aside").err
    assert diverged("scan", "--keys").out == "a\n"


@pytest.mark.parametrize("agreed_by", ["the option", "the prompt"])
def test_recover_discards_writes_since_a_rollback_only_by_agreement(diverged, url, tmp_path_factory, agreed_by, store):
    for spare in store.list(f"{url}/lineages/"):  # or it would stop the next write
        if "/segments/" in spare:
            store.delete(spare)
    bucketlog.join(url, other := tmp_path_factory.mktemp("other"))
    with bucketlog.open(other, follow=False) as db:
        db.put("since", 3)
    assert "--discard" in diverged("recover", "--yes", code=10).err
    if agreed_by == "the option":
        diverged("recover", "--yes", "--discard")
    else:
        terminal = diverged.on_terminal("recover")
        terminal.expect("DISCARDED")
        terminal.type("y\n")
        assert terminal.finish() == 0
    assert diverged("scan", "--keys").out == "a\nb\n"


def test_recover_asks_first(diverged, store, url):
    head = store.read(f"{url}/head")
    assert "--yes" in diverged("recover", code=2).err
    assert diverged.json("recover", "--dry-run")["from_commit"] == 2
    assert store.read(f"{url}/head") == head
    assert "are missing" in diverged("recover", "--yes").err
    assert diverged("scan", "--keys").out == "a\nb\n"
    diverged("recover", "--yes", code=4)


def test_rewind_asks_first(cli, teammate):
    teammate.put("a", 1)
    teammate.put("a", 2)
    assert "--yes" in cli("rewind", "--to", "1", stdin="y\n", code=2).err
    for answer, code, value in ("", 1, 2), ("y", 0, 1):
        terminal = cli.on_terminal("rewind", "--to", "1")
        terminal.expect("[y/N]")
        terminal.type(f"{answer}\n")
        assert (terminal.finish(), teammate.get("a").value) == (code, value)
    assert cli.json("watch", "--from", "3", "--to", "3")["event"] == "lineage"


def test_upkeep_commands(cli, teammate):
    teammate.put("a", 1)
    made = cli.json("snapshot")
    assert cli.json("status")["bucket"]["snapshot_commit"] == made["commit"]
    assert cli.json("gc", "--dry-run", "--keep-history", "7d")["dry_run"]
    assert not cli.json("verify")["repaired"]
    assert cli.json("verify", "--bucket")["objects"] > 0
    assert cli.json("doctor")["ok"]


def test_an_unknown_outcome_can_be_settled(cli, store, url):
    store.set_faults([Fault("hold_reply", method="PUT", prefix=f"{url}/head")])
    writer = cli.start("put", "a", "1", "--json", "--timeout", "5")
    store.wait_until_held()
    store.add_fault(Fault("outage"))
    error = json.loads(writer.communicate()[1])
    assert (writer.returncode, error["error"]) == (8, "OutcomeUnknown")
    store.clear_faults()
    assert cli.json("outcome", error["id"])["commit"] == 1


def test_a_put_that_ended_unknown_cannot_land_after_a_delete_that_found_nothing(cli, teammate, store, url):
    store.set_faults([Fault("hold", method="PUT", prefix=f"{url}/head", count=1)])
    writer = cli.start("put", "a", "1", "--json")
    store.wait_until_held()
    writer.send_signal(signal.SIGTERM)
    [id] = json.loads(writer.communicate()[1])["ids"]
    assert "nothing was deleted" in cli("del", "--prefix", "a").out
    store.clear_faults()
    assert not teammate.outcome(id).saved and not teammate.get("a").exists


@pytest.mark.parametrize(("fault", "code", "number"), [("hold_reply", 0, signal.SIGINT), ("hold", 3, signal.SIGTERM)])
def test_an_interrupted_write_names_its_id(cli, teammate, store, url, fault, code, number):
    store.set_faults([Fault(fault, method="PUT", prefix=f"{url}/head", count=1)])
    writer = cli.start("put", "a", "1")
    store.wait_until_held()
    writer.send_signal(number)
    [id] = re.findall(r"bucketlog outcome (\w+)", writer.communicate()[1].decode())
    assert writer.returncode == 128 + number
    assert cli.json("outcome", id, code=code)["saved"] == (code == 0)
    store.release()
    assert teammate.get("a").exists == (code == 0)


@pytest.mark.parametrize("words", [["txn"], ["import", "-"]])
def test_ctrl_c_ends_a_wait_for_input(cli, words):
    terminal = cli.on_terminal(*words)
    terminal.expect("Ctrl-D")
    terminal.process.send_signal(signal.SIGINT)
    assert terminal.finish() == 130 and b"Traceback" not in terminal.seen


@pytest.mark.parametrize("command", ["scan", "export"])
def test_a_slow_or_vanished_reader(cli, teammate, command):
    teammate.commit(put={f"key/{n}": "x" * 100 for n in range(5000)})
    left, stalled = cli.start(command), cli.start(command)
    assert left.stdout.read(10) and stalled.stdout.read(10)
    left.stdout.close()
    stalled.send_signal(signal.SIGINT)
    assert (left.wait(PATIENCE_S), left.stderr.read()) == (141, b"")
    assert stalled.wait(PATIENCE_S) == 130


@pytest.mark.skipif(not os.path.exists("/dev/full"), reason="needs /dev/full")
def test_a_full_disk_fails_a_read_but_not_a_saved_write(cli):
    with open("/dev/full", "wb") as full:
        put = cli.start("put", "a", "1", stdout=full)
        assert put.wait(PATIENCE_S) == 0 and b"Saved as commit 1" in put.stderr.read()
        export = cli.start("export", stdout=full)
        assert export.wait(PATIENCE_S) == 1 and b"No space" in export.stderr.read()


def test_closed_streams_harm_nothing(cli):
    subprocess.run(["sh", "-c", '"$@" put a 1 <&- >&- 2>&-', "sh", *COMMAND], cwd=cli.folder, check=True)
    assert not cli.json("verify")["repaired"]


def test_sync_waits_for_a_teammates_commit(cli, teammate, store):
    assert "did not arrive" in cli("sync", "--to", "1", "--timeout", "2", code=7).err
    store.reset_stats()
    waiter = cli.start("sync", "--to", "1", "--json")
    until(lambda: store.stats().requests())
    teammate.put("a", 1)
    assert json.loads(waiter.communicate()[0])["commit"] == 1


def test_progress_is_for_terminals_only(cli, teammate, shells, url, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_CACHE", "off")
    teammate.commit(put={f"key/{n}": os.urandom(50).hex() for n in range(400)})
    teammate.snapshot()
    assert shells("piped")("join", url, "--limit-download", "10M").err == ""
    terminal = shells("watched").on_terminal("join", url)
    assert terminal.finish() == 0 and b"Restoring" in terminal.seen


def test_a_wrong_setting_is_named_long_before_the_timeout(nowhere, store):
    terminal = nowhere.on_terminal("init", "s3://no-such-bucket/demo", "--timeout", "1h")
    terminal.expect("NoSuchBucket")
    terminal.process.send_signal(signal.SIGINT)
    assert terminal.finish() == 130


def test_init_creates_no_store_where_it_cannot_make_a_checkout(nowhere, store, url):
    (nowhere.folder / "file").touch()
    nowhere("-C", "file/below", "init", url, code=2)
    assert store.list(url) == []
