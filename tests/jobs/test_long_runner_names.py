"""MinIO takes at most 255 bytes between two slashes of a key."""

import uuid
from concurrent.futures import ThreadPoolExecutor

from support.minio_server import s3_client

import bucketlog


def test_a_runner_with_a_long_name_answers_on_minio(minio, tmp_path, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_AUTHOR", "x" * 512)
    bucketlog.init(minio.url(prefix := uuid.uuid4().hex), tmp_path)
    control, s3 = bucketlog.WorkControl(), s3_client(minio.environ())
    with bucketlog.open(tmp_path) as db, ThreadPoolExecutor() as pool:
        pool.submit(db.work, {"job": lambda _: None}, control=control)
        try:
            assert db.jobs.wait(db.jobs.submit("job").id, timeout=120).state == "done"
            states = [runner.state for _ in range(3) for runner in db.runners.list()]
        finally:
            control.drain()
    assert "up" in states
    assert s3.list_objects_v2(Bucket=minio.bucket, Prefix=f"{prefix}/runners/")["KeyCount"] < 3
