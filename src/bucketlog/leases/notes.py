"""Where a checkout's processes leave each other notes about leases."""

import fcntl
import os
import struct
from contextlib import suppress
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.checkout import Checkout, Lapse
from bucketlog.environment import Environment, Moment
from bucketlog.job_clock import row_of
from bucketlog.local.disk import replace_file

_ROW = struct.Struct("<q3d")


class LapsedHeartbeat(Struct, frozen=True):
    """What is known of one that is still being renewed after its lease has lapsed."""

    renewed_until: Moment
    has_ended: bool

    def state(self, env: Environment) -> Lapse:
        if self.has_ended:
            return Lapse.ENDED
        return Lapse.RENEWED if env.age_s(self.renewed_until) < 0 else Lapse.UNRENEWED


class Stamp(Struct, frozen=True):
    """The content of a deadline file. Its times are on the clock that `boot_id` names."""

    boot_id: str
    generation: int
    warn_at: float  # when processes get SIGTERM, unless it `can_resume`
    deadline: float
    booted_at: float | None = None  # the wall clock less that clock
    can_resume: bool = False  # past the deadline the work is suspended, and may go on under a later generation
    lapsed: LapsedHeartbeat | None = None  # for writes to the lease's own store, and nothing else
    table: str = ""  # a file beside it, in which a job's deadline is extended

    def extends(self, old: "Stamp") -> bool:
        """Whether nothing but renewals came in between."""
        return self.generation == old.generation and self.deadline >= old.deadline > 0 and not self.lapsed

    def as_row(self) -> bytes:
        return _ROW.pack(self.generation, self.warn_at, self.deadline, self.booted_at)

    def extended(self, path: str) -> "Stamp":
        """The stamp with the later deadline that its table gives, if it has one."""
        if not self.table:
            return self
        with suppress(struct.error):
            generation, warn_at, deadline, booted_at = _ROW.unpack_from(row_of(path, self.table))
            if (listed := Stamp(self.boot_id, generation, warn_at, deadline, booted_at, can_resume=True)).extends(self):
                return listed
        return replace(self, can_resume=True)

    def slept_s(self, now: float, wall_time: float) -> float:
        """How far the wall clock has jumped ahead since. In some virtual machines nothing else shows a sleep."""
        return 0.0 if self.booted_at is None else max(0.0, wall_time - now - self.booted_at)

    def has_time(self, now: float, wall_time: float) -> bool:
        return now + self.slept_s(now, wall_time) < self.deadline


def marker_of(deadline_file: Path) -> Path:
    """The file that the command's keeper holds a lock on."""
    return deadline_file.with_name(deadline_file.name.replace("deadline-", "command-", 1))


def leases_folder(checkout: Checkout) -> Path:
    return leases_folder_in(checkout.folder)


def leases_folder_in(folder: Path) -> Path:
    return folder / "leases"


def write_note(path: Path, content: bytes) -> None:
    """It is not synced, since no note outlives a boot."""
    path.parent.mkdir(exist_ok=True)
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
