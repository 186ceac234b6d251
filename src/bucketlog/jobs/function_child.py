"""The child process of a job defined as `function = "module:name"`."""

import asyncio
import inspect
import os
import pkgutil
import sys
from pathlib import Path

from bucketlog.jobs.model import RunningJob
from bucketlog.protocol.json_text import decode_value, encode_input


def main() -> None:
    job = RunningJob(
        os.environ["BUCKETLOG_JOB_ID"],
        os.environ["BUCKETLOG_JOB_NAME"],
        decode_value(os.environb[b"BUCKETLOG_JOB_ARGS"]),
        int(os.environ["BUCKETLOG_GENERATION"]),
        int(os.environ["BUCKETLOG_JOB_ATTEMPT"]),
    )
    result_file = Path(os.environ["BUCKETLOG_RESULT"])
    sys.path.insert(0, os.getcwd())  # only now, so that the workspace's modules cannot shadow those above
    function = pkgutil.resolve_name(sys.argv[1])
    if not callable(function):
        sys.exit(f"{sys.argv[1]} is not a function")
    os.unlink(sys.argv[2])  # while this file exists, the runner knows that the job has not started
    result = function(job)
    if inspect.iscoroutine(result):
        result = asyncio.run(result)
    if result is not None:
        result_file.write_bytes(encode_input(result))


if __name__ == "__main__":
    main()
