"""The child process of a job defined as `function = "module:name"`."""

import asyncio
import errno
import inspect
import os
import pkgutil
import sys
import time
import traceback
from pathlib import Path
from typing import Any, Final

from bucketlog.jobs.model import RunningJob
from bucketlog.jobs.runner.loading import Imports
from bucketlog.protocol.json_text import decode_value, encode_input

_DISK_PATIENCE_S: Final = 30.0  # for a result that is larger than the room that there is
_DISK_LOOK_S: Final = 0.25


def main() -> None:
    job = RunningJob(
        os.environ["BUCKETLOG_JOB_ID"],
        os.environ["BUCKETLOG_JOB_NAME"],
        decode_value(os.environb[b"BUCKETLOG_JOB_ARGS"]),
        int(os.environ["BUCKETLOG_GENERATION"]),
        int(os.environ["BUCKETLOG_JOB_ATTEMPT"]),
    )
    result_file = Path(os.environ["BUCKETLOG_RESULT"])
    sys.path.insert(0, os.environ["BUCKETLOG_WORKSPACE"])  # only now, so that its modules cannot shadow those above
    reference, unstarted = sys.argv[1:]
    del sys.argv[1:]  # the job would take them for its own
    function = _load(reference, Path(unstarted))
    if not callable(function):
        sys.exit(f"{reference} is not a function")
    result = function(job)
    if inspect.iscoroutine(result):
        result = asyncio.run(result)
    if isinstance(result, dict) and isinstance(failure := result.get("fail"), str):
        result = result | {"fail": failure.encode(errors="replace").decode()}  # it may hold half a character
    if result is not None:
        _leave(result_file, encode_input(result))


def _leave(result_file: Path, document: bytes) -> None:
    """It waits while the disk is quite full, since its runner then gives the job up to any that has room."""
    give_up_at = time.monotonic() + _DISK_PATIENCE_S
    while shortage := _write(result_file, document):
        if _write(result_file, b"\n"):
            give_up_at = time.monotonic() + _DISK_PATIENCE_S
        elif time.monotonic() > give_up_at and _write(result_file, document):
            raise shortage
        time.sleep(_DISK_LOOK_S)


def _write(file: Path, content: bytes) -> OSError | None:
    """Gives the error if there is no room."""
    try:
        file.write_bytes(content)
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        return error
    return None


def _load(reference: str, unstarted: Path) -> Any:
    """While that file exists, the function has not been loaded. It is empty only if loading did none of the job."""
    unstarted.unlink()
    imports = Imports(module := reference.partition(":")[0])
    try:
        with imports.noting():
            return pkgutil.resolve_name(reference)
    except SystemExit:
        sys.exit(f"The module of {reference} exited as it was imported. Put that under `if __name__ == '__main__':`.")
    except (ImportError, SyntaxError) as error:
        frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__) if frame.f_globals is not globals()]
        if all(frame.f_code.co_name == "<module>" for frame in frames if frame.f_globals.get("__name__") == module):
            (draft := unstarted.with_suffix(".draft")).write_text("code has run" * imports.may_have_worked(error))
            draft.replace(unstarted)
        raise


if __name__ == "__main__":
    main()
