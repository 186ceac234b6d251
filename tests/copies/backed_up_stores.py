"""A store with a varied history, and a copy of it that is killed part of the way."""

import asyncio

from support.upkeep import bulk_import, fill, until


async def varied(db):
    await fill(db, 30)
    await db.put("attached", "x" * 5000)
    await bulk_import(db, {f"i/{n}": n for n in range(70)})
    await db.jobs.submit("job", id="one")
    await db.rewind((await db.put("undone", 1)).commit - 1)
    await db.snapshot()
    await fill(db, 12, prefix="late")


async def history(db):
    return [(commit.commit, commit.kind, commit.changes) async for commit in db.log()]


async def killed_at(world, node, work, puts):
    """Whether it got as far as that PUT, which still lands."""
    working = node.spawn(work)
    world.bucket.inject("hang_reply", "PUT", client=node.name, skip=puts)
    await until(lambda: working.done() or world.bucket.count("PUT", client=node.name) > puts)
    node.crash()
    world.bucket.heal()
    await asyncio.sleep(1)
    return world.bucket.count("PUT", client=node.name) > puts
