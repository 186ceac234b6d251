"""What users see of jobs and runners."""

import re
from collections.abc import Callable, Iterable
from typing import Any, Final, Literal, NotRequired, TypedDict

from msgspec import Struct

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import encode_text
from bucketlog.snapshots.reports import read_span

JobState = Literal["pending", "running", "done", "failed", "lost", "cancelled"]
Outcome = Literal["running", "done", "failed", "timeout", "lost", "cancelled", "stopped"]
When = Literal["done", "ended"]  # how a job's dependencies must end

DEFAULT_QUEUE: Final = "default"
DEFAULT_KEEP_DAYS: Final = 7.0
MAX_NAME_BYTES: Final = 200
MAX_ID_BYTES: Final = 512
MAX_ARGS_BYTES: Final = 100_000  # Linux allows an environment variable 128 KiB
MAX_DEPENDENCIES: Final = 10_000
MAX_PRIORITY: Final = 1_000_000
MAX_WAIT_S: Final = 3650 * 86_400.0
OUTPUT_BYTES: Final = 2048

_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f]")


class Attempt(Struct, frozen=True):
    """One start of a job. Times are seconds since the epoch, by the bucket's clock."""

    runner: str
    generation: int  # of its first lease
    started_at: float
    ended_at: float | None = None
    outcome: Outcome = "running"
    exit_status: int | None = None  # 128 + n for signal n
    output: str = ""  # the end of it, which only `show` and `wait` give: the log never holds it
    error: str = ""
    is_output_shared: bool = False  # otherwise only its runner's checkout has it
    queue: str | None = None  # that it was taken from. An attempt from before 0.3.0 has neither this nor a priority
    priority: int | None = None
    is_output_late: bool = False  # it is to be shared, but the attempt ended before it was all in the bucket


class Job(Struct, frozen=True):
    """A job as the ledger showed it at one commit."""

    id: str
    name: str
    args: Any
    state: JobState
    queue: str | None  # where it waits, or last ran. None if it was given none, and no definition has its name yet
    priority: int | None  # None while it is left to the definition of whichever runner starts it
    submitted_at: float
    due_at: float | None  # it does not start sooner
    commit: int  # its last change
    attempts: list[Attempt]
    created: bool = False  # by the `submit` that returned this
    after: list[str] = []  # the ids of its dependencies
    when: When = "done"
    reason: str | None = None  # why it is pending, or which dependency cancelled it
    submitted_by: str | None = None  # an author. None for a schedule's or a trigger's, or from before 0.5.0
    cancelled_by: str | None = None  # None if a dependency or a rewind cancelled it
    is_hook: bool = False  # another job's `on_failure` submitted it
    group: str | None = None
    superseded_by: str | None = None  # the job of its group whose submission cancelled it

    def ran_on(self, runner: str) -> bool:
        """Whether the runner or machine of that name made one of its attempts."""
        return any(runner in (it.runner, it.runner.rpartition("/")[0]) for it in self.attempts)

    @property
    def has_ended(self) -> bool:
        """Whether it is neither pending nor running."""
        return self.state not in ("pending", "running")


class Submission(TypedDict):
    name: str
    id: NotRequired[str | None]
    args: NotRequired[Any]
    queue: NotRequired[str | None]
    priority: NotRequired[int | None]
    delay: NotRequired[float]
    after: NotRequired[Iterable[str]]
    when: NotRequired[When]
    group: NotRequired[str | None]
    supersede: NotRequired[bool]


class RunningJob(Struct, frozen=True, dict=True):
    """What a job's function is given. A callable's also has the methods of its lease, such as `put` and `check`."""

    id: str
    name: str
    args: Any
    generation: int  # grows with every lease, so other systems can use it as a fencing token
    attempt: int  # from 1

    def __getattr__(self, name: str) -> Any:
        """The lease is no field, so that the job can still be pickled or encoded."""
        if name.startswith("_") or not hasattr(lease := vars(self).get("_lease"), name):
            raise AttributeError(f"This job has no {name!r}. Only a callable's, in its runner, has a lease's methods.")
        return getattr(lease, name)


class Output(Struct, frozen=True):
    """The next part of what an attempt printed. It may end in the middle of a line."""

    attempt: int  # from 1
    text: str


class Queue(Struct, frozen=True):
    """How many of the ledger's jobs are in one queue."""

    name: str
    is_paused: bool
    oldest_wait_s: float  # of those that are ready
    ready: int = 0  # pending, and waiting only for a runner
    held: int = 0  # pending, and waiting for a time, other jobs or a limit
    running: int = 0
    failed: int = 0  # or lost, and not yet pruned
    runners: int = 0


class Aside(Struct, frozen=True):
    """A machine whose runners take no jobs since a person paused it, or none of one name since those keep failing."""

    machine: str  # its runners' names up to the last slash
    job: str | None  # the name. None if it is paused
    reason: str
    since: float
    until: float | None = None  # when it will try one job. None if it is paused
    by: str | None = None  # who paused it


class RunnerInfo(Struct, frozen=True):
    """A runner. One that is `silent` did not answer: it is dead or far behind."""

    name: str
    state: Literal["up", "draining", "silent", "paused", "aside"]
    queues: list[str]
    definitions: list[str]  # the names of the jobs that it can start
    running: list[str]  # ids
    version: str | None = None
    concurrency: int | None = None
    lag_s: float | None = None  # how long it took to see a commit
    aside: list[Aside] = []  # of its machine


class WorkEvent(Struct, frozen=True):
    """The start or end of one of a runner's attempts."""

    kind: Literal["started"] | Outcome
    id: str
    name: str
    generation: int
    exit_status: int | None = None
    error: str = ""


class WorkReport(Struct):
    """How this runner's attempts ended. A timeout counts as failed."""

    done: int = 0
    failed: int = 0
    lost: int = 0
    cancelled: int = 0
    stopped: int = 0
    cannot_start: dict[str, str] = {}  # the names of jobs that it had to leave to others, and why


def require_label(text: Any, what: str, max_bytes: int = MAX_NAME_BYTES) -> str:
    """Names and ids go into keys, environment variables and terminals."""
    label = encode_text(text, what, max_bytes).decode()  # `str` would give an enum's name, and not its text
    if not label or _CONTROL_CHARACTER.search(label):
        raise InvalidInput(f"A {what} must not be empty or hold control characters, as {text!r} does.")
    return label


def require_id(id: Any) -> str:
    return require_label(id, "job id", MAX_ID_BYTES)


def require_runner(name: Any) -> str:
    return require_label(name, "runner's name", MAX_ID_BYTES)


def require_id_prefix(prefix: Any) -> str:
    """An empty one is refused, since an unset variable would select every job."""
    return "" if prefix is None else require_label(prefix, "job id's prefix", MAX_ID_BYTES)


def require_number(number: Any, what: str, least: float, most: float, *, whole: bool = False) -> None:
    if type(number) not in ((int,) if whole else (int, float)) or not least <= number <= most:
        kind = "a whole number" if whole else "a number"
        raise InvalidInput(f"`{what}` must be {kind} from {least:,.10g} to {most:,.10g}, not {number!r}.")


def in_units(duration: Any, what: str, unit_s: int = 1) -> Any:
    """A number for text such as "30m". Anything else is left for the caller to check."""
    if not isinstance(duration, str):
        return duration
    if (seconds := read_span(duration)) is None:
        raise InvalidInput(f'`{what}` must be a number, or a time such as "90s", "30m" or "2d", not {duration!r}.')
    return seconds / unit_s


class WorkControl:
    """Tells a runner to end. Safe from any thread or signal handler, before or while the runner works."""

    def __init__(self) -> None:
        self.is_draining = False
        self.is_stopping = False
        self.was_signalled = False
        self.listeners: list[Callable[[], object]] = []

    def drain(self) -> None:
        """Take no more jobs, and return once those that are running have ended."""
        self.is_draining = True
        for listener in list(self.listeners):
            listener()

    def stop(self) -> None:
        """End the running jobs too, and hand them back."""
        self.is_stopping = True
        self.drain()

    def signal(self) -> None:
        """The first call drains, and the second stops. A drain that was asked for in another way does not count."""
        if self.was_signalled:
            self.stop()
        else:
            self.was_signalled = True
            self.drain()
