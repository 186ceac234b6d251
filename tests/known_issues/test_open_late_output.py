"""Open bugs of jobs' output that is sent late."""

import asyncio

from copies.places import NEW, open_places
from copies.test_job_output import move_beside_late_output, outputs
from open_bugs import expect, open_bug
from upkeep_helpers import ON_REQUEST

from bucketlog_lab.simulation import virtual


@open_bug("ness-06")
@virtual
async def test_a_move_that_is_killed_as_it_opens_the_new_place_loses_no_late_output(world):
    world.tuning = ON_REQUEST
    mover, _, sent = await move_beside_late_output(world)
    new = world.bucket.place(NEW)
    new.on_write = lambda *_: NEW in open_places(world) and mover.crash()
    await asyncio.sleep(5)
    new.on_write = None
    await (await world.start("a", follow=False)).db.move(NEW)
    expect(outputs(new) == sent, "the late output stayed at the old place")
