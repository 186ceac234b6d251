"""Since Python 3.14, `Path.is_dir` and `Path.exists` answer False for a folder that may not be searched."""

import errno
import os
from pathlib import Path

import pytest

from bucketlog import DiskError
from bucketlog.local.folder import find_folder


def test_a_checkout_that_cannot_be_entered_is_not_passed_over_for_the_one_above(tmp_path, monkeypatch):
    def stat(path, real=os.stat, **options):
        if Path(path).parent == inner:
            raise PermissionError(errno.EACCES, "Permission denied")
        return real(path, **options)

    inner = tmp_path / "inner"
    for folder in tmp_path, inner:
        (folder / ".bucketlog").mkdir(parents=True)
    with monkeypatch.context() as patches, pytest.raises(DiskError, match="Permission denied"):
        patches.setattr(os, "stat", stat)
        patches.setattr(Path, "is_dir", lambda path: os.path.isdir(path))
        find_folder(inner)
