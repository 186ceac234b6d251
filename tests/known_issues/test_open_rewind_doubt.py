"""An open bug in which a write is taken to have begun before a rewind."""

from open_bugs import expect_no, open_bug, within

from bucketlog import Conflict
from bucketlog_lab.simulation import virtual


@open_bug("doubt-01")
@virtual
async def test_a_write_that_begins_just_after_a_rewind_has_shown_is_saved(world):
    a, watcher, late = await world.start("a"), await world.start("b"), await world.start("c", follow=False)
    await late.db.put("k", 1)
    before = await a.db.put("k", 2)
    watcher.spawn(anext(watcher.db.watch("never")))
    a.spawn(a.db.rewind(1))
    assert await within(30, lambda: watcher.db.position.commit > before.commit)
    with expect_no(Conflict, "rewound"):
        await late.db.put("k", 3)
