"""Slots start promptly and never early, whichever way the server rounds its dates."""

import asyncio

import pytest
from support.job_world import apply_and_start, start_runner

from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize(("server", "most_late_s"), [("up", 0.4), ("down, listed exactly", 0.4), ("down", 1.4)])
@virtual
async def test_a_slot_is_prompt_where_the_bucket_shows_its_time(starts, server, most_late_s):
    with World() as world:
        bucket = world.bucket
        bucket.clock_error_s = float(server == "up")  # such dates tick over a second early

        def list_exactly(key, _):
            stored = bucket.objects[key]
            bucket.objects[key] = stored._replace(modified=bucket.time())

        if server == "down, listed exactly":
            bucket.on_write = list_exactly
        await asyncio.sleep(2)
        await apply_and_start(world, "a", definition := starts.definition(schedule="*/20 * * * * *"))
        for name in "bcd":
            await start_runner(world, name, definition)
        await asyncio.sleep(205 - true_time())
        late_s = [at - 20 * number for number, (_, _, at) in enumerate(starts, 1)]
        assert len(late_s) == 10 and min(late_s) >= 0 and max(late_s) < most_late_s
        probes = bucket.count("PUT", "probe/" + "0" * 24)
        assert probes <= 10 if server == "down, listed exactly" else not probes
