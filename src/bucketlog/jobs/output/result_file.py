"""Where a job's process leaves its result. That is in the checkout, since temporary folders get cleaned."""

import asyncio
import errno
import os
import re
import shutil
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Final

from bucketlog.checkout import Checkout
from bucketlog.config_file import read_utf8
from bucketlog.errors import InvalidInput
from bucketlog.jobs.output.creation_watch import CreationWatch
from bucketlog.local.disk import entries
from bucketlog.operating_system import SHARED_FILE_SYSTEMS, file_system_of
from bucketlog.protocol.documents import MAX_COMMIT_BYTES, parse_json, require_transaction

_SMALL_RESULT_BYTES: Final = 16 << 10  # quicker to read than to hand to a thread
_ID: Final = "id"
_FRESH: Final = "bucketlog-job-"
_SHORTAGES: Final = errno.EMFILE, errno.ENFILE, errno.ENOMEM
_RETRY_S: Final = 0.1
_ESCAPE_OR_HALF: Final = re.compile(
    r"(?P<whole>\\\\|\\ud[89ab]..\\ud[c-f]..)|\\ud[89a-f][0-9a-f]{2}|[\ud800-\udfff]", re.IGNORECASE
)
_BACKDATING_S: Final = 10  # more than a tick of any file system's dates


class ResultFile:
    """In a folder of one attempt's own, which also has a file with the job's id.

    The result is in a watched subfolder, which tells one that was deleted from one that was never written. Where no
    watch can tell, the subfolder must still have its old dates. A hidden file has those, and keeps it from being empty.
    """

    def __init__(self, checkout: Checkout, generation: int) -> None:
        self._checkout = checkout
        self.folder = _folder(checkout) / str(generation)
        self.path = self.folder / "result" / "result.json"
        self._witness = self.path.with_name(".date")
        self._watch: CreationWatch | None = None
        self.exit = self.folder / "exit"  # from its keeper. While that is there, nothing else has been removed.
        self.bystander = self.folder / "bystander"  # the id of a process that only a signal to the whole service ends
        self.unstarted = self.folder / "unstarted"  # there until a function has been loaded
        self._fresh = self.folder / "fresh"  # a link to the folder that it runs in, if that is not the workspace

    def prepare(self, id: str) -> None:
        self.remove()  # a recovery may give a generation again
        _folder(self._checkout).mkdir(exist_ok=True)
        self.folder.mkdir()
        (self.folder / _ID).write_bytes(id.encode())
        (holder := self.path.parent).mkdir()
        date = int(holder.stat().st_mtime - _BACKDATING_S) & ~1  # some file systems keep only even seconds
        self._witness.touch()
        os.utime(holder, (date, date))
        self._witness.write_text(self._dates())
        self._watch = CreationWatch.begin(holder)

    def _dates(self) -> str:
        """No program can put the ctime back. The backdated mtime shows a change within one tick of that."""
        status = self.path.parent.stat()
        return f"{status.st_mtime_ns} {status.st_ctime_ns}"

    def make_fresh_folder(self) -> Path:
        """Outside the workspace, or git and the like would find that above it."""
        self._fresh.symlink_to(folder := Path(tempfile.mkdtemp(prefix=_FRESH)))
        return folder

    def file_at(self, path: Path) -> Path:
        """One that the result names. Code in a container must not have the runner upload what only that can read."""
        home = Path(os.path.realpath(self._fresh if self._fresh.is_symlink() else self._checkout.folder.parent))
        found = Path(os.path.realpath(home / path))
        if not (found.is_relative_to(home) or found.is_relative_to(os.path.realpath(self.path.parent))):
            raise InvalidInput(f"The file {str(path)!r} must be in the job's own folder, or beside BUCKETLOG_RESULT.")
        return found

    def _remove_fresh_folder(self) -> None:
        with suppress(OSError):
            if (folder := self._fresh.readlink()).name.startswith(_FRESH) and not folder.is_symlink():
                folder.chmod(0o700)
                for parent, children, _ in os.walk(folder):  # some tools leave folders that are read-only
                    for child in (Path(parent, name) for name in children):
                        with suppress(OSError):
                            if not child.is_symlink():
                                child.chmod(0o700)
                shutil.rmtree(folder, ignore_errors=True)

    def remove(self) -> None:
        with suppress(OSError):
            self.exit.unlink()
        self._remove_fresh_folder()
        shutil.rmtree(self.folder, ignore_errors=True)

    async def read(self, stop: asyncio.Event) -> Any:
        """None if the job left none. Until `stop`, it waits out a shortage, which is no fault of the job's."""
        while True:
            try:
                return await self._checkout.env.offload(self._read) if self._is_large() else self._read()
            except OSError as error:
                if error.errno not in _SHORTAGES or stop.is_set():
                    raise InvalidInput(f"Could not read BUCKETLOG_RESULT: {error}.") from error
            await asyncio.sleep(_RETRY_S)

    def _is_large(self) -> bool:
        return self.path.exists() and self.path.stat().st_size > _SMALL_RESULT_BYTES

    def _is_unused(self) -> bool:
        if self._watch and not self._watch.saw_nothing:
            return False
        with suppress(FileNotFoundError, NotADirectoryError, ValueError):
            if self._dates() == self._witness.read_text():
                return True
            # A watch misses what other machines do to a share.
            return self._watch is not None and file_system_of(self.folder) not in SHARED_FILE_SYSTEMS
        return False

    def _read(self) -> Any:
        if self.path not in entries(self.path.parent):
            if self._is_unused():
                return None
            raise InvalidInput(
                "The folder of BUCKETLOG_RESULT was emptied or changed, so it may have had one. "
                "Keep clean-ups out of .bucketlog, and write {} to take a result back."
            )
        if not self.path.is_file():
            raise InvalidInput("BUCKETLOG_RESULT must be an ordinary file, or a link that leads to one.")
        text = read_utf8(self.path, 2 * MAX_COMMIT_BYTES, errors="surrogateescape")
        if text.strip() in ("", "null"):  # what a full disk, or a failed step of a pipe, leaves
            raise InvalidInput("BUCKETLOG_RESULT holds no document. Write {} there, or leave no file.")
        return _parsed(text)


def _parsed(text: str) -> Any:
    """Half a character becomes a question mark in `fail`, which is only a message. Anywhere else it is refused."""
    parse = partial(parse_json, what="BUCKETLOG_RESULT", may_quote=False)
    with suppress(InvalidInput, UnicodeEncodeError):
        return parse(text)
    result, other = (parse(_with_halves_as(mark, text)) for mark in "?!")
    if not isinstance(result, dict) or result | {"fail": None} != other | {"fail": None}:
        raise InvalidInput("BUCKETLOG_RESULT is not UTF-8 text, or holds half a surrogate pair. Save it as UTF-8.")
    return result


def _with_halves_as(mark: str, text: str) -> str:
    return _ESCAPE_OR_HALF.sub(lambda found: found["whole"] or mark, text)


def result_files(checkout: Checkout) -> list[tuple[str, int]]:
    """The ids and generations of the attempts that have one: those that are running, or whose runners were killed."""
    found = []
    for folder in entries(_folder(checkout)):
        with suppress(OSError, ValueError):
            if id := (folder / _ID).read_bytes().decode():
                found.append((id, int(folder.name)))
    return found


def split_result(result: Any) -> tuple[dict[str, Any], str | None]:
    """The fields of its `txn` document, and its `fail`, which says why the attempt has failed all the same."""
    if not isinstance(result, dict):
        return require_transaction({} if result is None else result), None
    if not isinstance(failure := result.get("fail"), str | None):
        raise InvalidInput('`fail` must be text that says why, such as "3 tests failed".')
    return require_transaction({name: value for name, value in result.items() if name != "fail"}), failure


def _folder(checkout: Checkout) -> Path:
    return checkout.folder / "results"
