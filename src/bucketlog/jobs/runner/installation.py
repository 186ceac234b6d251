"""Whether the bucketlog on disk is still the one that this process runs. `pip install` can replace it at any time."""

import pkgutil
from contextlib import suppress
from functools import cache
from importlib import import_module
from pathlib import Path
from typing import Final

from xxhash import xxh3_128

_PACKAGE: Final = Path(__file__).parents[2]
# All that a runner may import on first use. The rest is loaded before it starts, or only by other processes.
_USED_LATER: Final = (
    "files",
    "history",
    "jobs",
    "leases",
    "maintenance",
    "protocol",
    "replica",
    "snapshots",
    "supervisor",
    "writer",
)


class Installation:
    """The package's files, as they were when it was made."""

    def __init__(self, package: Path) -> None:
        self._files = sorted(package.rglob("*.py"))
        self._stamps, self._digest = self._read_stamps(), self._read_digest()

    def has_changed(self) -> bool:
        """The same code installed again is no change."""
        with suppress(OSError):
            if (stamps := self._read_stamps()) == self._stamps or self._read_digest() == self._digest:
                self._stamps = stamps
                return False
        return True

    def _read_stamps(self) -> list[tuple[int, int]]:
        return [(found.st_ino, found.st_ctime_ns) for found in map(Path.stat, self._files)]

    def _read_digest(self) -> bytes:
        return xxh3_128(b"\0".join(map(Path.read_bytes, self._files))).digest()


@cache
def load() -> Installation:
    """Import all that a runner needs, so that it never mixes two releases in one process."""
    installation = Installation(_PACKAGE)
    for package in _USED_LATER:
        for module in pkgutil.walk_packages([str(_PACKAGE / package)], f"bucketlog.{package}."):
            import_module(module.name)
    import_module("bucketlog.local.thin_view")
    return installation
