"""What `bucketlog doctor` checks of a mirror's bucket. The store works without one, so most faults are warnings."""

from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import aclosing
from functools import partial
from typing import TYPE_CHECKING, Final, TypeVar

from bucketlog.bucket.client import Action, BucketClient, Deadline
from bucketlog.bucket.doctor.diagnosis import Diagnosis, Severity, not_checked
from bucketlog.bucket.interface import WHATEVER, Hint, Unknown
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.bucket.traits import KMS, SSE_HEADER
from bucketlog.environment import Environment
from bucketlog.errors import JoinRefused, Unavailable
from bucketlog.protocol.names import HEAD, PROBES

if TYPE_CHECKING:
    from bucketlog.bucket.express import ExpressBucket

T = TypeVar("T")

_CHECK: Final = "mirror"
_ANSWER_S: Final = 10.0
_SEE_POLICIES: Final = "docs/storage.md has the policies for a mirror's readers and writers."


async def diagnose_mirror(
    store_url: str, mirror_url: str, env: Environment, timeout_s: float, environ: Mapping[str, str] | None = None
) -> list[Diagnosis]:
    """Checks the mirror of a store that has passed `diagnose`. Writes only objects under `probe/`."""
    store = S3Bucket(store_url, env, environ)
    async with (
        aclosing(_Subject(store, env, timeout_s)) as own,
        aclosing(_Subject(store.at(mirror_url), env, timeout_s)) as mirror,
    ):
        return [finding async for finding in _findings(own, mirror)]


class _Subject:
    """One of the two buckets."""

    def __init__(self, bucket: "S3Bucket | ExpressBucket", env: Environment, timeout_s: float) -> None:
        self.bucket = bucket
        self.client = BucketClient(bucket, env, timeout_s)

    async def ask(self, send: Callable[..., Awaitable[T | Unknown]]) -> T | Unknown:
        deadline = Deadline(self.client.env, min(self.client.patience_s, _ANSWER_S))
        return await self.client.ask(Action.PROBE, lambda wait_s: send(timeout_s=wait_s), deadline)

    async def try_writing(self) -> Mapping[bytes, bytes] | Unknown:
        """What the server says of a new object, which is then deleted."""
        key = f"{PROBES}{self.client.env.random.getrandbits(96):024x}"
        if isinstance(stored := await self.ask(partial(self.bucket.put, key, b"doctor", replaces=WHATEVER)), Unknown):
            return stored
        headers = await self.ask(partial(self.bucket.headers_of, key))
        return (
            deleted if isinstance(deleted := await self.ask(partial(self.bucket.delete, [key])), Unknown) else headers
        )

    async def aclose(self) -> None:
        await self.bucket.close()


async def _findings(store: _Subject, mirror: _Subject) -> AsyncIterator[Diagnosis]:
    url = mirror.bucket.url
    head = await store.ask(partial(store.bucket.headers_of, HEAD))  # first, since it may correct the region
    if isinstance(listing := await mirror.ask(partial(mirror.bucket.list, PROBES, names=1)), Unknown):
        yield _unreachable(url, listing)
        return
    yield Diagnosis(_CHECK, Severity.OK, f"{url} answers, and the credentials may read it.")
    if isinstance(written := await mirror.try_writing(), Unknown):
        yield await _unwritable(store, written)
        return
    yield await _conditions(mirror.client)
    if isinstance(head, Unknown):
        yield not_checked(_CHECK, "whether it is encrypted like the store", head.detail.rstrip("."), "Try again.")
    elif _has_kms(head) and not _has_kms(written):
        summary = "The store is encrypted by KMS, but its mirror, which holds the newest commits, is not."
        yield Diagnosis(_CHECK, Severity.WARNING, summary, "Use a directory bucket whose default encryption is KMS.")


def _unreachable(url: str, failure: Unknown) -> Diagnosis:
    summary = f"This machine cannot read {url}, so it follows the store's own bucket, more slowly: {failure.detail}"
    advice = "Check that it is in the store's region. A private subnet needs the s3express gateway endpoint."
    if failure.hint is Hint.DENIED:
        advice = f"Check that the bucket exists, and allow s3express:CreateSession on it. {_SEE_POLICIES}"
    return Diagnosis(_CHECK, Severity.WARNING, summary, advice)


async def _unwritable(store: _Subject, failure: Unknown) -> Diagnosis:
    if failure.hint is Hint.DENIED:
        if not isinstance(own := await store.try_writing(), Unknown):
            summary = f"The credentials may write to the store, but not to its mirror: {failure.detail}"
            return Diagnosis(_CHECK, Severity.WARNING, summary, f"Allow sessions of mode ReadWrite. {_SEE_POLICIES}")
        if (failure := own).hint is Hint.DENIED:
            return Diagnosis(_CHECK, Severity.OK, "The credentials may write to neither the store nor its mirror.")
    return not_checked(_CHECK, "whether a writer may write there", failure.detail.rstrip("."), "Try again.")


async def _conditions(client: BucketClient) -> Diagnosis:
    try:
        await require_conditional_writes(client.bucket, client.env, client.patience_s, keep=False)
    except JoinRefused as error:
        return Diagnosis(_CHECK, Severity.ERROR, str(error), "Run `bucketlog mirror remove`.")
    except Unavailable:
        return not_checked(_CHECK, "whether it enforces conditional writes", "it stopped answering", "Try again.")
    return Diagnosis(_CHECK, Severity.OK, "The credentials may write there, and it enforced conditional writes.")


def _has_kms(headers: Mapping[bytes, bytes]) -> bool:
    return headers.get(SSE_HEADER.encode(), b"").startswith(KMS.encode())
