"""What the lab's tools ask of the machine that they run on. Linux only."""

import os
import resource
from contextlib import suppress
from pathlib import Path

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def allow_many_files() -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


def isolated(environ: dict[str, str]) -> dict[str, str]:
    """This process's variables, with no AWS or bucketlog setting but those given."""
    return {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "BUCKETLOG_"))} | environ


def is_paused(pid: int) -> bool:
    return _stat_fields(pid)[:1] == ["T"]


def is_busy(thread: int) -> bool:
    return _stat_fields(thread)[:1] in (["R"], ["D"])


def process_cpu_s(pid: int) -> float:
    """User and system time; 0 once it has gone."""
    return sum(map(int, _stat_fields(pid)[11:13])) / TICKS_A_SECOND


def queued_s() -> float:
    """How long this process's main thread has waited for a core."""
    with suppress(OSError):
        return int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9
    return 0.0


def _stat_fields(pid: int) -> list[str]:
    """Those after the program's name, which may hold spaces."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []
