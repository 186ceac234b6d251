"""The public names that `bucketlog` and `bucketlog.aio` have in common."""

from importlib import import_module
from typing import TYPE_CHECKING

from bucketlog.api.results import Exported as Exported
from bucketlog.api.results import Group as Group
from bucketlog.api.results import Imported as Imported
from bucketlog.api.results import LeaseInfo as LeaseInfo
from bucketlog.api.results import Names as Names
from bucketlog.api.results import Outcome as Outcome
from bucketlog.api.results import Position as Position
from bucketlog.api.results import Problem as Problem
from bucketlog.api.results import Record as Record
from bucketlog.api.results import Saved as Saved
from bucketlog.api.results import Status as Status
from bucketlog.api.results import Transacted as Transacted
from bucketlog.api.results import Upgrade as Upgrade
from bucketlog.api.scans import Scan as Scan
from bucketlog.api.transactions import Transaction as Transaction
from bucketlog.api.views import View as View
from bucketlog.errors import Conflict as Conflict
from bucketlog.errors import Corrupt as Corrupt
from bucketlog.errors import DiskError as DiskError
from bucketlog.errors import Diverged as Diverged
from bucketlog.errors import Error as Error
from bucketlog.errors import Forbidden as Forbidden
from bucketlog.errors import Frozen as Frozen
from bucketlog.errors import HistoryGone as HistoryGone
from bucketlog.errors import InvalidInput as InvalidInput
from bucketlog.errors import JoinRefused as JoinRefused
from bucketlog.errors import LeaseHeld as LeaseHeld
from bucketlog.errors import LeaseLost as LeaseLost
from bucketlog.errors import NeedsUpgrade as NeedsUpgrade
from bucketlog.errors import NotFetched as NotFetched
from bucketlog.errors import NotLive as NotLive
from bucketlog.errors import NotRestored as NotRestored
from bucketlog.errors import OutcomeUnknown as OutcomeUnknown
from bucketlog.errors import Unavailable as Unavailable
from bucketlog.errors import Unfinished as Unfinished
from bucketlog.history.events import Change as Change
from bucketlog.history.events import Commit as Commit
from bucketlog.history.events import Difference as Difference
from bucketlog.history.events import LineageChanged as LineageChanged
from bucketlog.history.events import Reverted as Reverted
from bucketlog.protocol.numbers import ExactFloat as ExactFloat
from bucketlog.snapshots.reports import Backup as Backup
from bucketlog.snapshots.reports import Collection as Collection
from bucketlog.snapshots.reports import Move as Move
from bucketlog.snapshots.reports import Recovery as Recovery
from bucketlog.snapshots.reports import Retirement as Retirement
from bucketlog.snapshots.reports import Snapshot as Snapshot
from bucketlog.snapshots.reports import Verification as Verification

if TYPE_CHECKING:
    from bucketlog.jobs.definitions import JobDefinition as JobDefinition
    from bucketlog.jobs.model import Aside as Aside
    from bucketlog.jobs.model import Attempt as Attempt
    from bucketlog.jobs.model import Job as Job
    from bucketlog.jobs.model import Output as Output
    from bucketlog.jobs.model import Queue as Queue
    from bucketlog.jobs.model import RunnerInfo as RunnerInfo
    from bucketlog.jobs.model import RunningJob as RunningJob
    from bucketlog.jobs.model import WorkControl as WorkControl
    from bucketlog.jobs.model import WorkEvent as WorkEvent
    from bucketlog.jobs.model import WorkReport as WorkReport
    from bucketlog.jobs.schedules.schedule_changes import Schedule as Schedule
    from bucketlog.jobs.schedules.schedule_changes import ScheduleChange as ScheduleChange
    from bucketlog.jobs.steering import Limit as Limit
    from bucketlog.jobs.steering import SettingChange as SettingChange
    from bucketlog.jobs.triggers.backlog import Trigger as Trigger
    from bucketlog.jobs.triggers.triggers import TriggerTerms as TriggerTerms

else:
    __all__ = [name for name, value in globals().items() if getattr(value, "__module__", "").startswith("bucketlog.")]
    # Most programs and commands never use these, so they are imported when first asked for.
    LAZY = {
        "Aside": "jobs.model",
        "Attempt": "jobs.model",
        "Job": "jobs.model",
        "Output": "jobs.model",
        "Queue": "jobs.model",
        "RunnerInfo": "jobs.model",
        "RunningJob": "jobs.model",
        "WorkEvent": "jobs.model",
        "WorkReport": "jobs.model",
        "JobDefinition": "jobs.definitions",
        "WorkControl": "jobs.model",
        "Schedule": "jobs.schedules.schedule_changes",
        "ScheduleChange": "jobs.schedules.schedule_changes",
        "Limit": "jobs.steering",
        "SettingChange": "jobs.steering",
        "Trigger": "jobs.triggers.backlog",
        "TriggerTerms": "jobs.triggers.triggers",
    }

    def load(name: str) -> object:
        if name not in LAZY:
            raise AttributeError(f"module 'bucketlog' has no attribute {name!r}")
        return getattr(import_module(f"bucketlog.{LAZY[name]}"), name)
