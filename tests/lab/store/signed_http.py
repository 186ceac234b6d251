"""Signed requests on a bare connection, for seeing exactly what the store sends."""

import http.client
from contextlib import closing
from dataclasses import dataclass
from urllib.parse import urlsplit

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from bucketlog_lab.store import SECRET_KEY


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def code(self):
        return self.body.partition(b"<Code>")[2].partition(b"</Code>")[0].decode()


def connect(store):
    return http.client.HTTPConnection(urlsplit(store.endpoint).netloc, timeout=60)


def sign(store, method, url, body=b"", headers=None, client="test"):
    """Return the path and headers of a request for an s3:// URL."""
    path = url.removeprefix("s3:/")
    request = AWSRequest(method, store.endpoint + path, headers or {}, body)
    S3SigV4Auth(Credentials(client, SECRET_KEY), "s3", "us-east-1").add_auth(request)
    return path, dict(request.headers)


def begin(store, method, url, body=b"", headers=None, client="test"):
    """Send a request and leave its reply unread."""
    path, signed = sign(store, method, url, body, headers, client)
    connection = connect(store)
    connection.request(method, path, body, signed)
    return connection


def finish(connection):
    with closing(connection):
        reply = connection.getresponse()
        return Answer(reply.status, reply.headers, reply.read())


def ask(store, method, url, body=b"", headers=None, client="test"):
    return finish(begin(store, method, url, body, headers, client))
