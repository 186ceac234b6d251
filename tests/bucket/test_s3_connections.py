"""Which connection and which address a request takes, and where redirects send it."""

import asyncio
import select
import socket
import subprocess
import sys
import threading
import uuid
from contextlib import suppress

import pytest
from support.scripted_server import KEYS, refusal, reply

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.http.dialer import Dialer
from bucketlog.bucket.interface import CREATE, Fetched, Hint, Stored
from bucketlog.environment import Environment

ON_BOTH_LOOPS = True
WAIT = {"timeout_s": 30}
OK = reply(etag='"e"')


class Stepped(Environment):
    now_s = 0.0

    def now(self):
        return self.now_s


def ports(server):
    return [request.port for request in server.requests]


async def open_connections(bucket, server, count):
    all_open = threading.Barrier(count)
    server.answer = lambda _: [all_open.wait(30), OK][1]
    await asyncio.gather(*(bucket.get("k", **WAIT) for _ in range(count)))
    server.answer = lambda _: OK


async def test_polls_keep_a_spare_connection_alive(scripted):
    bucket, server = scripted(OK, env := Stepped())
    await open_connections(bucket, server, 2)
    for env.now_s in range(100):
        await bucket.get("k", **WAIT)
    await open_connections(bucket, server, 2)
    assert len(set(ports(server))) == 2


async def test_quick_polls_leave_a_spare_connection_little_used(scripted):
    """S3 closes each after a hundred requests, and they must not all end together."""
    bucket, server = scripted(OK, env := Stepped())
    await open_connections(bucket, server, 2)
    for tick in range(100):
        env.now_s = tick / 10
        await bucket.get("k", **WAIT)
    assert 1 < min(map(ports(server).count, set(ports(server)))) < 30


async def test_no_request_is_sent_when_the_server_is_about_to_close(scripted):
    bucket, server = scripted(OK, env := Stepped())
    await bucket.get("k", **WAIT)
    server.answer, env.now_s = lambda _: None, 10
    assert (await bucket.get("k", **WAIT)).hint is Hint.FAILED
    server.answer = lambda _: OK
    for env.now_s in 10, 18, 27.8, 42:
        await bucket.get("k", **WAIT)
    _, _, new, after_8_s, after_10_s, after_14_s = ports(server)
    assert new == after_8_s != after_10_s == after_14_s


@pytest.mark.parametrize(("name", "connections"), [("AmazonS3", 1), ("MinIO", 2)])
async def test_a_lost_race_keeps_the_connection_where_that_is_safe(scripted, name, connections):
    bucket, server = scripted(refusal(412, "PreconditionFailed", server=name))
    for _ in range(2):
        await bucket.put("k", b"x", replaces=CREATE, **WAIT)
    assert len(set(ports(server))) == connections


async def test_a_connection_that_keeps_failing_is_left(scripted):
    bucket, server = scripted(lambda request: refusal(500, "InternalError") if request.port == ports(server)[0] else OK)
    answers = [await bucket.get("k", **WAIT) for _ in range(5)]
    assert [isinstance(answer, Fetched) for answer in answers] == [False, False, False, True, True]


async def test_after_a_change_of_network_the_idle_connections_are_not_all_tried(scripted):
    bucket, server = scripted(OK)
    await open_connections(bucket, server, 8)
    old = ports(server)
    server.answer = lambda request: b"" if request.port in old else OK
    assert [(await bucket.get("k", timeout_s=0.1)).hint for _ in range(2)] == [Hint.FAILED] * 2
    assert isinstance(await bucket.get("k", **WAIT), Fetched)


@pytest.fixture
def named(open_bucket, monkeypatch):
    """A bucket at a new name, which `look_up` gives loopback addresses for."""
    name, for_numbers = f"{uuid.uuid4().hex}.invalid", socket.getaddrinfo

    def start(look_up):
        def getaddrinfo(host, port, *_, flags=0, **__):
            if host != name.encode() or flags & socket.AI_NUMERICHOST:
                return for_numbers(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
            return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", address) for address in look_up()]

        monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
        return open_bucket("s3://b", KEYS | {"AWS_ENDPOINT_URL": f"http://{name}"})

    return start


def addresses(*found):
    return lambda: found


async def test_a_silent_first_address_is_passed_over(serve, named):
    with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.create_connection(full.getsockname()):
        bucket = named(addresses(full.getsockname(), serve(OK).server_address))
        assert isinstance(await bucket.get("k", **WAIT), Fetched)


@pytest.mark.parametrize("answer", [None, refusal(500, "InternalError")], ids=["hangs up", "500"])
async def test_a_failing_address_is_left_for_the_next(serve, named, answer):
    bucket = named(addresses(serve(answer, host="127.0.0.2").server_address, serve(OK).server_address))
    answers = [await bucket.get("k", **WAIT) for _ in range(4)]
    assert not isinstance(answers[0], Fetched) and isinstance(answers[-1], Fetched)


async def test_a_slow_resolver_is_waited_for_once(serve, named):
    server, resolved, lookups = serve(reply(etag='"e"', connection="close")), threading.Event(), []

    def look_up():
        lookups.append(resolved if not lookups else threading.Event())  # only the first ever ends
        lookups[-1].wait()
        return [server.server_address]

    bucket = named(look_up)
    assert [(await bucket.get("k", timeout_s=0.2)).hint for _ in range(3)] == [Hint.UNSENT] * 3
    assert len(lookups) == 1
    resolved.set()
    for _ in range(3):
        assert isinstance(await bucket.get("k", **WAIT), Fetched)


async def test_a_twin_needs_no_resolver_for_a_name_that_the_process_has_looked_up(serve, named):
    answers = [[serve(OK).server_address]]

    def look_up():
        if not answers:
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return answers.pop()

    twin = (bucket := named(look_up)).twin()
    assert isinstance(await bucket.get("k", **WAIT), Fetched)
    assert isinstance(await twin.get("k", **WAIT), Fetched)
    await twin.close()


def test_a_process_ends_while_the_resolver_is_silent():
    script = """
import asyncio, socket, threading
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment

def look_up(*_, flags=0, **__):
    if flags & socket.AI_NUMERICHOST:
        raise socket.gaierror
    threading.Event().wait()

socket.getaddrinfo = look_up
print(asyncio.run(S3Bucket("s3://b", Environment()).get("k", timeout_s=0.2)).code)
"""
    environ = KEYS | {"AWS_ENDPOINT_URL": "http://localhost:1", "AWS_CONFIG_FILE": "/dev/null"}
    assert subprocess.check_output([sys.executable, "-c", script], env=environ, timeout=30) == b"Unreachable\n"


@pytest.mark.parametrize("variables", [{}, {"AWS_REGION": "us-east-2"}, {"AWS_USE_FIPS_ENDPOINT": "false"}])
async def test_the_bucket_is_followed_to_its_region(scripted, variables):
    moved = refusal(301, "PermanentRedirect", x_amz_bucket_region="eu-west-1")
    bucket, _ = scripted(lambda it: OK if "/eu-west-1/s3/" in it.headers["authorization"] else moved, **variables)
    answer = await bucket.get("k", **WAIT)
    assert answer.hint is Hint.FAILED and "AWS_REGION=eu-west-1" in answer.detail
    assert isinstance(await bucket.get("k", **WAIT), Fetched)


async def test_a_temporary_redirect_is_followed_by_the_next_try_and_only_for_a_while(scripted, serve):
    other, env = serve(OK), Stepped()
    bucket, server = scripted(lambda it: refusal(307, "TemporaryRedirect", location=other.endpoint + it.target), env)
    assert (await bucket.put("a b", b"x", replaces=CREATE, **WAIT)).hint is Hint.FAILED
    assert await bucket.put("c", b"x", replaces=CREATE, **WAIT) == Stored('"e"')
    assert [(it.target, it.headers["if-none-match"]) for it in other.requests] == [("/b/p/c", "*")]
    server.answer, env.now_s = lambda _: OK, 1000
    await bucket.get("k", **WAIT)
    assert (len(server.requests), len(other.requests)) == (2, 1)


@pytest.mark.parametrize(
    ("tls", "code", "path"),
    [(True, "TemporaryRedirect", "/b/k"), (False, "", "/b/k"), (False, "TemporaryRedirect", "/login")],
)
async def test_a_redirect_out_of_tls_or_from_a_stranger_is_not_followed(
    serve, open_bucket, certificate, tls, code, path
):
    other = serve(OK)
    server = serve(refusal(307, code, location=other.endpoint + path), certificate=certificate if tls else None)
    bucket = open_bucket("s3://b", KEYS | {"AWS_ENDPOINT_URL": server.endpoint, "AWS_CA_BUNDLE": certificate[0]})
    assert [(await bucket.get("k", **WAIT)).status for _ in range(2)] == [307, 307]
    assert other.requests == []


async def test_the_first_connection_is_no_part_of_the_distance(scripted, monkeypatch):
    async def slowly(*arguments):
        env.now_s += 0.5
        return await connect(*arguments)

    def answer(_):
        env.now_s += 0.25
        return OK

    env, connect = Stepped(), Dialer.connect
    monkeypatch.setattr(Dialer, "connect", slowly)
    client = BucketClient(scripted(answer, env)[0], env, 30)
    await client.with_short_timeout(30, lambda s: client.bucket.get("k", timeout_s=s))
    assert client.distance_s == 0.25


@pytest.mark.parametrize("how", ["times out", "is cancelled"])
@pytest.mark.parametrize("replaces", ['"e"', CREATE])
async def test_an_abandoned_swap_hangs_up_only_once_it_is_answered(scripted, how, replaces):
    """MinIO frees the key's lock on a hang-up, though its write may still land after the next swap's."""
    arrived, abandoned, checked, hung_up = threading.Event(), threading.Event(), threading.Event(), []

    def answer(request):
        arrived.set()
        abandoned.wait(30)
        hung_up.append(bool(select.select([request.socket], [], [], 0.3)[0]))
        with suppress(OSError):
            request.socket.sendall(OK)
        hung_up.append(bool(select.select([request.socket], [], [], 30)[0]))
        checked.set()

    bucket, server = scripted(answer)
    put = asyncio.create_task(bucket.put("k", b"v", replaces=replaces, timeout_s=2 if how == "times out" else 30))
    await asyncio.to_thread(arrived.wait, 30)
    if how == "is cancelled":
        put.cancel()
    await asyncio.wait([put])
    abandoned.set()
    await asyncio.to_thread(checked.wait, 60)
    assert hung_up == [replaces == CREATE, True]
    server.answer = lambda _: OK
    assert isinstance(await bucket.get("k", **WAIT), Fetched) and len(set(ports(server))) == 2
