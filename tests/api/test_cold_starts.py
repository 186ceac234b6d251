"""What a new process is spared between its start and its first read."""

import os
import subprocess
import sys
import threading

import pytest
from support.waiting import until

import bucketlog
from bucketlog.api import lingering
from bucketlog.bucket.http.dialer import Dialer


@pytest.fixture
def folder(url, tmp_path):
    bucketlog.init(url, tmp_path / "first")
    return tmp_path / "runner"


def join(url, folder, monkeypatch):
    monkeypatch.setattr(lingering, "_LINGER_S", 600)
    bucketlog.join(url, folder, on_demand=True)


def test_a_join_can_begin_before_the_checkout_is_imported():
    code = "import sys, bucketlog; bucketlog.join; print('bucketlog.checkout' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code]) == b"False\n"


IMPORTS_OF_A_JOIN = """import sys, threading
from bucketlog import join
def report(event, arguments):
    if event == "import" and threading.current_thread() is threading.main_thread() and threading.active_count() > 1:
        print(arguments[0])
sys.addaudithook(report)
join(*sys.argv[1:], on_demand=True)"""


def test_ctrl_c_cannot_strike_a_join_while_it_vies_with_its_loop_for_the_import_lock(url, folder):
    assert subprocess.check_output([sys.executable, "-c", IMPORTS_OF_A_JOIN, url, folder]) == b""


def test_the_next_open_goes_on_with_the_joins_connections(url, folder, monkeypatch):
    join(url, folder, monkeypatch)
    monkeypatch.delattr(Dialer, "__init__")
    with bucketlog.open(folder, follow=False) as db:
        assert db.put("k", 1).commit == 1


def test_an_open_with_other_keys_does_not_use_the_joins(url, folder, store, monkeypatch):
    join(url, folder, monkeypatch)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "another")
    with bucketlog.open(folder, follow=False) as db:
        db.sync()
    assert store.stats("another").requests()


@pytest.mark.parametrize("when", ["during the join", "after it"])
def test_an_open_uses_the_keys_that_the_file_has_by_then(url, folder, store, tmp_path, monkeypatch, when):
    def log_in(name):
        keys.write_text(f"[default]\naws_access_key_id={name}\naws_secret_access_key={secret}\n")

    keys, secret = tmp_path / "credentials", os.environ["AWS_SECRET_ACCESS_KEY"]
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(keys))
    log_in("joiner")
    if when == "during the join":
        monkeypatch.setattr("bucketlog.checkout.join.note_whereabouts", lambda *_: log_in("opener"))
    join(url, folder, monkeypatch)
    log_in("opener")
    with bucketlog.open(folder, follow=False) as db:
        db.sync()
    assert store.stats("opener").requests()


def test_a_join_that_no_open_follows_leaves_no_thread(url, folder):
    before = set(threading.enumerate())
    bucketlog.join(url, folder, on_demand=True)
    until(lambda: not any(thread.name == "bucketlog" for thread in set(threading.enumerate()) - before))
    with bucketlog.open(folder) as db:
        assert db.put("k", 1).commit == 1
