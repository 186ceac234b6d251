"""Open bugs of what follows a recovery."""

from contextlib import suppress

from copies.test_rival_recoveries import land_late
from open_bugs import expect, open_bug

from bucketlog import Error
from bucketlog_lab.simulation import virtual


@open_bug("mend-01")
@virtual
async def test_the_late_swap_of_a_killed_recovery_hides_no_write_though_neither_mark_nor_anchor_tells(world):
    world.bucket.is_behind_proxy = True
    _, b = await land_late(world, "an earlier recovery left its mark", "the anchor is lost too")
    with suppress(Error):
        await b.db.sync()
        expect(not await b.db.put("owner", "b", if_absent=True), "two writers won one key")


@open_bug("mend-01")
@virtual
async def test_no_read_shows_the_late_swap_of_a_killed_recovery(world):
    world.bucket.is_behind_proxy = True
    _, b = await land_late(world)
    with suppress(Error):
        await b.db.sync()
        expect((await b.db.get("owner")).value == "a", "a read lacks a saved write")
