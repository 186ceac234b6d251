"""The timing that writers and their combiner expect of each other. There is no I/O here: only formulas.

They follow from the time of a round, a process's distance from the bucket, and S3's two rate limits.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import Final, NamedTuple

from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import CombinerInfo, HeadHeader
from bucketlog.protocol.polling import is_tight
from bucketlog.tuning import Tuning

ROUND_S: Final = 0.07  # a swap at S3's latency, and the judging before it
SPARE_S: Final = ROUND_S  # what a second PUT adds to each round
KEEP_ALIVE_S: Final = 3 * ROUND_S  # a combiner that keeps anyone waiting starts a round at least this often
FAR_S: Final = 0.1  # from the bucket
LOOKBACK_S: Final = 2.0  # some listings start this far back; a post that arrives later than that is sent again
WINDOW_S: Final = 3.0  # a writer posts what its link carries in this time, and then waits for verdicts
FRESH_FOR_POST_S: Final = 2.5  # a header that is older does not say where a listing would find a post
LINGER_S: Final = 2.0  # how long a combiner serves several writers after it is closed
BULKY_BYTES: Final = 32 << 10  # a larger post may take much longer than a round trip
GATHERING_S: Final = 0.015  # for how long a carrier takes in its neighbours' posts
MOST_EXTRA_MS: Final = 3000  # that an overloaded combiner may ask writers to wait for it

_RINGING_CROWD: Final = 40  # a larger one would only overwrite one another's rings
_LISTED_CROWD: Final = 8
_SHARDED_CROWD: Final = 100
_CARRYING_CROWD: Final = 320
_BACKLOG: Final = 4000  # proposals, which take a combiner under a second
_COUNTING_S: Final = 1.0  # that a new combiner may need for a burst's first posts
_LONGEST_LOOK_GAP_S: Final = 0.4
_LEAST_POSTED: Final = 3
_CHALLENGERS_PER_S: Final = 200
_MOST_GUESSED_MS: Final = 800  # of extra time from takeovers alone, since those deposed may have been dead, not slow


class Pacing(NamedTuple):
    """Of a crowd, which depends on the bucket that takes its posts and looks."""

    posts_per_s: float
    looks_per_s: float  # that it wants. A machine's writers share theirs, so the bucket sees a third
    shared_look_s: float
    heard_s: float  # from a post until a round may take it


STORES_PACING: Final = Pacing(3350, 12_000, ROUND_S, 1.5 * ROUND_S)  # one S3 partition allows 3,500 writes
SCARCE_PACING: Final = STORES_PACING._replace(looks_per_s=2000)  # what a large fleet's polls leave, once halved
MIRRORS_PACING: Final = Pacing(10_000, 36_000, ROUND_S / 3, ROUND_S)  # as many posts as a combiner could read


def is_calm(crowd: int) -> bool:
    """Whether writers ring the bell. If not, the combiner lists the inbox without a pause."""
    return crowd < _RINGING_CROWD


def is_listed(header: HeadHeader | None) -> bool:
    """Whether a calm log's writers need not ring. A large fleet's combiner would list without a pause anyway."""
    return bool(header and is_tight(header.pace_ms) and not header.mirror and header.combining.crowd >= _LISTED_CROWD)


def round_gap_s(crowd: int, latest: Sequence[Frame]) -> float:
    """The least that is to be expected between rounds. A crowd's follow one another as fast as its combiner can go."""
    gaps = [] if is_calm(crowd) else [later.time - earlier.time for earlier, later in pairwise(latest[-4:])]
    return max(ROUND_S, min(gaps, default=0))


def is_uncounted(info: CombinerInfo) -> bool:
    """A new combiner has yet to read the inbox. The longer that takes, the likelier it is to find a crowd there."""
    return bool(info.combiner) and not info.crowd


def bell_gap_s(crowd: int, tuning: Tuning) -> float:
    """Between the combiner's reads of the bell. The more writers, the sooner each ring is overwritten."""
    return tuning.listen_gap_s / min(tuning.bell_factor, max(1, crowd / 2))


def shards_for(crowd: int) -> int:
    """A long listing is slow, so a large crowd spreads its posts. A small one spares the cost of listing many."""
    return names.INBOX_SHARDS if crowd >= _SHARDED_CROWD else 1


def shares_posts(crowd: int) -> bool:
    """Whether a machine's writers send their posts as one object, which costs them a wait and the combiner a GET."""
    return crowd >= _CARRYING_CROWD and not is_calm(crowd)


def post_gap_s(crowd: int, carried_percent: int = 0, pacing: Pacing = STORES_PACING) -> float:
    """Between one writer's posts, on average. This is what keeps a burst under the bucket's limits."""
    return crowd * (1 - carried_percent / 100) / pacing.posts_per_s


def most_posted(crowd: int) -> int:
    """Of one writer's undecided writes. The rest wait in line behind them, so the combiner's backlog is bounded."""
    return max(_LEAST_POSTED, _BACKLOG // max(4, crowd))


def first_look_s(info: CombinerInfo, pacing: Pacing = STORES_PACING) -> float:
    """After a post leaves. A look crosses the same link, so this does not depend on the writer's distance.

    It allows no time for a spare, since the servers whose stores wait for one are often much quicker than S3.
    """
    heard_s = ROUND_S / 4 if info.crowd and is_calm(info.crowd) else pacing.heard_s  # a new combiner has counted nobody
    return heard_s + ROUND_S + 2 * max(0, info.distance_ms / 1000 - 0.01) + info.crowd / pacing.looks_per_s / 2


def look_gap_s(crowd: int, waited_s: float, distance_s: float, pacing: Pacing) -> float:
    """Between later looks. It grows, so that a long wait costs few requests."""
    return max(min(_LONGEST_LOOK_GAP_S, max(ROUND_S / 2.5, waited_s / 5, distance_s / 3)), crowd / pacing.looks_per_s)


def uncounted_gap_s(info: CombinerInfo, waited_s: float) -> float:
    """The least between a whole machine's looks, once a combiner that has counted nobody is late with its verdict."""
    return min(_LONGEST_LOOK_GAP_S, max(0.0, waited_s - first_look_s(info))) * is_uncounted(info)


def carriers_haste(carried: int) -> float:
    """How many times as often it looks. For a given number of reads, the square root gives the least mean wait."""
    return math.sqrt(1 + carried)


def shared_look_s(crowd: int, pacing: Pacing) -> float:
    """How old a neighbour's poll may be, to serve in place of a look."""
    return ROUND_S / 5 if is_calm(crowd) else pacing.shared_look_s


def turnaround_s(crowd: int) -> float:
    """What a crowd adds to the time from one of a writer's posts to its next."""
    return post_gap_s(crowd) + crowd / STORES_PACING.looks_per_s


def resend_s(info: CombinerInfo, distance_s: float, latency_s: float) -> float:
    """This long after a post was stored, with no verdict, the combiner has probably missed it."""
    if is_calm(info.crowd):
        rounds_s = 3.5 * ROUND_S + 3 * info.distance_ms / 1000 + 2 * SPARE_S + _COUNTING_S * is_uncounted(info)
        return rounds_s + max(distance_s / 2, latency_s - distance_s)
    return LOOKBACK_S + max(0.5, 8 * latency_s) + 2 * turnaround_s(info.crowd)


def patience_s(info: CombinerInfo, rank: float | None, distance_s: float, latency_s: float) -> float:
    """How long `head` may stand still before a waiting writer takes over. `rank` is its place in line, from 0 to 1.

    The number of challengers starts near one and doubles with each round's time, up to a bound. Near ones go first.
    The deputy has no rank, and has time for a swap before any of them.
    """
    ahead = (rank or 0) * max(4, info.crowd)
    stagger_s = max(ROUND_S * math.log2(1 + ahead), ahead / _CHALLENGERS_PER_S) + distance_s / 2
    stagger_s += 1.5 * ROUND_S * (bool(info.deputy) and rank is not None)
    if not (info.combiner or info.guest):
        return stagger_s
    swap_s = max(2 * ROUND_S + 3 * info.distance_ms / 1000, 3 * (latency_s - distance_s))  # it may be as slow as we are
    return KEEP_ALIVE_S + 2 * swap_s + info.extra_ms / 1000 + stagger_s


def successors_extra_ms(old: CombinerInfo) -> int:
    """It must read every post again. Without more time, each takeover on an overloaded fleet would cause the next."""
    inherited_ms = 0 if old.guest else min(MOST_EXTRA_MS, old.extra_ms)
    return max(inherited_ms, min(_MOST_GUESSED_MS, inherited_ms + min(500, 15 * old.crowd)))


def turn_s(distance_s: float, latency_s: float, last_round_s: float) -> float:
    """For a guest to see that the round is its own, read `head`, and swap it."""
    return 6 * ROUND_S + 4 * max(distance_s, latency_s) + 2 * last_round_s


def is_clearly_nearer(distance_s: float, than_ms: int) -> bool:
    return 1.5 * distance_s + 0.02 < than_ms / 1000
