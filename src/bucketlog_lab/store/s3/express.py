"""What a directory bucket, of S3 Express One Zone, refuses though other buckets accept it."""

from typing import Final

from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Request

# An append is real there, but not here, and must not be taken for a whole object.
UNSUPPORTED_PUT_HEADERS: Final = ("content-md5", "x-amz-write-offset-bytes", "x-amz-tagging", "x-amz-acl")


def check_directory_rules(request: Request) -> None:
    query = request.query
    if "versions" in query or "versioning" in query or query.get("versionId", "null") != "null":
        raise S3Error("NotImplemented", "A directory bucket has no versions.")
    if request.kind == "PUT":
        for name in UNSUPPORTED_PUT_HEADERS:
            if name in request.headers:
                raise S3Error("NotImplemented", f"This bucket does not support {name}.")
    elif request.kind == "LIST":
        if query.get("list-type") != "2" or "start-after" in query:
            raise S3Error("NotImplemented", "A directory bucket takes only ListObjectsV2, with no start-after.")
        if query.get("delimiter", "/") != "/" or not (query.get("prefix") or "/").endswith("/"):
            raise S3Error("InvalidRequest", "A directory bucket's prefixes end in /, which is its only delimiter.")
