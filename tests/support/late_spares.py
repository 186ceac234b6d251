"""Loses `head` while its last round's spare is late or rotten."""

import asyncio

from support.erasures import SECRET
from support.lost_heads import idle
from support.places import NEW


async def lose_head_during_a_write(world, fault="hold", after_s=3):
    """Gives the checkouts, the write and the fault that holds its spare."""
    a, b = await idle(world, "a", "b")
    await a.db.put("first", 1)
    await b.db.sync()
    await asyncio.sleep(1)
    spare = world.bucket.inject(fault, "PUT", "lineages/", client="a", when=lambda key: "/segments/" in key)
    writing = a.spawn(a.db.put("late", SECRET))
    await spare.reached()
    await asyncio.sleep(after_s)
    world.bucket.delete("head")
    return a, b, writing, spare


async def rot_the_last_spare(world):
    """As MinIO treats an object whose metadata is damaged. Gives the checkout that lacks its round, and the other."""
    world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
    a, b = await idle(world, "a", "b")
    await a.db.put("first", 1)
    await b.db.sync()
    before = set(world.bucket.objects)
    await a.db.put("last", 2)
    [spare] = (key for key in set(world.bucket.objects) - before if "/segments/" in key)
    world.bucket.delete(spare)
    for method in "GET", "PUT", "DELETE":
        world.bucket.inject("internal", method, spare)
    return b, a
