"""What a bucket's lifecycle rules would do to a store."""

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING, Final

from bucketlog.bucket.traits import TRAITS
from bucketlog.protocol.names import HEAD, LINEAGES

if TYPE_CHECKING:
    from xml.etree.ElementTree import Element

HIDDEN: Final = 403, 405, 501  # readers are not meant to see a bucket's configuration, and some servers have none
EXEMPT_THE_STORE: Final = "Change the rule so that it spares the store's current objects, or use another bucket."

_LASTING: Final = HEAD, TRAITS, LINEAGES  # the rest can be lost without losing a record
_ARCHIVES: Final = "GLACIER", "DEEP_ARCHIVE"  # which cannot be read without a restore


def threat_in(rules: "Element", prefix: str) -> str:
    """The first rule that would take the store's objects away, for people. Empty if there is none."""
    for rule, covered in _enabled(rules):
        if covered.startswith(prefix + LINEAGES) or any((prefix + key).startswith(covered) for key in _LASTING):
            named = f"the lifecycle rule {(rule.findtext('ID') or '')[:100]!r}"
            if rule.findtext("Expiration/Days") or rule.findtext("Expiration/Date"):
                return f"{named} deletes them"
            if any(kind.text in _ARCHIVES for kind in rule.findall("Transition/StorageClass")):
                return f"{named} archives them"
    return ""


def threat_of(expiration: str) -> str:
    """From what a reply says of one object."""
    return expiration and f"a lifecycle rule deletes them ({expiration})"


def old_versions_days(rules: "Element", prefix: str) -> float:
    """For how long all of the store's replaced objects are kept."""
    days = [
        rule.findtext("NoncurrentVersionExpiration/NoncurrentDays") or ""
        for rule, covered in _enabled(rules)
        if prefix.startswith(covered)
        and all(rule.find(f".//ObjectSize{bound}Than") is None for bound in ("Greater", "Less"))
    ]
    return min((int(each) for each in days if each.isdecimal()), default=math.inf)


def locked_days(lock: "Element") -> float:
    """Object Lock's default retention, which no lifecycle rule can shorten."""
    days, years = (lock.findtext(f"Rule/DefaultRetention/{unit}") or "" for unit in ("Days", "Years"))
    return int(days) if days.isdecimal() else 365 * int(years) if years.isdecimal() else 0


def _enabled(rules: "Element") -> Iterator[tuple["Element", str]]:
    """With their prefixes. A store's objects have no tags."""
    for rule in rules.findall("Rule"):
        if rule.findtext("Status") == "Enabled" and rule.find(".//Tag") is None:
            yield rule, rule.findtext(".//Prefix") or ""
