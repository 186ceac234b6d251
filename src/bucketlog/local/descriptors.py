"""The error of a process that can open no more files."""

import errno
import sys
from itertools import takewhile
from traceback import walk_tb

from bucketlog.errors import DiskError


class NoDescriptor(DiskError):
    """It may strike a call at any step, as an interruption does."""


def raise_if_shortage(error: OSError) -> None:
    if error.errno not in (errno.EMFILE, errno.ENFILE) or _is_from_callers_code(error):
        return
    advice = "Close some, or raise `ulimit -n`."
    raise NoDescriptor(f"No file can be opened: {error.strerror}", advice=advice) from error


def _is_from_callers_code(error: OSError) -> bool:
    packages = (str(frame.f_globals.get("__name__")).partition(".")[0] for frame, _ in walk_tb(error.__traceback__))
    callers = takewhile(lambda package: "importlib" not in package, packages)
    return any(package != "bucketlog" and package not in sys.stdlib_module_names for package in callers)
