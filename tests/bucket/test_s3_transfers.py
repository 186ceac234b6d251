"""What the client can tell of a transfer that is slow, and of bytes that fail their checksum."""

import asyncio
import socket
import time
from functools import partial

import pytest
from support.scripted_server import refusal, reply

from bucketlog.bucket.http import connections
from bucketlog.bucket.interface import CREATE, Fetched, Stored
from bucketlog.bucket.slowness import Headway

BODY = b"123456789"


async def test_transfers_that_share_a_slow_link_are_not_taken_for_dead(scripted):
    def trickle(request):  # 4 KiB/s each
        request.socket.sendall(reply(content_length=24 << 10, etag='"e"'))
        for _ in range(24):
            time.sleep(0.25)
            request.socket.sendall(bytes(1 << 10))
        return b""

    bucket, _ = scripted(trickle)
    headway = Headway(lambda: bucket.traffic)
    answers = await asyncio.gather(*(bucket.get("k", timeout_s=2.5) for _ in range(12)))
    assert all(isinstance(answer, Fetched) for answer in answers)
    assert [headway.was_made(), headway.was_made(), bucket.traffic.under_way] == [True, False, 0]


async def test_a_late_answer_is_not_a_slow_transfer(scripted):
    bucket, _ = scripted(lambda _: time.sleep(1.2) or reply(body=BODY, etag='"e"'))
    assert isinstance(await bucket.get("k", timeout_s=30), Fetched)
    assert bucket.traffic.moved_bytes == 0


@pytest.mark.parametrize(
    "checksum",
    [
        {"x_amz_checksum_crc64nvme": "rosUhgp5mIg="},  # the standard check values
        {"x_amz_checksum_crc32": "y/Q5Jg=="},
        {"x_amz_checksum_crc32c": "4waSgw=="},
        {"x_amz_checksum_sha1": "98O8HYCOBHMq32eZZczDTKeuNEE="},
        {"x_amz_checksum_sha256": "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="},
        {
            "x_amz_checksum_sha512": "2eZ2LdHI6vbWGzxhkvxAjU1tXxF20MKRabwk5xw/J0rS"
            "f81YEbMT1oH35V7ALXPUmclUVba1u1A6z1dPuo/+hQ=="
        },
        {"x_amz_checksum_md5": "JfnnlDI7RTiF9RgfG2JNCw=="},
        {"x_amz_checksum_xxhash64": "jLhB20DmroM="},
        {"x_amz_checksum_xxhash3": "ctyxi2ehff8="},
        {"x_amz_checksum_xxhash128": "MxGUd+3l3NXpcWQnaB1YYA=="},
    ],
)
async def test_a_server_vouches_only_for_the_bytes_of_its_checksum(scripted, checksum):
    bucket, _ = scripted(lambda it: reply(body=BODY, **checksum if it.headers["x-amz-checksum-mode"] else {}))
    assert [await bucket.vouches_for("k", body, timeout_s=30) for body in (BODY, b"123456788")] == [True, False]


async def test_a_server_with_no_checksum_vouches_for_nothing(scripted):
    bucket, _ = scripted(reply(body=BODY, etag='"e"'))
    assert not await bucket.vouches_for("k", BODY, timeout_s=30)


async def test_a_missing_key_that_s3_denies_costs_no_connection(scripted):
    bucket, server = scripted(refusal(403, "AccessDenied", server="AmazonS3"))
    for _ in range(3):
        await bucket.get("k", timeout_s=30)
    assert len({request.port for request in server.requests}) == 1


def hidden_link(request):
    """A proxy that has taken in the body, and needs two seconds to pass it on."""
    time.sleep(2 * bool(request.body))
    return reply(etag='"e"')


@pytest.mark.parametrize(("size", "is_answering", "gets_through"), [(1 << 20, 1, 1), (1 << 20, 0, 0), (50_000, 1, 0)])
async def test_a_bulky_upload_that_timed_out_gets_longer_if_the_server_answers(
    scripted, size, is_answering, gets_through
):
    bucket, _ = scripted(hidden_link)
    put = partial(bucket.put, "head", bytes(size), replaces=CREATE, timeout_s=1)
    assert (await put()).is_timeout
    if is_answering:
        await bucket.get("head", timeout_s=30)
    assert isinstance(await put(), Stored) == gets_through
    assert bucket.traffic.moved_bytes or not gets_through  # so its write's own time does not run out


@pytest.mark.parametrize(
    ("answer", "quick_s", "is_whole"),
    [(reply(etag='"e"'), 1e6, True), (reply(etag='"e"'), 1e-6, False), (refusal(503, "SlowDown"), 1e6, False)],
    ids=["quick", "slow", "refused"],
)
async def test_an_upload_is_queued_whole_only_after_a_quick_one(scripted, monkeypatch, answer, quick_s, is_whole):
    def noting_limit(connection, *arguments):
        limits.append(connection._socket.getsockopt(socket.IPPROTO_TCP, connections._TCP_NOTSENT_LOWAT))
        return exchange(connection, *arguments)

    limits, exchange, size = [], connections.Connection.exchange, 1 << 20
    monkeypatch.setattr(connections.Connection, "exchange", noting_limit)
    monkeypatch.setattr(connections, "_QUICK_UPLOAD_S", quick_s)
    bucket, _ = scripted(answer)
    for body in bytes(size), bytes(size), BODY:
        await bucket.put("head", body, replaces=CREATE, timeout_s=30)
    assert [limit >= size for limit in limits] == [False, is_whole, False]
