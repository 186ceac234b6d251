"""The promises while writers lag, wait in line, or write large values. Each takes minutes."""

import pytest
from promise_check.marks import pytestmark as pytestmark
from promise_check.mirrored import MirroredCrowd
from promise_check.strains import Heft, Lag, Line
from promise_check.weather import SECONDS, weather
from promise_check.world import World

from bucketlog_lab.store import LocalStore


@pytest.fixture
def world(tmp_path):
    with LocalStore(tmp_path / "bucket", profile="s3", workers=2) as store:
        yield World(tmp_path, store.url("strain"), store.environ(), store)


def test_promises_hold_for_writers_whose_copies_lag(world, monkeypatch):
    calls, _ = weather(world, monkeypatch, SECONDS, Lag, members=len(Lag.roles))
    print("saved ahead of the copy:", ahead := sum(call.get("answer", {}).get("was_ahead", 0) for call in calls))
    assert ahead


def test_promises_hold_for_writes_that_wait_in_line(world, monkeypatch):
    calls, _ = weather(world, monkeypatch, SECONDS, Line, members=125)
    print("largest crowd:", largest := max(call["writers"] for call in calls if call["op"] == "crowd"))
    assert largest >= 100


def test_promises_hold_in_a_crowd_whose_mirror_keeps_failing(world, monkeypatch):
    calls, _ = weather(world, monkeypatch, SECONDS, MirroredCrowd, members=72)
    assert any(call["op"] == "strike" for call in calls)


def test_promises_hold_beside_large_values(world, monkeypatch):
    calls, _ = weather(world, monkeypatch, SECONDS, Heft, members=5)
    saved = [call["role"] for call in calls if call["op"] == "write" and "answer" in call]
    print("hefty:", saved.count("hefty"), "huge:", saved.count("huge"))
    assert "hefty" in saved and "huge" in saved
