"""Lets a group share a checkout, whatever its members' umasks and own groups are."""

import errno
import os
import stat
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final

_DEFAULT_ACL: Final = "system.posix_acl_default"  # where a folder has one, no umask applies in it
_VERSION, _OWNER, _GROUP, _OTHERS, _ALL, _NO_ID = 2, 0x01, 0x04, 0x20, 0o7, -1
_OWNER_AND_GROUP: Final = struct.pack(
    "<I" + "HHi" * 3, _VERSION, _OWNER, _ALL, _NO_ID, _GROUP, _ALL, _NO_ID, _OTHERS, 0, _NO_ID
)


def hand_group_down(folder: Path) -> None:
    """If the folder's group may write in it, then that group may write whatever is made below it from now on.

    Only its owner can arrange that.
    """
    with suppress(OSError):
        found = folder.stat()
        if not found.st_mode & stat.S_IWGRP or os.geteuid() not in (0, found.st_uid):
            return
        if found.st_mode & stat.S_ISGID and not _may_get_acl(folder):
            return
        for *_, descriptor in os.fwalk(folder, topdown=False):  # the top one last, since it says that all are done
            with suppress(OSError):  # another member's
                inner = os.fstat(descriptor)
                if inner.st_gid == found.st_gid:
                    os.chmod(descriptor, stat.S_IMODE(inner.st_mode) | stat.S_ISGID | stat.S_IRWXG)
                    if _may_get_acl(descriptor):
                        os.setxattr(descriptor, _DEFAULT_ACL, _OWNER_AND_GROUP)


def is_readable_for_group(file: Path, folder: Path) -> bool:
    """Whether all who share the folder could read a link to the file, which would keep its group and its mode."""
    if not (shared := folder.stat()).st_mode & stat.S_IWGRP:
        return True
    found = file.stat()
    return bool(found.st_mode & (stat.S_IRGRP if found.st_gid == shared.st_gid else stat.S_IROTH))


def _may_get_acl(folder: Path | int) -> bool:
    """Whether it has none, on a file system that has them. An administrator's stays as it is."""
    if not hasattr(os, "getxattr"):
        return False
    try:
        os.getxattr(folder, _DEFAULT_ACL)
    except OSError as error:
        return error.errno == errno.ENODATA
    return False
