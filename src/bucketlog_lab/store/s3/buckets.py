"""Buckets, and their configuration documents. Only versioning is acted on."""

import re

from bucketlog_lab.store.disk.layout import BUCKET_CONFIGS, BUCKETS, Change
from bucketlog_lab.store.disk.objects import Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import XML_TYPE, Reply, Request, iso_date, xml_reply
from bucketlog_lab.store.s3.objects import commit
from bucketlog_lab.store.s3.parsing import parse_xml
from bucketlog_lab.store.settings import CONFIGS, REGION

BUCKET_NAME = re.compile(r"[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")


async def list_buckets(objects: Objects, request: Request) -> Reply:
    buckets = "".join(
        f"<Bucket><Name>{name}</Name><CreationDate>{iso_date(created)}</CreationDate></Bucket>"
        for name, _, _, created in objects.scan(BUCKETS, "")
    )
    return xml_reply("ListAllMyBucketsResult", f"<Owner><ID>lab</ID></Owner><Buckets>{buckets}</Buckets>")


async def create_bucket(objects: Objects, request: Request) -> Reply:
    """Creating a bucket again succeeds, as it does in us-east-1."""
    if not BUCKET_NAME.fullmatch(request.bucket):
        raise S3Error("InvalidBucketName")
    if not objects.has_bucket(request.bucket):
        await commit(objects, Change(BUCKETS, [request.bucket], await objects.stage(b"", request.now)))
    return Reply(200, f"Location: /{request.bucket}\r\n")


async def head_bucket(objects: Objects, request: Request) -> Reply:
    return Reply(200, f"x-amz-bucket-region: {REGION}\r\n")


async def get_location(objects: Objects, request: Request) -> Reply:
    return xml_reply("LocationConstraint", "")


async def get_config(objects: Objects, request: Request) -> Reply:
    if entry := objects.find(BUCKET_CONFIGS, config_key(request)):
        return Reply(200, XML_TYPE, objects.read(entry))
    if "lifecycle" in request.query:
        raise S3Error("NoSuchLifecycleConfiguration")
    if "object-lock" in request.query:
        raise S3Error("ObjectLockConfigurationNotFoundError")
    return xml_reply("VersioningConfiguration", "")


async def put_config(objects: Objects, request: Request) -> Reply:
    parse_xml(request.body)
    await commit(objects, Change(BUCKET_CONFIGS, [config_key(request)], await objects.stage(request.body, request.now)))
    return Reply()


async def delete_config(objects: Objects, request: Request) -> Reply:
    await commit(objects, Change(BUCKET_CONFIGS, [config_key(request)], None))
    return Reply(204)


def config_key(request: Request) -> str:
    (name,) = request.query.keys() & CONFIGS
    return f"{request.bucket}/{name}"
