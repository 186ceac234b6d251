"""JSON-RPC's requests and replies, each on one line of bounded length."""

import asyncio
import json
import re
from collections.abc import AsyncIterable
from contextlib import suppress
from functools import partial
from typing import Any, Final, Literal

import msgspec
from msgspec import UNSET, Raw, Struct, UnsetType

from bucketlog.api.scans import Scan
from bucketlog.cli.console import error_document
from bucketlog.cli.text import json_records, safe_json, to_json
from bucketlog.environment import Environment
from bucketlog.errors import Error, InvalidInput
from bucketlog.protocol.documents import is_number, parse_json

MOST_BYTES: Final = 16 << 20
INVALID_PARAMS: Final = -32602

_PARSED_ON_THE_LOOP: Final = 1 << 18
_ITEMS_BETWEEN_PAUSES: Final = 256
_BRACKET_OR_TEXT: Final = re.compile(rb'[\[\]{}]|"[^"]*"?')


class ParseError(InvalidInput):
    rpc_code = -32700

    def __init__(self, problem: str, line: bytes) -> None:
        super().__init__(problem)
        self.loosely_read: object = None  # for its id, without which the client would wait for ever
        with suppress(ValueError):
            self.loosely_read = json.loads(_top_level(line).decode(errors="replace"))


def _top_level(line: bytes) -> bytes:
    """With null for each inner list or object, however deep or malformed."""
    pieces, depth, start = [], 0, 0
    for token in _BRACKET_OR_TEXT.finditer(line.replace(b"\\\\", b"__").replace(b'\\"', b"__")):
        if token[0] in b"[{" and (depth := depth + 1) == 2:
            pieces.append(line[start : token.start()])
        elif token[0] in b"]}" and (depth := depth - 1) == 1:
            start = token.end()
    return b"null".join([*pieces, line[start:] if depth < 2 else b"}"])


class InvalidRequest(InvalidInput):
    rpc_code = -32600


class NoSuchMethod(InvalidInput):
    rpc_code = -32601


class Bug(Error):
    rpc_code = -32603


class Request(Struct, forbid_unknown_fields=True):  # a precondition outside `params` must not be ignored
    jsonrpc: Literal["2.0"]
    method: str
    params: Any = None
    id: Any = UNSET  # a notification has none, and gets no reply


class Noted(Struct):
    """A result, with what the command would say of it on standard error."""

    result: Any
    note: dict[str, Any]


async def read_message(reader: asyncio.StreamReader, env: Environment) -> tuple[object, int]:
    """With its size. A line that is no message gives its error. Raises `EOFError` after the last."""
    line, size = await _read_line(reader)
    while line.isspace() and size <= MOST_BYTES:
        await asyncio.sleep(0)
        line, size = await _read_line(reader)
    if size > MOST_BYTES:
        return InvalidRequest(f"A message has at most {MOST_BYTES >> 20} MiB. Split it, or use `bucketlog import`."), 0
    return _parse(line) if size < _PARSED_ON_THE_LOOP else await env.offload(partial(_parse, line)), size


def _parse(line: bytes) -> object:
    try:
        return parse_json(line, "The message")
    except InvalidInput as error:
        return ParseError(str(error), line)


async def _read_line(reader: asyncio.StreamReader) -> tuple[bytes, int]:
    """Of a line that is too long, it keeps only the end."""
    dropped = 0
    while True:
        try:
            line = await reader.readuntil(b"\n")
        except asyncio.LimitOverrunError as overrun:
            dropped += len(await reader.read(overrun.consumed))
            continue
        except asyncio.IncompleteReadError as end:
            if not ((line := end.partial) or dropped):
                raise
        return line, dropped + len(line)


def request_in(message: object) -> Request:
    if isinstance(message, Error):
        raise message
    try:
        request = msgspec.convert(message, Request)
    except msgspec.ValidationError as error:
        raise InvalidRequest(f"This is not a JSON-RPC 2.0 request: {str(error)[:200]}.") from None
    if request.id is not UNSET and request.id != id_of(message):
        raise InvalidRequest("A request's id must be text or a number.")
    return request


def id_of(message: object) -> str | float | None:
    message = message.loosely_read if isinstance(message, ParseError) else message
    id = message.get("id") if isinstance(message, dict) else None
    return id if isinstance(id, str) or is_number(id) else None


def result_reply(id: str | float | UnsetType | None, result: object) -> bytes:
    members = msgspec.structs.asdict(result) if isinstance(result, Noted) else {"result": result}
    return b"" if id is UNSET else to_json({"jsonrpc": "2.0", "id": id, **members})


def error_reply(id: str | float | UnsetType | None, error: Error) -> bytes:
    data = error_document(error)
    code = getattr(error, "rpc_code", INVALID_PARAMS if isinstance(error, InvalidInput) else error.exit_code)
    failure = {"code": code, "message": data["message"], "data": data}
    return b"" if id is UNSET else to_json({"jsonrpc": "2.0", "id": id, "error": failure})


def notification(method: str, params: dict[str, Any]) -> bytes:
    return to_json({"jsonrpc": "2.0", "method": method, "params": params})


async def bounded_list(items: AsyncIterable[object] | list[Any]) -> list[Raw]:
    """Encodes a read's results. It raises rather than give a part of them."""
    encoded, size = list[Raw](), 0

    async def add(item: object) -> None:
        nonlocal size
        encoded.append(Raw(data := to_json(item)))
        _require_room(size := size + len(data) + 1)
        if len(encoded) % _ITEMS_BETWEEN_PAUSES == 0:
            await asyncio.sleep(0)

    if isinstance(items, list):
        for item in items:
            await add(item)
    else:
        async for item in items:
            await add(item)
    return encoded


async def bounded_records(scan: Scan) -> list[Raw]:
    """As `bounded_list`, but each item has a whole batch of records, with commas between."""
    encoded, size = list[Raw](), 0
    async for batch in scan._raw_batches_aside():
        data = safe_json(json_records(scan.commit, scan.lineage, batch, b","))
        _require_room(size := size + len(data))
        encoded.append(Raw(data[:-1]))
        await asyncio.sleep(0)
    return encoded


def _require_room(size: int) -> None:
    if size > MOST_BYTES:
        raise InvalidInput(f"The answer is over {MOST_BYTES >> 20} MiB. Ask for less at a time, as with `limit`.")
