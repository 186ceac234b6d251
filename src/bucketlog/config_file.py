"""Reads a workspace's bucketlog.toml. Each section's own package checks what is in it."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, Final, Literal, get_args

from bucketlog.errors import InvalidInput

CONFIG_NAME: Final = "bucketlog.toml"
MAX_CONFIG_BYTES: Final = 16 << 20
_MOST_PREFIXES: Final = 1000

PrefixSetting = Literal["keep", "schema"]
Section = Literal["store", "jobs", "triggers", "indexes", "prefixes", "channels"]


def read_tables(path: Path, section: Section, parse_float: Callable[[str], float] = float) -> dict[str, Any]:
    """What each [section.NAME] holds, by name, or the settings of [store]."""
    import tomllib

    text = read_text(path, MAX_CONFIG_BYTES)
    try:
        document = tomllib.loads(text, parse_float=parse_float)
    except (ValueError, RecursionError) as error:
        raise InvalidInput(f"{path} is not valid TOML: {error}.") from None
    for name, tables in document.items():
        if name not in get_args(Section) or not isinstance(tables, dict):
            raise InvalidInput(
                f"{path} may hold only tables like [store], [jobs.NAME], [triggers.NAME], [indexes.NAME], "
                f'[channels.NAME] and [prefixes."PREFIX"]. Check {name!r}.'
            )
    return dict(document.get(section, {}))


def read_prefix_setting(path: Path, setting: PrefixSetting) -> dict[str, tuple[str, Any]]:
    """For each prefix that has it: how to name its table in a message, and its value."""
    import json

    if len(tables := read_tables(path, "prefixes")) > _MOST_PREFIXES:
        raise InvalidInput(f"{path} has rules for {len(tables):,} prefixes; the limit is {_MOST_PREFIXES:,}.")
    found = {}
    for prefix, table in tables.items():
        place = f"{path}, [prefixes.{json.dumps(prefix, ensure_ascii=False)}]"
        if not (isinstance(table, dict) and table and set(table) <= set(get_args(PrefixSetting))):
            raise InvalidInput(
                f'{place}: Its settings are `keep` and `schema`, as in `keep = "30d"`. Put the prefix in quotes.'
            )
        if setting in table:
            found[prefix] = place, table[setting]
    return found


def read_text(path: Path, max_bytes: int) -> str:
    try:
        return read_utf8(path, max_bytes)
    except OSError as error:
        raise InvalidInput(f"Could not read {path}: {error.strerror}.") from None


def read_utf8(path: Path, max_bytes: int, errors: str = "strict") -> str:
    with path.open("rb") as file:
        data = file.read(max_bytes + 1)
    if len(data) > max_bytes:
        raise InvalidInput(f"{path} is over the limit of {max_bytes >> 20} MiB.")
    try:
        return data.decode("utf-8-sig", errors)
    except UnicodeDecodeError as error:
        raise InvalidInput(f"{path} is not UTF-8 text (see byte {error.start}). Save it as UTF-8.") from None
