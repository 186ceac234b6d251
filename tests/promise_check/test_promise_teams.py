"""The promises of narrow checkouts, rules, files, lines and pipelines, while everything fails. Each takes minutes."""

import collections

import pytest
from promise_check.forgeries import require_that_forgeries_are_caught
from promise_check.marks import pytestmark as pytestmark
from promise_check.minio_proxy import FaultyMinio
from promise_check.team_client import PEAK_EVERY_S
from promise_check.team_storms import FarTeams, MirroredTeams, NarrowCrowd, RewoundTeams, RunnersRace, TeamStorm
from promise_check.weather import SECONDS, weather
from promise_check.world import World

from bucketlog_lab.store import LocalStore


@pytest.fixture
def world(tmp_path):
    with LocalStore(tmp_path / "bucket", profile="s3", workers=2) as store:
        yield World(tmp_path, store.url("teams"), store.environ(), store)


def weather_teams(world, monkeypatch, kind, seconds=SECONDS):
    calls, jobs = weather(world, monkeypatch, seconds, kind, members=len(kind.roles))
    narrow = collections.Counter(call["op"] for call in calls if call.get("is_narrow") and "answer" in call)
    print("answered while narrow:", dict(narrow))
    return calls, jobs, narrow


@pytest.mark.parametrize("kind", [TeamStorm, MirroredTeams, RewoundTeams, FarTeams])
def test_promises_hold_for_narrow_laptops_under_rules(world, monkeypatch, kind):
    calls, jobs, narrow = weather_teams(world, monkeypatch, kind)
    if kind is TeamStorm:
        require_that_forgeries_are_caught(calls, jobs)
    assert narrow["write"] and narrow["get"] and narrow["scan"]


def test_promises_hold_under_rules_on_a_failing_minio(tmp_path, monkeypatch, minio):
    with FaultyMinio(minio) as store:
        weather_teams(World(tmp_path, minio.url("teams"), store.environ(), store), monkeypatch, TeamStorm)


def test_promises_hold_in_peaks_of_narrow_writers(world, monkeypatch):
    calls, _, _ = weather_teams(world, monkeypatch, NarrowCrowd)
    writes = [call for call in calls if call.get("is_narrow") and call["op"] == "write"]
    peaks = collections.Counter(peak for peak, _ in {(it["called"] // PEAK_EVERY_S, it["client"]) for it in writes})
    print("most narrow writers in a peak:", most := max(peaks.values(), default=0))
    assert most > 100


def test_runners_that_race_start_each_job_once(world, monkeypatch):
    _, jobs, _ = weather_teams(world, monkeypatch, RunnersRace, SECONDS / 2)
    again = [job for job in jobs if any(attempt["outcome"] != "failed" for attempt in job["attempts"][:-1])]
    assert again == []
    assert "lost" not in {job["state"] for job in jobs}
