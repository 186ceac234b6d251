"""Open bugs in which `head` is put back, takes a saved write and is lost again, while a recovery's swap is held up."""

import asyncio
from contextlib import suppress

from copies.places import recover_to
from copies.test_held_recoveries import kill_after_its_swap, save_under_a_held_swap
from copies.test_rival_rounds import in_step
from open_bugs import expect, open_bug
from upkeep_helpers import joined_records

from bucketlog import Error
from bucketlog.replica.confirmation import Confirmer
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("spares-13")
@virtual
async def test_a_recovery_keeps_a_write_that_follows_the_wait_being_turned_off():
    with World() as world:
        world.bucket.is_behind_proxy = True
        (saver, operator), head = await in_step(world, "saver", "operator")
        world.bucket.delete("head")
        swap = world.bucket.inject("hold", "PUT", "head", client="operator")
        recovering = asyncio.ensure_future(recover_to(operator, None))
        await swap.reached()
        world.bucket.write("head", head)
        await saver.db.set_wait_for_spares(False)
        await saver.db.put("saved", 1)
        await asyncio.sleep(1)
        world.bucket.delete("head")
        world.bucket.heal(swap)
        await recovering
        expect("saved" in await joined_records(world), "the recovery left the write out")


@open_bug("spares-13")
@virtual
async def test_a_recovery_keeps_the_write_though_a_writer_does_not_check_the_end_mark(monkeypatch):
    """That writer stands for release 0.2.3."""
    with World() as world:
        world.bucket.is_behind_proxy = True
        saver, operator, recovering, swap = await save_under_a_held_swap(world)
        await kill_after_its_swap(world, operator, recovering, swap)
        with monkeypatch.context() as patch:
            patch.setattr(Confirmer, "_settle_recovery", lambda *_: asyncio.sleep(0))
            await (await world.start("old", follow=False)).db.put("later", 1)
        with suppress(Error):
            await recover_to(saver, None)
        expect("saved" in await joined_records(world), "the store went on without the write")
