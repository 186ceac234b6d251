"""ListObjectVersions, and what a bucket's versioning means for a write."""

import math
import os
from functools import partial
from urllib.parse import quote_plus
from xml.sax.saxutils import escape

from bucketlog_lab.store.disk.layout import BUCKET_CONFIGS, DELETE_MARKER, NULL_VERSION
from bucketlog_lab.store.disk.objects import ListedVersion, Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.listing import page_size
from bucketlog_lab.store.s3.messages import Reply, Request, iso_date, xml_reply
from bucketlog_lab.store.s3.parsing import parse_xml


def next_version(objects: Objects, bucket: str) -> str | None:
    """The id that a write now gets, or None if the bucket has never been versioned."""
    if not (config := objects.find(BUCKET_CONFIGS, f"{bucket}/versioning")):
        return None
    return os.urandom(16).hex() if parse_xml(config.inline).findtext("{*}Status") == "Enabled" else NULL_VERSION


async def list_versions(objects: Objects, request: Request) -> Reply:
    query = request.query
    if query.get("delimiter"):
        raise S3Error("NotImplemented")
    prefix, max_keys = query.get("prefix", ""), page_size(query)
    after = query.get("key-marker", ""), query.get("version-id-marker", "")
    found = objects.scan_versions(request.bucket, prefix, *after, max_keys + 1)
    page = found[: math.ceil(min(len(found), max_keys) * request.page_share)]
    truncated = max_keys > 0 and len(found) > len(page)

    url_encoded = query.get("encoding-type") == "url"
    encode = partial(quote_plus, safe="/") if url_encoded else escape
    fields = [f"<Name>{request.bucket}</Name><Prefix>{encode(prefix)}</Prefix><MaxKeys>{max_keys}</MaxKeys>"]
    if url_encoded:
        fields.append("<EncodingType>url</EncodingType>")
    if truncated:
        key, version = page[-1][:2] if page else after
        fields.append(f"<NextKeyMarker>{encode(key)}</NextKeyMarker>")
        fields.append(f"<NextVersionIdMarker>{escape(version)}</NextVersionIdMarker>")
    fields.append(f"<IsTruncated>{'true' if truncated else 'false'}</IsTruncated>")
    reply = xml_reply("ListVersionsResult", "".join(fields + [render(item, encode(item.key)) for item in page]))
    reply.listed_keys = len(page)
    return reply


def render(item: ListedVersion, encoded_key: str) -> str:
    common = (
        f"<Key>{encoded_key}</Key><VersionId>{item.version}</VersionId>"
        f"<IsLatest>{'true' if item.is_latest else 'false'}</IsLatest>"
        f"<LastModified>{iso_date(item.modified)}</LastModified>"
    )
    if item.etag == DELETE_MARKER:
        return f"<DeleteMarker>{common}</DeleteMarker>"
    return f"<Version>{common}<ETag>&quot;{item.etag}&quot;</ETag><Size>{item.size}</Size></Version>"
