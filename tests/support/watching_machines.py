"""Machines whose checkouts note when they show each commit."""

from bucketlog_lab.simulation.loop import true_time


async def start_watching(world, name, core_wait_s=0.0):
    async def watch():
        async for position in node.db.follow():
            node.shown.append((position.commit, true_time()))

    node = await world.start(name)
    node.env.core_wait_s, node.shown = core_wait_s, []
    node.spawn(watch())
    return node


async def machine_of(world, name, count, core_wait_s=0.0):
    world.machine(f"{name}0").with_cache()
    for number in range(1, count):
        world.machine(f"{name}{number}").beside(world.machine(f"{name}0"))
    return [await start_watching(world, f"{name}{number}", core_wait_s) for number in range(count)]
