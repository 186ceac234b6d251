"""Stores the bytes of a commit's files, before the commit."""

import asyncio
import hashlib
import io
import mmap
import os
import stat
import threading
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import IO, Final, NamedTuple, TypeVar

from msgspec.structs import replace

from bucketlog.bucket.client import UploadTooLarge
from bucketlog.checkout import Checkout
from bucketlog.errors import Conflict, InvalidInput, Unavailable
from bucketlog.local.disk import raise_if_interruption
from bucketlog.protocol import files
from bucketlog.protocol.documents import encode_key
from bucketlog.protocol.files import File
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Writes, show_key
from bucketlog.snapshots.folding import in_thread
from bucketlog.tasks import Progress, run_all, run_each, unreported
from bucketlog.transfer.streams import read_until_stopped

T = TypeVar("T")
Source = str | os.PathLike[str] | IO[bytes]

_PIECES_AT_ONCE: Final = 8
_FILES_AT_ONCE: Final = 8
_READ_BYTES: Final = 1 << 20
_TRIES: Final = 3


class Uploads:
    """The files of one commit, however often that is planned. Only collection deletes those of one that fails."""

    def __init__(self, checkout: Checkout, sources: Mapping[str, Source], progress: Progress | None = None) -> None:
        self._checkout = checkout
        self._sources = {encode_key(key): source for key, source in sources.items()}
        self._stamps = {key: _stamp_of(source) for key, source in self._sources.items()}
        streams = [id(source) for key, source in self._sources.items() if not self._stamps[key]]
        if len(set(streams)) < len(streams):
            raise InvalidInput("Two files cannot come from one stream, so nothing was written.")
        self._total_bytes = sum(stamp.size for stamp in self._stamps.values() if stamp)
        self._done_bytes = 0
        self._progress = progress or unreported
        self._stored: dict[bytes, File] = {}
        self._begun: set[bytes] = set()
        self._may_be_stale = False
        self._room = asyncio.Semaphore(_PIECES_AT_ONCE)  # which bounds the memory

    async def store(self) -> None:
        """Uploads those that a commit could not name now."""
        checkout = self._checkout
        if len(self._stored) == len(self._sources) and not self._may_be_stale:
            return
        head = await checkout.head()  # and not the local copy, which another process may have taken past a move
        await checkout.require_home()
        self._stored = {key: file for key, file in self._stored.items() if head.index.may_name([file.id])}
        lacking = [key for key in self._sources if key not in self._stored]
        try:
            await run_each(lacking, partial(self._store, head.position.round), _FILES_AT_ONCE)
        except UploadTooLarge as error:  # a caller that waits out `Unavailable` would wait for ever
            raise InvalidInput(f"Nothing was written. {error.problem}", advice=error.advice) from error
        self._may_be_stale = False

    def named_in(self, request: Request) -> Request:
        """Once they are stored. `build_request` must have been given their keys."""
        self._may_be_stale, stored, writes = True, self._stored, request.writes
        pairs = zip(writes.keys, writes.values, strict=True)
        values = [stored[key].record() if key in stored else value for key, value in pairs]
        return replace(request, writes=Writes(writes.keys, values), files=[file.id for file in stored.values()])

    async def save(self, commit: Callable[[Request], Awaitable[T]], request: Request) -> T:
        for _ in range(_TRIES):
            await self.store()
            try:
                return await commit(self.named_in(request))
            except Conflict as conflict:
                if conflict.is_at_users_key or conflict.key != show_key(files.OUT_OF_REACH):
                    raise
        raise Unavailable(files.OVERTAKEN_UPLOAD)

    async def _store(self, round: int, key: bytes) -> None:
        checkout, source = self._checkout, self._sources[key]
        if key in self._begun and not isinstance(source, str | os.PathLike):
            raise Unavailable(files.OVERTAKEN_UPLOAD)
        self._begun.add(key)
        stem = f"{round:015d}-{checkout.env.random.randbytes(8).hex()}"

        async def send_pieces() -> None:
            while await send_piece():
                pass

        async def send_piece() -> bool:
            async with self._room:
                if not (piece := await cutter.next_piece(checkout)):
                    return False
                await checkout.client.create(*piece)
            self._done_bytes += len(piece[1])
            self._progress(self._done_bytes, self._total_bytes)
            return True

        with _opened(source, self._stamps[key]) as stream:
            cutter = _Cutter(stream, stem, checkout.env.tuning.file_piece_bytes, _name_of(source))
            await run_all(send_pieces() for _ in range(_PIECES_AT_ONCE))
        if not (file := cutter.file()).size and not self._stamps[key] and _may_have_failed(stream):
            raise InvalidInput("The stream gave no bytes, so nothing was written. For an empty file, give a path.")
        self._stored[key] = file


class _Cutter:
    """An empty file has one piece too, so that none is read from no object."""

    def __init__(self, stream: IO[bytes], stem: str, piece_bytes: int, name: str) -> None:
        self._stream, self._stem, self._name = stream, stem, name
        self._buffer = mmap.mmap(-1, piece_bytes)  # of which a small file touches little
        self._cutting, self._hashing = asyncio.Lock(), asyncio.Lock()  # pieces pass both in order
        self._hash, self._size, self._count = hashlib.sha256(), 0, 0
        self._has_ended = False

    async def next_piece(self, checkout: Checkout) -> tuple[str, bytes] | None:
        """Its key and its object. No thread allocates that, since each would keep the memory for itself."""
        async with self._cutting:
            size = 0 if self._has_ended else await in_thread(checkout, self._fill)
            if self._count and not size:
                return None
            key = files.piece_key(self._stem, self._count)
            stored = files.wrap_piece(key, memoryview(self._buffer)[:size])
            self._size, self._count = self._size + size, self._count + 1
        async with self._hashing:
            await checkout.env.offload(partial(self._hash.update, memoryview(stored)[:size]))
        return key, stored

    def _fill(self, stop: threading.Event) -> int:
        (buffer := self._buffer).seek(0)
        with _reading(self._name):
            while (room := len(buffer) - buffer.tell()) and not self._has_ended:
                buffer.write(chunk := read_until_stopped(self._stream, stop, min(room, _READ_BYTES)))
                self._has_ended = not chunk
        return buffer.tell()

    def file(self) -> File:
        return File(f"{self._stem}-{self._count}", self._size, self._hash.hexdigest())


def _name_of(source: Source) -> str:
    return repr(os.fspath(source)) if isinstance(source, str | os.PathLike) else "the stream"


@contextmanager
def _reading(name: str) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError) as error:
        if isinstance(error, OSError):
            raise_if_interruption(error)
        reason = getattr(error, "strerror", None) or error
        raise InvalidInput(f"Could not read {name} ({reason}), so nothing was written.") from error


class _Stamp(NamedTuple):
    """Of a path's file as the call began. An upload that starts again must not save what has replaced it."""

    size: int
    modified_ns: int

    @classmethod
    def of(cls, status: os.stat_result) -> "_Stamp":
        return cls(status.st_size, status.st_mtime_ns)


def _stamp_of(source: Source) -> _Stamp | None:
    """None for a stream. Raises for what is no file."""
    if not isinstance(source, str | os.PathLike):
        if not hasattr(source, "read") or isinstance(source, io.TextIOBase):
            raise InvalidInput(f"A file must be a path or a binary stream, not {type(source).__name__}.")
        return None
    with _reading(_name_of(source)):
        status = os.stat(source)
    if not stat.S_ISREG(status.st_mode):  # a pipe could not be read again, and might never open
        raise InvalidInput(f"{_name_of(source)} is not an ordinary file, so nothing was written. Pack a folder first.")
    return _Stamp.of(status)


def _may_have_failed(empty: IO[bytes]) -> bool:
    """More often than a wish, it is a failed command before a pipe, or a stream that was not rewound."""
    with suppress(AttributeError, OSError, ValueError):
        if not stat.S_ISREG(os.fstat(empty.fileno()).st_mode):
            return True
    with suppress(AttributeError, OSError, ValueError):
        return empty.tell() > 0
    return False


@contextmanager
def _opened(source: Source, stamp: _Stamp | None) -> Iterator[IO[bytes]]:
    """Raises at the end unless a path's file still has that stamp."""
    if not isinstance(source, str | os.PathLike):
        yield source
        return
    with ExitStack() as stack:
        with _reading(_name_of(source)):
            stream = stack.enter_context(open(source, "rb", buffering=0))
        yield stream
        if _Stamp.of(os.fstat(stream.fileno())) != stamp:
            raise InvalidInput(f"{_name_of(source)} changed while it was stored, so nothing was written.")
