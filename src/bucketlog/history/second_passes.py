"""What is still to be erased, stated among the records so that no process has to live until then.

Upkeep collects once such a record's time has come, and that collection deletes the record when it has finished.
"""

from typing import Final

from msgspec import Struct, json

from bucketlog.protocol.proposals import Expectation, Request
from bucketlog.protocol.records import SYSTEM, State, Writes, version_of

SECOND_PASSES: Final = SYSTEM + b"second-pass/"
LATE_UPLOADS: Final = SECOND_PASSES + b"uploads"
FORMER_MIRRORS: Final = SECOND_PASSES + b"mirrors"
RECOVERED_PLACE: Final = SECOND_PASSES + b"recovery"

LATEST_LANDING_S: Final = 16 * 60.0  # a bucket accepts no request that is older


class SecondPass(Struct, frozen=True):
    due_at: float


class _AfterLateRequests(SecondPass, frozen=True, omit_defaults=True):
    base: str = ""  # the key of the oldest manifest that an erasure kept
    chain: bytes = b""  # of that snapshot's last round


def after_late_requests(key: bytes, now: float, base: str = "", chain: bytes = b"") -> Writes:
    return Writes([key], [json.encode(_AfterLateRequests(round(now + LATEST_LANDING_S), base, chain))])


def base_of_erasure(state: State) -> tuple[str, bytes]:
    entry = state.get(LATE_UPLOADS)
    stated = json.decode(entry[0], type=_AfterLateRequests) if entry else _AfterLateRequests(0)
    return stated.base, stated.chain


def last_due_at(state: State) -> float | None:
    return max((due_at for _, due_at, _ in _stated(state)), default=None)


def due_passes(state: State, now: float) -> dict[bytes, int]:
    """Their keys and versions. A time that a wrong date has put far ahead is not waited for."""
    return {key: version for key, due_at, version in _stated(state) if not 0 < due_at - now < 2 * LATEST_LANDING_S}


def finishing(state: State, passes: dict[bytes, int]) -> Request | None:
    keys = [key for key, version in passes.items() if version_of(state, key) == version]
    expect: list[Expectation] = [(key, passes[key]) for key in keys]
    return Request(Writes(keys, [None] * len(keys)), expect, message="gc: finish a second pass") if keys else None


def _stated(state: State) -> list[tuple[bytes, float, int]]:
    entries = {key: state.get(key) for key in (LATE_UPLOADS, FORMER_MIRRORS, RECOVERED_PLACE)}
    return [(key, json.decode(entry[0], type=SecondPass).due_at, entry[1]) for key, entry in entries.items() if entry]
