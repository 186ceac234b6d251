"""The places that a checkout has seen its store leave. A rollback can open them again, so a recovery looks there."""

from contextlib import suppress
from pathlib import Path

from msgspec import json

from bucketlog.environment import Environment
from bucketlog.local.disk import replace_file

_NOTE = "departures"


def note_departure(folder: Path, env: Environment, left: str, went_to: str) -> None:
    """Only for a place that was closed. One that a rehearsal left is still the store's."""
    with suppress(OSError):
        replace_file(folder / _NOTE, json.encode(_recall(folder) | {left: went_to}), str(env.process_id()))


def places_before(folder: Path, url: str) -> list[str]:
    """The URLs from which the store came to this one."""
    departures, places = _recall(folder), [url]
    for place in places:
        places += [left for left, went_to in departures.items() if went_to == place and left != url]
    return places[1:]


def _recall(folder: Path) -> dict[str, str]:
    with suppress(OSError, ValueError):
        return json.decode((folder / _NOTE).read_bytes(), type=dict[str, str])
    return {}
