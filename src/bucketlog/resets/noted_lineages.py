"""Copies among the records of the index's lineages, which are lost with `head`. Whoever starts one writes them."""

from functools import partial
from typing import Final

from msgspec import json

from bucketlog.protocol.index import Lineage
from bucketlog.protocol.records import SYSTEM, State, Writes, version_of

_KEY: Final = SYSTEM + b"lineages"
_REWINDS_KEY: Final = _KEY + b"-at-rewind"  # apart, since the other also tells one recovery from another


def noting(lineages: list[Lineage]) -> Writes:
    return Writes([_REWINDS_KEY if lineages[-1].cause == "rewind" else _KEY], [json.encode(lineages)])


def noted_in(state: State) -> list[Lineage]:
    """As the last recovery that these records came through knew them, with its own last."""
    return _read(state, _KEY)


def last_noted_in(state: State) -> list[Lineage]:
    """The same, of the last recovery or rewind."""
    return _read(state, max(_KEY, _REWINDS_KEY, key=partial(version_of, state)))


def _read(state: State, key: bytes) -> list[Lineage]:
    entry = state.get(key)
    return json.decode(entry[0], type=list[Lineage]) if entry else []
