"""How blocks of Python ended, for the programs that they started, which may run for any time afterwards.

Only a record lets a program go, so no deletion can. Each is the end of its deadline file's name, and one byte.
"""

import os
from contextlib import closing, suppress
from enum import IntEnum
from pathlib import Path
from typing import Final

from bucketlog.local.disk import Descriptor

_FILE: Final = "endings"
_TAG_BYTES: Final = 11


class BlockEnding(IntEnum):
    NONE = 0  # it is open, or its lease was lost
    UNDECIDED = 1  # its code has ended, and the log has yet to say whether its lease was still held
    RAISED = 2
    RETURNED = 3

    def lets_go(self, is_certain: bool) -> bool:
        """Work that is certainly the block's own is not let go by an exception."""
        return self >= (BlockEnding.RETURNED if is_certain else BlockEnding.RAISED)


def reserve_ending(deadline_file: Path) -> int:
    """Gives the record's place. It may raise `OSError`."""
    record = _record(deadline_file, BlockEnding.NONE)
    deadline_file.parent.mkdir(exist_ok=True)
    with closing(Descriptor(deadline_file.with_name(_FILE), os.O_WRONLY | os.O_CREAT | os.O_APPEND)) as file:
        if os.write(file.number, record) < len(record):
            raise OSError("The disk is full.")
        return os.lseek(file.number, 0, os.SEEK_CUR) - len(record)


def write_ending(deadline_file: Path, place: int, ending: BlockEnding) -> None:
    with suppress(OSError), closing(Descriptor(deadline_file.with_name(_FILE), os.O_RDWR | os.O_CREAT)) as file:
        # In a file that was made anew, the place may be empty or another's.
        if os.pread(file.number, _TAG_BYTES, place).strip(b"\0") in (_tag(deadline_file), b""):
            os.pwrite(file.number, _record(deadline_file, ending), place)


def read_ending(deadline_file: Path, place: int) -> BlockEnding:
    with suppress(OSError, ValueError), closing(Descriptor(deadline_file.with_name(_FILE))) as file:
        record = os.pread(file.number, _TAG_BYTES + 1, place)
        if record[:-1] == _tag(deadline_file):
            return BlockEnding(record[-1])
    return BlockEnding.NONE


def _record(deadline_file: Path, ending: BlockEnding) -> bytes:
    return _tag(deadline_file) + bytes([ending])


def _tag(deadline_file: Path) -> bytes:
    return deadline_file.name[-_TAG_BYTES:].encode()
