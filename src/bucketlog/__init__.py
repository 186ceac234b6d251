"""A shared record store, leases and jobs on one S3 bucket. `bucketlog.aio` has the same names, awaitable."""

from importlib import import_module
from typing import TYPE_CHECKING

from bucketlog import aio
from bucketlog.api.database import Database
from bucketlog.api.leases import Lease, LeaseInfo
from bucketlog.api.opening import init, join, open
from bucketlog.api.recovery import recover
from bucketlog.api.results import Outcome, Position, Record, Saved, Transacted
from bucketlog.api.status import Status
from bucketlog.api.transactions import Transaction
from bucketlog.api.transfer import Exported, Imported
from bucketlog.api.views import Scan, View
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
from bucketlog.history.events import Change, Commit, LineageChanged
from bucketlog.protocol.numbers import ExactFloat
from bucketlog.snapshots.reports import Collection, Recovery, Snapshot, Verification

if TYPE_CHECKING:
    from bucketlog.jobs.control import WorkControl
    from bucketlog.jobs.definitions import JobDefinition
    from bucketlog.jobs.model import Attempt, Job, RunningJob, WorkEvent, WorkReport
    from bucketlog.jobs.schedule_changes import Schedule, ScheduleChange
else:
    # Most programs and commands never use these, so they are imported when first asked for.
    _LAZY = {
        "Attempt": "jobs.model",
        "Job": "jobs.model",
        "RunningJob": "jobs.model",
        "WorkEvent": "jobs.model",
        "WorkReport": "jobs.model",
        "JobDefinition": "jobs.definitions",
        "WorkControl": "jobs.control",
        "Schedule": "jobs.schedule_changes",
        "ScheduleChange": "jobs.schedule_changes",
    }

    def __getattr__(name: str) -> object:
        if name not in _LAZY:
            raise AttributeError(f"module 'bucketlog' has no attribute {name!r}")
        return getattr(import_module(f"bucketlog.{_LAZY[name]}"), name)


__all__ = [
    "Attempt",
    "Change",
    "Collection",
    "Commit",
    "Conflict",
    "Corrupt",
    "Database",
    "DiskError",
    "Diverged",
    "Error",
    "ExactFloat",
    "Exported",
    "HistoryGone",
    "Imported",
    "InvalidInput",
    "Job",
    "JobDefinition",
    "JoinRefused",
    "Lease",
    "LeaseHeld",
    "LeaseInfo",
    "LeaseLost",
    "LineageChanged",
    "NotRestored",
    "Outcome",
    "OutcomeUnknown",
    "Position",
    "Record",
    "Recovery",
    "RunningJob",
    "Saved",
    "Scan",
    "Schedule",
    "ScheduleChange",
    "Snapshot",
    "Status",
    "Transacted",
    "Transaction",
    "Unavailable",
    "Unfinished",
    "Verification",
    "View",
    "WorkControl",
    "WorkEvent",
    "WorkReport",
    "aio",
    "init",
    "join",
    "open",
    "recover",
    "write_ids",
]
