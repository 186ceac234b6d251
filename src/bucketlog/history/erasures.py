"""The last erasure, noted among the records, which outlive `head` and the trail and come through every recovery."""

from typing import Final

from bucketlog.protocol.records import SYSTEM, State, Writes

ERASED_KEY: Final = SYSTEM + b"erased"


def noting(round: int) -> Writes:
    return Writes([ERASED_KEY], [str(round).encode()])


def erased_through(state: State) -> int:
    """The last round of the history that was erased, or 0."""
    entry = state.get(ERASED_KEY)
    return int(entry[0]) if entry else 0
