"""What a run leaves behind. Times are seconds on the clock that the hosts share."""

import math
from bisect import bisect_left
from enum import StrEnum
from pathlib import Path
from typing import Any

import zstandard
from msgspec import Struct, field, msgpack

from bucketlog_lab.bench.dataset import Checksum, Seed
from bucketlog_lab.bench.events import Timeline
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.fleet import FleetError
from bucketlog_lab.store.stats import Row, Stats

Changes = dict[str, Any]  # by key; None is a deletion


class Outcome(StrEnum):
    SAVED = "saved"
    REFUSED = "refused"  # a precondition failed
    UNAVAILABLE = "unavailable"  # nothing was written
    UNKNOWN = "unknown"
    UNFINISHED = "unfinished"  # the writer gave up or was killed


class Write(Struct, array_like=True):
    member: int
    called: float
    put: Changes
    expect: dict[str, int] = {}
    add: dict[str, int] = {}
    shown_before: int = 0  # the commit that the writer's checkout showed at the call
    shown_after: int = 0
    outcome: Outcome = Outcome.UNFINISHED
    returned: float = 0.0
    commit: int = 0  # 0 unless the product said which
    label: str = ""  # for a workload that reports kinds of writes apart
    at_least: dict[str, int] = {}
    delete_prefix: str | None = None

    @property
    def wait_s(self) -> float:
        """For saved, so it is infinite for a write that got no verdict."""
        return self.returned - self.called if self.outcome in (Outcome.SAVED, Outcome.REFUSED) else math.inf


class Read(Struct, array_like=True):
    key: str
    value: Any
    version: int  # 0 for absent
    commit: int
    floor: int  # the newest commit that this checkout had shown or saved before
    seeded_number: int | None = None


class Trace(Struct):
    """One member's story."""

    member: int
    writes: list[Write] = []
    reads: list[Read] = []
    shown_commits: list[int] = []  # each advance of the local copy,
    shown_ms: list[int] = []  # and when, in milliseconds from the start
    shown_by_record: int = 0  # those advances at which it read a record that they had brought
    follows: bool = False  # it was awake and running throughout, so it counts towards visibility
    struck: str = ""  # the fault that the run aimed at it
    ending: tuple[int, str] | None = None  # its last commit and digest; None if it died or left
    has_left: bool = False  # as planned, before the end
    cpu_s: float = 0.0
    queued_s: float = 0.0  # for a core
    peak_mb: float = 0.0  # resident, with the pages that it shares
    late_s: float = 0.0  # after the start, when it began to act
    notes: dict[str, Any] = {}
    timeline: Timeline | None = None

    def shown_s(self, commit: int) -> float:
        """When it first showed that commit or a later one, from the start. Infinite if it never did."""
        place = bisect_left(self.shown_commits, commit)
        return self.shown_ms[place] / 1000 if place < len(self.shown_ms) else math.inf


class Audit(Struct):
    """What a fresh checkout holds after the run."""

    ending: tuple[int, str]
    whole_store: bool  # or only the busy area
    seeded: Checksum
    written: Checksum  # every record that is newer than the run's first commit, with its version
    unclaimed: dict[int, Changes]  # the change feed, for the commits that no writer was told were its own


class Mark(Struct):
    time: float
    counts: list[Row]
    store_lag_s: float  # how late the store's loops ran at p99, since the timed part was set up
    pace_ms: int = 0  # that `head` gave

    def since(self, earlier: "Mark") -> Stats:
        return Stats(self.counts) - Stats(earlier.counts)


class CpuSample(Struct, array_like=True):
    time: float
    busy_s: float  # of all cores, since boot
    store_s: float  # of a test store that this host runs


class HostRecord(Struct):
    workload: str
    options: dict[str, Any]
    run: str
    index: int
    cores: int
    clock_error_s: float = 0.0
    product: str = ""  # where the members found it
    layout: Layout = field(default_factory=lambda: Layout({}))
    seed: Seed | None = None
    first_commit: int = 0  # the store's commit before the run wrote anything
    start: float = 0.0
    marks: dict[str, Mark] = {}  # on the leading host
    cpu: list[CpuSample] = []
    traces: list[Trace] = []
    audit: Audit | None = None  # on the leading host
    notes: dict[str, Any] = {}  # whatever else a workload needs for its report

    def save(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / f"{self.run}-{self.index}.record").write_bytes(zstandard.compress(msgpack.encode(self), 9))


class Results(Struct):
    """The records of all the hosts of one run."""

    hosts: list[HostRecord]
    traces: list[Trace] = field(default_factory=list)
    writes: list[Write] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.hosts.sort(key=lambda host: host.index)
        expected = self.hosts[0].options["hosts"]
        if [host.index for host in self.hosts] != list(range(expected)):
            raise FleetError(f"Run {self.lead.run} had {expected} hosts. Give the --out folder of each, once.")
        self.traces = [trace for host in self.hosts for trace in host.traces]
        self.writes = [write for trace in self.traces for write in trace.writes]

    @property
    def lead(self) -> HostRecord:
        return self.hosts[0]

    @property
    def options(self) -> dict[str, Any]:
        return self.lead.options

    @property
    def saved(self) -> list[Write]:
        return [write for write in self.writes if write.outcome is Outcome.SAVED]


def load_runs(folders: list[Path]) -> list[Results]:
    """Every run with records in or under these folders, oldest first."""
    runs: dict[str, list[HostRecord]] = {}
    for path in sorted({path.resolve() for folder in folders for path in folder.rglob("*.record")}):
        try:
            record = msgpack.decode(zstandard.decompress(path.read_bytes()), type=HostRecord)
        except (ValueError, zstandard.ZstdError) as error:
            raise FleetError(f"{path} is damaged or from another version ({error}). Copy it again.") from error
        runs.setdefault(record.run, []).append(record)
    if not runs:
        raise FleetError("These folders hold no records. Give the folders that were passed as --out.")
    return sorted((Results(hosts) for hosts in runs.values()), key=lambda results: results.lead.start)
