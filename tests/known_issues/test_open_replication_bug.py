"""An open bug that takes two MinIO sites."""

import http.client
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import pytest
from bucket.scripted_server import ScriptedServer, reply
from open_bugs import comes_true, expect, open_bug

import bucketlog

URL = "s3://bucketlog/store"


class Route:
    """One address that leads to either site."""

    def __init__(self, site):
        self.site = site
        self.before_swap = lambda: None

    def __call__(self, request):
        if request.method == "PUT" and request.target.endswith("/head"):
            self.before_swap()
        with closing(http.client.HTTPConnection(self.site.endpoint.removeprefix("http://"))) as connection:
            connection.request(request.method, request.target, request.body, dict(request.headers))
            answer = connection.getresponse()
            headers = {name.lower().replace("-", "_"): value for name, value in answer.getheaders()}
            body = answer.read()
        return reply(answer.status, body, **headers | {"transfer_encoding": None, "content_length": len(body)})


@pytest.fixture
def sites(shared_minio, tmp_path, monkeypatch):
    import minio_server

    monkeypatch.setattr(minio_server.secrets, "token_hex", lambda _: "one-secret-for-both-sites")
    with ExitStack() as stack:
        for name in "12":
            (tmp_path / name).mkdir()
        yield [stack.enter_context(minio_server.running_minio(tmp_path / name)) for name in "12"]


@open_bug("loss-59", always_shows=False)
def test_replication_that_begins_under_open_databases_loses_no_write(sites, tmp_path, monkeypatch):
    from minio_server import replicate, s3_client

    def has_head(site):
        return "Contents" in s3_client(site.environ()).list_objects_v2(Bucket=site.bucket, Prefix="store/head")

    def commit_of_put(db):
        with suppress(bucketlog.Error):
            return db.put("k", id(db)).commit

    monkeypatch.setenv("BUCKETLOG_CACHE", "off")  # as on two machines
    routes, databases = [Route(sites[0]), Route(sites[0])], []
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        for name, route, enter in zip("ab", routes, (bucketlog.init, bucketlog.join), strict=True):
            front = stack.enter_context(ScriptedServer(route))
            for variable, value in (sites[0].environ() | {"AWS_ENDPOINT_URL_S3": front.endpoint}).items():
                monkeypatch.setenv(variable, value)
            enter(URL, tmp_path / name)
            databases.append(stack.enter_context(bucketlog.open(tmp_path / name, follow=False)))
            databases[-1].put(name, 1)
        for db in databases:
            db.status()  # it reads all of head, which a 304 then confirms with no mark of replication
        replicate(*sites)
        source = s3_client(sites[0].environ())
        for entry in source.list_objects_v2(Bucket="bucketlog")["Contents"]:  # or MinIO takes minutes to get to them
            place = {"Bucket": "bucketlog", "Key": entry["Key"]}
            source.put_object(**place, Body=source.get_object(**place)["Body"].read())
        if not comes_true(120, lambda: has_head(sites[1])):
            pytest.skip("MinIO did not replicate in time")

        def together():
            with suppress(threading.BrokenBarrierError):
                both.wait()

        both, routes[1].site = threading.Barrier(2, timeout=5), sites[1]
        for route in routes:
            route.before_swap = together
        first, second = pool.map(commit_of_put, databases)
    expect(first is None or first != second, f"each site saved another write as commit {first}")
