"""Directory buckets, shown by unmodified boto3, which makes and renews its own sessions."""

import base64
import hashlib
import os
import statistics
import uuid

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError, ConnectionClosedError
from signed_http import ask, connect, finish
from support.minio_server import s3_client

from bucketlog_lab.store import READ_ONLY_CLIENT, SECRET_KEY, Fault, LocalStore
from bucketlog_lab.store.s3.messages import Request
from bucketlog_lab.store.server.injector import Injector, Orders
from bucketlog_lab.store.server.tallies import Tallies
from bucketlog_lab.store.settings import EXPRESS_BUCKET, Settings

NAMED = {"Bucket": EXPRESS_BUCKET}


@pytest.fixture
def s3(store):
    return s3_client(store.environ("far.alice"))


@pytest.fixture
def folder():
    return f"{uuid.uuid4().hex}/"


def code_of(call, **arguments):
    with pytest.raises(ClientError) as caught:
        call(**NAMED, **arguments)
    return caught.value.response["Error"]["Code"]


def ask_with(store, keys, method, bucket=EXPRESS_BUCKET, headers=None):
    """A request that is signed with a session's keys, as they are given."""
    token = {"x-amz-s3session-token": keys["SessionToken"]} if keys.get("SessionToken") else {}
    request = AWSRequest(method, f"{store.endpoint}/{bucket}/absent", token | (headers or {}), b"")
    S3SigV4Auth(Credentials(keys["AccessKeyId"], keys["SecretAccessKey"]), "s3express", "us-east-1").add_auth(request)
    connection = connect(store)
    connection.request(method, f"/{bucket}/absent", b"", dict(request.headers))
    return finish(connection)


def test_one_session_serves_many_requests_and_they_count_as_its_makers(store, s3, folder):
    for body in b"small", os.urandom(100_000):
        s3.put_object(**NAMED, Key=f"{folder}a", Body=body)
        assert s3.get_object(**NAMED, Key=f"{folder}a")["Body"].read() == body
    assert store.stats("far.alice").at("far").express().by_kind() == {"SESSION": 1, "PUT": 2, "GET": 2}
    assert store.stats().standard().requests() == 0


def test_etags_are_random_and_conditions_go_by_them(s3, folder):
    named = {"Key": f"{folder}a", "Body": b"same"}
    first = s3.put_object(**NAMED, **named, IfNoneMatch="*")["ETag"]
    second = s3.put_object(**NAMED, **named, IfMatch=first)["ETag"]
    assert len({first, second, f'"{hashlib.md5(b"same").hexdigest()}"'}) == 3
    assert code_of(s3.put_object, **named, IfMatch=first) == "PreconditionFailed"
    assert code_of(s3.put_object, **named, IfNoneMatch="*") == "PreconditionFailed"
    assert code_of(s3.get_object, Key=named["Key"], IfNoneMatch=second) == "304"


def test_a_listing_is_unsorted_and_gives_each_key_once_while_others_are_deleted(store, s3, folder):
    keys = [f"{folder}{number:03}" for number in range(50)]
    for key in [*keys, f"{folder}inner/a", f"{folder}inner/b"]:
        store.write(store.express_url(key), b"")
    seen = []
    for page in s3.get_paginator("list_objects_v2").paginate(**NAMED, Prefix=folder, Delimiter="/", MaxKeys=7):
        listed = [entry["Key"] for entry in page["Contents"]]
        seen += listed + [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
        s3.delete_objects(**NAMED, Delete={"Objects": [{"Key": key} for key in listed]})
    assert seen != sorted(seen) == [*keys, f"{folder}inner/"]
    assert store.list(store.express_url(folder)) == [store.express_url(f"{folder}inner/{name}") for name in "ab"]


def test_what_only_other_buckets_accept_is_refused(store, s3, folder):
    md5 = base64.b64encode(hashlib.md5(b"").digest()).decode()
    assert code_of(s3.put_object, Key=f"{folder}a", ContentMD5=md5) == "NotImplemented"
    assert code_of(s3.put_object, Key=f"{folder}a", WriteOffsetBytes=0) == "NotImplemented"
    assert code_of(s3.list_objects_v2, Prefix="head") == "InvalidRequest"
    assert code_of(s3.list_objects_v2, Delimiter="-") == "InvalidRequest"
    assert code_of(s3.list_objects_v2, StartAfter="a") == "NotImplemented"
    assert code_of(s3.list_objects) == code_of(s3.list_object_versions) == "NotImplemented"
    assert store.list(store.express_url(folder)) == []


def test_a_request_needs_the_right_service_and_an_unaltered_session_of_its_own_bucket(store, s3):
    keys, another = (client.create_session(**NAMED)["Credentials"] for client in (s3, s3_client(store.environ())))
    assert ask_with(store, keys, "GET").code == "NoSuchKey"
    assert ask_with(store, {"AccessKeyId": "me", "SecretAccessKey": SECRET_KEY}, "GET").code == "AccessDenied"
    assert ask_with(store, keys, "GET", headers={"x-amz-security-token": "role"}).code == "AccessDenied"
    assert ask_with(store, keys | {"SessionToken": another["SessionToken"]}, "GET").code == "InvalidAccessKeyId"
    assert ask_with(store, keys | {"SessionToken": "nonsense"}, "GET").code == "InvalidToken"
    assert ask_with(store, keys | {"SecretAccessKey": SECRET_KEY}, "GET").code == "SignatureDoesNotMatch"
    assert ask_with(store, keys, "GET", "other--lab1-az2--x-s3").code == "AccessDenied"
    assert ask_with(store, keys, "GET", store.bucket).code == "AuthorizationHeaderMalformed"
    assert ask(store, "GET", f"s3://{EXPRESS_BUCKET}?session").code == "AuthorizationHeaderMalformed"


@pytest.mark.parametrize("lifetime_s", [300, 60])
def test_a_session_ends_by_the_stores_clock(store, s3, lifetime_s):
    if lifetime_s != 300:
        store.set_session_lifetime(lifetime_s)
    keys = s3.create_session(**NAMED)["Credentials"]
    store.set_clock_offset(lifetime_s - 50)
    assert ask_with(store, keys, "GET").code == "NoSuchKey"
    store.set_clock_offset(lifetime_s)
    assert ask_with(store, keys, "GET").code == "ExpiredToken"
    assert ask_with(store, s3.create_session(**NAMED)["Credentials"], "GET").code == "NoSuchKey"


def test_a_read_only_session_cannot_write_and_a_reader_gets_no_other(store, s3):
    reader = s3_client(store.environ(READ_ONLY_CLIENT))
    assert code_of(reader.create_session, SessionMode="ReadWrite") == "AccessDenied"
    for session in reader.create_session(**NAMED), s3.create_session(**NAMED, SessionMode="ReadOnly"):
        codes = [ask_with(store, session["Credentials"], method).code for method in ("GET", "PUT", "DELETE")]
        assert codes == ["NoSuchKey", "AccessDenied", "AccessDenied"]


def test_a_session_serves_every_worker_and_outlives_a_restart(tmp_path):
    with LocalStore(tmp_path, workers=3) as store:
        keys = s3_client(store.environ()).create_session(**NAMED)["Credentials"]
        store.restart()
        assert {ask_with(store, keys, "GET").code for _ in range(12)} == {"NoSuchKey"}


def test_any_bucket_with_such_a_name_has_these_rules(store, s3):
    name = f"{uuid.uuid4().hex}--lab1-az2--x-s3"
    s3_client(store.environ(), s3={"disable_s3_express_session_auth": True}).create_bucket(Bucket=name)
    s3.head_bucket(Bucket=name)
    assert s3.put_object(Bucket=name, Key="a")["ETag"] != s3.put_object(Bucket=name, Key="a")["ETag"]


def test_a_fault_with_a_url_strikes_only_that_bucket(store, s3, folder):
    store.set_faults([Fault("outage", prefix=store.express_url(""))])
    s3.put_object(Bucket=store.bucket, Key=folder)
    with pytest.raises(ConnectionClosedError):
        s3.create_session(**NAMED)
    store.set_faults([Fault("internal", prefix=store.url(folder)), Fault("slow_down", method="SESSION", count=1)])
    assert code_of(s3.create_session) == "SlowDown"
    s3.put_object(**NAMED, Key=folder)
    with pytest.raises(ClientError, match="InternalError"):
        s3.put_object(Bucket=store.bucket, Key=folder)
    store.set_faults([Fault("internal", prefix=folder)])
    assert code_of(s3.put_object, Key=folder) == "InternalError"


def test_requests_and_bytes_have_their_own_prices(store, s3, folder):
    s3.put_object(**NAMED, Key=folder, Body=bytes(1_000_000))
    earlier = store.stats()
    assert earlier.dollars() == pytest.approx((0.03 + 1.13 + 3.2) / 1e6, rel=0.01)
    s3.get_object(**NAMED, Key=folder)["Body"].read()
    s3.put_object(Bucket=store.bucket, Key=folder)
    since = store.stats() - earlier
    assert (since.express().dollars(), since.standard().dollars()) == pytest.approx((0.63e-6, 5e-6), rel=0.01)
    assert "Express GET" in since.table()


def under(profile):
    injector = Injector(Tallies(1), 0)
    injector.obey(Orders(Settings(profile), []))
    return injector


def request_of(kind, headers=None, is_express=True):
    return Request(kind, b"", headers or {}, b"", 0, kind=kind, subjects=["key"], is_express=is_express)


@pytest.mark.parametrize(
    ("profile", "asked", "percentiles_ms"),
    [
        ("s3", request_of("GET"), (4, 12)),
        ("s3", request_of("PUT"), (8, 20)),
        ("s3", request_of("PUT", {"if-match": "x"}), (16, 37)),
        ("s3", request_of("PUT", {"if-match": "x"}, is_express=False), (60, 160)),
        ("s3", request_of("LIST"), (15, 50)),
        ("harsh", request_of("GET"), (4, 50)),
    ],
)
def test_latencies_are_drawn_with_the_stated_percentiles(profile, asked, percentiles_ms):
    injector = under(profile)
    drawn = [1000 * injector.latency_s(injector.profile_of(asked), asked) for _ in range(30_000)]
    cuts = statistics.quantiles(drawn, n=100)
    assert (cuts[49], cuts[98]) == pytest.approx(percentiles_ms, rel=0.05)


def test_its_traffic_does_not_use_up_the_other_buckets_limit():
    injector, express, standard = under("s3"), request_of("GET"), request_of("GET", is_express=False)
    assert all(injector.admit(injector.profile_of(express), express) for _ in range(30_000))
    assert all(injector.admit(injector.profile_of(standard), standard) for _ in range(1000))
