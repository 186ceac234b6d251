"""The `.bucketlog` folder, and the note in it of which store it belongs to."""

import os
import stat
from collections.abc import Mapping
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import asdict, astuple
from xxhash import xxh3_64_hexdigest

from bucketlog.errors import DiskError, NotRestored
from bucketlog.local.disk import Descriptor, disk_errors, entries, is_folder, replace_file, sync
from bucketlog.local.group import hand_group_down
from bucketlog.operating_system import keep_from_time_machine

FOLDER_NAME = ".bucketlog"
WORKSPACE_VARIABLE = "BUCKETLOG_WORKSPACE"  # tells a job its runner's checkout
_NOTE_NAME = "store.json"
_KEPT = "kept"
_ASIDE = f"{FOLDER_NAME}.aside-"


class Membership(msgspec.Struct, frozen=True, omit_defaults=True):
    url: str
    store_id: Annotated[str, msgspec.Meta(pattern="^([0-9a-f]{2})+$")]
    is_joining: bool  # until the first restore ends, files without a position are its downloads
    keep: tuple[str, ...] | None = None  # of a checkout on demand, for a restore that finds no state to say so


class _Note(Membership, frozen=True, forbid_unknown_fields=True):
    checksum: str | None = None  # of the rest. Releases before 0.5.0 wrote none


def find_folder(start: str | os.PathLike[str], environ: Mapping[str, str] = os.environ, cwd: str = "") -> Path:
    """The nearest checkout at or above `start`. A job that has gone outside any still has its runner's."""
    path = Path(start).resolve()
    with disk_errors(path):
        if is_folder(path):
            for directory in path, *path.parents, *_runners_workspace(path, environ, cwd):
                if is_folder(directory / FOLDER_NAME):
                    return directory / FOLDER_NAME
                if is_aside(directory):
                    return directory
    raise NotRestored(
        f"There is no checkout in or above {path}", advice="Run `bucketlog join URL` or `bucketlog init URL`."
    )


def _runners_workspace(path: Path, environ: Mapping[str, str] = os.environ, cwd: str = "") -> list[Path]:
    """Only for the current folder: any other was named on purpose."""
    workspace = environ.get(WORKSPACE_VARIABLE)
    return [Path(workspace)] if workspace and path == Path(cwd).absolute() else []


def open_folder(
    start: str | os.PathLike[str], environ: Mapping[str, str] = os.environ, cwd: str = ""
) -> tuple[Path, Membership]:
    """The nearest checkout, and its store."""
    folder = find_folder(start, environ, cwd)
    if (membership := read_membership(folder)) is None:
        raise NotRestored(
            f"A join or init in {folder.parent} has never finished, or its {_NOTE_NAME} is damaged. "
            f"Run `bucketlog join URL` there, or remove {folder} if it was a mistake."
        )
    require_owner(folder)
    keep_private(folder)
    hand_group_down(folder)
    return folder, membership


def shadow_outer_checkout(folder: Path) -> None:
    """Once someone has meant a folder for one store, commands there must not fall through to another."""
    path = folder.parent
    if any(is_folder(directory / FOLDER_NAME) for directory in (*path.parents, *_runners_workspace(path))):
        make_folder(folder)


def require_owner(folder: Path) -> None:
    """Even a read makes files, and with another user's in it, the folder's owner may no longer be able to use it."""
    with suppress(OSError):  # whoever can make no file does no harm
        if (own := folder.stat()).st_uid not in (0, os.geteuid()):
            hand_group_down(folder)
            probe = Descriptor(path := folder / f".probe-{os.getpid()}", os.O_WRONLY | os.O_CREAT)
            made = os.fstat(probe.number)  # some file systems give every file one owner
            path.unlink(missing_ok=True)
            if made.st_uid != own.st_uid and not (made.st_gid == own.st_gid and made.st_mode & stat.S_IWGRP):
                other = "have them run `bucketlog status` there" if os.geteuid() else "give root the whole folder"
                raise DiskError(
                    f"{folder} belongs to user {own.st_uid}, who could not use the files that you would make there",
                    advice=f"Run this as that user, with `sudo -u '#{own.st_uid}'`, or {other}. A shared "
                    "checkout's folders need the setgid bit, and on a file system without ACLs, a umask of 002.",
                )


def keep_private(folder: Path) -> None:
    """Shut out other users, from its set-aside copies too. A group that was given the folder on purpose stays."""
    with suppress(OSError):  # only the owner can
        if folder.stat().st_mode & stat.S_IRWXO:
            for path in *asides_of(folder), folder:
                found = path.stat()
                is_shared = found.st_mode & (stat.S_ISGID | stat.S_IWGRP) or found.st_gid != os.getegid()
                path.chmod(stat.S_IMODE(found.st_mode) & ~(stat.S_IRWXO if is_shared else stat.S_IRWXO | stat.S_IRWXG))
        keep_from_git(folder)
    keep_from_time_machine(folder)


def is_aside(path: Path) -> bool:
    return path.name.startswith(_ASIDE)


def asides_of(folder: Path) -> set[Path]:
    return set(folder.parent.glob(f"{_ASIDE}*"))


def set_folder_aside(folder: Path) -> Path:
    import shutil

    aside = next(path for n in count(1) if not (path := folder.with_name(f"{_ASIDE}{n}")).exists())
    with disk_errors(folder):
        # overlayfs cannot rename a folder of an image
        shutil.move(folder, aside, lambda *paths: sync(Path(shutil.copy2(*paths))))
    make_folder(folder)
    return aside


def kept_copies(folder: Path) -> list[Path]:
    """Copies that were replaced with no proof that the log has all their writes. Each can be read as a checkout."""
    return list(filter(Path.is_dir, entries(folder / _KEPT)))


def keep_checkout(folder: Path, copy: Path, name: str) -> Path:
    """Move `copy` among the kept copies, unless a retry or another process has put one there under this name."""
    if membership := read_membership(folder):
        write_membership(copy / FOLDER_NAME, membership, "new")
    path = folder / _KEPT / name
    with disk_errors(path):
        path.parent.mkdir(exist_ok=True)
        try:
            copy.rename(path)
        except OSError:
            if not path.is_dir():
                raise
        for each in path, path.parent, folder:
            sync(each)
    return path


def make_folder(folder: Path) -> None:
    """For its owner alone, unless a setgid folder and the umask give it to a group. Nothing else may create it."""
    with disk_errors(folder):
        if not folder.is_dir():
            folder.parent.mkdir(parents=True, exist_ok=True)
            folder.mkdir(0o770 if folder.parent.stat().st_mode & stat.S_ISGID else 0o700, exist_ok=True)
            if (mode := folder.stat().st_mode) & stat.S_IRWXG and not mode & stat.S_IWGRP:
                with suppress(OSError):  # some file systems have no modes
                    folder.chmod(0o700)
        hand_group_down(folder)
        keep_from_git(folder)
    keep_from_time_machine(folder)


def keep_from_git(folder: Path) -> None:
    """A full disk may have left the file empty."""
    if not (ignore := folder / ".gitignore").exists() or not ignore.stat().st_size:
        ignore.write_text("*\n")


def read_membership(folder: Path) -> Membership | None:
    try:
        *fields, checksum = astuple(msgspec.json.decode((folder / _NOTE_NAME).read_bytes(), type=_Note))
        return Membership(*fields) if checksum in (None, _checksum(Membership(*fields))) else None
    except (FileNotFoundError, ValueError):
        return None
    except OSError as error:
        raise DiskError(f"Cannot read {folder}: {error}.") from error


def write_membership(folder: Path, membership: Membership, token: str) -> None:
    make_folder(folder)
    note = _Note(**asdict(membership), checksum=_checksum(membership))
    try:
        replace_file(folder / _NOTE_NAME, msgspec.json.encode(note), token, durable=True)
    except OSError as error:
        raise DiskError(f"Cannot write to {folder}: {error}. Fix that, then run `bucketlog join` again.") from error


def _checksum(membership: Membership) -> str:
    return xxh3_64_hexdigest(msgspec.json.encode(membership))
