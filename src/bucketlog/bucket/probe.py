"""Proves that a server enforces the conditions that every promise rests on, and that it will keep the store.

Each body is unique, and only evidence convicts a server: a forbidden write confirmed or read back, or a wrong read.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from bucketlog.bucket import lifecycle
from bucketlog.bucket.client import Action, BucketClient, BucketHandle, Deadline
from bucketlog.bucket.interface import CREATE, Bucket, Fetched, Hint, NotModified, Stored, Unknown
from bucketlog.bucket.replication import REPLICATED
from bucketlog.bucket.traits import Traits
from bucketlog.environment import Environment
from bucketlog.errors import JoinRefused, Unavailable

T = TypeVar("T")

RACERS = 8
RACES = 3  # of each kind
_CLEANUP_TIMEOUT_S = 3.0
_EXACT_SERVERS = "AmazonS3", "bucketlog-lab"  # they never accept two swaps of one version


def may_swap_twice(bucket: Bucket) -> bool:
    """Whether two swaps of one version might both succeed: true unless the server is known never to allow it."""
    return bucket.server not in _EXACT_SERVERS


async def require_conditional_writes(
    bucket: BucketHandle, env: Environment, timeout_s: float, keep: bool = True
) -> str:
    """Raises `JoinRefused` if the server is unsafe, and `Unavailable` if that could not be settled in time.

    With `keep`, a store is about to be put there: no lifecycle rule may threaten it, and the traits under which the
    server passed are stored for every writer to follow. It returns when and why the probe's objects would expire.
    """
    probe = _Probe(bucket, env, timeout_s)
    clean_up_s = min(timeout_s, _CLEANUP_TIMEOUT_S)
    try:
        await probe.run(keep)
        clean_up_s = _CLEANUP_TIMEOUT_S
    except asyncio.CancelledError:
        clean_up_s = 0.5
        raise
    finally:
        await probe.clean_up(clean_up_s)
    return probe.expiration


async def require_lasting(client: BucketClient, deadline: Deadline, expiration: str) -> None:
    """`expiration` is what a reply said of an object there. It is all there is to go by if the rules are hidden."""
    bucket = client.bucket

    async def attempt(wait_s: float) -> str | Unknown:
        return await bucket.lifecycle_threat(timeout_s=wait_s)

    threat = lifecycle.threat_of(expiration) or await client.ask(Action.READ, attempt, deadline)
    if isinstance(threat, Unknown):
        raise client.unavailable(f"read the lifecycle rules of {bucket.url}")
    if threat:
        problem = f"The objects of a store in {bucket.url} would be lost: {threat}"
        raise JoinRefused(problem, advice=lifecycle.EXEMPT_THE_STORE)


def _bare(found: Fetched) -> Fetched:
    return replace(found, expiration="", modified=None, encryption="", kms_key="")


class _Probe:
    def __init__(self, bucket: BucketHandle, env: Environment, timeout_s: float) -> None:
        self._bucket = bucket
        self._client = BucketClient(bucket, env, timeout_s)
        self._deadline = Deadline(env, timeout_s)
        self._folder = f"probe/{env.random.getrandbits(96):024x}"
        self._keys = [f"{self._folder}/{number}" for number in range(RACES)]
        self._traits = bucket.traits
        self._bodies_made = 0
        self._may_have_written = False
        self.expiration = ""

    async def run(self, keep: bool) -> None:
        if self._traits.origin:  # one try, since a recovery's origin may be gone
            await self._traits.origin.refresh(self._deadline.request_timeout_s())
        # At once, since some servers take seconds over each race. And each to its end, or a PUT could outlive its key.
        ends = await asyncio.gather(*map(self._test, self._keys), return_exceptions=True)
        if failures := [end for end in ends if end is not None]:
            raise max(failures, key=lambda failure: isinstance(failure, JoinRefused))
        if keep:
            await require_lasting(self._client, self._deadline, self.expiration)
            await self._settle(Action.PROBE, self._traits.publish)

    async def _test(self, key: str) -> None:
        first = await self._race(key, None)
        await self._expect_refusal(key, CREATE, "ignores If-None-Match: it overwrote an object that already existed")
        second = await self._race(key, first)
        await self._expect_refusal(key, first.etag, "ignores If-Match: it accepted a write with an outdated ETag")
        await self._check_reads(key, first, second)

    async def clean_up(self, timeout_s: float) -> None:
        if self._may_have_written:
            deadline = Deadline(self._client.env, timeout_s)
            await self._client.ask(Action.DELETE, lambda s: self._bucket.delete(self._keys, timeout_s=s), deadline)

    async def _race(self, key: str, current: Fetched | None) -> Fetched:
        """Racers all replace `current` until one is read back. At most one may ever win."""
        replaces = CREATE if current is None else current.etag
        condition = "If-None-Match" if current is None else "If-Match"
        sent: list[bytes] = []
        winners: list[bytes] = []
        racers = RACERS

        async def attempt(wait_s: float) -> Fetched | Unknown:
            nonlocal racers
            bodies = [self._new_body() for _ in range(racers)]
            sent.extend(bodies)
            traits = self._traits.known
            answers = await asyncio.gather(*(self._put(key, body, replaces, wait_s) for body in bodies))
            winners.extend(body for body, answer in zip(bodies, answers, strict=True) if isinstance(answer, Stored))
            if len(winners) > 1:
                raise self._unsafe(f"does not enforce {condition}: {len(winners)} racing writers all won")
            failures = [answer for answer in answers if isinstance(answer, Unknown)]
            if not winners and not any(failure.hint is Hint.RACED for failure in failures):
                return failures[0]
            if sum(failure.status == 409 for failure in failures) == racers:
                racers = 1  # a server that refuses all who overlap has passed this race, but one must now get through
            found = await self._client.ask(
                Action.READ,
                lambda wait_s: self._read(key, sent, current, wait_s),
                self._deadline,
                accept=lambda failure: failure.hint is Hint.MISSING and not winners,
            )
            if isinstance(found, Unknown):
                return found
            if winners and found.body != winners[0]:
                raise self._unsafe(f"lost a write that it had confirmed under {condition}")
            if found == current and sum(failure.status == 412 for failure in failures) == len(bodies):
                self._unquote_etags(traits)
            return found if found.body in sent else failures[0]

        return await self._settle(Action.WRITE, attempt)

    def _unquote_etags(self, tried: Traits | None) -> None:
        """A true condition was refused. Its other spelling must pass this race, and every test that follows."""
        if not tried or tried.bare_etags:
            raise self._unsafe("refuses a write whose If-Match is true, or serves outdated reads")
        self._traits.known = replace(tried, bare_etags=True)

    async def _read(self, key: str, sent: list[bytes], old: Fetched | None, wait_s: float) -> Fetched | Unknown:
        found = await self._bucket.get(key, timeout_s=wait_s)
        if isinstance(found, Fetched):
            self.expiration, found = self.expiration or found.expiration, _bare(found)
        if isinstance(found, Unknown) and found.code == REPLICATED:
            raise JoinRefused(f"Saved writes could be lost in {self._bucket.url}: {found.detail}.")
        if isinstance(found, Unknown) or (isinstance(found, Fetched) and (found.body in sent or found == old)):
            return found
        return Unknown(Hint.FAILED, "a read returned bytes that were never written")

    async def _expect_refusal(self, key: str, replaces: str, flaw: str) -> None:
        async def attempt(wait_s: float) -> Unknown | None:
            answer = await self._put(key, self._new_body(), replaces, wait_s)
            if isinstance(answer, Stored):
                raise self._unsafe(flaw)
            return None if answer.status == 412 else answer

        await self._settle(Action.WRITE, attempt)

    async def _check_reads(self, key: str, outdated: Fetched, current: Fetched) -> None:
        async def read(unless_etag: str, start: int, length: int, want: Fetched | NotModified, flaw: str) -> None:
            async def attempt(wait_s: float) -> Unknown | None:
                found = await self._bucket.get(
                    key, timeout_s=wait_s, unless_etag=unless_etag, start=start, length=length
                )
                if isinstance(found, Unknown):
                    return found
                if (_bare(found) if isinstance(found, Fetched) else found) == want:
                    return None
                if isinstance(found, NotModified) or found.body in (outdated.body, current.body):
                    raise self._unsafe(flaw)
                return Unknown(Hint.FAILED, "a read returned the wrong bytes")

            await self._settle(Action.READ, attempt)

        whole = len(current.body) + 100
        middle = Fetched(current.body[5:25], current.etag, current.object_size)
        await read(outdated.etag, 0, whole, current, "serves outdated reads: it missed that an object had changed")
        await read(current.etag, 0, whole, NotModified(), "ignores If-None-Match on reads: it never answers 304")
        await read(outdated.etag, 5, 20, middle, "does not answer Range requests correctly")

    async def _put(self, key: str, body: bytes, replaces: str, wait_s: float) -> Stored | Unknown:
        answer = await self._bucket.put(key, body, replaces=replaces, timeout_s=wait_s)
        if isinstance(answer, Unknown) and answer.status == 501:
            raise self._unsafe(f"does not implement conditional writes ({answer.detail})")
        self._may_have_written |= isinstance(answer, Stored) or answer.hint not in (Hint.UNSENT, Hint.DENIED)
        return answer

    def _new_body(self) -> bytes:
        self._bodies_made += 1
        return f"{self._bodies_made:08} bucketlog {self._folder}".encode()

    async def _settle(self, action: Action, attempt: Callable[[float], Awaitable[T | Unknown]]) -> T:
        answer: T | Unknown = await self._client.ask(action, attempt, self._deadline)
        if isinstance(answer, Unknown):
            raise Unavailable(
                f"Could not check that {self._bucket.url} enforces conditional writes: {answer.detail}",
                advice=f"Check the AWS settings and permissions, or run `bucketlog doctor {self._bucket.url}`.",
            )
        return answer

    def _unsafe(self, flaw: str) -> JoinRefused:
        return JoinRefused(
            f"The server of {self._bucket.url} {flaw}. Saved writes could be lost there. "
            "Use Amazon S3, MinIO or another server that enforces conditional requests."
        )
