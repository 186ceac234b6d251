"""The system record of what boot clocks have counted: how old some commits were, at least, when it was written."""

from typing import Final

from msgspec import json

from bucketlog.protocol.records import SYSTEM, State, Writes

AGES_KEY: Final = SYSTEM + b"ages"

LeastAge = tuple[int, int]  # a commit, and seconds


def ages_in(state: State) -> tuple[list[LeastAge], int]:
    """Oldest first, and the record's version."""
    return (json.decode(entry[0], type=list[LeastAge]), entry[1]) if (entry := state.get(AGES_KEY)) else ([], 0)


def stating(ages: list[LeastAge]) -> Writes:
    return Writes([AGES_KEY], [json.encode(ages)])
