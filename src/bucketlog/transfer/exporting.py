"""Writes records as JSON Lines of {"key", "value"}, as CSV or as Parquet."""

import gzip
import os
import re
import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO, Final, cast

from msgspec import json

from bucketlog.environment import Environment
from bucketlog.errors import InvalidInput
from bucketlog.local.disk import disk_errors, sync
from bucketlog.local.view import Columns
from bucketlog.local.workers import raise_if_stopped
from bucketlog.transfer.streams import write_until_stopped

_ESCAPED: Final = bytes(range(32)) + b'"\\'
_DESCRIPTOR: Final = re.compile(r"/dev/std(out|err)|/(dev|proc/[^/]+)/fd/[0-9]+")
_GZIP_LEVEL: Final = 1  # higher levels take several times as long as the export itself
_OTHER_FORMAT: Final = re.compile(
    r"\.(csv|tsv|tab|psv|parquet|parq|pq|arrow|feather|ipc|orc|avro|xlsx?|ods|xml|html?|ya?ml|toml|sql|sqlite3?|db|duckdb"
    r"|bson|msgpack|pkl|pickle|tar|tgz|zip|7z|zstd?|bz2|xz|lzma|lz4|br|snappy|gzip)(\.gz)?\Z",
    re.IGNORECASE,
)


def export_format(file: object, format: str | None) -> str:
    """Unless it is given, the name tells it, as it will tell other programs and `import`."""
    if format is not None:
        if format not in ("jsonl", "csv", "parquet"):
            raise InvalidInput(f"There is no format {format!r}. Choose jsonl, csv or parquet.")
        return format
    if not (other := isinstance(file, str | os.PathLike) and _OTHER_FORMAT.search(Path(file).name)):
        return "jsonl"
    if other[0].lower() in (".csv", ".csv.gz", ".parquet"):
        return other[1].lower()
    raise InvalidInput(
        f"An export is JSON Lines, CSV or Parquet, and not {other[0]}, so nothing was written. "
        "Give a name that ends in .jsonl, .jsonl.gz, .csv, .csv.gz or .parquet."
    )


def write_lines(batches: Iterable[Columns], stream: IO[bytes], stop: threading.Event) -> int:
    count = 0
    for keys, values, _ in batches:
        raise_if_stopped(stop)
        joined = b"".join(keys)
        if len(joined.translate(None, _ESCAPED)) < len(joined):
            keys = [json.encode(key.decode())[1:-1] for key in keys]
        pieces = [b'{"key":"', b"", b'","value":', b"", b"}\n"] * len(keys)
        pieces[1::5], pieces[3::5] = keys, values
        write_until_stopped(stream, stop, b"".join(pieces))
        count += len(keys)
    stream.flush()
    return count


def is_descriptor(path: Path) -> bool:
    """Whether it names a file that is already open, and perhaps being added to."""
    return bool(_DESCRIPTOR.fullmatch(os.path.abspath(path)))


@contextmanager
def replacing(path: Path, env: Environment, *, may_gzip: bool = True) -> Iterator[IO[bytes]]:
    """A file that appears whole or not at all, gzipped if its name ends in .gz. A device or pipe is just written to."""
    with disk_errors(path):
        is_special = is_descriptor(path) or (path.exists() and not path.is_file())
        target = path if is_special else path.resolve()
        draft = target if is_special else target.with_name(f".{env.random.randbytes(8).hex()}.partial")
        try:
            with ExitStack() as files:
                if is_replacing := not is_special and target.exists():
                    draft.touch(0o600)  # or others could open it before it has the target's mode
                stream: IO[bytes] = files.enter_context(draft.open("ab" if is_special else "wb"))
                if is_replacing:
                    os.chmod(draft, target.stat().st_mode)
                if may_gzip and path.suffix.lower() == ".gz":
                    stream = files.enter_context(_gzipped(stream))
                yield stream
            if not is_special:
                sync(draft)
                draft.replace(target)
        finally:
            if not is_special:
                draft.unlink(missing_ok=True)


@contextmanager
def _gzipped(stream: IO[bytes]) -> Iterator[IO[bytes]]:
    """After a failure it closes the stream first, so that a pipe's reader gets no trailer to call it whole by."""
    compressing = gzip.GzipFile("", "wb", _GZIP_LEVEL, stream, mtime=0)
    try:
        yield cast(IO[bytes], compressing)
    except BaseException:
        with suppress(OSError, ValueError), compressing:
            stream.close()
        raise
    compressing.close()
