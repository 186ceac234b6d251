"""When a following process tidies its local copy.

A burst fills every checkout's tail at once, just when the fleet has no CPU to spare. So tidying waits for calm,
and in a burst that goes on it does only what cannot wait, each checkout at a different moment.
"""

import asyncio
from collections.abc import Callable
from functools import partial

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.errors import Corrupt, Error
from bucketlog.local.copy import LocalCopy
from bucketlog.replica.replica import Replica

_LONGEST_WAIT_S = 8.0, 30.0
_LOOK_AGAIN_S = 2.0, 5.0
_RETRY_S = 10.0


async def keep_compact(
    local: LocalCopy, replica: Replica, client: BucketClient, note_damage: Callable[[Corrupt], None]
) -> None:
    env = client.env

    def is_crowded() -> bool:
        return replica.header is not None and replica.header.is_crowded(client.time(), env.tuning)

    is_unfinished = False
    while True:
        await replica.changed.wait()
        try:
            is_owed = is_unfinished or replica.catch_up.left_uncompacted
            if replica.is_damaged or not (local.needs_compacting() or (is_owed and not is_crowded())):
                continue
            give_up_at = env.now() + env.random.uniform(*_LONGEST_WAIT_S)
            while (is_unfinished or is_crowded()) and env.now() < give_up_at:
                await asyncio.sleep(env.random.uniform(*_LOOK_AGAIN_S))
            is_unfinished, replica.catch_up.left_uncompacted = is_crowded(), False
            await env.offload(partial(local.compact, quick=is_unfinished))
        except Corrupt as error:
            note_damage(error)
        except Error as error:
            logger.warning("could not tidy the local copy: %s", error)
            await asyncio.sleep(_RETRY_S)
