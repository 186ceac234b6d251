"""Which operation a request asks for. Anything unknown is refused, never mistaken for something else."""

from collections.abc import Awaitable, Callable
from typing import Final

from bucketlog_lab.store.disk.objects import Objects
from bucketlog_lab.store.s3 import buckets, listing, multipart, sessions, versions
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Reply, Request
from bucketlog_lab.store.s3.objects import delete_object, delete_objects, get_object, put_object
from bucketlog_lab.store.settings import CONFIGS

Operation = Callable[[Objects, Request], Awaitable[Reply]]

# By method and the sorted names of the query's parameters.
ON_OBJECT: Final[dict[str, Operation]] = {
    "GET": get_object,
    "HEAD": get_object,
    "PUT": put_object,
    "DELETE": delete_object,
    "GET versionId": get_object,
    "HEAD versionId": get_object,
    "DELETE versionId": delete_object,
    "POST uploads": multipart.create_upload,
    "PUT partNumber uploadId": multipart.upload_part,
    "POST uploadId": multipart.complete_upload,
    "DELETE uploadId": multipart.abort_upload,
}
ON_BUCKET: Final[dict[str, Operation]] = {
    "PUT": buckets.create_bucket,
    "HEAD": buckets.head_bucket,
    "POST delete": delete_objects,
    "GET location": buckets.get_location,
    **{f"GET {name}": buckets.get_config for name in CONFIGS},
    **{f"PUT {name}": buckets.put_config for name in CONFIGS},
    **{f"DELETE {name}": buckets.delete_config for name in CONFIGS},
}


async def perform(objects: Objects, request: Request) -> Reply:
    try:
        operation = route(request)
        if operation not in (buckets.list_buckets, buckets.create_bucket) and not objects.has_bucket(request.bucket):
            raise S3Error("NoSuchBucket")
        return await operation(objects, request)
    except S3Error as error:
        return error.reply()


def route(request: Request) -> Operation:
    if request.kind == "LIST":
        if not request.bucket:
            return buckets.list_buckets
        return versions.list_versions if "versions" in request.query else listing.list_objects
    if request.kind == "SESSION":
        return sessions.create_session
    if request.kind not in ("GET", "HEAD") and request.headers.get("if-none-match", "*") != "*":
        raise S3Error("NotImplemented", "On a write, If-None-Match can only be *.")
    name = " ".join([request.method, *sorted(request.query.keys() - {"x-id"})]) if request.query else request.method
    if operation := (ON_OBJECT if request.key else ON_BUCKET).get(name):
        return operation
    raise S3Error("NotImplemented")
