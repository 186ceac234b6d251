"""A move that seemed dead may open its place, or upload to it, while a recovery is at work there."""

import asyncio
from contextlib import nullcontext

import pytest
from support.lost_heads import idle
from support.places import NEW, open_places, recover_to, start_at

from bucketlog import Conflict
from bucketlog.bucket.interface import CREATE
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import STOP_NOTICE, handover_in
from bucketlog.protocol.segments import encode_segment
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_recovery_does_not_chase_the_writers_of_a_place_that_has_opened():
    async def keep_writing():
        while True:
            await writer.db.add("count")
            await asyncio.sleep(0.5)

    with World() as world:
        mover, rescuer = await idle(world, "mover", "rescuer")
        await mover.db.put("key", 1)
        new = world.bucket.place(NEW)
        opening = new.inject("hold", "PUT", "head", client="mover", when=lambda _: not open_places(world))
        moving = mover.spawn(mover.db.move(NEW))
        await opening.reached()
        reading = new.inject("hold", "LIST", "lineages/", client="rescuer", when=lambda key: key == "lineages/")
        recovering = asyncio.ensure_future(recover_to(rescuer, NEW, timeout=300))
        await reading.reached()
        new.heal(opening)
        await moving
        writer = await start_at(world, "writer", NEW)
        writer.spawn(keep_writing())
        world.bucket.distances_s["rescuer"] = 0.2  # so that there are new rounds at each of its looks
        new.heal(reading)
        with pytest.raises(Conflict, match="takes writes again"):
            await asyncio.wait_for(recovering, 120)
        assert open_places(world) == [NEW]


async def recover_past_a_stalled_move(world):
    """Returns just after the recovery's swap, while the mover's last segment is still held up."""

    def is_last_segment(key):
        return names.is_segment(key) and not open_places(world)

    mover, rescuer = await idle(world, "mover", "rescuer")
    await mover.db.put("key", 1)
    await mover.db.put("key", 2)
    new = world.bucket.place(NEW)
    upload = new.inject("hold", "PUT", names.LINEAGES, client="mover", when=is_last_segment)
    mover.spawn(mover.db.move(NEW))
    await upload.reached()
    mover.crash()
    recovering = asyncio.ensure_future(recover_to(rescuer, NEW))
    while not (open_places(world) or recovering.done()):
        await asyncio.sleep(0.01)
    return new, upload, recovering


async def lose_a_first_round(world):
    (loser,) = await idle(world, "loser")
    empty = dict(world.bucket.objects)
    await loser.db.put("lost", 1)
    frame = HeadBytes(world.bucket.read(names.HEAD)).whole().frames[-1]
    loser.crash()
    await asyncio.sleep(1)
    world.bucket.objects = empty
    return frame


def store_segment(place, frame, at):
    key = names.spare(at.lineage, frame.round, b"uploaded")
    return place.client("late").put(key, encode_segment(key, at.store_id, [frame])[1], replaces=CREATE, timeout_s=1)


@virtual
async def test_a_movers_late_segment_does_not_stop_a_recovery():
    with World() as world:
        new, upload, recovering = await recover_past_a_stalled_move(world)
        before = set(new.objects)
        new.heal(upload)
        await recovering
        fork = HeadBytes(new.read(names.HEAD)).whole().recovered_end
        assert any(names.is_segment(key) and names.round_of(key) == fork.round for key in set(new.objects) - before)
        writer = await start_at(world, "writer", NEW)
        assert (await writer.db.get("key")).value == 2
        await writer.db.put("key", 3)


@pytest.mark.parametrize("is_rival", [False, True])
@virtual
async def test_a_late_segment_of_an_earlier_round_stops_a_recovery_only_if_it_is_a_rival(is_rival):
    with World() as world:
        rival = await lose_a_first_round(world)
        new, upload, recovering = await recover_past_a_stalled_move(world)
        last = HeadBytes(handover_in(world.bucket.read(names.HEAD)).head).whole()
        assert rival.round < last.position.round
        kept = next(frame for frame in last.frames if frame.round == rival.round)
        await store_segment(new, rival if is_rival else kept, last.position)
        new.heal(upload)
        with pytest.raises(Conflict) if is_rival else nullcontext():
            await recovering
        assert new.read(names.HEAD).startswith(STOP_NOTICE) == is_rival
