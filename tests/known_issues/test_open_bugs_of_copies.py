"""Open bugs of backups and moves beside other work."""

from open_bugs import expect_no, open_bug
from support.erasures import erase
from support.mirror_world import founder
from support.places import FAR, NEW, start_at

from bucketlog import Unfinished
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS


@open_bug("holm-02")
@virtual
async def test_a_mirror_that_was_removed_before_a_move_to_another_server_stops_no_erasure(world):
    a, _ = await founder(world)
    await a.run(a.db.remove_mirror())
    await a.run(a.db.move(NEW, endpoint=FAR))
    world.bucket.inject("denied", "DELETE", EXPRESS)
    with expect_no(Unfinished, "the mirror"):
        await erase((await start_at(world, "b", NEW, FAR)).db)
