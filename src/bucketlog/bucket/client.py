"""Patient requests: the one way to retry, the one rule for believing a denial, and whole objects on top of them."""

import asyncio
import enum
import logging
import math
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from bucketlog.bucket.interface import CREATE, Bucket, Fetched, Hint, Listed, NotModified, Page, Stored, Unknown
from bucketlog.bucket.timekeeping import Timekeeper
from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, Unavailable

T = TypeVar("T")

REQUEST_TIMEOUT_S = 5.0
_LONGEST_TIMEOUT_S = 8.0
_MISSES_BEFORE_REPLANNING = 2
_DAMAGED_READS_BEFORE_GIVING_UP = 4
_REMEMBERED_KEYS = 10_000
_LAST_TIMEOUT_S = 1.0  # with less, a last try would hide the real failure behind a timeout
_DENIALS_TO_BELIEVE = 4
_DENIED_FOR_S = 2.0  # time for rejected keys to be looked up again
_LONGEST_PAUSE_S = 4.0
_DELETE_BATCH_KEYS = 1000
_DISTANCE_SAMPLES = 48

logger = logging.getLogger("bucketlog")


class Missing(Unavailable):
    """An object seems to be gone. That proves nothing, but a newer `head` may no longer need it."""

    def __init__(self, problem: str, key: str = "", *, advice: str = "") -> None:
        super().__init__(problem, advice=advice)
        self.key = key


class DamagedObject(Corrupt):
    """An object keeps failing its checksum. That is no reason to doubt the local copy."""


class Action(enum.Enum):
    """What a policy may allow or deny by itself."""

    READ = enum.auto()
    LIST = enum.auto()
    WRITE = enum.auto()
    DELETE = enum.auto()
    PROBE = enum.auto()  # asks whether writing is allowed now, so a denial is an answer and is not waited out
    COMMIT = enum.auto()


class Deadline:
    """When a piece of work is to be given up."""

    def __init__(self, env: Environment, timeout_s: float) -> None:
        self._env = env
        self._at = env.now() + timeout_s
        self._longest_request_s = min(REQUEST_TIMEOUT_S, timeout_s / 3)

    def left_s(self) -> float:
        return max(0.0, self._at - self._env.now())

    def request_timeout_s(self) -> float:
        return min(self._longest_request_s, max(_LAST_TIMEOUT_S, self.left_s()))


class Retry:
    """Counts failures in a row. Pauses double, and are jittered, so a fleet that failed together returns apart."""

    def __init__(self, env: Environment) -> None:
        self._env = env
        self.failures = 0

    def reset(self) -> None:
        self.failures = 0

    def next_pause_s(self, first_s: float = 0.05, longest_s: float = _LONGEST_PAUSE_S) -> float:
        """Count a failure, for a caller that has its own way to wait."""
        self.failures += 1
        return min(longest_s, first_s * 2.0 ** min(self.failures - 1, 20)) * self._env.random.uniform(0.5, 1.0)

    async def pause(self, first_s: float = 0.05, longest_s: float = _LONGEST_PAUSE_S) -> None:
        await asyncio.sleep(self.next_pause_s(first_s, longest_s))


class Denials:
    """Watches the failures from now on. Credentials that have never allowed an action are not worth a whole timeout."""

    def __init__(self, client: "BucketClient", action: Action) -> None:
        self._client, self._action = client, action
        self._began_at, self._failures, self._denials = client.env.now(), client.failures, client.denials

    @property
    def are_lasting(self) -> bool:
        client = self._client
        is_only_denied = client.failures - self._failures == client.denials - self._denials >= _DENIALS_TO_BELIEVE
        may_pass = self._action in client.allowed or client.env.now() - self._began_at < _DENIED_FOR_S
        return is_only_denied and (self._action is Action.PROBE or not may_pass)


class BucketClient:
    """A bucket, with what this process has learnt of it: its clock, its latency, its failures and what it allows."""

    def __init__(self, bucket: Bucket, env: Environment, patience_s: float) -> None:
        self.bucket = bucket
        self.env = env
        self.clock = Timekeeper(bucket, env)
        self.patience_s = patience_s  # how long one object may keep failing
        self.progress = 0  # grows with each new object read: a catch-up is not given up while it does
        self._read_keys: set[str] = set()
        self.allowed: set[Action] = set()  # each has worked once, so a denial of it may pass
        self.latency_s = 0.0  # of recent requests for head and the inbox
        self._answer_times_s: deque[float] = deque(maxlen=_DISTANCE_SAMPLES)
        self.moved_at = -math.inf  # when it last changed to another place
        self.failures = self.denials = 0
        self.last_failure: Unknown | None = None

    def at(self, url: str, endpoint: str | None = None, profile: str | None = None) -> "BucketClient":
        """A client of another place, which the caller must close."""
        return BucketClient(self.bucket.at(url, endpoint, profile), self.env, self.patience_s)

    async def move_to(self, bucket: Bucket) -> None:
        """Send every later request to another place. So hold the client, and not its bucket."""
        left, self.bucket, self.clock.bucket = self.bucket, bucket, bucket
        self.allowed.clear()
        self.moved_at = self.env.now()
        await left.close()

    async def aclose(self) -> None:
        await self.bucket.close()

    def time(self) -> float:
        """The best guess at the bucket's clock. What starts, expires or is deleted by it asks `clock` for a bound."""
        return self.clock.time()

    def fine_time(self) -> float:
        """`time` can lag by a second. This machine's clock fills that in when it agrees so far."""
        coarse, own = self.time(), self.env.wall_time()
        return own if coarse <= own < coarse + 1 else coarse

    async def with_short_timeout(self, least_timeout_s: float, request: Callable[[float], Awaitable[T]]) -> T:
        """One request with a short timeout, which grows while the bucket or the link is slow."""
        began_at = self.env.now()
        longest_s = min(_LONGEST_TIMEOUT_S, 0.8 * self.patience_s)  # a read that waits for a hung one has time left
        reply = await request(max(least_timeout_s, min(longest_s, 3 * self.latency_s)))
        self.latency_s += (min(_LONGEST_TIMEOUT_S, max(0, self.env.now() - began_at)) - self.latency_s) / 2
        if not isinstance(reply, Unknown):
            self.clock.note_reply()
            self._answer_times_s.append(self.env.now() - began_at)
        return reply

    @property
    def distance_s(self) -> float:
        """The quickest recent answer. It shows the link and this process's load, without the bucket's own scatter."""
        return max(0.0, min(self._answer_times_s, default=0.0))

    def note_failure(self, what: str, failure: Unknown) -> None:
        self.failures += 1
        self.denials += failure.hint is Hint.DENIED
        self.last_failure = failure
        logger.debug("could not %s: %s", what, failure.detail, extra={"failure": failure})

    @property
    def was_denied(self) -> bool:
        return self.last_failure is not None and self.last_failure.hint is Hint.DENIED

    def unavailable(self, what: str) -> Unavailable:
        advice = "Check the AWS credentials and their permissions" if self.was_denied else "Try again"
        return Unavailable(f"Could not {what}{self.reason()}", advice=f"{advice}, or run `bucketlog doctor`.")

    def nothing_written(self, what: str = "reach the log") -> Unavailable:
        """Only for a write that is proven not to have landed."""
        cause = self.unavailable(what)
        return Unavailable(f"Nothing was written. {cause.problem}", advice=cause.advice)

    def reason(self) -> str:
        return f" ({self.last_failure.detail})" if self.last_failure is not None else " (no answer in time)"

    async def ask(
        self,
        action: Action,
        request: Callable[[float], Awaitable[T | Unknown]],
        deadline: Deadline,
        accept: Callable[[Unknown], bool] = lambda _: False,
        what: str = "reach the bucket",
        longest_pause_s: float = _LONGEST_PAUSE_S,
    ) -> T | Unknown:
        """Repeat `request`, which is given its timeout, until it gives evidence or a failure that `accept` allows.

        Otherwise the last failure comes back, once the deadline has passed or the denials are lasting.
        """
        retry, denials = Retry(self.env), Denials(self, action)
        while isinstance(answer := await request(deadline.request_timeout_s()), Unknown):
            if accept(answer):
                return answer
            self.note_failure(what, answer)
            if not deadline.left_s() or denials.are_lasting:
                return answer
            await asyncio.sleep(min(retry.next_pause_s(longest_s=longest_pause_s), deadline.left_s()))
        self.allowed.add(action)
        return answer

    async def until_answered(
        self,
        action: Action,
        what: str,
        attempt: Callable[[], Awaitable[T | Unknown]],
        longest_pause_s: float = _LONGEST_PAUSE_S,
    ) -> T:
        """Evidence, or `Unavailable` once patience has run out."""
        deadline = Deadline(self.env, self.patience_s)
        answer: T | Unknown = await self.ask(
            action, lambda _: attempt(), deadline, what=what, longest_pause_s=longest_pause_s
        )
        if isinstance(answer, Unknown):
            raise self.unavailable(what)
        return answer

    async def get(self, key: str) -> Fetched | Unknown:
        """One try at a whole object."""
        reply = await self.bucket.get(key, timeout_s=REQUEST_TIMEOUT_S)
        return Unknown(Hint.FAILED, f"{key}: a 304 that was not asked for") if isinstance(reply, NotModified) else reply

    async def read(self, key: str, decode: Callable[[bytes], T]) -> T:
        """`decode` checks the bytes, and raises `Corrupt` unless they are the object's."""
        misses = damaged = 0

        async def attempt() -> T | Unknown:
            nonlocal misses, damaged
            reply = await self.get(key)
            if isinstance(reply, Fetched):
                try:
                    return decode(reply.body)
                except Corrupt as error:
                    damaged += 1
                    if damaged >= _DAMAGED_READS_BEFORE_GIVING_UP and await self.is_the_object(key, reply):
                        problem = f"{key} is damaged in the bucket: {error}"
                        raise DamagedObject(problem, advice="Run `bucketlog verify`.") from error
                    return Unknown(Hint.FAILED, f"{key}: {error}")
            misses += reply.hint is Hint.MISSING or reply.code == "AccessDenied"  # S3 may hide a missing key
            if misses >= _MISSES_BEFORE_REPLANNING:
                self.note_failure(f"read {key}", reply)
                advice = "Try again, or run `bucketlog verify`."
                raise Missing(f"Could not read {key} ({reply.detail})", key, advice=advice)
            return reply

        result = await self.until_answered(Action.READ, f"read {key}", attempt)
        self.note_progress(key)
        return result

    def note_progress(self, key: str) -> None:
        if len(self._read_keys) > _REMEMBERED_KEYS:
            self._read_keys.clear()
        self.progress += key not in self._read_keys
        self._read_keys.add(key)

    async def is_the_object(self, key: str, fetched: Fetched) -> bool:
        """Bad bytes may be a proxy's page. Only a listing can tell, so where that is denied they are believed."""
        page = await self.bucket.list(key, timeout_s=REQUEST_TIMEOUT_S)
        if isinstance(page, Unknown):
            return page.hint is Hint.DENIED
        return any((entry.key, entry.etag) == (key, fetched.etag) for entry in page.entries)

    async def create(self, key: str, body: bytes) -> None:
        """Upload an object whose name is ours alone."""

        async def attempt() -> Stored | Unknown:
            reply = await self.bucket.put(key, body, replaces=CREATE, timeout_s=REQUEST_TIMEOUT_S)
            if isinstance(reply, Unknown) and reply.hint is Hint.RACED:
                # Probably an earlier try of ours, but only its bytes can prove that.
                found = await self.get(key)
                if isinstance(found, Fetched) and found.body == body:
                    return Stored(found.etag)
            return reply

        await self.until_answered(Action.WRITE, f"upload {key}", attempt)

    async def swap(self, key: str, body: bytes, replaces: str) -> str | None:
        """None once the object holds `body`. If another version came first, what to replace in its stead."""

        async def attempt() -> str | Unknown | None:
            reply = await self.bucket.put(key, body, replaces=replaces, timeout_s=REQUEST_TIMEOUT_S)
            if isinstance(reply, Stored):
                return None
            if reply.hint is Hint.MISSING and replaces != CREATE:
                return CREATE
            if reply.hint is Hint.RACED and isinstance(found := await self.get(key), Fetched):
                return None if found.body == body else reply if found.etag == replaces else found.etag
            return reply

        return await self.until_answered(Action.WRITE, f"write {self.bucket.url}/{key}", attempt)

    async def listed(self, key: str) -> Listed | None:
        """What a listing says of one object. That it is not listed proves nothing."""
        return next((entry for entry in await self.listing(key) if entry.key == key), None)

    async def page(self, prefix: str, after: str, token: str | None, timeout_s: float) -> Page | Unknown:
        page = await self.bucket.list(prefix, after=after, token=token, timeout_s=timeout_s)
        if token is not None and isinstance(page, Page) and page.next_token == token:
            return Unknown(Hint.FAILED, "the listing does not advance")  # or it would be followed for ever
        return page

    async def pages(
        self, prefix: str, after: str = "", longest_pause_s: float = _LONGEST_PAUSE_S
    ) -> AsyncIterator[list[Listed]]:
        token: str | None = None
        while True:
            attempt = partial(self.page, prefix, after, token, REQUEST_TIMEOUT_S)
            page = await self.until_answered(Action.LIST, f"list {self.bucket.url}/{prefix}", attempt, longest_pause_s)
            yield page.entries
            if (token := page.next_token) is None:
                return

    async def listing(self, prefix: str) -> list[Listed]:
        """Raises unless every page was read."""
        return [entry async for page in self.pages(prefix) for entry in page]

    async def delete(self, keys: Sequence[str]) -> None:
        for start in range(0, len(keys), _DELETE_BATCH_KEYS):
            batch = keys[start : start + _DELETE_BATCH_KEYS]
            delete = partial(self.bucket.delete, batch, timeout_s=REQUEST_TIMEOUT_S)
            await self.until_answered(Action.DELETE, "delete objects", delete)
