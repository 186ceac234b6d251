"""Patient requests: the one way to retry, the one rule for believing a denial, and whole objects on top of them."""

import asyncio
import enum
import logging
import math
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from contextvars import Context, ContextVar
from functools import partial
from typing import TYPE_CHECKING, Protocol, TypeVar
from weakref import ref

from bucketlog.bucket.checksums import is_etag_of
from bucketlog.bucket.credentials.keys import AWAITING_KEYS
from bucketlog.bucket.download_window import DownloadWindow
from bucketlog.bucket.interface import (
    CREATE,
    SLOWEST_LINK_BYTES_PER_S,
    WHATEVER,
    Bucket,
    Deleted,
    Fetched,
    Hint,
    Listed,
    NotModified,
    Page,
    Stored,
    Traffic,
    Unknown,
)
from bucketlog.bucket.listing import look_up
from bucketlog.bucket.refusals import Refusals
from bucketlog.bucket.replies import BAD_KEY_CODES
from bucketlog.bucket.slowness import LARGE_UPLOAD_BYTES, Headway, OverlappingTries, UploadWindow
from bucketlog.bucket.timekeeping import Timekeeper
from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.protocol.names import FILES, HEAD, LINEAGES, SPOT_CHECK
from bucketlog.tasks import set_to, start_lazily, stop

if TYPE_CHECKING:
    from bucketlog.bucket.traits import TraitSource

T = TypeVar("T")

REQUEST_TIMEOUT_S = 5.0
HEAD_TIMEOUT_S = 2.0
_LONGEST_TIMEOUT_S = 8.0
_MISSES_BEFORE_LISTING = 2
_UPLOAD_TIMEOUT_FACTOR = 4
_LONGEST_UPLOAD_SILENCE_S = 600.0
_PROMPT_S, _BUSY_LINK_TIMEOUT_S = 1.0, 10.0
_PROMPT_ANSWERS = 2  # one may have come just between two bursts
_REMEMBERED_KEYS = 10_000
_LAST_TIMEOUT_S = 1.0  # with less, a last try would hide the real failure behind a timeout
_DENIALS_TO_BELIEVE = 4
_DENIED_FOR_S = 2.0  # time for rejected keys to be looked up again
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.05, 4.0
_INSISTING_S = 1.0
_UNSENT_503 = Hint.UNSENT, 503
_DELETE_BATCH_KEYS, _DELETES_PER_S = 250, 1000  # each key counts against the 3,500 writes a second that commits need
_DISTANCE_SAMPLES = 48
_SIZE_REFUSALS_TO_BELIEVE = 3
_SIZE_REFUSAL_LASTS_S = 600.0
_BATCH_SHARE = 1 / 8  # of a refused size. `head` may hold a new round, an unsealed one, and twice that in sealed ones
_LEAST_BATCH_BYTES = 4 << 10

logger = logging.getLogger("bucketlog")


class Missing(Unavailable):
    """An object is neither found nor listed. A newer `head` may no longer need it."""

    def __init__(self, problem: str, key: str = "", *, advice: str = "") -> None:
        super().__init__(problem, advice=advice)
        self.key = key


class UploadTooLarge(Unavailable):
    """The server, or a proxy before it, keeps refusing an object for its size."""


class DamagedObject(Corrupt):
    """Bytes that the server vouches for fail their own checksum. That is no reason to doubt the local copy."""

    key, body = "", b""


def is_throttled(reply: object) -> bool:
    """A write is unsent if the read of the traits before it was refused."""
    return isinstance(reply, Unknown) and (reply.hint is Hint.THROTTLED or (reply.hint, reply.status) == _UNSENT_503)


def garbled(key: str, error: Corrupt) -> Unknown:
    return Unknown(Hint.FAILED, f"{key} arrived garbled, or the server has lost its true bytes: {error.problem}")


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
        self.left_s = env.patience(timeout_s)
        self._longest_request_s = min(REQUEST_TIMEOUT_S, timeout_s / 3)

    def request_timeout_s(self) -> float:
        return min(self._longest_request_s, max(_LAST_TIMEOUT_S, self.left_s()))


# With the task that set it, since those that it starts inherit it and may outlive it.
_deadline: ContextVar[tuple[ref[object], Deadline] | None] = ContextVar("bucketlog_deadline", default=None)


def _left_s() -> float:
    """The most that a try within `until_answered` may wait."""
    if (found := _deadline.get()) is None or found[0]() is not asyncio.current_task():
        return math.inf
    return max(_LAST_TIMEOUT_S, found[1].left_s())


async def _unless(is_vain: asyncio.Task[bool], work: Awaitable[T]) -> T | None:
    """None if the work was given up."""
    task = asyncio.ensure_future(work)
    try:
        await asyncio.wait([task, is_vain], return_when=asyncio.FIRST_COMPLETED)
        return await task if task.done() or not is_vain.result() else None
    finally:
        await stop(task)


class Retry:
    """Counts failures in a row. Pauses double, and are jittered, so a fleet that failed together returns apart."""

    def __init__(self, env: Environment) -> None:
        self._env = env
        self.failures = 0

    def reset(self) -> None:
        self.failures = 0

    def next_pause_s(self, first_s: float = _FIRST_PAUSE_S, longest_s: float = _LONGEST_PAUSE_S) -> float:
        """Count a failure, for a caller that has its own way to wait."""
        self.failures += 1
        return min(longest_s, first_s * 2.0 ** min(self.failures - 1, 20)) * self._env.random.uniform(0.5, 1.0)

    async def pause(self, first_s: float = _FIRST_PAUSE_S, longest_s: float = _LONGEST_PAUSE_S) -> None:
        await asyncio.sleep(self.next_pause_s(first_s, longest_s))


class Denials:
    """Watches the failures from now on. Credentials that have never allowed an action are not worth a whole timeout."""

    def __init__(self, client: "BucketClient", action: Action) -> None:
        self._client, self._action = client, action
        self._left_s, self._failures, self._denials = (
            client.env.patience(_DENIED_FOR_S),
            client.other_failures,
            client.denials,
        )

    @property
    def are_lasting(self) -> bool:
        client = self._client
        is_only_denied = (
            client.other_failures == self._failures and client.denials - self._denials >= _DENIALS_TO_BELIEVE
        )
        may_pass = self._action in client.allowed or self._left_s() > 0
        return is_only_denied and (self._action is Action.PROBE or not may_pass)


class BucketHandle(Bucket, Protocol):
    """A `Bucket` that knows how its place wants PUTs worded, and opens other handles."""

    traits: "TraitSource"

    def at(self, url: str, endpoint: str | None = None, profile: str | None = None) -> "BucketHandle":
        """A new handle on another place: on the same server with the same credentials, unless told otherwise."""

    def twin(self) -> "BucketHandle":
        """A new handle on this place. It starts with what this one has learnt, and shares nothing that changes."""


class BucketClient:
    """A bucket, with what this process has learnt of it: its clock, its latency, its failures and what it allows."""

    def __init__(self, bucket: BucketHandle, env: Environment, patience_s: float) -> None:
        self.bucket = bucket
        self.env = env
        self.clock = Timekeeper(bucket, env)
        self.patience_s = patience_s  # how long one object may keep failing
        self.progress = 0  # grows with each new object read: a catch-up is not given up while it does
        self._read_keys: set[str] = set()
        self.allowed: set[Action] = set()  # each has worked once, so a denial of it may pass
        self.latency_s = 0.0  # of recent requests for head and the inbox
        self.holds_leases = False  # whose renewals share its link
        self.refusals = Refusals(env)
        self._answer_times_s: deque[float] = deque(maxlen=_DISTANCE_SAMPLES)
        self._last_took_s: dict[Action, float] = {}
        self._uploads = UploadWindow(env)
        self.moved_at = -math.inf  # when it last changed to another place
        self.failures = self.denials = self.other_failures = 0
        self.last_failure: Unknown | None = None
        self._last_failed = ""  # what that request was to do
        self._size_refusal = 0, -math.inf  # the last: how many bytes, and when
        self.log_downloads = DownloadWindow(self)
        self.part_downloads = DownloadWindow(self)  # apart, so that the log never waits for a snapshot

    def at(self, url: str, endpoint: str | None = None, profile: str | None = None) -> "BucketClient":
        """A client of another place, which the caller must close."""
        return BucketClient(self.bucket.at(url, endpoint, profile), self.env, self.patience_s)

    async def move_to(self, bucket: BucketHandle) -> None:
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

    def short_timeout_s(self, least_s: float) -> float:
        longest_s = min(_LONGEST_TIMEOUT_S, 0.8 * self.patience_s)  # a read that waits for a hung one has time left
        return max(least_s, min(longest_s, 3 * self.latency_s))

    async def with_short_timeout(self, least_timeout_s: float, request: Callable[[float], Awaitable[T]]) -> T:
        """One request with a short timeout, which grows while the bucket or the link is slow."""
        began_at = self.env.now()
        reply = await request(self.short_timeout_s(least_timeout_s))
        self.latency_s += (min(_LONGEST_TIMEOUT_S, max(0, self.env.now() - began_at)) - self.latency_s) / 2
        if not isinstance(reply, Unknown):
            self.clock.note_reply()
            self.refusals.note_answer()
            self._answer_times_s.append(self.env.now() - max(began_at, self.bucket.traffic.first_sent_at))
        return reply

    async def short_read(self, least_timeout_s: float, read: Callable[[float], Awaitable[T]]) -> T:
        """Like `with_short_timeout`, but a process that must insist repeats one that is throttled."""
        until = self.env.now() + _INSISTING_S
        while is_throttled(reply := await self.with_short_timeout(least_timeout_s, read)):
            if not self.refusals.must_insist or self.env.now() > until:
                break
        return reply

    @property
    def distance_s(self) -> float:
        """The quickest recent answer. It shows the link and this process's load, without the bucket's own scatter."""
        return max(0.0, min(self._answer_times_s, default=0.0))

    def note_failure(self, what: str, failure: Unknown) -> None:
        self.failures += 1
        self.denials += failure.hint is Hint.DENIED
        self.other_failures += failure.hint is not Hint.DENIED and failure.code != AWAITING_KEYS
        self.last_failure, self._last_failed = failure, what
        if is_throttled(failure):
            self.refusals.note()
        if failure.refused_bytes and _BATCH_SHARE * failure.refused_bytes < self.batch_bytes:
            self._size_refusal = failure.refused_bytes, self.env.now()
        logger.debug("could not %s: %s", what, failure.detail, extra={"failure": failure})

    @property
    def batch_bytes(self) -> float:
        """How much to put in one round or post. It is finite only after an upload was refused for its size."""
        size, at = self._size_refusal
        is_recent = self.env.now() < at + _SIZE_REFUSAL_LASTS_S
        return max(_LEAST_BATCH_BYTES, _BATCH_SHARE * size) if is_recent else math.inf

    @property
    def was_denied(self) -> bool:
        return self.last_failure is not None and self.last_failure.hint is Hint.DENIED

    @property
    def was_awaiting_keys(self) -> bool:
        return self.last_failure is not None and self.last_failure.code == AWAITING_KEYS

    @property
    def keys_error(self) -> Unavailable | None:
        """Why no wait is worth going on with: for a whole timeout, the only keys there can be have been expired."""
        if not (expired_s := self.bucket.traffic.keys_expired_s) or expired_s < self.patience_s:
            return None
        return Unavailable(
            "The AWS keys in this process's variables have expired, and nothing can renew them",
            advice="Start it again with new keys, or with a profile or a role, whose keys are renewed.",
        )

    def require_keys(self) -> None:
        """Raises if the keys have expired for good. Call it in a loop that would otherwise wait out any outage."""
        if error := self.keys_error:
            raise error

    def unavailable(self, what: str) -> Unavailable:
        code = self.last_failure.code if self.last_failure is not None else ""
        if code in ("NoSuchBucket", "InvalidBucketName"):
            advice = "Check the bucket's name and the endpoint"
        elif self.was_denied or code in ("NoCredentials", *BAD_KEY_CODES):
            advice = "Check the AWS credentials and their permissions"
        elif self.last_failure is not None and self.last_failure.refused_bytes:
            advice = "Raise the limit on uploads at the server or its proxy"
        else:
            advice = "Try again"
        return Unavailable(f"Could not {what}{self.reason()}", advice=f"{advice}, or run `bucketlog doctor`.")

    def nothing_written(self, what: str = "") -> Unavailable:
        """Only for a write that is proven not to have landed."""
        cause = self.unavailable(what or (self._last_failed if self.was_denied else "reach the log"))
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
        while action is Action.READ and not self.holds_leases and (wait_s := self.refusals.take_turn()):
            if wait_s > deadline.left_s() / 2:
                break
            await asyncio.sleep(wait_s)
        while isinstance(answer := await request(deadline.request_timeout_s()), Unknown):
            if accept(answer):
                return answer
            self.note_failure(what, answer)
            if not deadline.left_s() or denials.are_lasting:
                return answer
            await asyncio.sleep(min(self.pause_after(answer, retry, longest_pause_s), deadline.left_s()))
        self.allowed.add(action)
        return answer

    def pause_after(self, failure: Unknown, retry: Retry, longest_s: float = _LONGEST_PAUSE_S) -> float:
        """In seconds, for a failure that has been noted. A holder of leases does not give way."""
        if not is_throttled(failure):
            return retry.next_pause_s(longest_s=longest_s)
        usual_s = retry.next_pause_s(longest_s=_FIRST_PAUSE_S if self.refusals.must_insist else longest_s)
        giving_way_s = 0.0 if self.holds_leases else self.refusals.pause_s
        return giving_way_s * self.env.random.uniform(0.7, 1.3) if giving_way_s else usual_s

    async def until_answered(
        self,
        action: Action,
        what: str,
        attempt: Callable[[], Awaitable[T | Unknown]],
        longest_pause_s: float = _LONGEST_PAUSE_S,
    ) -> T:
        """Evidence, or `Unavailable` once patience has run out. The time of a slow transfer does not count."""
        headway = self.headway()
        while True:
            deadline = Deadline(self.env, self.patience_s)
            task: ref[object] = ref(asyncio.current_task())
            with set_to(_deadline, (task, deadline)):
                answer: T | Unknown = await self.ask(
                    action, lambda _: attempt(), deadline, what=what, longest_pause_s=longest_pause_s
                )
            if not isinstance(answer, Unknown):
                return answer
            if deadline.left_s() or not headway.was_made():
                raise self.unavailable(what)

    def headway(self, other_gains: Callable[[], int] = int) -> Headway:
        return Headway(lambda: self.bucket.traffic, lambda: self.progress + other_gains())

    @property
    def request_timeout_s(self) -> float:
        """For one small request."""
        return min(REQUEST_TIMEOUT_S, max(_LAST_TIMEOUT_S, self.patience_s), _left_s())

    def _timeout_s(self, action: Action) -> float:
        """It is longer for as long as answers are slow."""
        return max(self.request_timeout_s, min(self.patience_s, 2 * self._last_took_s.get(action, 0)))

    def _whole_timeout_s(self, action: Action) -> float:
        """Even if the caller's deadline is spent, as a slow upload's is."""
        return Context().run(self._timeout_s, action)

    async def _timed(self, action: Action, request: Callable[[float], Awaitable[T]], timeout_s: float) -> T:
        began_at = self.env.now()
        if not isinstance(reply := await request(timeout_s), Unknown):
            self._last_took_s[action] = self.env.now() - began_at
            self.refusals.note_answer()
        return reply

    def _tries(self, action: Action, request: Callable[[float], Awaitable[T | Unknown]]) -> OverlappingTries[T]:
        timed = partial(self._timed, action, request)
        usual_s = self._whole_timeout_s(action)  # they get their own deadline
        return OverlappingTries(timed, lambda: self.bucket.traffic, usual_s, self.patience_s, _left_s)

    def tries_at_range(self, key: str, start: int, length: int) -> OverlappingTries[Fetched | NotModified]:
        return self._tries(Action.READ, lambda s: self.bucket.get(key, start=start, length=length, timeout_s=s))

    def tries_at_start(self, key: str, length: int) -> OverlappingTries[Fetched]:
        """The first has a short timeout."""
        get = partial(self.get_start, key, length)
        return OverlappingTries(get, lambda: self.bucket.traffic, HEAD_TIMEOUT_S, self.patience_s, _left_s)

    async def get(self, key: str, timeout_s: float | None = None, **span: int) -> Fetched | Unknown:
        """One try at a whole object, or at a `span` as the bucket's `get` takes it."""
        reply = await self.bucket.get(key, timeout_s=timeout_s or self.request_timeout_s, unless_etag=None, **span)
        return Unknown(Hint.FAILED, f"{key}: a 304 that was not asked for") if isinstance(reply, NotModified) else reply

    async def get_start(self, key: str, length: int, least_timeout_s: float = HEAD_TIMEOUT_S) -> Fetched | Unknown:
        """One try at an object's first bytes, with a short timeout."""
        reply = await self.short_read(
            least_timeout_s, lambda timeout_s: self.bucket.get(key, length=length, timeout_s=timeout_s)
        )
        return reply if isinstance(reply, Fetched | Unknown) else Unknown(Hint.FAILED, "a 304 that was not asked for")

    async def read(self, key: str, decode: Callable[[bytes], T], on_failure: Callable[[], object] = bool) -> T:
        """`decode` checks the bytes, and raises `Corrupt` unless they are the object's.

        However often a read fails, it takes another kind of answer to make that `DamagedObject` or `Missing`.
        """
        misses, unproven_s = 0, self.env.patience(0)  # in a job, a denial may be an outage

        async def attempt() -> T | Unknown:
            nonlocal misses
            reply = await tries.next()
            if isinstance(reply, Fetched):
                try:
                    return decode(reply.body)
                except Corrupt as error:
                    if not await self.is_stored(key, reply):
                        return garbled(key, error)
                    damage = DamagedObject(f"{key} is damaged in the bucket: {error}", advice="Run `bucketlog verify`.")
                    damage.key, damage.body = key, reply.body
                    raise damage from error
            on_failure()
            if reply.may_be_missing and (misses := misses + 1) >= _MISSES_BEFORE_LISTING:
                if (entry := await self.look_up(key)) is None:
                    self.note_failure(f"read {key}", reply)
                    advice = "Try again, or run `bucketlog verify`."
                    raise Missing(f"Could not read {key} ({reply.detail})", key, advice=advice)
                is_lasting = misses >= _DENIALS_TO_BELIEVE and not unproven_s()
                if isinstance(entry, Unknown) and entry.hint is Hint.DENIED and is_lasting:
                    self.note_failure(f"list {key}", entry)
                    raise self.unavailable(f"read {key}")  # a catch-up that may not list goes on from a newer head
            return reply

        async with aclosing(self._tries(Action.READ, partial(self.get, key))) as tries:
            result = await self.until_answered(Action.READ, f"read {key}", attempt)
        self.note_progress(key)
        return result

    async def read_of_log(self, key: str, decode: Callable[[bytes], T]) -> T:
        """A segment or an attachment."""
        async with self.log_downloads.turn() as leave:
            return await self.read(key, decode, leave)

    def note_progress(self, key: str) -> None:
        self.progress += key not in self._read_keys
        self._read_keys.add(key)

    def trim_progress(self) -> None:
        """Only while no catch-up is failing, whose next try would pass for progress."""
        if len(self._read_keys) > _REMEMBERED_KEYS:
            self.forget_progress()

    def forget_progress(self) -> None:
        """Once a piece of work has ended, the same objects are progress for the next."""
        self._read_keys.clear()

    async def is_stored(self, key: str, fetched: Fetched) -> bool:
        """Whether the server's own checksum shows that it holds these very bytes. False proves nothing."""
        entry = await self.look_up(key)  # a proxy's page may come with a checksum of its own
        if not isinstance(entry, Listed) or (entry.etag, entry.size) != (fetched.etag, len(fetched.body)):
            return False
        if self.bucket.capabilities.md5_etags and is_etag_of(fetched.body, fetched.etag):
            return True
        return await self.bucket.vouches_for(key, fetched.body, timeout_s=self._timeout_s(Action.READ))

    async def _upload(
        self, key: str, body: bytes, replaces: str, judge: Callable[[Stored | Unknown], Awaitable[T | Unknown]]
    ) -> T:
        """A proxy may take in a body at once and pass it on slowly, which looks like silence.

        So the timeout grows to what the slowest link needs, past all patience while the bucket takes small writes.
        """
        timeout_s, has_grown, size_refusals = 0.0, False, 0
        put, what = partial(self.bucket.put, key, body, replaces=replaces), f"upload {self.bucket.url}/{key}"
        is_stalled: asyncio.Task[bool] | None = None  # asked once, beside the tries that follow the first timeout

        def longest_s() -> float:
            size = max(len(body), self._uploads.bytes)  # they share the link
            return min(_LONGEST_UPLOAD_SILENCE_S, REQUEST_TIMEOUT_S + size / SLOWEST_LINK_BYTES_PER_S)

        async def send() -> Stored | Unknown:
            sending = self._timed(Action.WRITE, lambda s: put(timeout_s=s), timeout_s)
            return await (self._while_answering(sending) if expected_s > REQUEST_TIMEOUT_S else sending)

        async def attempt() -> T | Unknown:
            nonlocal timeout_s, has_grown, is_stalled, size_refusals
            if (reply := await (_unless(is_stalled, send()) if is_stalled else send())) is None:
                has_grown = False
                raise self.unavailable(what)
            size_refusals = size_refusals + 1 if isinstance(reply, Unknown) and reply.refused_bytes else 0
            if isinstance(reply, Unknown) and size_refusals == _SIZE_REFUSALS_TO_BELIEVE:
                has_grown = False
                self.note_failure(what, reply)
                cause = self.unavailable(f"{what}, whose {len(body):,} bytes are too many for the server")
                raise UploadTooLarge(cause.problem, advice=cause.advice)
            if has_grown := isinstance(reply, Unknown) and reply.is_timeout and timeout_s < longest_s():
                if not is_stalled and len(body) >= LARGE_UPLOAD_BYTES:
                    is_stalled = start_lazily(self._answers_only_reads(what, self.patience_s - timeout_s))
                timeout_s = min(longest_s(), _UPLOAD_TIMEOUT_FACTOR * timeout_s)
                if self.holds_leases and len(body) >= LARGE_UPLOAD_BYTES:
                    await self._wait_for_free_link(longest_s())
            return await judge(reply)

        try:
            async with self._uploads.place_for(len(body)) as expected_s:
                timeout_s = min(longest_s(), max(self._timeout_s(Action.WRITE), _UPLOAD_TIMEOUT_FACTOR * expected_s))
                while True:
                    try:
                        return await self.until_answered(Action.WRITE, what, attempt)
                    except Unavailable:
                        if not has_grown or isinstance(await self._try_small_write(), Unknown):
                            raise
        finally:
            if is_stalled:
                await stop(is_stalled)

    async def _answers_only_reads(self, what: str, for_s: float) -> bool:
        """Whether small writes keep timing out between prompt reads, as on a stalled disk. A full link delays both."""
        usual_s = self._whole_timeout_s(Action.WRITE)
        deadline = Deadline(self.env, max(usual_s, for_s))

        async def attempt(_: float) -> Unknown | None:
            if (failure := await tries.next()) is None or not failure.is_timeout:
                return failure
            read = await self.bucket.get(HEAD, length=1, timeout_s=HEAD_TIMEOUT_S)
            is_silent = isinstance(read, Unknown) and not read.status
            return Unknown(Hint.FAILED, "the link may be full") if is_silent else failure

        # With no `Traffic` of ours: the upload's bytes move even if the server will never store them.
        tries = OverlappingTries(self._try_small_write, Traffic, usual_s, self.patience_s, deadline.left_s)
        async with aclosing(tries):
            last = await self.ask(Action.WRITE, attempt, deadline, lambda failure: not failure.is_timeout, what)
        return last is not None and last.is_timeout

    async def _wait_for_free_link(self, longest_s: float) -> None:
        """While small requests are answered late, the last try may be on its way, and another would starve renewals."""
        ends_at, prompt_s, prompt_answers = self.env.now() + longest_s, _PROMPT_S + 2 * self.distance_s, 0
        while prompt_answers < _PROMPT_ANSWERS and (sent_at := self.env.now()) < ends_at:
            if isinstance(await self.bucket.get(HEAD, length=1, timeout_s=_BUSY_LINK_TIMEOUT_S), Unknown):
                return
            prompt_answers = prompt_answers + 1 if self.env.now() - sent_at < prompt_s else 0

    async def _try_small_write(self, timeout_s: float | None = None) -> Unknown | None:
        """None if the server answers it, even with a refusal. One whose disk has stalled may still answer reads."""
        timeout_s = timeout_s or self._timeout_s(Action.LIST)
        reply = await self.bucket.put(SPOT_CHECK, b"probe", replaces=WHATEVER, timeout_s=timeout_s)
        return reply if isinstance(reply, Unknown) and not 400 <= reply.status < 500 else None

    async def time_small_write(self) -> float:
        """How long one takes to be answered; 0 if it is not."""
        began_at = self.env.now()
        return self.env.now() - began_at if await self._try_small_write() is None else 0.0

    async def _while_answering(self, upload: Awaitable[T]) -> T:
        """An upload that is expected to be silent for long must not hide an outage."""
        task, headway = asyncio.ensure_future(upload), self.headway()
        try:
            while not (await asyncio.wait([task], timeout=self.patience_s))[0]:
                if not headway.was_made():
                    await self.until_answered(Action.WRITE, f"write to {self.bucket.url}", self._try_small_write)
            return task.result()
        finally:
            await stop(task)

    async def _holds(self, key: str, body: bytes) -> bool:
        """Whether an earlier try has landed. A large download would hold up renewals, so the ETag is tried first."""
        if len(body) >= LARGE_UPLOAD_BYTES and self.bucket.capabilities.md5_etags:
            entry = await look_up(self.bucket, key, self._whole_timeout_s(Action.LIST))
            if isinstance(entry, Listed) and await self.env.offload(partial(is_etag_of, body, entry.etag)):
                return True
        with suppress(Missing):
            return await self.read(key, bytes) == body
        return False

    async def create(self, key: str, body: bytes) -> None:
        """Upload an object whose name is ours alone."""

        async def judge(reply: Stored | Unknown) -> Stored | Unknown:
            if isinstance(reply, Unknown) and reply.hint is Hint.RACED and await self._holds(key, body):
                return Stored("")
            return reply

        await self._upload(key, body, CREATE, judge)

    async def swap(self, key: str, body: bytes, replaces: str) -> str | None:
        """None once the object holds `body`. If another version came first, what to replace in its stead."""

        async def judge(reply: Stored | Unknown) -> str | Unknown | None:
            if isinstance(reply, Stored):
                return None
            if reply.hint is Hint.MISSING and replaces != CREATE:
                return CREATE
            if reply.hint is not Hint.RACED:
                return reply
            if isinstance(found := await self.get(key, self._whole_timeout_s(Action.READ)), Fetched):
                return None if found.body == body else reply if found.etag == replaces else found.etag
            if found.is_timeout and len(body) >= LARGE_UPLOAD_BYTES and await self._holds(key, body):
                return None  # the other tries may still fill the link
            return CREATE if found.hint is Hint.MISSING and replaces != CREATE else reply  # SeaweedFS gives no 404

        return await self._upload(key, body, replaces, judge)

    async def overwrite(self, key: str, body: bytes, likely_etag: str = CREATE) -> None:
        """Whatever version is there."""
        etag: str | None = likely_etag
        while etag:
            etag = await self.swap(key, body, etag)

    async def look_up(self, key: str) -> Listed | Unknown | None:
        return await look_up(self.bucket, key, self._timeout_s(Action.LIST))

    async def listed(self, key: str) -> Listed | None:
        """A listing has no checksum. So a second must give the same entry, and a GET must also find none."""

        async def attempt() -> Listed | Unknown | None:
            if isinstance(entry := await self.look_up(key), Unknown):
                return entry
            second = await (self.look_up(key) if entry else self.get(key))
            if isinstance(second, Unknown):
                return None if entry is None and second.may_be_missing else second
            return entry if second == entry else Unknown(Hint.FAILED, f"two answers about {key} differ")

        return await self.until_answered(Action.LIST, f"list {self.bucket.url}/{key}", attempt)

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
            async with aclosing(self._tries(Action.LIST, partial(self.page, prefix, after, token))) as tries:
                what = f"list {self.bucket.url}/{prefix}"
                page = await self.until_answered(Action.LIST, what, tries.next, longest_pause_s)
            yield page.entries
            if (token := page.next_token) is None or self._has_reached_files(prefix, page.entries):
                return

    def _has_reached_files(self, prefix: str, entries: list[Listed]) -> bool:
        """There may be millions, so a listing of `lineages/` ends with the first page that has any."""
        is_at_files = prefix == LINEAGES and bool(entries) and entries[-1].key.startswith(FILES)
        return is_at_files and self.bucket.capabilities.sorted_listings

    async def listing(self, prefix: str, after: str = "") -> list[Listed]:
        """Raises unless every page was read."""
        return [entry async for page in self.pages(prefix, after) for entry in page]

    async def whole_listing(self, prefix: str) -> list[Listed]:
        """A listing for callers that would lose a key that was left out. It may give a garbled key of no object.

        It lists twice, and takes a sorted listing's word for its end only once another has found nothing after that.
        """
        found: dict[str, Listed] = {}
        for _ in range(2):
            after = ""
            while (entries := await self.listing(prefix, after)) and entries[-1].key > after:
                found |= {entry.key: entry for entry in entries}
                if not self.bucket.capabilities.sorted_listings or self._has_reached_files(prefix, entries):
                    break
                after = entries[-1].key
        return [found[key] for key in sorted(found)]

    async def delete(self, keys: Sequence[str]) -> None:
        next_at = self.env.now()
        for start in range(0, len(keys), _DELETE_BATCH_KEYS):
            if start:
                await asyncio.sleep(next_at - self.env.now())
            next_at = self.env.now() + _DELETE_BATCH_KEYS / _DELETES_PER_S
            batch = keys[start : start + _DELETE_BATCH_KEYS]
            delete = partial(self._delete_once, batch)
            async with aclosing(self._tries(Action.DELETE, delete)) as tries:
                await self.until_answered(Action.DELETE, "delete objects", tries.next)

    async def _delete_once(self, keys: Sequence[str], timeout_s: float) -> Deleted | Unknown:
        return await self.bucket.delete(keys, timeout_s=timeout_s)
