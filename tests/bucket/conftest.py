import asyncio
import contextlib
import subprocess

import pytest
import uvloop
from support.bucket_fixtures import front as front
from support.bucket_fixtures import serve as serve
from support.scripted_server import KEYS

from bucketlog.bucket.s3 import S3Bucket
from bucketlog.bucket.traits import Traits
from bucketlog.environment import Environment


def pytest_asyncio_loop_factories(config, item):
    if getattr(item.module, "ON_BOTH_LOOPS", False):
        return {"asyncio": asyncio.SelectorEventLoop, "uvloop": uvloop.new_event_loop}
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
async def open_bucket():
    async with contextlib.AsyncExitStack() as stack:

        def open_(url, environ=None, env=None):
            bucket = S3Bucket(url, env or Environment(), environ)
            bucket.traits.choose(Traits())  # so that each call is one request
            stack.push_async_callback(bucket.close)
            return bucket

        yield open_


@pytest.fixture
def scripted(serve, open_bucket):
    """A bucket whose server answers every request with `answer`, and that server."""

    def start(answer, env=None, **variables):
        server = serve(answer)
        return open_bucket("s3://b/p", {**KEYS, "AWS_ENDPOINT_URL": server.endpoint, **variables}, env), server

    return start


@pytest.fixture(scope="session")
def certificate(tmp_path_factory):
    """A self-signed certificate for 127.0.0.1, and its key."""
    folder = tmp_path_factory.mktemp("tls")
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=test"
        " -addext subjectAltName=IP:127.0.0.1 -addext keyUsage=digitalSignature,keyCertSign"
        " -out certificate.pem -keyout key.pem"
    )
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    return str(folder / "certificate.pem"), str(folder / "key.pem")
