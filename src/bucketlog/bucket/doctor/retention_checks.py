"""What `doctor` makes of a bucket's lifecycle rules, versioning and Object Lock.

A setting that the bucket lacks is an empty element, and one that could not be read is `Unknown`.
"""

import math
from xml.etree.ElementTree import Element

from bucketlog.bucket import lifecycle
from bucketlog.bucket.doctor.diagnosis import Diagnosis, Severity, not_checked, unanswered
from bucketlog.bucket.interface import Unknown
from bucketlog.bucket.settings import Location

_MOST_OLD_VERSIONS_DAYS = 7
_STATES = {"Enabled": "The bucket is versioned", "Suspended": "The bucket's versioning is suspended"}
_HARM = "Old versions hold erased values, and millions of versions of `head` throttle a bucket."
_READ_RULES = "s3:GetLifecycleConfiguration"


def check_lifecycle(place: Location, rules: Element | Unknown, expiration: str) -> Diagnosis:
    """`expiration` is what a reply said of one of the store's objects. It gives away only a rule that deletes."""
    question = "whether a rule deletes or archives the store's objects"
    ruled = "" if isinstance(rules, Unknown) else lifecycle.threat_in(rules, place.prefix)
    if threat := ruled or lifecycle.threat_of(expiration):
        summary = f"The store's objects will be lost: {threat}."
        return Diagnosis("lifecycle", Severity.ERROR, summary, lifecycle.EXEMPT_THE_STORE)
    if isinstance(rules, Unknown):
        return unanswered("lifecycle", question, rules, _READ_RULES)
    if lifecycle.moves_to_intelligent_tiering(rules, place.prefix):
        advice = "Make sure that the bucket's Intelligent-Tiering configuration has no archive tier for the store."
        return not_checked("lifecycle", question, "one moves them to Intelligent-Tiering, which may archive", advice)
    return Diagnosis("lifecycle", Severity.OK, "No lifecycle rule deletes or archives the store's records.")


def check_versioning(
    place: Location, versioning: Element | Unknown, rules: Element | Unknown, lock: Element | Unknown
) -> Diagnosis:
    if isinstance(versioning, Unknown):
        return unanswered("versioning", "whether the bucket keeps old versions", versioning, "s3:GetBucketVersioning")
    if not (status := versioning.findtext("Status")):  # once it has been on, it can only be suspended
        return Diagnosis("versioning", Severity.OK, "The bucket keeps no old versions.")
    state = _STATES.get(status, "The bucket may be versioned")
    if not isinstance(lock, Unknown) and (days := lifecycle.locked_days(lock)) > _MOST_OLD_VERSIONS_DAYS:
        summary = f"Object Lock keeps every old version for {days:,} days. {_HARM}"
        advice = "Keep the store in a bucket without default retention, and its backup in this one."
        return Diagnosis("versioning", Severity.WARNING, summary, advice)
    if isinstance(rules, Unknown):
        return unanswered("versioning", "whether the bucket's old versions expire", rules, _READ_RULES)
    if flaw := _flaw_in(rules, place.prefix):
        advice = f"Give {place.url} the lifecycle rule in docs/storage.md."
        return Diagnosis("versioning", Severity.WARNING, f"{state}, and {flaw}", advice)
    if isinstance(lock, Unknown):
        question = "whether Object Lock keeps the old versions that a rule would expire"
        return unanswered("versioning", question, lock, "s3:GetBucketObjectLockConfiguration")
    return Diagnosis("versioning", Severity.OK, f"{state}, and a rule expires old versions.")


def _flaw_in(rules: Element, prefix: str) -> str:
    if (days := lifecycle.old_versions_days(rules, prefix)) == math.inf:
        return f"no lifecycle rule expires all of the store's old versions. {_HARM}"
    if days > _MOST_OLD_VERSIONS_DAYS:
        return f"it keeps old versions for {days:,} days. {_HARM}"
    if not lifecycle.removes_delete_markers(rules, prefix):
        return "no lifecycle rule removes the store's delete markers, which slow its listings as they gather."
    return ""
