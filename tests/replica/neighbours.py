"""Checkouts that share one machine's cache."""

import asyncio


async def neighbours(world, count, **options):
    """Checkouts of one machine, each kept awake, and a writer elsewhere."""
    writer, nodes = await world.start("writer", follow=False), []
    for number in range(count):
        if number:
            world.machine(f"m{number}").beside(world.machine("m0"))
        world.machine(f"m{number}").with_cache()
        nodes.append(node := await world.start(f"m{number}", **options))
        node.watching = node.spawn(anext(node.db.watch("never")))
    await asyncio.sleep(3)
    return writer, nodes
