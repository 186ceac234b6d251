"""A real MinIO accepts a second swap of one version of `head`."""

import uuid

import pytest
from support.scripted_server import Route, ScriptedServer, reply

import bucketlog


@pytest.mark.parametrize("cause", ["head is deleted", "the disk stalls"])
def test_a_second_swap_of_one_version_loses_no_saved_write(minio, tmp_path, monkeypatch, cause):
    from support.minio_server import s3_client

    prefix, route, held = uuid.uuid4().hex, Route(minio), []
    url, s3, head = minio.url(prefix), s3_client(minio.environ()), {"Bucket": minio.bucket, "Key": f"{prefix}/head"}

    def front(request):
        if held or request.method != "PUT" or not request.target.endswith("/head"):
            return route(request)
        held.append(request)
        for n in range(5):
            direct.put(f"saved/{n}", n)
        if cause == "head is deleted":
            s3.delete_object(**head)
            return route(request)
        return reply(etag=s3.put_object(**head, Body=request.body)["ETag"], server="MinIO")  # checked long before

    monkeypatch.setenv("BUCKETLOG_CACHE", "off")  # as on two machines
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a", follow=False) as direct, ScriptedServer(front) as server:
        direct.put("first", 1)
        direct.endpoints(add=[server.endpoint])
        with monkeypatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL_S3", server.endpoint)
            for name in "bc":
                bucketlog.join(url, tmp_path / name)
            with bucketlog.open(tmp_path / "b", follow=False) as stale, pytest.raises(bucketlog.OutcomeUnknown):
                stale.put("stale", 1)
    bucketlog.recover(tmp_path / "c")
    with bucketlog.open(tmp_path / "c", follow=False) as db:
        assert [record.key for record in db.scan()] == ["first", *(f"saved/{n}" for n in range(5))]
