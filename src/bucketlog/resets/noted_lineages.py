"""A copy among the records of the index's lineages, which are lost with `head`. Only a recovery writes it."""

from typing import Final

from msgspec import json

from bucketlog.protocol.index import Lineage
from bucketlog.protocol.records import SYSTEM, State, Writes

_KEY: Final = SYSTEM + b"lineages"


def noting(lineages: list[Lineage]) -> Writes:
    return Writes([_KEY], [json.encode(lineages)])


def noted_in(state: State) -> list[Lineage]:
    """As the last recovery that these records came through knew them, with its own last."""
    entry = state.get(_KEY)
    return json.decode(entry[0], type=list[Lineage]) if entry else []
