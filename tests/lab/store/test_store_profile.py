"""The `s3` profile and the counts."""

import math
import os
import statistics
import time
from contextlib import closing
from email.utils import parsedate_to_datetime
from types import SimpleNamespace

import pytest
from signed_http import ask, begin, connect, finish, sign

from bucketlog_lab.store import Fault, SiteLink, StoreError
from bucketlog_lab.store.s3.messages import Request
from bucketlog_lab.store.server import tallies
from bucketlog_lab.store.server.injector import Injector
from bucketlog_lab.store.settings import PROFILES, Settings

S3 = PROFILES["s3"]


def request_of(kind, keys=1):
    return Request(kind, b"", {}, b"", 0, kind=kind, subjects=["key"] * keys)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1000.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(tallies, "time", clock)
    return clock


@pytest.mark.parametrize(("kind", "p50_ms", "p99_ms"), [("GET", 25, 90), ("PUT", 60, 160), ("LIST", 60, 180)])
def test_latencies_are_drawn_with_the_stated_percentiles(kind, p50_ms, p99_ms):
    injector, request = Injector(tallies.Tallies(1), 0), request_of(kind)
    cuts = statistics.quantiles([1000 * injector.latency_s(S3, request) for _ in range(30_000)], n=100)
    assert (cuts[49], cuts[98]) == pytest.approx((p50_ms, p99_ms), rel=0.05)


@pytest.mark.parametrize(
    ("kinds", "keys", "per_second"), [(["GET", "LIST", "HEAD"], 1, 5500), (["PUT"], 1, 3500), (["DELETE"], 1000, 3.5)]
)
def test_the_rate_limit_is_for_the_whole_bucket(clock, kinds, keys, per_second):
    shared = tallies.Tallies(4)
    workers = [Injector(shared, worker) for worker in range(4)]
    requests = [request_of(kind, keys) for kind in kinds]
    admitted = 0
    for number in range(40_000):
        clock.now += 0.0001
        admitted += workers[number % 4].admit(S3, requests[number % len(requests)])
    assert admitted == pytest.approx(per_second * (4 + tallies.BURST_S), abs=2)


@pytest.mark.parametrize(("weights", "weight"), [({"far": 50}, 50), ({"far": 50, "far.ann": 2}, 2), ({"near": 50}, 1)])
def test_a_read_counts_for_its_clients_weight_or_else_its_sites(clock, weights, weight):
    injector, request = Injector(tallies.Tallies(1), 0), request_of("GET")
    injector.settings, request.client = Settings(read_weights=weights), "far.ann"
    assert sum(injector.admit(S3, request) for _ in range(2000)) == pytest.approx(1100 / weight, abs=1)


def test_writes_do_not_use_up_reads_and_idleness_saves_up_little(clock):
    injector = Injector(tallies.Tallies(1), 0)
    for _ in range(2):
        assert sum(injector.admit(S3, request_of("PUT")) for _ in range(2000)) == pytest.approx(700, abs=1)
        assert injector.admit(S3, request_of("GET"))
        clock.now += 3600


def test_a_connection_carries_at_most_80_mb_a_second_each_way(store, url):
    store.set_profile("s3")
    body = os.urandom(24_000_000)
    started = time.monotonic()
    assert ask(store, "PUT", url, body).status == 200
    uploaded = time.monotonic()
    assert ask(store, "GET", url).body == body
    assert min(uploaded - started, time.monotonic() - uploaded) > 0.3


def test_the_harsh_profile_charges_a_connection_one_handshake_and_closes_it(store, url):
    ask(store, "PUT", url)
    store.set_profile("harsh")
    store.set_links({"far": SiteLink(0.3, 1e6, is_real=True)})
    with closing(connect(store)) as kept:
        endings, times, sizes = [], [], []
        for _ in range(100):
            path, headers = sign(store, "GET", url, client="far.a")
            began, before = time.monotonic(), store.stats()
            kept.request("GET", path, headers=headers)
            with kept.getresponse() as reply:
                endings.append(reply.will_close)
            times.append(time.monotonic() - began)
            sizes.append((store.stats() - before).bytes_out())
    assert endings == [False] * 99 + [True]
    assert times[0] > 0.3 and sizes[0] - sizes[1] == 5000


def test_a_conditional_write_conflicts_only_with_an_unanswered_one_to_its_key(store, url):
    store.set_profile("harsh")
    create = {"If-None-Match": "*"}
    statuses = [finish(c).status for c in [begin(store, "PUT", url, headers=create) for _ in range(60)]]
    assert statuses.count(200) == 1 and 409 in statuses and set(statuses) <= {200, 409, 412}
    assert ask(store, "PUT", url, headers=create).status == 412
    assert {finish(c).status for c in [begin(store, "PUT", f"{url}/{n}", headers=create) for n in range(30)]} == {200}


def test_an_unknown_profile_is_refused(store):
    with pytest.raises(StoreError, match="choose from s3"):
        store.set_profile("s4")


def test_each_byte_of_a_body_is_counted_once(store, url):
    """The two clients' headers are equally long."""
    for client, size in ("a", 100), ("b", 300):
        ask(store, "PUT", url, bytes(size), client=client)
        ask(store, "GET", url, client=client)
    small, large = store.stats("a"), store.stats("b")
    assert (large.bytes_in("PUT") - small.bytes_in("PUT"), large.bytes_out("GET") - small.bytes_out("GET")) == (
        200,
        200,
    )


def test_requests_and_bytes_are_counted_and_priced(store, url):
    etag = ask(store, "PUT", url, bytes(100), client="writer").headers["ETag"]
    before = store.stats()
    store.read(url)
    ask(store, "GET", url, headers={"Range": "bytes=0-9"}, client="reader")
    ask(store, "GET", url, headers={"If-None-Match": etag}, client="reader")
    ask(store, "GET", f"s3://{store.bucket}?list-type=2&prefix=none")
    ask(store, "DELETE", url)
    store.set_faults([Fault("slow_down")])
    ask(store, "PUT", url)

    stats = store.stats()
    assert stats.by_kind() == {"DELETE": 1, "GET": 2, "LIST": 1, "PUT": 2}
    assert stats.by_status() == {200: 2, 204: 1, 206: 1, 304: 1, 503: 1}
    assert stats.bytes_in("PUT") > 100 and stats.bytes_out("GET") > 10  # with headers: test_store_links has the sum
    assert stats.dollars() == pytest.approx((5 + 5 + 2 * 0.4) / 1e6)
    assert (stats - before).requests("PUT", 200) == 0
    assert store.stats("reader").by_kind() == {"GET": 2}
    assert store.requests_by_client() == {"writer": 1, "reader": 2, "test": 3}
    store.reset_stats()
    assert store.stats().requests() == 0


@pytest.mark.parametrize(("profile", "rounded"), [("s3", math.ceil), (None, math.floor)])
def test_dates_are_rounded_up_only_under_a_profile(store, url, profile, rounded):
    store.set_profile(profile)
    before = time.time()
    date = parsedate_to_datetime(ask(store, "PUT", url, b"x").headers["date"]).timestamp()
    assert rounded(before) <= date <= rounded(time.time())
