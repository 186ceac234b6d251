"""The timing that writers and their combiner expect of each other."""

import math
from typing import Final

from bucketlog.protocol import names
from bucketlog.protocol.head import CombinerInfo

KEEP_ALIVE_S: Final = 0.35  # a named combiner starts a round at least this often
LOOKBACK_S: Final = 2.0  # some listings start this far back; a post that arrives later than that is posted again
UNCOUNTED_CROWD: Final = 250  # assumed while a new combiner gives a crowd of 0
LEAST_CROWD: Final = 3  # for a combiner to be named: two writers are served as well by the bell, with few listings
HEAVY_CROWD: Final = 40  # whose posts are a load on their combiner
MOST_EXTRA_MS: Final = 3000  # that an overloaded combiner may ask writers to wait for it
ROUNDS_PER_S: Final = 14  # of a busy log at S3's latency

_POSTS_PER_S: Final = 3200  # each is a write and a read, of which one S3 partition allows 3,500 and 5,500
_GROWING_CROWD_S: Final = 0.007
_LONGEST_VERDICT_S: Final = 1.0
_BUSY_KEEP_ALIVE_S: Final = 0.22
_SHARDED_CROWD: Final = 100
_RINGING_CROWD: Final = 40


def shards_for(crowd: int) -> int:
    """A long listing is slow, so a large crowd spreads its posts. A small one spares the cost of listing four."""
    return names.INBOX_SHARDS if crowd >= _SHARDED_CROWD else 1


def is_bell_in_use(info: CombinerInfo) -> bool:
    """A large crowd would only overwrite one another's rings."""
    return not info.combiner or 0 < info.crowd < _RINGING_CROWD or bool(info.turn_ms and not info.crowd)


def keep_alive_s(crowd: int) -> float:
    """A named combiner starts a round at least this often. Many wait on one that serves a large crowd."""
    return KEEP_ALIVE_S if crowd < _SHARDED_CROWD else _BUSY_KEEP_ALIVE_S


def crowd_of(info: CombinerInfo) -> int:
    return info.crowd or (UNCOUNTED_CROWD if info.combiner and not info.turn_ms else 0)


def is_clearly_nearer(distance_s: float, than_ms: int) -> bool:
    return 1.5 * distance_s + 0.02 < than_ms / 1000


def verdict_delay_s(crowd: int) -> float:
    """How long a writer waits after posting before it looks at `head`. A look that comes too soon is a wasted read."""
    return min(_LONGEST_VERDICT_S, _GROWING_CROWD_S * math.sqrt(crowd))


def crowd_delay_s(crowd: int) -> float:
    """The time between one writer's posts, on average. This is what keeps a burst under the bucket's limits."""
    return crowd / _POSTS_PER_S


def turnaround_s(crowd: int) -> float:
    """What a crowd adds to the time from one of a writer's posts to its next."""
    return crowd_delay_s(crowd) + verdict_delay_s(crowd)
