"""The client of a directory bucket, against the test store and against botocore's requests."""

import asyncio
import os
import time
from unittest.mock import ANY
from urllib.parse import parse_qs, urlsplit

import pytest
from botocore.auth import S3ExpressAuth, S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support.aws_settings import in_seconds
from support.minio_server import s3_client
from support.scripted_server import KEYS, refusal, reply

import bucketlog
from bucketlog.bucket.client import BucketClient, Missing
from bucketlog.bucket.interface import CREATE, DIRECTORY, Deleted, Fetched, Hint, NotModified, Stored, Unknown
from bucketlog.environment import Environment
from bucketlog.supervisor.renewer.shared_file import Place
from bucketlog_lab.store import READ_ONLY_CLIENT, Fault
from bucketlog_lab.store.settings import EXPRESS_BUCKET

WAIT = {"timeout_s": 30}
OBJECT = reply(body=b"x", etag='"e"')


class Stepped(Environment):
    now_s = 0.0

    def now(self):
        return self.now_s


@pytest.fixture
def env():
    return Stepped()


@pytest.fixture
async def open_express(open_bucket, env):
    opened = []

    def open_(environ, url=f"s3://{EXPRESS_BUCKET}/p"):
        opened.append(open_bucket("s3://bucketlog/p", environ, env).at(url))
        return opened[-1]

    yield open_
    for bucket in opened:
        await bucket.close()


@pytest.fixture
def bucket(store, open_express):
    return open_express(store.environ(), store.express_url(os.urandom(4).hex()))


def session(token="to/ken+==", expiration=None):
    keys = f"<SessionToken>{token}</SessionToken><SecretAccessKey>hunter2</SecretAccessKey><AccessKeyId>S</AccessKeyId>"
    keys += f"<Expiration>{expiration or in_seconds(300)}</Expiration>"
    return reply(body=f"<CreateSessionResult><Credentials>{keys}</Credentials></CreateSessionResult>".encode())


def is_for_session(request):
    return "?session" in request.target


@pytest.fixture
def scripted(serve, open_express):
    """A bucket, and a server whose `sessions` and `objects` are its replies."""

    def start(sessions=None, objects=OBJECT, **variables):
        server = serve(lambda request: server.sessions if is_for_session(request) else server.objects)
        server.sessions, server.objects = sessions or session(), objects
        server.environ = {**KEYS, "AWS_ENDPOINT_URL": server.endpoint, "AWS_REGION": "us-east-1", **variables}
        return open_express(server.environ), server

    return start


def sessions_asked(server):
    return sum(map(is_for_session, server.requests))


async def renewal_of(bucket):
    await bucket._sessions._renewal


async def test_one_session_serves_every_kind_of_request(store, bucket):
    assert bucket.capabilities == DIRECTORY
    first, _ = await asyncio.gather(*(bucket.put(key, b"same", replaces=CREATE, **WAIT) for key in ("a", "b")))
    second = await bucket.put("a", b"same", replaces=first.etag, **WAIT)
    assert second.etag != first.etag
    assert (await bucket.put("a", b"late", replaces=first.etag, **WAIT)).hint is Hint.RACED
    assert await bucket.get("a", unless_etag=second.etag, **WAIT) == NotModified()
    assert await bucket.get("a", unless_etag=first.etag, start=1, length=2, **WAIT) == Fetched(
        b"am", second.etag, 4, modified=ANY
    )
    assert await bucket.delete(["a", "b"], **WAIT) == Deleted()
    assert (await bucket.get("a", **WAIT)).hint is Hint.MISSING
    assert store.stats().express().by_kind() == {"SESSION": 1, "PUT": 4, "GET": 3, "DELETE": 1}
    assert store.stats().standard().requests() == 0


async def test_a_handle_that_is_not_used_sends_nothing(scripted):
    bucket, server = scripted()
    await bucket.twin().close()
    await bucket.close()
    assert server.requests == []


async def test_an_unsorted_listing_is_read_to_its_end(store, bucket):
    client, keys = BucketClient(bucket, Environment(), 30), [f"in/{number:02}" for number in range(12)]
    await asyncio.gather(*(client.create(key, b"x") for key in keys))
    store.set_faults([Fault("short_page")], seed=1)
    assert [entry.key for entry in await client.whole_listing("in/")] == keys
    assert [(await client.listed(key)).key for key in keys] == keys
    assert await client.listed("in/0") is None
    with pytest.raises(Missing):
        await client.read("absent", bytes)
    assert store.fired()[0] > 2 * len(keys)
    for unsent in await bucket.list("in/0", **WAIT), await bucket.list("in/", after="in/03", **WAIT):
        assert unsent.hint is Hint.UNSENT


async def test_a_reader_gets_a_session_in_which_it_cannot_write(store, bucket, open_express):
    await bucket.put("a", b"x", replaces=CREATE, **WAIT)
    reader = open_express(store.environ(READ_ONLY_CLIENT), bucket.url)
    denied = await reader.put("b", b"x", replaces=CREATE, **WAIT)
    assert denied.hint is Hint.DENIED and not denied.may_be_missing
    assert (await reader.get("a", **WAIT)).body == b"x"
    assert store.stats(READ_ONLY_CLIENT).by_kind()["SESSION"] == 1


async def test_a_reader_asks_for_its_mode_where_the_default_is_denied(scripted):
    bucket, server = scripted(refusal(403, "AccessDenied"))
    usual = server.answer
    server.answer = lambda it: session() if it.headers["x-amz-create-session-mode"] == "ReadOnly" else usual(it)
    assert (await bucket.get("a", **WAIT)).body == b"x"


async def test_no_request_waits_for_a_renewal(store, bucket, env):
    await bucket.put("a", b"x", replaces=CREATE, **WAIT)
    store.add_fault(Fault("hold", method="SESSION"))
    env.now_s = 230
    assert (await bucket.get("a", **WAIT)).body == b"x"
    await asyncio.to_thread(store.wait_until_held)
    assert (await bucket.get("a", **WAIT)).body == b"x"
    store.release()
    await renewal_of(bucket)
    env.now_s = 310
    assert (await bucket.get("a", **WAIT)).body == b"x"
    assert store.stats().by_kind()["SESSION"] == 2


async def test_a_session_is_used_to_its_end_while_renewals_fail(scripted, env):
    bucket, server = scripted()
    await bucket.get("a", **WAIT)
    server.sessions, env.now_s = refusal(500, "InternalError"), 280
    await bucket.get("a", **WAIT)
    await renewal_of(bucket)
    for _ in range(5):
        assert (await bucket.get("a", **WAIT)).body == b"x"
    assert sessions_asked(server) == 2
    env.now_s = 300
    assert (await bucket.get("a", **WAIT)).hint is Hint.UNSENT
    server.sessions, env.now_s = session(), 301
    assert (await bucket.get("a", **WAIT)).body == b"x"


@pytest.mark.parametrize(
    ("answer", "hint"),
    [
        (refusal(403, "AccessDenied"), Hint.DENIED),
        (refusal(404, "NoSuchBucket"), Hint.DENIED),
        (refusal(404, "NoSuchKey"), Hint.UNSENT),
        (refusal(412, "PreconditionFailed"), Hint.UNSENT),
        (refusal(503, "SlowDown"), Hint.THROTTLED),
        (reply(304), Hint.UNSENT),
        (reply(body=b"<html>Please sign in.</html>"), Hint.UNSENT),
        (session("", "2030-01-01T00:00:00Z"), Hint.UNSENT),
        (session("a\nx-amz-acl: b", "2030-01-01T00:00:00Z"), Hint.UNSENT),
        (session(expiration="soon"), Hint.UNSENT),
    ],
    ids=range(10),
)
async def test_having_no_session_says_nothing_of_an_object(scripted, answer, hint):
    bucket, server = scripted(answer)
    for request in bucket.get("a", **WAIT), bucket.put("a", b"", replaces=CREATE, **WAIT), bucket.list("", **WAIT):
        failure = await request
        assert (failure.hint, failure.status, failure.may_be_missing) == (hint, 0, False)
        assert "hunter2" not in failure.detail
    assert len(server.requests) == sessions_asked(server) <= 2


async def test_a_request_gives_up_on_a_hung_session_in_its_own_time(store, bucket):
    store.add_fault(Fault("hold", method="SESSION"))
    failure = await bucket.put("a", b"x", replaces=CREATE, timeout_s=0.05)
    assert failure.hint is Hint.UNSENT and failure.is_timeout


async def test_a_session_that_ends_early_is_replaced(store, bucket):
    await bucket.put("a", b"x", replaces=CREATE, **WAIT)
    store.set_clock_offset(400)
    assert (await bucket.get("a", **WAIT)).hint is Hint.FAILED
    assert (await bucket.get("a", **WAIT)).body == b"x"
    assert bucket.traffic.keys_expired_s == 0


async def test_a_machine_an_hour_off_gets_a_session_at_its_second_try(store, bucket, env):
    store.set_clock_offset(3600)
    assert isinstance(await bucket.get("a", **WAIT), Unknown)
    for key in "abc":
        env.now_s += 30
        assert isinstance(await bucket.put(key, b"x", replaces=CREATE, **WAIT), Stored)
    assert bucket.time() == pytest.approx(time.time() + 3600, abs=100)


async def test_a_twin_takes_the_session_to_another_process(scripted, env):
    env.now_s = Environment().now()
    bucket, server = scripted()
    await bucket.get("a", **WAIT)
    twin = Place.of(b"", bucket).bucket()
    assert (await twin.get("a", **WAIT)).body == b"x"
    await twin.close()
    assert sessions_asked(server) == 1


@pytest.mark.parametrize("code", ["AccessDenied", "InvalidAccessKeyId"])
async def test_refusals_there_do_not_run_the_stores_login_program_again(serve, open_bucket, env, tmp_path, code):
    server = serve(lambda request: refusal(403, code) if is_for_session(request) else OBJECT)
    (tmp_path / "keys").write_text('{"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "secret"}')
    (tmp_path / "config").write_text(f"[default]\ncredential_process = sh -c 'cd {tmp_path}; echo >>runs; cat keys'\n")
    environ = {"HOME": str(tmp_path), "AWS_CONFIG_FILE": f"{tmp_path}/config", "AWS_ENDPOINT_URL": server.endpoint}
    own = open_bucket("s3://b/p", environ, env)
    express = own.at(f"s3://{EXPRESS_BUCKET}")
    for _ in range(4):
        assert (await own.get("a", **WAIT)).body == b"x"
        assert (await express.get("a", **WAIT)).hint is Hint.DENIED
        env.now_s += 20
    await express.close()
    assert (tmp_path / "runs").read_text() == "\n"


async def test_requests_and_signatures_match_botocores(scripted):
    bucket, server = scripted(objects=refusal(412, "PreconditionFailed"), AWS_SESSION_TOKEN="own")
    key = "a b+c%2F/é🪣"
    await bucket.get(key, unless_etag='"e"', start=3, length=4, **WAIT)
    await bucket.put(key, b"body", replaces=CREATE, **WAIT)
    await bucket.put(key, b"", replaces='"e"', **WAIT)
    await bucket.list("in/", token="a/b+c==", **WAIT)
    await bucket.delete([key], **WAIT)
    await bucket.delete(["a", "b"], **WAIT)
    ours, server.requests = server.requests, []

    s3, named = s3_client(server.environ), {"Key": f"p/{key}"}
    for call, arguments in [
        (s3.get_object, named | {"IfNoneMatch": '"e"', "Range": "bytes=3-6"}),
        (s3.put_object, named | {"Body": b"body", "IfNoneMatch": "*"}),
        (s3.put_object, named | {"Body": b"", "IfMatch": '"e"'}),
        (s3.list_objects_v2, {"Prefix": "p/in/", "ContinuationToken": "a/b+c=="}),
        (s3.delete_object, named),
        (s3.delete_objects, {"Delete": {"Quiet": True, "Objects": [{"Key": "p/a"}, {"Key": "p/b"}]}}),
    ]:
        with pytest.raises(s3.exceptions.ClientError, match="PreconditionFailed"):
            call(Bucket=EXPRESS_BUCKET, **arguments)
    assert list(map(substance, ours)) == list(map(substance, server.requests))

    assert [sent.headers["x-amz-security-token"] for sent in ours] == ["own"] + 6 * [None]
    scope = "s3express", "us-east-1"
    for sent in ours:
        signer = S3ExpressAuth(Credentials("S", "hunter2", "to/ken+=="), *scope, identity_cache=None)
        if is_for_session(sent):
            signer = S3SigV4Auth(Credentials(*KEYS.values(), "own"), *scope)
        headers = {name: value for name, value in sent.headers.items() if name != "authorization"}
        request = AWSRequest(sent.method, server.endpoint + sent.target, headers, sent.body)
        request.context["timestamp"] = headers["x-amz-date"]
        signature = signer.signature(signer.string_to_sign(request, signer.canonical_request(request)), request)
        assert sent.headers["authorization"].startswith(f"AWS4-HMAC-SHA256 Credential={signer.scope(request)}, ")
        assert sent.headers["authorization"].endswith(f"Signature={signature}")


def substance(request):
    """Without the headers that only describe the client, or depend on how a body's XML is spelt."""
    ignored = {"x-amz-date", "x-amz-checksum-mode", "x-amz-security-token"}
    headers = {name.lower(): value for name, value in request.headers.items() if name.lower() not in ignored}
    if request.method == "POST":
        headers |= {name: len(headers[name]) for name in ("x-amz-content-sha256", "x-amz-checksum-crc32")}
    kept = {
        name: value
        for name, value in headers.items()
        if name.startswith(("x-amz", "if-", "range", "host", "content-md5"))
    }
    target = urlsplit(request.target)
    return request.method, target.path, parse_qs(target.query, keep_blank_values=True), kept


def test_a_directory_bucket_is_refused_as_the_place_of_a_store(store, url, tmp_path):
    there = store.express_url("store")
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a") as db:
        for call in (
            lambda: bucketlog.init(there, tmp_path / "b"),
            lambda: bucketlog.join(there, tmp_path / "b"),
            lambda: db.backup(there),
            lambda: db.move(there),
            lambda: bucketlog.recover(tmp_path / "a", to=there),
        ):
            with pytest.raises(bucketlog.InvalidInput, match=r"directory bucket.*general purpose"):
                call()
    assert store.stats().express().requests() == 0
