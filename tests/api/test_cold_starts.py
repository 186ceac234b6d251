"""What a new process is spared between its start and its first read."""

import subprocess
import sys
import threading

import pytest
from waiting import until

import bucketlog
from bucketlog.api import lingering
from bucketlog.bucket.dialer import Dialer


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


def test_a_join_that_no_open_follows_leaves_no_thread(url, folder):
    before = set(threading.enumerate())
    bucketlog.join(url, folder, on_demand=True)
    until(lambda: not any(thread.name == "bucketlog" for thread in set(threading.enumerate()) - before))
    with bucketlog.open(folder) as db:
        assert db.put("k", 1).commit == 1
