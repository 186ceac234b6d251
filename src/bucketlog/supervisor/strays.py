"""Finds and kills what a command left running when its keeper was killed.

A keeper holds a lock on its command's marker file, and the command's processes inherit the marker's name.
"""

import fcntl
import os
import signal
from contextlib import suppress
from pathlib import Path

from bucketlog.leases.notes import is_abandoned, marker_of, remove_note
from bucketlog.supervisor.watchdog.family import Process, has_proc, read_about, read_process

MARKS_VARIABLE = "BUCKETLOG_MARKS"


def create_marker(deadline_file: Path) -> int:
    """A descriptor that holds its lock."""
    marker = marker_of(deadline_file)
    draft = marker.with_name(f"draft-{marker.name}")  # nobody may see it unlocked
    marker.parent.mkdir(exist_ok=True)
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT, 0o666)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        draft.replace(marker)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def mark_of(deadline_file: Path) -> str:
    """It includes the inode, since a copy of a checkout has unlocked copies of live commands' markers."""
    marker = marker_of(deadline_file)
    status = marker.stat()
    return f"{marker.name}:{status.st_dev}:{status.st_ino}"


def abandoned_commands(folder: Path) -> list[Path]:
    """The deadline files of this checkout's commands that have lost their keepers."""
    markers = filter(is_abandoned, folder.glob("command-*"))
    return [marker.with_name(marker.name.replace("command-", "deadline-", 1)) for marker in markers]


def kill_strays(deadline_file: Path) -> None:
    remove_note(deadline_file)
    with suppress(OSError):  # someone else got there first
        _kill_marked(mark_of(deadline_file).encode())
    remove_note(marker_of(deadline_file))


def _kill_marked(mark: bytes) -> None:
    """All are stopped first, so that none forks or leaves its parent while we look."""
    found: dict[int, Process] = {}
    while has_proc():
        count = len(found)
        for process in sorted(filter(None, (read_process(int(pid)) for pid in os.listdir("/proc") if pid.isdigit()))):
            is_new = process.pid not in found and process.pid != os.getpid()
            if is_new and (process.parent in found or _has_mark(process.pid, mark)) and process.send(signal.SIGSTOP):
                found[process.pid] = process
        if len(found) == count:
            break
    for process in sorted(found.values(), reverse=True):
        process.send(signal.SIGKILL)


def _has_mark(pid: int, mark: bytes) -> bool:
    prefix = f"{MARKS_VARIABLE}=".encode()
    variables = read_about(pid, "environ").split(b"\0")
    return any(mark in variable.removeprefix(prefix).split() for variable in variables if variable.startswith(prefix))
