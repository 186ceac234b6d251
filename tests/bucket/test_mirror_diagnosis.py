"""What `doctor` says of a mirror's bucket."""

import os

import pytest
from support.minio_server import s3_client

from bucketlog.bucket.doctor.diagnosis import Severity
from bucketlog.bucket.doctor.mirror_checks import diagnose_mirror
from bucketlog.bucket.s3_requests import S3Requests
from bucketlog.environment import Environment
from bucketlog_lab.store import READ_ONLY_CLIENT, Fault
from bucketlog_lab.store.settings import EXPRESS_BUCKET


@pytest.fixture
def prefix():
    return os.urandom(4).hex()


@pytest.fixture
def examine(store, prefix):
    store.write(f"{prefix}/head", b"head")
    urls = store.url(prefix), store.express_url(prefix)
    return lambda environ=None, timeout_s=30: diagnose_mirror(
        *urls, Environment(), timeout_s, store.environ() | (environ or {})
    )


async def test_a_writers_sound_mirror_passes_and_is_left_empty(store, examine, prefix):
    assert [finding.severity for finding in await examine()] == [Severity.OK] * 2
    assert s3_client(store.environ()).list_objects_v2(Bucket=EXPRESS_BUCKET, Prefix=f"{prefix}/")["KeyCount"] == 0


async def test_a_reader_need_not_write_there(store, examine):
    read, write = await examine(store.environ(READ_ONLY_CLIENT))
    assert read.severity is write.severity is Severity.OK and "neither" in write.summary


async def test_a_writer_is_told_that_it_may_only_read_there(store, examine, prefix):
    store.add_fault(Fault("denied", method="PUT", prefix=store.express_url("")))
    _, write = await examine()
    assert write.severity is Severity.WARNING and "ReadWrite" in write.advice
    assert store.list(f"{prefix}/") == [f"{prefix}/head"]


async def test_a_denied_session_names_the_permission(store, examine):
    store.add_fault(Fault("denied", method="SESSION"))
    [finding] = await examine()
    assert finding.severity is Severity.WARNING and "s3express:CreateSession" in finding.advice


async def test_a_lost_zone_is_only_a_warning(store, examine):
    store.add_fault(Fault("outage", prefix=store.express_url("")))
    [finding] = await examine(timeout_s=0.5)
    assert finding.severity is Severity.WARNING and "gateway endpoint" in finding.advice


async def test_a_mirror_that_ignores_conditions_is_an_error(store, examine):
    store.add_fault(Fault("ignore_if_match", prefix=store.express_url("")))
    _, conditions = await examine()
    assert conditions.severity is Severity.ERROR and "If-Match" in conditions.summary


@pytest.mark.parametrize("mirror_has_kms", [False, True])
async def test_a_mirror_must_be_encrypted_like_its_store(examine, monkeypatch, mirror_has_kms):
    async def headers_of(bucket, key, timeout_s):
        return {b"x-amz-server-side-encryption": b"aws:kms" if key == "head" or mirror_has_kms else b"AES256"}

    monkeypatch.setattr(S3Requests, "headers_of", headers_of)
    warnings = [finding.summary for finding in await examine() if finding.severity is not Severity.OK]
    assert ["KMS" in warning for warning in warnings] == [True] * (not mirror_has_kms)
