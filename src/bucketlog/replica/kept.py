"""Copies that were replaced with no proof that the log has all their writes. Each can be read as a checkout."""

from pathlib import Path
from typing import Final

from bucketlog.local.copy import LocalCopy
from bucketlog.local.disk import disk_errors, entries, sync
from bucketlog.local.folder import FOLDER_NAME, read_membership, write_membership

_KEPT: Final = "kept"


def kept_copies(folder: Path) -> list[Path]:
    return entries(folder / _KEPT)


def keep_copy(local: LocalCopy) -> Path:
    """Slow. It is named by its position, so that a retry, or another process, makes no second one."""
    draft = local.files.new_table_set()  # which is swept after a crash
    position = local.duplicate(draft.path / "copy" / FOLDER_NAME)
    if membership := read_membership(local.folder):
        write_membership(draft.path / "copy" / FOLDER_NAME, membership, "new")
    path = local.folder / _KEPT / f"{position.commit}-{position.chain[:4].hex()}"
    with disk_errors(path):
        path.parent.mkdir(exist_ok=True)
        try:
            (draft.path / "copy").rename(path)
        except OSError:
            if not path.is_dir():
                raise
        for folder in path, path.parent, local.folder:
            sync(folder)
    return path
