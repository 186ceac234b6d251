"""Work out what a request is about. Addressing is by path, /bucket/key, or by a directory bucket's host name."""

from urllib.parse import parse_qsl, unquote
from xml.etree import ElementTree

from bucketlog_lab.store.faults import METHODS
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Request
from bucketlog_lab.store.settings import is_directory_bucket

MAX_KEY_BYTES = 1024
MAX_DELETED_KEYS = 1000
LISTING_PARAMETERS = frozenset(
    {"list-type", "prefix", "delimiter", "max-keys", "start-after", "continuation-token", "marker"}
    | {"encoding-type", "fetch-owner"}
)
VERSIONS_PARAMETERS = frozenset(
    {"versions", "prefix", "delimiter", "max-keys", "key-marker", "version-id-marker", "encoding-type"}
)


def address(request: Request) -> None:
    try:
        path, _, query = request.target.decode().partition("?")
        request.path = unquote(path, errors="strict")
        if query:
            request.query = dict(parse_qsl(query, keep_blank_values=True, errors="strict"))
    except UnicodeDecodeError:
        raise S3Error("InvalidURI") from None
    request.bucket, _, request.key = request.path[1:].partition("/")
    if is_directory_bucket(named := request.headers.get("host", "").partition(".")[0]):
        request.bucket, request.key = named, request.path[1:]
    request.is_express = is_directory_bucket(request.bucket)
    if request.method not in METHODS:
        raise S3Error("NotImplemented")
    request.kind = request.method
    request.subjects = [request.key]
    if request.key:
        if len(request.key.encode()) > MAX_KEY_BYTES:
            raise S3Error("KeyTooLongError")
    elif request.method == "GET" and _is_listing(request.query.keys() - {"x-id"}):
        request.kind = "LIST"
        request.subjects = [request.query.get("prefix", "")]
    elif request.method == "GET" and "session" in request.query and request.is_express:
        request.kind = "SESSION"
    elif request.method == "POST" and "delete" in request.query:
        request.kind = "DELETE"


def _is_listing(parameters: set[str]) -> bool:
    return parameters <= (VERSIONS_PARAMETERS if "versions" in parameters else LISTING_PARAMETERS)


def name_deleted_keys(request: Request) -> None:
    """For a batch delete, once its body has been decoded."""
    named = parse_xml(request.body).findall("{*}Object")
    request.subjects = [item.findtext("{*}Key", "") for item in named]
    request.versions = [item.findtext("{*}VersionId", "") for item in named]
    if not 1 <= len(request.subjects) <= MAX_DELETED_KEYS:
        raise S3Error("MalformedXML", f"A batch deletes 1 to {MAX_DELETED_KEYS} keys.")


def parse_xml(body: bytes) -> ElementTree.Element:
    try:
        return ElementTree.fromstring(body)
    except ElementTree.ParseError:
        raise S3Error("MalformedXML") from None


def parse_count(text: str, name: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 19):
        raise S3Error("InvalidArgument", f"{name} must be a whole number.")
    return int(text)
