"""The deadline file that a block of Python keeps for the programs that it starts."""

import fcntl
import os
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Final, Protocol, runtime_checkable

import msgspec
from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.leases.fencing.endings import BlockEnding, reserve_ending, write_ending
from bucketlog.leases.notes import Stamp, marker_of, remove_note, write_note
from bucketlog.local.disk import Descriptor

_PREFIX: Final = "block-deadline-"
_LOOK_S: Final = 0.1
_KEPT_S: Final = 30 * 86400  # the file of a block that ended badly, for programs that may still be running


@runtime_checkable
class Stamped(Protocol):
    """A lease that this process holds."""

    def stamp(self) -> Stamp: ...


class BlockNote:
    """It has a thread of its own, so that a slow disk holds up no renewal. Making it may raise `OSError`."""

    def __init__(self, folder: Path, lease: Stamped, env: Environment) -> None:
        self.path = folder / f"{_PREFIX}{os.getpid()}-{os.urandom(16).hex()}"
        self._lease, self._env = lease, env
        self._lock = threading.Lock()
        self._has_ended = False  # not an `Event`, which stays locked if a signal's handler raises in `set`
        self._written: Stamp | None = None
        self._is_undecided = False
        self.ending_at = reserve_ending(self.path)
        self._write(lease.stamp())
        self._marker = Descriptor(marker_of(self.path), os.O_WRONLY | os.O_CREAT)
        fcntl.flock(self._marker.number, fcntl.LOCK_EX)  # a suspended program waits only while it is held
        env.start_thread("bucketlog deadlines", self._keep_current)

    def await_ending(self) -> None:
        """Marks the ending undecided, before the release. Programs then wait to hear whether they are let go."""
        with self._lock:
            self._is_undecided = True
            write_ending(self.path, self.ending_at, BlockEnding.UNDECIDED)

    def end(self, ending: BlockEnding) -> None:
        """Records the ending. Unless that lets them go, the block's programs can save nothing more."""
        with self._lock:
            if self._has_ended:
                return
            write_ending(self.path, self.ending_at, ending)
            if ending is BlockEnding.RETURNED:
                _remove(self.path)
            else:
                with suppress(OSError):
                    self._write(replace(self._lease.stamp(), deadline=0.0, can_resume=False))
                    self._remove_old()
            self.disown()
            self._has_ended = True

    def disown(self) -> None:
        self._marker.close()

    def _keep_current(self) -> None:
        while not self._has_ended:
            time.sleep(_LOOK_S)
            with self._lock, suppress(OSError):  # the disk may recover in time
                stamp = self._lease.stamp()
                if not self._has_ended and (stamp.deadline or not self._is_undecided):  # a release is no loss
                    self._write(stamp)

    def _write(self, stamp: Stamp) -> None:
        if stamp != self._written:
            write_note(self.path, msgspec.json.encode(stamp))
            self._written = stamp

    def _remove_old(self) -> None:
        for path in self.path.parent.glob(f"{_PREFIX}*"):
            if path.stat().st_mtime < self._env.wall_time() - _KEPT_S:
                _remove(path)


def _remove(path: Path) -> None:
    remove_note(path)
    remove_note(marker_of(path))
