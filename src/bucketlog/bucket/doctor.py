"""The checks behind `bucketlog doctor`: what is wrong between this machine and the bucket, and what to do."""

import asyncio
import enum
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from functools import partial
from itertools import compress
from typing import TypeVar
from xml.etree.ElementTree import Element

from msgspec import Struct, json
from msgspec.structs import replace

from bucketlog.bucket import lifecycle
from bucketlog.bucket.client import Action, BucketClient, Deadline
from bucketlog.bucket.interface import CREATE, WHATEVER, Fetched, Hint, Unknown
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.bucket.replication import REPLICATED
from bucketlog.bucket.replies import BAD_KEY_CODES, WRONG_REGION_CODES
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.bucket.settings import Endpoint, parse_location
from bucketlog.bucket.traits import KMS, SSE_HEADER, SSE_KINDS, TRAITS, Traits
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput, JoinRefused, Unavailable
from bucketlog.protocol.names import ANCHOR, HEARTBEATS, INBOX, LINEAGES, OUTPUTS

T = TypeVar("T")

NOTABLE_SKEW_S = 60.0
_FIRST_CONTACT_S = 10.0
_SLOW_STORES = ("storage.googleapis.com", "r2.cloudflarestorage.com")
_WRITE_WAS_ALLOWED = 412, 501  # an earlier try landed; the probe explains a 501
_FOLDERS = LINEAGES, INBOX, HEARTBEATS, "census/", OUTPUTS, "runners/"
_MOST_OLD_VERSIONS_DAYS = 7
_NO_HEAD = "Check the URL. `bucketlog init` creates a store; `bucketlog recover` repairs one that lost `head`."
_OLD_VERSIONS = "Every commit leaves a version of `head`, and millions of versions throttle a bucket."
_SEE_POLICIES = "docs/storage.md has the policies for writers and for read-only checkouts."

# By error code: the check that failed, what it means, and what to do.
_CAUSES = {
    "BadSettings": ("settings", "The AWS settings are unusable", "Correct the setting that is named."),
    "NoCredentials": ("credentials", "There is nothing to sign requests with", "Log in, or set the AWS variables."),
    "Unreachable": (
        "endpoint",
        "The server cannot be reached",
        "Check the network, HTTPS_PROXY, AWS_ENDPOINT_URL and AWS_REGION, and that the server is running.",
    ),
    "BadCertificate": (
        "endpoint",
        "The server's TLS certificate was rejected",
        "Check AWS_ENDPOINT_URL. If a private authority signed it, set AWS_CA_BUNDLE to that authority's PEM file.",
    ),
    REPLICATED: ("replication", "Saved writes could be lost", "Keep the store in a bucket at one site."),
    "NoSuchBucket": ("bucket", "The server has no such bucket", "Check the URL, or create the bucket."),
    "InvalidBucketName": ("bucket", "The server rejects the bucket's name", "Check the URL."),
    **dict.fromkeys(WRONG_REGION_CODES, ("region", "The region is wrong", "Set AWS_REGION to the bucket's region.")),
    **dict.fromkeys(
        BAD_KEY_CODES,
        ("credentials", "The server rejects the credentials", "Check the access key and secret, or log in again."),
    ),
}
_UNKNOWN_CAUSE = ("endpoint", "The server gave no usable answer", "Check that the endpoint is S3, then try again.")


class Severity(enum.StrEnum):
    OK = "ok"
    WARNING = "warning"
    ERROR = "error"


class Diagnosis(Struct, frozen=True):
    check: str
    severity: Severity
    summary: str
    advice: str = ""


async def diagnose(
    url: str, env: Environment, timeout_s: float, environ: Mapping[str, str] | None = None
) -> list[Diagnosis]:
    """Raises only for a malformed URL. Writes only objects with `probe/` in their names."""
    parse_location(url)
    try:
        bucket = S3Bucket(url, env, environ)
    except InvalidInput as error:
        return [_explain(Unknown(Hint.DENIED, str(error), code="BadSettings"))]
    try:
        return [finding async for finding in _Examination(bucket, env, timeout_s).findings()]
    finally:
        await bucket.close()


class _Examination:
    def __init__(self, bucket: S3Bucket, env: Environment, timeout_s: float) -> None:
        self._bucket = bucket
        self._env = env
        self._client = BucketClient(bucket, env, timeout_s)
        self._deadline = Deadline(env, timeout_s)
        self._expiration = ""  # of any object that was read

    async def findings(self) -> AsyncIterator[Diagnosis]:
        bucket = self._bucket
        listing = await self._client.ask(
            Action.LIST,
            lambda wait_s: bucket.list("head", timeout_s=wait_s),
            Deadline(self._env, min(self._deadline.left_s(), _FIRST_CONTACT_S)),
            accept=lambda failure: failure.code == "BadCertificate",
        )
        if isinstance(listing, Unknown) and not _is_forbidden(listing):
            yield _explain(listing)
            return
        if bucket.settings:
            yield _endpoint(bucket.settings.endpoint)
        if (bucket_time := bucket.time()) is not None:
            yield _clock(self._env.wall_time() - bucket_time)
        if isinstance(listing, Unknown):
            yield _missing_permission("list", "s3:ListBucket", listing)
        else:
            yield Diagnosis("list", Severity.OK, "The credentials are accepted, and may list the store.")
        is_unlisted = not isinstance(listing, Unknown) and not listing.entries and listing.next_token is None
        async for finding in self._read(is_unlisted):
            yield finding
        async for finding in self._write(is_unlisted):
            yield finding
        rules = await self._configuration("lifecycle", "LifecycleConfiguration")
        async for finding in self._lifecycle(rules):
            yield finding
        yield await self._versioning(rules)

    async def _read(self, is_unlisted: bool) -> AsyncIterator[Diagnosis]:
        absent = (404, 403) if is_unlisted else (404,)  # S3 denies a missing key to those who may list only a prefix
        head = await self._ask(Action.READ, lambda s: self._bucket.get("head", timeout_s=s, length=1), *absent)
        if not isinstance(head, Unknown):
            yield Diagnosis("read", Severity.OK, "The store's `head` can be read.")
            anchor = await self._ask(Action.READ, lambda s: self._bucket.get(ANCHOR, timeout_s=s), 403, 404)
            self._expiration = max(each.expiration if isinstance(each, Fetched) else "" for each in (head, anchor))
            said = await self._ask(Action.READ, lambda s: self._bucket.headers_of("head", timeout_s=s))
            if not isinstance(said, Unknown) and _is_billed_by_kms(said):
                summary = "`head` is encrypted by KMS with no Bucket Key, so every poll can be a billed request to KMS."
                yield Diagnosis("charges", Severity.WARNING, summary, "Turn on S3 Bucket Keys for the bucket.")
        elif head.hint is Hint.MISSING or (is_unlisted and _is_forbidden(head)):
            yield Diagnosis("read", Severity.WARNING, f"The server finds no `head` in {self._bucket.url}.", _NO_HEAD)
        else:
            yield _missing_permission("read", "s3:GetObject", head)

    async def _write(self, is_new: bool) -> AsyncIterator[Diagnosis]:
        traits, key = self._bucket.traits, f"probe/{self._env.random.getrandbits(96):024x}"
        stored = await self._ask(Action.PROBE, traits.get)
        if isinstance(stored, Unknown):
            yield _missing_permission("write", "s3:GetObject and s3:ListBucket", stored)
            return
        put = partial(self._bucket.put, key, b"doctor", replaces=CREATE)
        for tried in dict.fromkeys([stored, *(Traits(sse, None, stored.bare_etags) for sse in SSE_KINDS)]):
            traits.try_out(tried)
            written = await self._ask(Action.PROBE, lambda s: put(timeout_s=s), *_WRITE_WAS_ALLOWED)
            if not (isinstance(written, Unknown) and _is_forbidden(written)):
                break
        else:
            summary = "The credentials may not write, so a checkout that uses them is read-only."
            advice = f"Writing needs s3:PutObject, and any KMS key that the bucket's policy names. {_SEE_POLICIES}"
            yield Diagnosis("write", Severity.OK, summary, advice)
            return
        if not isinstance(written, Unknown):
            overwritten = await self._ask(Action.PROBE, lambda s: put(replaces=WHATEVER, timeout_s=s))
            if isinstance(overwritten, Unknown) and _is_forbidden(overwritten):
                summary = (
                    "The bucket demands a condition on each write. The bell has none, so contended writes are slow."
                )
                yield Diagnosis("bell", Severity.ERROR, summary, "Exempt inbox/bell and probe/* from that policy.")
        deleted = await self._ask(Action.DELETE, lambda s: self._bucket.delete([key], timeout_s=s))
        if isinstance(written, Unknown) and written.status not in _WRITE_WAS_ALLOWED:
            yield _missing_permission("write", "s3:PutObject", written)
            return
        if tried != stored:
            key_option = " --sse-kms-key-id ARN" * (tried.sse == KMS)
            advice = f"Give `bucketlog init` --sse {tried.sse}{key_option}." if is_new else self._storing(tried)
            yield Diagnosis("encryption", Severity.ERROR, f"The bucket demands {tried.sse} on each write.", advice)
        if isinstance(deleted, Unknown):
            yield _missing_permission("delete", "s3:DeleteObject", deleted)
        else:
            yield Diagnosis("write", Severity.OK, "The credentials may write and delete.")
            # At a new place, an object under lineages/ would pass for the remains of a store.
            folders = [folder for folder in _FOLDERS if folder != LINEAGES or not is_new]
            denied = await asyncio.gather(*(self._is_denied(folder + key) for folder in folders))
            if any(denied):
                summary = f"The credentials may not write and delete under {', '.join(compress(folders, denied))}"
                advice = f"Allow s3:PutObject and s3:DeleteObject there. {_SEE_POLICIES}"
                yield Diagnosis("folders", Severity.ERROR, summary, advice)
        yield await self._conditions(is_new)

    async def _is_denied(self, key: str) -> bool:
        put = partial(self._bucket.put, key, b"doctor", replaces=CREATE)
        written = await self._ask(Action.PROBE, lambda s: put(timeout_s=s), *_WRITE_WAS_ALLOWED)
        deleted = await self._ask(Action.PROBE, lambda s: self._bucket.delete([key], timeout_s=s))
        return any(isinstance(answer, Unknown) and _is_forbidden(answer) for answer in (written, deleted))

    async def _conditions(self, is_new: bool) -> Diagnosis:
        before = self._bucket.traits.known
        try:
            expiration = await require_conditional_writes(self._bucket, self._env, self._deadline.left_s(), keep=False)
            self._expiration = self._expiration or expiration
        except JoinRefused as error:
            return Diagnosis("conditions", Severity.ERROR, str(error), "Do not write to this store.")
        except Unavailable as error:
            return Diagnosis("conditions", Severity.ERROR, error.problem, "Try again with a longer --timeout.")
        if (learnt := self._bucket.traits.known) != before and not is_new:
            summary = "The server matches only ETags without quotes, and the store does not say so."
            return Diagnosis("conditions", Severity.ERROR, summary, f"{self._storing(learnt)} Then join again.")
        return Diagnosis("conditions", Severity.OK, "The server enforces conditional writes, even in a race.")

    def _storing(self, traits: Traits | None) -> str:
        if traits and traits.sse == KMS and not traits.sse_kms_key_id:
            traits = replace(traits, sse_kms_key_id="ARN")
        return f"Upload {json.encode(traits).decode()} as {self._bucket.url}/{TRAITS}, as docs/storage.md shows."

    async def _lifecycle(self, rules: Element | Unknown) -> AsyncIterator[Diagnosis]:
        ruled = "" if isinstance(rules, Unknown) else lifecycle.threat_in(rules, self._bucket.location.prefix)
        if threat := ruled or lifecycle.threat_of(self._expiration):
            summary = f"The store's objects will be lost: {threat}."
            yield Diagnosis("lifecycle", Severity.ERROR, summary, lifecycle.EXEMPT_THE_STORE)
        elif isinstance(rules, Unknown) and rules.status not in (404, *lifecycle.HIDDEN):
            summary = f"Not checked: the bucket's lifecycle rules cannot be read ({rules.detail})."
            yield Diagnosis("lifecycle", Severity.WARNING, summary, "Try again.")

    async def _versioning(self, rules: Element | Unknown) -> Diagnosis:
        prefix = self._bucket.location.prefix
        advice = f"Give {self._bucket.url} a lifecycle rule that expires old versions soon; docs/storage.md has one."
        versioning = await self._configuration("versioning", "VersioningConfiguration")
        if isinstance(versioning, Unknown):
            severity = Severity.OK if versioning.status in lifecycle.HIDDEN else Severity.WARNING
            summary = f"Not checked: the bucket's versioning cannot be read ({versioning.detail})."
            return Diagnosis("versioning", severity, summary, f"If it is on: {advice}")
        if versioning.findtext("Status") != "Enabled":
            return Diagnosis("versioning", Severity.OK, "The bucket keeps no old versions.")
        lock = await self._configuration("object-lock", "ObjectLockConfiguration")
        if not isinstance(lock, Unknown) and (days := lifecycle.locked_days(lock)) > _MOST_OLD_VERSIONS_DAYS:
            summary = f"Object Lock keeps every old version for {days:,} days. {_OLD_VERSIONS}"
            advice = "Keep the store in a bucket without default retention, and its backup in this one."
        elif isinstance(rules, Unknown) and rules.code != "NoSuchLifecycleConfiguration":
            summary = f"The bucket is versioned, and its lifecycle rules cannot be read ({rules.detail})."
        elif isinstance(rules, Unknown) or (days := lifecycle.old_versions_days(rules, prefix)) == math.inf:
            summary = f"The bucket is versioned, and no lifecycle rule covers the store. {_OLD_VERSIONS}"
        elif days > _MOST_OLD_VERSIONS_DAYS:
            summary = f"The bucket keeps old versions for {days:,} days. {_OLD_VERSIONS}"
        else:
            return Diagnosis("versioning", Severity.OK, "The bucket is versioned, and a rule expires old versions.")
        return Diagnosis("versioning", Severity.WARNING, summary, advice)

    async def _configuration(self, name: str, tag: str) -> Element | Unknown:
        send = partial(self._bucket.configuration, name, tag)
        return await self._ask(Action.READ, lambda s: send(timeout_s=s), 404, *lifecycle.HIDDEN)

    async def _ask(self, action: Action, send: Callable[[float], Awaitable[T | Unknown]], *final: int) -> T | Unknown:
        """S3's own refusal with one of the `final` statuses is not tried again."""
        return await self._client.ask(action, send, self._deadline, lambda it: bool(it.code) and it.status in final)


def _endpoint(endpoint: Endpoint) -> Diagnosis:
    if endpoint.host.endswith(_SLOW_STORES):
        summary = f"{endpoint.origin} allows one write a second to an object, and every commit writes `head`."
        return Diagnosis("endpoint", Severity.WARNING, summary, "Use Amazon S3 or MinIO.")
    return Diagnosis("endpoint", Severity.OK, f"{endpoint.origin} answers.")


def _clock(ahead_s: float) -> Diagnosis:
    if abs(ahead_s) < NOTABLE_SKEW_S:
        return Diagnosis("clock", Severity.OK, "This machine's clock is within a minute of the bucket's.")
    summary = f"This machine's clock is {abs(ahead_s):.0f} s {'ahead of' if ahead_s > 0 else 'behind'} the bucket's."
    advice = "Turn on time synchronisation. Nothing is at risk, but past 15 minutes each command wastes a request."
    return Diagnosis("clock", Severity.WARNING, summary, advice)


def _is_billed_by_kms(headers: Mapping[bytes, bytes]) -> bool:
    sse, bucket_key = (headers.get(f"{SSE_HEADER}{suffix}".encode(), b"") for suffix in ("", "-bucket-key-enabled"))
    return sse.startswith(KMS.encode()) and bucket_key != b"true"


def _is_forbidden(failure: Unknown) -> bool:
    return failure.code == "AccessDenied"


def _missing_permission(check: str, action: str, failure: Unknown) -> Diagnosis:
    if _is_forbidden(failure):
        summary = f"The credentials may not {check}: {failure.detail}"
        return Diagnosis(check, Severity.ERROR, summary, f"Allow {action}. {_SEE_POLICIES}")
    return replace(_explain(failure), check=check)


def _explain(failure: Unknown) -> Diagnosis:
    check, meaning, advice = _CAUSES.get(failure.code, _UNKNOWN_CAUSE)
    if failure.status == 407:
        meaning, advice = "The proxy wants a login", "Put it in HTTP_PROXY, as http://user:password@host:port."
    elif failure.hint is Hint.THROTTLED:
        meaning, advice = "The server is throttling requests or is down", "Wait, and try again."
    return Diagnosis(check, Severity.ERROR, f"{meaning}: {failure.detail}", advice)
