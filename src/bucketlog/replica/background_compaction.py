"""Compacts a following checkout's copy in the background."""

import asyncio
import math
from collections.abc import Callable
from functools import partial

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.errors import Corrupt, Error
from bucketlog.local.copy import LocalCopy
from bucketlog.replica.replica import Replica
from bucketlog.tasks import SHORTAGES

_LONGEST_WAIT_S = 8.0, 30.0
_LOOK_AGAIN_S = 2.0, 5.0
_RETRY_S = 10.0
_RECENT_ROUNDS = 4
_FOLLOWERS_FACTOR = 8
_FLOOD_CHANGES, _FLOOD_S = 5000, 5.0
_MOST_FLOODED_TAILS = 4


async def keep_compact(
    local: LocalCopy, replica: Replica, client: BucketClient, note_damage: Callable[[Corrupt], None]
) -> None:
    """A burst fills every checkout's tail at once, just when the fleet has no CPU to spare. So this waits for calm.

    In a burst that goes on it does only what cannot wait, each checkout at a different moment.
    """
    env = client.env

    def is_crowded() -> bool:
        return (header := replica.known.header) is not None and header.is_crowded(client.time(), env.tuning)

    def is_flooded() -> bool:
        """Whether a few writers change much, as in a backlog of jobs. Most of that is replaced within seconds."""
        since = client.time() - _FLOOD_S
        changes = sum(frame.change_count for frame in replica.latest if frame.time > since)
        return changes >= _FLOOD_CHANGES and local.tail_changes() < _MOST_FLOODED_TAILS * env.tuning.tail_changes

    def worth_a_worker() -> float:
        """Starting one costs as much CPU as sorting a usual tail, which a whole crowd cannot afford."""
        if replica.known.swapped_round > max(0, replica.known.round - _RECENT_ROUNDS):  # others are waiting on it
            return env.tuning.worker_changes
        return math.inf if is_crowded() else _FOLLOWERS_FACTOR * env.tuning.worker_changes

    is_unfinished = False
    while True:
        await replica.advanced.wait()
        try:
            is_owed = is_unfinished or replica.catch_up.left_uncompacted
            if replica.is_damaged or not (local.needs_compacting() or (is_owed and not is_crowded())):
                continue
            give_up_at = env.now() + env.random.uniform(*_LONGEST_WAIT_S)
            while (is_unfinished or is_crowded() or is_flooded()) and env.now() < give_up_at:
                await asyncio.sleep(env.random.uniform(*_LOOK_AGAIN_S))
            is_unfinished, replica.catch_up.left_uncompacted = is_crowded(), False
            await env.offload(partial(local.compact, quick=is_unfinished, aside_from=worth_a_worker()))
        except Corrupt as error:
            note_damage(error)
        except (Error, *SHORTAGES) as error:
            logger.warning("could not compact the local copy: %s", error)
            await asyncio.sleep(_RETRY_S)
