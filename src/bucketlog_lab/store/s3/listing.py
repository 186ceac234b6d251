"""ListObjects, versions 1 and 2. In order, a page costs the same however many keys the bucket has."""

import heapq
import math
import re
import sys
from base64 import b64decode, b64encode
from collections.abc import Callable
from functools import partial
from urllib.parse import quote_plus
from xml.sax.saxutils import escape

from xxhash import xxh3_128_digest

from bucketlog_lab.store.disk.objects import Listed, Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Reply, Request, iso_date, xml_reply
from bucketlog_lab.store.s3.parsing import parse_count

MAX_PAGE_KEYS = 1000
DELIMITED_SCAN_KEYS = 32  # rows after a common prefix are thrown away, so read few at a time
NEEDS_NO_ENCODING = re.compile(r"[A-Za-z0-9/._-]*")
ECHOED = {"prefix": "Prefix", "delimiter": "Delimiter", "start-after": "StartAfter", "marker": "Marker"}

Item = Listed | str  # an object or a common prefix


async def list_objects(objects: Objects, request: Request) -> Reply:
    query = {"prefix": "", **request.query}
    max_keys = page_size(query)
    start = first_position(query)
    find, after = (scan_unsorted, hash_after) if request.is_express else (scan, position_after)
    found = find(objects, request.bucket, query["prefix"], query.get("delimiter"), start, max_keys + 1)
    page = found[: math.ceil(min(len(found), max_keys) * request.page_share)]
    truncated = max_keys > 0 and len(found) > len(page)

    url_encoded = query.get("encoding-type") == "url"
    encode: Callable[[str], str] = partial(quote_plus, safe="/") if url_encoded else escape
    fields = [f"<Name>{request.bucket}</Name><MaxKeys>{max_keys}</MaxKeys>"]
    fields += [f"<{tag}>{encode(query[name])}</{tag}>" for name, tag in ECHOED.items() if name in query]
    if url_encoded:
        fields.append("<EncodingType>url</EncodingType>")
    if query.get("list-type") == "2":
        fields.append(f"<KeyCount>{len(page)}</KeyCount>")
        if truncated:
            token = b64encode(b"1" + (after(page[-1]) if page else start)).decode()
            fields.append(f"<NextContinuationToken>{token}</NextContinuationToken>")
    elif truncated:
        last = name_of(page[-1]) if page else query.get("marker", "")
        fields.append(f"<NextMarker>{encode(last)}</NextMarker>")
    fields.append(f"<IsTruncated>{'true' if truncated else 'false'}</IsTruncated>")

    reply = xml_reply("ListBucketResult", "".join(fields) + render(page, encode))
    reply.listed_keys = len(page)
    return reply


def page_size(query: dict[str, str]) -> int:
    return min(MAX_PAGE_KEYS, parse_count(query.get("max-keys", "1000"), "max-keys"))


def first_position(query: dict[str, str]) -> bytes:
    """The lowest bytes that a listed key may have."""
    if token := query.get("continuation-token"):
        try:
            return b64decode(token, validate=True)[1:]
        except ValueError:
            raise S3Error("InvalidArgument", "The continuation token provided is incorrect.") from None
    after = query.get("start-after") or query.get("marker", "")
    delimiter = query.get("delimiter")
    is_common_prefix = "marker" in query and delimiter and after.removeprefix(query["prefix"]).endswith(delimiter)
    return after.encode() + (b"\xff" if is_common_prefix else b"\0")


def position_after(item: Item) -> bytes:
    return item.encode() + b"\xff" if isinstance(item, str) else item[0].encode() + b"\0"


def name_of(item: Item) -> str:
    return item if isinstance(item, str) else item[0]


def scan(objects: Objects, bucket: str, prefix: str, delimiter: str | None, start: bytes, limit: int) -> list[Item]:
    if not delimiter:
        return list(objects.scan(bucket, prefix, start, limit))
    items: list[Item] = []
    while len(items) < limit and (rows := objects.scan(bucket, prefix, start, DELIMITED_SCAN_KEYS)):
        for row in rows:
            cut = row[0].find(delimiter, len(prefix))
            if cut >= 0:
                items.append(row[0][: cut + len(delimiter)])
                break
            items.append(row)
        start = position_after(items[-1])
    return items[:limit]


def scan_unsorted(
    objects: Objects, bucket: str, prefix: str, delimiter: str | None, start: bytes, limit: int
) -> list[Item]:
    """In the order of the names' hashes, which a token can resume but no client can use. It reads the whole prefix."""
    hashed = ((hash_of(item), item) for item in scan(objects, bucket, prefix, delimiter, b"", sys.maxsize))
    return [item for _, item in heapq.nsmallest(limit, (pair for pair in hashed if pair[0] >= start))]


def hash_of(item: Item) -> bytes:
    return b"h" + xxh3_128_digest(name_of(item).encode())  # above every first position


def hash_after(item: Item) -> bytes:
    return hash_of(item) + b"\0"


def render(page: list[Item], encode: Callable[[str], str]) -> str:
    if NEEDS_NO_ENCODING.fullmatch("".join(map(name_of, page))):
        encode = str
    contents = [
        f"<Contents><Key>{encode(key)}</Key><LastModified>{iso_date(modified)}</LastModified>"
        f"<ETag>&quot;{etag}&quot;</ETag><Size>{size}</Size><StorageClass>STANDARD</StorageClass></Contents>"
        for key, etag, size, modified in (item for item in page if not isinstance(item, str))
    ]
    prefixes = [
        f"<CommonPrefixes><Prefix>{encode(item)}</Prefix></CommonPrefixes>" for item in page if isinstance(item, str)
    ]
    return "".join(contents + prefixes)
