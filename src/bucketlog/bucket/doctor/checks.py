"""The checks behind `bucketlog doctor`: what is wrong between this machine and the bucket, and what to do."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from functools import partial
from typing import TypeVar
from xml.etree.ElementTree import Element

from msgspec import json
from msgspec.structs import replace

from bucketlog.bucket import lifecycle
from bucketlog.bucket.client import Action, BucketClient, Deadline
from bucketlog.bucket.doctor.diagnosis import SEE_POLICIES, Diagnosis, Severity, is_forbidden, not_checked, unanswered
from bucketlog.bucket.doctor.retention_checks import check_lifecycle, check_versioning
from bucketlog.bucket.interface import CREATE, WHATEVER, Fetched, Hint, Unknown
from bucketlog.bucket.listing import look_up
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
_UPLOAD_SIZES = 32 << 10, 256 << 10, 2 << 20, 16 << 20
_QUICK_UPLOAD_S = 1.0  # after a slower one, the next size would take too long
_PLAIN_CLASSES = "STANDARD", "EXPRESS_ONEZONE"
_NO_HEAD = "Check the URL. `bucketlog init` creates a store; `bucketlog recover` repairs one that lost `head`."
_NO_SUCH_SETTING = "NoSuchLifecycleConfiguration", "ObjectLockConfigurationNotFoundError"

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
            lambda wait_s: look_up(bucket, "head", wait_s),
            Deadline(self._env, min(self._deadline.left_s(), _FIRST_CONTACT_S)),
            accept=lambda failure: failure.code == "BadCertificate",
        )
        if isinstance(listing, Unknown) and not is_forbidden(listing):
            yield _explain(listing)
            return
        if bucket.settings:
            yield _endpoint(bucket.settings.endpoint)
        yield _clock(self._env.wall_time(), bucket.time())
        if isinstance(listing, Unknown):
            yield _missing_permission("list", "s3:ListBucket", listing)
        else:
            yield Diagnosis("list", Severity.OK, "The credentials are accepted, and may list the store.")
        is_unlisted = listing is None
        async for finding in self._read(is_unlisted):
            yield finding
        async for finding in self._write(is_unlisted):
            yield finding
        rules = await self._configuration("lifecycle", "LifecycleConfiguration")
        yield check_lifecycle(bucket.location, rules, self._expiration)
        versioning, lock = await asyncio.gather(
            self._configuration("versioning", "VersioningConfiguration"),
            self._configuration("object-lock", "ObjectLockConfiguration"),
        )
        yield check_versioning(bucket.location, versioning, rules, lock)

    async def _read(self, is_unlisted: bool) -> AsyncIterator[Diagnosis]:
        absent = (404, 403) if is_unlisted else (404,)  # S3 denies a missing key to those who may list only a prefix
        head = await self._ask(Action.READ, lambda s: self._bucket.get("head", timeout_s=s, length=1), *absent)
        if not isinstance(head, Unknown):
            yield Diagnosis("read", Severity.OK, "The store's `head` can be read.")
            anchor = await self._ask(Action.READ, lambda s: self._bucket.get(ANCHOR, timeout_s=s), 403, 404)
            self._expiration = max(each.expiration if isinstance(each, Fetched) else "" for each in (head, anchor))
            said = await self._ask(Action.READ, lambda s: self._bucket.headers_of("head", timeout_s=s))
            if isinstance(said, Unknown):
                yield unanswered("charges", "whether polls are billed by KMS", said, "s3:GetObject")
            elif _is_billed_by_kms(said):
                summary = "`head` is encrypted by KMS with no Bucket Key, so every poll can be a billed request to KMS."
                yield Diagnosis("charges", Severity.WARNING, summary, "Turn on S3 Bucket Keys for the bucket.")
        elif head.hint is Hint.MISSING or (is_unlisted and is_forbidden(head)):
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
            if not (isinstance(written, Unknown) and is_forbidden(written)):
                break
        else:
            summary = "The credentials may not write, so a checkout that uses them is read-only."
            advice = f"Writing needs s3:PutObject, and any KMS key that the bucket's policy names. {SEE_POLICIES}"
            yield Diagnosis("write", Severity.OK, summary, advice)
            advice = "Run it with a writer's credentials."
            yield not_checked("conditions", "whether conditional writes are enforced", "that takes writes", advice)
            return
        if not isinstance(written, Unknown):
            overwritten = await self._ask(Action.PROBE, lambda s: put(replaces=WHATEVER, timeout_s=s))
            if isinstance(overwritten, Unknown) and is_forbidden(overwritten):
                summary = (
                    "The bucket demands a condition on each write. The bell has none, so contended writes are slow."
                )
                yield Diagnosis("bell", Severity.ERROR, summary, "Exempt inbox/bell and probe/* from that policy.")
            elif isinstance(overwritten, Unknown):
                yield unanswered("bell", "whether a write may have no condition", overwritten, "s3:PutObject")
            if finding := await self._storage_class(key):
                yield finding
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
        elif isinstance(written, Unknown) and written.hint is not Hint.RACED:
            yield unanswered("write", "whether the credentials may write", written, "s3:PutObject")
        else:
            yield Diagnosis("write", Severity.OK, "The credentials may write and delete under probe/.")
            yield await self._folders(key, is_new)
            yield await self._uploads(key)
        yield await self._conditions(is_new)

    async def _storage_class(self, key: str) -> Diagnosis | None:
        """bucketlog names none, so a new object shows the bucket's default. Other checks explain a failed read."""
        said = await self._ask(Action.PROBE, lambda s: self._bucket.headers_of(key, timeout_s=s), 403)
        advice = "Make STANDARD the bucket's default storage class, or use another bucket."
        kind = "" if isinstance(said, Unknown) else said.get(b"x-amz-storage-class", b"").decode("latin-1")
        if kind in lifecycle.ARCHIVES or (isinstance(said, Unknown) and said.code == "InvalidObjectState"):
            return Diagnosis("class", Severity.ERROR, "New objects are archived, and cannot be read at once.", advice)
        if kind and kind not in _PLAIN_CLASSES:
            summary = (
                f"New objects get the storage class {kind[:40]!r}, which may bill each version of `head` for weeks."
            )
            return Diagnosis("class", Severity.WARNING, summary, advice)
        return None

    async def _uploads(self, name: str) -> Diagnosis:
        """Sizes grow while uploads are quick. After a refusal they halve, which finds the limit to a factor of two."""
        taken = 0
        for size in _UPLOAD_SIZES:
            began_at = self._env.now()
            if (failure := await self._try_upload(name, size)) is not None:
                break
            taken = size
            if self._env.now() - began_at > _QUICK_UPLOAD_S:
                break
        if failure is None:
            return Diagnosis("uploads", Severity.OK, f"The server takes uploads of {taken >> 10:,} KiB.")
        if not failure.refused_bytes:
            return unanswered("uploads", f"whether uploads of {size >> 10:,} KiB are taken", failure, "s3:PutObject")
        while size > 2 * max(taken, 1 << 10):
            if (again := await self._try_upload(name, size // 2)) is None:
                taken = size // 2
            elif again.refused_bytes:
                size //= 2
            else:
                break
        summary = (
            f"The server or a proxy takes uploads of {taken >> 10:,} KiB, but refuses {size >> 10:,} KiB "
            f"({failure.detail}). Larger commits, imports and snapshots will fail."
        )
        return Diagnosis("uploads", Severity.ERROR, summary, "Lift the limit, as with nginx's client_max_body_size 0.")

    async def _try_upload(self, name: str, size: int) -> Unknown | None:
        put = partial(self._bucket.put, key := f"{name}-{size}", bytes(size), replaces=CREATE)
        deadline = Deadline(self._env, self._deadline.left_s() / 4)  # a proxy that hangs up must not use it all
        written = await self._client.ask(
            Action.PROBE, lambda s: put(timeout_s=s), deadline, lambda it: bool(it.refused_bytes) or it.status == 412
        )
        await self._ask(Action.DELETE, lambda s: self._bucket.delete([key], timeout_s=s))
        return written if isinstance(written, Unknown) and written.status != 412 else None

    async def _folders(self, key: str, is_new: bool) -> Diagnosis:
        # At a new place, an object under lineages/ would pass for the remains of a store.
        folders = [folder for folder in _FOLDERS if folder != LINEAGES or not is_new]
        ends = await asyncio.gather(*(self._try_folder(folder, key) for folder in folders))
        failures = [(folder, failure) for folder, end in zip(folders, ends, strict=True) for failure in end]
        if denied := dict.fromkeys(folder for folder, failure in failures if is_forbidden(failure)):
            summary = f"The credentials may not write, read, list and delete under {', '.join(denied)}"
            advice = f"Allow s3:PutObject, s3:GetObject, s3:ListBucket and s3:DeleteObject there. {SEE_POLICIES}"
            return Diagnosis("folders", Severity.ERROR, summary, advice)
        if failures:
            folder, failure = failures[0]
            return unanswered("folders", f"what the credentials may do under {folder}", failure, "writing there")
        summary = f"The credentials may write, read, list and delete under {', '.join(folders)}"
        return Diagnosis("folders", Severity.OK, summary)

    async def _try_folder(self, folder: str, name: str) -> list[Unknown]:
        """The failures of each kind of request that the store makes there."""
        bucket, key = self._bucket, folder + name
        written = await self._ask(Action.PROBE, lambda s: bucket.put(key, b"doctor", replaces=CREATE, timeout_s=s), 412)
        answers: list[object] = [written]
        if not isinstance(written, Unknown) or written.status == 412:  # an earlier try landed
            answers = [await self._ask(Action.PROBE, lambda s: bucket.get(key, timeout_s=s))]
        answers.append(await self._ask(Action.PROBE, lambda s: bucket.list(folder, names=1, timeout_s=s)))
        answers.append(await self._ask(Action.PROBE, lambda s: bucket.delete([key], timeout_s=s)))
        return [answer for answer in answers if isinstance(answer, Unknown)]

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
        return Diagnosis("conditions", Severity.OK, "The server enforced conditional writes in each of a few races.")

    def _storing(self, traits: Traits | None) -> str:
        if traits and traits.sse == KMS and not traits.sse_kms_key_id:
            traits = replace(traits, sse_kms_key_id="ARN")
        return f"Upload {json.encode(traits).decode()} as {self._bucket.url}/{TRAITS}, as docs/storage.md shows."

    async def _configuration(self, name: str, tag: str) -> Element | Unknown:
        """Empty only if the server says that the bucket has no such setting."""
        send = partial(self._bucket.configuration, name, tag)
        found = await self._client.ask(
            Action.READ,
            lambda s: send(timeout_s=s),
            self._deadline,
            accept=lambda failure: failure.status in lifecycle.NOT_TOLD,
        )
        return Element(tag) if isinstance(found, Unknown) and found.code in _NO_SUCH_SETTING else found

    async def _ask(self, action: Action, send: Callable[[float], Awaitable[T | Unknown]], *final: int) -> T | Unknown:
        """S3's own refusal with one of the `final` statuses is not tried again."""
        return await self._client.ask(action, send, self._deadline, lambda it: bool(it.code) and it.status in final)


def _endpoint(endpoint: Endpoint) -> Diagnosis:
    if endpoint.host.endswith(_SLOW_STORES):
        summary = f"{endpoint.origin} allows one write a second to an object, and every commit writes `head`."
        return Diagnosis("endpoint", Severity.WARNING, summary, "Use Amazon S3 or MinIO.")
    return Diagnosis("endpoint", Severity.OK, f"{endpoint.origin} answers.")


def _clock(own_time: float, bucket_time: float | None) -> Diagnosis:
    if bucket_time is None:
        return not_checked("clock", "whether the clocks agree", "the server sends no date", "Check any proxy.")
    if abs(ahead_s := own_time - bucket_time) < NOTABLE_SKEW_S:
        return Diagnosis("clock", Severity.OK, "This machine's clock is within a minute of the bucket's.")
    summary = f"This machine's clock is {abs(ahead_s):.0f} s {'ahead of' if ahead_s > 0 else 'behind'} the bucket's."
    advice = "Turn on time synchronisation. Nothing is at risk, but past 15 minutes each command wastes a request."
    return Diagnosis("clock", Severity.WARNING, summary, advice)


def _is_billed_by_kms(headers: Mapping[bytes, bytes]) -> bool:
    sse, bucket_key = (headers.get(f"{SSE_HEADER}{suffix}".encode(), b"") for suffix in ("", "-bucket-key-enabled"))
    return sse.startswith(KMS.encode()) and bucket_key != b"true"


def _missing_permission(check: str, action: str, failure: Unknown) -> Diagnosis:
    if is_forbidden(failure):
        summary = f"The credentials may not {check}: {failure.detail}"
        return Diagnosis(check, Severity.ERROR, summary, f"Allow {action}. {SEE_POLICIES}")
    return replace(_explain(failure), check=check)


def _explain(failure: Unknown) -> Diagnosis:
    check, meaning, advice = _CAUSES.get(failure.code, _UNKNOWN_CAUSE)
    if failure.status == 407:
        meaning, advice = "The proxy wants a login", "Put it in HTTP_PROXY, as http://user:password@host:port."
    elif failure.hint is Hint.THROTTLED:
        meaning, advice = "The server is throttling requests or is down", "Wait, and try again."
    return Diagnosis(check, Severity.ERROR, f"{meaning}: {failure.detail}", advice)
