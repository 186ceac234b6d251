"""Reading, writing and deleting objects."""

import re
from urllib.parse import unquote
from xml.sax.saxutils import escape

from bucketlog_lab.store.disk.layout import Change, Entry
from bucketlog_lab.store.disk.objects import Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import FileSlice, Reply, Request, http_date, iso_date, xml_reply
from bucketlog_lab.store.s3.parsing import parse_xml

RANGE = re.compile(r"bytes=(\d{0,18})-(\d{0,18})")
KEPT_HEADERS = (
    "content-type",
    "cache-control",
    "content-disposition",
    "content-language",
    "x-amz-meta-",
    "x-amz-server-side-encryption",
)


async def get_object(objects: Objects, request: Request) -> Reply:
    replaced = None
    while entry := objects.find(request.bucket, request.key):
        try:
            return reply_with(objects, request, entry)
        except FileNotFoundError:
            if entry == replaced:
                raise
            replaced = entry
    raise S3Error("NoSuchKey")


def reply_with(objects: Objects, request: Request, entry: Entry) -> Reply:
    conditions = request.headers
    if "if-match" in conditions and not etag_matches(conditions["if-match"], entry.etag):
        raise S3Error("PreconditionFailed")
    headers = f'ETag: "{entry.etag}"\r\nLast-Modified: {http_date(entry.modified)}\r\n'
    if "if-none-match" in conditions and etag_matches(conditions["if-none-match"], entry.etag):
        return Reply(304, headers)

    headers += f"Accept-Ranges: bytes\r\n{entry.headers}"
    status, start, end = 200, 0, entry.size
    if span := parse_range(conditions.get("range", ""), entry.size):
        status, (start, end) = 206, span
        headers += f"Content-Range: bytes {start}-{end - 1}/{entry.size}\r\n"
    if request.method == "HEAD":
        return Reply(status, headers, announced_bytes=end - start)
    if entry.file is None:
        return Reply(status, headers, entry.inline[start:end])
    return Reply(status, headers, FileSlice(objects.open(entry), start, end - start))


def etag_matches(condition: str, etag: str) -> bool:
    return any(candidate.strip(' "') in (etag, "*") for candidate in condition.split(","))


def parse_range(header: str, size: int) -> tuple[int, int] | None:
    """S3 ignores a range that it cannot parse, and sends the whole object."""
    match = RANGE.fullmatch(header)
    if not match:
        return None
    first, last = match.groups()
    if first and last and int(first) <= int(last):
        start, end = int(first), min(int(last) + 1, size)
    elif first and not last:
        start, end = int(first), size
    elif last and not first:
        start, end = max(0, size - int(last)), size
    else:
        return None
    if start >= size:
        raise S3Error("InvalidRange")
    return start, end


async def put_object(objects: Objects, request: Request) -> Reply:
    if "x-amz-copy-source" in request.headers:
        return await copy_object(objects, request)
    entry = await objects.stage(request.body, request.now, kept_headers(request))
    await commit_conditionally(objects, request, entry)
    return Reply(200, f'ETag: "{entry.etag}"\r\n')


async def copy_object(objects: Objects, request: Request) -> Reply:
    if any(name.startswith("x-amz-copy-source-") for name in request.headers):
        raise S3Error("NotImplemented")
    bucket, _, key = unquote(request.headers["x-amz-copy-source"]).removeprefix("/").partition("/")
    if not objects.has_bucket(bucket):
        raise S3Error("NoSuchBucket")
    if not (source := objects.find(bucket, key)):
        raise S3Error("NoSuchKey")
    replace_headers = request.headers.get("x-amz-metadata-directive") == "REPLACE"
    headers = kept_headers(request) if replace_headers else source.headers
    entry = await objects.stage(objects.read(source), request.now, headers)
    await commit_conditionally(objects, request, entry)
    modified = iso_date(entry.modified)
    return xml_reply("CopyObjectResult", f'<LastModified>{modified}</LastModified><ETag>"{entry.etag}"</ETag>')


async def delete_object(objects: Objects, request: Request) -> Reply:
    await commit_conditionally(objects, request, None)
    return Reply(204)


async def delete_objects(objects: Objects, request: Request) -> Reply:
    if not any(name.startswith(("content-md5", "x-amz-checksum-")) for name in request.headers):
        raise S3Error("InvalidRequest", "Missing required header for this request: Content-MD5")
    await commit(objects, Change(request.bucket, request.subjects, None))
    reported = [] if parse_xml(request.body).findtext("{*}Quiet") == "true" else request.subjects
    return xml_reply("DeleteResult", "".join(f"<Deleted><Key>{escape(key)}</Key></Deleted>" for key in reported))


def kept_headers(request: Request) -> str:
    return "".join([f"{name}: {value}\r\n" for name, value in request.headers.items() if name.startswith(KEPT_HEADERS)])


async def commit_conditionally(objects: Objects, request: Request, entry: Entry | None) -> None:
    if_match = request.headers.get("if-match")
    if_absent = "if-none-match" in request.headers
    await commit(objects, Change(request.bucket, [request.key], entry, if_match and if_match.strip('"'), if_absent))


async def commit(objects: Objects, change: Change) -> None:
    if error_code := await objects.commit(change):
        raise S3Error(error_code)
