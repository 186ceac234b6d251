"""Requests and replies."""

import os
import time
from email.utils import formatdate
from functools import lru_cache
from io import FileIO
from typing import Final

from msgspec import Struct

XML_DECLARATION: Final = '<?xml version="1.0" encoding="UTF-8"?>\n'
XML_TYPE: Final = "Content-Type: application/xml\r\n"


class Request(Struct):
    method: str
    target: bytes
    headers: dict[str, str]  # names in lower case
    body: bytes
    arrived_at: float  # monotonic time of the first byte
    head_bytes: int = 0
    ordinal: int = 0  # among its connection's requests, from 1

    # Filled in by `address`.
    path: str = ""
    bucket: str = ""
    is_express: bool = False  # the bucket is a directory bucket
    key: str = ""
    query: dict[str, str] = {}
    kind: str = "GET"  # what it is counted as
    subjects: list[str] = []  # the key, the keys of a batch delete, or a listing's prefix
    versions: list[str] = []  # of a batch delete, beside each key: the version that it names, or ""

    client: str = ""
    may_write: bool = True
    now: float = 0.0  # the store's clock when the request takes effect
    session_s: float = 0.0  # how long a new session lasts
    page_share: float = 1.0  # how much of a listing's page to return

    def is_conditional_put(self) -> bool:
        return self.kind == "PUT" and ("if-match" in self.headers or "if-none-match" in self.headers)


class FileSlice(Struct):
    file: FileIO
    start: int
    length: int

    def __len__(self) -> int:
        return self.length

    def read(self) -> bytes:
        with self.file:
            return os.pread(self.file.fileno(), self.length, self.start)


class Reply(Struct):
    status: int = 200
    headers: str = ""  # whole lines
    body: bytes | FileSlice = b""
    announced_bytes: int | None = None  # Content-Length, where it is not the body's
    listed_keys: int = 0
    latency_s: float = 0.0  # that was drawn for it, with its link's round trip and no transfer

    def whole_body(self) -> bytes:
        return self.body if isinstance(self.body, bytes) else self.body.read()

    def discard(self) -> None:
        if isinstance(self.body, FileSlice):
            self.body.file.close()


def xml_reply(root: str, content: str) -> Reply:
    body = f'{XML_DECLARATION}<{root} xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{content}</{root}>'
    return Reply(200, XML_TYPE, body.encode())


@lru_cache(maxsize=4096)
def http_date(unix_s: int) -> str:
    return formatdate(unix_s, usegmt=True)


@lru_cache(maxsize=4096)
def iso_date(unix_s: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(unix_s))
