"""An exception that interrupts a call has a note on each of its writes that may be saved."""

import pytest
from support.noted import noted_on

from bucketlog.writer.call.naming import naming_writes
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def count_saved(world, node, ids):
    world.bucket.heal()
    return sum([(await node.db.outcome(id)).saved for id in ids])


@virtual
async def test_every_step_of_a_long_call_is_named(monkeypatch):
    def stop_at_24(step):
        if step.commit == filled.commit + 24:
            raise OSError

    with World() as world:
        a = await world.start("a")
        filled = await a.db.put("r/0", 0)
        monkeypatch.setattr("bucketlog.api.prefixes._next_step", lambda start, *_: [start + b"0"])
        with pytest.raises(OSError) as ended:
            await a.db.delete_prefix("r/", on_step=stop_at_24)
        assert await count_saved(world, a, noted_on(ended.value)) == 24


@virtual
async def test_a_block_that_lasts_as_long_as_its_process_forgets_old_calls():
    with World() as world:
        a = await world.start("a")
        with pytest.raises(OSError) as ended, naming_writes():
            for _ in range(40):
                await a.db.add("n")
            raise OSError
        assert len(noted_on(ended.value)) == 16
