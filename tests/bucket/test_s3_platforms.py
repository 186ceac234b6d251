"""Pythons and kernels that lack what others have."""

import errno
import socket

import pytest
from support.scripted_server import KEYS, reply

from bucketlog.bucket.http import host


@pytest.fixture
def bucket(serve, certificate, open_bucket):
    host.tls_context.cache_clear()
    server = serve(reply(body=b"hello", etag='"e"'), certificate=certificate)
    return open_bucket("s3://b/p", {**KEYS, "AWS_ENDPOINT_URL": server.endpoint, "AWS_CA_BUNDLE": certificate[0]})


async def test_https_works_on_a_python_with_no_name_for_a_socket_option(bucket, monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    assert (await bucket.get("k", timeout_s=10)).body == b"hello"


async def test_https_works_on_a_kernel_that_refuses_the_option(bucket, monkeypatch):
    set_option = socket.socket.setsockopt

    def refusing(self, level, option, value):
        if level == socket.IPPROTO_TCP and option != socket.TCP_NODELAY:
            raise OSError(errno.ENOPROTOOPT, "Protocol not available")
        set_option(self, level, option, value)

    monkeypatch.setattr(socket.socket, "setsockopt", refusing)
    assert (await bucket.get("k", timeout_s=10)).body == b"hello"
