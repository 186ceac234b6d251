"""Fixtures for tests of the S3 client."""

import contextlib
import http.client
from urllib.parse import urlsplit

import pytest
from support.scripted_server import ScriptedServer, reply


@pytest.fixture
def serve():
    with contextlib.ExitStack() as stack:
        yield lambda answer, **options: stack.enter_context(ScriptedServer(answer, **options))


@pytest.fixture
def front(store, serve):
    """Starts a server before the test store, which adds headers to each reply and answers some queries itself."""

    def start(answers, **extra):
        def answer(request):
            if own := answers.get(request.target.partition("?")[2]):
                return own
            connection = http.client.HTTPConnection(urlsplit(store.endpoint).netloc)
            connection.request(request.method, request.target, request.body, dict(request.headers))
            with connection.getresponse() as said:
                headers = {name.lower().replace("-", "_"): value for name, value in said.getheaders()}
                whole = reply(said.status, said.read(), **headers, **extra)
            connection.close()
            return whole

        endpoint = serve(answer).endpoint
        return {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}

    return start
