"""Versioned buckets, shown by unmodified boto3 against both the test store and MinIO."""

import os
import sqlite3
import uuid
from contextlib import closing

import pytest
from botocore.exceptions import ClientError
from support.minio_server import s3_client

from bucketlog_lab.store import LocalStore


class Versioned:
    def __init__(self, server):
        self.s3, self.named = s3_client(server.environ()), {"Bucket": uuid.uuid4().hex}
        self.s3.create_bucket(**self.named)

    def set(self, status):
        self.s3.put_bucket_versioning(**self.named, VersioningConfiguration={"Status": status})

    def put(self, key, body, **arguments):
        return self.s3.put_object(**self.named, Key=key, Body=body, **arguments)

    def read(self, key, **arguments):
        return self.s3.get_object(**self.named, Key=key, **arguments)["Body"].read()

    def delete(self, key, **arguments):
        self.s3.delete_object(**self.named, Key=key, **arguments)

    def listed(self, kind="Versions", **arguments):
        pages = self.s3.get_paginator("list_object_versions").paginate(**self.named, **arguments)
        return [item for page in pages for item in page.get(kind, [])]

    def contents(self, **arguments):
        return [
            (item["Key"], self.read(item["Key"], VersionId=item["VersionId"]), item["IsLatest"])
            for item in self.listed(**arguments)
        ]


@pytest.fixture(params=["store", "minio"])
def bucket(request):
    return Versioned(request.getfixturevalue(request.param))


@pytest.mark.parametrize("page_size", [1, 2, 1000])
def test_versions_are_listed_by_key_and_newest_first(bucket, page_size):
    large = os.urandom(100_000)
    bucket.put("a/x y", b"unversioned")
    bucket.set("Enabled")
    for key, body in [("a/z", b"z"), ("a/x y", large), ("b", b"b"), ("a/x y", b"newest")]:
        bucket.put(key, body)
    assert bucket.contents(Prefix="a/", MaxKeys=page_size) == [
        ("a/x y", b"newest", True),
        ("a/x y", large, False),
        ("a/x y", b"unversioned", False),
        ("a/z", b"z", True),
    ]


def test_a_delete_leaves_a_marker_and_removing_that_brings_the_object_back(bucket):
    bucket.set("Enabled")
    bucket.put("a", b"1")
    bucket.delete("a")
    (marker,) = bucket.listed("DeleteMarkers")
    assert marker["IsLatest"] and bucket.contents() == [("a", b"1", False)]
    assert "Contents" not in bucket.s3.list_objects_v2(**bucket.named)
    with pytest.raises(ClientError, match="NoSuchKey"):
        bucket.read("a")
    with pytest.raises(ClientError, match="MethodNotAllowed"):
        bucket.read("a", VersionId=marker["VersionId"])
    bucket.delete("a", VersionId=marker["VersionId"])
    assert bucket.read("a") == b"1" and bucket.contents() == [("a", b"1", True)]


def test_a_batch_removes_the_versions_that_it_names_and_marks_the_other_keys(bucket):
    bucket.set("Enabled")
    first, _, third = (bucket.put("a", body)["VersionId"] for body in (b"1", b"2", b"3"))
    bucket.put("b", b"b")
    doomed = [{"Key": "a", "VersionId": first}, {"Key": "a", "VersionId": third}, {"Key": "b"}]
    bucket.s3.delete_objects(**bucket.named, Delete={"Objects": doomed})
    assert bucket.contents() == [("a", b"2", True), ("b", b"b", False)]
    with pytest.raises(ClientError, match="NoSuchVersion"):
        bucket.read("a", VersionId=first)


def test_a_suspended_bucket_keeps_its_old_versions_and_makes_no_more(bucket):
    bucket.put("a", b"unversioned")
    bucket.set("Enabled")
    bucket.put("a", b"kept")
    bucket.set("Suspended")
    bucket.put("a", b"replaced")
    bucket.put("a", b"newest")
    assert bucket.contents() == [("a", b"newest", True), ("a", b"kept", False)]


def test_conditions_go_by_the_current_version(bucket):
    bucket.set("Enabled")
    old = bucket.put("a", b"1")["ETag"]
    bucket.put("a", b"2", IfMatch=old)
    with pytest.raises(ClientError, match="PreconditionFailed"):
        bucket.put("a", b"3", IfMatch=old)
    bucket.delete("a")
    bucket.put("a", b"4", IfNoneMatch="*")
    assert [body for _, body, _ in bucket.contents()] == [b"4", b"2", b"1"]


def test_old_versions_outlive_a_restart_in_a_folder_from_before_there_were_any(tmp_path):
    large = os.urandom(100_000)
    with LocalStore(tmp_path) as store:
        bucket = Versioned(store)
        bucket.put("a", large)
        store.kill()
        with closing(sqlite3.connect(tmp_path / "catalog.sqlite")) as catalog:
            catalog.executescript("DROP TABLE versions; ALTER TABLE objects DROP COLUMN version")
        store.restart()
        bucket.set("Enabled")
        bucket.put("a", b"newest")
        store.restart()
        assert bucket.contents() == [("a", b"newest", True), ("a", large, False)]
