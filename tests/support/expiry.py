import asyncio
import functools
import json

from bucketlog_lab.simulation import run, true_time


def for_weeks(test):
    """Like `virtual`, with time to sleep for that long while no database is open."""
    return functools.wraps(test)(lambda **parameters: run(test(**parameters), limit_s=1e7))


async def set_keeps(node, keeps, **options):
    path = node.machine.path / "bucketlog.toml"
    tables = (f"[prefixes.{json.dumps(prefix)}]\nkeep = {json.dumps(keep)}\n" for prefix, keep in keeps.items())
    path.write_text("".join(tables))
    return await node.db.apply(**{"allow_expiry": True, "allow_removal": True} | options)


async def keys_of(db):
    await db.sync()
    return [record.key async for record in db.scan()]


async def life_of_a_held_write(world, as_built_s, as_stored_s, is_followed=False):
    """With a `keep` of 15 s, a swap that takes 8 s, and those errors in the bucket's clock."""
    await set_keeps(first := await world.start("first", follow=False), {"t/": "15s"})
    await first.db.close()
    await asyncio.sleep(100)
    world.bucket.clock_error_s = as_built_s
    writer = await world.start("writer", follow=False)
    held = world.bucket.inject("hold", "PUT", "head", client=writer.name)
    putting = writer.spawn(writer.db.put("t/a", 1))
    await asyncio.sleep(8)
    world.bucket.clock_error_s, stored_at = as_stored_s, true_time()
    world.bucket.heal(held)
    await putting
    if is_followed:
        await writer.db.put("u", 1)
    world.bucket.clock_error_s = 0
    db = (await world.start("sweeper")).db
    while await keys_of(db) not in ([], ["u"]) and true_time() < stored_at + 100:
        await asyncio.sleep(0.1)
    return true_time() - stored_at
