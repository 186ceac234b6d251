"""Runs a command as a user would, and measures what it and its child processes take of the machine."""

import contextlib
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO

from msgspec import Struct

from bucketlog_lab.fleet import FleetError
from bucketlog_lab.machine import is_busy, isolated

SAMPLE_S = 0.05


class Footprint(Struct):
    seconds: float = 0.0
    cpu_s: float = 0.0
    peak_mb: float = 0.0  # resident in all its processes at once, with shared pages counted in each
    open_files: int = 0  # the most in any one process, sockets included
    output: bytes = b""

    def __str__(self) -> str:
        return f"{self.seconds:.2f} s, {self.cpu_s:.1f} s of CPU, {self.peak_mb:,.0f} MB, {self.open_files} open files"


def run_measured(
    command: Sequence[object],
    environ: dict[str, str],
    *,
    feed: Callable[[IO[bytes]], None] | None = None,
    output: IO[bytes] | None = None,
) -> Footprint:
    """`feed` writes its standard input. It must succeed."""
    footprint, ended, arguments = Footprint(), threading.Event(), list(map(str, command))
    with tempfile.TemporaryFile() as printed, tempfile.TemporaryFile() as complaints:
        began = time.monotonic()
        stdin = subprocess.PIPE if feed else subprocess.DEVNULL
        process = subprocess.Popen(
            arguments, stdin=stdin, stdout=output or printed, stderr=complaints, env=isolated(environ)
        )
        threading.Thread(target=_sample, args=(process.pid, footprint, ended), daemon=True).start()
        try:
            if feed and process.stdin:
                with contextlib.suppress(BrokenPipeError), process.stdin:
                    feed(process.stdin)
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
        finally:
            ended.set()
            process.kill()
        footprint.seconds, footprint.cpu_s = time.monotonic() - began, usage.ru_utime + usage.ru_stime
        printed.seek(0)
        complaints.seek(0)
        if process.returncode:
            raise FleetError(f"`{' '.join(arguments)}` exited with {process.returncode}: {complaints.read().decode()}")
        footprint.output = printed.read()
    return footprint


def kilobytes(path: str, *fields: str) -> int:
    """The sum of these lines of a file under /proc."""
    lines = (line.partition(":") for line in Path(path).read_text().splitlines())
    return sum(int(rest.split()[0]) for name, _, rest in lines if name in fields)


def resident_mb() -> float:
    """Of this process."""
    return kilobytes("/proc/self/status", "VmRSS") * 1.024e-3


def disk_bytes(*folders: Path) -> int:
    """A file with several links counts once, and one that goes meanwhile may not count."""
    blocks = {}
    for parent, subfolders, files in (entry for folder in folders for entry in os.walk(folder)):
        for name in subfolders + files:
            with contextlib.suppress(FileNotFoundError):
                status = Path(parent, name).stat()
                blocks[status.st_ino] = status.st_blocks
    return 512 * sum(blocks.values())


def family_of(pid: int) -> list[int]:
    """It and its descendants."""
    family = [pid]
    for member in family:
        with contextlib.suppress(OSError):
            for children in Path(f"/proc/{member}/task").glob("*/children"):
                family += map(int, children.read_text().split())
    return family


def has_other_work() -> bool:
    """Whether another thread of this process, or a descendant, is running or is waiting for a core or the disk."""
    threads: list[int] = []
    for pid in family_of(os.getpid()):
        with contextlib.suppress(OSError):
            threads += map(int, os.listdir(f"/proc/{pid}/task"))
    return any(is_busy(thread) for thread in threads if thread != threading.get_native_id())


def _sample(pid: int, footprint: Footprint, ended: threading.Event) -> None:
    while not ended.wait(SAMPLE_S):
        resident = 0
        for member in family_of(pid):
            with contextlib.suppress(OSError):
                # The kernel's own high-water mark catches a peak between two samples.
                footprint.peak_mb = max(footprint.peak_mb, kilobytes(f"/proc/{member}/status", "VmHWM") * 1.024e-3)
                resident += kilobytes(f"/proc/{member}/status", "VmRSS")
                footprint.open_files = max(footprint.open_files, len(os.listdir(f"/proc/{member}/fd")))
        footprint.peak_mb = max(footprint.peak_mb, resident * 1.024e-3)
