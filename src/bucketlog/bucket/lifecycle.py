"""What a bucket's lifecycle rules would do to a store."""

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING, Final

from bucketlog.bucket.traits import TRAITS
from bucketlog.protocol.names import HEAD, LINEAGES

if TYPE_CHECKING:
    from xml.etree.ElementTree import Element

# Readers are not meant to see a bucket's settings, and some servers have none, or ignore the question.
NOT_TOLD: Final = 200, 400, 403, 404, 405, 501
EXEMPT_THE_STORE: Final = "Change the rule so that it spares the store's current objects, or use another bucket."

_LASTING: Final = HEAD, TRAITS, LINEAGES  # the rest can be lost without losing a record
ARCHIVES: Final = {"GLACIER", "DEEP_ARCHIVE"}  # which cannot be read without a restore


def threat_in(rules: "Element", prefix: str) -> str:
    """The first rule that would take the store's objects away, for people. Empty if there is none."""
    for rule in _touching_records(rules, prefix):
        named = f"the lifecycle rule {(rule.findtext('ID') or '')[:100]!r}"
        if rule.findtext("Expiration/Days") or rule.findtext("Expiration/Date"):
            return f"{named} deletes them"
        if _storage_classes(rule) & ARCHIVES:
            return f"{named} archives them"
    return ""


def moves_to_intelligent_tiering(rules: "Element", prefix: str) -> bool:
    """Another setting of the bucket then decides whether idle objects are archived."""
    return any("INTELLIGENT_TIERING" in _storage_classes(rule) for rule in _touching_records(rules, prefix))


def threat_of(expiration: str) -> str:
    """Describes the rule that a reply's expiration header names. Empty if there is none."""
    return expiration and f"a lifecycle rule deletes them ({expiration})"


def old_versions_days(rules: "Element", prefix: str) -> float:
    """For how long all of the store's replaced objects are kept. A rule that spares some does not count."""
    days = [
        expiry.findtext("NoncurrentDays") or ""
        for rule in _covering_all(rules, prefix)
        for expiry in rule.findall("NoncurrentVersionExpiration")
        if expiry.findtext("NewerNoncurrentVersions") in (None, "0")
    ]
    return min((int(each) for each in days if each.isdecimal()), default=math.inf)


def removes_delete_markers(rules: "Element", prefix: str) -> bool:
    return any(it.findtext("Expiration/ExpiredObjectDeleteMarker") == "true" for it in _covering_all(rules, prefix))


def locked_days(lock: "Element") -> float:
    """Object Lock's default retention, which no lifecycle rule can shorten."""
    days, years = (lock.findtext(f"Rule/DefaultRetention/{unit}") or "" for unit in ("Days", "Years"))
    return int(days) if days.isdecimal() else 365 * int(years) if years.isdecimal() else 0


def _storage_classes(rule: "Element") -> set[str | None]:
    return {kind.text for kind in rule.findall("Transition/StorageClass")}


def _touching_records(rules: "Element", prefix: str) -> Iterator["Element"]:
    for rule, covered in _enabled(rules):
        if covered.startswith(prefix + LINEAGES) or any((prefix + key).startswith(covered) for key in _LASTING):
            yield rule


def _covering_all(rules: "Element", prefix: str) -> Iterator["Element"]:
    for rule, covered in _enabled(rules):
        is_by_size = any(rule.find(f".//ObjectSize{bound}Than") is not None for bound in ("Greater", "Less"))
        if prefix.startswith(covered) and not is_by_size:
            yield rule


def _enabled(rules: "Element") -> Iterator[tuple["Element", str]]:
    """With their prefixes. A store's objects have no tags."""
    for rule in rules.findall("Rule"):
        if rule.findtext("Status") == "Enabled" and rule.find(".//Tag") is None:
            yield rule, rule.findtext(".//Prefix") or ""
