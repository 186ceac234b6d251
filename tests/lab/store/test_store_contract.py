"""What a bucket does, shown by unmodified boto3 against both the test store and MinIO.

Where MinIO is known to differ from S3, the case is in tests/lab/store/test_store_protocol.py.
"""

import base64
import hashlib
import io
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from email.utils import parsedate_to_datetime

import pytest
from boto3.s3.transfer import TransferConfig
from botocore.exceptions import ClientError
from support.minio_server import s3_client

BUCKET = "bucketlog"
MIB = 1024 * 1024
AWKWARD_NAMES = ["a b", "a+b", "a%2Fb", "a&b=c", "<a>", "é/漢字/🙂", "a?b#c", "'q\"", "~a*(b)!"]


@pytest.fixture(params=["store", "minio"])
def server(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def s3(server):
    return s3_client(server.environ())


@pytest.fixture
def key():
    return uuid.uuid4().hex


def refusal(call, **arguments):
    with pytest.raises(ClientError) as caught:
        call(**{"Bucket": BUCKET, **arguments})
    response = caught.value.response
    return response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"]


def put(s3, key, body=b"x", **arguments):
    return s3.put_object(Bucket=BUCKET, Key=key, Body=body, **arguments)["ETag"]


def read(s3, key, **arguments):
    return s3.get_object(Bucket=BUCKET, Key=key, **arguments)["Body"].read()


def listed(s3, prefix, operation="list_objects_v2", **arguments):
    pages = s3.get_paginator(operation).paginate(Bucket=BUCKET, Prefix=prefix, **arguments)
    return [
        [entry["Key"] for entry in page.get("Contents", [])] + [p["Prefix"] for p in page.get("CommonPrefixes", [])]
        for page in pages
    ]


@pytest.mark.parametrize("size", [0, 1, 16 * 1024, 16 * 1024 + 1, 100_000, 12 * MIB])
def test_an_object_comes_back_whole_with_its_md5_as_etag(s3, key, size):
    body = os.urandom(size)
    assert put(s3, key, body) == f'"{hashlib.md5(body).hexdigest()}"'
    assert read(s3, key) == body
    assert s3.head_object(Bucket=BUCKET, Key=key)["ContentLength"] == size


def test_metadata_and_dates_come_back(s3, key):
    put(s3, key, ContentType="text/plain", Metadata={"owner": "two  words"})
    head = s3.head_object(Bucket=BUCKET, Key=key)
    assert (head["ContentType"], head["Metadata"]) == ("text/plain", {"owner": "two  words"})
    served = parsedate_to_datetime(head["ResponseMetadata"]["HTTPHeaders"]["date"])
    assert head["LastModified"] <= served
    assert abs(served.timestamp() - time.time()) < 600


def test_awkward_keys_are_stored_listed_and_deleted_as_given(s3, key):
    keys = sorted((f"{key}/{name}" for name in AWKWARD_NAMES), key=str.encode)
    for name in keys:
        put(s3, name, name.encode())
    assert [read(s3, name).decode() for name in keys] == keys
    assert listed(s3, key) == [keys]
    assert listed(s3, key, StartAfter=keys[3]) == [keys[4:]]
    deleted = s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": name} for name in keys]})["Deleted"]
    assert {entry["Key"] for entry in deleted} == set(keys)
    assert listed(s3, key) == [[]]


def test_a_missing_key_and_a_missing_bucket_have_different_codes(s3, key):
    assert refusal(s3.get_object, Key=key) == (404, "NoSuchKey")
    assert refusal(s3.head_object, Key=key) == (404, "404")
    assert refusal(s3.get_object, Bucket="absent", Key=key) == (404, "NoSuchBucket")
    assert refusal(s3.put_object, Bucket="absent", Key=key) == (404, "NoSuchBucket")
    assert refusal(s3.list_objects_v2, Bucket="absent") == (404, "NoSuchBucket")


@pytest.mark.parametrize("size", [1000, 300_000])
def test_ranges(s3, key, size):
    body = os.urandom(size)
    put(s3, key, body)
    assert read(s3, key, Range="bytes=0-0") == body[:1]
    assert read(s3, key, Range="bytes=10-") == body[10:]
    assert read(s3, key, Range="bytes=-7") == body[-7:]
    reply = s3.get_object(Bucket=BUCKET, Key=key, Range="bytes=5-99999999")
    assert (reply["ContentRange"], reply["Body"].read()) == (f"bytes 5-{size - 1}/{size}", body[5:])
    assert refusal(s3.get_object, Key=key, Range=f"bytes={size}-") == (416, "InvalidRange")


def test_conditional_reads(s3, key):
    old, new = put(s3, key, b"old"), put(s3, key, b"newer")
    assert refusal(s3.get_object, Key=key, IfNoneMatch=new)[0] == 304
    assert refusal(s3.get_object, Key=key, IfNoneMatch=new, Range="bytes=0-1")[0] == 304
    assert read(s3, key, IfNoneMatch=old, Range="bytes=0-1") == b"ne"
    assert read(s3, key, IfMatch=new, Range="bytes=1-2") == b"ew"
    assert refusal(s3.get_object, Key=key, IfMatch=old) == (412, "PreconditionFailed")


def test_create_succeeds_once_and_again_after_a_delete(s3, key):
    put(s3, key, b"first", IfNoneMatch="*")
    assert refusal(s3.put_object, Key=key, Body=b"second", IfNoneMatch="*") == (412, "PreconditionFailed")
    assert read(s3, key) == b"first"
    s3.delete_object(Bucket=BUCKET, Key=key)
    put(s3, key, b"third", IfNoneMatch="*")
    assert read(s3, key) == b"third"


def test_a_swap_needs_the_current_etag_and_equal_bytes_repeat_it(s3, key):
    first = put(s3, key, b"a")
    second = put(s3, key, b"b", IfMatch=first)
    assert refusal(s3.put_object, Key=key, Body=b"c", IfMatch=first) == (412, "PreconditionFailed")
    assert read(s3, key) == b"b"
    assert put(s3, key, b"a", IfMatch=second) == first


def test_of_racing_conditional_writes_exactly_one_wins(s3, key):
    def attempt(body, condition):
        try:
            return put(s3, key, body, **condition), body
        except ClientError as error:
            assert error.response["ResponseMetadata"]["HTTPStatusCode"] in (409, 412)
            return None

    condition = {"IfNoneMatch": "*"}
    with ThreadPoolExecutor(16) as pool:
        for _ in range(5):
            outcomes = pool.map(attempt, [os.urandom(16) for _ in range(16)], [condition] * 16)
            [(etag, body)] = filter(None, outcomes)
            assert read(s3, key) == body
            condition = {"IfMatch": etag}


def test_deleting_what_is_not_there_succeeds(s3, key):
    assert s3.delete_object(Bucket=BUCKET, Key=key)["ResponseMetadata"]["HTTPStatusCode"] == 204
    reply = s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key}], "Quiet": True})
    assert "Errors" not in reply and "Deleted" not in reply


@pytest.mark.parametrize("operation", ["list_objects_v2", "list_objects"])
def test_listing_pages_through_a_prefix_in_order(s3, key, operation):
    keys = [f"{key}/{number}" for number in range(7)]
    for name in [*reversed(keys), f"{key}0"]:
        put(s3, name)
    assert listed(s3, f"{key}/", operation, MaxKeys=3) == [keys[:3], keys[3:6], keys[6:]]


@pytest.mark.parametrize("operation", ["list_objects_v2", "list_objects"])
def test_a_delimiter_folds_keys_into_prefixes(s3, key, operation):
    for name in ["a", "b/1", "b/2/x", "c", "d/1"]:
        put(s3, f"{key}/{name}")
    pages = listed(s3, f"{key}/", operation, Delimiter="/", MaxKeys=2)
    assert pages == [[f"{key}/a", f"{key}/b/"], [f"{key}/c", f"{key}/d/"]]


def test_a_listing_shows_the_latest_etag_and_size(s3, key):
    put(s3, key, b"old")
    etag = put(s3, key, b"newer")
    [entry] = s3.list_objects_v2(Bucket=BUCKET, Prefix=key)["Contents"]
    assert (entry["ETag"], entry["Size"]) == (etag, 5)


def test_multipart_upload(s3, key):
    body = os.urandom(11 * MIB)
    config = TransferConfig(multipart_threshold=5 * MIB, multipart_chunksize=5 * MIB)
    s3.upload_fileobj(io.BytesIO(body), BUCKET, key, Config=config)
    digests = b"".join(hashlib.md5(body[start : start + 5 * MIB]).digest() for start in range(0, len(body), 5 * MIB))
    assert s3.head_object(Bucket=BUCKET, Key=key)["ETag"] == f'"{hashlib.md5(digests).hexdigest()}-3"'
    assert read(s3, key) == body


def test_a_faulty_or_aborted_upload_leaves_no_object(s3, key):
    upload = {"Key": key, "UploadId": s3.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]}
    parts = [
        {"PartNumber": n, "ETag": s3.upload_part(Bucket=BUCKET, PartNumber=n, Body=b"small", **upload)["ETag"]}
        for n in (1, 2)
    ]

    def completing(parts):
        return refusal(s3.complete_multipart_upload, MultipartUpload={"Parts": parts}, **upload)

    assert completing(parts) == (400, "EntityTooSmall")
    assert completing(parts[::-1]) == (400, "InvalidPartOrder")
    assert completing([{"PartNumber": 1, "ETag": '"0"'}]) == (400, "InvalidPart")
    s3.abort_multipart_upload(Bucket=BUCKET, **upload)
    assert completing(parts[:1]) == (404, "NoSuchUpload")
    assert listed(s3, key) == [[]]


def test_copy(s3, key):
    body = os.urandom(50_000)
    put(s3, f"{key} é", body)
    s3.copy_object(Bucket=BUCKET, Key=key, CopySource={"Bucket": BUCKET, "Key": f"{key} é"})
    s3.delete_object(Bucket=BUCKET, Key=f"{key} é")
    assert read(s3, key) == body


def test_buckets_are_created_listed_and_kept_apart(s3, key):
    s3.create_bucket(Bucket=key)
    s3.head_bucket(Bucket=key)
    assert key in [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]]
    put(s3, key)
    assert refusal(s3.get_object, Bucket=key, Key=key) == (404, "NoSuchKey")
    assert refusal(s3.head_bucket, Bucket="absent")[0] == 404


def test_versioning_and_lifecycle_are_shown_once_set(s3, key):
    s3.create_bucket(Bucket=key)
    assert "Status" not in s3.get_bucket_versioning(Bucket=key)
    assert refusal(s3.get_bucket_lifecycle_configuration, Bucket=key) == (404, "NoSuchLifecycleConfiguration")
    assert refusal(s3.get_object_lock_configuration, Bucket=key) == (404, "ObjectLockConfigurationNotFoundError")
    s3.put_bucket_versioning(Bucket=key, VersioningConfiguration={"Status": "Enabled"})
    assert s3.get_bucket_versioning(Bucket=key)["Status"] == "Enabled"


def test_a_wrong_secret_is_refused(server, key):
    s3 = s3_client(server.environ() | {"AWS_SECRET_ACCESS_KEY": "wrong"})
    assert refusal(s3.put_object, Key=key) == (403, "SignatureDoesNotMatch")


def test_a_body_that_fails_its_checksum_is_not_stored(s3, key):
    wrong = base64.b64encode(hashlib.md5(b"other").digest()).decode()
    assert refusal(s3.put_object, Key=key, Body=b"body", ContentMD5=wrong) == (400, "BadDigest")
    assert listed(s3, key) == [[]]


def test_a_key_over_1024_bytes_is_refused(s3):
    assert refusal(s3.put_object, Key="é/" * 342) == (400, "KeyTooLongError")
