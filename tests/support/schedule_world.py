import asyncio

from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World


class ScheduleWorld(World):
    """Its first checkout is ready at 08:00:01.

    Virtual time starts on the hour, and dates are known to a second. A schedule that is applied within that second may
    rightly take 08:00 for its first slot.
    """

    async def start(self, name, **open_options):
        node = await super().start(name, **open_options)
        if true_time() < 1:
            await asyncio.sleep(1 - true_time())
        return node
