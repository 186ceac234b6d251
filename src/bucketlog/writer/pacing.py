"""The timing that writers and their combiner expect of each other."""

import math
from typing import Final

from bucketlog.protocol import names
from bucketlog.protocol.head import CombinerInfo

KEEP_ALIVE_S: Final = 0.35  # a named combiner starts a round at least this often
LOOKBACK_S: Final = 2.0  # some listings start this far back; a post that arrives later than that is posted again
UNCOUNTED_CROWD: Final = 250  # assumed while a new combiner gives a crowd of 0
LEAST_CROWD: Final = 3  # for a combiner to be named: two writers are served as well by the bell, with few listings
ROUNDS_PER_S: Final = 14  # of a busy log at S3's latency

_READS_PER_S: Final = 5250  # a little under one S3 partition's limit
_FLEET_POLLS_PER_S: Final = 2000
_GROWING_CROWD_S: Final = 0.016
_SHARDED_CROWD: Final = 100
_RINGING_CROWD: Final = 40


def shards_for(crowd: int) -> int:
    """A long listing is slow, so a large crowd spreads its posts. A small one spares the cost of listing four."""
    return names.INBOX_SHARDS if crowd >= _SHARDED_CROWD else 1


def is_bell_in_use(info: CombinerInfo) -> bool:
    """A large crowd would only overwrite one another's rings."""
    return not info.combiner or 0 < info.crowd < _RINGING_CROWD or bool(info.turn_ms and not info.crowd)


def is_clearly_nearer(distance_s: float, than_ms: int) -> bool:
    return 1.5 * distance_s + 0.015 < than_ms / 1000


def crowd_delay_s(crowd: int, poll_s: float) -> float:
    """How long a writer waits after posting before it looks at `head`. This is what keeps a burst under the limit.

    Each post costs a fetch and a poll, out of the reads that the followers leave. A small crowd waits longer than
    its share, since it may be the front of a large one that is still arriving.
    """
    followers_per_s = max(0.0, _FLEET_POLLS_PER_S - crowd / poll_s)
    return max(2 * crowd / (_READS_PER_S - followers_per_s), _GROWING_CROWD_S * math.sqrt(crowd))
