"""Judges the reply to a listing of one object's versions."""

from collections.abc import Sequence
from urllib.parse import unquote_plus

from bucketlog.bucket.http import Reply
from bucketlog.bucket.interface import Hint, Unknown, Version
from bucketlog.bucket.replies import read_configuration


def read_old_versions(reply: Reply, whole_key: str) -> Sequence[Version] | Unknown:
    if isinstance(listing := read_configuration(reply, "ListVersionsResult"), Unknown):
        is_ignored = not isinstance(read_configuration(reply, "ListBucketResult"), Unknown)
        return [] if is_ignored else listing  # by a server that has no versions
    decode = unquote_plus if listing.findtext("EncodingType") == "url" else str
    versions = [
        Version(entry.findtext("VersionId", ""), '"{}"'.format(entry.findtext("ETag", "").strip('"')))
        for entry in listing.findall("Version")
        if decode(entry.findtext("Key", "")) == whole_key and entry.findtext("IsLatest") != "true"
    ]
    has_passed_key = decode(listing.findtext("NextKeyMarker", "")) > whole_key
    if versions or has_passed_key or listing.findtext("IsTruncated") == "false":
        return versions
    return Unknown(Hint.FAILED, "the listing of versions has an empty page")
