"""Sizes, times and counts, as people read them."""

import time


def size(count: float) -> str:
    for unit in "B", "kB", "MB", "GB", "TB":
        if count < 999.5 or unit == "TB":
            break
        count /= 1000
    return f"{count:.{1 if count < 99.95 and unit != 'B' else 0}f} {unit}"


def duration(seconds: float) -> str:
    for unit, length_s in ("d", 86400), ("h", 3600), ("min", 60):
        if seconds >= 2 * length_s:
            return f"{seconds / length_s:.0f} {unit}"
    return f"{max(0, seconds):.{1 if seconds < 9.95 else 0}f} s"


def moment(epoch_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(epoch_s))


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
