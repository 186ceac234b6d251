"""One line of `doctor`'s report."""

import enum

from msgspec import Struct

from bucketlog.bucket.interface import Unknown

SEE_POLICIES = "docs/storage.md has the policies for writers and for read-only checkouts."


class Severity(enum.StrEnum):
    OK = "ok"  # only for what an answer has shown
    UNKNOWN = "unknown"
    WARNING = "warning"
    ERROR = "error"


class Diagnosis(Struct, frozen=True):
    check: str
    severity: Severity
    summary: str
    advice: str = ""


def not_checked(check: str, question: str, why: str, advice: str) -> Diagnosis:
    return Diagnosis(check, Severity.UNKNOWN, f"Not checked {question}: {why}.", advice)


def unanswered(check: str, question: str, failure: Unknown, action: str) -> Diagnosis:
    """`action` is the permission that the request needs."""
    if is_forbidden(failure):
        advice = f"Run it with credentials that allow {action}. {SEE_POLICIES}"
    else:
        advice = "Try again, or find out with the server's own tools."
    return not_checked(check, question, failure.detail.rstrip("."), advice)


def is_forbidden(failure: Unknown) -> bool:
    return failure.code == "AccessDenied"
