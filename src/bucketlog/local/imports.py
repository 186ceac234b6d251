"""The folder in which imports keep their work, which holds copies of the store's records."""

from contextlib import suppress
from pathlib import Path
from typing import Final

from bucketlog.environment import Environment
from bucketlog.local.disk import disk_errors, entries, remove_tree, try_lock

IMPORTS: Final = "imports"
KEPT_FOR_A_RERUN_S: Final = 24 * 3600


def sweep_workspaces(folder: Path, env: Environment, older_than_s: float = KEPT_FOR_A_RERUN_S) -> None:
    """Delete what interrupted imports have left."""
    with disk_errors(folder):
        paths = entries(folder / IMPORTS)
    for path in paths:
        with suppress(OSError):
            is_old = not older_than_s or env.wall_time() - path.stat().st_mtime >= older_than_s
            if is_old and (lock := try_lock(path)):
                remove_tree(path)
                lock.close()
