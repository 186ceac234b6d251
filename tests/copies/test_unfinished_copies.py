"""What an interrupted command left at a place, and no pruning reaches, must not keep an erased value unnoticed."""

import pytest
from support.erasures import SECRET, backed_up, erase, holding, leave_a_rehearsal_in
from support.lost_heads import idle
from support.places import BACKUP, HOME, NEW, contents, open_places, recover_to, start_at

from bucketlog import Conflict, JoinRefused, Unavailable, Unfinished
from bucketlog.protocol.places import backup_head
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def delete_under(place, prefix):
    for key in place.keys(prefix):
        place.delete(key)


@pytest.mark.parametrize("errand", ["backup", "move"])
@pytest.mark.parametrize("is_recovered", [True, False])
@virtual
async def test_a_first_backup_is_not_resumed_after_a_recovery(errand, is_recovered):
    with World() as world:
        a, place = await backed_up(world)
        place.write("head", backup_head(a.db._checkout.store_id))
        await a.run(erase(a.db))
        if is_recovered:
            world.bucket.delete("head")
            await recover_to(a, None)
            before = contents(place)
            with pytest.raises(JoinRefused, match="delete lineages/"):
                await a.run(getattr(a.db, errand)(BACKUP))
            assert contents(place) == before
            delete_under(place, "lineages/")
        await a.run(getattr(a.db, errand)(BACKUP))
        assert not holding(place)


@virtual
async def test_a_first_backup_that_began_after_a_recovery_is_resumed():
    with World() as world:
        [a] = await idle(world, "a")
        await a.db.put("first", 1)
        world.bucket.delete("head")
        await recover_to(a, None)
        await a.db.put("later", 1)
        await a.db.snapshot()
        await a.run(a.db.backup(BACKUP))
        world.bucket.place(BACKUP).write("head", backup_head(a.db._checkout.store_id))
        await a.run(a.db.backup(BACKUP))


@pytest.mark.parametrize("is_like_minio", [False, True])
@pytest.mark.parametrize("was_tried", [True, False])
@virtual
async def test_a_move_back_is_not_resumed_after_a_recovery(was_tried, is_like_minio):
    with World() as world:
        place = world.bucket.place(NEW)
        world.bucket.is_like_minio = place.is_like_minio = is_like_minio
        [a] = await idle(world, "a")
        await a.run(a.db.move(NEW))
        a = await start_at(world, "a", NEW, follow=False, timeout=3)
        await a.db.put("token", SECRET)
        await a.db.snapshot()
        if was_tried:
            place.inject("denied", "PUT", "head")
            with pytest.raises((Unavailable, Unfinished)):
                await a.run(a.db.move(HOME))
            place.heal()
            world.bucket.heal()
        await a.run(erase(a.db))
        place.delete("head")
        await recover_to(a, None)
        if was_tried:
            assert holding(world.bucket)
            with pytest.raises(JoinRefused, match="delete lineages/"):
                await a.run(a.db.move(HOME))
            assert open_places(world) == [NEW]
            delete_under(world.bucket, "lineages/")
        await a.run(a.db.move(HOME))
        assert not holding(world.bucket)
        await (await start_at(world, "c", HOME)).db.verify(bucket=True)


@virtual
async def test_a_backup_with_the_upload_of_an_unfinished_recovery_is_kept_current_but_fails():
    with World() as world:
        a, place = await backed_up(world)
        await leave_a_rehearsal_in(world, place, is_finished=False)
        await a.run(a.db.backup(BACKUP, follow_erasures=True))  # the store has let nothing go yet
        await a.run(erase(a.db))
        with pytest.raises(Unfinished, match="recovery") as failure:
            await a.run(a.db.backup(BACKUP, follow_erasures=True))
        assert not (await (await start_at(world, "c", BACKUP)).db.get("token")).exists
        with pytest.raises(Conflict, match="recovery"):
            await a.run(a.db.move(BACKUP))
        assert open_places(world) == [HOME]
        delete_under(place, str(failure.value).split("delete ")[1].split()[0])
        await a.run(a.db.backup(BACKUP, follow_erasures=True))
        assert not holding(place)
        await (await start_at(world, "d", BACKUP)).db.verify(bucket=True)
