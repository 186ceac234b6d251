"""A copy among the records of how long history is kept. The setting itself is in `head`, and is lost with it.

No round changes both. So the copy is lengthened first and shortened last, and an interruption costs no history.
"""

from typing import Final

from msgspec import json

from bucketlog.protocol.index import DEFAULT_HISTORY_S, Index
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, State, Writes, version_of

HISTORY_KEY: Final = SYSTEM + b"history"


def noting(history_s: float) -> Writes:
    return Writes([HISTORY_KEY], [json.encode(history_s)])


def mending(state: State, history_s: float, may_shorten: bool = False) -> Request | None:
    """The write that brings the copy into line with the setting. A longer copy may be of a change that is under way."""
    if (noted_s := last_known(state, None)) == history_s:
        return None
    if (version := version_of(state, HISTORY_KEY)) and noted_s > history_s and not may_shorten:
        return None
    return Request(noting(history_s), expect=[(HISTORY_KEY, version)])


def last_known(state: State, index: Index | None) -> float:
    """For how many seconds history is kept. The index may be older than the records."""
    if entry := state.get(HISTORY_KEY):
        return json.decode(entry[0], type=float)
    return index.history_s if index else DEFAULT_HISTORY_S
