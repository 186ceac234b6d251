"""Finds the leases of a process whose environment was cleared, as by `env -i`, `sudo` or `tox`, from its ancestors.

An ancestor may have been started with the variable. Failing that, two kinds of marker tell:

- A command's keeper is an ancestor of all of its processes, and holds its marker open. That has the job's clock, the
  value of `FENCES_VARIABLE`, a line break, and the keeper's process id.
- A block's marker has a line for each program that the block or its work started, which gives that program's process
  id, its start time and the block's lease.
"""

import os
import zlib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Final, NamedTuple

from bucketlog.job_clock import CLOCK_BYTES
from bucketlog.leases.fencing.parents import FENCES_VARIABLE, ParentLease, decode_parents, encode_parents
from bucketlog.leases.notes import is_abandoned, marker_of

_KEEPER: Final = b"bucketlog-watch"
_COMMANDS_MARKER: Final = "command-"
_BLOCKS_MARKER: Final = "block-command-"
_START_TIME: Final = 19  # among the fields that follow the name
_START_BITS: Final = 40


class _Process(NamedTuple):
    pid: int
    name: bytes
    parent: int
    started: int

    @property
    def identity(self) -> bytes:
        """Unique among this boot's processes, and spelled as in a marker."""
        return b"%d %d " % (self.pid, self.started)


def own_id() -> str:
    """Names this process among this boot's, as `ancestors_of` does."""
    return _own_id(os.getpid())


@cache
def _own_id(pid: int) -> str:
    return _id(pid, process.started if (process := _process(pid)) else int.from_bytes(os.urandom(_START_BITS // 8)))


def _id(pid: int, started: int) -> str:
    """Sandboxes that start together have the same process ids and start times, and may share their folders."""
    return f"{pid << _START_BITS | started ^ _pid_namespace(os.getpid()):x}"


@cache
def _pid_namespace(pid: int) -> int:
    """A hash of this process's, which is that of every ancestor that it can see."""
    with suppress(OSError):
        return zlib.crc32(os.readlink(b"/proc/self/ns/pid"))
    return 0


def pid_of(id: str) -> int:
    return int(id, 16) >> _START_BITS


def owner_of(id: str) -> int | None:
    """Its user, while it lives."""
    with suppress(OSError):
        if (process := _process(pid_of(id))) and _id(process.pid, process.started) == id:
            return os.stat(f"/proc/{process.pid}").st_uid
    return None


def ancestors_of(pid: int) -> list[str]:
    return [_id(it.pid, it.started) for it in _with_ancestors(pid)][1:]


def _with_ancestors(pid: int) -> Iterator[_Process]:
    while process := _process(pid):
        yield process
        pid = process.parent


def marker_content(clock: bytes, fences: str) -> bytes:
    """A command's, but for the keeper's part."""
    return clock.ljust(CLOCK_BYTES, b"\0") + fences.encode() + b"\n"


def note_program(pid: int, parents: list[ParentLease]) -> None:
    """It may replace itself with one that has no variables, and leave no ancestor that had them."""
    if (process := _process(pid)) is None:
        return
    for block in (it for it in parents if it.is_block and it.deadline_file):  # a command's marker takes no notes
        marker = marker_of(Path(block.deadline_file))
        with suppress(OSError), open(os.open(marker, os.O_WRONLY | os.O_APPEND), "wb") as file:
            file.write(process.identity + encode_parents([block]).encode() + b"\n")


def inherited_leases(leases_folder: Path | None = None) -> list[ParentLease]:
    """This process's, outermost first. A variable that is set, even to nothing, is believed."""
    text = os.environ.get(FENCES_VARIABLE)
    return _own_leases_above(leases_folder) if text is None else decode_parents(text)


def leases_of(pid: int, environ: Mapping[str, str], leases_folder: Path) -> list[ParentLease]:
    """Likewise, another process's."""
    text = environ.get(FENCES_VARIABLE)
    return _leases_above(pid, leases_folder) if text is None else decode_parents(text)


@cache
def _own_leases_above(leases_folder: Path | None) -> list[ParentLease]:
    return _leases_above(os.getpid(), leases_folder)


def _leases_above(pid: int, leases_folder: Path | None) -> list[ParentLease]:
    markers: list[Path] = []
    with suppress(OSError):
        markers = list(leases_folder.glob(f"*{_COMMANDS_MARKER}*")) if leases_folder else []
    notes = [_read(it) for it in markers if it.name.startswith(_BLOCKS_MARKER)]
    inner: list[ParentLease] = []
    for process in _with_ancestors(pid):
        inner = _given_to(process, notes) + inner
        if (text := _kept_by(process, markers) or _started_with(process)) is not None:
            return list(dict.fromkeys(decode_parents(text) + inner))
    return inner


def _kept_by(process: _Process, markers: list[Path]) -> str | None:
    for marker in [*_open_markers(process.pid), *markers] if process.name == _KEEPER else ():
        fences, _, keeper = _read(marker)[CLOCK_BYTES:].partition(b"\n")
        if keeper == b"%d" % process.pid and not is_abandoned(marker):
            return os.fsdecode(fences)
    return None


def _open_markers(keeper: int) -> Iterator[Path]:
    """They may be any checkout's, but show only to the keeper's own user and to root."""
    with suppress(OSError):
        for descriptor in Path(f"/proc/{keeper}/fd").iterdir():
            with suppress(OSError):
                if descriptor.readlink().match(f"leases/{_COMMANDS_MARKER}*"):
                    yield descriptor


def _started_with(process: _Process) -> str | None:
    prefix = f"{FENCES_VARIABLE}=".encode()
    variables = _read(Path(f"/proc/{process.pid}/environ")).split(b"\0")
    return next((os.fsdecode(it.removeprefix(prefix)) for it in variables if it.startswith(prefix)), None)


def _given_to(process: _Process, notes: list[bytes]) -> list[ParentLease]:
    """By any block, since its parent may be a worker of the holder's, or have died."""
    naming = (it for it in notes if process.identity in it)
    lines = (line for it in naming for line in it.splitlines() if line.startswith(process.identity))
    return [parent for line in lines for parent in decode_parents(line.removeprefix(process.identity).decode())]


def _process(pid: int) -> _Process | None:
    if not (_has_proc() and (status := _read(Path(f"/proc/{pid}/stat")))):
        return None
    name, _, rest = status.partition(b"(")[2].rpartition(b") ")
    fields = rest.split()
    return _Process(pid, name, int(fields[1]), int(fields[_START_TIME]))


def _has_proc() -> bool:
    """Another namespace's would name the wrong processes."""
    with suppress(OSError):
        return os.readlink("/proc/self") == str(os.getpid())
    return False


def _read(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""
