"""The end of each attempt's output. It may hold secrets, so the log never does.

The runner keeps it in its own checkout, and puts it in the bucket too if the definition asks. Both go with the job.
"""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from bucketlog.bucket.checksums import with_checksum
from bucketlog.bucket.client import BucketClient
from bucketlog.checkout import Checkout
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.history.outputs import END, check_end, chunk_name, read_output
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.model import Attempt, Job
from bucketlog.jobs.output.result_file import ResultFile, result_files
from bucketlog.local.disk import disk_errors, entries, replace_file
from bucketlog.local.view import LocalView
from bucketlog.protocol.names import OUTPUTS, SHARED_OUTPUT, outputs_through
from bucketlog.protocol.records import prefix_end


class Tail(Struct, frozen=True):
    id: str
    output: str
    exception: str  # with its message, if a callable raised one
    chunks: int = 0  # that hold the whole output; with none, `output` does


async def keep_locally(checkout: Checkout, generation: int, tail: Tail) -> None:
    def write() -> None:
        _folder(checkout).mkdir(exist_ok=True)
        replace_file(_folder(checkout) / str(generation), encode_end(tail), "draft")

    await checkout.env.offload(write)


async def share(checkout: Checkout, generation: int, tail: Tail) -> None:
    await upload(checkout, prefix_of(tail.id, generation) + END, encode_end(tail))


async def upload(checkout: Checkout, key: str, body: bytes) -> None:
    """It counts only if the store is still at that place afterwards: a move takes what came before its closing."""
    place = None
    while place is not checkout.bucket:
        place = checkout.bucket
        await checkout.client.create(key, body)
        try:
            await checkout.sync()
        except Error as error:
            raise Unavailable(error.problem, advice=error.advice) from error


async def read_shared(client: BucketClient, id: str, generation: int) -> Tail:
    return _decode(await read_output(client, prefix_of(id, generation) + END))


def read_kept(checkout: Checkout, id: str, generation: int) -> Tail | None:
    tail = _read_local(_folder(checkout) / str(generation))
    return tail if tail and tail.id == id else None


def folder_of(id: str) -> str:
    return f"{OUTPUTS}{_hash(id.encode())}/"


def prefix_of(id: str, generation: int) -> str:
    return f"{folder_of(id)}{generation:015d}/"


def chunk_key(id: str, generation: int, number: int) -> str:
    return prefix_of(id, generation) + chunk_name(number)


async def with_output(checkout: Checkout, job: Job) -> Job:
    """The job, with whatever this checkout has or may fetch of its attempts' output."""
    return replace(job, attempts=[await _filled(checkout, job.id, attempt) for attempt in job.attempts])


async def delete_shared_of_pruned(checkout: Checkout, prefix: str = OUTPUTS, last_generation: float = math.inf) -> None:
    listed = [entry.key for entry in await checkout.client.whole_listing(prefix)]
    await checkout.client.delete(await of_pruned_jobs(checkout, outputs_through(listed, last_generation)))


async def of_pruned_jobs(checkout: Checkout, object_keys: Iterable[str]) -> list[str]:
    listed = list(filter(SHARED_OUTPUT.fullmatch, object_keys))
    return await read_off_the_loop(checkout, lambda view: pruned_in(view, listed), None) if listed else []


def pruned_in(view: LocalView, object_keys: Iterable[str]) -> list[str]:
    """Slow. Those that hold the output of jobs which had left the ledger by then."""
    keys_kept = (key.removeprefix(keys.JOB) for key, _, _ in view.scan(keys.JOB, prefix_end(keys.JOB)))
    ids = {_hash(id): id.decode() for id in keys_kept}
    listed = filter(None, map(SHARED_OUTPUT.fullmatch, object_keys))
    return [found[0] for found in listed if _is_pruned(view, ids.get(found[1]), int(found[2]))]


async def keep_deleting_local(checkout: Checkout) -> None:
    while True:
        with suppress(Error, OSError):
            await checkout.env.offload(lambda: _delete_local_of_pruned(checkout))
        await asyncio.sleep(checkout.env.tuning.job_prune_interval_s)


async def erase(checkout: Checkout, id: str) -> None:
    """Delete what the bucket and this checkout have of the output of a job that has left the ledger."""
    with disk_errors(_folder(checkout)):
        await checkout.env.offload(lambda: _delete_local_of_pruned(checkout))
    await delete_shared_of_pruned(checkout, folder_of(id))


def _delete_local_of_pruned(checkout: Checkout) -> None:
    view = checkout.local.view()
    for path in entries(_folder(checkout)):
        tail = _read_local(path)
        if path.name.isdecimal() and _is_pruned(view, tail.id if tail else None, int(path.name)):
            path.unlink(missing_ok=True)
    for path in entries(unsent_folder(checkout)):
        if not (_folder(checkout) / path.stem).exists():
            path.unlink(missing_ok=True)
    for id, generation in result_files(checkout):
        if _is_pruned(view, id, generation):
            ResultFile(checkout, generation).remove()


def _is_pruned(view: LocalView, id: str | None, generation: int) -> bool:
    """Whether an attempt's job is gone, even if another has its id now."""
    if generation > view.position.commit:
        return False
    entry = ledger.load(view, id) if id else None
    return entry is None or all(attempt.generation != generation for attempt in entry.show(0).attempts)


async def _filled(checkout: Checkout, id: str, attempt: Attempt) -> Attempt:
    tail = read_kept(checkout, id, attempt.generation)
    try:
        if tail is None and (attempt.is_output_shared or await _has_come_late(checkout, id, attempt)):
            tail = await read_shared(checkout.client, id, attempt.generation)
    except (Unavailable, Corrupt) as error:
        return replace(attempt, error=f"{attempt.error} Its output is unknown. {error}".lstrip())
    if tail is None or tail.id != id:
        return attempt
    exception = tail.exception if attempt.outcome == "failed" else ""
    return replace(attempt, output=tail.output, error=exception or attempt.error)


async def _has_come_late(checkout: Checkout, id: str, attempt: Attempt) -> bool:
    end = prefix_of(id, attempt.generation) + END
    return attempt.is_output_late and await checkout.client.listed(end) is not None


def _read_local(path: Path) -> Tail | None:
    try:
        return _decode(path.read_bytes())
    except (OSError, Corrupt):
        return None


def encode_end(tail: Tail) -> bytes:
    return with_checksum(msgspec.json.encode(tail))


def _decode(data: bytes) -> Tail:
    check_end(data)
    try:
        return msgspec.json.decode(data, type=Tail)
    except ValueError as error:
        raise Corrupt(f"it is not a job's output: {error}") from None


def unsent_folder(checkout: Checkout) -> Path:
    """Each of its files is named as its attempt's kept tail is, and goes with that."""
    return _folder(checkout) / "unsent"


def _folder(checkout: Checkout) -> Path:
    return checkout.folder / "output"


def _hash(id: bytes) -> str:
    return xxh3_128_hexdigest(id)
