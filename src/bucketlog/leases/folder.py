"""Where a checkout's processes leave each other notes about leases."""

import fcntl
import os
from contextlib import suppress
from pathlib import Path

from bucketlog.checkout import Checkout
from bucketlog.local.disk import replace_file


def leases_folder(checkout: Checkout) -> Path:
    return checkout.folder / "leases"


def write_note(path: Path, content: bytes) -> None:
    """It is not synced, since no note outlives a boot."""
    replace_file(path, content, str(os.getpid()))


def remove_note(path: Path) -> None:
    with suppress(OSError):
        path.unlink()


def is_abandoned(path: Path) -> bool:
    """Whether the note is there, and the process that held a lock on it is not."""
    try:
        with open(path, "rb") as note:
            fcntl.flock(note, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError:
        return False
    return True
