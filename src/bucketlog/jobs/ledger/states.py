"""Every stage that a job can be in, and every move between them. No I/O.

`JobRecord.moved` makes a move, and nothing else changes a job's state. `holds.py` says what a pending job waits for.
"""

import enum
from typing import Final

from bucketlog.errors import Conflict
from bucketlog.jobs.model import JobState


class Stage(enum.Enum):
    PENDING = enum.auto()
    RUNNING = enum.auto()
    STOPPING = enum.auto()  # cancelled, but its code may run until its claim is gone
    DONE = enum.auto()
    FAILED = enum.auto()
    LOST = enum.auto()  # its runner may only be cut off, and come back to it
    WRITTEN_OFF = enum.auto()  # lost for good
    SKIPPED = enum.auto()  # cancelled by a dependency, and so retried along with that
    CANCELLED = enum.auto()


class Move(enum.Enum):
    # By a runner
    START = enum.auto()
    RESUME = enum.auto()  # the same attempt, under a new lease
    SUCCEED = enum.auto()
    FAIL = enum.auto()  # with no retry left
    HAND_BACK = enum.auto()  # an attempt ends, and is not the last that the job may have
    GIVE_UP = enum.auto()  # it stops the job's last attempt
    LOSE = enum.auto()  # it finds that the lease of another's last attempt has ended
    # By the jobs around it
    SKIP = enum.auto()
    RELY = enum.auto()  # another job is started, cancelled or given a turn because this one has ended
    # By a person
    CANCEL = enum.auto()
    RETRY = enum.auto()
    DELETE = enum.auto()  # or by pruning


S, M = Stage, Move

MOVES: Final[dict[Stage, dict[Move, Stage | None]]] = {
    S.PENDING: {
        M.START: S.RUNNING,
        M.RESUME: S.RUNNING,
        M.SKIP: S.SKIPPED,
        M.CANCEL: S.CANCELLED,
        M.RETRY: S.PENDING,
    },
    S.RUNNING: {
        M.RESUME: S.RUNNING,
        M.SUCCEED: S.DONE,
        M.FAIL: S.FAILED,
        M.HAND_BACK: S.PENDING,
        M.GIVE_UP: S.WRITTEN_OFF,
        M.LOSE: S.LOST,
        M.CANCEL: S.STOPPING,
    },
    S.STOPPING: {M.HAND_BACK: S.CANCELLED, M.CANCEL: S.STOPPING},
    S.DONE: {M.RELY: S.DONE, M.DELETE: None},
    S.FAILED: {M.RELY: S.FAILED, M.RETRY: S.PENDING, M.DELETE: None},
    S.LOST: {M.RELY: S.WRITTEN_OFF, M.CANCEL: S.CANCELLED, M.RETRY: S.PENDING, M.DELETE: None, M.RESUME: S.RUNNING},
    S.WRITTEN_OFF: {M.RELY: S.WRITTEN_OFF, M.CANCEL: S.CANCELLED, M.RETRY: S.PENDING, M.DELETE: None},
    S.SKIPPED: {M.RELY: S.SKIPPED, M.CANCEL: S.CANCELLED, M.RETRY: S.PENDING, M.DELETE: None},
    S.CANCELLED: {M.RELY: S.CANCELLED, M.CANCEL: S.CANCELLED, M.RETRY: S.PENDING, M.DELETE: None},
}

# A claim is a record of its own, which spares a start from writing the job's arguments again.
STORED_AS: Final[dict[Stage, JobState]] = {
    S.PENDING: "pending",
    S.RUNNING: "pending",
    S.STOPPING: "cancelled",
    S.DONE: "done",
    S.FAILED: "failed",
    S.LOST: "lost",
    S.WRITTEN_OFF: "lost",
    S.SKIPPED: "cancelled",
    S.CANCELLED: "cancelled",
}

_REFUSALS: Final = {
    (S.DONE, M.CANCEL): "has already ended as done, so there is nothing to cancel.",
    (S.FAILED, M.CANCEL): "has already ended as failed, so there is nothing to cancel.",
    (S.DONE, M.RETRY): "is done, and a job has one result. Submit it under a new id.",
    (S.PENDING, M.DELETE): "is pending. Wait for it, or cancel it first.",
    (S.STOPPING, M.RETRY): "is cancelled, but still running. Try again once its runner has stopped it.",
    (S.STOPPING, M.DELETE): "is cancelled, but still running. Try again once its runner has stopped it.",
}


def allows(stage: Stage, move: Move) -> bool:
    return move in MOVES[stage]


def require(id: str, stage: Stage, move: Move) -> None:
    """Raises `Conflict` unless a person may make that move at that stage."""
    if not allows(stage, move):
        refusal = _REFUSALS.get((stage, move), "is running. Wait for it, or cancel it first.")
        raise Conflict(f"The job {id!r} {refusal}")
