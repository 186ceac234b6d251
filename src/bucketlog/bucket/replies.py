"""Judges S3's replies. Whatever falls short of evidence becomes `Unknown`."""

import re
from codecs import unicode_escape_encode
from contextlib import suppress
from datetime import datetime
from typing import TYPE_CHECKING
from urllib.parse import unquote_plus

from msgspec.structs import replace

from bucketlog.bucket.http.connections import Reply
from bucketlog.bucket.interface import Deleted, Fetched, Hint, Listed, NotModified, Page, Stored, Unknown
from bucketlog.bucket.settings import Endpoint, parse_endpoint
from bucketlog.bucket.timekeeping import parse_date
from bucketlog.errors import InvalidInput

if TYPE_CHECKING:
    from xml.etree.ElementTree import Element

ETAG = re.compile(r'"[!#-~]+"')

_HINT_BY_STATUS = {409: Hint.RACED, 412: Hint.RACED, 429: Hint.THROTTLED, 503: Hint.THROTTLED}
_HINT_BY_STATUS |= dict.fromkeys((301, 401, 403), Hint.DENIED)
_EXPIRED_CODES = "ExpiredToken", "TokenRefreshRequired"
_UNKNOWN_KEY_CODES = "InvalidAccessKeyId", "InvalidToken", "InvalidTokenId"
BAD_KEY_CODES = "SignatureDoesNotMatch", *_EXPIRED_CODES, *_UNKNOWN_KEY_CODES
WRONG_REGION_CODES = (
    "PermanentRedirect",
    "AuthorizationHeaderMalformed",
    "IllegalLocationConstraintException",
    "InvalidRegion",
)
_HINT_BY_CODE = {"NoSuchKey": Hint.MISSING, "RequestTimeTooSkewed": Hint.FAILED}
_HINT_BY_CODE |= dict.fromkeys(("NoSuchBucket", "InvalidBucketName", *BAD_KEY_CODES, *WRONG_REGION_CODES), Hint.DENIED)


def read_get(
    reply: Reply, unless_etag: str | None, start: int, length: int | None, last_bytes: int = 0
) -> Fetched | NotModified | Unknown:
    etag = _etag(reply)
    if reply.status == 304:
        is_untagged = b"etag" not in reply.headers and b"x-amz-request-id" in reply.headers  # as Ceph's are
        if unless_etag is None or not (etag == unless_etag or is_untagged):
            return _not_s3(reply, "it is not about the version that was asked for")
        return NotModified()
    if etag is None:
        return _not_s3(reply, "it has no ETag")
    if reply.status == 200 and b"content-range" not in reply.headers:
        first, size = 0, len(reply.body)
    elif found := re.fullmatch(rb"bytes (\d{1,18})-(\d{1,18})/(\d{1,18})", reply.headers.get(b"content-range", b"")):
        first, last, size = map(int, found.groups())
        if last >= size or last - first + 1 != len(reply.body):
            return _not_s3(reply, "its range and its length disagree")
    else:
        return _not_s3(reply, "it does not say which bytes it holds")
    start = max(0, size - last_bytes) if last_bytes else start
    end = size if length is None else min(size, start + length)
    if first > start or first + len(reply.body) < end or 0 < start >= size:
        return _not_s3(reply, "it lacks the bytes that were asked for")
    expiration = reply.headers.get(b"x-amz-expiration", b"").decode("latin-1")
    modified = parse_date(reply.headers.get(b"last-modified", b""))
    encryption = reply.headers.get(b"x-amz-server-side-encryption", b"").decode("latin-1")
    kms_key = reply.headers.get(b"x-amz-server-side-encryption-aws-kms-key-id", b"").decode("latin-1")
    body = reply.body[start - first : end - first]
    return Fetched(body, etag, size, expiration and _printable(expiration), modified, encryption, kms_key)


def read_put(reply: Reply) -> Stored | Unknown:
    etag = _etag(reply)
    if reply.status != 200 or etag is None or reply.body:
        return _not_s3(reply, "it does not confirm a write")
    return Stored(etag)


def read_list(reply: Reply, store_prefix: str, prefix: str, keys_only: bool = False) -> Page | Unknown:
    # Building a tree of the entries would be the larger part of a combiner's work, so only the rest is parsed as XML.
    before, opening, rest = reply.body.partition(b"<Contents>")
    contents, _, after = rest.rpartition(b"</Contents>")
    listing = _document(replace(reply, body=before + after), "ListBucketResult")
    if listing is None or listing.find("Contents") is not None:
        return _not_s3(reply, "it is not a listing")
    truncated, token = listing.findtext("IsTruncated"), listing.findtext("NextContinuationToken")
    if truncated != "false" and not (truncated == "true" and token):
        return _not_s3(reply, "it does not say whether more keys follow")
    try:
        is_encoded = listing.findtext("EncodingType") == "url"
        entries = (_keys if keys_only else _entries)(opening + contents, is_encoded, store_prefix, prefix)
    except (ValueError, SyntaxError):  # ElementTree's error is the latter
        return _not_s3(reply, "an entry is malformed or outside the prefix")
    return Page(entries, token if truncated == "true" else None)


def _keys(contents: bytes, url_encoded: bool, store_prefix: str, prefix: str) -> list[Listed]:
    keys = [part[: part.find("<")] for part in contents.decode().split("<Key>")[1:]]
    if not all(key.startswith(store_prefix + prefix) for key in keys[:1]) or b"%" in contents:
        return _entries(contents, url_encoded, store_prefix, prefix)  # the server has escaped something
    return [Listed(key[len(store_prefix) :], "", 0, 0) for key in keys]


def _entries(contents: bytes, url_encoded: bool, store_prefix: str, prefix: str) -> list[Listed]:
    from xml.etree.ElementTree import fromstring

    text = contents.decode().replace("&quot;", '"').replace("&#34;", '"')
    columns = [re.findall(f"<{tag}>([^<]+)</", text) for tag in ("Key", "ETag", "Size", "LastModified")]
    wanted, skip = store_prefix + prefix, len(store_prefix)
    entries = []
    for _, key, etag, size, modified in zip(range(text.count("<Contents>")), *columns, strict=True):
        if "&" in key:
            key = fromstring(f"<Key>{key}</Key>").text
        if url_encoded and ("%" in key or "+" in key):
            key = unquote_plus(key)
        if not key.startswith(wanted):
            raise ValueError(key)
        at = datetime.fromisoformat(modified).timestamp()  # a listing with a garbled date is a failed read
        if len(key) > skip:  # consoles make an empty object to stand for the store's folder
            entries.append(Listed(key[skip:], _quoted(etag), int(size), at))
    return entries


def read_delete(reply: Reply) -> Deleted | Unknown:
    return Deleted() if reply.status == 204 else _not_s3(reply, "it does not confirm a delete")


def read_batch_delete(reply: Reply) -> Deleted | Unknown:
    result = _document(reply, "DeleteResult")
    if result is None:
        return _not_s3(reply, "it does not confirm a delete")
    for error in result.findall("Error"):
        code = _printable(error.findtext("Code") or "")
        if code != "NoSuchKey":
            hint = {"AccessDenied": Hint.DENIED, "SlowDown": Hint.THROTTLED}.get(code, Hint.FAILED)
            return Unknown(hint, f"some keys were not deleted ({code})", reply.status, code)
    return Deleted()


def read_document(reply: Reply, root_tag: str) -> "Element | Unknown":
    document = _document(reply, root_tag)
    return _not_s3(reply, f"it is not a {root_tag}") if document is None else document


def read_refusal(reply: Reply, text: str) -> Unknown:
    """`text` is the body without secrets. Only its code and message are kept: other fields echo the request."""
    code = _error_field(text, "Code")
    hint = _HINT_BY_CODE.get(code) or _HINT_BY_STATUS.get(reply.status, Hint.FAILED)
    if hint is Hint.MISSING and reply.status != 404:
        hint = Hint.FAILED
    detail = f"HTTP {reply.status} {code}: {_error_field(text, 'Message')}".rstrip(": ")
    return Unknown(hint, detail, reply.status, code)


def means_expiry(refusal: Unknown, are_keys_temporary: bool) -> bool:
    """A server may forget temporary keys once they have expired."""
    return refusal.code in _EXPIRED_CODES or (are_keys_temporary and refusal.code in _UNKNOWN_KEY_CODES)


def bucket_region(reply: Reply) -> str:
    """Where a refusal says that the bucket is."""
    named = reply.headers.get(b"x-amz-bucket-region", b"").decode("latin-1")
    return named or _error_field(reply.body.decode("latin-1"), "Region")


def redirect_target(reply: Reply, key_path: str) -> Endpoint | None:
    """Where a 307 says that the whole bucket is."""
    url = reply.headers.get(b"location", b"").decode("latin-1").partition("?")[0]
    with suppress(InvalidInput):
        return parse_endpoint(url.removesuffix(key_path), "") if url.endswith(key_path) else None
    return None


def _error_field(text: str, name: str) -> str:
    found = re.search(f"<{name}>([^<]*)</{name}>", text)
    return _printable(found[1]) if found else ""


def _printable(text: str) -> str:
    return unicode_escape_encode(text[:300])[0].decode()  # by name, the first 404 would import the codec


def _etag(reply: Reply) -> str | None:
    etag = _quoted(reply.headers.get(b"etag", b"").decode("latin-1").strip())
    return etag if ETAG.fullmatch(etag) else None


def _quoted(etag: str) -> str:
    """Some servers leave the quotes out of listings."""
    return etag if etag.startswith('"') else f'"{etag}"'


def _document(reply: Reply, root_tag: str) -> "Element | None":
    from xml.etree.ElementTree import ParseError, fromstring

    # Without its namespace, a tag is found by the parser's fast path.
    body = re.sub(rb' xmlns="[^"]*"', b"", reply.body, count=1)
    try:
        root = fromstring(body)
    except (ParseError, ValueError, LookupError):
        return None
    return root if reply.status == 200 and root.tag == root_tag else None


def _not_s3(reply: Reply, why: str) -> Unknown:
    return Unknown(Hint.FAILED, f"HTTP {reply.status} that does not look like S3's: {why}", reply.status)
