"""Reads a file's bytes, each piece by its checksum and the whole by its record."""

import asyncio
import hashlib
import io
import os
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import ExitStack
from functools import partial
from itertools import islice
from pathlib import Path
from typing import IO, Final

from bucketlog.bucket.client import BucketClient, Missing
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, InvalidInput, Unavailable
from bucketlog.protocol import files
from bucketlog.protocol.files import File
from bucketlog.snapshots.folding import in_thread
from bucketlog.tasks import Progress, start_lazily, stop, to_the_end, unreported
from bucketlog.transfer.exporting import replacing
from bucketlog.transfer.streams import write_until_stopped

_Read = Callable[[str], Coroutine[None, None, memoryview]]  # gives the piece with that key

_PIECES_AT_ONCE: Final = 8


def require_target(to: object) -> None:
    if not (isinstance(to, str | os.PathLike) or hasattr(to, "write")) or isinstance(to, io.TextIOBase) or to == "":
        raise InvalidInput(f"A file must go to a path or a binary stream, not {to!r:.80}.")


async def download(
    checkout: Checkout, key: str, value: bytes, to: str | os.PathLike[str] | IO[bytes], progress: Progress | None
) -> None:
    if not (file := files.file_in(value)):
        raise InvalidInput(f"The record {key!r} is not a file. Read it with `get`.")
    read = partial(_read_following, checkout)
    if isinstance(to, str | os.PathLike):
        return await save_as(checkout, read, key, file, Path(to), progress or unreported)
    await _write(checkout, read, key, file, to, progress or unreported)
    await checkout.env.offload(to.flush)


async def save_as(checkout: Checkout, read: _Read, key: str, file: File, path: Path, progress: Progress) -> None:
    with ExitStack() as draft:
        stream = draft.enter_context(replacing(path, checkout.env, may_gzip=False))
        await _write(checkout, read, key, file, stream, progress)
        await to_the_end(checkout.env.offload(draft.close))  # which waits for the disk


async def _write(checkout: Checkout, read: _Read, key: str, file: File, stream: IO[bytes], progress: Progress) -> None:
    """If it raises, the stream has only a start of the file."""
    keys, ahead = iter(files.piece_keys(file.id)), deque[asyncio.Task[memoryview]]()
    hash, size = hashlib.sha256(), 0

    def write(data: memoryview, is_stopped: threading.Event) -> None:
        hash.update(data)
        write_until_stopped(stream, is_stopped, bytes(data))

    try:
        while True:
            ahead += (start_lazily(read(it)) for it in islice(keys, _PIECES_AT_ONCE - len(ahead)))
            if not ahead:
                break
            data = await ahead[0]
            ahead.popleft()
            await in_thread(checkout, partial(write, data))
            progress(size := size + len(data), file.size)
    except Missing as error:
        advice = "Unless it has just been replaced or deleted, run `bucketlog verify --bucket`."
        raise Unavailable(f"Part of the file {key!r} was not found. {error.problem}", advice=advice) from error
    finally:
        await stop(*ahead)
    if (size, hash.hexdigest()) != (file.size, file.sha256):
        raise Corrupt(f"The bytes of the file {key!r} do not have its record's size and hash.")


async def _read_following(checkout: Checkout, key: str) -> memoryview:
    """The store may have moved since this process last read `head`."""
    while True:
        place = checkout.client.bucket
        try:
            return await read_piece(checkout.client, key)
        except Missing:
            await checkout.head()
            if checkout.client.bucket is place:
                raise


async def read_piece(client: BucketClient, key: str) -> memoryview:
    async with client.part_downloads.turn() as leave:
        return await client.read(key, partial(files.unwrap_piece, key), leave)
