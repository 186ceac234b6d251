"""A copy among the records of how long history is kept. The setting itself is in `head`, and is lost with it."""

from typing import Final

from msgspec import json

from bucketlog.protocol.index import DEFAULT_HISTORY_S, Index
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, State, Writes

HISTORY_KEY: Final = SYSTEM + b"history"


def noting(history_s: float) -> Writes:
    return Writes([HISTORY_KEY], [json.encode(history_s)])


def first_note(state: State, index: Index) -> Request | None:
    """The write that copies into the records a setting that an earlier release kept only in the index."""
    if state.get(HISTORY_KEY) or index.history_s == DEFAULT_HISTORY_S:
        return None
    return Request(noting(index.history_s), expect=[(HISTORY_KEY, 0)], message="note how long history is kept")


def last_known(state: State, index: Index | None) -> float:
    """For how many seconds history is kept. The index may be older than the records."""
    if entry := state.get(HISTORY_KEY):
        return json.decode(entry[0], type=float)
    return index.history_s if index else DEFAULT_HISTORY_S
