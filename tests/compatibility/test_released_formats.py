"""What a release stored, in the bucket or a checkout, must open whole in this one."""

import json
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
from write_fixture import describe

import bucketlog
from bucketlog.protocol.head import HeadBytes

FIXTURES = sorted(Path(__file__).parent.glob("format-*.tar.gz"))
in_format_1 = pytest.mark.parametrize("expected", FIXTURES[:1], indirect=True, ids=["format-1"])
in_later_formats = pytest.mark.parametrize("expected", FIXTURES[1:], indirect=True, ids=lambda path: path.name)


@pytest.fixture(params=FIXTURES, ids=lambda path: path.name)
def expected(request, store, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path, filter="data")
    expected = json.loads((tmp_path / "expected.json").read_text())
    for key in store.list(expected["url"] + "/"):
        store.delete(key)
    for path in (tmp_path / "bucket").rglob("*"):
        if path.is_file():
            store.write(f"{expected['url']}/{path.relative_to(tmp_path / 'bucket')}", path.read_bytes())
    return expected


@in_later_formats
def test_the_checkout_opens_offline_then_catches_up_and_is_made_live(expected, url, tmp_path):
    with bucketlog.open(tmp_path / "checkout", max_staleness=None, follow=False) as db:
        assert describe(db) == expected["checkout"]
        db.sync()
        assert describe(db) == expected["bucket"]
        assert not db.verify().repaired
        with pytest.raises(bucketlog.NotLive, match="is a copy"):  # it was made at another server
            db.commit(add={"count": 1})
    bucketlog.recover(tmp_path / "checkout", to=f"{url}-recovered", force=True, rehearsal=True)
    with bucketlog.open(tmp_path / "checkout", follow=False) as db:
        assert describe(db)["records"] == expected["bucket"]["records"]
        assert db.commit(add={"count": 1}).totals == {"count": 31}


@pytest.mark.parametrize(
    "expected", [Path(__file__).with_name("format-2-cef008b.tar.gz")], indirect=True, ids=["0.2.2"]
)
def test_a_recovery_takes_the_writes_that_only_spares_hold(expected, store, url, tmp_path):
    store.delete(expected["url"] + "/head")
    bucketlog.recover(tmp_path / "checkout", to=f"{url}-recovered", force=True, rehearsal=True)
    with bucketlog.open(tmp_path / "checkout", follow=False) as db:
        assert describe(db)["records"] == expected["bucket"]["records"] != expected["checkout"]["records"]


@in_format_1
def test_the_checkout_opens_offline_then_catches_up_upgrades_and_writes(expected, store, tmp_path):
    with bucketlog.open(tmp_path / "checkout", max_staleness=None, follow=False) as db:
        assert describe(db) == expected["checkout"]
        db.sync()
        assert describe(db) == expected["bucket"]
        assert not db.verify().repaired
        with pytest.raises(bucketlog.NeedsUpgrade, match="bucketlog upgrade"):
            db.commit(add={"count": 1})
        assert f"{expected['url']}/lineages/anchor" not in store.list(expected["url"] + "/")
        assert [holder.name for holder in db.upgrade(force=True).holders] == ["deploy"]
        assert db.commit(add={"count": 1}).commit == expected["bucket"]["position"]["commit"] + 2
        assert db.get("count").value == 31
    assert HeadBytes(store.read(expected["url"] + "/head")).whole().index.home.url == expected["url"]


@in_format_1
def test_the_command_says_whom_it_waits_for_and_upgrades_once(expected, tmp_path):
    def run(*words, code=0):
        command = [sys.executable, "-m", "bucketlog", "-C", tmp_path / "checkout", *words]
        done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
        assert done.returncode == code, done.stderr
        return done.stdout + done.stderr

    assert "Run `bucketlog upgrade`" in run("put", "k", "1", code=13)
    assert "lock 'deploy', held by fixture" in run("upgrade", "--dry-run")
    assert "pass --yes" in run("upgrade", code=2)
    assert "Waiting until no lease is held" in run("upgrade", "--yes", "--wait", "1.5", code=5)
    assert json.loads(run("upgrade", "--yes", "--force", "--json"))["from_format"] == 1
    assert "already in format 4" in run("upgrade")
    run("put", "k", "1")


def test_the_bucket_can_be_joined_with_its_history_leases_and_jobs(expected, tmp_path):
    bucketlog.join(expected["url"], tmp_path / "new")
    with bucketlog.open(tmp_path / "new", follow=False) as db:
        assert describe(db) == expected["bucket"]
        assert db.verify(bucket=True).objects > 5
        log = list(db.log(oldest_first=True))
        assert [commit.kind for commit in log if commit.kind != "commit"] == ["import", "rewind"]
        attached = next(commit for commit in log if commit.message == "attachment")
        assert len(attached.changes) == 100
        assert db.get_at("imported/007", attached.commit).value == {"n": 7}
        assert [(lease.name, lease.generation) for lease in db.leases()] == [("deploy", expected["generation"])]
        assert expected["bucket"]["jobs"] == {"finished": "done", "waiting": "pending"}
