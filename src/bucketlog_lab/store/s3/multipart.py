"""Multipart uploads. An upload is a marker object, with its parts as objects beneath it."""

import hashlib
import os
from xml.sax.saxutils import escape

from bucketlog_lab.store.disk.layout import UPLOADS, Change, Entry
from bucketlog_lab.store.disk.objects import Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Reply, Request, xml_reply
from bucketlog_lab.store.s3.objects import commit, kept_headers, store
from bucketlog_lab.store.s3.parsing import parse_count, parse_xml

MIN_PART_BYTES = 5 * 1024 * 1024
MAX_PARTS = 10_000


async def create_upload(objects: Objects, request: Request) -> Reply:
    upload_id = os.urandom(16).hex()
    marker = await objects.stage(request.path.encode(), request.now, kept_headers(request))
    await commit(objects, Change(UPLOADS, [upload_id], marker))
    return xml_reply("InitiateMultipartUploadResult", f"{object_fields(request)}<UploadId>{upload_id}</UploadId>")


async def upload_part(objects: Objects, request: Request) -> Reply:
    if "x-amz-copy-source" in request.headers:
        raise S3Error("NotImplemented")
    find_marker(objects, request)
    key = part_key(request, request.query["partNumber"])
    part = await objects.stage(request.body, request.now)
    await commit(objects, Change(UPLOADS, [key], part))
    return Reply(200, f'ETag: "{part.etag}"\r\n')


async def complete_upload(objects: Objects, request: Request) -> Reply:
    marker = find_marker(objects, request)
    parts = chosen_parts(objects, request)
    file, _ = await objects.stage_file(map(objects.read, parts))
    etag = f"{hashlib.md5(b''.join(bytes.fromhex(part.etag) for part in parts)).hexdigest()}-{len(parts)}"
    entry = Entry(etag, sum(part.size for part in parts), int(request.now), marker.headers, file)
    entry = await store(objects, request, entry)
    await discard(objects, request)
    return xml_reply("CompleteMultipartUploadResult", f'{object_fields(request)}<ETag>"{entry.etag}"</ETag>')


async def abort_upload(objects: Objects, request: Request) -> Reply:
    find_marker(objects, request)
    await discard(objects, request)
    return Reply(204)


def find_marker(objects: Objects, request: Request) -> Entry:
    marker = objects.find(UPLOADS, request.query["uploadId"])
    if marker is None or marker.inline != request.path.encode():
        raise S3Error("NoSuchUpload")
    return marker


def part_key(request: Request, number_text: str) -> str:
    number = parse_count(number_text, "A part number")
    if not 1 <= number <= MAX_PARTS:
        raise S3Error("InvalidArgument", f"Part numbers run from 1 to {MAX_PARTS}.")
    return f"{request.query['uploadId']}/{number:05}"


def chosen_parts(objects: Objects, request: Request) -> list[Entry]:
    elements = parse_xml(request.body).findall("{*}Part")
    keys = [part_key(request, element.findtext("{*}PartNumber", "")) for element in elements]
    if not keys:
        raise S3Error("MalformedXML")
    if keys != sorted(set(keys)):
        raise S3Error("InvalidPartOrder")
    parts = []
    for key, element in zip(keys, elements, strict=True):
        part = objects.find(UPLOADS, key)
        if part is None or part.etag != element.findtext("{*}ETag", "").strip('"'):
            raise S3Error("InvalidPart")
        parts.append(part)
    if any(part.size < MIN_PART_BYTES for part in parts[:-1]):
        raise S3Error("EntityTooSmall")
    return parts


async def discard(objects: Objects, request: Request) -> None:
    keys = [key for key, *_ in objects.scan(UPLOADS, request.query["uploadId"])]
    await commit(objects, Change(UPLOADS, keys, None))


def object_fields(request: Request) -> str:
    return f"<Bucket>{request.bucket}</Bucket><Key>{escape(request.key)}</Key>"
