"""Shorthand for lease tests on the virtual bucket."""

import asyncio
import math

from bucketlog.leases.acquire import acquire
from bucketlog.leases.grants import open_grants, user_lease
from bucketlog.leases.watching.sweeper import Sweeper
from bucketlog_lab.simulation import true_time

TTL = 30


def checkout_of(node):
    return node.db._checkout


async def take(node, name="x", ttl=TTL, wait=0, **options):
    return await node.run(acquire(checkout_of(node), user_lease(name), ttl, wait, **options))


async def timed(work):
    """The result, and the true time at which it came."""
    return await work, true_time()


def wait_for(node, name="x", ttl=TTL):
    return asyncio.ensure_future(timed(take(node, name, ttl, math.inf)))


async def open_names(node):
    return [grant.name for grant in await node.run(checkout_of(node).read(open_grants, 0))]


def sweep(node, on_expiry=None):
    sweeper = Sweeper(checkout_of(node), on_expiry)
    node.spawn(sweeper.run())
    return sweeper


def heartbeats(world):
    return [key for key in world.bucket.keys("leases/") if key != "leases/watchers"]
