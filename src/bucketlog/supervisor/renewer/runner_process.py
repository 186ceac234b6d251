"""What the system says of the runner. One that is dead or paused must lose its leases, as if it renewed them itself."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Final

from bucketlog.supervisor.watchdog.family import read_about, read_process

_GROUPS: Final = Path("/sys/fs/cgroup")


class RunnerProcess:
    def __init__(self, pid: int, started_at: int) -> None:
        """By its id in /proc, which may be given again."""
        self.pid, self.started_at = pid, started_at

    @property
    def is_alive(self) -> bool:
        return self._state() != b"Z"

    @property
    def is_running(self) -> bool:
        return self._state() not in (b"Z", b"T", b"t") and not self._is_frozen()

    def has_closed(self, descriptor: int, ours: int) -> bool:
        """Whether that descriptor of its own is no longer the file that ours is, as after `exec`."""
        try:
            return not os.path.samestat(os.stat(f"/proc/{self.pid}/fd/{descriptor}"), os.fstat(ours))
        except OSError as error:
            return isinstance(error, FileNotFoundError)

    def _state(self) -> bytes:
        process = read_process(self.pid)
        return process.state if process and process.started_at == self.started_at else b"Z"

    def _is_frozen(self) -> bool:
        """Its state does not show that. It matters only if it has left our control group, which would freeze us too."""
        ours = Path("/proc/self/cgroup").read_bytes().splitlines() if Path("/proc/self/cgroup").exists() else []
        for line in set(read_about(self.pid, "cgroup").splitlines()).difference(ours):
            _, controllers, path = line.decode(errors="surrogateescape").split(":", 2)
            with suppress(OSError):
                if "freezer" in controllers:
                    if (_GROUPS / controllers / path.lstrip("/") / "freezer.state").read_text() != "THAWED\n":
                        return True
                elif not controllers:
                    root = _GROUPS / "unified" if (_GROUPS / "unified").exists() else _GROUPS
                    if "frozen 1" in (root / path.lstrip("/") / "cgroup.events").read_text():
                        return True
        return False
