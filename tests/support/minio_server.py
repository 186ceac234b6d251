"""A real MinIO on loopback, for the tests that must pass against more than our own store."""

import os
import secrets
import subprocess
import time
from contextlib import contextmanager
from dataclasses import dataclass

import boto3
import botocore.config
import botocore.exceptions

from bucketlog_lab.store.server.ports import bound_socket
from bucketlog_lab.store.settings import client_environ

START_TIMEOUT_S = 60


def s3_client(environ, **config):
    """Plain boto3, aimed by the given variables. It never retries, so each call is one request."""
    return boto3.client(
        "s3",
        endpoint_url=environ["AWS_ENDPOINT_URL"],
        region_name=environ["AWS_REGION"],
        aws_access_key_id=environ["AWS_ACCESS_KEY_ID"],
        aws_secret_access_key=environ["AWS_SECRET_ACCESS_KEY"],
        aws_session_token=environ.get("AWS_SESSION_TOKEN"),
        config=botocore.config.Config(retries={"total_max_attempts": 1}, max_pool_connections=32, **config),
    )


@dataclass
class Minio:
    endpoint: str
    secret_key: str
    bucket: str = "bucketlog"

    def url(self, prefix):
        return f"s3://{self.bucket}/{prefix}"

    def environ(self):
        return client_environ(self.endpoint, "minio-test", self.secret_key)


@contextmanager
def running_minio(folder):
    # MinIO binds seconds later. Until then this keeps the kernel from giving the port to another test's server.
    reservation = bound_socket("127.0.0.1", 0, shared=False)
    address = f"127.0.0.1:{reservation.getsockname()[1]}"
    minio = Minio(f"http://{address}", secrets.token_hex(16))
    environ = {
        "PATH": os.environ["PATH"],
        "HOME": str(folder),
        "MINIO_ROOT_USER": minio.environ()["AWS_ACCESS_KEY_ID"],
        "MINIO_ROOT_PASSWORD": minio.secret_key,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }
    log = folder / "minio.log"
    with log.open("w") as output:
        command = ["minio", "server", "--quiet", "--address", address, str(folder / "data")]
        process = subprocess.Popen(command, env=environ, stdout=output, stderr=output)
    try:
        with reservation:
            create_bucket_when_up(minio, process, log)
        yield minio
    finally:
        process.kill()
        process.wait()


def site_admin(minio):
    from minio import MinioAdmin
    from minio.credentials import StaticProvider

    keys = StaticProvider(minio.environ()["AWS_ACCESS_KEY_ID"], minio.secret_key)
    return MinioAdmin(endpoint=minio.endpoint.removeprefix("http://"), credentials=keys, secure=False)


def replicate(first, second):
    """Makes two sites that replicate to each other. The second must be empty."""
    from minio.datatypes import PeerSite

    s3_client(second.environ()).delete_bucket(Bucket=second.bucket)
    site_admin(first).add_site_replication(
        [
            PeerSite(name, site.endpoint, site.environ()["AWS_ACCESS_KEY_ID"], site.secret_key)
            for name, site in [("first", first), ("second", second)]
        ]
    )


def end_replication(site):
    """The SDK's own call for this encrypts a body that the server expects plain."""
    from minio.minioadmin import _COMMAND

    site_admin(site)._url_open(
        method="PUT", command=_COMMAND.SITE_REPLICATION_REMOVE, query_params={"api-version": "1"}, body=b'{"all":true}'
    )


def create_bucket_when_up(minio, process, log):
    """SeaweedFS makes a bucket some 20 s before it can store a large object."""
    client, place = s3_client(minio.environ()), {"Bucket": minio.bucket, "Key": "ready"}
    _when_up(lambda: client.create_bucket(Bucket=minio.bucket), process, log)
    _when_up(lambda: client.put_object(**place, Body=bytes(9 << 20)), process, log)
    client.delete_object(**place)


def _when_up(request, process, log):
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            return request()
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError) as error:
            if process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"The server did not start: {log.read_text()}") from error
            time.sleep(0.1)
