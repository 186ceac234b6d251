"""Each fault does what the manual says, to the requests it is aimed at and no others."""

import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from botocore.exceptions import ClientError
from signed_http import ask, begin, finish
from support.minio_server import s3_client
from support.waiting import readable

from bucketlog_lab.store import Fault, LocalStore


@pytest.fixture
def key(store, url):
    store.write(f"{url}/key", b"old")
    return f"{url}/key"


@pytest.fixture(scope="module")
def several_workers(tmp_path_factory):
    with LocalStore(tmp_path_factory.mktemp("workers"), workers=3) as store:
        yield store


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def is_silent(connection):
    return not readable([connection.sock], 0.1)


def statuses(store, count):
    return [ask(store, "GET", store.url("absent")).status for _ in range(count)]


@pytest.mark.parametrize(
    ("kind", "status", "code"),
    [
        ("denied", 403, "AccessDenied"),
        ("missing", 404, "NoSuchKey"),
        ("no_bucket", 404, "NoSuchBucket"),
        ("conflict", 409, "ConditionalRequestConflict"),
        ("internal", 500, "InternalError"),
        ("slow_down", 503, "SlowDown"),
        ("request_timeout", 400, "RequestTimeout"),
        ("expired_token", 400, "ExpiredToken"),
        ("wrong_region", 301, "PermanentRedirect"),
        ("html_404", 404, ""),
        ("html_200", 200, ""),
    ],
)
def test_a_refused_request_has_no_effect(store, key, kind, status, code):
    store.set_faults([Fault(kind)])
    for answer in ask(store, "PUT", key, b"new"), ask(store, "GET", key), ask(store, "DELETE", key):
        assert (answer.status, answer.code) == (status, code)
        assert answer.body.startswith(b"<?xml" if code else b"<!DOCTYPE html>")
        assert "ETag" not in answer.headers and "Date" in answer.headers
    assert store.read(key) == b"old"
    store.clear_faults()
    assert ask(store, "GET", key).body == b"old"


@pytest.mark.parametrize(("kind", "left"), [("outage", b"old"), ("lost_reply", b"new")])
def test_a_reset_connection(store, key, kind, left):
    store.set_faults([Fault(kind)])
    with pytest.raises(ConnectionError):
        ask(store, "PUT", key, b"new")
    assert store.read(key) == left
    assert store.stats().by_status() == {0: 1}


@pytest.mark.parametrize(("kind", "left"), [("hang", b"old"), ("hang_reply", b"new")])
def test_a_hang_lasts_until_the_client_leaves(store, key, kind, left):
    store.set_faults([Fault(kind)])
    with closing(begin(store, "PUT", key, b"new")) as connection:
        wait_until(lambda: store.fired() == [1])
        store.clear_faults()
        assert is_silent(connection)
    assert store.read(key) == left


def test_a_hang_can_end_in_a_reset(store, key):
    store.set_faults([Fault("hang", seconds=0.05)])
    with pytest.raises(ConnectionError):
        ask(store, "GET", key)


def test_a_write_can_land_and_report_500(store, key):
    store.set_faults([Fault("applied_500")])
    assert ask(store, "PUT", key, b"new").status == 500
    assert store.read(key) == b"new"


def test_a_late_write_lands_after_the_client_was_cut_off(store, key):
    store.set_faults([Fault("late_write", seconds=0.3)])
    started = time.monotonic()
    with pytest.raises(ConnectionError):
        ask(store, "PUT", key, b"new")
    wait_until(lambda: store.read(key) == b"new")
    assert time.monotonic() - started > 0.29


def test_a_held_write_is_judged_when_it_is_released(store, key):
    etag = ask(store, "GET", key).headers["ETag"]
    store.set_faults([Fault("hold", method="PUT", count=1)])
    held = begin(store, "PUT", key, b"slow", {"If-Match": etag})
    store.wait_until_held()
    assert ask(store, "PUT", key, b"quick", {"If-Match": etag}).status == 200
    assert is_silent(held)
    store.release()
    assert finish(held).status == 412
    assert (store.read(key), store.held()) == (b"quick", 0)


def test_a_held_write_lands_though_its_client_has_left(store, key):
    store.set_faults([Fault("hold")])
    with closing(begin(store, "PUT", key, b"new")):
        store.wait_until_held()
    store.add_fault(Fault("denied", client="another"))
    assert store.read(key) == b"old"
    store.clear_faults()
    wait_until(lambda: store.read(key) == b"new")


@pytest.mark.parametrize("size", [10, 500_000])
def test_a_held_reply_shows_the_object_as_it_was(store, key, size):
    store.write(key, body := os.urandom(size))
    store.set_faults([Fault("hold_reply")])
    held = begin(store, "GET", key)
    store.wait_until_held()
    store.write(key, b"new")
    store.release()
    assert finish(held).body == body


def test_latency(store, key):
    store.set_faults([Fault("latency", seconds=0.2)])
    started = time.monotonic()
    assert ask(store, "GET", key).body == b"old"
    assert time.monotonic() - started > 0.19


@pytest.mark.parametrize("size", [1, 1000, 3_000_000])
def test_a_cut_body_is_shorter_than_announced(store, key, size):
    store.write(key, body := os.urandom(size))
    store.set_faults([Fault("cut_body")])
    with pytest.raises(http.client.IncompleteRead) as caught:
        ask(store, "GET", key)
    assert caught.value.partial == body[: size // 2]


def test_a_corrupt_body_differs_in_one_byte_and_a_304_does_not_use_the_fault_up(store, key):
    etag = ask(store, "GET", key).headers["ETag"]
    store.set_faults([Fault("corrupt_body", count=1)])
    assert ask(store, "GET", key, headers={"If-None-Match": etag}).status == 304
    assert [ask(store, "GET", key).body for _ in range(2)] == [b"omd", b"old"]


@pytest.mark.parametrize("size", [20, 200_000])
def test_a_dripping_body_arrives_whole_but_slowly(store, key, size):
    store.write(key, body := os.urandom(size))
    store.set_faults([Fault("drip_body", per_second=size * 5)])
    started = time.monotonic()
    assert ask(store, "GET", key).body == body
    assert time.monotonic() - started > 0.19


@pytest.mark.parametrize(
    ("fault", "sizes"), [(Fault("short_page"), [3, 2, 1]), (Fault("empty_page", count=2), [0, 0, 6])]
)
def test_faulty_pages_still_lead_to_every_key(store, url, fault, sizes):
    keys = [f"{url.rpartition('/')[2]}/{number}" for number in range(6)]
    for name in keys:
        store.write(name, b"")
    store.set_faults([fault])
    s3 = s3_client(store.environ())
    pages, arguments = [], {"Bucket": store.bucket, "Prefix": keys[0][:-1]}
    while not pages or pages[-1]["IsTruncated"]:
        pages.append(s3.list_objects_v2(**arguments))
        arguments["ContinuationToken"] = pages[-1].get("NextContinuationToken")
    assert [page["KeyCount"] for page in pages] == sizes
    assert [entry["Key"] for page in pages for entry in page.get("Contents", [])] == keys


def test_conditions_can_be_ignored_one_at_a_time(store, key):
    def swap_and_create():
        return [ask(store, "PUT", key, b"new", {name: value}).status for name, value in conditions]

    conditions = [("If-Match", '"wrong"'), ("If-None-Match", "*")]
    store.set_faults([Fault("ignore_if_match")])
    assert swap_and_create() == [200, 412]
    store.set_faults([Fault("ignore_if_none_match")])
    assert swap_and_create() == [412, 200]


def test_a_missing_key_can_look_forbidden(store, key):
    store.set_faults([Fault("denied_if_missing")])
    assert [ask(store, method, f"{key}-absent").status for method in ("GET", "HEAD")] == [403, 403]
    assert ask(store, "GET", key).status == 200


def test_idle_connections_are_closed_and_busy_ones_are_not(store, key):
    store.set_faults([Fault("latency", seconds=0.8)])
    store.set_idle_close(0.5)
    with closing(begin(store, "GET", key)) as connection:
        assert connection.getresponse().read() == b"old"
        assert connection.sock.recv(1) == b""


def test_a_fault_is_aimed_by_method_prefix_and_client(store, url, key):
    store.set_faults([Fault("internal", method="PUT,DELETE", prefix=key, client="victim")])
    assert ask(store, "GET", key, client="victim").status == 200
    assert ask(store, "PUT", f"{url}/other", client="victim").status == 200
    assert ask(store, "PUT", key, client="bystander").status == 200
    assert ask(store, "PUT", key, client="victim").status == 500
    assert store.fired() == [1]


def test_listings_and_batch_deletes_are_aimed_at_by_their_keys(store, url):
    s3, prefix = s3_client(store.environ()), url.rpartition("/")[2]
    store.set_faults([Fault("denied", method="LIST,DELETE", prefix=f"{url}/inbox/")])
    s3.list_objects_v2(Bucket=store.bucket, Prefix=f"{prefix}/leases/")
    s3.delete_objects(Bucket=store.bucket, Delete={"Objects": [{"Key": "a"}]})
    with pytest.raises(ClientError, match="AccessDenied"):
        s3.list_objects_v2(Bucket=store.bucket, Prefix=f"{prefix}/inbox/3/")
    with pytest.raises(ClientError, match="AccessDenied"):
        s3.delete_objects(Bucket=store.bucket, Delete={"Objects": [{"Key": "a"}, {"Key": f"{prefix}/inbox/1"}]})


def test_counted_faults_take_turns_across_workers(several_workers):
    several_workers.set_faults([Fault("internal", skip=2, count=2), Fault("denied", skip=2, count=1)])
    assert statuses(several_workers, 7) == [404, 404, 500, 500, 403, 404, 404]


def test_a_count_is_exact_when_requests_race(several_workers):
    several_workers.set_faults([Fault("internal", skip=20, count=100)])
    with ThreadPoolExecutor(8) as pool:
        seen = [status for run in pool.map(statuses, [several_workers] * 8, [25] * 8) for status in run]
    assert (seen.count(500), several_workers.fired()) == (100, [100])


def test_a_seed_replays_whichever_workers_serve(several_workers):
    def run(seed):
        several_workers.set_faults([Fault("internal", probability=0.25)], seed)
        return statuses(several_workers, 200)

    first = run(1)
    assert 30 < first.count(500) < 70
    assert run(1) == first
    assert run(2) != first


def test_a_rate_limit_is_shared_by_the_workers(several_workers):
    several_workers.set_faults([Fault("rate_limit", per_second=20)])
    started = time.monotonic()
    seen = statuses(several_workers, 150)
    assert set(seen) <= {404, 503}
    assert 4 <= seen.count(404) <= 4 + 20 * (time.monotonic() - started)
    time.sleep(0.2)
    assert statuses(several_workers, 3) == [404] * 3


@pytest.mark.parametrize(
    "text",
    ["", "gremlin", "hang method=get", "hang probability=2", "hang count=x", "hang colour=red", "latency", "drip_body"],
)
def test_a_fault_that_makes_no_sense_is_refused(text):
    with pytest.raises(ValueError, match="cannot use the fault"):
        Fault.parse(text)
