"""How the caller says that a file is to be read."""

import io
from collections.abc import Mapping
from pathlib import PurePath
from typing import Final

from msgspec import Struct

from bucketlog.errors import InvalidInput
from bucketlog.protocol.documents import encode_text
from bucketlog.transfer.cell_types import TYPES

_FORMAT_BY_SUFFIX: Final = {".csv": "csv", ".tsv": "tsv", ".jsonl": "jsonl", ".ndjson": "jsonl"}


class Options(Struct, frozen=True):
    """Checked when it is made."""

    format: str | None  # None if only the first line can tell
    key: str | None
    types: Mapping[str, str]
    prefix: str
    encoding: str | None
    quoting: str | None
    duplicates: str

    def __post_init__(self) -> None:
        _require_choice("format", self.format, None, "jsonl", "csv", "tsv")
        _require_choice("quoting", self.quoting, None, "double", "none")
        _require_choice("way with duplicates", self.duplicates, "refuse", "last")
        encode_text(self.prefix, "prefix")
        if not isinstance(self.types, Mapping):
            raise InvalidInput('`types` must be a dict such as {"age": "int"}.')
        for column, type in self.types.items():
            if type not in ("text", *TYPES):
                raise InvalidInput(f"Column {column!r} cannot have the type {type!r}. Choose text, {', '.join(TYPES)}.")
        is_table = self.format in ("csv", "tsv")
        if (is_table or self.key is not None) and not (self.key and isinstance(self.key, str)):
            raise InvalidInput("Name the column or field that holds the keys: give --key COLUMN, or key=.")
        if self.format == "jsonl":
            self.require_no_columns()
        try:
            io.TextIOWrapper(io.BytesIO(), "utf-8" if self.encoding is None else self.encoding)
        except (LookupError, TypeError, ValueError):
            raise InvalidInput(f"There is no encoding {self.encoding!r}. Give one such as cp1252 or utf-16.") from None

    def require_no_columns(self) -> None:
        if self.types or self.quoting:
            raise InvalidInput("Types and quoting are for CSV and TSV. JSON Lines are stored as they are written.")


def format_of(file: object, key: str | None) -> str | None:
    name = str(file if isinstance(file, str | PurePath) else getattr(file, "name", "")).lower().removesuffix(".gz")
    return _FORMAT_BY_SUFFIX.get(PurePath(name).suffix, "jsonl" if key is None else None)


def _require_choice(what: str, given: object, *choices: str | None) -> None:
    if given not in choices:
        raise InvalidInput(f"There is no {what} {given!r}. Choose {' or '.join(filter(None, choices))}.")
