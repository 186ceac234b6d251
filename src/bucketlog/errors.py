"""Every error that bucketlog raises, grouped by what the caller should do next."""

CLOSED = "This database is closed. Open it again."


class Error(Exception):
    """The root of bucketlog's errors."""

    exit_code = 1

    def __init__(self, problem: str = "", *, advice: str = "") -> None:
        super().__init__(f"{problem}. {advice}" if advice else problem)
        self.problem = problem.removesuffix(".")  # alone, for a message that has its own next step
        self.advice = advice

    def __reduce__(self) -> tuple[object, ...]:
        """Subclasses take other arguments, and a pool whose worker's error cannot be unpickled hangs."""
        return _without_init, (type(self), self.args), vars(self)


def _without_init(kind: type[Error], args: tuple[object, ...]) -> Error:
    return kind.__new__(kind, *args)


class InvalidInput(Error, ValueError):
    """The request is malformed or past a limit. Nothing was written."""

    exit_code = 2


class Conflict(Error):
    """A precondition did not hold. Nothing was written."""

    exit_code = 4
    ends_call = False  # a rewind or a recovery has overtaken it, so no new plan would help
    is_at_users_key = False  # by the log's verdict, since `key` shows bucketlog's own in the same way

    def __init__(self, message: str, key: str | None = None, keys: list[str] | None = None) -> None:
        super().__init__(message)
        self.key = key
        self.keys = keys or ([] if key is None else [key])  # a revert names every one that stopped it


class Forbidden(Error):
    """The write breaks one of the store's rules. Nothing was written."""

    exit_code = 14

    def __init__(self, problem: str, key: str, rule: str, field: str | None = None, *, advice: str = "") -> None:
        super().__init__(problem, advice=advice)
        self.key, self.rule, self.field = key, rule, field


class Frozen(Forbidden):
    """A freeze covers the write. Nothing was written."""

    exit_code = 15


class LeaseHeld(Error):
    """Someone else holds the lease."""

    exit_code = 5


class LeaseLost(Error):
    """The lease has ended, for good. Nothing was written."""

    exit_code = 6
    closed_grant: bytes | None = None  # its key, if this is the log's verdict


class Unavailable(Error):
    """The bucket gave no usable answer in time. Nothing was written."""

    exit_code = 7


class NotFetched(Unavailable):
    """A checkout on demand lacks what a read needs, and may not wait for it there. The records may well exist."""


class OutcomeUnknown(Error):
    """The write may or may not be saved. `outcome(id)` settles it."""

    exit_code = 8

    def __init__(self, message: str, id: str) -> None:
        super().__init__(message)
        self.id = id


class Unfinished(Error):
    """An operation of several steps failed after some had taken effect. The message says which, and how to finish."""


class CannotStart(Error):
    """A command could not be started here, so none of it ran."""


class NotRestored(Error):
    """There is no checkout here, or it has never finished a restore."""

    exit_code = 9


class JoinRefused(Error):
    """The folder or the bucket holds something that joining would overwrite. Nothing was touched."""

    exit_code = 10


class Diverged(Error):
    """The local copy is not a prefix of the bucket's log. Its files are kept."""

    exit_code = 10


class NotLive(Error):
    """This place holds a copy of the store, or the store has left it for another server. Nothing was written."""

    exit_code = 12


class NeedsUpgrade(NotLive):
    """This release only reads the store, which has an older format or a later feature. Nothing was written."""

    exit_code = 13


class Corrupt(Error):
    """Stored bytes failed their checksum or make no sense."""


class DiskError(Error):
    """The local disk is full or cannot be written. The local copy is as it was."""


class HistoryGone(Error):
    """The commits asked for are older than the history that the bucket keeps."""
