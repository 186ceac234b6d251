"""A checkout whose disk fills as its write is saved."""


async def put_as_the_disk_fills(world, node, on_full=lambda: None):
    held = world.bucket.inject("hold_reply", "PUT", "head", count=1)
    putting = node.spawn(node.db.put("k", "new"))
    await held.reached()
    node.env.free_bytes = 0
    on_full()
    held.release()
    return await putting


async def with_old_value(world):
    a = await world.start("a", follow=False)
    await a.db.put("k", "old")
    return a
