"""Reading, writing and deleting objects."""

import os
import re
from urllib.parse import unquote
from xml.sax.saxutils import escape

from msgspec.structs import replace

from bucketlog_lab.store.disk.layout import DELETE_MARKER, NULL_VERSION, Change, Entry
from bucketlog_lab.store.disk.objects import Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import FileSlice, Reply, Request, http_date, iso_date, xml_reply
from bucketlog_lab.store.s3.parsing import parse_xml
from bucketlog_lab.store.s3.versions import next_version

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
    while (entry := find(objects, request)).etag != DELETE_MARKER:
        try:
            return reply_with(objects, request, entry)
        except FileNotFoundError:
            if entry == replaced:
                raise
            replaced = entry
    raise S3Error("MethodNotAllowed")


def find(objects: Objects, request: Request) -> Entry:
    if "versionId" not in request.query:
        entry, code = objects.find(request.bucket, request.key), "NoSuchKey"
    else:
        entry, code = objects.find_version(request.bucket, request.key, request.query["versionId"]), "NoSuchVersion"
    if entry is None:
        raise S3Error(code)
    return entry


def version_header(entry: Entry) -> str:
    return "" if entry.version == NULL_VERSION else f"x-amz-version-id: {entry.version}\r\n"


def reply_with(objects: Objects, request: Request, entry: Entry) -> Reply:
    conditions = request.headers
    if "if-match" in conditions and not etag_matches(conditions["if-match"], entry.etag):
        raise S3Error("PreconditionFailed")
    headers = f'ETag: "{entry.etag}"\r\nLast-Modified: {http_date(entry.modified)}\r\n{version_header(entry)}'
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
    entry = await store(objects, request, entry)
    return Reply(200, f'ETag: "{entry.etag}"\r\n{version_header(entry)}')


async def copy_object(objects: Objects, request: Request) -> Reply:
    path, _, query = request.headers["x-amz-copy-source"].partition("?")
    if query or any(name.startswith("x-amz-copy-source-") for name in request.headers):
        raise S3Error("NotImplemented")
    bucket, _, key = unquote(path).removeprefix("/").partition("/")
    if not objects.has_bucket(bucket):
        raise S3Error("NoSuchBucket")
    if not (source := objects.find(bucket, key)):
        raise S3Error("NoSuchKey")
    replace_headers = request.headers.get("x-amz-metadata-directive") == "REPLACE"
    headers = kept_headers(request) if replace_headers else source.headers
    entry = await store(objects, request, await objects.stage(objects.read(source), request.now, headers))
    modified = iso_date(entry.modified)
    return xml_reply("CopyObjectResult", f'<LastModified>{modified}</LastModified><ETag>"{entry.etag}"</ETag>')


async def delete_object(objects: Objects, request: Request) -> Reply:
    await commit_conditionally(objects, request, deletion(objects, request, [request.query.get("versionId", "")]))
    return Reply(204)


async def delete_objects(objects: Objects, request: Request) -> Reply:
    if not any(name.startswith(("content-md5", "x-amz-checksum-")) for name in request.headers):
        raise S3Error("InvalidRequest", "Missing required header for this request: Content-MD5")
    await commit(objects, deletion(objects, request, request.versions))
    reported = [] if parse_xml(request.body).findtext("{*}Quiet") == "true" else request.subjects
    return xml_reply("DeleteResult", "".join(f"<Deleted><Key>{escape(key)}</Key></Deleted>" for key in reported))


def kept_headers(request: Request) -> str:
    return "".join([f"{name}: {value}\r\n" for name, value in request.headers.items() if name.startswith(KEPT_HEADERS)])


def deletion(objects: Objects, request: Request, versions: list[str]) -> Change:
    version = next_version(objects, request.bucket)
    marker = Entry(DELETE_MARKER, 0, int(request.now), version=version) if version else None
    return Change(request.bucket, request.subjects, None, marker=marker, versions=versions)


async def store(objects: Objects, request: Request, staged: Entry) -> Entry:
    """Make it the request's object, and return it as it is stored."""
    etag = os.urandom(16).hex() if request.is_express else staged.etag
    entry = replace(staged, etag=etag, version=next_version(objects, request.bucket) or NULL_VERSION)
    await commit_conditionally(objects, request, Change(request.bucket, [request.key], entry))
    return entry


async def commit_conditionally(objects: Objects, request: Request, change: Change) -> None:
    if_match = request.headers.get("if-match")
    if_absent = "if-none-match" in request.headers
    await commit(objects, replace(change, if_match=if_match and if_match.strip('"'), if_absent=if_absent))


async def commit(objects: Objects, change: Change) -> None:
    if error_code := await objects.commit(change):
        raise S3Error(error_code)
