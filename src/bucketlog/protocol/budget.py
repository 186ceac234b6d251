"""What judging may cost. A request's size says little about that: a small patch can produce megabytes."""

import math
from typing import Final, NamedTuple

from bucketlog.tuning import Tuning

BYTES_PER_READ: Final = 16 << 10  # a larger record counts as several
READS_PER_SCAN: Final = 4  # to find where it starts

_BYTES_PER_MEMBER: Final = 64
_READS_PER_KEY: Final = 2  # one to find or derive it, and one to take it out of the digest


class Cost(NamedTuple):
    reads: float  # of records
    bytes: float  # of JSON that is parsed, and of whatever goes into the round


UNLIMITED: Final = Cost(math.inf, math.inf)
_CHEAP: Final = Cost(64, 64 << 10)


def decoding_cost(text: bytes) -> int:
    """In bytes of plain JSON, where each member becomes an object, and may take a step of Python."""
    return len(text) + _BYTES_PER_MEMBER * sum(map(text.count, b",[{"))


class Budget(NamedTuple):
    """Costly writes get the first half of a round. So cheap ones go on flowing, however many costly ones wait."""

    round: Cost = UNLIMITED
    write: Cost = UNLIMITED  # one that needs more is sent back, to be judged ahead by its own writer
    cheap_write: Cost = UNLIMITED

    @classmethod
    def of(cls, tuning: Tuning) -> "Budget":
        write = Cost(_READS_PER_KEY * tuning.large_keys + READS_PER_SCAN, tuning.large_bytes)
        return cls(Cost(tuning.round_reads, tuning.round_bytes), write, Cost(*map(min, write, _CHEAP)))


class Overspent(Exception):
    """The request needs more than it is allowed. Nothing of it has been applied."""
