"""Picks out a fleet's reads, and has it count itself as large."""

import asyncio

from bucketlog.api.database import checkout_of
from bucketlog.protocol.polling import Polling
from bucketlog_lab.simulation import true_time


async def times_of(*work):
    began = true_time()
    await asyncio.gather(*work)
    return began, true_time()


async def counted_as_large(world, **options):
    owner = await world.start("owner", **options)
    count = Polling(None, 5000, 10_000, world.bucket.time(), 5400)
    await owner.run(checkout_of(owner.db).update(lambda view: count.replacing(view, "count")))
    await owner.run(owner.db.put("k", 0))
    return owner


def is_spare(key):
    return "/segments/" in key
