import asyncio
import contextlib
import os
import random
import shutil
import socket
import ssl
import struct
import subprocess
import time

import pytest
from support.scripted_server import KEYS, reply
from support.waiting import readable

from bucketlog.bucket.http import host
from bucketlog.bucket.interface import CREATE, Fetched, Hint, Stored

ON_BOTH_LOOPS = True
WAIT = {"timeout_s": 30}
OK = reply(body=b"hello", etag='"e"')


@pytest.fixture(autouse=True)
def forget_trusted_certificates():
    host.tls_context.cache_clear()


@pytest.fixture
def secure(serve, certificate, open_bucket):
    def start(answer=OK, host="127.0.0.1", **variables):
        server = serve(answer, certificate=certificate)
        endpoint = server.endpoint.replace("127.0.0.1", host)
        return open_bucket("s3://b/p", {**KEYS, "AWS_ENDPOINT_URL": endpoint, **variables}), server

    return start


async def test_an_untrusted_server_is_sent_nothing(secure):
    bucket, server = secure()
    answer = await bucket.put("k", b"x", replaces=CREATE, **WAIT)
    assert (answer.hint, answer.code, server.requests) == (Hint.UNSENT, "BadCertificate", [])


async def test_the_certificate_must_name_the_host(secure, certificate):
    bucket, _ = secure(host="localhost", AWS_CA_BUNDLE=certificate[0])
    assert (await bucket.get("k", **WAIT)).code == "BadCertificate"


async def test_large_bodies_cross_a_connection_trusted_by_the_ca_bundle(secure, certificate):
    body = random.Random(1).randbytes(12_000_000)
    bucket, server = secure(
        lambda request: reply(body=b"" if request.body else body, etag='"e"'), AWS_CA_BUNDLE=certificate[0]
    )
    assert await bucket.put("k", body, replaces=CREATE, **WAIT) == Stored('"e"')
    assert server.requests[0].body == body
    assert (await bucket.get("k", **WAIT)).body == body


@pytest.mark.parametrize("chunked", [False, True])
@pytest.mark.parametrize("size", [100_000, 3_000_000])
async def test_a_body_survives_the_server_closing_right_after_it(secure, certificate, size, chunked):
    body = random.Random(size).randbytes(size)
    framed = b"%x\r\n%s\r\n0\r\n\r\n" % (size, body) if chunked else body
    framing = {"content_length": None, "transfer_encoding": "chunked"} if chunked else {}
    answer = reply(body=framed, etag='"e"', connection="close", **framing)
    bucket, _ = secure(lambda request: request.socket.sendall(answer), AWS_CA_BUNDLE=certificate[0])
    for _ in range(10):
        assert (await bucket.get("k", **WAIT)).body == body


@pytest.mark.parametrize("place", ["file", "folder"])
async def test_the_systems_certificates_are_trusted(secure, certificate, tmp_path, monkeypatch, place):
    monkeypatch.setenv("SSL_CERT_DIR", str(tmp_path))
    if place == "file":
        monkeypatch.setenv("SSL_CERT_FILE", certificate[0])
    else:
        shutil.copy(certificate[0], tmp_path)
        subprocess.run(["openssl", "rehash", tmp_path], check=True)
    bucket, _ = secure()
    assert (await bucket.get("k", **WAIT)).body == b"hello"


async def test_a_missing_ca_bundle_is_named(secure, tmp_path):
    bucket, _ = secure(AWS_CA_BUNDLE=str(tmp_path / "gone.pem"))
    answer = await bucket.get("k", **WAIT)
    assert answer.hint is Hint.DENIED
    assert "gone.pem" in answer.detail


def tunnel(request):
    with socket.create_connection(("127.0.0.1", int(request.target.split(":")[1]))) as server:
        request.socket.sendall(b"HTTP/1.1 200 Connected\r\n\r\n")
        other = {server: request.socket, request.socket: server}
        while data := (source := readable(other)[0]).recv(65536):
            other[source].sendall(data)


@pytest.mark.parametrize(("no_proxy", "logins"), [("example.com", ["Basic bWU6cEBzcw=="]), ("a, 127.0.0.1", [])])
async def test_a_proxy_carries_tls_unless_the_host_is_exempt(secure, serve, certificate, no_proxy, logins):
    proxy = serve(tunnel)
    proxy_url = proxy.endpoint.replace("//", "//me:p%40ss@")
    bucket, _ = secure(AWS_CA_BUNDLE=certificate[0], HTTPS_PROXY=proxy_url, NO_PROXY=no_proxy)
    assert (await bucket.get("k", **WAIT)).body == b"hello"
    assert [request.headers["proxy-authorization"] for request in proxy.requests] == logins


async def test_a_refusing_proxy_is_named_without_its_password(secure, serve):
    bucket, _ = secure(HTTPS_PROXY=serve(reply(407)).endpoint.replace("//", "//me:hunter2@"))
    answer = await bucket.get("k", **WAIT)
    assert answer.hint is Hint.UNSENT
    assert "HTTPS_PROXY" in answer.detail and "407" in answer.detail and "hunter2" not in answer.detail


@pytest.mark.parametrize("tls", [False, True])
async def test_resets_and_cancellations_at_any_moment_raise_nothing(serve, open_bucket, certificate, tls):
    chance = random.Random(1)
    complaints = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: complaints.append(context))

    def answer_then_reset(request):
        request.socket.sendall(reply(body=request.target.encode() * chance.choice([1, 50_000]), etag='"e"'))
        time.sleep(chance.uniform(0, 0.002))
        request.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        os.close(request.socket.detach())

    server = serve(answer_then_reset, certificate=certificate if tls else None, reads_bodies=False)
    bucket = open_bucket("s3://b", KEYS | {"AWS_ENDPOINT_URL": server.endpoint, "AWS_CA_BUNDLE": certificate[0]})
    fetched = []

    async def work(key):
        for _ in range(60):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(chance.choice([30, 30, chance.uniform(0, 0.01)])):
                    if chance.random() < 0.2:
                        await bucket.put(key, bytes(500_000), replaces=CREATE, **WAIT)
                    elif isinstance(answer := await bucket.get(key, **WAIT), Fetched):
                        fetched.append(answer.body in (f"/b/{key}".encode() * count for count in (1, 50_000)))

    await asyncio.gather(*(work(f"k{number}") for number in range(8)))
    assert fetched and all(fetched)
    assert complaints == []


async def test_a_proxy_may_itself_speak_tls(secure, serve, certificate):
    proxy = serve(tunnel, certificate=certificate)
    bucket, _ = secure(AWS_CA_BUNDLE=certificate[0], HTTPS_PROXY=proxy.endpoint)
    assert [(await bucket.get("k", **WAIT)).body for _ in range(3)] == [b"hello"] * 3
    assert len(proxy.requests) == 1


async def test_an_untrusted_server_is_sent_nothing_through_a_proxy(secure, serve):
    bucket, server = secure(HTTPS_PROXY=serve(tunnel).endpoint)
    assert ((await bucket.get("k", **WAIT)).code, server.requests) == ("BadCertificate", [])


async def test_a_plain_endpoint_is_reached_through_its_proxy_unless_it_is_local(serve, open_bucket):
    proxy, server = serve(OK), serve(OK)
    for endpoint in "http://store.invalid:9000", server.endpoint:
        variables = {"AWS_ENDPOINT_URL": endpoint, "http_proxy": proxy.endpoint.replace("http://", "me:p%40ss@")}
        assert (await open_bucket("s3://b/p", KEYS | variables).get("k", **WAIT)).body == b"hello"
    [request] = proxy.requests
    assert (request.target, request.headers["host"]) == ("http://store.invalid:9000/b/p/k", "store.invalid:9000")
    assert request.headers["proxy-authorization"] == "Basic bWU6cEBzcw=="
    assert "no-cache" in request.headers["cache-control"]


async def test_a_python_that_trusts_nobody_takes_botocores_authorities(secure, certificate, monkeypatch):
    assert os.path.isfile(host._botocore_bundle())
    for name in "SSL_CERT_FILE", "SSL_CERT_DIR", "REQUESTS_CA_BUNDLE":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr(ssl.SSLContext, "load_default_certs", lambda *_: None)
    monkeypatch.setattr(ssl, "get_default_verify_paths", lambda: ssl.DefaultVerifyPaths(*[None] * 6))
    monkeypatch.setattr(host, "_botocore_bundle", lambda: certificate[0])
    assert (await secure()[0].get("k", **WAIT)).body == b"hello"


async def test_a_chosen_authority_need_not_state_its_key_usage(serve, open_bucket, tmp_path):
    """Python 3.13 asks for that by default, and botocore does not."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    for command in (
        f"{new} -subj /CN=authority -out ca.pem -keyout ca.key",
        f"{new} -subj /CN=server -out server.pem -keyout server.key -CA ca.pem -CAkey ca.key"
        " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ):
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    server = serve(OK, certificate=(str(tmp_path / "server.pem"), str(tmp_path / "server.key")))
    variables = {**KEYS, "AWS_ENDPOINT_URL": server.endpoint, "AWS_CA_BUNDLE": str(tmp_path / "ca.pem")}
    assert (await open_bucket("s3://b/p", variables).get("k", **WAIT)).body == b"hello"
