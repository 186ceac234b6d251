"""One contract, kept against the test store, MinIO, Ceph RGW and SeaweedFS."""

import asyncio
import os
import random
import time
from unittest.mock import ANY

import pytest

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import CREATE, Deleted, Fetched, Hint, NotModified, Page, Stored, Unknown
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.bucket.traits import Traits
from bucketlog.environment import Environment

ON_BOTH_LOOPS = True
WAIT = {"timeout_s": 30}
CONTROL_KEYS = ["bell\x07", "escape\x1b[2J", "plain"]
ODD_KEYS = [
    "space and+plus",
    "100%25%",
    "q?a=b&c#d",
    "<Key>&amp;'\"",
    "line\r\nx-amz-acl: public-read",
    "tab\t",
    "é/日本/🪣",
    "~*:;,=@$!()[]{}^`|",
    "dots../..dots",
]


@pytest.fixture(params=["store", "minio", "ceph", "seaweedfs"])
def server(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def bucket(request, server, open_bucket):
    bucket = open_bucket(server.url(f"contract {os.urandom(4).hex()}/é"), server.environ())
    bucket.traits.choose(Traits(bare_etags=request.node.callspec.params["server"] == "ceph"))
    return bucket


async def create(bucket, key, body=b"x"):
    stored = await bucket.put(key, body, replaces=CREATE, **WAIT)
    assert isinstance(stored, Stored), stored
    return stored.etag


async def keys(bucket, prefix="", after=""):
    found, token = [], None
    while True:
        page = await bucket.list(prefix, after=after, token=token, **WAIT)
        found += [entry.key for entry in page.entries]
        if (token := page.next_token) is None:
            return found


async def test_writes_obey_their_conditions(bucket):
    first = await create(bucket, "k", b"one")
    assert (await bucket.put("k", b"two", replaces=CREATE, **WAIT)).hint is Hint.RACED
    second = await bucket.put("k", b"two", replaces=first, **WAIT)
    stale = await bucket.put("k", b"three", replaces=first, **WAIT)
    assert (stale.hint, stale.status, stale.code) == (Hint.RACED, 412, "PreconditionFailed")
    assert await bucket.get("k", unless_etag=first, **WAIT) == Fetched(b"two", second.etag, 3, modified=ANY)
    assert await bucket.get("k", unless_etag=second.etag, **WAIT) == NotModified()


async def test_one_racer_wins(bucket):
    etag = await create(bucket, "k")
    answers = await asyncio.gather(*(bucket.put("k", b"%d" % n, replaces=etag, **WAIT) for n in range(24)))
    [winner] = [n for n, answer in enumerate(answers) if isinstance(answer, Stored)]
    assert (await bucket.get("k", **WAIT)).body == b"%d" % winner


async def test_a_missing_key_is_unknown(bucket):
    answer = await bucket.get("nothing", **WAIT)
    assert (answer.hint, answer.status, answer.code) == (Hint.MISSING, 404, "NoSuchKey")
    with pytest.raises(TypeError):
        bool(answer)


async def test_a_missing_bucket_is_not_a_missing_key(server, open_bucket):
    answer = await open_bucket("s3://no-such-bucket/p", server.environ()).get("k", **WAIT)
    assert (answer.hint, answer.code) == (Hint.DENIED, "NoSuchBucket")


async def test_a_wrong_secret_is_denied(server, open_bucket):
    bucket = open_bucket(server.url("p"), server.environ() | {"AWS_SECRET_ACCESS_KEY": "wrong-secret"})
    answer = await bucket.get("k", **WAIT)
    assert (answer.hint, answer.code) == (Hint.DENIED, "SignatureDoesNotMatch")


async def test_a_read_tells_when_the_object_was_stored(bucket):
    before = time.time()
    await create(bucket, "k", b"body")
    after = time.time()
    for length in None, 1:
        assert before - 2 <= (await bucket.get("k", length=length, **WAIT)).modified <= after + 1


async def test_ranges(bucket):
    body = bytes(range(100))
    etag = await create(bucket, "k", body)
    for start, length in [(0, 1), (0, 100), (0, 500), (10, 20), (99, 5), (40, None), (7, 0)]:
        expected = Fetched(body[start:][:length], etag, 100, modified=ANY)
        assert await bucket.get("k", start=start, length=length, **WAIT) == expected
    for last in 1, 30, 100, 500:
        assert await bucket.get("k", last=last, **WAIT) == Fetched(body[-last:], etag, 100, modified=ANY)
    assert (await bucket.get("k", start=100, length=1, **WAIT)).status == 416
    assert await bucket.get("k", unless_etag=etag, length=10, **WAIT) == NotModified()


@pytest.mark.parametrize("size", [0, 32 << 10, (32 << 10) + 1, 9_000_001])
async def test_bodies_of_any_size(bucket, size):
    body = random.Random(size).randbytes(size)
    etag = await create(bucket, "k", body)
    assert await bucket.get("k", **WAIT) == Fetched(body, etag, size, modified=ANY)
    assert isinstance(await bucket.put("k", body, replaces=CREATE, **WAIT), Unknown)
    assert await bucket.get("k", unless_etag=etag, **WAIT) == NotModified()


@pytest.mark.parametrize("names", [ODD_KEYS, CONTROL_KEYS], ids=["odd", "control"])
async def test_any_key_text_is_safe(bucket, names):
    etags = {key: await create(bucket, key, key.encode()) for key in names}
    for key in names:
        assert (await bucket.get(key, **WAIT)).body == key.encode()
        if not (bucket.traits.known.bare_etags and key in CONTROL_KEYS[:2]):  # Ceph echoes those in malformed XML
            assert await keys(bucket, key) == [key]
    page = await bucket.list("", **WAIT)
    assert {entry.key: (entry.etag, entry.size) for entry in page.entries} == {
        key: (etag, len(key.encode())) for key, etag in etags.items()
    }
    assert await bucket.delete(names, **WAIT) == Deleted()
    assert await bucket.list("", **WAIT) == Page([], None)


async def test_listing_pages_and_deleting_a_thousand(bucket):
    names = [f"many/{n:04}" for n in range(1030)]
    client = BucketClient(bucket, Environment(), 60)  # a new SeaweedFS can answer such a crowd with a 500
    for first in range(0, len(names), 50):
        await asyncio.gather(*(client.create(key, b"x") for key in names[first : first + 50]))
    await create(bucket, "other")
    assert await keys(bucket, "many/") == names
    assert await keys(bucket, "many/", after="many/0009") == names[10:]
    assert await bucket.delete(names[:1000], **WAIT) == Deleted()
    assert await keys(bucket) == [*names[1000:], "other"]


@pytest.mark.parametrize("absent", [[], ["a"], ["a", "b"]])
async def test_deleting_what_is_not_there(bucket, absent):
    assert await bucket.delete(absent, **WAIT) == Deleted()


async def test_the_probe_passes_and_cleans_up(bucket):
    await require_conditional_writes(bucket, Environment(), 60, keep=False)
    assert await keys(bucket) == []


async def test_a_machine_an_hour_off_works_after_one_reply(server, open_bucket):
    class Skewed(Environment):
        def wall_time(self):
            return super().wall_time() + 3600

    bucket = open_bucket(server.url(os.urandom(4).hex()), server.environ(), Skewed())
    assert bucket.time() is None
    first = await bucket.get("k", **WAIT)
    assert (first.hint, first.code) == (Hint.FAILED, "RequestTimeTooSkewed")
    await create(bucket, "k")
    assert bucket.time() == pytest.approx(Environment().wall_time(), abs=30)
