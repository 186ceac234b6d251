"""Open bugs in which two servers or places both take writes."""

from contextlib import suppress

from open_bugs import expect, open_bug
from support.lost_heads import in_step
from support.places import FAR, NEW, recover_to
from support.second_names import noting_as_0_3_0, renamed_after_a_move, takes_writes

from bucketlog import Error, NotLive
from bucketlog.recovery import noted_home
from bucketlog_lab.simulation import virtual


async def wins(node):
    with suppress(Error):
        return bool(await node.run(node.db.put("owner", node.name, if_absent=True)))
    return False


@open_bug("loss-60")
@virtual
async def test_a_clone_under_a_listed_name_takes_no_write(world):
    (a, b), _ = await in_step(world, "a", "b")
    clone = dict(world.bucket.objects)
    assert await wins(a)
    world.bucket.objects = clone  # where that name leads on the other machine
    expect(not await wins(b), "two writers won one key")


@open_bug("extra-01")
@virtual
async def test_a_server_that_ignores_the_conditions_of_a_swap_and_its_spare_gives_one_winner(world):
    world.bucket.is_like_minio = True
    (a, b), _ = await in_step(world, "a", "b")
    await b.db.put("second", 2)
    assert await wins(a)
    world.bucket.inject("ignore_if_match", "PUT", "head")
    world.bucket.inject("ignore_if_none_match", "PUT", "lineages/")
    expect(not await wins(b), "two writers won one key")


@open_bug("holm-09")
@virtual
async def test_a_recovery_keeps_an_older_releases_move_and_renaming_of_the_server(world, monkeypatch):
    with monkeypatch.context() as older_release:
        older_release.setattr(noted_home, "noting", noting_as_0_3_0)
        older_release.setattr("bucketlog.copies.move.recording", lambda _: None)
        op = await renamed_after_a_move(world, loses_head=False)
    await world.machine("b").nodes[0].db.upgrade()
    world.bucket.place(NEW).delete("head")
    with suppress(NotLive):
        await recover_to(op, NEW)
        expect(await takes_writes(world, FAR, NEW), "its only endpoint was unlisted")
