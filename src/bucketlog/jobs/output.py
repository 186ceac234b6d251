"""The end of each attempt's output. It may hold secrets, so the log never does.

The runner keeps it in its own checkout, and puts it in the bucket too if the definition asks. Both go with the job.
"""

import asyncio
import os
import re
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from bucketlog.checkout import Checkout, LocalView
from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.jobs import keys
from bucketlog.jobs.listing import read_whole_ledger
from bucketlog.jobs.model import Attempt, Job
from bucketlog.local.disk import entries, replace_file
from bucketlog.protocol.names import OUTPUTS
from bucketlog.protocol.records import prefix_end

CHUNK_BYTES: Final = 1 << 20
# Another store may have this prefix.
_SHARED_KEY: Final = re.compile(OUTPUTS + "([0-9a-f]{32})/([0-9]{15})/(end|[0-9]{6})")


class Tail(Struct, frozen=True):
    id: str
    output: str
    exception: str  # with its message, if a callable raised one
    chunks: int = 0  # that hold the whole output; with none, `output` does


async def keep_locally(checkout: Checkout, generation: int, tail: Tail) -> None:
    def write() -> None:
        _folder(checkout).mkdir(mode=0o700, exist_ok=True)
        replace_file(_folder(checkout) / str(generation), msgspec.json.encode(tail), "draft")

    await checkout.env.offload(write)


async def share(checkout: Checkout, generation: int, tail: Tail) -> None:
    await checkout.client.create(prefix_of(tail.id, generation) + "end", msgspec.json.encode(tail))


async def read_shared(checkout: Checkout, id: str, generation: int) -> Tail:
    return await checkout.client.read(prefix_of(id, generation) + "end", _decode)


def read_kept(checkout: Checkout, id: str, generation: int) -> Tail | None:
    tail = _read_local(_folder(checkout) / str(generation))
    return tail if tail and tail.id == id else None


def prefix_of(id: str, generation: int) -> str:
    return f"{OUTPUTS}{_hash(id.encode())}/{generation:015d}/"


def chunk_key(id: str, generation: int, number: int) -> str:
    return f"{prefix_of(id, generation)}{number:06d}"


def wrap_chunk(data: bytes) -> bytes:
    return zstandard.ZstdCompressor(level=1, write_checksum=True).compress(data)


def unwrap_chunk(chunk: bytes) -> bytes:
    try:
        if not 0 <= zstandard.frame_content_size(chunk) <= CHUNK_BYTES:
            raise Corrupt("it is too large for a chunk of a job's output")
        return zstandard.decompress(chunk)
    except zstandard.ZstdError as error:
        raise Corrupt(f"it is not a chunk of a job's output: {error}") from None


async def with_output(checkout: Checkout, job: Job) -> Job:
    """The job, with whatever this checkout has or may fetch of its attempts' output."""
    return replace(job, attempts=[await _filled(checkout, job.id, attempt) for attempt in job.attempts])


async def delete_shared_of_pruned(checkout: Checkout) -> None:
    listed = [found for entry in await checkout.client.listing(OUTPUTS) if (found := _SHARED_KEY.fullmatch(entry.key))]

    def pruned(view: LocalView) -> list[str]:
        kept = {_hash(key.removeprefix(keys.JOB)) for key, _, _ in view.scan(keys.JOB, prefix_end(keys.JOB))}
        return [found[0] for found in listed if found[1] not in kept and int(found[2]) <= view.position.commit]

    if listed:
        await checkout.client.delete(await read_whole_ledger(checkout, pruned, None))


async def keep_deleting_local(checkout: Checkout) -> None:
    def delete_pruned(view: LocalView) -> None:
        for path in entries(_folder(checkout)):
            is_known = path.name.isdecimal() and int(path.name) <= view.position.commit
            if is_known and not ((tail := _read_local(path)) and view.get(keys.job_key(tail.id))):
                os.unlink(path)

    while True:
        with suppress(Error, OSError):
            await checkout.env.offload(lambda: delete_pruned(checkout.view()))
        await asyncio.sleep(checkout.env.tuning.job_prune_interval_s)


async def _filled(checkout: Checkout, id: str, attempt: Attempt) -> Attempt:
    tail = read_kept(checkout, id, attempt.generation)
    if tail is None and attempt.is_output_shared:
        try:
            tail = await read_shared(checkout, id, attempt.generation)
        except (Unavailable, Corrupt) as error:
            return replace(attempt, error=f"{attempt.error} Its output is unknown. {error}".lstrip())
    if tail is None or tail.id != id:
        return attempt
    exception = tail.exception if attempt.outcome == "failed" else ""
    return replace(attempt, output=tail.output, error=exception or attempt.error)


def _read_local(path: Path) -> Tail | None:
    try:
        return _decode(path.read_bytes())
    except (OSError, Corrupt):
        return None


def _decode(data: bytes) -> Tail:
    try:
        return msgspec.json.decode(data, type=Tail)
    except ValueError as error:
        raise Corrupt(f"it is not a job's output: {error}") from None


def _folder(checkout: Checkout) -> Path:
    return checkout.folder / "output"


def _hash(id: bytes) -> str:
    return xxh3_128_hexdigest(id)
