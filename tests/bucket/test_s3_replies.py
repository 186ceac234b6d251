"""Replies that no honest S3 would give, and requests that must not be sent."""

import asyncio
import socket
import struct
import time

import pytest
from support.scripted_server import KEYS, refusal, reply

from bucketlog.bucket.http.connections import Connection
from bucketlog.bucket.interface import CREATE, Deleted, Fetched, Hint, Listed, NotModified, Page, Stored
from bucketlog.environment import Environment

ON_BOTH_LOOPS = True
WAIT = {"timeout_s": 30}
ETAG = '"abc"'
OK = reply(body=b"0123456789", etag=ETAG)
DATE = "2027-01-05T18:49:18.000Z"
ENTRY = (
    f"<Contents><Key>{{}}</Key><LastModified>{DATE}</LastModified><ETag>&quot;e&quot;</ETag><Size>3</Size></Contents>"
)
COMPLETE = "<IsTruncated>false</IsTruncated>"


def listing(inside):
    return reply(body=f'<?xml version="1.0"?>\n<ListBucketResult xmlns="s3">{inside}</ListBucketResult>'.encode())


def then_hang_up(data):
    return lambda request: request.socket.sendall(data)


@pytest.mark.parametrize(
    "answer",
    [
        reply(body=b"0123456789"),
        reply(body=b"0123456789", etag='W/"abc"'),
        reply(204, etag=ETAG),
        reply(206, b"2345", etag=ETAG),
        reply(206, b"3456", etag=ETAG, content_range="bytes 3-6/10"),
        reply(206, b"23", etag=ETAG, content_range="bytes 2-3/10"),
        reply(206, b"234", etag=ETAG, content_range="bytes 2-5/10"),
        reply(206, b"2345", etag=ETAG, content_range="bytes 2-5/4"),
        reply(206, b"2345", etag=ETAG, content_range="bytes 2-5/*"),
        reply(body=b"0", etag=ETAG),
        reply(304),
        reply(304, etag=ETAG),
        reply(302, location="/elsewhere"),
        reply(101, upgrade="websocket", connection="upgrade"),
        b"SSH-2.0-OpenSSH\r\n",
        then_hang_up(reply(body=b"0123456", etag=ETAG, content_length=10)),
        then_hang_up(reply(body=b"0123456", etag=ETAG, content_length=None)),
        then_hang_up(reply(body=b"7\r\n0123456\r\n", etag=ETAG, content_length=None, transfer_encoding="chunked")),
    ],
    ids=lambda _: "",
)
async def test_a_doubtful_read_is_unknown(scripted, answer):
    bucket, server = scripted(answer)
    assert (await bucket.get("k", start=2, length=4, unless_etag='"mine"', **WAIT)).hint is Hint.FAILED
    assert len(server.requests) == 1


@pytest.mark.parametrize(
    "answer",
    [
        OK,
        b"HTTP/1.1 100 Continue\r\n\r\n" + OK,
        reply(206, b"1234567", etag=ETAG, content_range="bytes 1-7/10"),
        reply(200, b"2345", etag=ETAG, content_range="bytes 2-5/10"),
        reply(
            body=b"4\r\n0123\r\n6\r\n456789\r\n0\r\n\r\n", etag=ETAG, content_length=None, transfer_encoding="chunked"
        ),
    ],
    ids=lambda _: "",
)
async def test_a_reply_that_holds_the_range_is_cut_to_it(scripted, answer):
    bucket, _ = scripted(answer)
    assert await bucket.get("k", start=2, length=4, **WAIT) == Fetched(b"2345", ETAG, 10)


async def test_replies_split_anywhere_share_one_connection(scripted):
    def in_two_pieces(request):
        split = len(server.requests)
        request.socket.sendall(OK[:split])
        time.sleep(0.002)
        return OK[split:]

    bucket, server = scripted(in_two_pieces)
    for _ in OK:
        assert await bucket.get("k", **WAIT) == Fetched(b"0123456789", ETAG, 10)
    assert len({request.port for request in server.requests}) == 1


async def test_a_large_body_cut_short_is_not_padded(scripted):
    bucket, _ = scripted(then_hang_up(reply(body=b"x" * 999_999, etag=ETAG, content_length=1_000_000)))
    assert (await bucket.get("k", **WAIT)).hint is Hint.FAILED


async def test_a_large_body_arrives_while_a_profiler_keeps_the_loops_views_of_it(scripted, monkeypatch):
    kept, honest, body = [], Connection.get_buffer, bytes(range(256)) * 10_000
    monkeypatch.setattr(Connection, "get_buffer", lambda *arguments: kept.append(honest(*arguments)) or kept[-1])
    bucket, _ = scripted(reply(body=body, etag=ETAG))
    assert (await bucket.get("k", **WAIT)).body == body


async def test_a_304_may_announce_the_objects_length(scripted):
    bucket, _ = scripted(reply(304, etag=ETAG, content_length=10))
    for _ in range(2):
        assert await bucket.get("k", unless_etag=ETAG, **WAIT) == NotModified()


async def test_a_304_that_was_not_asked_for_is_unknown(scripted):
    bucket, _ = scripted(reply(304, etag=ETAG))
    assert (await bucket.get("k", **WAIT)).hint is Hint.FAILED


@pytest.mark.parametrize("answer", [reply(), reply(body=b"<html>", etag=ETAG), reply(204, etag=ETAG)], ids=lambda _: "")
async def test_a_doubtful_write_is_unknown(scripted, answer):
    bucket, _ = scripted(answer)
    assert (await bucket.put("k", b"x", replaces=CREATE, **WAIT)).hint is Hint.FAILED


@pytest.mark.parametrize(
    "answer",
    [
        reply(),
        reply(body=b"<html><body>Sign in</body></html>"),
        refusal(200, "InternalError"),
        reply(body=b"<ListBucketResult><IsTruncated>false</IsTruncated><Contents>"),
        listing(""),
        listing("<IsTruncated>true</IsTruncated>"),
        listing(COMPLETE + ENTRY.format("elsewhere/k")),
        listing(COMPLETE + ENTRY.format("p/&bad;")),
        listing(COMPLETE + ENTRY.format("p/k") + ENTRY.format("p/l")[:-5]),
        listing(COMPLETE + ENTRY.format("p/k").replace("<Contents>", "<Contents >")),
        listing(COMPLETE + ENTRY.format("p/k").replace(">3<", ">many<")),
        listing(COMPLETE + ENTRY.format("p/k").replace("01-05", "01,05")),
        listing(COMPLETE + ENTRY.format("p/k") + "<Contents><Key>p/l</Key></Contents>"),
    ],
    ids=lambda _: "",
)
async def test_a_doubtful_listing_is_not_an_empty_one(scripted, answer):
    bucket, _ = scripted(answer)
    assert (await bucket.list("", **WAIT)).hint is Hint.FAILED


@pytest.mark.parametrize(("encoding", "key"), [("<EncodingType>url</EncodingType>", "a b%&"), ("", "a+b%25&")])
async def test_listed_keys_are_unescaped_only_if_the_server_escaped_them(scripted, encoding, key):
    bucket, _ = scripted(listing(COMPLETE + ENTRY.format("p/") + ENTRY.format("p/a+b%25&amp;") + encoding))
    assert await bucket.list("", **WAIT) == Page([Listed(key, '"e"', 3, 1_799_174_958)], None)


async def test_a_batch_that_was_partly_refused_is_not_deleted(scripted):
    bucket, _ = scripted(reply(body=b"<DeleteResult><Error><Code>AccessDenied</Code></Error></DeleteResult>"))
    assert (await bucket.delete(["a", "b"], **WAIT)).hint is Hint.DENIED


async def test_bad_requests_are_not_sent(scripted):
    bucket, server = scripted(OK)
    answers = await asyncio.gather(
        *(bucket.get(key, **WAIT) for key in ("", "k" * 1023, "\ud800")),
        *(bucket.put("k", b"x", replaces=etag, **WAIT) for etag in ("", '"a"\r\nx: y', '"a", "b"')),
        bucket.get("k", start=-1, **WAIT),
        bucket.list("\ud800", **WAIT),
        bucket.delete(["k"] * 1001, **WAIT),
        bucket.delete(["k", ""], **WAIT),
    )
    assert {answer.hint for answer in answers} == {Hint.UNSENT}
    assert server.requests == []


async def test_a_refused_connection_is_unsent(open_bucket):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        bucket = open_bucket("s3://b", KEYS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{unused.getsockname()[1]}"})
        assert (await bucket.put("k", b"x", replaces=CREATE, **WAIT)).hint is Hint.UNSENT


async def test_a_server_that_resets_every_connection_raises_nothing(scripted):
    def reset(connection, _):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()

    bucket, server = scripted(OK)
    server.process_request = reset
    for _ in range(50):
        answers = await asyncio.gather(*(bucket.put("k", b"x", replaces=CREATE, **WAIT) for _ in range(8)))
        assert {answer.hint for answer in answers} <= {Hint.UNSENT, Hint.FAILED}


async def test_a_surplus_reply_is_not_given_to_the_next_request(scripted):
    bucket, server = scripted(OK + reply(body=b"stray", etag=ETAG))
    for _ in range(2):
        assert (await bucket.get("k", **WAIT)).body == b"0123456789"
    assert len({request.port for request in server.requests}) == 2


async def test_connections_are_reused_unless_they_have_been_idle(scripted):
    class Suspended(Environment):
        now_s = 0.0

        def now(self):
            return self.now_s

    env = Suspended()
    bucket, server = scripted(OK, env)
    for env.now_s in (0, 3, 20, 39):
        await bucket.get("k", **WAIT)
    first, second, third, fourth = (request.port for request in server.requests)
    assert first == second == third != fourth


async def test_a_connection_whose_upload_was_refused_early_is_dropped(serve, open_bucket):
    server = serve(lambda request: OK if request.method == "GET" else refusal(412, "No"), reads_bodies=False)
    bucket = open_bucket("s3://b", KEYS | {"AWS_ENDPOINT_URL": server.endpoint})
    assert (await bucket.put("k", b"x" * 1000, replaces=CREATE, **WAIT)).status == 412
    assert (await bucket.get("k", **WAIT)).body == b"0123456789"


async def test_a_slow_upload_may_outlast_the_timeout(serve, open_bucket):
    def read_slowly(request):
        for _ in range(40):
            request.stream.read(100_000)
            time.sleep(0.05)
        return reply(etag=ETAG)

    server = serve(read_slowly, reads_bodies=False)
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    bucket = open_bucket("s3://b", KEYS | {"AWS_ENDPOINT_URL": server.endpoint})
    assert await bucket.put("k", bytes(4_000_000), replaces=CREATE, timeout_s=1) == Stored(ETAG)


async def test_messages_hold_no_secret_and_no_control_character(scripted):
    bucket, _ = scripted(refusal(400, "InvalidToken", "the-token test-secret \x1b[2J"), AWS_SESSION_TOKEN="the-token")
    detail = (await bucket.get("k", **WAIT)).detail
    assert detail == r"HTTP 400 InvalidToken: [secret] [secret] \x1b[2J"


async def test_a_strangers_date_is_ignored(scripted):
    bucket, _ = scripted(reply(502, b"<html>", date="Mon, 01 Jan 2001 00:00:00 GMT"))
    await bucket.get("k", **WAIT)
    assert bucket.time() is None


async def test_a_listing_that_ends_with_its_connection_is_read_only_if_whole(scripted):
    body = f"<ListBucketResult>{COMPLETE}</ListBucketResult>".encode()
    for length in len(body), len(body) - 1, body.index(b"</List"), 0:
        bucket, _ = scripted(then_hang_up(reply(body=body[:length], content_length=None)))
        assert isinstance(await bucket.list("", **WAIT), Page) == (length == len(body))


async def test_a_setting_that_ends_with_its_connection_is_read_only_if_whole(scripted):
    rule = "<Rule><ID>tidy</ID><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>"
    body = f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode()
    bucket, _ = scripted(then_hang_up(reply(body=body, content_length=None)))
    assert "tidy" in await bucket.lifecycle_threat(**WAIT)
    for length in len(body) - 1, 0:
        bucket, _ = scripted(then_hang_up(reply(body=body[:length], content_length=None)))
        assert (await bucket.lifecycle_threat(**WAIT)).hint is Hint.FAILED


async def test_a_refusal_and_a_deletions_result_may_end_with_their_connections(scripted):
    bucket, _ = scripted(then_hang_up(refusal(404, "NoSuchKey", content_length=None)))
    assert (await bucket.get("k", **WAIT)).hint is Hint.MISSING
    bucket, _ = scripted(then_hang_up(reply(body=b"<DeleteResult/>", content_length=None)))
    assert await bucket.delete(["a", "b"], **WAIT) == Deleted()


async def test_an_object_may_not_end_with_its_connection_even_if_it_is_xml(scripted):
    bucket, _ = scripted(then_hang_up(reply(body=b"<a/>", etag=ETAG, content_length=None)))
    assert (await bucket.get("k", **WAIT)).hint is Hint.FAILED
    assert (await bucket.get_version("k", "1", **WAIT)).hint is Hint.FAILED
