"""The channels in a bucketlog.toml, and what it takes to give them to the store."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from pathlib import Path
from typing import Final

from msgspec import json
from msgspec.structs import replace

from bucketlog.config_file import read_tables
from bucketlog.errors import InvalidInput
from bucketlog.protocol.channels import CHANNELS_KEY, SLOTS, Channel, Channels, Pattern
from bucketlog.protocol.documents import encode_text
from bucketlog.protocol.head import Head
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, State, Writes, version_of
from bucketlog.protocol.section_layout import is_busy
from bucketlog.tuning import Tuning

_MOST_CHANNELS: Final = 256
_MOST_WITH_PATTERNS: Final = 4  # each has `SLOTS` sections
_MOST_PREFIXES: Final = 1000  # in all
_MOST_TEXT_BYTES: Final = 200
_DEEPEST_NAME: Final = 3  # in a key, counting by slashes


def read_channels(path: Path) -> dict[str, Channel]:
    channels = {}
    for name, table in read_tables(path, "channels").items():
        try:
            encode_text(name, "channel's name", _MOST_TEXT_BYTES)
            channels[name] = _channel(table)
        except InvalidInput as error:
            raise InvalidInput(f"{path}, [channels.{name[:_MOST_TEXT_BYTES]}]: {error}") from None
    return channels


def _channel(table: object) -> Channel:
    prefixes = table["prefixes"] if isinstance(table, dict) and set(table) == {"prefixes"} else None
    if not (prefixes and isinstance(prefixes, list)):
        raise InvalidInput('Its one setting is a list of `prefixes`, as in `prefixes = ["teams/*/", "flags/"]`.')
    for prefix in prefixes:
        if not encode_text(prefix, "prefix", _MOST_TEXT_BYTES):
            raise InvalidInput("An empty prefix would repeat the whole log.")
        if prefix.count("*") != bool(Pattern.of(prefix)):
            raise InvalidInput(
                f'A prefix may have one `*`, followed only by the ASCII character that ends a name, as in "teams/*/". '
                f"Check {prefix!r}."
            )
    return Channel(sorted(set(prefixes)), SLOTS if any(map(Pattern.of, prefixes)) else 1)


def suggested_channel(state: State, head: Head, tuning: Tuning) -> str:
    """A pattern by which most laptops would be spared most of the newest rounds. Empty if there is none, or no need."""
    if Channels.of(state).declared or not is_busy(
        head, replace(tuning, sections_from_bytes_per_s=tuning.narrow_from_bytes_per_s)
    ):
        return ""
    keys = [key for frame in head.frames for key in frame.inline_changes().keys if key < SYSTEM]
    names: dict[bytes, Counter[bytes]] = defaultdict(Counter)  # by what comes before them
    for parts in (key.split(b"/", _DEEPEST_NAME) for key in keys):
        for depth, name in enumerate(parts[:-1]):
            names[b"".join(part + b"/" for part in parts[:depth])][name] += 1
    for before in sorted(names, key=len):
        total, greatest = names[before].total(), max(names[before].values())
        if 2 * total >= len(keys) and greatest <= tuning.narrow_share * total and b"*" not in before:
            return f"{before.decode()}*/"
    return ""


def setting_channels(state: State, channels: Mapping[str, Channel]) -> Request | None:
    if channels == Channels.of(state).declared:
        return None
    for count, most, what in (
        (len(channels), _MOST_CHANNELS, "channels"),
        (sum(each.slots > 1 for each in channels.values()), _MOST_WITH_PATTERNS, "channels with a `*`"),
        (sum(len(each.prefixes) for each in channels.values()), _MOST_PREFIXES, "prefixes in its channels"),
    ):
        if count > most:
            raise InvalidInput(
                f"The store would have {count:,} {what}; the limit is {most:,}. One pattern, such as "
                '"teams/*/", serves any number of teams, and --prune removes the channels that the file lacks.'
            )
    writes = Writes([CHANNELS_KEY], [json.encode(channels, order="sorted")])
    return Request(writes, [(CHANNELS_KEY, version_of(state, CHANNELS_KEY))])
