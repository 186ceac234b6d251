"""The five promises, judged from what real client processes sent and got back while everything failed."""

import copy
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pytest
from promise_check.audit import Audit
from promise_check.crowd import STRIKES, Crowd
from promise_check.mirrored import MirroredStorm
from promise_check.mixed import MixedStorm
from promise_check.on_demand import OnDemandStorm
from promise_check.weather import SECONDS, weather
from promise_check.world import IS_LARGE, World

from bucketlog_lab.store import LocalStore
from bucketlog_lab.store.control import StoreError


def require_that_lies_are_caught(calls, jobs):
    """A judge that passes everything would prove nothing, so falsify the real record in several ways."""

    def lose(call):
        call["answer"]["commit"] += 1

    def refuse(call):
        del call["answer"]
        call["error"] = "Unavailable"

    def miscount(call):
        call["answer"]["totals"] = {"sum": 0.5}

    def invent(call):
        call["answer"]["rows"].append(["ghost", 1, 1])

    def delay(call):
        call.update(staleness=0, answer={**call["answer"], "commit": 0, "rows": []}, called=float("inf"))

    def zombie(call):
        call["fence"] = ["planted", 0]
        return [{"id": "rival", "op": "holding", "fence": ["planted", 1], "called": 0, "ended": 0}]

    lies = [
        ("write", lose, "saved write lost"),
        ("write", refuse, "refused write applied"),
        ("write", zombie, "zombie write"),
        ("write", miscount, "wrong total"),
        ("scan", invent, "wrong read"),
        ("scan", delay, "stale read"),
    ]
    for op, lie, rule in lies:
        victim = next(call for call in calls if call["op"] == op and "answer" in call)
        false = copy.deepcopy(victim)
        record = (lie(false) or []) + [false if call is victim else call for call in calls]
        assert rule in dict(Audit(record, jobs).broken)


def test_promises_hold_while_the_store_and_checkouts_fail(tmp_path, monkeypatch):
    with LocalStore(tmp_path / "bucket", profile="s3" if IS_LARGE else None, workers=2 if IS_LARGE else 1) as store:
        world = World(tmp_path, store.url("storm"), store.environ(), store)
        require_that_lies_are_caught(*weather(world, monkeypatch, SECONDS))


@pytest.mark.skipif(not IS_LARGE, reason="set PROMISE_CHECK=large")
def test_promises_hold_on_minio_while_checkouts_fail(tmp_path, monkeypatch, minio):
    weather(World(tmp_path, minio.url("storm"), minio.environ()), monkeypatch, SECONDS / 2)


@pytest.mark.skipif(not IS_LARGE, reason="set PROMISE_CHECK=large")
def test_promises_hold_while_the_mirror_fails_too(tmp_path, monkeypatch):
    with LocalStore(tmp_path / "bucket", profile="s3", workers=2) as store:
        world = World(tmp_path, store.url("storm"), store.environ(), store)
        weather(world, monkeypatch, SECONDS / 2, MirroredStorm, members=12)


@pytest.mark.skipif(not IS_LARGE, reason="set PROMISE_CHECK=large")
@pytest.mark.parametrize("full", [0, 4])
def test_promises_hold_for_checkouts_on_demand(tmp_path, monkeypatch, full):
    with LocalStore(tmp_path / "bucket", profile="s3") as store:
        world = World(tmp_path, store.url("storm"), store.environ(), store)
        weather(world, monkeypatch, SECONDS / 3, OnDemandStorm, members=OnDemandStorm.on_demand + full)


def test_promises_hold_with_every_feature_through_two_moves(tmp_path, monkeypatch):
    with LocalStore(tmp_path / "bucket", profile="s3", is_like_minio=True) as store:
        world = World(tmp_path, store.url("storm"), store.environ(), store)
        weather(world, monkeypatch, SECONDS / 3, MixedStorm, members=10)


def sees_a_sealed_post(store, url, ended):
    while not ended.wait(0.2):
        with suppress(StoreError):  # the storm restarts the store
            if any(len(key) > 200 for key in store.list(f"{url}/inbox/")):
                return True
    return False


@pytest.mark.skipif(not IS_LARGE, reason="set PROMISE_CHECK=large")
def test_promises_hold_in_a_crowd_whose_combiner_keeps_failing(tmp_path, monkeypatch):
    with LocalStore(tmp_path / "bucket", profile="s3", workers=2) as store:
        world = World(tmp_path, store.url("crowd"), store.environ(), store)
        with ThreadPoolExecutor() as pool:
            sealed = pool.submit(sees_a_sealed_post, store, world.url, ended := Event())
            try:
                calls, _ = weather(world, monkeypatch, SECONDS, Crowd, members=72)
            finally:
                ended.set()
        assert sealed.result(), "no post was sealed into its name"
    # Nothing here garbles a reply or a disk, so a digest that does not fit would mean a wrongly built round.
    assert [call["text"] for call in calls if call.get("error") == "Corrupt"] == []
    assert {call["kind"] for call in calls if call["op"] == "strike"} == set(STRIKES)
    sizes = [call for call in calls if call["op"] == "crowd"]
    assert any(size["writers"] >= 60 for size in sizes)
    collected = [call for call in calls if call["op"] == "gc" and call.get("answer", {}).get("objects")]
    assert any(gc["called"] < it["called"] < gc["ended"] for gc in collected for it in sizes if it["writers"] >= 40)
