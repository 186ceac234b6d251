"""The published policies and lifecycle rule, enforced by MinIO as the session policies of temporary credentials."""

import json
import os
from pathlib import Path

import boto3
import pytest

from bucketlog.bucket.doctor.checks import Severity, diagnose
from bucketlog.bucket.interface import CREATE, Deleted, Hint, Stored
from bucketlog.environment import Environment

POLICIES = Path(__file__).parents[2] / "docs/iam"
FOLDERS = ["lineages", "inbox", "leases", "census", "probe"]
WAIT = {"timeout_s": 30}


@pytest.fixture
def prefix():
    return f"team/{os.urandom(4).hex()}"


def published(name, bucket, prefix):
    return (POLICIES / f"{name}.json").read_text().replace("BUCKET", bucket).replace("PREFIX", prefix)


def client(service, minio):
    return boto3.Session().client(service, endpoint_url=minio.endpoint, region_name="us-east-1")


def environ_under(policy, minio, prefix, bucket=None):
    keys = client("sts", minio).assume_role(
        RoleArn="arn:aws:iam::123456789012:role/any",
        RoleSessionName="test",
        Policy=published(policy, bucket or minio.bucket, prefix),
    )["Credentials"]
    return minio.environ() | {
        "AWS_ACCESS_KEY_ID": keys["AccessKeyId"],
        "AWS_SECRET_ACCESS_KEY": keys["SecretAccessKey"],
        "AWS_SESSION_TOKEN": keys["SessionToken"],
    }


async def test_a_writer_can_do_its_work_but_cannot_delete_head(minio, prefix, open_bucket):
    environ = environ_under("writer", minio, prefix)
    bucket = open_bucket(minio.url(prefix), environ)
    assert (await bucket.get("head", **WAIT)).hint is Hint.MISSING
    head = await bucket.put("head", b"1", replaces=CREATE, **WAIT)
    assert isinstance(await bucket.put("head", b"2", replaces=head.etag, **WAIT), Stored)
    keys = [f"{folder}/a/b" for folder in FOLDERS]
    for key in keys:
        assert isinstance(await bucket.put(key, b"x", replaces=CREATE, **WAIT), Stored)
    assert len((await bucket.list("", **WAIT)).entries) == 6
    assert await bucket.delete(keys, **WAIT) == Deleted()
    assert (await bucket.delete(["head"], **WAIT)).hint is Hint.DENIED
    assert (await bucket.delete(["head", *keys], **WAIT)).hint is Hint.DENIED
    assert (await bucket.put("other", b"x", replaces=CREATE, **WAIT)).hint is Hint.DENIED
    assert (await bucket.get("head", **WAIT)).body == b"2"
    findings = await diagnose(bucket.url, Environment(), 60, environ)
    assert {finding.severity for finding in findings} == {Severity.OK}
    assert "keeps no old versions" in findings[-1].summary


async def test_a_reader_can_only_read(minio, prefix, open_bucket):
    await open_bucket(minio.url(prefix)).put("head", b"1", replaces=CREATE, **WAIT)
    environ = environ_under("reader", minio, prefix)
    bucket = open_bucket(minio.url(prefix), environ)
    head = await bucket.get("head", **WAIT)
    assert [entry.key for entry in (await bucket.list("", **WAIT)).entries] == ["head"]
    assert (await bucket.put("head", b"2", replaces=head.etag, **WAIT)).hint is Hint.DENIED
    for folder in FOLDERS:
        assert (await bucket.put(f"{folder}/a", b"x", replaces=CREATE, **WAIT)).hint is Hint.DENIED
        assert (await bucket.delete([f"{folder}/a"], **WAIT)).hint is Hint.DENIED
    findings = await diagnose(bucket.url, Environment(), 60, environ)
    others = {finding.check: finding.severity for finding in findings if finding.severity is not Severity.OK}
    assert others == dict.fromkeys(["conditions", "lifecycle", "versioning"], Severity.UNKNOWN)
    assert any("read-only" in finding.summary for finding in findings)


@pytest.mark.parametrize("policy", ["reader", "writer"])
async def test_a_neighbouring_store_is_out_of_reach(minio, prefix, open_bucket, policy):
    await open_bucket(minio.url(f"{prefix}-2")).put("head", b"1", replaces=CREATE, **WAIT)
    neighbour = open_bucket(minio.url(f"{prefix}-2"), environ_under(policy, minio, prefix))
    assert (await neighbour.get("head", **WAIT)).hint is Hint.DENIED
    assert (await neighbour.list("", **WAIT)).hint is Hint.DENIED
    assert (await neighbour.put("inbox/a", b"x", replaces=CREATE, **WAIT)).hint is Hint.DENIED


async def test_the_lifecycle_rule_satisfies_the_doctor(minio, prefix):
    s3, name = client("s3", minio), f"versioned-{os.urandom(4).hex()}"
    s3.create_bucket(Bucket=name)
    s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
    assert (await diagnose(f"s3://{name}/{prefix}", Environment(), 60))[-1].severity is Severity.WARNING
    rule = json.loads(published("lifecycle", name, prefix))
    s3.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration=rule)
    assert "a rule expires" in (await diagnose(f"s3://{name}/{prefix}", Environment(), 60))[-1].summary


async def test_a_writer_may_see_object_lock(minio, prefix):
    s3, name = client("s3", minio), f"locked-{os.urandom(4).hex()}"
    s3.create_bucket(Bucket=name, ObjectLockEnabledForBucket=True)
    lock = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 365}}}
    s3.put_object_lock_configuration(Bucket=name, ObjectLockConfiguration=lock)
    findings = await diagnose(f"s3://{name}/{prefix}", Environment(), 60, environ_under("writer", minio, prefix, name))
    assert "Object Lock keeps every old version for 365 days" in findings[-1].summary
