"""The marks of commands, by which the holder or the checkout's next command kills what a killed keeper left.

A keeper holds a lock on its command's marker file, and the command's processes inherit the marker's name.
"""

import fcntl
import os
from collections.abc import Set
from contextlib import suppress
from pathlib import Path

from bucketlog.leases.notes import is_abandoned, marker_of, remove_note
from bucketlog.standard_streams import write_all
from bucketlog.supervisor.watchdog.sentinel import kill_marked


def create_marker(deadline_file: Path, content: bytes = b"") -> int:
    """A descriptor that holds its lock."""
    marker = marker_of(deadline_file)
    draft = marker.with_name(f"draft-{marker.name}")  # nobody may see it unlocked
    marker.parent.mkdir(exist_ok=True)
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT, 0o666)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        write_all(descriptor, content)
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


def abandoned_commands(folder: Path, known: Set[str]) -> list[Path]:
    """The deadline files of this checkout's commands that have lost their keepers, but for the `known` markers."""
    names: Set[str] = set()
    with suppress(OSError):
        names = set(os.listdir(folder)) - known
    markers = filter(is_abandoned, (folder / name for name in names if name.startswith("command-")))
    return [marker.with_name(marker.name.replace("command-", "deadline-", 1)) for marker in markers]


def kill_strays(deadline_file: Path) -> None:
    remove_note(deadline_file)
    with suppress(OSError):  # someone else got there first
        kill_marked(mark_of(deadline_file).encode())
    remove_note(marker_of(deadline_file))
