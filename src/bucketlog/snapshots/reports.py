"""What upkeep commands return."""

import re
from typing import Final, Literal

from msgspec import Struct

SECONDS_IN: Final = {"d": 86400, "h": 3600, "m": 60, "s": 1}


class Snapshot(Struct, frozen=True):
    """A snapshot in the bucket, and how much had to be uploaded for it."""

    commit: int
    lineage: str
    records: int  # in its base, leases and jobs included
    parts: int  # with its layers' tables
    size: int
    uploaded_parts: int
    uploaded_bytes: int
    layers: int = 0
    changes: int = 0  # to the base's records, in those layers


class Collection(Struct, frozen=True):
    """What a collection deleted, or would delete."""

    objects: int  # deleted, or in a dry run, that would be
    bytes: int
    snapshots_dropped: int
    oldest_commit: int  # that can still be read or rewound to
    dry_run: bool
    expired: int = 0  # records that were past their `keep`
    pruned: int = 0  # ended jobs that were past their `keep_days`, which it deletes only if it goes by the dates


class Verification(Struct, frozen=True):
    """What was checked and found sound, and whether the local copy needed repair first."""

    commit: int
    lineage: str
    repaired: bool  # the local copy was damaged, and has been restored from the bucket
    objects: int  # read from the bucket and checked
    bytes: int


class Recovery(Struct, frozen=True):
    """What a recovery found in the bucket, and what it did or would do."""

    finding: str  # for people: what is wrong with the bucket, and what may be lost
    from_commit: int  # whose records the new lineage starts with
    salvaged_commits: int  # that this checkout lacked, and the bucket still held
    abandoned_commit: int | None  # the newest of those in the bucket that it does not keep
    commit: int  # the recovery's own; 0 in a dry run
    lineage: str
    dry_run: bool
    replaced_head: str | None = None  # the object that holds a copy of the `head` that was there
    effects: tuple[str, ...] = ()  # what it discards, closes and deletes, one line for each


class Backup(Struct, frozen=True):
    """What a backup now holds, and what it took to bring it up to date."""

    url: str
    commit: int  # the newest that it holds
    lineage: str
    oldest_commit: int
    objects: int  # that had to be sent
    bytes: int
    deleted_objects: int  # that the store no longer keeps


class MirrorStatus(Struct, frozen=True):
    """A store's mirror, as one machine finds it."""

    url: str
    copies: int
    poll_s: float  # how often a machine with an awake checkout polls it
    state: Literal["current", "behind", "unreachable"]
    problem: str | None = None


class Move(Struct, frozen=True):
    """Where the store now is, and what it took to move it."""

    url: str
    commit: int  # the first at the new place
    lineage: str
    objects: int  # that had to be sent
    bytes: int


class Retirement(Struct, frozen=True):
    """What became of a home that a failover had left open, or in a dry run, what would."""

    url: str
    outcome: Literal["closed", "retired", "forgotten"]  # "retired" if that had been done already
    stranded_commits: int = 0  # that it holds and the store lacks, those of leases and jobs included
    newest_age_s: float | None = None  # of those
    file: str | None = None  # that holds them
    commit: int | None = None  # that recorded it
    dry_run: bool = False
    files_folder: str | None = None  # that holds the bytes of their files, each named by its id


def read_span(text: object) -> float | None:
    """The seconds in a time such as "30m". None for anything else."""
    found = isinstance(text, str) and re.fullmatch(r"([0-9]{1,9}(?:\.[0-9]+)?)([smhd])", text)
    return float(found[1]) * SECONDS_IN[found[2]] if found else None


def spell_span(seconds: float) -> str:
    """Exactly, and as `--keep-history` takes it."""
    for unit, length_s in SECONDS_IN.items():
        if seconds and not seconds % length_s:
            return f"{seconds / length_s:.0f}{unit}"
    return f"{seconds:.15g}s"
