"""Where the test store follows S3 and MinIO does not, and what boto3 alone would never send."""

import os
import socket
import time
import zlib
from base64 import b64encode
from contextlib import closing
from email.utils import parsedate_to_datetime

import pytest
from botocore.exceptions import ClientError
from signed_http import ask, begin, connect, finish, sign
from support.minio_server import s3_client

from bucketlog_lab.store import READ_ONLY_CLIENT, StoreError


def send_as_given(store, method, path, body, headers):
    connection = connect(store)
    connection.request(method, path, body, headers)
    return finish(connection)


def raw_socket(store):
    return socket.create_connection((store.host, store.port), timeout=60)


def test_a_swap_of_a_missing_key_is_404_and_creates_nothing(store, url):
    assert ask(store, "PUT", url, b"x", {"If-Match": '"abc"'}).code == "NoSuchKey"
    assert store.read(url) is None


def test_an_empty_if_match_is_still_a_condition(store, url):
    store.write(url, b"old")
    assert ask(store, "PUT", url, b"new", {"If-Match": ""}).status == 412


def test_a_conditional_delete_needs_the_current_etag(store, url):
    etag = ask(store, "PUT", url, b"x").headers["ETag"]
    assert ask(store, "DELETE", url, headers={"If-Match": '"abc"'}).status == 412
    assert ask(store, "DELETE", url, headers={"If-Match": etag}).status == 204
    assert store.read(url) is None


def test_a_key_and_keys_beneath_it_are_all_listed(store, url):
    keys = [f"{url}/d", f"{url}/d/../../e", f"{url}/d//e", f"{url}/d/e", f"{url}/\uffee", f"{url}/\U0010ffff"]
    for key in keys:
        store.write(key, key.encode())
    assert store.list(f"{url}/") == keys
    assert [store.read(key).decode() for key in keys] == keys


def test_a_page_holds_at_most_1000_keys(store, url):
    for number in range(1001):
        store.write(f"{url}/{number:04}", b"")
    page = s3_client(store.environ()).list_objects_v2(Bucket=store.bucket, Prefix=url.split("/")[3], MaxKeys=5000)
    assert (page["KeyCount"], page["IsTruncated"]) == (1000, True)
    assert len(store.list(url)) == 1001


def test_a_request_must_be_signed_as_it_is_sent(store, url):
    path, headers = sign(store, "PUT", url, b"body", {"If-None-Match": "*"})
    assert send_as_given(store, "PUT", path, b"body", {}).code == "AccessDenied"
    assert send_as_given(store, "PUT", path + "x", b"body", headers).code == "SignatureDoesNotMatch"
    assert send_as_given(store, "PUT", path, b"body", headers | {"If-None-Match": "x"}).code == "SignatureDoesNotMatch"
    assert send_as_given(store, "PUT", path, b"body", headers | {"x-amz-meta-a": "b"}).code == "AccessDenied"
    assert send_as_given(store, "PUT", path, b"BODY", headers).code == "XAmzContentSHA256Mismatch"
    assert store.list(url) == []
    assert send_as_given(store, "PUT", path, b"body", headers).status == 200


@pytest.mark.parametrize(("minutes", "status"), [(-16, 403), (-14, 404), (14, 404), (16, 403)])
def test_a_signature_is_good_for_15_minutes_either_way(store, url, minutes, status):
    store.set_clock_offset(minutes * 60)
    answer = ask(store, "GET", url)
    assert (answer.status, answer.code) == (status, "RequestTimeTooSkewed" if status == 403 else "NoSuchKey")
    assert parsedate_to_datetime(answer.headers["Date"]).timestamp() == pytest.approx(
        time.time() + minutes * 60, abs=55
    )


def test_a_session_token_is_accepted(store, url):
    s3 = s3_client(store.environ() | {"AWS_SESSION_TOKEN": "a/dummy+token="})
    s3.put_object(Bucket=store.bucket, Key=url.split("/")[3], Body=b"x")
    assert store.read(url) == b"x"


def test_the_read_only_client_cannot_write(store, url):
    store.write(url, b"old")
    answers = [ask(store, method, url, client=READ_ONLY_CLIENT).status for method in ("PUT", "DELETE", "GET", "HEAD")]
    assert answers == [403, 403, 200, 200]


@pytest.mark.parametrize(("checked", "stored"), [(b"hello world", b"hello world"), (b"another", None)])
def test_an_aws_chunked_body_is_decoded_and_its_trailer_checked(store, url, checked, stored):
    def as_over_tls(params, **_):
        params["context"]["checksum"]["request_algorithm"]["in"] = "trailer"

    def replace_body(request, **_):
        checksum = b64encode(zlib.crc32(checked).to_bytes(4))
        assert request.headers["Content-Encoding"] == b"aws-chunked"
        request.body = iter([b"6\r\nhello \r\n5\r\nworld\r\n0\r\n", b"x-amz-checksum-crc32:%s\r\n\r\n" % checksum])

    s3 = s3_client(store.environ())
    s3.meta.events.register("before-call.s3.PutObject", as_over_tls)
    if stored is None:
        s3.meta.events.register("before-send.s3.PutObject", replace_body)
        with pytest.raises(ClientError, match="BadDigest"):
            s3.put_object(Bucket=store.bucket, Key=url.split("/")[3], Body=b"hello world")
    else:
        s3.put_object(Bucket=store.bucket, Key=url.split("/")[3], Body=b"hello world")
    assert store.read(url) == stored


def test_100_continue_is_sent_and_an_unfinished_body_is_not_stored(store, url):
    path, headers = sign(store, "PUT", url, b"body")
    with closing(connect(store)) as connection:
        connection.request("PUT", path, None, headers | {"Expect": "100-continue", "Content-Length": "4"})
        assert connection.sock.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.send(b"bo")
    assert store.read(url) is None


def test_one_connection_serves_many_kinds_of_reply(store, url):
    store.write(url, body := os.urandom(8_000_000))
    with closing(connect(store)) as connection:
        for method, key, expected in [("GET", url, body), ("HEAD", url + "x", b""), ("HEAD", url, b"")] * 2:
            path, headers = sign(store, method, key)
            connection.request(method, path, headers=headers)
            assert connection.getresponse().read() == expected


def test_a_download_outlives_its_object_and_others_that_are_given_up(store, url):
    store.write(url, body := os.urandom(20_000_000))
    abandoned, patient = begin(store, "GET", url), begin(store, "GET", url)
    abandoned.getresponse().close()
    abandoned.close()
    with closing(patient):
        reply = patient.getresponse()
        store.delete(url)
        assert reply.read() == body


@pytest.mark.parametrize(
    ("sent", "code"),
    [
        (b"nonsense\r\n\r\n", b"InvalidRequest"),
        (b"PUT /bucketlog/k HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", b"EntityTooLarge"),
        (b"GET /bucketlog/%ff HTTP/1.1\r\nConnection: close\r\n\r\n", b"InvalidURI"),
    ],
)
def test_bad_http_gets_an_error_and_the_store_carries_on(store, url, sent, code):
    with raw_socket(store) as connection, connection.makefile("rb") as reply:
        connection.sendall(sent)
        assert code in reply.read()
    assert ask(store, "PUT", url).status == 200


def test_what_is_not_implemented_is_refused_and_not_taken_for_a_write(store, url):
    store.write(url, b"old")
    assert ask(store, "PUT", f"{url}?tagging", b"<Tagging/>").status == 501
    assert ask(store, "PUT", url, b"new", {"If-None-Match": '"abc"'}).status == 501
    assert store.read(url) == b"old"


def test_a_batch_delete_needs_a_checksum_and_at_most_1000_keys(store):
    body = b"<Delete><Object><Key>a</Key></Object></Delete>"
    assert ask(store, "POST", f"s3://{store.bucket}?delete", body).code == "InvalidRequest"
    with pytest.raises(ClientError, match="MalformedXML"):
        s3_client(store.environ()).delete_objects(Bucket=store.bucket, Delete={"Objects": [{"Key": "a"}] * 1001})


def test_a_test_can_set_what_the_bucket_says_of_itself(store):
    s3 = s3_client(store.environ())
    rules = "<LifecycleConfiguration><Rule><Expiration><Days>3</Days></Expiration></Rule></LifecycleConfiguration>"
    store.set_bucket_config("lifecycle", rules)
    assert s3.get_bucket_lifecycle_configuration(Bucket=store.bucket)["Rules"] == [{"Expiration": {"Days": 3}}]
    store.reset()
    with pytest.raises(ClientError, match="NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=store.bucket)
    with pytest.raises(StoreError, match="MalformedXML"):
        store.set_bucket_config("versioning", "Enabled")
