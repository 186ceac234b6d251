"""What the calls that create, join and open a checkout make of the arguments that they share."""

import math
import os
from pathlib import Path

from bucketlog.bucket.client import BucketClient, BucketHandle
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput
from bucketlog.local.folder import FOLDER_NAME, is_aside
from bucketlog.operating_system import allow_open_files, load_thread_unwinder
from bucketlog.protocol.documents import is_number
from bucketlog.standard_streams import fill_closed_streams

DEFAULT_TIMEOUT_S = 30.0

Location = str | os.PathLike[str]


def require_positive(number: object, name: str) -> None:
    if not is_number(number) or not 0 < number < math.inf:
        raise InvalidInput(f"`{name}` must be a number above 0, not {number!r}.")


def new_client(url: str, timeout: float, env: Environment | None, bucket: BucketHandle | None) -> BucketClient:
    require_positive(timeout, "timeout")
    env = env or Environment()
    env.author()  # a bad one is refused before anything is written
    allow_open_files()
    fill_closed_streams()
    load_thread_unwinder()
    return BucketClient(bucket or S3Bucket(url, env), env, timeout)


def located(path: Location | None) -> Path:
    return Path(os.environ.get("BUCKETLOG_DIR", "") if path is None else path).resolve()


def folder_at(path: Location | None) -> Path:
    if is_aside(workspace := located(path)):
        raise InvalidInput(
            f"{workspace} is a copy that was set aside, which a new checkout there would hide",
            advice="Use another folder. To save its records, run `bucketlog export --held` in it.",
        )
    return workspace / FOLDER_NAME
