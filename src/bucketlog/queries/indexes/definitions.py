"""The indexes that a workspace's bucketlog.toml asks for."""

import logging
import os
from functools import lru_cache
from pathlib import Path
from typing import Annotated

import msgspec

from bucketlog.config_file import read_tables
from bucketlog.errors import InvalidInput

_NOT_EMPTY = msgspec.Meta(min_length=1)


class Index(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    fields: Annotated[tuple[Annotated[str, _NOT_EMPTY], ...], _NOT_EMPTY]
    prefix: str = ""


def read_indexes(path: Path) -> list[Index]:
    indexes = []
    for name, table in read_tables(path, "indexes").items():
        try:
            indexes.append(msgspec.convert(table, Index))
        except msgspec.ValidationError as error:
            example = 'An index has settings like prefix = "tests/" and fields = ["owner", "ts"]'
            raise InvalidInput(f"{path}, [indexes.{name}]: {error}. {example}.") from None
    return indexes


def indexes_in(path: Path) -> list[Index]:
    """A file that cannot be read gives none, and a warning: the answers are the same without."""
    try:
        stat = os.stat(path)
    except OSError:
        return []
    return _read_once(path, stat.st_ino, stat.st_size, stat.st_ctime_ns)


@lru_cache(64)
def _read_once(path: Path, *version: int) -> list[Index]:
    try:
        return read_indexes(path)
    except InvalidInput as error:
        logging.getLogger("bucketlog").warning("%s No index is used until that is mended.", error)
        return []
