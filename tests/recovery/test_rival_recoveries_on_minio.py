"""A real MinIO accepts the held-up swap of a killed recovery, whatever that names, once `head` is lost again."""

import os
import threading
import uuid

import pytest
from support.scripted_server import Route, ScriptedServer, reply

import bucketlog
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import recovery_mark


@pytest.mark.parametrize("head", ["lost", "damaged"])
def test_the_late_swap_of_a_killed_recovery_hides_no_write(minio, tmp_path, monkeypatch, head):
    from support.minio_server import s3_client

    prefix, route, held = uuid.uuid4().hex, Route(minio), []
    url, s3 = minio.url(prefix), s3_client(minio.environ())

    def at(key):
        return {"Bucket": minio.bucket, "Key": f"{prefix}/{key}"}

    def front(request):
        if held:  # as if it had been killed
            return reply(403)
        if request.method != "PUT" or not request.target.endswith("/head"):
            return route(request)
        held.append(request)
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", direct)
        bucketlog.recover(tmp_path / "winner")
        with bucketlog.open(tmp_path / "winner", follow=False) as winner:
            winner.put("owner", "winner", if_absent=True)
        for key in names.HEAD, names.ANCHOR:
            s3.delete_object(**at(key))
        route(request)
        landed.set()
        return reply(403)

    monkeypatch.setenv("BUCKETLOG_CACHE", "off")  # as on several machines
    direct, landed = os.environ.get("AWS_ENDPOINT_URL_S3", minio.endpoint), threading.Event()
    bucketlog.init(url, tmp_path / "winner")
    with ScriptedServer(front) as server:
        with bucketlog.open(tmp_path / "winner", follow=False) as db:
            db.endpoints(add=[server.endpoint])
            db.put("first", 1)
        bucketlog.join(url, tmp_path / "reader")
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", server.endpoint)
        bucketlog.join(url, tmp_path / "loser")
        last = HeadBytes(s3.get_object(**at(names.HEAD))["Body"].read()).header.position
        s3.put_object(**at(names.spare_after(last)), Body=recovery_mark(1))  # so that no end mark decides
        s3.delete_object(**at(names.HEAD)) if head == "lost" else s3.put_object(**at(names.HEAD), Body=b"damaged")
        with pytest.raises(bucketlog.Error):
            bucketlog.recover(tmp_path / "loser", timeout=10)
        assert landed.wait(120)
    assert HeadBytes(s3.get_object(**at(names.HEAD))["Body"].read()).whole().recovered_end
    with bucketlog.open(tmp_path / "reader", follow=False) as db, pytest.raises(bucketlog.Unavailable, match="recover"):
        db.sync()
    bucketlog.recover(tmp_path / "reader")
    with bucketlog.open(tmp_path / "reader", follow=False) as db:
        assert db.get("owner").value == "winner"
