"""Open bugs of backups and moves beside other work."""

import asyncio
from contextlib import suppress

from copies.places import FAR, HOME, NEW, start_at
from copies.test_endpoints import alias
from copies.test_erasure_after_recovery import erase
from mirror.mirror_world import founder
from open_bugs import expect, expect_no, open_bug

from bucketlog import NotLive, OutcomeUnknown, Unfinished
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


@open_bug("elm-01")
@virtual
async def test_a_busy_store_takes_no_write_through_a_removed_endpoint(world):
    async def keep_writing(node):
        while True:
            await node.db.put(node.name, 1)
            await asyncio.sleep(0.05)

    a, b = await world.start("a"), await world.start("b")
    alias(world)
    await a.db.endpoints(add=[FAR])
    far = await start_at(world, "far", HOME, FAR)
    writers = [node.spawn(keep_writing(node)) for node in (a, b)]
    await asyncio.sleep(3)
    await far.db.put("listed", 1)
    await a.db.endpoints(remove=[FAR])
    for _ in range(3):
        with suppress(NotLive, OutcomeUnknown):
            await far.db.put("unlisted", 1)
    for writer in writers:
        writer.cancel()
    expect(await a.db.get("unlisted") is None, "the combiner took a post that came through an unlisted endpoint")
