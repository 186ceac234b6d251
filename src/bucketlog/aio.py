"""bucketlog for asyncio: the same names, awaitable."""

from bucketlog.api.database import AsyncDatabase as Database
from bucketlog.api.opening import init_async as init
from bucketlog.api.opening import join_async as join
from bucketlog.api.opening import open_async as open
from bucketlog.api.recovery import recover_async as recover
from bucketlog.checkout import write_ids
from bucketlog.errors import (
    Conflict,
    Corrupt,
    DiskError,
    Diverged,
    Error,
    HistoryGone,
    InvalidInput,
    JoinRefused,
    LeaseHeld,
    LeaseLost,
    NotRestored,
    OutcomeUnknown,
    Unavailable,
    Unfinished,
)

__all__ = [
    "Conflict",
    "Corrupt",
    "Database",
    "DiskError",
    "Diverged",
    "Error",
    "HistoryGone",
    "InvalidInput",
    "JoinRefused",
    "LeaseHeld",
    "LeaseLost",
    "NotRestored",
    "OutcomeUnknown",
    "Unavailable",
    "Unfinished",
    "init",
    "join",
    "open",
    "recover",
    "write_ids",
]
