"""Judges the reply to a listing of one object's versions."""

from typing import NamedTuple
from urllib.parse import unquote_plus

from bucketlog.bucket.http.connections import Reply
from bucketlog.bucket.interface import Hint, Unknown, Version
from bucketlog.bucket.replies import read_document


class VersionPage(NamedTuple):
    old: list[Version]
    markers: dict[str, str]  # the query for the next page; empty if none can have more of that key


def read_versions(reply: Reply, whole_key: str) -> VersionPage | Unknown:
    if isinstance(listing := read_document(reply, "ListVersionsResult"), Unknown):
        is_ignored = not isinstance(read_document(reply, "ListBucketResult"), Unknown)
        return VersionPage([], {}) if is_ignored else listing  # by a server that has no versions
    decode = unquote_plus if listing.findtext("EncodingType") == "url" else str
    old = [
        Version(entry.findtext("VersionId", ""), '"{}"'.format(entry.findtext("ETag", "").strip('"')))
        for entry in listing.findall("Version")
        if decode(entry.findtext("Key", "")) == whole_key and entry.findtext("IsLatest") != "true"
    ]
    if listing.findtext("IsTruncated") == "false":
        return VersionPage(old, {})
    if not (next_key := decode(listing.findtext("NextKeyMarker", ""))):
        return Unknown(Hint.FAILED, "the listing does not say whether more versions follow")
    markers = {"key-marker": next_key, "version-id-marker": listing.findtext("NextVersionIdMarker", "")}
    is_past_key = not next_key.startswith(whole_key + "[") and next_key > whole_key  # MinIO adds a note in brackets
    return VersionPage(old, {} if is_past_key else markers)
