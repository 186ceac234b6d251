"""What can go wrong with a request, as a client of `Bucket` sees it. The names are the test store's."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from bucketlog.bucket.interface import Hint, Unknown

# The request has no effect.
REFUSALS = {
    "denied": Unknown(Hint.DENIED, "403 AccessDenied", 403, "AccessDenied"),
    "missing": Unknown(Hint.MISSING, "404 NoSuchKey", 404, "NoSuchKey"),
    "no_bucket": Unknown(Hint.DENIED, "404 NoSuchBucket", 404, "NoSuchBucket"),
    "html_404": Unknown(Hint.FAILED, "404 that is not from S3", 404),
    "conflict": Unknown(Hint.RACED, "409 ConditionalRequestConflict", 409, "ConditionalRequestConflict"),
    "internal": Unknown(Hint.FAILED, "500 InternalError", 500, "InternalError"),
    "slow_down": Unknown(Hint.THROTTLED, "503 SlowDown", 503, "SlowDown"),
    "request_timeout": Unknown(Hint.FAILED, "400 RequestTimeout", 400, "RequestTimeout"),
    "outage": Unknown(Hint.FAILED, "connection reset"),
    "unsent": Unknown(Hint.UNSENT, "connection refused"),
}
# The request takes effect, and the client hears this instead.
FALSE_REPORTS = {
    "lost_reply": REFUSALS["outage"],
    "applied_500": REFUSALS["internal"],
    "resent": Unknown(Hint.RACED, "412 PreconditionFailed", 412, "PreconditionFailed"),  # by a proxy on the way
    "cut_body": Unknown(Hint.FAILED, "the body was cut short"),
}
OTHER_KINDS = (
    "html_200",  # no effect; a read gets a page of HTML as the object
    "hang",  # no effect and no reply
    "hang_reply",  # takes effect, with no reply
    "late_write",  # the connection is reset now, and it takes effect `seconds` later
    "latency",  # `seconds` more on the way there
    "slow_reply",  # `seconds` more on the way back
    "drip_body",  # the same, but it keeps making progress, so it does not time out
    "hold",  # waits for `release` before its effect, even if the client has left
    "hold_reply",  # waits for `release` after its effect
    "corrupt_body",  # one bit of a read is flipped
    "stuck_bit",  # the same bit of every read of an object, as by a cache with a bad copy
    "short_body",  # a read gets a leading part of the object, announced as the whole
    "wrong_date",  # the reply's Date is out by `seconds`
    "short_page",
    "empty_page",
    "false_end",  # a page stops early, perhaps at once, and says that it is the last
    "garbled_key",  # one character of one listed key is wrong
    "ignore_if_match",
    "ignore_if_none_match",
)
KINDS = (*REFUSALS, *FALSE_REPORTS, *OTHER_KINDS)


@dataclass(eq=False)
class Fault:
    kind: str
    method: str | None = None  # of GET, PUT, LIST and DELETE, such as "PUT" or "GET,LIST"
    prefix: str = ""
    client: str | None = None
    probability: float = 1.0
    count: int | None = None  # strike only this many times
    skip: int = 0  # after letting this many through
    seconds: float = 0.0
    spared_bytes: int = -1  # a read of no more than this does not drip
    when: Callable[[str], bool] | None = None  # a further test of the key
    fired: int = 0
    held: list[Callable[[], None]] = field(default_factory=list, repr=False)
    _struck: asyncio.Event = field(default_factory=asyncio.Event, repr=False)

    def __post_init__(self) -> None:
        if self.kind not in KINDS:
            raise ValueError(f"There is no fault {self.kind!r}. Choose from {', '.join(KINDS)}.")

    def aims_at(self, client: str, method: str, key: str) -> bool:
        return (
            (self.client is None or self.client == client)
            and (self.method is None or method in self.method)
            and key.startswith(self.prefix)
            and (self.count is None or self.fired < self.count)
            and (self.when is None or self.when(key))
        )

    def strike(self) -> None:
        self.fired += 1
        self._struck.set()

    def hold(self, proceed: Callable[[], None]) -> None:
        self.held.append(proceed)
        self._struck.set()

    async def reached(self, count: int = 1) -> None:
        """Wait until it has struck that many requests; a hold, until it is holding that many."""
        while (len(self.held) if self.kind.startswith("hold") else self.fired) < count:
            self._struck.clear()
            await self._struck.wait()

    def release(self) -> None:
        """Let the held requests go on. Their effects happen before this returns."""
        held, self.held = self.held, []
        for proceed in held:
            proceed()
