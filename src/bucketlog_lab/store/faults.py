"""What can go wrong with a request, and which requests it should go wrong with."""

from typing import Final

import msgspec
from msgspec import Struct

METHODS: Final = ("GET", "HEAD", "PUT", "LIST", "DELETE", "POST", "SESSION")

# The request has no effect, and gets this S3 error.
ERROR_CODES: Final = {
    "denied": "AccessDenied",
    "missing": "NoSuchKey",
    "no_bucket": "NoSuchBucket",
    "conflict": "ConditionalRequestConflict",
    "internal": "InternalError",
    "slow_down": "SlowDown",
    "rate_limit": "SlowDown",
    "request_timeout": "RequestTimeout",
    "expired_token": "ExpiredToken",
    "wrong_region": "PermanentRedirect",
}
REFUSALS: Final = (*ERROR_CODES, "html_404", "html_200", "outage", "hang")
IGNORED_HEADERS: Final = {"ignore_if_match": "if-match", "ignore_if_none_match": "if-none-match"}
PAGE_SHARES: Final = {"short_page": 0.5, "empty_page": 0.0}
LOST_REPLIES: Final = ("lost_reply", "applied_500", "hang_reply")
BODY_FAULTS: Final = ("cut_body", "drip_body", "corrupt_body")
DELAYS: Final = ("latency", "hold", "hold_reply", "late_write")
DEMANDED_HEADERS: Final = {
    "require_sse": (("x-amz-server-side-encryption",), "AccessDenied"),
    "require_condition": (("if-match", "if-none-match"), "AccessDenied"),
    "require_checksum": (("content-md5", "x-amz-sdk-checksum-algorithm"), "InvalidRequest"),
}
# What real servers have shown.
TRAITS: Final = (
    *DEMANDED_HEADERS,
    "denied_if_missing",
    "bare_if_match",
    "untagged_304",
    "match_missing",
    "overlap",
    "stall_key",
)
KINDS: Final = (*REFUSALS, *LOST_REPLIES, *DELAYS, *BODY_FAULTS, *PAGE_SHARES, *IGNORED_HEADERS, *TRAITS)


def bucket_in(key_or_url: str) -> str | None:
    return key_or_url.split("/")[2] if key_or_url.startswith("s3://") else None


def key_in_bucket(key_or_url: str) -> str:
    return key_or_url.removeprefix("s3://").partition("/")[2] if key_or_url.startswith("s3://") else key_or_url


class Fault(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, repr_omit_defaults=True):
    """Of the requests it is aimed at, spare the first `skip`, then strike each with `probability`, `count` times."""

    kind: str
    method: str | None = None  # one of METHODS, or several joined by commas
    prefix: str = ""  # of the key in any bucket, or an s3:// URL in one
    client: str | None = None  # an access key id
    probability: float = 1.0
    count: int | None = None
    skip: int = 0
    seconds: float = 0.0
    per_second: float = 0.0  # requests for rate_limit, bytes for drip_body

    def __post_init__(self) -> None:
        if self.kind not in KINDS:
            raise ValueError(f"there is no fault {self.kind!r}; choose from {', '.join(KINDS)}")
        if not self.methods() <= set(METHODS):
            raise ValueError(f"there is no method {self.method!r}; choose from {', '.join(METHODS)}")
        if not 0 <= self.probability <= 1:
            raise ValueError(f"a probability is between 0 and 1, not {self.probability}")
        if not all(0 <= number < 1e12 for number in (self.count or 0, self.skip, self.seconds, self.per_second)):
            raise ValueError("count, skip, seconds and per_second must be finite and not negative")
        if self.kind in ("latency", "late_write", "overlap", "stall_key") and not self.seconds:
            raise ValueError(f"{self.kind} needs `seconds`")
        if self.kind in ("rate_limit", "drip_body") and not self.per_second:
            raise ValueError(f"{self.kind} needs `per_second`")

    def methods(self) -> frozenset[str]:
        return frozenset(self.method.split(",") if self.method else METHODS)

    @classmethod
    def parse(cls, text: str) -> "Fault":
        """Read the command line's form: `internal method=PUT probability=0.01`."""
        kind, *settings = text.split() or [""]
        fields = dict(setting.partition("=")[::2] for setting in settings)
        try:
            return msgspec.convert({"kind": kind, **fields}, cls, strict=False)
        except msgspec.ValidationError as error:
            raise ValueError(f"cannot use the fault {text!r}: {error}") from None
