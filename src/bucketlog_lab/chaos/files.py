"""What a run leaves in `--out`: a file of events for each process, and a record of each life of each host."""

import threading
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from bucketlog_lab.checker.events import Event
from bucketlog_lab.fleet.hosts import Start

_GZIP = 31  # as zlib's `wbits`, so that zcat reads the files


class Shown(msgspec.Struct, tag=str.lower, gc=False):
    """Each advance of the process's checkout since the last such note, in milliseconds from the start."""

    commits: list[int]
    moments_ms: list[int]


class Problem(msgspec.Struct, tag=str.lower):
    """A failure that the checker could not see, such as an unexpected exception."""

    rule: str
    detail: str


class Tally(msgspec.Struct, tag=str.lower):
    """Something worth counting happened."""

    what: str
    count: int = 1


Entry = Event | Shown | Problem | Tally


class Ending(msgspec.Struct, array_like=True):
    checkout: str
    commit: int
    digest: str
    is_verified: bool


class Life(msgspec.Struct, kw_only=True):
    """One invocation on one host. A host that loses power or is replaced has several."""

    run: str
    scenario: str
    host: int
    id: str
    boot_id: str
    options: dict[str, Any]
    earlier: list[str] = []  # the lives whose files it found, which are therefore whole
    began: float = 0.0
    clock_offset_s: float = 0.0
    clock_error_s: float = 0.0
    start: Start | None = None
    store_ending: Ending | None = None  # of a fresh checkout; only the auditing host has it
    endings: list[Ending] = []
    problems: list[Problem] = []
    tallies: dict[str, int] = {}
    is_complete: bool = False

    @property
    def name(self) -> str:
        return f"h{self.host}.{self.id}"

    def count(self, what: str, times: int = 1) -> None:
        self.tallies[what] = self.tallies.get(what, 0) + times

    def save(self, out: Path) -> None:
        draft = out / f"{self.run}.{self.name}.draft"
        draft.write_bytes(msgspec.json.encode(self))
        draft.replace(draft.with_suffix(".life"))


class EventFile:
    """Gzipped JSON Lines. Each entry reaches the kernel at once, so a killed process leaves them all."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("xb", buffering=0)
        self._compressor = zlib.compressobj(wbits=_GZIP, memLevel=5)
        self._writing = threading.RLock()  # any thread may log a warning

    def write(self, entry: Entry) -> None:
        self.write_all([entry])

    def write_all(self, entries: list[Entry]) -> None:
        lines = msgspec.json.Encoder().encode_lines(entries)
        with self._writing:
            self._file.write(self._compressor.compress(lines) + self._compressor.flush(zlib.Z_SYNC_FLUSH))


def event_path(out: Path, run: str, process: str) -> Path:
    return out / f"{run}.{process}.gz"


class Run(msgspec.Struct):
    lives: list[Life]  # oldest first
    entries: dict[str, list[Entry]]  # by process, whose name is its life's and a number

    def all(self, kind: Any) -> list[Any]:
        return [entry for entries in self.entries.values() for entry in entries if isinstance(entry, kind)]

    def tallies(self) -> Counter[str]:
        counts = sum((Counter(life.tallies) for life in self.lives), Counter[str]())
        for tally in self.all(Tally):
            counts[tally.what] += tally.count
        return counts


def life_name(process: str) -> str:
    return process.rpartition(".")[0]


def host_of(process: str) -> int:
    return int(process.partition(".")[0].removeprefix("h"))


def read_life(path: Path) -> Life:
    return msgspec.json.decode(path.read_bytes(), type=Life)


def load_runs(folders: Iterable[Path], only: str | None = None) -> list[Run]:
    """Files only grow, so of several copies the longest is the latest."""
    found = [path for folder in folders for path in folder.rglob(f"{only or '*'}.h*.*")]
    latest = {path.name: path for path in sorted(found, key=lambda path: path.stat().st_size)}
    runs: dict[str, Run] = defaultdict(lambda: Run([], {}))
    decoder: msgspec.json.Decoder[Entry] = msgspec.json.Decoder(Entry)
    for _, path in sorted(latest.items()):
        run, _, process = path.stem.partition(".")
        if path.suffix == ".life":
            runs[run].lives.append(read_life(path))
        elif path.suffix == ".gz":
            whole_lines = zlib.decompressobj(_GZIP).decompress(path.read_bytes()).rpartition(b"\n")[0]
            runs[run].entries[process] = decoder.decode_lines(whole_lines)
    for each in runs.values():
        each.lives.sort(key=lambda life: life.began)
    return [each for each in runs.values() if each.lives]
