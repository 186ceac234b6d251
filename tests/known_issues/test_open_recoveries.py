"""Open bugs of what follows a recovery."""

from contextlib import suppress

import pytest
from copies.places import HOME, recover_to
from copies.test_left_out import idle
from copies.test_rival_recoveries import land_late
from open_bugs import expect, open_bug

from bucketlog import Error, Unavailable
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual


@open_bug("kyle-07")
@virtual
async def test_a_write_that_is_refused_for_the_anchor_names_it(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.delete("head")
    world.bucket.inject("denied", "PUT", names.ANCHOR)
    await recover_to(a, None, without=[f"{HOME}/{names.ANCHOR}"])
    with pytest.raises(Unavailable) as refusal:
        await a.db.put("later", 1)
    expect(names.ANCHOR in str(refusal.value), "the error does not name the anchor")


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
