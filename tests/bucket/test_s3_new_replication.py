"""Replication that begins under open databases. MinIO does not mention it in a 304, or in the reply to a PUT."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from support.scripted_server import Route, ScriptedServer, reply
from support.waiting import until

import bucketlog
from bucketlog.bucket.interface import Hint, NotModified, Stored
from bucketlog.environment import Environment

URL = "s3://bucketlog/store"


@pytest.fixture
def sites(shared_minio, tmp_path, monkeypatch):
    from support import minio_server

    monkeypatch.setattr(minio_server.secrets, "token_hex", lambda _: "one-secret-for-both-sites")
    with ExitStack() as stack:
        for name in "12":
            (tmp_path / name).mkdir()
        yield [stack.enter_context(minio_server.running_minio(tmp_path / name)) for name in "12"]


@pytest.mark.timeout(400)
def test_replication_that_begins_under_open_databases_loses_no_write(sites, tmp_path, monkeypatch):
    from support.minio_server import replicate, s3_client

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
            if databases:
                databases[0].endpoints(add=[front.endpoint])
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
        until(lambda: has_head(sites[1]), limit_s=300)

        def together():
            with suppress(threading.BrokenBarrierError):
                both.wait()

        both, routes[1].site = threading.Barrier(2, timeout=5), sites[1]
        for route in routes:
            route.before_swap = together
        first, second = pool.map(commit_of_put, databases)
    assert (first, second) == (None, None)


class Site:
    """Answers as MinIO does."""

    def __init__(self):
        self.etag, self.version, self.mark = '"old"', None, None

    def __call__(self, request):
        if request.method == "PUT":
            self.etag = f'"{request.body.decode()}"'
            return reply(etag=self.etag, server="MinIO", x_amz_version_id=self.version)
        if "if-none-match" in request.headers:
            return reply(304, etag=self.etag, server="MinIO")
        return reply(body=b"x", etag=self.etag, server="MinIO", x_amz_replication_status=self.mark)


class Stopped(Environment):
    at = 0.0

    def now(self):
        return self.at


async def test_a_swap_is_not_confirmed_if_replication_has_just_begun(scripted):
    bucket, _ = scripted(site := Site(), Stopped())
    await bucket.get("head", timeout_s=60)
    site.version, site.mark = "1", "PENDING"
    answer = await bucket.put("head", b"y", replaces='"old"', timeout_s=60)
    assert (answer.hint, answer.code) == (Hint.FAILED, "Replicated")


async def test_no_swap_goes_to_a_replica_on_the_word_of_a_304(scripted):
    bucket, server = scripted(site := Site(), env := Stopped())
    await bucket.get("head", timeout_s=60)
    site.mark, env.at = "REPLICA", 5
    assert (await bucket.get("head", unless_etag='"old"', timeout_s=60)).code == "Replicated"
    answer = await bucket.put("head", b"y", replaces='"old"', timeout_s=60)
    assert (answer.hint, answer.code) == (Hint.UNSENT, "Replicated")
    assert "PUT" not in [request.method for request in server.requests]


async def test_a_quiet_reader_looks_for_the_mark_once_a_second(scripted):
    bucket, server = scripted(site := Site(), env := Stopped())
    await bucket.get("head", timeout_s=60)
    for env.at in 0.4, 0.8, 1.2, 1.6, 2.0:
        assert await bucket.get("head", unless_etag='"old"', timeout_s=60) == NotModified()
    assert len(server.requests) == 7
    site.mark, env.at = "REPLICA", 2.4
    assert (await bucket.get("head", unless_etag='"old"', timeout_s=60)).code == "Replicated"


@pytest.mark.parametrize(("version", "methods"), [(None, "GET PUT PUT"), ("1", "GET PUT GET PUT GET")])
async def test_swaps_in_a_row_cost_more_requests_only_on_a_versioned_bucket(scripted, version, methods):
    bucket, server = scripted(site := Site(), Stopped())
    site.version = version
    await bucket.get("head", timeout_s=60)
    for body in b"1", b"2":
        assert isinstance(await bucket.put("head", body, replaces=site.etag, timeout_s=60), Stored)
    assert [request.method for request in server.requests] == methods.split()
