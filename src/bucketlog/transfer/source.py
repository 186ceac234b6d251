"""Reads a file or stream, gzipped or not, as chunks of whole lines in UTF-8."""

import gzip
import io
import os
import re
import stat
import threading
import zlib
from codecs import BOM_UTF8, BOM_UTF16_BE, BOM_UTF16_LE, getincrementaldecoder, lookup
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from http.client import HTTPResponse
from itertools import chain
from typing import IO, Any, Final

from msgspec import Struct

from bucketlog.errors import InvalidInput
from bucketlog.local.workers import raise_if_stopped
from bucketlog.protocol.documents import MAX_VALUE_BYTES
from bucketlog.transfer.streams import read_until_stopped

File = str | os.PathLike[str] | IO[bytes]

MAX_LINE_BYTES: Final = 8 * MAX_VALUE_BYTES  # room for the largest value with every character escaped
_BLOCK_BYTES: Final = 1 << 20
_LONE_RETURN: Final = "\r\r\n"  # a parser ends a line at this, and it cannot arise otherwise once each is so marked
_FIRST_ROWS_END: Final = re.compile(rb'(?:(?:\A|[,;\t|] ?)"(?:[^"]++|"")*+"|[^\r\n])*+(\r{0,2}\n|\r)')
_GZIP_MAGIC: Final = b"\x1f\x8b"
_PARQUET_START: Final = b"PAR1\x15"
_NAME_THE_ENCODING: Final = (
    "Name the file's encoding with --encoding, such as cp1252 for Excel's CSV or utf-16 for its Unicode text"
)


class Chunk(Struct, array_like=True):
    """Whole lines, each ending in a line feed."""

    first_line: int
    data: bytes


class BadLine(InvalidInput):
    def __init__(self, line: int, reason: object) -> None:
        super().__init__(f"Line {line}: {str(reason).rstrip('.')}. Nothing was imported.")
        self.line = line
        self.reason = str(reason)


def text_of(data: bytes, first_line: int) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError as error:
        line = first_line + data.count(b"\n", 0, error.start)
        raise BadLine(line, f"This is not UTF-8 text. {_NAME_THE_ENCODING}") from None


def unmark_returns(cell: str) -> str:
    """Gives a quoted cell its own bytes again, if its source `marks_returns`."""
    return cell.replace(_LONE_RETURN, "\r")


class Source(io.RawIOBase):
    """Counts what it reads, and can look at the start of a stream that cannot seek."""

    def __init__(
        self, stream: IO[bytes], encoding: str | None, stop: threading.Event, is_named_gzip: bool = False
    ) -> None:
        self._stream = stream
        self._has_ended = False
        self._stop = stop
        self._is_named_gzip = is_named_gzip
        self._encoding = encoding
        self._ahead = b""
        self.bytes_read = 0
        self.marks_returns = False  # known by the first chunk: see `unmark_returns`
        self.size = 0  # 0 if unknown
        with suppress(OSError, AttributeError):
            if stat.S_ISREG((status := os.fstat(stream.fileno())).st_mode):
                self.size = status.st_size - stream.tell()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        data = self._ahead[: len(buffer)] or self._read(len(buffer))
        self._ahead = self._ahead[len(data) :]
        self.bytes_read += len(data)
        buffer[: len(data)] = data
        return len(data)

    def _read(self, most_bytes: int) -> bytes:
        """A terminal gives its end only once, and then waits for more."""
        data = b"" if self._has_ended else read_until_stopped(self._stream, self._stop, most_bytes)
        self._has_ended = not data
        if not data and isinstance(self._stream, HTTPResponse) and self._stream.length:  # it raises nothing itself
            raise InvalidInput(f"The download broke off {self._stream.length:,} bytes early. Nothing was imported.")
        return data

    def chunks(self, most_lines: int, most_bytes: int) -> Iterator[Chunk]:
        """The same bytes always give the same chunks, which is how a rerun knows finished work."""
        held: list[bytes] = []
        first_line, lines, size, unfinished = 1, 0, 0, 0
        for block in self._blocks():
            raise_if_stopped(self._stop)
            while block:
                count = block.count(b"\n")
                if unfinished + (block.find(b"\n") if count else len(block)) > MAX_LINE_BYTES:
                    raise BadLine(first_line + lines, f"A line may have at most {MAX_LINE_BYTES >> 20} MiB")
                if not count or (lines + count < most_lines and size + len(block) < most_bytes):
                    held.append(block)
                    lines, size = lines + count, size + len(block)
                    unfinished = len(block) - block.rfind(b"\n") - 1 if count else unfinished + len(block)
                    break
                count = min(count, most_lines - lines)
                rest = block.split(b"\n", count)[-1]
                held.append(block[: len(block) - len(rest)])
                yield Chunk(first_line, _drain(held))
                first_line, lines, size, unfinished, block = first_line + lines + count, 0, 0, 0, rest
        if held:
            held.append(b"\n" if unfinished else b"")
            yield Chunk(first_line, _drain(held))

    def _blocks(self) -> Iterator[bytes]:
        """In UTF-8 with no byte-order mark, and with a line feed at the end of each line."""
        try:
            while len(self._ahead) < len(_GZIP_MAGIC) and (more := self._read(1)):
                self._ahead += more
            if self._is_named_gzip and not self._ahead:
                raise EOFError("the file is empty")
            buffered = io.BufferedReader(self)
            reader = gzip.GzipFile(fileobj=buffered) if self._ahead == _GZIP_MAGIC else buffered
            blocks: Iterator[bytes] = iter(partial(reader.read, _BLOCK_BYTES), b"")
            blocks = chain([_require_no_parquet(next(blocks, b""))], blocks)
            if self._encoding:
                blocks = _recoded(_without_foreign_marks(blocks, self._encoding), self._encoding)
            first = next(blocks, b"").removeprefix(BOM_UTF8)
            yield from self._with_line_feeds(chain([first], blocks))
        except (EOFError, zlib.error, gzip.BadGzipFile) as error:
            raise InvalidInput(f"The gzip data is damaged or cut short ({error}). Nothing was imported.") from error
        except OSError as error:
            raise InvalidInput(f"Could not read the input: {error.strerror or error}. Nothing was imported.") from error

    def _with_line_feeds(self, blocks: Iterator[bytes]) -> Iterator[bytes]:
        """A carriage return ends lines only in a file whose first row ends so.

        Only the parser knows which are in cells, so each is marked, and none is replaced.
        """
        for block in blocks:
            if block.endswith(b"\r"):
                block += next(blocks, b"")
            if ending := re.search(rb"(\r{0,2}\n|\r)", block):
                self.marks_returns = ((b"\r" in block and _FIRST_ROWS_END.match(block)) or ending)[1] == b"\r"
                break
            yield block
        else:
            return
        held = b""  # a carriage return that a line feed may yet follow
        for part in chain([block], blocks):
            if self.marks_returns:
                held = b"\r" * (data := held + part).endswith(b"\r")
                yield re.sub(rb"\r(?!\n)", _LONE_RETURN.encode(), data.removesuffix(held))
            else:
                yield part


def _require_no_parquet(start: bytes) -> bytes:
    if start.startswith(_PARQUET_START):
        raise InvalidInput("`import` cannot read Parquet, so nothing was imported. Export as JSON Lines or CSV.")
    return start


def _without_foreign_marks(blocks: Iterator[bytes], encoding: str) -> Iterator[bytes]:
    """An encoding such as cp1252 would read a byte-order mark as letters, and misread the text after it."""
    if lookup(encoding).name.startswith("utf"):
        yield from blocks
        return
    before, line = b"\n", 0
    for block in blocks:
        at = (text := before + block).find(b"\n" + BOM_UTF8)
        if at >= 0 or (not line and block.startswith((BOM_UTF16_LE, BOM_UTF16_BE))):
            line += text.count(b"\n", 0, max(at, 0) + 1)
            raise BadLine(line, f"This starts with a byte-order mark, so it is UTF-8 or UTF-16, and not {encoding}")
        before = text[-len(BOM_UTF8) :]
        line += text.count(b"\n") - before.count(b"\n")
        yield block


def _recoded(blocks: Iterator[bytes], encoding: str) -> Iterator[bytes]:
    decoder, line = getincrementaldecoder(encoding)(), 1
    for block in chain(blocks, [b""]):
        state = decoder.getstate()
        try:
            data = decoder.decode(block, final=not block).encode()
        except UnicodeError as error:
            if isinstance(error, UnicodeDecodeError):
                decoder.setstate(state)
                with suppress(UnicodeError):
                    line += decoder.decode(block[: max(0, len(block) - len(error.object) + error.start)]).count("\n")
            raise BadLine(line, f"This is not {encoding} text ({error}). {_NAME_THE_ENCODING}") from None
        line += data.count(b"\n")
        yield data


def _drain(pieces: list[bytes]) -> bytes:
    joined = b"".join(pieces)
    pieces.clear()
    return joined


def require_binary(stream: object, method: str) -> None:
    if isinstance(stream, io.TextIOBase) or not hasattr(stream, method):
        raise InvalidInput(f"Give a path or a binary stream, such as open(path, '{method[0]}b'), not {type(stream)}.")


@contextmanager
def opened(file: File, encoding: str | None, stop: threading.Event) -> Iterator[Source]:
    """A stream of the caller's stays open."""
    if not isinstance(file, str | os.PathLike):
        require_binary(file, "read")
        yield Source(file, encoding, stop)
        return
    try:
        stream = open(file, "rb")  # noqa: SIM115
    except OSError as error:
        raise InvalidInput(f"Could not read {os.fspath(file)}: {error.strerror}. Check the path.") from error
    with stream:
        yield Source(stream, encoding, stop, os.fsdecode(file).lower().endswith(".gz"))
